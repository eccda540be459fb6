"""Interrupt rejoins and cold starts at random times, and check that no acknowledged write is lost.

Each trial has a series of overlapping kills, restarts, etcd crashes, pauses and partitions. At most
one node of three, or two of five, loses its disk, at the start of a trial. See
journal/cold-start.md and journal/stop-records.md.
"""

import argparse
import asyncio
import os
import random
import signal
import statistics
import time
from contextlib import suppress

from harness import connect_etcd, run_cluster

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError


async def increment_forever(store: EtcdStore, key: str, counts: dict[str, int]) -> None:
    while True:
        with suppress(MetadataUnavailableError):
            [entry] = await store.read([key])
            count = int(entry.value) if entry else 0
            if count < counts[key]:
                raise AssertionError(f"{key} fell from {counts[key]} to {count}")
            comparisons = {key: entry.revision if entry else 0}
            if await store.transact(comparisons, {key: b"%d" % (count + 1)}):
                counts[key] = count + 1
        await asyncio.sleep(0.002)


def run_trial(cluster: LocalCluster, generator: random.Random, disk_faults: bool) -> float:
    """Return the seconds from the last fault's end until every node is ready."""
    nodes = list(cluster.nodes.values())
    events = []
    if disk_faults:
        victims = generator.sample(nodes, len(nodes) // 2)
        for node in victims:
            if generator.random() < 0.5:
                node.drain()  # The copy then matches a stop record.
            node.snapshot_disk()
        cluster.start()
        cluster.wait_until_ready()
        time.sleep(0.3)
        stopped_nodes = generator.sample(nodes, generator.randint(0, len(nodes)))
        for node in stopped_nodes:
            generator.choice([node.kill, node.drain])()
        for node in victims:
            generator.choice([node.wipe_disk, node.restore_disk])()
        events.append(f"disks {[n.name for n in victims]} stop {[n.name for n in stopped_nodes]}")
        cluster.start()
    for _ in range(generator.randint(1, 3)):
        time.sleep(generator.uniform(0.8, 2.2))  # A node that starts reaches etcd in this time.
        targets = generator.sample(nodes, generator.randint(1, len(nodes)))
        kind = generator.choice(["kill", "kill", "drain", "drain", "crash", "pause", "partition"])
        events.append(f"{kind} {[node.name for node in targets]}")
        if kind == "partition":
            cluster.partition(*(node.name for node in targets))
        elif kind == "drain":
            for node in targets:
                node.terminate()
                time.sleep(generator.uniform(0, 0.5))
            for node in targets:
                node.wait()
        elif kind == "crash":
            for node in targets:
                if process_id := node.get_process_id(generator.choice(["etcd", "member"])):
                    with suppress(ProcessLookupError):
                        os.kill(process_id, signal.SIGKILL)
        else:
            for node in targets:
                node.pause()
        if kind == "kill":
            for node in targets:
                node.kill()
        else:
            time.sleep(generator.uniform(0, 3))
        cluster.heal()
        for node in targets:
            node.resume()
            node.start()
    start_time = time.monotonic()
    try:
        cluster.wait_until_ready(60)
    finally:
        print(f"{time.monotonic() - start_time:5.1f} s", *events, sep=" | ", flush=True)
    return time.monotonic() - start_time


async def run_trials(cluster: LocalCluster, trial_count: int, seed: int) -> None:
    generator = random.Random(seed)
    counts = {f"counter/{name}": 0 for name in cluster.nodes}
    async with asyncio.TaskGroup() as tasks:
        writers = [
            tasks.create_task(
                increment_forever(EtcdStore(connect_etcd(cluster, name)), key, counts)
            )
            for name, key in zip(cluster.nodes, counts, strict=True)
        ]
        seconds = [
            await asyncio.to_thread(run_trial, cluster, generator, index % 2 == 1)
            for index in range(trial_count)
        ]
        await asyncio.sleep(1)
        for writer in writers:
            writer.cancel()
    print(f"{sum(counts.values())} acknowledged writes, none lost")
    print(f"ready after {statistics.median(seconds):.1f} s (median), {max(seconds):.1f} s (worst)")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--trial-count", type=int, default=40)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with run_cluster(arguments.node_count, partitionable=True) as local_cluster:
        asyncio.run(run_trials(local_cluster, arguments.trial_count, arguments.seed))
