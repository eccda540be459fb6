"""A single node has the only copy of its data, so it does not run with a damaged one."""

import asyncio
import os
import tempfile
from pathlib import Path

from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.models.keys import HEAD_KEY
from sparsefed.coordinator.models.live_blobs import VERSIONED_KINDS
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.state.records import decode_value
from sparsefed.errors import InputError
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.blobs import get_blob_version
from sparsefed.storage.metadata import CorruptMetadataError, MetadataStore, MetadataUnavailableError
from sparsefed.storage.scrubbing import read_all_entries
from sparsefed.storage.sqlite_database import check_database, read_offline_value, verify_checksum
from sparsefed.storage.sqlite_store import DeletedFileError

_MINIMUM_FREE_BYTES = 256 << 10
_REMEDY = (
    "a single node has no other copy, so start it on an empty data directory "
    "and run 'sparsefed restore'"
)
_RESTART_REMEDY = "start the node again, which checks whether it has lost data"


def refuse_corrupt_database(node: Node) -> None:
    """Raise InputError if the database of a stopped node is damaged or has lost commits."""
    _check_free_space(node.sqlite_path.parent)
    try:
        _compare_head_with_blobs(node)
        check_database(node.sqlite_path)
    except CorruptMetadataError as error:
        raise InputError(f"{error}; {_REMEDY}") from error
    except MetadataUnavailableError as error:
        raise InputError(str(error)) from error


async def scrub_database(node: Node, metadata: MetadataStore) -> int:
    """Stop the running `node` if any entry is damaged or old. Return the number of entries."""
    entry_count = await read_all_entries(metadata)
    try:
        await asyncio.to_thread(verify_checksum, node.sqlite_path)
    except CorruptMetadataError as error:
        report_corruption(node, error)
        raise
    return entry_count


def report_corruption(node: Node, error: Exception) -> None:
    """Stop the running `node`. `error` names the file."""
    # After the deletion of a log, a restore would discard the commits that were saved from it.
    remedy = _RESTART_REMEDY if isinstance(error, DeletedFileError) else _REMEDY
    node.stop_with_error(f"{error}; {remedy}")


def _check_free_space(directory: Path) -> None:
    """SQLite maps its -shm file with holes if blocks are small, so a full disk causes SIGBUS."""
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            os.posix_fallocate(file.fileno(), 0, _MINIMUM_FREE_BYTES)
    except OSError as error:
        message = f"cannot write {_MINIMUM_FREE_BYTES} bytes to {directory}: {error.strerror}"
        raise InputError(message) from error


def _compare_head_with_blobs(node: Node) -> None:
    """Detect lost commits even if the revision file is absent, or as old as the database."""
    head_value = read_offline_value(node.sqlite_path, HEAD_KEY)
    blob_keys = BlobDirectory(node.blob_directory).list_keys()
    if not blob_keys:
        return
    path = node.sqlite_path
    if head_value is None:
        raise CorruptMetadataError(f"{path} is empty or missing, or {path.name}-wal is lost")
    try:
        head_version = decode_value(Head, head_value).version
    except ValueError as error:
        raise CorruptMetadataError(f"{path} is corrupt ({error})") from error
    model_keys = (key for key in blob_keys if key.partition("/")[0] in VERSIONED_KINDS)
    # A version's blobs are written before the transaction that publishes it.
    if (blob_version := max(map(get_blob_version, model_keys), default=0)) > head_version + 1:
        raise CorruptMetadataError(
            f"{path} ends at version {head_version}, but there is a blob of version "
            f"{blob_version}: that file or {path.name}-wal is lost, old or corrupt"
        )
