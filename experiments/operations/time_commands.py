"""Times the operator commands against a local cluster with a real-size model.

Usage: python -m experiments.operations.time_commands DEVICE_COUNT [NODE_COUNT]
"""

import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.tiers import TIERS
from tests.support.browser import open_page
from tests.support.polling import wait_until

DASHBOARD_QUERIES = (
    "",
    "view=sites",
    "site=site-7",
    "condition=never_seen",
    "search=p-399",
    "device=ap-1",
)
SITE_COUNT = 900
# Each directory takes five disk blocks, so larger fleets are enrolled through the client.
MAXIMUM_DIRECTORY_COUNT = 100_000


@contextmanager
def print_duration(label):
    start = time.perf_counter()
    yield
    print(f"{time.perf_counter() - start:7.2f} s  {label}", flush=True)


def time_dashboard(config):
    credentials = {"username": "operator", "password": config.load_operator_token()}
    with open_page(http_credentials=credentials, ignore_https_errors=True) as (page, _):
        for query in DASHBOARD_QUERIES * 3:
            with print_duration(f"dashboard in Chromium: /?{query}"):
                page.goto(f"https://{config.nodes[0].operator_address}/?{query}")


def time_commands(directory, device_count, node_count):
    def time_command(*arguments):
        command = [sys.executable, "-m", "sparsefed", *arguments, "--config", "cluster"]
        with print_duration(" ".join(arguments)):
            subprocess.run(command, check=True, cwd=directory, stdout=subprocess.DEVNULL)

    rows = [
        (f"ap-{index}", f"site-{index * SITE_COUNT // device_count}", TIERS[index % len(TIERS)])
        for index in range(device_count)
    ]
    lines = [f"{device_id},{site},{tier}\n" for device_id, site, tier in rows]
    (directory / "inventory.csv").write_text("device_id,site,tier\n" + "".join(lines))
    manifest = create_manifest(ForecasterConfig(parameter_count=16_250_000), seed=1)
    with (
        LocalCluster.create(directory / "cluster", node_count, manifest) as cluster,
        cluster.create_operator_client() as client,
    ):
        for _ in ("new", "repeated"):
            if device_count <= MAXIMUM_DIRECTORY_COUNT:
                time_command(
                    "enroll", "--inventory", "inventory.csv", "--output-directory", "devices"
                )
            else:
                with print_duration("OperatorClient.enroll_devices"):
                    client.enroll_devices(rows)
        with print_duration("status until the first scan has finished"):
            time_command("status")
            wait_until(client.get_fleet)
        time_command("status")
        time_dashboard(cluster.config)
        time_command("status", "--device", "ap-1")
        time_command("status", "--silent")
        time_command("configure", "--quorum", "3")
        time_command("pause")
        time_command("rollback", "0")
        time_command("export", "--output", "model.safetensors")
        time_command("revoke", "--device", "ap-1")
        if device_count <= MAXIMUM_DIRECTORY_COUNT:
            time_command("revoke", "--inventory", "inventory.csv")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        time_commands(Path(name), int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 3)
