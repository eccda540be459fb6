"""Runs an operator's commands on a training fleet. After each step, training must continue."""

import os
import random
import re
import subprocess
import sys
import time
import zlib
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

import msgspec

from sparsefed.cluster.config.cluster_config import PeerService, create_operator_client, load_config
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.protocol.tiers import TIERS

from ..clocks import set_source_directory
from ..faults import FaultInjector
from .agents import AgentProcess
from .record import RECORD_FILE_NAME, ClusterRecord, Version

STEP_NAMES = ("upgrade", "faults", "rotate", "backup", "restore", "replace_model")
_TIMEOUT_SECONDS = 240.0


class Deployment(ExitStack):
    """With `config_directory`, the nodes run elsewhere, and something else injects the faults."""

    def __init__(
        self, directory: Path, config_directory: Path | None, seed: int, fault_seconds: float
    ) -> None:
        super().__init__()
        directory.mkdir(parents=True)
        self._directory = directory
        self._config_directory = config_directory or directory / "cluster"
        self._generator = random.Random(seed)
        self._fault_seconds = fault_seconds
        self._cluster: LocalCluster | None = None
        self._agents: list[AgentProcess] = []
        self._record = ClusterRecord()

    def start_cluster(
        self, node_count: int, init_options: Sequence[str], old_source: Path | None
    ) -> None:
        set_source_directory(old_source)
        nodes = [f"--node=node{i}=127.0.0.1:{reserve_port_block()}" for i in range(node_count)]
        self._run_command("init", self._config_directory, *nodes, *init_options)
        if node_count > 1:  # The partition proxy takes the advertised peer ports.
            path = self._config_directory / "cluster.toml"
            path.write_text(re.sub(r"peer_port = (\d+)", _add_listen_port, path.read_text()))
        self._cluster = self.enter_context(LocalCluster(load_config(self._config_directory)))

    def run_steps(self, agent_count: int, step_names: Sequence[str]) -> None:
        self._run_step("start", lambda: self._start_agents(agent_count))
        for name in step_names:
            self._run_step(name, getattr(self, f"_run_{name}"))
        for agent in self._agents:
            agent.kill()
        self._run_command("pause")
        time.sleep(2)  # A leader may still act on settings that it read before the pause.
        _wait_until("the last merge", lambda: not self._get_status().is_sealed)
        self._observe_versions()
        with self._connect() as client:
            self._record.staged_digests = [item.digest for item in client.list_staged_updates()]
        for agent in self._agents:
            agent.record_final_state()
        (self._directory / RECORD_FILE_NAME).write_bytes(msgspec.json.encode(self._record))

    def _run_step(self, name: str, run: Callable[[], None]) -> None:
        start = time.monotonic()
        run()
        end = time.monotonic()
        self._wait_for_training(0 if name == "start" else self._get_status().version)
        print(
            f"{name}: {end - start:.0f} s, and training continued within "
            f"{time.monotonic() - end:.0f} s, at version {self._get_status().version}",
            flush=True,
        )
        self._observe_versions()

    def _wait_for_training(self, last_version: int) -> None:
        start, status = time.monotonic(), self._get_status()
        row_counts = {agent: agent.count_forecast_rows() for agent in self._agents}
        for agent in self._agents:
            agent.append_row()
        _wait_until(
            "a new version",
            lambda: self._get_status().version > last_version,
            _TIMEOUT_SECONDS + 2 * status.plan.round_seconds,
        )
        # At the planner's pace, a device's turn can be an hour away.
        if status.settings.round_seconds is not None:
            _wait_until(
                "an update of every agent",
                lambda: all(agent.has_trained_since(start) for agent in self._agents),
            )
        _wait_until(
            "a forecast of every agent",
            lambda: all(agent.count_forecast_rows() > n for agent, n in row_counts.items()),
        )

    def _start_agents(self, count: int) -> None:
        for index in range(count):
            directory = self._directory / f"agent-{index}"
            options = [f"--device={directory.name}", f"--tier={TIERS[index % len(TIERS)]}"]
            self._run_command("enroll", *options, "--site=site", "--output-directory", directory)
            self._agents.append(AgentProcess(directory, self._generator))
            self._agents[-1].restart()

    def _run_upgrade(self) -> None:
        assert self._cluster is not None, "the step upgrade needs a cluster on this machine"
        self._cluster.drain()
        set_source_directory(None)
        self._cluster.start()
        self._cluster.wait_until_ready(_TIMEOUT_SECONDS)
        time.sleep(5)  # The old agents meet the new nodes.
        for agent in self._agents:
            agent.restart()

    def _run_faults(self) -> None:
        self._restart_some_agents()
        if self._cluster is None:
            time.sleep(self._fault_seconds)
        else:
            injector = FaultInjector(self._cluster, self._generator.randrange(10**9))
            injector.inject_faults(self._fault_seconds)

    def _run_rotate(self) -> None:
        for name in ("certificates", "operator-token", "cluster-secret"):
            self._run_command("rotate", name)
        self._restart_some_agents()

    def _run_backup(self) -> None:
        self._record.backup_time = time.monotonic()
        output = self._run_command("backup", "--output", self._directory / "backup")
        self._record.backup_version = int(re.findall(r"version (\d+)", output)[0])

    def _run_restore(self) -> None:
        if self._cluster is None:
            print("Start all nodes on empty data directories now.", flush=True)
            _wait_until("an empty cluster", lambda: self._get_status().device_count == 0)
        else:
            self._cluster.stop()
            for node in self._cluster.nodes.values():
                node.wipe_disk()
            self._cluster.start()
        self._run_command("cluster", "wait", "--timeout-seconds", _TIMEOUT_SECONDS)
        record = self._record
        record.restore_time, record.lost_versions = time.monotonic(), record.versions
        record.versions = {n: v for n, v in record.versions.items() if n <= record.backup_version}
        self._run_command("restore", self._directory / "backup")
        self._restart_some_agents()

    def _run_replace_model(self) -> None:
        with self._connect() as client:
            old_bounds = client.get_manifest().shell_bounds
        options = [f"--parameter-count={old_bounds[-1] * 5 // 4}", "--allow-below-quorum"]
        output = self._run_command("replace-model", *options)
        self._record.model_version = int(re.findall(r"version (\d+)", output)[0])
        self._record.old_shell_bounds = old_bounds
        self._restart_some_agents()

    def _restart_some_agents(self) -> None:
        for agent in self._generator.sample(self._agents, len(self._agents) // 3):
            time.sleep(self._generator.uniform(0, 1))
            agent.restart()

    def _observe_versions(self) -> None:
        record = self._record
        with self._connect() as client:
            manifest = client.get_manifest()
            for item in client.list_versions():
                version = Version(record.old_shell_bounds, item.update_counts, item.sum_digests, {})
                if earlier := record.versions.get(item.version):
                    assert earlier.sum_digests == item.sum_digests, f"{item.version} has changed"
                    continue
                if item.version >= record.model_version:
                    lattice = client.download_lattice(item.version)
                    version.shell_bounds = bounds = manifest.shell_bounds
                    version.checksums = {size: zlib.crc32(lattice[:size].data) for size in bounds}
                record.versions[item.version] = version

    def _connect(self) -> OperatorClient:
        return create_operator_client(load_config(self._config_directory), _TIMEOUT_SECONDS)

    def _get_status(self) -> ClusterStatus:
        with self._connect() as client:
            return client.get_status()

    def _run_command(self, *arguments: object) -> str:
        environment = os.environ | {"SPARSEFED_CONFIG": str(self._config_directory)}
        command = [sys.executable, "-m", "sparsefed", *map(str, arguments)]
        return subprocess.check_output(command, env=environment, text=True)


def _add_listen_port(match: re.Match[str]) -> str:
    return f"{match[0]}\npeer_listen_port = {int(match[1]) + len(PeerService)}"


def _wait_until(
    description: str, condition: Callable[[], bool], timeout_seconds: float = _TIMEOUT_SECONDS
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds:.0f} s for {description}")
        time.sleep(0.5)
