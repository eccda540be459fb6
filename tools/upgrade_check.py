"""Upgrades a running cluster and fleet by docs/upgrades.md, and checks that nothing is lost.

python -m tools.upgrade_check PREVIOUS/.venv/bin/sparsefed
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from sparsefed.cluster.config.cluster_config import create_operator_client, load_config
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.version import VERSION

CURRENT = (sys.executable, "-m", "sparsefed")
NODE_NAMES = ("node0", "node1", "node2")
DEVICE_TIERS = {"small": 128, "medium": 256, "offline": 512}
TELEMETRY_PATH = Path(__file__).parents[1] / "examples" / "telemetry.csv"
TIMEOUT_SECONDS = 180


class Deployment:
    """`release` is the command of the software that is installed."""

    def __init__(self, directory: Path, release: Sequence[str]) -> None:
        self.directory = directory
        self.release = release
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def create_cluster(self) -> None:
        nodes = [f"--node={name}=127.0.0.1:{reserve_port_block()}" for name in NODE_NAMES]
        settings = ["--daily-bytes=1000000000", "--round-seconds=3", "--quorum=2"]
        directory = self.directory / "operator"
        subprocess.check_output([*self.release, "init", directory, *nodes, *settings])
        for name in NODE_NAMES:
            shutil.copytree(directory, self.directory / name)

    def run_command(self, *arguments: object) -> bytes:
        option = f"--config={self.directory / 'operator'}"
        return subprocess.check_output([*self.release, *map(str, arguments), option])

    def get_status(self, *options: str) -> Any:
        return json.loads(self.run_command("status", "--json", *options))

    def start_processes(self, *names: str) -> None:
        for name in names:
            directory = self.directory / name
            arguments = ["device", str(directory), f"--telemetry={TELEMETRY_PATH}"]
            if name in NODE_NAMES:
                arguments = ["node", f"--config={directory}", f"--name={name}"]
            with directory.with_suffix(".log").open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    [*self.release, *arguments], stdout=log, stderr=log
                )

    def stop_processes(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def list_acknowledged(self, name: str) -> set[str]:
        return set(re.findall(r"update (\d+) is acknowledged", self.read_log(name)))

    def wait_for_training(self, *names: str) -> None:
        counts = {name: len(self.list_acknowledged(name)) + 2 for name in names}
        wait_until(lambda: all(len(self.list_acknowledged(name)) > counts[name] for name in names))

    def export_tensors(self, version: int) -> bytes:
        path = self.directory / "export.safetensors"
        self.run_command("export", "--version", version, "--output", path)
        content = path.read_bytes()
        return content[8 + int.from_bytes(content[:8], "little") :]


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"no progress in {TIMEOUT_SECONDS} s"
        time.sleep(0.5)


def run_upgrade(deployment: Deployment) -> None:
    deployment.create_cluster()
    deployment.start_processes(*NODE_NAMES)
    deployment.run_command("cluster", "wait")
    for name, tier in DEVICE_TIERS.items():
        options = ["--site=site", "--tier", tier, "--output-directory", deployment.directory / name]
        deployment.run_command("enroll", "--device", name, *options)
    deployment.start_processes(*DEVICE_TIERS)
    deployment.wait_for_training(*DEVICE_TIERS)
    deployment.stop_processes("offline")
    version = deployment.get_status()["version"]
    tensors = deployment.export_tensors(version)

    start_time = time.monotonic()
    deployment.stop_processes(*NODE_NAMES)
    deployment.release = CURRENT
    deployment.start_processes(*NODE_NAMES)
    deployment.run_command("cluster", "wait")
    print(f"The nodes were stopped and ready again in {time.monotonic() - start_time:.1f} s.")
    print("Agents:", deployment.get_status()["fleet"]["agent_versions"])
    deployment.stop_processes("small", "medium")
    deployment.start_processes("small", "medium")
    deployment.wait_for_training("small", "medium")
    assert deployment.export_tensors(version) == tensors

    print(deployment.run_command("replace-model").decode(), end="")
    deployment.start_processes("offline")
    deployment.wait_for_training(*DEVICE_TIERS)
    deployment.run_command("pause")
    wait_until(lambda: all("paused" in deployment.read_log(name) for name in DEVICE_TIERS))


def check_results(deployment: Deployment) -> None:
    wait_until(lambda: not deployment.get_status()["is_sealed"])
    with create_operator_client(load_config(deployment.directory / "operator")) as client:
        applied_count = sum(record.update_counts[0] for record in client.list_versions())
        staged_count = len(client.list_staged_updates())
    acknowledged_count = sum(len(deployment.list_acknowledged(name)) for name in DEVICE_TIERS)
    print(f"{acknowledged_count} acknowledged, {applied_count} applied, {staged_count} staged.")
    assert acknowledged_count == applied_count + staged_count
    for name in DEVICE_TIERS:
        log = deployment.read_log(name)
        versions = [int(number) for number in re.findall(r'"model_version": (\d+)', log)]
        assert versions == sorted(versions), name
        assert "lost the state file" not in log, name
        assert log.count("retired its residual") == 1, name
        assert deployment.get_status("--device", name)["agent_version"] == VERSION, name
    print("Nothing was lost.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous", help="the previous release's sparsefed executable")
    release = [parser.parse_args().previous]
    directory = Path(tempfile.mkdtemp(prefix="sparsefed-upgrade-"))
    print(f"After a failure, the logs stay in {directory}.")
    deployment = Deployment(directory, release)
    try:
        run_upgrade(deployment)
        check_results(deployment)
    finally:
        deployment.stop_processes(*deployment.processes)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
