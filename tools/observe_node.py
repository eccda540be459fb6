"""Print the CPU time and memory of this machine's node, as one JSON object per interval.

`sparsefed bench fleet --attach` cannot measure nodes on other machines. Run this beside each one:

    python tools/observe_node.py PROCESS_ID_OF_THE_NODE
"""

import json
import sys
import time
from collections import Counter
from contextlib import suppress

import psutil

INTERVAL_SECONDS = 5


def measure_processes(supervisor: psutil.Process) -> dict[str, object]:
    cpu_seconds: Counter[str] = Counter()
    pss_bytes: Counter[str] = Counter()
    for process in (supervisor, *supervisor.children(recursive=True)):
        with suppress(psutil.NoSuchProcess):
            cpu_seconds[process.name()] += sum(process.cpu_times()[:2])
            pss_bytes[process.name()] += process.memory_full_info().pss
    return {"time": time.time(), "cpu_seconds": cpu_seconds, "pss_bytes": pss_bytes}


if __name__ == "__main__":
    node = psutil.Process(int(sys.argv[1]))
    with suppress(psutil.NoSuchProcess):
        while True:
            print(json.dumps(measure_processes(node)), flush=True)
            time.sleep(INTERVAL_SECONDS)
