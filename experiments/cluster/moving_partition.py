"""Measures real agents under moving and one-way partitions. See journal/takeover.md.

As root: unshare --net python -m experiments.cluster.moving_partition RECORDING
"""

import itertools
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from experiments.cluster.partition_recovery import (
    NODES,
    create_bridge,
    get_link_address,
    get_namespace,
    run_ip,
    start_node,
    wait_until_ready,
)
from sparsefed.budget.settings import Settings, get_default_daily_bytes
from sparsefed.cluster.config.creation import create_cluster
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster

PARAMETER_COUNT = 1_625_000
# Seconds after the start of the first round, which lasts 20 s.
FAULTS = {44: "moving", 84: "moving", 124: "moving", 164: "outbound", 184: "inbound"}
OPTIONS = "--agent-count=30 --device-count=6000 --contacts-per-second=12 --duration-seconds=200"
UNUSED_LINK_ADDRESS = "02:00:00:00:02:00"


def drop_packets(pairs, seconds):
    def set_link_addresses(get_address):
        for sender, receiver in pairs:
            neighbor = f"{receiver.host} lladdr {get_address(receiver)} dev eth0"
            run_ip(f"-n {get_namespace(sender)} neigh replace {neighbor}")

    set_link_addresses(lambda _: UNUSED_LINK_ADDRESS)
    time.sleep(seconds)
    set_link_addresses(get_link_address)


def inject_fault(kind, leader_name):
    index = [node.name for node in NODES].index(leader_name)
    pairs = list(itertools.permutations(NODES, 2))
    if kind == "moving":
        for step in range(6):
            drop_packets([pair for pair in pairs if NODES[(index + step) % len(NODES)] in pair], 4)
    else:
        drop_packets([pair for pair in pairs if pair[kind == "inbound"] is NODES[index]], 10)


def main():
    tool, path, fault_times = [sys.executable, "-m", "tools.slow_nodes"], sys.argv[1], []
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        manifest = create_manifest(ForecasterConfig(PARAMETER_COUNT))
        settings = Settings(daily_bytes=get_default_daily_bytes(PARAMETER_COUNT))
        config = create_cluster(directory, NODES, manifest, settings=settings, gateway_count=1)
        cluster = LocalCluster(config)
        create_bridge()
        for node in NODES:
            start_node(stack, node, directory)
        wait_until_ready(cluster)
        command = [*tool, "attach", path, f"--config={directory}", *OPTIONS.split()]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            origin = float(process.stdout.readline().split()[-1].rstrip("."))
            for seconds, kind in FAULTS.items():
                time.sleep(max(origin + seconds - time.time(), 0))
                fault_times.append(f"--fault-time={kind}={time.time()}")
                inject_fault(kind, cluster.find_etcd_leader())
            process.communicate()
    subprocess.run([*tool, "report", path, "--rounds", *fault_times], check=True)


if __name__ == "__main__":
    main()
