"""Running the etcd server of one node."""

import asyncio
import ctypes
import subprocess
import threading
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import IO, NamedTuple

import structlog

from sparsefed.cluster.config.cluster_config import (
    ClusterConfig,
    NodeConfig,
    PeerService,
    format_address,
)
from sparsefed.cluster.node.peers import get_origin
from sparsefed.etcd.versions import find_etcd
from sparsefed.process.parent_death import wrap_with_parent_death_signal
from sparsefed.process.watchdog import watch_cpu_time
from sparsefed.storage.metadata import MAXIMUM_OPERATION_COUNT

DEFAULT_QUOTA_BYTES = 8 * 2**30
LEADER_TRANSFER_SECONDS = 1.0
HEARTBEATS_PER_ELECTION_TIMEOUT = 5  # The fewest that etcd accepts.
# Printed for every hedged request that another member answered first.
CANCELLED_REQUEST_WARNING = b"failed to write status"

# With one thread, a large fleet's compactions and garbage collections delay every request. Further
# threads would mostly be woken and put back to sleep.
GO_RUNTIME_OPTIONS = {"GOMAXPROCS": "2", "GOGC": "40"}

# After each wakeup, Go's runtime polls with sleeps of 20 microseconds, which this lengthens.
TIMER_SLACK_NANOSECONDS = 1_000_000
PR_SET_TIMERSLACK = 29  # From linux/prctl.h.

FIXED_OPTIONS = {
    "pre-vote": "true",
    "max-txn-ops": MAXIMUM_OPERATION_COUNT + 1,  # One more for the record of deleted ranges.
    "max-request-bytes": 10 * 2**20,
    # Entries stay in memory until the next snapshot, and each may be a large batch.
    "snapshot-count": 1000,
    "max-wals": 2,
    # The log makes a write durable. Each read copies the writes that the database file lacks.
    # A commit of that file every 2 s would take over half of a disk with 20 IOPS.
    "backend-batch-interval": "10s",
    "backend-batch-limit": 500,
    # The check refuses a learner until every voter has been connected for 5 s, so a node could
    # not rejoin while another is down. Only a stopped member or a checked removal is requested.
    "strict-reconfig-check": "false",
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    # The peer authority signs only this cluster's nodes, whose source address may be translated.
    "experimental-peer-skip-client-san-verification": "true",
    "enable-grpc-gateway": "false",
    "logger": "zap",
    "log-outputs": "stderr",
    "log-level": "error",
}

logger = structlog.get_logger()


class EtcdStart(NamedTuple):
    """The cluster that a member joins. etcd ignores this if the data directory has a log."""

    peer_urls: Mapping[str, str]
    token: str | None = None
    """Set to form a new cluster. etcd derives the IDs of the cluster and its members from it."""
    member_id: int | None = None
    """The ID with which the member runs, unless it forms a new cluster."""
    damage: str | None = None
    """What the check of the member's files has found, if no start was possible without them."""
    check_seconds: float = 0.0
    """The duration of that check, if it has found nothing."""


def get_quota_bytes(config: ClusterConfig) -> int:
    return config.metadata_quota_bytes or DEFAULT_QUOTA_BYTES


@asynccontextmanager
async def run_etcd(
    config: ClusterConfig,
    node: NodeConfig,
    data_directory: Path,
    start: EtcdStart,
) -> AsyncIterator["subprocess.Popen[bytes]"]:
    """Run etcd until the context exits."""
    options = {
        **FIXED_OPTIONS,
        **_get_node_options(config, node),
        "data-dir": data_directory,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in start.peer_urls.items()),
        "initial-cluster-state": "new" if start.token else "existing",
        "initial-cluster-token": start.token or config.cluster_id,
    }
    command = [str(find_etcd()), *(f"--{name}={value}" for name, value in options.items())]
    ctypes.CDLL(None).prctl(
        PR_SET_TIMERSLACK, ctypes.c_ulong(TIMER_SLACK_NANOSECONDS)
    )  # Inherited.
    process = subprocess.Popen(
        wrap_with_parent_death_signal(command),
        # ETCD_* and proxy variables would change the options or reroute the peer traffic.
        env=GO_RUNTIME_OPTIONS,
        stderr=subprocess.PIPE,
    )
    threading.Thread(target=_forward_log, args=(process.stderr,), daemon=True).start()
    watchdog = asyncio.create_task(watch_cpu_time("etcd", process.pid))
    try:
        yield process
    finally:
        watchdog.cancel()
        process.terminate()
        try:
            with suppress(subprocess.TimeoutExpired):
                await asyncio.to_thread(process.wait, LEADER_TRANSFER_SECONDS)
        finally:
            process.kill()
            process.wait()


def _forward_log(stream: IO[bytes]) -> None:
    """Wrap etcd's output in the node's log format. Not all of it is JSON."""
    with stream:
        for line in stream:
            if CANCELLED_REQUEST_WARNING not in line:
                logger.warning("etcd_output", line=line.decode(errors="replace").rstrip())


def _get_node_options(config: ClusterConfig, node: NodeConfig) -> dict[str, object]:
    def get_listen_url(service: PeerService) -> str:
        return (
            f"https://{format_address(node.get_listen_host(), node.get_peer_listen_port(service))}"
        )

    election_milliseconds = round(config.election_timeout_seconds * 1000)
    options: dict[str, object] = {
        "name": node.name,
        "quota-backend-bytes": get_quota_bytes(config),
        "election-timeout": election_milliseconds,
        "heartbeat-interval": election_milliseconds // HEARTBEATS_PER_ELECTION_TIMEOUT,
        "listen-client-urls": get_listen_url(PeerService.ETCD_CLIENT),
        "listen-peer-urls": get_listen_url(PeerService.ETCD_PEER),
        "advertise-client-urls": get_origin(node, PeerService.ETCD_CLIENT),
        "initial-advertise-peer-urls": get_origin(node, PeerService.ETCD_PEER),
    }
    for prefix in ("", "peer-"):
        options[f"{prefix}cert-file"] = config.get_identity_path(node.name, "peer")
        options[f"{prefix}key-file"] = config.get_identity_path(node.name, "peer")
        options[f"{prefix}trusted-ca-file"] = config.get_authority_path("peer")
    return options
