"""The record of the cluster and the node that own a data directory.

It is stored twice: in identity.json, and in the name of an empty marker file. A fault that
truncates or overwrites files leaves their names, so the node can restore identity.json.
"""

from typing import Literal

import msgspec
import structlog

from sparsefed.cluster.node.checksummed_json import (
    CorruptFileError,
    read_checksummed_json,
    write_checksummed_json,
)
from sparsefed.cluster.node.runtime import Node
from sparsefed.errors import InputError
from sparsefed.files import sync_directory

IDENTITY_FILE_NAME = "identity.json"
# Neither a cluster ID nor a node name can contain "@".
MARKER_FORMAT = "identity@{cluster_id}@{node_name}"

logger = structlog.get_logger()


class DiskIdentity(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    cluster_id: str
    node_name: str


def claim_data_directory(node: Node) -> None:
    """Record `node` as the owner. Raise InputError if the directory may hold another's data."""
    expected = DiskIdentity(cluster_id=node.cluster_config.cluster_id, node_name=node.name)
    path = node.data_directory / IDENTITY_FILE_NAME
    try:
        stored = read_checksummed_json(path, DiskIdentity)
    except CorruptFileError as error:
        logger.error("identity_file_corrupt", error=str(error))
        stored = None
    owners = _read_markers(node) + ([stored] if stored else [])
    if not owners:
        _check_directory_is_unused(node)
    for owner in owners:
        if owner != expected:
            raise InputError(
                f"{node.data_directory} belongs to node {owner.node_name} of cluster "
                f"{owner.cluster_id}, not to node {node.name} of cluster {expected.cluster_id}"
            )
    (node.data_directory / MARKER_FORMAT.format_map(msgspec.structs.asdict(expected))).touch()
    sync_directory(node.data_directory)
    if stored is None:
        write_checksummed_json(path, expected)


def _read_markers(node: Node) -> list[DiskIdentity]:
    paths = node.data_directory.glob(MARKER_FORMAT.format(cluster_id="*", node_name="*"))
    return [
        DiskIdentity(cluster_id=cluster_id, node_name=node_name)
        for _, cluster_id, node_name in (path.name.split("@", 2) for path in paths)
    ]


def _check_directory_is_unused(node: Node) -> None:
    """A node overwrites and deletes these paths, so they must not be another program's."""
    for path in (
        node.blob_directory,
        node.cache_directory,
        *map(node.etcd_directory.with_suffix, ["", ".previous", ".discarded"]),
        node.sqlite_path,
        node.membership.path,
        node.data_directory / IDENTITY_FILE_NAME,
    ):
        if path.is_dir() or (path.exists() and path.stat().st_size > 0):
            raise InputError(
                f"{path} exists but was not created by a sparsefed node, or its owner is unknown; "
                "keep it, and use an empty --data-directory"
            )
