"""Writing the files that a command's user names."""

import os
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import TextIO

from sparsefed.errors import InputError
from sparsefed.files import write_with_cleanup

STANDARD_STREAM = Path("-")

_COMPRESSED_SUFFIXES = (".gz", ".bz2", ".xz", ".zst", ".lz4", ".zip")


def resolve_output_file(path: Path, option: str) -> Path:
    """Return the file to replace. A rename onto a symbolic link would leave its target as it is."""
    target = Path(os.path.realpath(path))
    is_replaceable = path.is_file() or not (path.exists() or target.is_symlink())
    if path == STANDARD_STREAM or not is_replaceable or not target.parent.is_dir():
        raise InputError(f"{option} {path} must name a file in an existing directory")
    if path.suffix in _COMPRESSED_SUFFIXES:
        raise InputError(f"{option} {path} ends with {path.suffix}, but would not be compressed")
    return target


def check_output(path: Path) -> None:
    """Raise the errors of `write_output` for `--output`, before any work is done."""
    if path != STANDARD_STREAM:
        resolve_output_file(path, "--output")
    elif sys.__stdout__ is None:
        raise InputError("--output - needs a standard output, which is closed")
    elif sys.stdout.isatty():
        raise InputError("--output - writes binary data; redirect it to a file or a pipe")


def write_output(
    path: Path, chunks: Iterable[bytes | memoryview], mode: int = 0o644, keeps_owner: bool = False
) -> None:
    """Write to the standard output, or replace the file once all `chunks` are durable."""
    if path == STANDARD_STREAM:
        # sys.stdout.buffer is unbuffered with PYTHONUNBUFFERED, and may then write only a part.
        with open(sys.stdout.fileno(), "wb", closefd=False) as file:
            file.writelines(chunks)
    else:
        write_with_cleanup(resolve_output_file(path, "the output"), chunks, mode, keeps_owner)


def get_message_stream(output_path: Path) -> TextIO:
    return sys.stderr if output_path == STANDARD_STREAM else sys.stdout
