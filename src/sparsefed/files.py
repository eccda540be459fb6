"""Crash-safe file replacement."""

import errno
import glob
import os
import tempfile
from collections.abc import Iterable
from pathlib import Path


def write_atomically(
    path: Path, chunks: Iterable[bytes | memoryview], mode: int = 0o600, keeps_owner: bool = False
) -> None:
    """Replace `path` durably. After a crash it holds either its old content or all of `chunks`.

    With `keeps_owner`, root gives the file the owner of the old one, or else of its directory.
    """
    descriptor, name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.", suffix=".tmp")
    temporary_path = Path(name)
    try:
        with os.fdopen(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            if keeps_owner:
                _copy_owner(path if path.exists() else path.parent, descriptor)
            file.writelines(chunks)
            file.flush()
            os.fsync(descriptor)
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def create_directory(path: Path, mode: int = 0o700) -> None:
    """Create `path` and its parents if they are absent. Root gives each its parent's owner."""
    if not path.is_dir():
        create_directory(path.parent, 0o777)
        path.mkdir(mode, exist_ok=True)
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        try:
            _copy_owner(path.parent, descriptor)
        finally:
            os.close(descriptor)


def _copy_owner(source: Path, descriptor: int) -> None:
    status = source.stat()
    if os.geteuid() == 0 and status.st_uid != 0:
        os.fchown(descriptor, status.st_uid, status.st_gid)


def delete_temporary_files(path: Path) -> None:
    """Delete what killed processes left in `write_atomically(path)`."""
    for temporary_path in path.parent.glob(f".{glob.escape(path.name)}.????????.tmp"):
        temporary_path.unlink(missing_ok=True)


def sync_parent_directory(path: Path) -> None:
    """Make the creation of the directory `path` durable.

    `path` may be a mount point or a link in a directory that this process cannot sync, such as one
    on squashfs (EINVAL) or with mode 711 (EACCES). The process has then not created it.
    """
    try:
        sync_directory(path.parent)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.EACCES):
            raise


def sync_directory(path: Path) -> None:
    """Make the creations, renames and deletions in the directory `path` durable."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
