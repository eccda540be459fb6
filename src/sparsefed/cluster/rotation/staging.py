"""The old and the new authorities of a rotation, which stay in authority_keys/ until its end."""

import shutil
from collections.abc import Collection
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from sparsefed.cluster.config.certificates import (
    create_authorities,
    issue_certificate,
    issue_node_certificates,
)
from sparsefed.cluster.config.cluster_config import ClusterConfig, Listener, NodeConfig
from sparsefed.cluster.rotation.certificate_update import CertificateUpdate
from sparsefed.cluster.rotation.progress import RotationProgress, RotationStep
from sparsefed.files import sync_directory, write_with_cleanup
from sparsefed.protocol.credentials import get_authority_generation


class StagedRotation:
    def __init__(self, config: ClusterConfig) -> None:
        directory = config.get_authority_key_path("peer").with_name("next")
        self._config = config
        self._new = replace(config, directory=directory)
        self._old = replace(config, directory=directory / "old")
        self._postponed = replace(config, directory=directory.with_name("postponed"))

    @property
    def exists(self) -> bool:
        return self._new.directory.exists()

    def list_listeners(self) -> list[Listener]:
        """Return the listeners whose authorities this rotation replaces."""
        return [kind for kind in get_args(Listener) if self._old.get_authority_path(kind).exists()]

    def includes_removed_node(self) -> bool:
        """Such a node may hold keys of the new authorities."""
        names = {path.name for path in self._new.directory.glob("nodes/*")}
        return not names <= {node.name for node in self._config.nodes}

    def get_progress(self, step: RotationStep = RotationStep.WIDENING) -> RotationProgress:
        """Return `step`, or a later one if the directory's files prove that it has begun."""
        authority = self._new.load_authority("device")
        if authority == self._config.load_authority("device"):
            step = max(step, RotationStep.REPLACEMENT)
        return RotationProgress.from_authority(authority, step)

    def add_listeners(self, listeners: Collection[Listener]) -> None:
        if not self.exists:
            self._create_directory()
        for kind in set(listeners) - set(self.list_listeners()):
            _copy_file(self._config.get_authority_path(kind), self._old.get_authority_path(kind))

    def issue_certificates(self, node: NodeConfig, replaces_existing: bool = False) -> None:
        """Give `node` certificates of the directory's authorities, and of the staged ones."""
        for issuer in (self._config, self._new) if self.exists else (self._config,):
            if replaces_existing or not issuer.get_identity_path(node.name, "peer").exists():
                issue_node_certificates(issuer, node)

    def create_update(self, node: NodeConfig, step: RotationStep) -> CertificateUpdate:
        """Return all files of `step`, so that it does not depend on an earlier update."""
        old, new, listeners = self._old, self._new, self.list_listeners()
        authorities = {kind: new.load_authority(kind) for kind in listeners}
        for kind, authority in authorities.items():
            if kind != "device" and step < RotationStep.NARROWING:
                authorities[kind] = old.load_authority(kind).replace(authority, "") + authority
        identities = {}
        if step is RotationStep.WIDENING:
            authorities.pop("device", None)
        else:
            identities = {
                kind: new.get_identity_path(node.name, kind).read_text("ascii")
                for kind in listeners
            }
        gateway_identities = {
            issuer.load_authority("device"): _get_gateway_path(issuer).read_text("ascii")
            for issuer in (old, new)
        }
        return CertificateUpdate(
            authorities, identities, gateway_identities, self.get_progress(step)
        )

    def map_final_files(self) -> dict[Path, Path]:
        """Return the staged successor of each authority and key, once devices may use them."""
        if not self.exists or self.get_progress().step is RotationStep.WIDENING:
            return {}
        return {
            get_path(self._config, kind): get_path(self._new, kind)
            for kind in self.list_listeners()
            for get_path in (ClusterConfig.get_authority_path, ClusterConfig.get_authority_key_path)
        }

    def abandon_keys(self) -> None:
        """Keep only the operator authority, for the next rotation: clients may already trust it."""
        if "operator" in self.list_listeners():
            _delete_directory(self._postponed.directory)
            self._new.directory.rename(self._postponed.directory)
        _delete_directory(self._new.directory)

    def adopt_keys(self) -> None:
        for kind in (listeners := self.list_listeners()):
            _copy_file(
                self._new.get_authority_key_path(kind), self._config.get_authority_key_path(kind)
            )
        if "operator" in listeners:
            _delete_directory(self._postponed.directory)
        _delete_directory(self._new.directory)

    def _create_directory(self) -> None:
        config, directory, postponed = self._config, self._new.directory, self._postponed
        new = replace(config, directory=directory.with_suffix(".tmp"))
        old = replace(config, directory=new.directory / "old")
        shutil.rmtree(new.directory, ignore_errors=True)
        old.directory.mkdir(parents=True)
        create_authorities(new, get_authority_generation(config.load_authority("device")) + 1)
        _copy_file(config.get_authority_path("device"), old.get_authority_path("device"))
        if postponed.directory.exists():
            for get_path in (
                ClusterConfig.get_authority_path,
                ClusterConfig.get_authority_key_path,
            ):
                _copy_file(get_path(postponed, "operator"), get_path(new, "operator"))
        for issuer, target in ((config, old), (new, new)):
            identity = issue_certificate(issuer, config.nodes[0], "device")
            write_with_cleanup(_get_gateway_path(target), [identity])
        new.directory.rename(directory)
        sync_directory(directory.parent)


def _get_gateway_path(staging: ClusterConfig) -> Path:
    return staging.directory / "gateway.pem"


def _copy_file(source: Path, target: Path) -> None:
    write_with_cleanup(target, [source.read_bytes()], keeps_owner=True)


def _delete_directory(directory: Path) -> None:
    """The rename is atomic, so an interruption never leaves a part of a rotation."""
    temporary_directory = directory.with_name("next.tmp")
    shutil.rmtree(temporary_directory, ignore_errors=True)
    if directory.exists():
        shutil.rmtree(directory.rename(temporary_directory))
    sync_directory(directory.parent)
