"""Times `provision`, `status` and the dashboard. See journal/device-table.md.

Each device's record stays that of a device that was never seen, unless --contacts-per-second loads
the cluster with `bench fleet` instead of provisioning it. TMPDIR needs 2 kB for each device.
"""

import argparse
import os
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import psutil

from sparsefed.benchmark.fleet import start_cluster
from sparsefed.benchmark.sites import get_site_index
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.tiers import TIERS

SPARSEFED = (sys.executable, "-m", "sparsefed")


def measure_cluster() -> tuple[float, list[int]]:
    """Return the CPU seconds of all nodes, and each node's PSS in MiB."""
    nodes = [p for p in psutil.Process().children() if "node" in p.cmdline()]
    trees = [[node, *node.children(recursive=True)] for node in nodes]
    seconds = sum(sum(process.cpu_times()[:2]) for tree in trees for process in tree)
    return seconds, [sum(p.memory_full_info().pss for p in tree) >> 20 for tree in trees]


def time_command(cluster: LocalCluster, *arguments: object) -> None:
    command = [*SPARSEFED, *map(str, arguments), f"--config={cluster.config.directory}"]
    start_seconds, start_time = measure_cluster()[0], time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    duration, (seconds, sizes) = time.monotonic() - start_time, measure_cluster()
    assert status == 0
    print(
        f"{duration:7.2f} s {' '.join(map(str, arguments[:2]))}: "
        f"client {usage.ru_utime + usage.ru_stime:.1f} CPU s and {usage.ru_maxrss >> 10} MiB, "
        f"nodes {seconds - start_seconds:.1f} CPU s and {sizes} MiB",
        flush=True,
    )


def time_page(cluster: LocalCluster, query: str) -> None:
    config = cluster.config
    context = ssl.create_default_context(cadata=config.load_authority("operator"))
    headers = {"Authorization": f"Bearer {config.load_operator_token()}"}
    url = f"https://{config.nodes[0].operator_address}/?{query}"
    start_time = time.monotonic()
    with urllib.request.urlopen(
        urllib.request.Request(url, None, headers), context=context
    ) as page:
        size = len(page.read())
    print(f"{time.monotonic() - start_time:7.2f} s ?{query}: {size:,} bytes", flush=True)


def write_inventory(path: Path, device_count: int) -> None:
    with path.open("w") as file:
        file.write("device_id,site,tier,factory_key\n")
        file.writelines(
            f"benchmark-{i},site-{get_site_index(i)},{TIERS[i % 3]},k{os.urandom(16).hex()}\n"
            for i in range(device_count)
        )


def time_reads(cluster: LocalCluster) -> None:
    time_command(cluster, "status")
    fleet, status = (client := cluster.create_operator_client()).get_fleet(), client.get_status()
    print(f"The totals are {status.time - fleet.time:.1f} s old: {fleet.total.activities}")
    for arguments in (["--json"], ["--sites"], ["--site", "site-90"], ["--device", "benchmark-9"]):
        time_command(cluster, "status", *arguments)
    time.sleep(20)  # The first page needs a new scan.
    for query in ("", "view=sites", "site=site-90", "condition=never_seen", "search=mark-77"):
        time_page(cluster, query)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-count", type=int, default=1_000_000)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--contacts-per-second", type=int)
    arguments = parser.parse_args()
    with start_cluster(arguments.node_count, 1_625_000, 2, is_simulated=False) as cluster:
        directory, count = cluster.config.directory, arguments.device_count
        if not arguments.contacts_per_second:
            write_inventory(directory / "inventory.csv", count)
            time_command(cluster, "provision", "--inventory", directory / "inventory.csv")
            time.sleep(30 if count > 150_000 else 0)  # A node prepares its first scan.
            time_reads(cluster)
            return
        options = [f"--attach={directory}", "--duration-seconds=3600", "--training-share=0.1"]
        options += [f"--device-count={count}"]
        options += [f"--contacts-per-second={arguments.contacts_per_second}"]
        client, start_time = cluster.create_operator_client(), time.monotonic()
        with subprocess.Popen([*SPARSEFED, "bench", "fleet", *options]) as load:
            try:
                while load.poll() is None and client.get_status().device_count < count:
                    time.sleep(1)
                print(f"{time.monotonic() - start_time:7.2f} s enrollment", flush=True)
                for _ in range(3):
                    time.sleep(30)
                    time_reads(cluster)
            finally:
                load.terminate()


if __name__ == "__main__":
    main()
