"""The old and the new authorities of a rotation, which stay in authority_keys/ until its end.

next/ holds the keys of one command. postponed/ holds a prepared operator authority, which clients
trust in advance, so it is the only key that a rotation takes over from an earlier command.
"""

import secrets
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
from sparsefed.cluster.config.credential_files import (
    STORAGE_KEY_BYTES,
    encode_storage_key,
    read_storage_key,
)
from sparsefed.cluster.rotation.certificate_update import CertificateUpdate
from sparsefed.cluster.rotation.progress import RotationProgress, RotationStep
from sparsefed.files import sync_directory, write_with_cleanup
from sparsefed.protocol.credentials import get_authority_generation

_STORAGE_KEY_FILE_NAME = "storage.key"
_UNPREPARED_FILE_NAME = "unprepared"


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

    def is_prepared(self) -> bool:
        """Return whether the new operator authority is one that clients may trust already."""
        is_unprepared = (self._new.directory / _UNPREPARED_FILE_NAME).exists()
        return "operator" in self.list_listeners() and not is_unprepared

    def prepare_operator_authority(self) -> None:
        """Create that of the next rotation, and add it to the directory's trusted ones."""
        config, postponed = self._config, self._postponed
        authorities = config.load_authority("operator")
        if postponed.directory.exists():
            authorities = authorities.replace(postponed.load_authority("operator"), "")
        _delete_directory(postponed.directory)
        new = self._create_authorities(["operator"])
        authorities += new.load_authority("operator")
        _rename_directory(new.directory, postponed.directory)
        path = config.get_authority_path("operator")
        write_with_cleanup(path, [authorities.encode()], 0o644, keeps_owner=True)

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
        key_path = new.directory / _STORAGE_KEY_FILE_NAME  # Release 0.3.1 has staged none.
        storage_key = read_storage_key(key_path) if key_path.exists() else None
        return CertificateUpdate(
            authorities, identities, gateway_identities, self.get_progress(step), storage_key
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
        """Delete the staged keys, except for a prepared operator authority."""
        # A preparation by release 0.3.1 or earlier has it only in next/.
        if self.is_prepared():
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
        config, postponed = self._config, self._postponed
        new = self._create_authorities(get_args(Listener))
        old = replace(config, directory=new.directory / "old")
        old.directory.mkdir()
        _copy_file(config.get_authority_path("device"), old.get_authority_path("device"))
        if postponed.directory.exists():
            for get_path in (
                ClusterConfig.get_authority_path,
                ClusterConfig.get_authority_key_path,
            ):
                _copy_file(get_path(postponed, "operator"), get_path(new, "operator"))
        else:
            write_with_cleanup(new.directory / _UNPREPARED_FILE_NAME, [])
        for issuer, target in ((config, old), (new, new)):
            identity = issue_certificate(issuer, config.nodes[0], "device")
            write_with_cleanup(_get_gateway_path(target), [identity])
        storage_key = encode_storage_key(secrets.token_bytes(STORAGE_KEY_BYTES)).encode()
        write_with_cleanup(new.directory / _STORAGE_KEY_FILE_NAME, [storage_key])
        _rename_directory(new.directory, self._new.directory)

    def _create_authorities(self, listeners: Collection[Listener]) -> ClusterConfig:
        """Return a temporary directory with authorities of the next generation."""
        new = replace(self._config, directory=self._new.directory.with_suffix(".tmp"))
        shutil.rmtree(new.directory, ignore_errors=True)
        new.directory.mkdir(parents=True)
        generation = get_authority_generation(self._config.load_authority("device")) + 1
        create_authorities(new, generation, listeners)
        return new


def _get_gateway_path(staging: ClusterConfig) -> Path:
    return staging.directory / "gateway.pem"


def _copy_file(source: Path, target: Path) -> None:
    write_with_cleanup(target, [source.read_bytes()], keeps_owner=True)


def _rename_directory(source: Path, target: Path) -> None:
    source.rename(target)
    sync_directory(target.parent)


def _delete_directory(directory: Path) -> None:
    """The rename is atomic, so an interruption never leaves a part of a rotation."""
    temporary_directory = directory.with_name("next.tmp")
    shutil.rmtree(temporary_directory, ignore_errors=True)
    if directory.exists():
        shutil.rmtree(directory.rename(temporary_directory))
    sync_directory(directory.parent)
