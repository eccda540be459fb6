"""Flips one seeded bit in a node's data directory.

Most of a database's bytes are zeros or old copies, so the choice favors those that are in use.
"""

import os
import struct
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from sparsefed.coordinator.devices.log_format import BATCH_KIND, TABLE_KIND
from sparsefed.etcd.files.database_file import REVISION_BUCKET, CorruptDatabaseError, list_spans

_ANY_BYTE_SHARE = 0.1
# Of each kind of file: a directory's name, or else a file's. Other kinds have the weight 1.
_KIND_WEIGHTS = {"db": 14, "metadata.sqlite": 9, "metadata.sqlite-wal": 4, "wal": 2, "blobs": 2}
_KIND_WEIGHTS |= {"table": 8, "log batch": 3, "table checkpoint": 3}
_DIRECTORY_KINDS = ("blobs", "cache", "table", "wal")
_LOG_BLOB_KINDS = {BATCH_KIND: "log batch", TABLE_KIND: "table checkpoint"}
RECORD_LOG_KINDS = ("table", *_LOG_BLOB_KINDS.values())
_TABLE_SPAN_BYTES = 16
# etcd preallocates 64 MB of log.
_MAXIMUM_READ_BYTES = 16 << 20

_SQLITE_PAGE_BYTES = 4096
_SQLITE_LOG_HEADER_BYTES = 32
_SQLITE_FRAME_HEADER = struct.Struct(">I4x8s8x")  # Page number, salt.


class BitFlip(NamedTuple):
    kind: str
    path: Path
    offset: int
    bit_index: int


def flip_random_bit(
    data_directory: Path, generator: np.random.Generator, kinds: Collection[str] = ()
) -> BitFlip:
    """Flip a bit in place, in a file of `kinds` or of any. The node must be stopped or paused."""
    paths = _list_files(data_directory)
    paths = {kind: paths[kind] for kind in kinds if kind in paths} or paths
    weights = np.array([_KIND_WEIGHTS.get(kind, 1) for kind in paths])
    kind = list(paths)[generator.choice(len(paths), p=weights / weights.sum())]
    path = paths[kind][generator.integers(len(paths[kind]))]
    with path.open("r+b", buffering=0) as file:
        data = file.read(_MAXIMUM_READ_BYTES if kind == "wal" else -1)
        spans = [] if generator.random() < _ANY_BYTE_SHARE else _list_live_spans(path, data)
        spans = spans or [range(len(data.rstrip(b"\0")) or len(data))]
        span = spans[generator.integers(len(spans))]
        offset, bit_index = span[generator.integers(len(span))], int(generator.integers(8))
        os.pwrite(file.fileno(), bytes([data[offset] ^ 1 << bit_index]), offset)
    return BitFlip(kind, path, offset, bit_index)


def _list_files(data_directory: Path) -> dict[str, list[Path]]:
    paths = defaultdict(list)
    for path in sorted(data_directory.rglob("*")):
        if path.suffix != ".tmp" and path.is_file() and path.stat().st_size:
            names = path.relative_to(data_directory).parts
            kind = next((name for name in names if name in _DIRECTORY_KINDS), path.name)
            if kind == "blobs":
                kind = _LOG_BLOB_KINDS.get(path.name.partition(".")[0], kind)
            paths["snap" if path.suffix == ".snap" else kind].append(path)
    return paths


def _list_live_spans(path: Path, data: bytes) -> list[range]:
    """Return nothing for a file whose bytes are all equally important."""
    if path.name == "db":
        with suppress(CorruptDatabaseError):  # From an earlier flip.
            return _list_etcd_spans(data)
    if path.parent.name == "table":
        starts = range(0, len(data), _TABLE_SPAN_BYTES)
        spans = (range(start, min(start + _TABLE_SPAN_BYTES, len(data))) for start in starts)
        return [span for span in spans if any(data[span.start : span.stop])]
    if path.suffix in (".sqlite", ".sqlite-wal"):
        pages = _locate_sqlite_pages(path.with_suffix(".sqlite")).values()
        offsets = [offset for page_path, offset in pages if page_path == path]
        return [span for offset in offsets for span in _list_page_spans(data, offset)]
    return []


def _list_etcd_spans(data: bytes) -> list[range]:
    """Return the newest record of each key, and all other structures in use."""
    spans: dict[bytes | range, range] = {}
    for offsets, bucket, key in list_spans(data):
        if bucket == REVISION_BUCKET and key:
            value = data[offsets.start + len(key) : offsets.stop]
            spans[value[: 2 + int.from_bytes(value[1:2])]] = offsets  # Its first field is the key.
        else:
            spans[offsets] = offsets
    return list(filter(None, spans.values()))


def _locate_sqlite_pages(path: Path) -> dict[int, tuple[Path, int]]:
    """Return the file and the offset of the newest copy of each page."""
    offsets = range(0, path.stat().st_size, _SQLITE_PAGE_BYTES)
    pages = {number: (path, offset) for number, offset in enumerate(offsets, 1)}
    log_path = Path(f"{path}-wal")
    log = log_path.read_bytes() if log_path.exists() else b""
    frame_size = _SQLITE_FRAME_HEADER.size + _SQLITE_PAGE_BYTES
    for offset in range(_SQLITE_LOG_HEADER_BYTES, len(log) - frame_size + 1, frame_size):
        number, salt = _SQLITE_FRAME_HEADER.unpack_from(log, offset)
        if salt == log[16:24]:
            pages[number] = (log_path, offset + _SQLITE_FRAME_HEADER.size)
    return pages


def _list_page_spans(data: bytes, start: int) -> list[range]:
    """Return a SQLite page's header with its cell pointers once, and its cells three times."""
    header = start + (100 if data.startswith(b"SQLite format", start) else 0)
    cell_count, content_offset = struct.unpack_from(">3xHH", data, header)
    cells = range(start + content_offset, start + _SQLITE_PAGE_BYTES)
    pointers = range(start, min(header + 12 + 2 * cell_count, cells.stop))
    return [pointers, *filter(None, [cells] * 3)]
