"""Times the migration of a large cluster of release 0.3.1. See journal/record-log-operations.md.

RELEASED/.venv/bin/python time_migration.py create DIRECTORY
python time_migration.py migrate DIRECTORY --kill-count 4
"""

import argparse
import asyncio
import os
import random
import re
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.node.runtime import Node
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.messages import Part, Verdict
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError

BATCH_SIZE = 2000
TIMEOUT_SECONDS = 1800


async def activate_records(cluster: LocalCluster, device_count: int) -> None:
    """Give each record the size that it has after an update."""
    from sparsefed.coordinator.state import records

    store = EtcdStore(Node(cluster.config, "node0", Path("unused")).create_etcd_client())
    transfer = records.Transfer(9, tuple(Part(i, 1, 9, 0, 9000, 9000, 2**31) for i in range(2)))
    fields = {
        "due_time": time.time(),
        "ledger": records.Ledger(20_000, 500_000, transfer=transfer, metered_bytes=600_000),
        "contact": records.Contact(time.time(), 0, 2, 600_000, next_check_in=time.time()),
        "screening": records.Screening(1, os.urandom(32)),
        "receipt": records.Receipt(7, os.urandom(16), 0, Verdict.ACKNOWLEDGED),
    }

    def activate_record(value: bytes) -> bytes:
        record = records.decode_value(records.DeviceRecord, value)
        return records.encode_value(replace(record, **fields))

    start = 0
    while start < device_count:
        with suppress(MetadataUnavailableError):
            entries = await store.read_range(
                *map("device/{:010}".format, (start, start + BATCH_SIZE))
            )
            await store.transact({}, {item.key: activate_record(item.value) for item in entries})
            start += BATCH_SIZE


def create_cluster(directory: Path, node_count: int, device_count: int) -> None:
    manifest = create_manifest(ForecasterConfig())
    with LocalCluster.create(directory, node_count, manifest) as cluster:
        rows = [(f"ap-{index}", f"site-{index % 900}", 256) for index in range(device_count)]
        cluster.create_operator_client().enroll_devices(rows)
        if node_count > 1:
            asyncio.run(activate_records(cluster, device_count))
        cluster.drain()


def wait_for_progress(cluster: LocalCluster, device_number: int) -> None:
    while True:
        for reason in map(cluster.get_unready_reason, cluster.nodes):
            match = re.search(r"at device ([\d,]+)", reason or "")
            if reason is None or (match and int(match[1].replace(",", "")) >= device_number):
                return
        time.sleep(0.1)


def migrate_copy(directory: Path, device_count: int, kill_count: int) -> None:
    copy = directory.with_name(f"{directory.name}-copy")
    subprocess.run(["rm", "-rf", copy], check=True)
    subprocess.run(["cp", "--archive", "--sparse=always", directory, copy], check=True)
    cluster, start_time = LocalCluster(load_config(copy)), time.monotonic()
    try:
        cluster.start()
        for index in range(kill_count + 1):
            wait_for_progress(cluster, device_count * index // (kill_count + 1))
            print(f"{time.monotonic() - start_time:.0f} s: step {index}", flush=True)
            nodes = list(cluster.nodes.values())
            for node in random.sample(nodes, min(index, len(nodes))):
                node.kill()
            cluster.start()
        cluster.wait_until_ready(TIMEOUT_SECONDS)
        print(f"{time.monotonic() - start_time:.0f} s: all nodes are ready", flush=True)
        numbers = range(0, device_count, 997)
        found = cluster.create_operator_client().get_device_records(numbers)
        assert len({record.device_id for record in found}) == len(numbers)
        paths = list(copy.glob("data/*/etcd/member/snap/db"))
        while any(path.stat().st_size > 2**26 for path in paths):
            time.sleep(1)
        print(f"{time.monotonic() - start_time:.0f} s: every etcd database is under 64 MiB")
    finally:
        cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["create", "migrate"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--device-count", type=int, default=1_000_000)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--kill-count", type=int, default=0)
    arguments = parser.parse_args()
    if arguments.step == "create":
        create_cluster(arguments.directory, arguments.node_count, arguments.device_count)
    else:
        migrate_copy(arguments.directory, arguments.device_count, arguments.kill_count)
