"""Flips one seeded bit in a node's data directory.

Most of a database's bytes are zeros or old copies, so the choice favors those that are in use.
"""

import os
import struct
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

_ANY_BYTE_SHARE = 0.1
# Of each kind of file: a directory's name, or else a file's. Other kinds have the weight 1.
_KIND_WEIGHTS = {"db": 14, "metadata.sqlite": 9, "metadata.sqlite-wal": 4, "wal": 2, "blobs": 2}
# etcd preallocates 64 MB of log.
_MAXIMUM_READ_BYTES = 16 << 20

_BOLT_PAGE_HEADER = struct.Struct("<8xHH4x")  # Flags, element count.
_BOLT_META = struct.Struct("<24xI4xQ24xQ")  # Page size, root page, transaction.
_BOLT_BRANCH_ELEMENT = struct.Struct("<IIQ")  # Key offset, key size, child page.
_BOLT_LEAF_ELEMENT = struct.Struct("<IIII")  # Is a bucket, key offset, key size, value size.
_BOLT_BRANCH_FLAG = 1
_ETCD_REVISION_BYTES = 17
_SQLITE_PAGE_BYTES = 4096
_SQLITE_LOG_HEADER_BYTES = 32
_SQLITE_FRAME_HEADER = struct.Struct(">I4x8s8x")  # Page number, salt.


class BitFlip(NamedTuple):
    kind: str
    path: Path
    offset: int
    bit_index: int


def flip_random_bit(data_directory: Path, generator: np.random.Generator) -> BitFlip:
    """Flip a bit in place. The node must be stopped or paused."""
    paths = _list_files(data_directory)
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
            kind = next((name for name in names if name in ("blobs", "cache", "wal")), path.name)
            paths["snap" if path.suffix == ".snap" else kind].append(path)
    return paths


def _list_live_spans(path: Path, data: bytes) -> list[range]:
    """Return nothing for a file whose bytes are all equally important."""
    if path.name == "db":
        # An earlier flip may be in a structure that etcd never reads.
        with suppress(struct.error, OverflowError, IndexError, RecursionError):
            spans = _locate_etcd_data(data).values()
            return [span for span in spans if span and span.stop <= len(data)]
    if path.suffix in (".sqlite", ".sqlite-wal"):
        pages = _locate_sqlite_pages(path.with_suffix(".sqlite")).values()
        offsets = [offset for page_path, offset in pages if page_path == path]
        return [span for offset in offsets for span in _list_page_spans(data, offset)]
    return []


def _locate_etcd_data(data: bytes) -> dict[bytes | int, range]:
    """Return the newest record of each key in a bbolt file, and its other structures by offset."""
    page_size = _BOLT_META.unpack_from(data)[0]
    metas = [_BOLT_META.unpack_from(data, offset) for offset in (0, page_size)]
    _, root_page, _ = max(metas, key=lambda meta: meta[2])
    return dict(_walk_bolt_tree(data, page_size, root_page * page_size))


def _walk_bolt_tree(data: bytes, page_size: int, start: int) -> Iterator[tuple[bytes | int, range]]:
    flags, element_count = _BOLT_PAGE_HEADER.unpack_from(data, start)
    first, element_size = start + _BOLT_PAGE_HEADER.size, _BOLT_LEAF_ELEMENT.size
    elements = range(first, first + element_count * element_size, element_size)
    yield start, range(start, elements.stop)
    for element in elements:
        if flags & _BOLT_BRANCH_FLAG:
            distance, key_size, child_page = _BOLT_BRANCH_ELEMENT.unpack_from(data, element)
            yield first, range(elements.stop, element + distance + key_size)
            yield from _walk_bolt_tree(data, page_size, child_page * page_size)
            continue
        is_bucket, distance, key_size, value_size = _BOLT_LEAF_ELEMENT.unpack_from(data, element)
        value_start = element + distance + key_size
        span = range(element + distance, value_start + value_size)
        if key_size == _ETCD_REVISION_BYTES:  # The value's first protobuf field is etcd's key.
            yield data[value_start + 2 : value_start + 2 + data[value_start + 1]], span
        else:
            yield span.start, span
        if is_bucket and (page := int.from_bytes(data[value_start : value_start + 8], "little")):
            yield from _walk_bolt_tree(data, page_size, page * page_size)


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
