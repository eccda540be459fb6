"""The CPU and wall time of replicating one round's segments to three nodes.

This process acts as a gateway of the first node. See journal/blob-replication.md.
"""

import argparse
import asyncio
import os
import time

import psutil
import uvloop
from harness import run_cluster

from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.stores import open_stores
from sparsefed.local_cluster.launcher import LocalCluster

ROUND_BYTES = 530_000_000
WRITER_COUNT = 4


def read_cpu_seconds(cluster: LocalCluster) -> tuple[float, float]:
    """Return the user and system time of this process and of the storage processes."""
    process_ids = [os.getpid(), *(n.get_process_id("storage") for n in cluster.nodes.values())]
    times = [psutil.Process(process_id).cpu_times() for process_id in process_ids]
    return sum(item.user for item in times), sum(item.system for item in times)


async def write_rounds(cluster: LocalCluster, segment_bytes: int) -> None:
    node = Node(cluster.config, "node0", cluster.nodes["node0"].data_directory)
    node.state.incarnation = 1
    data = os.urandom(segment_bytes)
    async with open_stores(node) as stores:

        async def write_segments(kind, versions):
            for version in versions:
                await stores.blobs.write(kind, version, data)

        for kind in ("first", "second", "third"):
            versions = iter(range(ROUND_BYTES // segment_bytes))
            start_time, (start_user, start_system) = time.monotonic(), read_cpu_seconds(cluster)
            await asyncio.gather(*(write_segments(kind, versions) for _ in range(WRITER_COUNT)))
            wall_seconds = time.monotonic() - start_time
            await asyncio.sleep(0.5)  # The third copies finish.
            user, system = read_cpu_seconds(cluster)
            print(
                f"wall {wall_seconds:.2f} s, user {user - start_user:.2f} s, "
                f"system {system - start_system:.2f} s"
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--segment-bytes", type=int, default=2_000_000)
    with run_cluster(3) as local_cluster:
        uvloop.run(write_rounds(local_cluster, parser.parse_args().segment_bytes))
