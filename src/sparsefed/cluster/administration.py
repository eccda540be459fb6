"""The operator's side of membership changes and of a start without a lost voter."""

import asyncio
import fcntl
import os
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from sparsefed.cluster.config.certificates import check_authority_keys
from sparsefed.cluster.config.cluster_config import (
    ClusterConfig,
    NodeConfig,
    PeerService,
    check_nodes,
    create_operator_client,
    load_config,
    save_config,
    save_nodes,
)
from sparsefed.cluster.node.membership import (
    ADD_NODE_PATH,
    MEMBERSHIP_PATH,
    REMOVE_NODE_PATH,
    Membership,
    RemovalStatus,
)
from sparsefed.cluster.node.peers import CONNECTION_TIMEOUT_SECONDS, call_peer, create_peer_session
from sparsefed.cluster.rotation.certificates import issue_current_certificates, register_authorities
from sparsefed.cluster.rotation.shared_secrets import recover_operator_token
from sparsefed.errors import InputError
from sparsefed.etcd.start.report_exchange import EXCLUSIONS_PATH, REPORT_PATH
from sparsefed.etcd.start.reports import Report, select_membership
from sparsefed.operations.connection import UnknownRouteError

POLL_SECONDS = 0.2


@contextmanager
def lock_config(path: Path, report_progress: Callable[[str], None]) -> Iterator[ClusterConfig]:
    """Yield the configuration to one command at a time."""
    descriptor = os.open(load_config(path).directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            report_progress("Waiting for another command that changes nodes or credentials.")
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield load_config(path)
    finally:
        os.close(descriptor)


@contextmanager
def lock_current_config(
    path: Path, report_progress: Callable[[str], None]
) -> Iterator[ClusterConfig]:
    """Like `lock_config`, with the cluster's nodes.

    Raise InputError if the directory's certificates are not the cluster's.
    """
    with lock_config(path, report_progress) as config:
        recover_operator_token(config)
        register_authorities(config)
        # A single node has no such route.
        with create_operator_client(config) as client, suppress(UnknownRouteError):
            config = save_nodes(
                config, client.request("GET", MEMBERSHIP_PATH, None, Membership).nodes
            )
        yield config


def check_new_node(config: ClusterConfig, node: NodeConfig) -> None:
    """Raise the errors of an addition that need no running cluster."""
    _check_uses_etcd(config)
    # Such a voter could never join, and every later cold start would wait for it.
    if node.is_loopback and not all(other.is_loopback for other in config.nodes):
        raise InputError(f"the other nodes cannot reach {node.host}; name the new node's host")
    if node not in config.nodes:
        check_authority_keys(config)


def add_node(config: ClusterConfig, node: NodeConfig) -> ClusterConfig:
    """Issue the node's certificates and add it to the running cluster and to cluster.toml."""
    if node not in config.nodes:
        check_nodes([*config.nodes, node])
        issue_current_certificates(config, node)
        # A cold start waits for a new voter, so it must be able to start after an interruption.
        save_nodes(config, [*config.nodes, node])
    try:
        with create_operator_client(config) as client:
            membership = client.request("POST", ADD_NODE_PATH, node, Membership)
    except InputError:
        save_config(config)
        raise
    return save_nodes(config, membership.nodes)


def remove_node(
    config: ClusterConfig, name: str, timeout_seconds: float, report_progress: Callable[[str], None]
) -> ClusterConfig:
    """Remove a running or dead node once the others hold its blobs."""
    _check_uses_etcd(config)
    deadline = time.monotonic() + timeout_seconds
    reported_names: list[str] = []
    with create_operator_client(config) as client, client.order_changes():
        while True:
            status = client.request("POST", REMOVE_NODE_PATH, name, RemovalStatus)
            if not status.unrepaired_names:
                return save_nodes(config, status.membership.nodes)
            names = ", ".join(status.unrepaired_names)
            message = f"waiting for {names} to hold their blobs and, as voters, to vote"
            if time.monotonic() > deadline:
                raise TimeoutError(f"still {message}; repeat the command to continue")
            if status.unrepaired_names != reported_names:
                reported_names = status.unrepaired_names
                report_progress(message)
            time.sleep(POLL_SECONDS)


async def start_without_voters(config: ClusterConfig, missing_names: Collection[str]) -> None:
    """Let the other voters make a cold start without the logs of `missing_names`."""
    _check_uses_etcd(config)
    async with create_peer_session(config, _find_local_node_name(config)) as session:

        async def call_voter(node: NodeConfig, path: str, body: object = None) -> Report | None:
            return await call_peer(
                session,
                node,
                PeerService.COLD_START,
                path,
                Report,
                body,
                CONNECTION_TIMEOUT_SECONDS,
            )

        # cluster.toml differs from the voters' membership after an interrupted change.
        reports = await asyncio.gather(*(call_voter(node, REPORT_PATH) for node in config.nodes))
        answers = {
            node.name: item for node, item in zip(config.nodes, reports, strict=True) if item
        }
        configured_names = {node.name for node in config.nodes if node.voter}
        if answers:
            config = replace(config, nodes=select_membership(answers).nodes)
        voters = [node for node in config.nodes if node.voter]
        missing_nodes = [config.get_node(name) for name in missing_names]
        present_voters = [node for node in voters if node not in missing_nodes]
        if 2 * len(present_voters) <= len(voters):
            raise InputError(f"{len(present_voters)} of {len(voters)} voters are not a majority")
        absent_names = configured_names - {node.name for node in present_voters}
        if 2 * len(absent_names) > len(configured_names):
            raise InputError(
                f"{', '.join(sorted(absent_names))} are a majority of the voters in cluster.toml, "
                "so the running ones may have old disks; start those voters"
            )
        for node in voters:
            report = answers.get(node.name) or await call_voter(node, REPORT_PATH)
            if report is None and node in present_voters:
                raise InputError(f"{node.name} does not answer; start it, or name it as missing")
            if report is not None and node not in present_voters:
                raise InputError(f"{node.name} is running, so it is not missing")
        for node in present_voters:
            if await call_voter(node, EXCLUSIONS_PATH, list(missing_names)) is None:
                raise ConnectionError(f"{node.name} did not answer; repeat the command")


def _find_local_node_name(config: ClusterConfig) -> str:
    """Return a node whose peer certificate is on this machine."""
    for node in config.nodes:
        if config.get_identity_path(node.name, "peer").exists():
            return node.name
    raise InputError(f"{config.directory} has no node's certificate")


def _check_uses_etcd(config: ClusterConfig) -> None:
    if not config.uses_etcd:
        raise InputError("this command needs a cluster that was created with at least 3 nodes")
