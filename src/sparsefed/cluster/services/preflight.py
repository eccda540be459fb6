"""The checks that a node makes before it starts any process."""

import errno
import fcntl
import os
import shutil
import ssl
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import get_args

from sparsefed.cluster.config.cluster_config import CONFIG_FILE_NAME, Listener, PeerService
from sparsefed.cluster.config.credential_files import report_corruption
from sparsefed.cluster.config.tls import create_server_context
from sparsefed.cluster.node.disk_identity import claim_data_directory
from sparsefed.cluster.node.membership import describe_refused_edit
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.single_copy import refuse_corrupt_database
from sparsefed.errors import InputError
from sparsefed.etcd.versions import check_etcd_version
from sparsefed.files import delete_matching_temporary_files, sync_parent_directory
from sparsefed.network.listening import create_server_socket
from sparsefed.network.tls_stream import check_openssl_version


@contextmanager
def prepare_node(node: Node) -> Iterator[None]:
    """Check the node's files and ports, and lock its data directory."""
    node.cluster_config.load_manifest()
    _check_credentials(node)
    check_openssl_version()
    if node.runs_etcd:
        check_etcd_version()
    node.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    for directory in (node.data_directory, node.data_directory.parent):
        sync_parent_directory(directory)
    with (node.data_directory / "lock").open("ab") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"another node is using {node.data_directory}") from error
        claim_data_directory(node)
        _check_topology(node)
        if not node.cluster_config.uses_etcd:
            refuse_corrupt_database(node)
        _check_ports(node)
        with suppress(OSError):
            delete_matching_temporary_files(node.data_directory, "*")
        # Cached files are not synced, so a power loss may have truncated them.
        shutil.rmtree(node.cache_directory, ignore_errors=True)
        node.cache_directory.mkdir(mode=0o700)
        yield


def _check_credentials(node: Node) -> None:
    """Report here what would otherwise crash the node's processes again and again."""
    config = node.cluster_config
    identity_paths = [config.get_identity_path(node.name, kind) for kind in get_args(Listener)]
    gateway_paths = list(map(config.get_gateway_identity_path, config.list_device_generations()))
    key_paths = map(config.get_storage_key_path, config.list_storage_key_generations())
    shared_paths = [config.operator_token_path, config.secret_path, *gateway_paths, *key_paths]
    for path in [*shared_paths, *identity_paths]:
        _check_secret_mode(path)
    config.load_operator_token()
    _ = node.first_secret, node.storage_keys  # The node's processes inherit them.
    config.load_authority("device")
    config.load_authority("peer")
    for listener in get_args(Listener):
        with report_corruption(config.get_identity_path(node.name, listener)):
            create_server_context(config, node.name, listener)
    for path in gateway_paths:
        with report_corruption(path):
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(path)


def _check_secret_mode(path: Path) -> None:
    """Kubernetes gives files to a supplementary group of the process.

    It sets the mode 440 in a Secret, and 660 at each mount of a writable volume.
    """
    status = path.stat()
    is_own_group = status.st_gid in (os.getegid(), *os.getgroups())
    if status.st_mode & (stat.S_IRWXO | (stat.S_IXGRP if is_own_group else stat.S_IRWXG)):
        raise InputError(
            f"{path} holds a secret but has mode {stat.S_IMODE(status.st_mode):o} and group "
            f"{status.st_gid}; it must be 600, or at most 660 with a group of the node's user"
        )


def _check_topology(node: Node) -> None:
    """Refuse an edit of [[nodes]] after which the node would ignore its stored metadata."""
    config = node.cluster_config
    membership = node.membership.load()  # Raises InputError for a later release's file.
    other_store_paths = (
        [node.sqlite_path] if config.uses_etcd else [node.etcd_directory, node.membership.path]
    )
    for path in other_store_paths:
        if path.exists():
            owner = "a single node" if config.uses_etcd else "a cluster of several nodes"
            raise InputError(
                f"{path} holds the data of {owner}, but [[nodes]] in {CONFIG_FILE_NAME} lists "
                f"{len(config.nodes)}. Undo the edit. To change between one node and several, "
                "use 'sparsefed backup' and 'sparsefed restore' with a new data directory, but "
                "keep the old one"
            )
    if problem := describe_refused_edit(node.config, membership):
        raise InputError(problem)


def _check_ports(node: Node) -> None:
    host = node.config.get_listen_host()
    ports = [node.config.device_port, node.config.operator_port]
    if node.cluster_config.uses_etcd:
        ports.extend(map(node.config.get_peer_listen_port, PeerService))
    for port in ports:
        try:
            create_server_socket(host, port).close()
        except OSError as error:
            if error.errno != errno.EADDRNOTAVAIL:
                raise
            raise InputError(
                f"{host} is not an address of this machine. Behind a NAT, set listen_host of "
                f'{node.name} in {CONFIG_FILE_NAME} to a local address, or to "0.0.0.0" for all'
            ) from error
