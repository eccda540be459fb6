"""What the processes of one node share: its configuration, its files and a little memory."""

import ctypes
import mmap
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from functools import cached_property, partial
from pathlib import Path

import grpc
import structlog
from aiohttp import web

from sparsefed.cluster.config.cluster_config import ClusterConfig, Listener, NodeConfig, PeerService
from sparsefed.cluster.config.tls import compute_certificate_digest, create_server_context
from sparsefed.cluster.node.encrypted_credentials import StorageKeys
from sparsefed.cluster.node.life_cycle import RECOVERED_PHASES, Event, LifeCycle, Phase
from sparsefed.cluster.node.membership import MembershipCache
from sparsefed.cluster.node.peers import (
    CONNECTION_TIMEOUT_SECONDS,
    create_peer_session,
    fetch_verification,
)
from sparsefed.coordinator.devices.table import RecordTable
from sparsefed.coordinator.state.context import get_table_directory
from sparsefed.etcd.files.data_directory import is_database_verified, read_database_inode
from sparsefed.network.http_server import serve_http
from sparsefed.network.listening import create_server_socket
from sparsefed.operations.authentication import PUBLIC_PATHS
from sparsefed.operations.node import SLOW_REASON_PREFIX
from sparsefed.storage.blob_nodes import MINIMUM_BYTES_PER_SECOND
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.etcd_copies import Verification

REASON_BYTES = 500

# Exceeds the longest interval between two checks of an etcd member, plus their timeouts.
MAXIMUM_CHECK_AGE_SECONDS = 10.0
_DEVICE_ACTIVITY_SECONDS = 5.0
# A larger blob, such as a checkpoint, can fill the queues of a healthy link or disk.
_BULK_WRITE_BYTES = 32 * 2**20
_BULK_BYTES_PER_SECOND = 50_000_000

_UNREADY_REASONS = {
    Phase.STARTING: "waiting for a metadata quorum",
    Phase.CHECKING_BLOBS: "checking and repairing blobs",
    Phase.LOADING_TABLE: "loading the device table",
    Phase.STARTING_GATEWAYS: "the gateways are starting",
    Phase.RELOADING: "loading the new model",
}

VoterSource = Callable[[], Sequence[NodeConfig]]

logger = structlog.get_logger()


class FatalNodeError(Exception):
    """A fault that a restart of the service cannot repair. It stops the whole node."""


class NodeState(ctypes.Structure):
    """Measurements in shared memory. Each field is written by one kind of process."""

    _fields_ = (
        ("incarnation", ctypes.c_int64),
        # The membership revision for which this node last held all the blobs that it should.
        ("repaired_revision", ctypes.c_int64),
        ("missing_blob_count", ctypes.c_int64),
        ("scrub_count", ctypes.c_int64),
        # Identify the run of etcd that has no stop record yet. See etcd/files/run_marker.py.
        ("etcd_marker_time_ns", ctypes.c_int64),
        ("etcd_commit_index", ctypes.c_int64),
        # That of a verified database whose hard link could not be created.
        ("etcd_unlinked_inode", ctypes.c_uint64),
        ("etcd_check_time", ctypes.c_double),  # The start of the member's last successful check.
        ("etcd_unready_reason", ctypes.c_char * REASON_BYTES),
        ("certificate_reason", ctypes.c_char * REASON_BYTES),
        ("migration_reason", ctypes.c_char * REASON_BYTES),
        ("token_reason", ctypes.c_char * REASON_BYTES),
        ("disk_error", ctypes.c_char * REASON_BYTES),
        ("failed_blob_bytes", ctypes.c_int64),  # Any process may write this one.
        ("crashing_role", ctypes.c_char * REASON_BYTES),
        ("is_isolated", ctypes.c_bool),
        ("is_blob_quorum_missing", ctypes.c_bool),
        ("slow_quorum_end_time", ctypes.c_double),
        ("failover_end_time", ctypes.c_double),
        ("saturation_end_time", ctypes.c_double),
        ("device_activity_time", ctypes.c_double),
        ("replication_end_time", ctypes.c_double),  # Any process may write this one.
        ("bulk_write_end_time", ctypes.c_double),  # Any process may write this one.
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
        self.table_directory = get_table_directory(self.cache_directory)
        # The forked processes inherit its shared memory, and open its files themselves.
        self._table = RecordTable(self.table_directory)
        self.etcd_directory = data_directory / "etcd"
        self.sqlite_path = data_directory / "metadata.sqlite"
        self.membership = MembershipCache(data_directory / "membership.json", cluster_config.nodes)
        self.life_cycle = LifeCycle()
        self.state = NodeState.from_buffer(mmap.mmap(-1, ctypes.sizeof(NodeState)))
        if self.runs_etcd:
            self.state.etcd_unready_reason = b"etcd is starting"

    @cached_property
    def first_secret(self) -> bytes:
        """The supervisor reads it, so an edit of cluster.secret changes no running node."""
        return self.cluster_config.load_secrets().list_secrets()[0]

    @cached_property
    def storage_keys(self) -> StorageKeys:
        """The supervisor reads them too."""
        return StorageKeys.from_config(self.cluster_config)

    @property
    def runs_etcd(self) -> bool:
        return self.cluster_config.uses_etcd and self.config.voter

    def stop_with_error(self, message: str) -> None:
        """Make the supervisor stop all processes and raise InputError with the first `message`."""
        self.life_cycle.apply_event(Event.FATAL_ERROR, message)

    def get_unready_reason(self) -> str | None:
        """Return None if the node has recovered, and is neither slow nor draining."""
        phase = self.life_cycle.phase
        if phase is Phase.FAILED:
            return self.life_cycle.detail
        if phase in (Phase.RESTARTING, Phase.STOPPING):
            return "the node is draining"
        reason = self.state.certificate_reason or self.state.etcd_unready_reason
        reason = reason or self.state.migration_reason or self.state.token_reason
        if reason and self.is_waiting_for_quorum():
            return str(reason, "ascii")
        if fault := self._describe_fault():
            return fault
        if phase in RECOVERED_PHASES and self._table.get_position() is None:
            return _UNREADY_REASONS[Phase.LOADING_TABLE]
        if phase is Phase.SLOW:
            return SLOW_REASON_PREFIX + self.life_cycle.detail
        phase_reason = _UNREADY_REASONS.get(Phase.STARTING if self.state.is_isolated else phase)
        return phase_reason or self._describe_unchecked_member()

    def is_etcd_database_verified(self) -> bool:
        directory, inode = self.etcd_directory, self.state.etcd_unlinked_inode
        return is_database_verified(directory) or 0 < inode == read_database_inode(directory)

    def _describe_unchecked_member(self) -> str | None:
        """After a pause, the member may be about to get an unverified copy of the database."""
        check_time = self.state.etcd_check_time
        is_old = check_time and time.monotonic() > check_time + MAXIMUM_CHECK_AGE_SECONDS
        if is_old and not self.is_quorum_slow():
            return "the etcd member has not been checked recently"
        if self.runs_etcd and not self.is_etcd_database_verified():
            return "the etcd member has an unverified copy of the database"
        return None

    def _describe_fault(self) -> str | None:
        state = self.state
        if state.disk_error:
            return f"{self.name} cannot write to its disk: {state.disk_error.decode()}"
        if state.crashing_role:
            return f"the {state.crashing_role.decode()} process keeps exiting; see the node's log"
        if state.is_blob_quorum_missing and not state.is_isolated:
            return f"{self.name} cannot reach the blob port of enough nodes to store an update"
        if state.missing_blob_count:
            return f"{state.missing_blob_count} blobs cannot be repaired; see the node's log"
        return None

    def is_waiting_for_quorum(self) -> bool:
        return self.life_cycle.phase is Phase.STARTING or bool(self.state.etcd_unready_reason)

    def is_slow(self) -> bool:
        return self.life_cycle.phase is Phase.SLOW

    def report_stale_table(self) -> None:
        """Close the device port. `maintain_table` opens it again."""
        self.life_cycle.apply_event(Event.TABLE_LOST)

    def is_quorum_slow(self) -> bool:
        """Return whether every quorum of the reachable voters has recently needed a slow disk."""
        return time.monotonic() < self.state.slow_quorum_end_time and not self.state.is_isolated

    def is_failing_over(self) -> bool:
        """Return whether another voter has just become silent, and the quorum can do without it."""
        return time.monotonic() < self.state.failover_end_time and not self.is_quorum_slow()

    def has_saturated_links(self) -> bool:
        """Return whether the cluster's own traffic has recently filled a link to the quorum."""
        return time.monotonic() < self.state.saturation_end_time and not self.state.is_isolated

    def set_isolated(self, is_isolated: bool) -> None:
        """Tell the gateways whether this node is cut off from a quorum of the voters."""
        if is_isolated != self.state.is_isolated:
            self.state.is_isolated = is_isolated
            self.life_cycle.wake_waiters()
            logger.warning("node_isolation_changed", is_isolated=is_isolated)

    def set_blob_quorum_missing(self, is_missing: bool) -> None:
        if is_missing != self.state.is_blob_quorum_missing:
            self.state.is_blob_quorum_missing = is_missing
            self.life_cycle.wake_waiters()
            logger.warning("blob_quorum_changed", is_missing=is_missing)

    def is_cut_off(self) -> bool:
        """Return whether this node reaches too few others for the metadata or for a blob."""
        return bool(self.state.is_isolated or self.state.is_blob_quorum_missing)

    def set_disk_error(self, error: str) -> None:
        """An empty `error` means that the disk is writable."""
        if bool(error) != bool(self.state.disk_error):
            logger.warning("disk_state_changed", error=error or None)
        self.state.disk_error = error.encode("ascii", "replace")[:REASON_BYTES]

    def record_failed_blob_write(self, size: int) -> None:
        self.state.failed_blob_bytes = max(self.state.failed_blob_bytes, size)

    def record_scrub(self) -> None:
        self.state.scrub_count += 1

    def record_device_activity(self) -> None:
        self.state.device_activity_time = time.monotonic()

    def has_active_devices(self) -> bool:
        return bool(time.monotonic() - self.state.device_activity_time < _DEVICE_ACTIVITY_SECONDS)

    def record_blob_write(self, size: int) -> None:
        # Smaller blobs arrive all the time under load, and would hide a slow link for ever.
        if size > _BULK_WRITE_BYTES:
            latest_end_time = time.monotonic() + size / MINIMUM_BYTES_PER_SECOND
            self.state.replication_end_time = max(self.state.replication_end_time, latest_end_time)
            end_time = time.monotonic() + size / _BULK_BYTES_PER_SECOND
            self.state.bulk_write_end_time = max(self.state.bulk_write_end_time, end_time)

    def set_etcd_unready_reason(self, reason: str) -> None:
        """An empty `reason` means that the node's member votes."""
        encoded = reason.encode("ascii", "replace")[:REASON_BYTES]
        if encoded != self.state.etcd_unready_reason:
            self.state.etcd_unready_reason = encoded
            logger.info("etcd_state", state=reason or "voting")

    def set_migration_reason(self, reason: str) -> None:
        self.state.migration_reason = reason.encode("ascii", "replace")[:REASON_BYTES]

    def create_etcd_client(
        self, addresses: Sequence[str] | None = None, list_voters: VoterSource | None = None
    ) -> EtcdClient:
        """Return a client of `addresses`, of `list_voters`, or by default of the current voters."""
        identity = self.cluster_config.get_identity_path(self.name, "peer").read_bytes()
        authority = self.cluster_config.get_authority_path("peer").read_bytes()
        credentials = grpc.ssl_channel_credentials(authority, identity, identity)
        source = list_voters or self._list_voters
        return EtcdClient(
            lambda: addresses or self._list_etcd_addresses(source()),
            credentials,
            partial(self._query_verification, source),
            self.is_quorum_slow,
            self.has_saturated_links,
        )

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

    async def _query_verification(
        self, list_voters: VoterSource, address: str
    ) -> Verification | None:
        """Queries are so rare that a connection would time out between two of them."""
        for voter in list_voters():
            if voter.get_peer_address(PeerService.ETCD_CLIENT) == address:
                with suppress(OSError):  # The certificate's file is unreadable.
                    async with create_peer_session(self.cluster_config, self.name) as session:
                        seconds = CONNECTION_TIMEOUT_SECONDS
                        return await fetch_verification(session, voter, seconds)
        return None

    def _list_voters(self) -> list[NodeConfig]:
        """The cache is current once the node has registered."""
        cache = self.membership
        return cache.load().voters if self.state.incarnation else cache.list_known_voters()

    def _list_etcd_addresses(self, voters: Sequence[NodeConfig]) -> list[str]:
        """Start with this node's own member, and spread the non-voting nodes over the voters."""
        addresses = [node.get_peer_address(PeerService.ETCD_CLIENT) for node in voters]
        first_index = self.cluster_config.nodes.index(self.config) % len(addresses)
        return addresses[first_index:] + addresses[:first_index]
