"""Counts status 503 and changes of leader while a fleet's bursts fill links of 5 Mbit/s.

As root: unshare --net python -m experiments.cluster.saturated_links DURATION_SECONDS
The verification at the end downloads models over those links, which takes many minutes.
"""

import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from experiments.cluster.partition_recovery import (
    NODES,
    create_bridge,
    get_namespace,
    start_node,
    wait_until_ready,
)
from sparsefed.budget.settings import Settings, get_default_daily_bytes
from sparsefed.cluster.config.creation import create_cluster
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster

PARAMETER_COUNT = 1_625_000
QUEUE = "root tbf rate 5mbit burst 32kb latency 400ms"
OPTIONS = "--device-count=4000 --contacts-per-second=20 --process-count=1"
EVENTS = ("request_unavailable", "leadership_acquired", "node_is_slow", "links_saturated")


def main():
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        manifest = create_manifest(ForecasterConfig(PARAMETER_COUNT))
        settings = Settings(daily_bytes=get_default_daily_bytes(PARAMETER_COUNT))
        config = create_cluster(directory, NODES, manifest, settings=settings, gateway_count=1)
        create_bridge()
        for node in NODES:
            start_node(stack, node, directory)
            for device in (
                f"qdisc add dev {node.name}",
                f"-n {get_namespace(node)} qdisc add dev eth0",
            ):
                subprocess.run(f"tc {device} {QUEUE}".split(), check=True)
        wait_until_ready(LocalCluster(config))
        command = [sys.executable, "-m", "sparsefed", "bench", "fleet", f"--attach={directory}"]
        subprocess.run([*command, *OPTIONS.split(), "--duration-seconds", sys.argv[1]], check=False)
        logs = "".join(path.read_text() for path in directory.glob("*.log"))
        print({event: logs.count(event) for event in EVENTS})


if __name__ == "__main__":
    main()
