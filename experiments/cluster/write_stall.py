"""The longest stall of a read-then-write loop while each node in turn is killed or paused.

Compares the product's client with a fixed write timeout. See journal/metadata-failover.md.
"""

import argparse
import asyncio
import statistics
import time
from contextlib import suppress

from harness import connect_etcd, run_cluster

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError

FAULT_SECONDS = 3.0


async def measure_longest_stall(client: EtcdClient, key: str) -> float:
    store = EtcdStore(client)
    longest_seconds = 0.0
    start_time = success_time = time.monotonic()
    while success_time - start_time < FAULT_SECONDS:
        with suppress(MetadataUnavailableError):
            await store.read([key])
            await store.transact({}, {key: b""})
            longest_seconds = max(longest_seconds, time.monotonic() - success_time)
            success_time = time.monotonic()
        await asyncio.sleep(0.005)
    return longest_seconds


async def measure_fault(cluster: LocalCluster, name: str, kind: str) -> float:
    """Return the longest stall of the clients that prefer each of the members."""
    clients = {other: connect_etcd(cluster, other) for other in cluster.nodes}
    stalls = asyncio.gather(*(measure_longest_stall(item, key) for key, item in clients.items()))
    await asyncio.sleep(0.5)
    node = cluster.nodes[name]
    await asyncio.to_thread({"kill": node.kill, "pause": node.pause}[kind])
    longest_seconds = max(await stalls)
    node.resume()
    node.start()
    await asyncio.to_thread(cluster.wait_until_ready)
    return longest_seconds


async def measure_faults(cluster: LocalCluster, repeat_count: int) -> None:
    for kind in ("kill", "pause"):
        names = list(cluster.nodes) * repeat_count
        stalls = sorted([await measure_fault(cluster, name, kind) for name in names])
        print(f"{kind}: median {statistics.median(stalls):.2f} s, worst {stalls[-1]:.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeat-count", type=int, default=4)
    parser.add_argument("--fixed-timeout-seconds", type=float)
    arguments = parser.parse_args()
    if arguments.fixed_timeout_seconds:
        EtcdClient._wait_for_failover = lambda *_: asyncio.sleep(arguments.fixed_timeout_seconds)
    with run_cluster(3) as local_cluster:
        asyncio.run(measure_faults(local_cluster, arguments.repeat_count))
