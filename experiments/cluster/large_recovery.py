"""Recovery times and etcd's disk use with many device records. See journal/cold-start.md."""

import argparse
import asyncio
import os
import time
from contextlib import suppress

from harness import connect_etcd, run_cluster

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError, scan_prefix

BATCH_SIZE = 250
RECORD_BYTES = 200


async def write_records(store: EtcdStore, record_count: int) -> None:
    starts = iter(range(0, record_count, BATCH_SIZE))

    async def write_batches() -> None:
        for start in starts:
            keys = [f"record/{index:08}" for index in range(start, start + BATCH_SIZE)]
            revision = None
            while revision is None:
                with suppress(MetadataUnavailableError):
                    revision = await store.transact(
                        {}, dict.fromkeys(keys, os.urandom(RECORD_BYTES))
                    )

    await asyncio.gather(write_batches(), write_batches())


def measure_restart(cluster: LocalCluster, names: list[str]) -> None:
    for name in names:
        cluster.nodes[name].kill()
    start_time = time.monotonic()
    cluster.start()
    cluster.wait_until_ready()
    print(f"restart of {len(names)}: {time.monotonic() - start_time:.1f} s", flush=True)


async def measure_cluster(cluster: LocalCluster, record_count: int, pass_count: int) -> None:
    store = EtcdStore(connect_etcd(cluster, "node0"))
    database = cluster.nodes["node0"].data_directory / "etcd/member/snap/db"
    for _ in range(pass_count):
        start_time = time.monotonic()
        await write_records(store, record_count)
        seconds, megabytes = time.monotonic() - start_time, database.stat().st_size / 1e6
        print(f"wrote all records in {seconds:.0f} s; database {megabytes:.0f} MB", flush=True)
    for names in [["node1"], list(cluster.nodes)] * 3:
        await asyncio.to_thread(measure_restart, cluster, names)
    start_time = time.monotonic()
    found_count = len([entry async for entry in scan_prefix(store, "record/")])
    print(f"scanned {found_count} records in {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record-count", type=int, default=1_000_000)
    parser.add_argument("--pass-count", type=int, default=1)
    arguments = parser.parse_args()
    with run_cluster(3) as local_cluster:
        asyncio.run(measure_cluster(local_cluster, arguments.record_count, arguments.pass_count))
