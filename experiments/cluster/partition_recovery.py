"""Times a node's recovery from a partition that drops packets. See journal/etcd-versions.md.

The tests' partition proxy keeps TCP connections healthy, so this uses network namespaces. As root:

    unshare --net python experiments/cluster/partition_recovery.py
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from sparsefed.cluster.config.cluster_config import NodeConfig
from sparsefed.cluster.config.creation import create_cluster
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.process.parent_death import wrap_with_parent_death_signal

NODES = [NodeConfig(name=f"node{index}", host=f"10.0.0.{index + 1}") for index in range(3)]


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


def get_link_address(node):
    return f"02:00:00:00:00:0{NODES.index(node)}"


def get_namespace(node):
    return f"sparsefed-{os.getpid()}-{node.name}"


def create_bridge():
    run_ip("link add bridge0 address 02:00:00:00:01:00 up type bridge")
    run_ip("address add 10.0.0.254/24 dev bridge0")


def start_node(stack, node, directory):
    namespace = get_namespace(node)
    run_ip(f"netns add {namespace}")
    stack.callback(run_ip, f"netns delete {namespace}")
    run_ip(f"link add {node.name} up master bridge0 type veth peer eth0 netns {namespace}")
    run_ip(f"-n {namespace} link set lo up")
    run_ip(f"-n {namespace} link set eth0 address {get_link_address(node)} up")
    run_ip(f"-n {namespace} address add {node.host}/24 dev eth0")
    for peer in NODES:  # A failed ARP request would report the partition to TCP.
        run_ip(f"-n {namespace} neigh add {peer.host} lladdr {get_link_address(peer)} dev eth0")
    command = [shutil.which("ip"), "netns", "exec", namespace, sys.executable, "-m", "sparsefed"]
    command += ["node", f"--config={directory}", f"--name={node.name}"]
    log_file = stack.enter_context((directory / f"{node.name}.log").open("wb"))
    process = subprocess.Popen(
        wrap_with_parent_death_signal(command), stdout=log_file, stderr=log_file
    )
    stack.enter_context(process)
    stack.callback(process.terminate)


def wait_until_ready(cluster):
    while any(map(cluster.get_unready_reason, cluster.nodes)):
        time.sleep(0.05)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--partition-seconds", type=float, default=30)
    partition_seconds = parser.parse_args().partition_seconds
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        manifest = Manifest((TensorSpec("weight", (200_000,)),), widths=(1.0,))
        cluster = LocalCluster(create_cluster(directory, NODES, manifest, gateway_count=1))
        create_bridge()
        for node in NODES:
            start_node(stack, node, directory)
        wait_until_ready(cluster)
        for node in NODES:
            run_ip(f"link set {node.name} nomaster")
            time.sleep(partition_seconds)
            run_ip(f"link set {node.name} master bridge0")
            start_time = time.monotonic()
            wait_until_ready(cluster)
            print(f"{node.name}: ready after {time.monotonic() - start_time:.1f} s", flush=True)


if __name__ == "__main__":
    main()
