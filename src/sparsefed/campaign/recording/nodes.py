"""Nodes on this machine, each with its own configuration directory and its own release."""

import re
import shutil
import threading
import time
from collections.abc import Iterable
from functools import partial
from http import HTTPStatus
from pathlib import Path

from sparsefed.campaign.recording.probes import TIMEOUT_SECONDS, send_request, wait_until_resolved
from sparsefed.cluster.config.cluster_config import ClusterConfig, NodeConfig, load_config
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.local_node import LocalNode

_STATE_NAMES = ("data", "logs", "snapshots")
_REMEDY_PATTERN = re.compile(r"copy .*(configuration directory|cluster\.toml)", re.IGNORECASE)
# A starting node names a remedy too, until the others answer.
_REMEDY_DELAY_SECONDS = 5.0

Files = dict[Path, bytes]


class SeparateNodes(LocalCluster):
    """`config` is the operator's directory. The nodes' directories are created beside it."""

    def __init__(self, config: ClusterConfig, python: str) -> None:
        super().__init__(config)
        self.nodes = {}
        self.addresses: dict[str, NodeConfig] = {}
        self.leaving_names: set[str] = set()
        self.remedy_count = 0
        self._python = python
        self._deployment_lock = threading.Lock()
        self._remedy_times: dict[str, float] = {}
        for node in config.nodes:
            self.nodes[node.name] = self._deploy_node(node.name)

    def start_new_node(self, name: str) -> None:
        with self._deployment_lock:
            if name not in self.addresses:
                (node := self._deploy_node(name)).start()
                self.nodes = self.nodes | {name: node}  # Another thread may iterate over the dict.

    def get_unready_reason(self, name: str) -> str | None:
        status, content = send_request(self.addresses[name].operator_address, "/readyz")
        return None if status == HTTPStatus.OK else content.decode()

    def wait_until_ready(
        self, timeout_seconds: float = TIMEOUT_SECONDS, names: Iterable[str] | None = None
    ) -> None:
        """It polls slowly, because the handshakes would compete with the nodes' start."""
        for name in names or self.nodes:
            wait_until_resolved(partial(self.get_unready_reason, name), timeout_seconds)

    def repair_nodes(self) -> dict[str, str]:
        """Start each node that has exited, and return the unready nodes' reasons.

        A node gets the operator's files only if it asks for them, and has other certificates or
        other members: it must catch up with anything else by itself.
        """
        reasons, remedy_times, self._remedy_times = {}, self._remedy_times, {}
        for name, node in self.nodes.items():
            if name in self.leaving_names:
                continue
            if node.is_running or not node.log_path.exists():
                reason = self.get_unready_reason(name)
            else:
                reason = "exited: " + node.log_path.read_text().rstrip().rpartition("\n")[2]
            if reason is None:
                continue
            reasons[name] = reason
            if _REMEDY_PATTERN.search(reason):
                self._remedy_times[name] = remedy_times.get(name, time.monotonic())
                if time.monotonic() > self._remedy_times[name] + _REMEDY_DELAY_SECONDS:
                    self._replace_outdated_files(node)
            node.start()
        # After an interrupted remove-node, a cold start still needs the node that is leaving.
        members = load_config(self.config.directory).nodes
        for name in self.leaving_names & self.nodes.keys() & {member.name for member in members}:
            if any(f"directory to {name} and restart" in item for item in reasons.values()):
                self._replace_outdated_files(self.nodes[name])
                self.nodes[name].start()
        # After an interrupted add-node, a cold start waits for a voter that has never run.
        for member in members:
            if any(
                re.search(rf"waiting for [^.]*{member.name}", item) for item in reasons.values()
            ):
                self.start_new_node(member.name)
        return reasons

    def _deploy_node(self, name: str) -> LocalNode:
        directory = self.config.directory.with_name(name)
        write_configuration(directory, read_configuration(self.config.directory, name))
        config = load_config(directory)
        node, self.addresses[name] = LocalNode(config, name), config.get_node(name)
        node.python = self._python
        return node

    def _replace_outdated_files(self, node: LocalNode) -> None:
        current = read_configuration(self.config.directory, node.name)
        own = read_configuration(node.config_directory, node.name)
        members = {
            load_config(path).nodes for path in (self.config.directory, node.config_directory)
        }
        certificate_paths = [path for path in current if path.suffix == ".pem"]
        if len(members) > 1 or any(own.get(path) != current[path] for path in certificate_paths):
            node.kill()
            write_configuration(node.config_directory, current)
            self.remedy_count += 1


def read_configuration(directory: Path, node_name: str) -> Files:
    """Return the files that docs/deployment.md copies to a node."""
    files = {}
    for pattern in ("*.*", "device_authorities/*", f"nodes/{node_name}/*"):
        for path in directory.glob(pattern):
            try:
                files[path.relative_to(directory)] = path.read_bytes()
            except FileNotFoundError:  # A running command has renamed it.
                return read_configuration(directory, node_name)
    return files


def write_configuration(directory: Path, files: Files) -> None:
    for path in directory.glob("*"):
        if path.name not in _STATE_NAMES:
            (shutil.rmtree if path.is_dir() else Path.unlink)(path)
    for relative_path, content in files.items():
        path = directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch(0o600)
        path.write_bytes(content)
