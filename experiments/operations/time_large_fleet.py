"""Times a backup, the recovery from kills, and a restore, under the load of `bench fleet`.

See journal/record-log-operations.md. TMPDIR needs about 4 kB for each device.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path

from msgspec.structs import replace

from sparsefed.benchmark.fleet import start_cluster
from sparsefed.coordinator.devices.keys import DEVICE_COUNTS_KEY
from sparsefed.coordinator.devices.records import DeviceCounts, decode_record, encode_record
from sparsefed.coordinator.state.records import encode_value
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.operations.backup.archive import read_archive, write_archive
from sparsefed.operations.backup.messages import (
    RECORD_PAGE_SIZE,
    BackupHeader,
    BackupPart,
    RecordBatch,
)

SPARSEFED = (sys.executable, "-m", "sparsefed")
TIMEOUT_SECONDS = 900
STEPS = {
    "node_started": "import",
    "etcd_rejoin": "learner",
    "silent_learner": "restart",
    "etcd_cold_start": "cold",
    "blobs_checked": "blobs",
    "table_loaded": "table",
    "gateway_started": "gateway",
    "voting": "vote",
}


@contextmanager
def print_duration(description: str, end: str = "\n") -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{time.monotonic() - start_time:6.1f} s: {description}", end=end, flush=True)


def time_command(cluster: LocalCluster, *arguments: str | Path) -> None:
    command = [*SPARSEFED, *map(str, arguments), f"--config={cluster.config.directory}"]
    with print_duration(str(arguments[0])):
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        _, status, usage = os.wait4(process.pid, 0)
        assert status == 0
        print(
            f"{usage.ru_maxrss >> 10} MiB, {arguments[-1].stat().st_size >> 20} MiB file,", end=""
        )


def time_restart(cluster: LocalCluster, names: list[str], wipes_disk: bool = False) -> None:
    """Print the time until all nodes are ready, and that of the first node's `STEPS`."""
    nodes = [cluster.nodes[name] for name in names]
    for node in nodes:
        node.wipe_disk() if wipes_disk else node.kill()
    log_size, start_time = nodes[0].log_path.stat().st_size, time.time()
    with print_duration(f"{'wipe' if wipes_disk else 'kill'} {' '.join(names)}", end=":"):
        cluster.start()
        cluster.wait_until_ready(TIMEOUT_SECONDS)
    for line in nodes[0].log_path.read_bytes()[log_size:].splitlines():
        for value, step in STEPS.items():
            if f'"{value}"'.encode() in line:
                timestamp = datetime.fromisoformat(json.loads(line)["timestamp"]).timestamp()
                print(f" {step} {timestamp - start_time:.1f}", end="")
    print(flush=True)


def enlarge_fleet(path: Path, device_count: int) -> Iterator[BackupPart]:
    """Yield the backup with `device_count` copies of its first device, which has trained."""
    parts = read_archive(path)
    template = decode_record(next(parts).values[0])
    for start in range(0, device_count, RECORD_PAGE_SIZE):
        numbers = range(start, min(start + RECORD_PAGE_SIZE, device_count))
        records = (template.replace_enrollment(device_id=f"ap-{n}", rank=n) for n in numbers)
        yield RecordBatch(start, list(map(encode_record, records)))
    counts = encode_value(DeviceCounts({template.enrollment.tier: device_count}))
    for part in parts:
        if isinstance(part, BackupHeader):
            yield replace(part, values=part.values | {DEVICE_COUNTS_KEY: counts})
        elif not isinstance(part, RecordBatch):
            yield part


def time_restarts(cluster: LocalCluster, faults: list[str], pause_seconds: float) -> None:
    for fault in faults:
        kind, indices = fault.split(":")
        time_restart(cluster, [f"node{index}" for index in indices], wipes_disk=kind == "wipe")
        time.sleep(pause_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-count", type=int, default=1_000_000)
    parser.add_argument("--contacts-per-second", type=int, default=3000)
    parser.add_argument("--warm-up-seconds", type=int, default=120)
    parser.add_argument(
        "--restored-device-count", type=int, help="time a restore of so many active devices instead"
    )
    parser.add_argument("--gateway-count", type=int, default=2)
    parser.add_argument("--process-count", type=int, default=12, help="of the load generator")
    faults = ["kill:0", "kill:1", "kill:2", "kill:01", "kill:12", "wipe:1"]
    parser.add_argument("--faults", nargs="+", default=faults, help="each names its nodes' indices")
    parser.add_argument("--pause-seconds", type=float, default=5, help="after each fault")
    arguments = parser.parse_args()
    with start_cluster(3, 1_625_000, arguments.gateway_count, is_simulated=False) as cluster:
        directory, client = cluster.config.directory, cluster.create_operator_client()
        options = [f"--attach={directory}", "--duration-seconds=3600", "--training-share=0.1"]
        options += [f"--device-count={arguments.device_count}"]
        options += [f"--process-count={arguments.process_count}"]
        options += [f"--contacts-per-second={arguments.contacts_per_second}"]
        with subprocess.Popen([*SPARSEFED, "bench", "fleet", *options]) as load:
            try:
                while (
                    load.poll() is None
                    and client.get_status().device_count < arguments.device_count
                ):
                    time.sleep(2)
                time.sleep(arguments.warm_up_seconds)
                time_command(cluster, "backup", "--output", directory / "backup")
                if not arguments.restored_device_count:
                    time_restarts(cluster, arguments.faults, arguments.pause_seconds)
                assert load.poll() is None, "the load has ended"
            finally:
                load.terminate()
        if not arguments.restored_device_count:
            return
        for node in cluster.nodes.values():
            node.wipe_disk()
        write_archive(
            directory / "backup",
            enlarge_fleet(directory / "backup", arguments.restored_device_count),
        )
        cluster.start()
        cluster.wait_until_ready()
        print("With the larger fleet, and without load:")
        with print_duration("all ready after the start of the restore"):
            time_command(cluster, "restore", directory / "backup")
            cluster.wait_until_ready(TIMEOUT_SECONDS)
        (directory / "backup").unlink()
        time_command(cluster, "backup", "--output", directory / "backup")
        time_restarts(cluster, arguments.faults, arguments.pause_seconds)


if __name__ == "__main__":
    main()
