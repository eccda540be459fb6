"""Replacing a member's data without deleting it before the replacement is verified.

The previous data directory is renamed, and its existence marks the new one as incomplete. Each step
is one rename, so a crash leaves either the previous data or a verified replacement.
"""

import errno
import os
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

from sparsefed.etcd.files.database_file import get_database_path
from sparsefed.etcd.files.history import save_start_time
from sparsefed.files import sync_directory

# etcd preallocates its current log file and the next one, and grows its database in steps.
_LOG_FILE_BYTES = 64_000_000
_DATABASE_GROWTH_BYTES = 16 * 2**20
# A hard link, which also keeps that database until the one that replaces it is verified.
_VERIFIED_LINK_NAME = "verified-db"


def begin_replacement(directory: Path, start_time: float) -> None:
    """Set the member's data aside, to join the history that began at `start_time`."""
    roll_back_replacement(directory)
    directory.mkdir(mode=0o700, exist_ok=True)
    directory.rename(_get_previous_path(directory))
    sync_directory(directory.parent)
    save_start_time(directory, start_time)
    (directory / _VERIFIED_LINK_NAME).touch()


def is_replacement_pending(directory: Path) -> bool:
    return _get_previous_path(directory).exists()


def commit_replacement(directory: Path) -> None:
    """Delete the previous data."""
    _delete_directory(_get_previous_path(directory))


def roll_back_replacement(directory: Path) -> None:
    """Put the previous data back, if the stopped member has not got a verified replacement."""
    shutil.rmtree(directory.with_suffix(".discarded"), ignore_errors=True)
    if is_replacement_pending(directory):
        _delete_directory(directory)
        _get_previous_path(directory).rename(directory)
        sync_directory(directory.parent)


def check_free_space(directory: Path, is_replacement: bool) -> None:
    """Raise OSError unless the stopped member can write what a start needs."""
    for path in directory.glob("member/wal/*.tmp"):  # The preallocated next log file.
        path.unlink()
    byte_count = _LOG_FILE_BYTES + _DATABASE_GROWTH_BYTES
    if is_replacement:
        byte_count += _LOG_FILE_BYTES
        with suppress(FileNotFoundError):
            byte_count += get_database_path(directory).stat().st_size
    # A failing allocation would briefly take the remaining space from the other processes.
    if shutil.disk_usage(directory.parent).free < byte_count:
        raise OSError(errno.ENOSPC, f"less than {-(-byte_count // 10**6)} MB of space is free")
    with tempfile.TemporaryFile(dir=directory.parent) as file:
        os.posix_fallocate(file.fileno(), 0, byte_count)


def read_database_inode(directory: Path) -> int | None:
    with suppress(OSError):
        return get_database_path(directory).stat().st_ino
    return None


def may_have_received_database(directory: Path) -> bool:
    """etcd saves a snapshot's record before it installs the leader's file, and keeps its last."""
    with suppress(OSError):
        return any(path.suffix == ".snap" for path in get_database_path(directory).parent.iterdir())
    return True


def count_received_bytes(directory: Path) -> int:
    """Return the size of the temporary files into which etcd downloads the leader's database."""
    with suppress(OSError):
        return sum(path.stat().st_size for path in get_database_path(directory).parent.glob("tmp*"))
    return 0


def is_database_verified(directory: Path) -> bool:
    """Return False if etcd has replaced its database file since `mark_database_verified`."""
    with suppress(OSError):
        return get_database_path(directory).samefile(directory / _VERIFIED_LINK_NAME)
    return False


def mark_database_verified(directory: Path, inode: int | None) -> None:
    """Record that the database file with `inode` is an independent witness, if it is current."""
    link_path = directory / f"{_VERIFIED_LINK_NAME}.tmp"
    with suppress(OSError):  # The next comparison tries again.
        link_path.unlink(missing_ok=True)
        link_path.hardlink_to(get_database_path(directory))
        if link_path.stat().st_ino == inode:
            link_path.replace(directory / _VERIFIED_LINK_NAME)
        link_path.unlink(missing_ok=True)


def adopt_unmarked_database(directory: Path) -> None:
    """Count the database of a release before 0.3.1 as a witness, as that release did."""
    with suppress(OSError):  # Usually, the link exists.
        (directory / _VERIFIED_LINK_NAME).hardlink_to(get_database_path(directory))


def _get_previous_path(directory: Path) -> Path:
    return directory.with_suffix(".previous")


def _delete_directory(directory: Path) -> None:
    discarded_directory = directory.with_suffix(".discarded")
    shutil.rmtree(discarded_directory, ignore_errors=True)
    with suppress(FileNotFoundError):
        directory.rename(discarded_directory)
        sync_directory(directory.parent)
        shutil.rmtree(discarded_directory)
