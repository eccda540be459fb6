"""A cluster with recorded agents, which an operator changes through the real commands."""

import os
import random
import re
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import msgspec

from sparsefed.campaign.recording.agents import AgentProcess
from sparsefed.campaign.recording.nodes import SeparateNodes
from sparsefed.campaign.recording.probes import TIMEOUT_SECONDS, wait_until_resolved
from sparsefed.campaign.recording.record import RECORD_FILE_NAME, Backup
from sparsefed.campaign.recording.version_recorder import VersionRecorder
from sparsefed.cluster.config.cluster_config import PeerService, load_config
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.operations.messages import StagedUpdateStatus
from sparsefed.protocol.tiers import TIERS

SITE = "site"
SMALL_CLUSTER_OPTIONS = (
    "--parameter-count=15000",
    "--gateway-count=1",
    "--round-seconds=2",
    "--daily-bytes=1000000000",
    "--quorum=2",
)

_COMMAND_TIMEOUT_SECONDS = 600
_REPEAT_SECONDS = 0.8


class Deployment(ExitStack):
    """`python` selects the release. With `config_directory`, the nodes already run elsewhere."""

    def __init__(
        self,
        directory: Path,
        seed: int,
        python: str = sys.executable,
        config_directory: Path | None = None,
    ) -> None:
        super().__init__()
        self.directory = directory
        self.python = python
        self.config_directory = config_directory or directory / "operator"
        self.environment = os.environ | {"SPARSEFED_CONFIG": str(self.config_directory)}
        self.generator = random.Random(seed)
        self.agents: list[AgentProcess] = []
        self.recorder = VersionRecorder(self.config_directory)

    def start_nodes(
        self,
        node_count: int,
        init_options: Sequence[str],
        is_partitionable: bool = True,
        non_voter_count: int = 0,
    ) -> SeparateNodes:
        names = [f"node{index}" for index in range(node_count)]
        names += [f"nonvoter{index}" for index in range(non_voter_count)]
        options = [f"--node={name}=127.0.0.1:{reserve_port_block()}" for name in names]
        if non_voter_count:
            options.append(f"--voter-count={node_count}")
        self.run_command("init", self.config_directory, *options, *init_options)
        path = self.config_directory / "cluster.toml"
        fields = msgspec.toml.decode(path.read_bytes()) | {"drain_seconds": 0}
        if is_partitionable and node_count > 1:  # The proxy takes the advertised peer ports.
            for node in fields["nodes"]:
                node["peer_listen_port"] = node["peer_port"] + len(PeerService)
        path.write_bytes(msgspec.toml.encode(fields))
        return self.enter_context(SeparateNodes(load_config(path), self.python))

    def start_agents(self, count: int) -> None:
        """Each has a factory key, with which it survives a rotation without an overlap."""
        rows = ["device_id,site,tier,factory_key"]
        for index in range(count):
            directory, tier = self.directory / f"agent-{index}", TIERS[index % len(TIERS)]
            self.enroll_device(directory.name, SITE, tier)
            (directory / "factory.key").write_text(
                key := f"key-{self.generator.randbytes(16).hex()}"
            )
            rows.append(f"{directory.name},{SITE},{tier},{key}")
            self.agents.append(AgentProcess(directory, self.python, self.generator))
        (self.directory / "inventory.csv").write_text("\n".join(rows))
        self.run_command("provision", "--inventory", self.directory / "inventory.csv")
        for agent in self.agents:
            agent.restart()
            self.callback(agent.kill)
        self.repeat_in_background(self.recorder.read_new_versions)

    def enroll_device(self, name: str, site: str, tier: int) -> Path:
        options = [f"--device={name}", f"--site={site}", f"--tier={tier}"]
        self.run_command("enroll", *options, "--output-directory", self.directory / name)
        return self.directory / name

    def repeat_in_background(self, function: Callable[[], None]) -> None:
        """An error of `function` is raised when the deployment is closed."""
        is_closed = threading.Event()

        def repeat_function() -> None:
            while not is_closed.wait(_REPEAT_SECONDS):
                function()

        self.callback(self.enter_context(ThreadPoolExecutor(1)).submit(repeat_function).result)
        self.callback(is_closed.set)

    def run_command(self, *arguments: object) -> str:
        process = subprocess.run(
            [self.python, "-m", "sparsefed", *map(str, arguments)],
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=_COMMAND_TIMEOUT_SECONDS,
        )
        if process.returncode:
            raise ChildProcessError(process.stderr.strip())
        return process.stdout

    def get_status(self, recorder: VersionRecorder | None = None) -> dict[str, Any]:
        content = (recorder or self.recorder).fetch_content("/v1/status")
        return msgspec.json.decode(content, type=dict[str, Any])

    def verify_backup(self, path: Path, start_time: float) -> Backup:
        """Call it as soon as the command that was started at `start_time` has written `path`."""
        end_time, index = time.monotonic(), len(self.recorder.branches) - 1
        output = self.run_command("restore", path, "--verify-only")
        return Backup(str(path), index, start_time, end_time, parse_version(output))

    def wait_for_training(self, recorder: VersionRecorder | None = None) -> None:
        """Wait for a new version, and for a new update and a new forecast of every agent."""
        recorder = recorder or self.recorder
        start, status, name = time.monotonic(), self.get_status(recorder), recorder.model_name
        row_counts = {agent: agent.count_forecast_rows(name) for agent in self.agents}
        for agent in self.agents:
            agent.append_row()

        def find_problem() -> str | None:
            for agent, row_count in row_counts.items():
                # At the planner's pace, a device's turn can be an hour away.
                if status["settings"]["round_seconds"] and not agent.has_trained_since(start, name):
                    return f"{agent.name} does not train: {agent.read_last_log_line()}"
                if agent.count_forecast_rows(name) == row_count:
                    return f"{agent.name} does not forecast: {agent.read_last_log_line()}"
            has_new_version = recorder.branches[-1].head > status["version"]
            return None if has_new_version else f"no version follows {status['version']}"

        wait_until_resolved(find_problem, TIMEOUT_SECONDS + 2 * status["plan"]["round_seconds"])
        recorder.read_all_versions()

    def restart_some_agents(self) -> None:
        for agent in self.generator.sample(self.agents, len(self.agents) // 3):
            agent.restart()

    def save_records(self) -> None:
        """Stop training, and write the files for `read_records`."""
        for agent in self.agents:
            agent.record_final_state()
        self.record_staged_updates(self.recorder)
        (self.directory / RECORD_FILE_NAME).write_bytes(msgspec.json.encode(self.recorder.branches))

    def record_staged_updates(self, recorder: VersionRecorder) -> None:
        """Pause the model of `recorder`, and complete its last branch."""
        options = [] if recorder is self.recorder else ["--model", recorder.model_name]
        self.run_command("pause", *options)
        branch = recorder.branches[-1]

        def read_staged_updates() -> str | None:
            head = branch.head
            content = recorder.fetch_content("/v1/staged-updates")
            updates = msgspec.json.decode(content, type=list[StagedUpdateStatus])
            branch.staged_digests = [update.digest for update in updates]
            recorder.read_all_versions()
            return None if branch.head == head else "the paused cluster publishes versions"

        wait_until_resolved(read_staged_updates)


def parse_version(output: str) -> int:
    """Return the first version that a command's `output` names."""
    return int(re.findall(r"version (\d+)", output)[0])
