"""Print this machine's counters and those of its processes, as one JSON object per interval.

`sparsefed bench fleet --attach` cannot measure nodes on other machines. Run this beside each one:

    python tools/observe_node.py PROCESS_ID_OF_THE_NODE [INTERVAL_SECONDS]

The node's processes have their memory too. All counters are cumulative.
"""

import json
import sys
import time
from collections import Counter
from contextlib import suppress

import psutil

MEMORY_INTERVAL_SECONDS = 5  # Reading the PSS takes a time in proportion to the memory.


def measure_machine() -> dict[str, object]:
    network = psutil.net_io_counters(pernic=True)
    disk = psutil.disk_io_counters()
    return {
        "time": time.time(),
        "machine_cpu_seconds": psutil.cpu_times()._asdict(),
        "sent_bytes": {name: counters.bytes_sent for name, counters in network.items()},
        "received_bytes": {name: counters.bytes_recv for name, counters in network.items()},
        "disk_busy_seconds": disk.busy_time / 1000,
        "disk_written_bytes": disk.write_bytes,
    }


def measure_processes(supervisor: psutil.Process, includes_memory: bool) -> dict[str, object]:
    cpu_seconds: Counter[str] = Counter()
    pss_bytes: Counter[str] = Counter()
    for process in (supervisor, *supervisor.children(recursive=True)):
        with suppress(psutil.NoSuchProcess):
            cpu_seconds[process.name()] += sum(process.cpu_times()[:2])
            if includes_memory:
                pss_bytes[process.name()] += process.memory_full_info().pss
    return {"cpu_seconds": cpu_seconds, "pss_bytes": pss_bytes}


def observe_node(node: psutil.Process, interval_seconds: float) -> None:
    memory_time = 0.0
    while True:
        if includes_memory := time.monotonic() >= memory_time:
            memory_time = time.monotonic() + MEMORY_INTERVAL_SECONDS
        print(json.dumps(measure_machine() | measure_processes(node, includes_memory)), flush=True)
        time.sleep(interval_seconds)


if __name__ == "__main__":
    with suppress(psutil.NoSuchProcess):
        observe_node(psutil.Process(int(sys.argv[1])), float(sys.argv[2]) if sys.argv[2:] else 5)
