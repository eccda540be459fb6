"""`bench fleet --fault`, with the latencies by start time and the nodes' events after the fault.

It takes that command's options. Each cell is the median and the maximum; H marks hedged contacts.
"""

import datetime
import json
import sys
import time

import numpy as np

from sparsefed.benchmark.leader_fault import LeaderFault
from sparsefed.cli.main import main

INTERVALS = ((-2, -1.5), (0, 0.3), (0.3, 1), (1, 10))
EVENTS = ("sealed", "overdue", "published", "acquired", "slow", "isolation", "saturated")
summarize_fault = LeaderFault.summarize_fault


def print_latencies(fault, contacts):
    ages = np.append(contacts["start_time"], contacts["upload_time"]) - fault._fault_time
    seconds = np.append(contacts["check_in_seconds"], contacts["acknowledgement_seconds"])
    kinds = 2 * (np.arange(len(ages)) >= len(contacts)) + np.tile(contacts["hedge_count"] > 0, 2)
    for start, stop in INTERVALS:
        is_inside, cells = (ages >= start) & (ages < stop), []
        for kind, name in enumerate(("in", "inH", "up", "upH")):
            if len(values := seconds[is_inside & (kinds == kind)]):
                cells.append(f"{name}:{len(values)} {np.median(values):.2f}/{values.max():.2f}")
        print(start, *cells)


def print_events(fault):
    fault_time, events = time.time() - time.monotonic() + fault._fault_time, []
    for node in fault._cluster.nodes.values():
        for line in node.log_path.read_text().splitlines():
            record = json.loads(line) if line.startswith("{") else {"event": ""}
            names = [name for name in EVENTS if name in record["event"]]
            names += ["elected"] * ("became leader" in line)
            if names:
                seconds = datetime.datetime.fromisoformat(record["timestamp"]).timestamp()
                events.append((seconds - fault_time, names[0]))
    print(*(f"{seconds:.2f} {name}" for seconds, name in sorted(events) if -3 < seconds < 9))


def print_timeline(fault, contacts):
    print_latencies(fault, contacts)
    print_events(fault)
    figures = summarize_fault(fault, contacts)
    print(*(f"{name[6:9]} {value or 0:.2f}" for name, value in figures.items()), flush=True)
    return figures


if __name__ == "__main__":
    LeaderFault.summarize_fault = print_timeline
    sys.exit(main(["bench", "fleet", *sys.argv[1:]]))
