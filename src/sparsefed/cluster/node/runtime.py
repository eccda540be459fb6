"""What the processes of one node share: its configuration, its files and a little memory."""

import ctypes
import mmap
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager
from pathlib import Path

import grpc
import structlog
from aiohttp import web

from sparsefed.cluster.config.cluster_config import ClusterConfig, Listener, NodeConfig, PeerService
from sparsefed.cluster.config.tls import compute_certificate_digest, create_server_context
from sparsefed.cluster.node.membership import MembershipCache
from sparsefed.network.http_server import serve_http
from sparsefed.network.listening import create_server_socket
from sparsefed.operations.authentication import PUBLIC_PATHS
from sparsefed.storage.etcd_client import EtcdClient

REASON_BYTES = 500
FATAL_ERROR_BYTES = 2000

_DEVICE_ACTIVITY_SECONDS = 5.0
# A larger blob, such as a checkpoint, can fill the queues of a healthy link or disk.
_BULK_WRITE_BYTES = 32 * 2**20
_BULK_BYTES_PER_SECOND = 50_000_000

VoterSource = Callable[[], Sequence[NodeConfig]]

logger = structlog.get_logger()


class FatalNodeError(Exception):
    """A fault that a restart of the service cannot repair. It stops the whole node."""


class NodeState(ctypes.Structure):
    """Shared memory. Each field is written by one kind of process."""

    _fields_ = (
        ("incarnation", ctypes.c_int64),
        # The membership revision for which this node last held all the blobs that it should.
        ("repaired_revision", ctypes.c_int64),
        ("missing_blob_count", ctypes.c_int64),
        ("is_initialized", ctypes.c_bool),
        ("has_checked_blobs", ctypes.c_bool),
        ("is_serving", ctypes.c_bool),
        ("is_draining", ctypes.c_bool),
        ("is_removed", ctypes.c_bool),
        ("is_restart_requested", ctypes.c_bool),
        ("is_reload_requested", ctypes.c_bool),  # The supervisor clears this one.
        # Identify the run of etcd that has no stop record yet. See etcd/run_marker.py.
        ("etcd_marker_time_ns", ctypes.c_int64),
        ("etcd_commit_index", ctypes.c_int64),
        ("etcd_unready_reason", ctypes.c_char * REASON_BYTES),
        ("slow_reason", ctypes.c_char * REASON_BYTES),
        ("device_activity_time", ctypes.c_double),
        ("bulk_write_end_time", ctypes.c_double),  # Any process may write this one.
        ("fatal_error", ctypes.c_char * FATAL_ERROR_BYTES),  # Any process may write this one.
    )


class Node:
    """Created by the supervisor and inherited by the processes that it forks."""

    def __init__(self, cluster_config: ClusterConfig, name: str, data_directory: Path) -> None:
        self.cluster_config = cluster_config
        self.config = cluster_config.get_node(name)
        self.name = name
        self.certificate_digest = compute_certificate_digest(cluster_config, name)
        self.data_directory = data_directory
        self.blob_directory = data_directory / "blobs"
        self.cache_directory = data_directory / "cache"
        self.etcd_directory = data_directory / "etcd"
        self.sqlite_path = data_directory / "metadata.sqlite"
        self.membership = MembershipCache(data_directory / "membership.json", cluster_config.nodes)
        self.state = NodeState.from_buffer(mmap.mmap(-1, ctypes.sizeof(NodeState)))
        if self.runs_etcd:
            self.state.etcd_unready_reason = b"etcd is starting"

    @property
    def runs_etcd(self) -> bool:
        return self.cluster_config.uses_etcd and self.config.voter

    @property
    def fatal_error(self) -> str:
        """The message of `stop_with_error`, or an empty string."""
        return str(self.state.fatal_error, errors="replace")

    def stop_with_error(self, message: str) -> None:
        """Make the supervisor stop all processes and raise InputError with the first `message`."""
        if not self.fatal_error:
            self.state.fatal_error = message.encode(errors="replace")[:FATAL_ERROR_BYTES]

    def get_unready_reason(self) -> str | None:
        """Return None if the node has recovered and is not draining."""
        if self.fatal_error:
            return self.fatal_error
        if self.state.is_draining:
            return "the node is draining"
        if reason := self.state.slow_reason or self.state.etcd_unready_reason:
            return str(reason, "ascii")
        if not self.state.is_initialized:
            return "waiting for a metadata quorum"
        if not self.state.has_checked_blobs:
            return "checking and repairing blobs"
        if self.state.missing_blob_count:
            return f"{self.state.missing_blob_count} blobs cannot be repaired; see the node's log"
        return None if self.state.is_serving else "the gateways are starting"

    def is_slow(self) -> bool:
        return bool(self.state.slow_reason)

    def record_device_activity(self) -> None:
        self.state.device_activity_time = time.monotonic()

    def has_active_devices(self) -> bool:
        return bool(time.monotonic() - self.state.device_activity_time < _DEVICE_ACTIVITY_SECONDS)

    def record_blob_write(self, size: int) -> None:
        if size > _BULK_WRITE_BYTES:
            end_time = time.monotonic() + size / _BULK_BYTES_PER_SECOND
            self.state.bulk_write_end_time = max(self.state.bulk_write_end_time, end_time)

    def set_etcd_unready_reason(self, reason: str) -> None:
        """An empty `reason` means that the node's member votes."""
        encoded = reason.encode("ascii", "replace")[:REASON_BYTES]
        if encoded != self.state.etcd_unready_reason:
            self.state.etcd_unready_reason = encoded
            logger.info("etcd_state", state=reason or "voting")

    def create_etcd_client(
        self, addresses: Sequence[str] | None = None, list_voters: VoterSource | None = None
    ) -> EtcdClient:
        """Return a client of `addresses`, of `list_voters`, or by default of the current voters."""
        identity = self.cluster_config.get_identity_path(self.name, "peer").read_bytes()
        authority = self.cluster_config.get_authority_path("peer").read_bytes()
        credentials = grpc.ssl_channel_credentials(authority, identity, identity)
        source = list_voters or self._list_voters
        return EtcdClient(lambda: addresses or self._list_etcd_addresses(source()), credentials)

    def serve(
        self, application: web.Application, listener: Listener, port: int
    ) -> AbstractAsyncContextManager[None]:
        """Listen on `port`. On exit, stop accepting and finish the requests in progress."""
        context = create_server_context(self.cluster_config, self.name, listener)
        server_socket = create_server_socket(self.config.get_listen_host(), port)
        return serve_http(application, server_socket, context, PUBLIC_PATHS)

    def serve_reports(self, routes: Sequence[web.RouteDef]) -> AbstractAsyncContextManager[None]:
        application = web.Application()
        application.add_routes(routes)
        port = self.config.get_peer_listen_port(PeerService.COLD_START)
        return self.serve(application, "peer", port)

    def _list_voters(self) -> list[NodeConfig]:
        """The cache is current once the node has registered."""
        cache = self.membership
        return cache.load().voters if self.state.incarnation else cache.list_known_voters()

    def _list_etcd_addresses(self, voters: Sequence[NodeConfig]) -> list[str]:
        """Start with this node's own member, and spread the non-voting nodes over the voters."""
        addresses = [node.get_peer_address(PeerService.ETCD_CLIENT) for node in voters]
        first_index = self.cluster_config.nodes.index(self.config) % len(addresses)
        return addresses[first_index:] + addresses[:first_index]
