"""The operator's side of replacing the authorities and every node's certificates.

Nodes trust both authorities, then use the new certificates, then trust only the new authority.
etcd reads its authorities only at its start, so each step restarts the nodes, one at a time.
The first step only widens the trust, so an interrupted rotation can be repeated from the start.
"""

import shutil
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from sparsefed.cluster.config.certificates import (
    create_authorities,
    issue_certificate,
    issue_node_certificates,
)
from sparsefed.cluster.config.cluster_config import (
    CONFIG_FILE_NAME,
    ClusterConfig,
    Listener,
    NodeConfig,
    create_operator_client,
)
from sparsefed.cluster.rotation.certificate_route import CERTIFICATES_PATH
from sparsefed.cluster.rotation.certificate_update import CertificateUpdate, save_update
from sparsefed.errors import InputError
from sparsefed.files import sync_directory, write_atomically
from sparsefed.operations.access.messages import TOKENS_PATH
from sparsefed.protocol.credentials import get_authority_generation

_POLL_SECONDS = 0.2
_READINESS_TIMEOUT_SECONDS = 10.0
_RESTART_TIMEOUT_SECONDS = 600.0


def rotate_certificates(
    config: ClusterConfig,
    report_progress: Callable[[str], None],
    host_listeners: Sequence[Listener] = ("operator", "peer"),
    is_preparation: bool = False,
) -> None:
    """Replace the device authority and those of `host_listeners`, or finish an earlier rotation.

    With `is_preparation`, stop once the authority files hold both authorities.
    """
    _check_cluster(config)
    rotation = _Rotation(config, host_listeners)
    steps = {
        "trusts the old and the new authorities": rotation.create_widening,
        "uses its new certificates": rotation.create_replacement,
        "trusts only the new authorities": rotation.create_narrowing,
    }
    for description, create_update in steps.items():
        for node in config.nodes:
            update = create_update(node)
            save_update(config, node.name, update)
            _install_update(config, node, update)
            report_progress(f"{node.name} {description}.")
        if is_preparation:
            return
    rotation.adopt_keys()


class _Rotation:
    """The old and the new authorities, which stay in authority_keys/next/ until the end."""

    def __init__(self, config: ClusterConfig, host_listeners: Sequence[Listener]) -> None:
        self._config = config
        directory = config.get_authority_key_path("peer").with_name("next")
        if not directory.exists():
            _create_staging_directory(config, directory)
        self._new = replace(config, directory=directory)
        self._old = replace(config, directory=directory / "old")
        listeners: list[Listener] = ["device", *host_listeners]
        for kind in listeners:
            if not (path := self._old.get_authority_path(kind)).exists():
                write_atomically(path, [config.load_authority(kind).encode()])
        self._listeners: list[Listener] = [
            kind for kind in get_args(Listener) if self._old.get_authority_path(kind).exists()
        ]
        for node in config.nodes:
            for issuer in (config, self._new):
                if not issuer.get_identity_path(node.name, "peer").exists():
                    issue_node_certificates(issuer, node)

    def create_widening(self, node: NodeConfig) -> CertificateUpdate:
        issuers = self._old, self._new
        return CertificateUpdate(
            self._join_host_authorities(*issuers),
            gateway_identities={
                issuer.load_authority("device"): _get_gateway_path(issuer).read_text("ascii")
                for issuer in issuers
            },
        )

    def create_replacement(self, node: NodeConfig) -> CertificateUpdate:
        identities = {
            kind: self._new.get_identity_path(node.name, kind).read_text("ascii")
            for kind in self._listeners
        }
        return CertificateUpdate({"device": self._new.load_authority("device")}, identities)

    def create_narrowing(self, node: NodeConfig) -> CertificateUpdate:
        return CertificateUpdate(self._join_host_authorities(self._new))

    def adopt_keys(self) -> None:
        for listener in self._listeners:
            key = self._new.get_authority_key_path(listener).read_bytes()
            write_atomically(self._config.get_authority_key_path(listener), [key])
        directory = self._new.directory
        shutil.rmtree(directory.rename(directory.with_suffix(".tmp")))
        sync_directory(directory.parent)

    def _join_host_authorities(self, *issuers: ClusterConfig) -> dict[Listener, str]:
        return {
            kind: "".join(issuer.load_authority(kind) for issuer in issuers)
            for kind in self._listeners
            if kind != "device"
        }


def _create_staging_directory(config: ClusterConfig, directory: Path) -> None:
    new = replace(config, directory=directory.with_suffix(".tmp"))
    old = replace(config, directory=new.directory / "old")
    shutil.rmtree(new.directory, ignore_errors=True)
    old.directory.mkdir(parents=True)
    create_authorities(new, get_authority_generation(config.load_authority("device")) + 1)
    for issuer, target in ((config, old), (new, new)):
        identity = issue_certificate(issuer, config.nodes[0], "device")
        write_atomically(_get_gateway_path(target), [identity])
    new.directory.rename(directory)
    sync_directory(directory.parent)


def _get_gateway_path(staging: ClusterConfig) -> Path:
    return staging.directory / "gateway.pem"


def _check_cluster(config: ClusterConfig) -> None:
    if not all(config.get_authority_key_path(kind).exists() for kind in get_args(Listener)):
        raise InputError(
            f"{config.directory} has no authority_keys/; rotate the certificates in the directory "
            "that 'sparsefed init' created"
        )
    with create_operator_client(config) as client:
        client.request("GET", TOKENS_PATH, None, object)  # Refuses a viewer before a file changes.
        nodes = client.get_status().nodes
    if (names := {node.name for node in nodes}) != {node.name for node in config.nodes}:
        raise InputError(f"{CONFIG_FILE_NAME} must list the nodes {', '.join(sorted(names))}")
    _wait_until_ready(config, _READINESS_TIMEOUT_SECONDS)


def _install_update(config: ClusterConfig, node: NodeConfig, update: CertificateUpdate) -> None:
    """Return once `node` runs with `update`, and the cluster can spare the next node."""
    with create_operator_client(replace(config, nodes=(node,)), _RESTART_TIMEOUT_SECONDS) as client:
        while not client.request("PUT", CERTIFICATES_PATH, update, bool):
            time.sleep(_POLL_SECONDS)
    _wait_until_ready(config, _RESTART_TIMEOUT_SECONDS)


def _wait_until_ready(config: ClusterConfig, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    with create_operator_client(config, timeout_seconds) as client:
        while names := [node.name for node in client.get_status().nodes if not node.is_ready]:
            if time.monotonic() > deadline:
                raise InputError(
                    f"the rotation of certificates needs every node; once {', '.join(names)} is "
                    "ready or removed, run 'sparsefed rotate certificates'"
                )
            time.sleep(_POLL_SECONDS)
