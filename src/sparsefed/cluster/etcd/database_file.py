"""The structure of etcd's database, which is a bbolt file: B+ trees of pages without checksums.

A record that a flipped offset has put out of order is never read or compacted by a running member,
but it crashes the next start.
"""

import mmap
import os
import re
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

_PAGE_HEADER = struct.Struct("<QHH4x")  # Number, flags, element count.
_META = struct.Struct("<24xI4xQ24xQ")  # Page size, root page, transaction.
_BRANCH_ELEMENT = struct.Struct("<IIQ")  # Key offset, key size, child page.
_LEAF_ELEMENT = struct.Struct("<IIII")  # Is a bucket, key offset, key size, value size.
_BRANCH_FLAG = 1
REVISION_BUCKET = b"key"
# Two revision numbers, and a mark for a deletion.
_REVISION_PATTERN = re.compile(rb".{8}_.{8}t?", re.DOTALL)
# A larger file cannot be read between two of etcd's commits under load.
_MAXIMUM_FILE_BYTES = 128 << 20


class ByteRange(NamedTuple):
    """The bytes of a record in `bucket`, or without a `key`, of a page's index."""

    offsets: range
    bucket: bytes
    key: bytes | None = None


class CorruptDatabaseError(Exception):
    """The file's trees are inconsistent."""


def get_database_path(data_directory: Path) -> Path:
    return data_directory / "member" / "snap" / "db"


def search_file(path: Path, prefix: bytes, pattern: bytes) -> list[tuple[bytes, ...]]:
    """Return the groups of each match of `pattern` after `prefix`, or none if there is no file.

    The database is ordered by revision, so a walk of its tree would decode every record in Python.
    A match in a free page is an earlier record of the same history.
    """
    matches, expression, offset = [], re.compile(pattern, re.DOTALL), -1
    with (
        suppress(FileNotFoundError, ValueError),  # An empty file cannot be mapped.
        path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data,
    ):
        while (offset := data.find(prefix, offset + 1)) >= 0:
            if match := expression.match(data, offset + len(prefix)):
                matches.append(match.groups())
    return matches


def read_applied_index(data_directory: Path) -> int:
    """Return the index up to which etcd skips its log, or 0 if the file has none."""
    matches = search_file(get_database_path(data_directory), b"consistent_index", rb"(.{8})")
    return max((int.from_bytes(value, "big") for (value,) in matches), default=0)


def check_database_file(data_directory: Path) -> None:
    """Raise CorruptDatabaseError for a damaged tree. Skip a file that changes during the read."""
    with get_database_path(data_directory).open("rb", buffering=0) as file:
        meta_pages = file.read(2 * os.sysconf("SC_PAGE_SIZE"))
        if (size := os.fstat(file.fileno()).st_size) > _MAXIMUM_FILE_BYTES:
            return
        data = os.pread(file.fileno(), size, 0)
        if os.pread(file.fileno(), len(meta_pages), 0) != meta_pages:
            return
    previous_key = b""
    for _, bucket, key in _iterate_spans(data):
        if bucket == REVISION_BUCKET and key is not None:
            if key <= previous_key or not _REVISION_PATTERN.fullmatch(key):
                raise CorruptDatabaseError(f"the record {key[:18].hex()} is out of order")
            previous_key = key


def list_spans(data: bytes) -> list[ByteRange]:
    """Return all that is in use in the file `data`, with each bucket's records in order."""
    return list(_iterate_spans(data))


def _iterate_spans(data: bytes) -> Iterator[ByteRange]:
    try:
        page_size = _META.unpack_from(data)[0]
        metas = [_META.unpack_from(data, offset) for offset in (0, page_size)]
        _, root_page, _ = max(metas, key=lambda meta: meta[2])
        yield from _walk_tree(data, page_size, root_page, bucket=b"")
    except (struct.error, OverflowError, RecursionError) as error:
        raise CorruptDatabaseError("a page number or an element count is invalid") from error


def _walk_tree(data: bytes, page_size: int, page: int, bucket: bytes) -> Iterator[ByteRange]:
    stored_page, flags, element_count = _PAGE_HEADER.unpack_from(data, page * page_size)
    if stored_page != page:
        raise CorruptDatabaseError(f"page {page} has the number {stored_page}")
    first = page * page_size + _PAGE_HEADER.size
    elements = range(first, first + element_count * _LEAF_ELEMENT.size, _LEAF_ELEMENT.size)
    yield ByteRange(range(page * page_size, elements.stop), bucket)
    for element in elements:
        if flags & _BRANCH_FLAG:
            _, _, child_page = _BRANCH_ELEMENT.unpack_from(data, element)
            yield from _walk_tree(data, page_size, child_page, bucket)
            continue
        is_bucket, distance, key_size, value_size = _LEAF_ELEMENT.unpack_from(data, element)
        key_start = element + distance
        value_start = key_start + key_size
        # Only the root tree has buckets.
        if value_start + value_size > len(data) or is_bucket != (not bucket):
            raise CorruptDatabaseError(f"a record of the bucket {bucket!r} has an invalid header")
        key = data[key_start:value_start]
        yield ByteRange(range(key_start, value_start + value_size), bucket, key)
        # A small bucket has no page, but lies in its value.
        if is_bucket and (root := int.from_bytes(data[value_start : value_start + 8], "little")):
            yield from _walk_tree(data, page_size, root, key)
