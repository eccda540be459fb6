"""`bench fleet` with its options, and the CPU milliseconds of a contact by role and thread."""

import sys
from collections import Counter
from contextlib import suppress
from pathlib import Path

from sparsefed.benchmark.paced_fleet import FleetBenchmark
from sparsefed.cli.main import main

run_traffic = FleetBenchmark._run_traffic


def read_thread_seconds(nodes):
    seconds = Counter()
    for process_id in (item for node in nodes for item in node.get_process_ids()):
        role = Path(f"/proc/{process_id}/comm").read_text().strip()
        for task in Path(f"/proc/{process_id}/task").iterdir():
            with suppress(OSError):
                kind = "grpc" if "event_engine" in (task / "comm").read_text() else "threads"
                kind = "main" if task.name == str(process_id) and role != "etcd" else kind
                seconds[role, kind] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def measure_traffic(benchmark, *arguments):
    start_seconds = read_thread_seconds(benchmark._monitor._nodes)
    contacts = run_traffic(benchmark, *arguments)
    used_seconds = read_thread_seconds(benchmark._monitor._nodes) - start_seconds
    for (role, kind), seconds in used_seconds.most_common():
        print(f"{role} {kind} {1000 * seconds / len(contacts):.3f}", file=sys.stderr)
    return contacts


if __name__ == "__main__":
    FleetBenchmark._run_traffic = measure_traffic
    sys.exit(main(["bench", "fleet", *sys.argv[1:]]))
