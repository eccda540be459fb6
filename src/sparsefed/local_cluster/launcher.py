"""A cluster whose nodes all run on this machine, each with its own processes, ports and data."""

import asyncio
import http.client
import ssl
import time
from collections.abc import Iterable, Mapping
from contextlib import aclosing, closing
from http import HTTPStatus
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.budget.settings import Settings
from sparsefed.cluster.config.cluster_config import (
    ClusterConfig,
    NodeConfig,
    PeerService,
    create_operator_client,
)
from sparsefed.cluster.config.creation import create_cluster
from sparsefed.cluster.node.runtime import Node
from sparsefed.errors import InputError
from sparsefed.etcd.members import fetch_member_status, get_peer_url, list_members
from sparsefed.local_cluster.local_node import LocalNode
from sparsefed.local_cluster.partition_proxy import PartitionProxy
from sparsefed.local_cluster.ports import LOOPBACK_HOST, create_node_config, reserve_port_block
from sparsefed.model.manifest import Manifest
from sparsefed.operations.client import OperatorClient

POLL_SECONDS = 0.05
PROBE_TIMEOUT_SECONDS = 2.0


class LocalCluster:
    """Starts and stops the nodes of `config`. The nodes die when this process does.

    As a context manager, it starts the nodes, waits until they are ready and kills them on exit.
    """

    def __init__(self, config: ClusterConfig) -> None:
        self.config = config
        self.nodes = {node.name: LocalNode(config, node.name) for node in config.nodes}
        self._proxy: PartitionProxy | None = None
        config.load_authority("operator")  # Reports a corrupt file before any node starts.

    @classmethod
    def create(
        cls,
        directory: Path,
        node_count: int,
        manifest: Manifest,
        settings: Settings | None = None,
        *,
        simulated_start_time: float | None = None,
        gateway_count: int | None = 1,
        voter_count: int | None = None,
        initial_weights: NDArray[np.float32] | None = None,
        partitionable: bool = False,
    ) -> Self:
        """Create a cluster on free ports. `partitionable` routes peer traffic through a proxy."""
        config = create_cluster(
            directory,
            [create_local_node(f"node{index}", partitionable) for index in range(node_count)],
            manifest,
            voter_count=voter_count,
            initial_weights=initial_weights,
            settings=settings or Settings(),
            simulated_start_time=simulated_start_time,
            gateway_count=gateway_count,
            drain_seconds=0,
        )
        return cls(config)

    def __enter__(self) -> Self:
        try:
            self.start()
            self.wait_until_ready()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def start(self) -> None:
        """Start every node that is not running."""
        proxied_nodes = [node for node in self.config.nodes if node.peer_listen_port]
        if self._proxy is None and proxied_nodes:
            self._proxy = PartitionProxy(
                lambda: {name: node.get_process_ids() for name, node in self.nodes.items()}
            )
            for node_config in proxied_nodes:
                self._proxy.add_node(node_config)
        for node in self.nodes.values():
            node.start()

    def stop(self) -> None:
        """Kill every node. This loses nothing, and is faster than draining."""
        for node in self.nodes.values():
            node.pause()
        for node in self.nodes.values():
            node.kill()
        if self._proxy is not None:
            self._proxy.close()
            self._proxy = None

    def drain(self) -> None:
        """Stop every node gracefully."""
        for node in self.nodes.values():
            node.terminate()
        for node in self.nodes.values():
            node.wait()

    def apply_config(self, config: ClusterConfig) -> None:
        """Start the nodes that `config` adds, and drain those that it no longer has."""
        self.config = config
        for name in self.nodes.keys() - {node.name for node in config.nodes}:
            self.nodes.pop(name).drain()
        for node_config in config.nodes:
            if node_config.name not in self.nodes:
                self.nodes[node_config.name] = LocalNode(config, node_config.name)
                self.nodes[node_config.name].start()

    def wait_until_ready(
        self, timeout_seconds: float = 120, names: Iterable[str] | None = None
    ) -> None:
        """Wait until each node (by default all) has recovered and serves devices."""
        deadline = time.monotonic() + timeout_seconds
        for node in map(self.nodes.__getitem__, names or self.nodes):
            while (reason := self.get_unready_reason(node.name)) is not None:
                if not node.is_running:
                    last_line = node.log_path.read_text("utf-8").rstrip().rpartition("\n")[2]
                    raise ChildProcessError(f"{node.name} exited: {last_line}")
                if time.monotonic() > deadline:
                    raise TimeoutError(
                        f"{node.name} is not ready after {timeout_seconds} s: {reason}. "
                        f"See {node.log_path}"
                    )
                time.sleep(POLL_SECONDS)

    def get_unready_reason(self, name: str) -> str | None:
        """Return None if the node's /readyz succeeds."""
        address = self.config.get_node(name).operator_address
        context = ssl.create_default_context(cadata=self.config.load_authority("operator"))
        connection = http.client.HTTPSConnection(
            address, timeout=PROBE_TIMEOUT_SECONDS, context=context
        )
        try:
            with closing(connection):
                connection.request("GET", "/readyz")
                response = connection.getresponse()
                return None if response.status == HTTPStatus.OK else response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return str(error)

    def find_etcd_leader(self) -> str:
        """Return the name of the node whose member leads, or raise MetadataUnavailableError."""
        name, local_node = next(iter(self.nodes.items()))
        node = Node(self.config, name, local_node.data_directory)

        async def fetch_leader_url() -> str:
            async with aclosing(node.create_etcd_client()) as client:
                urls = {member.member_id: member.peer_url for member in await list_members(client)}
                while (leader_id := (await fetch_member_status(client)).leader_id) not in urls:
                    await asyncio.sleep(POLL_SECONDS)
                return urls[leader_id]

        url = asyncio.run(fetch_leader_url())
        return next(item.name for item in self.config.nodes if get_peer_url(item) == url)

    def partition(self, *names: str) -> None:
        """Cut the named nodes off from the others. Devices and operators still reach all."""
        self._get_proxy().isolate(names)

    def set_delays(self, delay_seconds: Mapping[tuple[str, str], float]) -> None:
        """Delay the traffic between nodes, by the names of the sender and the receiver."""
        self._get_proxy().set_delays(delay_seconds)

    def heal(self) -> None:
        self.partition()

    def create_operator_client(self) -> OperatorClient:
        return create_operator_client(self.config)

    def _get_proxy(self) -> PartitionProxy:
        if self._proxy is None:
            raise InputError("partitions need a running cluster created with partitionable=True")
        return self._proxy


def create_local_node(name: str, partitionable: bool = False) -> NodeConfig:
    """Return a node on free loopback ports."""
    node = create_node_config(name, LOOPBACK_HOST, reserve_port_block())
    if partitionable:
        return msgspec.structs.replace(node, peer_listen_port=node.peer_port + len(PeerService))
    return node
