"""Creating the configuration directory of a new cluster."""

import io
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Any, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.budget.planner import check_upload_budget, create_plan
from sparsefed.cluster.config.certificates import create_authorities, issue_node_certificates
from sparsefed.cluster.config.cluster_config import (
    CONFIG_FILE_NAME,
    VOTER_COUNTS,
    ClusterConfig,
    Listener,
    NodeConfig,
    parse_config,
    save_config,
)
from sparsefed.cluster.config.revocation_files import load_pages, save_pages
from sparsefed.cluster.rotation.staging import StagedRotation
from sparsefed.coordinator.leader.checkpoint_format import check_checkpoint_size
from sparsefed.documents import MAXIMUM_JSON_BYTES
from sparsefed.errors import InputError
from sparsefed.files import write_with_cleanup
from sparsefed.model.conventions import check_new_manifest
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.credentials import INITIAL_WEIGHTS_FILE_NAME, MANIFEST_FILE_NAME


def create_cluster(
    directory: Path,
    nodes: Sequence[NodeConfig],
    manifest: Manifest,
    *,
    voter_count: int | None = None,
    initial_weights: NDArray[np.float32] | None = None,
    credential_source: ClusterConfig | None = None,
    **options: Any,
) -> ClusterConfig:
    """Write the configuration and new credentials. `options` are fields of `ClusterConfig`.

    The first `voter_count` nodes vote: by default 5 if there are that many, otherwise 3.
    With `credential_source`, the tokens, secrets, authorities and revocations are that cluster's.
    """
    for name in (CONFIG_FILE_NAME, MANIFEST_FILE_NAME, INITIAL_WEIGHTS_FILE_NAME):
        if (directory / name).exists():
            raise InputError(f"{directory / name} already exists; choose another directory")
    if credential_source is None:  # A moved model must keep its digest.
        check_new_manifest(manifest, has_initial_weights=initial_weights is not None)
        check_checkpoint_size(manifest)
    config = parse_config(
        {
            "directory": directory.absolute(),
            "cluster_id": secrets.token_hex(8),
            "nodes": _assign_voters(nodes, voter_count),
            **options,
        }
    )
    plan = create_plan(manifest, config.settings, {})
    if credential_source is None:  # A moved cluster gets its settings from the backup.
        check_upload_budget(plan, is_new_cluster=True)
    manifest_content = manifest.to_json().encode()
    if len(manifest_content) > MAXIMUM_JSON_BYTES:
        raise InputError(f"{MANIFEST_FILE_NAME} would exceed {MAXIMUM_JSON_BYTES:,} bytes")
    credentials = _read_credentials(credential_source) if credential_source else []
    revocation_pages = load_pages(credential_source) if credential_source else []
    directory.mkdir(parents=True, exist_ok=True)
    save_pages(config, revocation_pages)
    write_with_cleanup(directory / MANIFEST_FILE_NAME, [manifest_content], mode=0o644)
    if initial_weights is not None:
        content = io.BytesIO()
        np.save(content, initial_weights.astype("<f4", copy=False))
        write_with_cleanup(directory / INITIAL_WEIGHTS_FILE_NAME, [content.getbuffer()])
    if credential_source:
        paths = _list_credential_paths(config, credential_source)
        for path, credential in zip(paths, credentials, strict=True):
            path.parent.mkdir(mode=0o700, exist_ok=True)
            is_public = path.suffix == ".pem" and b"PRIVATE KEY" not in credential
            write_with_cleanup(path, [credential], mode=0o644 if is_public else 0o600)
    else:
        write_with_cleanup(config.operator_token_path, [secrets.token_hex(32).encode()])
        write_with_cleanup(config.secret_path, [secrets.token_hex(32).encode()])
        create_authorities(config)
    for node in config.nodes:
        issue_node_certificates(config, node)
    save_config(config)  # Last, so that no node can start from an incomplete directory.
    return config


def _read_credentials(source: ClusterConfig) -> list[bytes]:
    """New nodes have no old certificates, so they can skip the rest of an interrupted rotation."""
    final_paths = StagedRotation(source).map_final_files()
    paths = _list_credential_paths(source, source)
    return [final_paths.get(path, path).read_bytes() for path in paths]


def _list_credential_paths(config: ClusterConfig, source: ClusterConfig) -> list[Path]:
    """Return the paths in `config` of the credentials that `source` has."""
    device_generations = source.list_device_generations()
    return [
        config.operator_token_path,
        config.secret_path,
        *map(config.get_authority_path, get_args(Listener)),
        *map(config.get_authority_key_path, get_args(Listener)),
        *map(config.get_device_authority_path, device_generations),
        *map(config.get_gateway_identity_path, device_generations),
        *map(config.get_storage_key_path, source.list_storage_key_generations()),
    ]


def _assign_voters(nodes: Sequence[NodeConfig], voter_count: int | None) -> list[NodeConfig]:
    allowed_counts = (1,) if len(nodes) == 1 else VOTER_COUNTS
    possible_counts = [count for count in allowed_counts if count <= len(nodes)]
    if not possible_counts:
        raise InputError(f"a cluster needs 1 node or at least 3, not {len(nodes)}")
    if voter_count is None:
        voter_count = max(possible_counts)
    if voter_count not in possible_counts:
        choices = " or ".join(map(str, possible_counts))
        raise InputError(f"voter_count must be {choices} for {len(nodes)} nodes, not {voter_count}")
    return [
        msgspec.structs.replace(node, voter=index < voter_count) for index, node in enumerate(nodes)
    ]
