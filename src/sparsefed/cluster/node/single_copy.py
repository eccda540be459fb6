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
from sparsefed.storage.sqlite_database import (
    SuspectedCorruptionError,
    check_database,
    confirm_damage,
    read_offline_value,
    verify_checksum,
)
from sparsefed.storage.sqlite_store import DeletedFileError

_MINIMUM_FREE_BYTES = 256 << 10
_REMEDY = (
    "a single node has no other copy. Keep the data directory: put the right file back, or move "
    "the directory away, start the node on a new one and run 'sparsefed restore'"
)
_RESTART_REMEDY = (
    "keep the data directory, and start the node again, which checks whether it has lost data"
)
_DISK_REMEDY = "keep the data directory, check the disk, and start the node again"


def refuse_corrupt_database(node: Node) -> None:
    """Raise InputError if the database of a stopped node is damaged or has lost commits."""
    _check_free_space(node.sqlite_path.parent)

    def check_file(path: Path) -> None:
        _compare_head_with_blobs(node, path)
        check_database(path)

    try:
        confirm_damage(node.sqlite_path, check_file)
    except CorruptMetadataError as error:
        raise InputError(f"{error}; {_REMEDY}") from error
    except (MetadataUnavailableError, OSError) as error:
        raise InputError(f"{error}; {_DISK_REMEDY}") from error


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
    is_unproved = isinstance(error, DeletedFileError | SuspectedCorruptionError)
    node.stop_with_error(f"{error}; {_RESTART_REMEDY if is_unproved else _REMEDY}")


def report_read_failure(node: Node, error: Exception) -> None:
    """Stop the running `node`. `error` names a file that cannot be read, but may be intact."""
    node.stop_with_error(f"{error}; {_DISK_REMEDY}")


def _check_free_space(directory: Path) -> None:
    """SQLite maps its -shm file with holes if blocks are small, so a full disk causes SIGBUS."""
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            os.posix_fallocate(file.fileno(), 0, _MINIMUM_FREE_BYTES)
    except OSError as error:
        message = f"cannot write {_MINIMUM_FREE_BYTES} bytes to {directory}: {error.strerror}"
        raise InputError(message) from error


def _compare_head_with_blobs(node: Node, path: Path) -> None:
    """Detect lost commits even if the revision file is absent, or as old as the database."""
    head_value = read_offline_value(path, HEAD_KEY)
    blob_keys = BlobDirectory(node.blob_directory).list_keys()
    if not blob_keys:
        return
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
