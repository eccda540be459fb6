"""Times the commands for tokens, provisioning and rotation against three local nodes.

Usage: python -m experiments.operations.time_credentials DEVICE_COUNT
"""

import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

from experiments.operations.time_commands import SITE_COUNT, print_duration
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.tiers import TIERS

COMMANDS = (
    "provision --inventory units.csv",
    "provision --inventory units.csv",
    "provision --image-directory image",
    "replace-device --device ap-1 --factory-key-file new.key",
    "token create --name vera --role viewer",
    "token revoke --name vera",
    "rotate operator-token",
    "rotate cluster-secret",
    "rotate certificates",
)


def time_commands(directory, device_count):
    with (directory / "units.csv").open("w") as file:
        print("device_id,site,tier,factory_key", file=file)
        for index in range(device_count):
            site, tier = index * SITE_COUNT // device_count, TIERS[index % len(TIERS)]
            print(f"ap-{index},site-{site},{tier},{secrets.token_hex(16)}", file=file)
    (directory / "new.key").write_text(secrets.token_hex(16))
    manifest = create_manifest(ForecasterConfig(parameter_count=16_250_000), seed=1)
    with LocalCluster.create(directory / "cluster", 3, manifest):
        for text in COMMANDS:
            command = [sys.executable, "-m", "sparsefed", *text.split(), "--config", "cluster"]
            with print_duration(text):
                subprocess.run(command, check=True, cwd=directory, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        time_commands(Path(name), int(sys.argv[1]))
