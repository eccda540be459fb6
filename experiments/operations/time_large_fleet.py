"""Times a backup, the recovery from kills, and a restore, under the load of `bench fleet`.

See journal/record-log-operations.md. TMPDIR needs about 4 kB for each device.
"""

import argparse
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from msgspec.structs import replace

from sparsefed.benchmark.fleet import start_cluster
from sparsefed.coordinator.devices.records import decode_record, encode_record
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.operations.backup.archive import read_archive, write_archive
from sparsefed.operations.backup.messages import BackupPart, RecordBatch

SPARSEFED = (sys.executable, "-m", "sparsefed")
TIMEOUT_SECONDS = 900


@contextmanager
def print_duration(description: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{time.monotonic() - start_time:6.1f} s: {description}", flush=True)


def time_command(cluster: LocalCluster, *arguments: object) -> None:
    command = [*SPARSEFED, *map(str, arguments), f"--config={cluster.config.directory}"]
    with print_duration(str(arguments[0])):
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        _, status, usage = os.wait4(process.pid, 0)
        assert status == 0
        print(f"{usage.ru_maxrss >> 10} MiB: {process.stdout.readline()}", end="")


def time_restart(cluster: LocalCluster, names: list[str], wipes_disk: bool = False) -> None:
    for node in map(cluster.nodes.__getitem__, names):
        node.wipe_disk() if wipes_disk else node.kill()
    with print_duration(f"all ready after the {'wipe' if wipes_disk else 'kill'} of {names}"):
        with print_duration("a restarted node serves") if len(names) > 1 else nullcontext():
            cluster.start()
            while len(names) > 1 and all(map(cluster.get_unready_reason, names)):
                time.sleep(0.05)
        cluster.wait_until_ready(TIMEOUT_SECONDS)


def activate_records(path: Path) -> Iterator[BackupPart]:
    """Give every record the state of the first device, which has trained."""
    template = None
    for part in read_archive(path):
        if isinstance(part, RecordBatch):
            template = template or decode_record(part.values[0])
            records = (decode_record(value).enrollment for value in part.values)
            values = [encode_record(replace(template, enrollment=item)) for item in records]
            yield RecordBatch(part.first_number, values)
        else:
            yield part


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-count", type=int, default=1_000_000)
    parser.add_argument("--contacts-per-second", type=int, default=3000)
    parser.add_argument("--warm-up-seconds", type=int, default=120)
    arguments = parser.parse_args()
    with start_cluster(3, 1_625_000, 2, is_simulated=False) as cluster:
        directory, client = cluster.config.directory, cluster.create_operator_client()
        options = [f"--attach={directory}", "--duration-seconds=3600", "--training-share=0.1"]
        options += [f"--device-count={arguments.device_count}"]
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
                for names in (
                    ["node0"],
                    ["node1"],
                    ["node2"],
                    ["node0", "node1"],
                    ["node1", "node2"],
                ):
                    time_restart(cluster, names)
                    time.sleep(5)
                time_restart(cluster, ["node1"], wipes_disk=True)
                assert load.poll() is None, "the load has ended"
            finally:
                load.terminate()
        for node in cluster.nodes.values():
            node.wipe_disk()
        write_archive(directory / "backup", activate_records(directory / "backup"))
        cluster.start()
        cluster.wait_until_ready()
        print("With the record of an active device for every device, and without load:")
        with print_duration("all ready after the start of the restore"):
            time_command(cluster, "restore", directory / "backup")
            cluster.wait_until_ready(TIMEOUT_SECONDS)
        (directory / "backup").unlink()
        time_command(cluster, "backup", "--output", directory / "backup")
        time_restart(cluster, ["node1"])
        time_restart(cluster, ["node1"], wipes_disk=True)


if __name__ == "__main__":
    main()
