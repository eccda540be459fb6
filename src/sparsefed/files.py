"""Crash-safe file replacement."""

import glob
import os
import tempfile
from collections.abc import Iterable
from pathlib import Path


def write_atomically(path: Path, chunks: Iterable[bytes | memoryview], mode: int = 0o600) -> None:
    """Replace `path` durably. After a crash it holds either its old content or all of `chunks`."""
    descriptor, name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.", suffix=".tmp")
    temporary_path = Path(name)
    try:
        with os.fdopen(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            file.writelines(chunks)
            file.flush()
            os.fsync(descriptor)
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def delete_temporary_files(path: Path) -> None:
    """Delete what killed processes left in `write_atomically(path)`."""
    for temporary_path in path.parent.glob(f".{glob.escape(path.name)}.????????.tmp"):
        temporary_path.unlink(missing_ok=True)


def sync_directory(path: Path) -> None:
    """Make the creations, renames and deletions in the directory `path` durable."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
