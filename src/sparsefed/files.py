"""Crash-safe file replacement."""

import contextlib
import errno
import glob
import os
import time
from collections.abc import Iterable
from pathlib import Path
from typing import BinaryIO

# It lacks the name of the file, because each backup may have another.
_TEMPORARY_PREFIX = ".sparsefed-"
_ABANDONED_FILE_SECONDS = 3600


def write_atomically(
    path: Path, chunks: Iterable[bytes | memoryview], mode: int = 0o600, keeps_owner: bool = False
) -> None:
    """Replace `path` durably. After a crash it holds either its old content or all of `chunks`.

    With `keeps_owner`, root gives the file the owner of the old one, or else of its directory.
    """
    _write_named_file(path, chunks, mode, keeps_owner, prefix=f".{path.name}.")


def write_with_cleanup(
    path: Path, chunks: Iterable[bytes | memoryview], mode: int = 0o600, keeps_owner: bool = False
) -> None:
    """Like `write_atomically`, for a directory in which nothing else deletes temporary files.

    The file has no name until it is complete, so the kernel frees it if the process is killed.
    Without O_TMPFILE, as on NFS, a later call for the same directory deletes it.
    """
    _delete_abandoned_files(path.parent)
    if (descriptor := _open_unnamed_file(path.parent)) is None:
        _write_named_file(path, chunks, mode, keeps_owner, _TEMPORARY_PREFIX)
        return
    temporary_path = _create_temporary_path(path, _TEMPORARY_PREFIX)
    try:
        with os.fdopen(descriptor, "wb") as file:
            _write_content(file, path, chunks, mode, keeps_owner)
            try:
                _link_descriptor(descriptor, path)
            except FileExistsError:  # Only a rename can replace a file.
                _link_descriptor(descriptor, temporary_path)
                temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def get_descriptor_path(descriptor: int) -> Path:
    """Return a path that opens the file anew, even if it has no name. It exists only with /proc."""
    return Path(f"/proc/self/fd/{descriptor}")


def _create_temporary_path(path: Path, prefix: str) -> Path:
    return path.parent / f"{prefix}{os.urandom(4).hex()}.tmp"


def _link_descriptor(descriptor: int, path: Path) -> None:
    # linkat ignores `src_dir_fd` here, but without one Python calls link, which would not follow
    # the symbolic link.
    os.link(get_descriptor_path(descriptor), path, src_dir_fd=descriptor)
    os.fsync(descriptor)  # The link count has changed.


def _open_unnamed_file(directory: Path) -> int | None:
    with contextlib.suppress(OSError):
        if hasattr(os, "O_TMPFILE") and get_descriptor_path(0).parent.is_dir():
            return os.open(directory, os.O_TMPFILE | os.O_WRONLY, 0o600)
    return None


def _delete_abandoned_files(directory: Path) -> None:
    for path in directory.glob(f"{_TEMPORARY_PREFIX}????????.tmp"):
        with contextlib.suppress(OSError):  # It may be renamed meanwhile, or be another user's.
            if time.time() - path.lstat().st_mtime > _ABANDONED_FILE_SECONDS:
                path.unlink()


def _write_named_file(
    path: Path, chunks: Iterable[bytes | memoryview], mode: int, keeps_owner: bool, prefix: str
) -> None:
    # `tempfile` imports `shutil`, `bz2` and `lzma`, which take 0.5 MB of the smallest tier.
    temporary_path = _create_temporary_path(path, prefix)
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        with os.fdopen(descriptor, "wb") as file:
            _write_content(file, path, chunks, mode, keeps_owner)
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def _write_content(
    file: BinaryIO, path: Path, chunks: Iterable[bytes | memoryview], mode: int, keeps_owner: bool
) -> None:
    os.fchmod(file.fileno(), mode)
    if keeps_owner:
        _copy_owner(path if path.exists() else path.parent, file.fileno())
    file.writelines(chunks)
    file.flush()
    os.fsync(file.fileno())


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
    delete_matching_temporary_files(path.parent, glob.escape(path.name))


def delete_matching_temporary_files(directory: Path, name_pattern: str) -> None:
    """Like `delete_temporary_files`, for each path in `directory` that matches `name_pattern`."""
    for temporary_path in directory.glob(f".{name_pattern}.????????.tmp"):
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
