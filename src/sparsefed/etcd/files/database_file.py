"""The structure of etcd's database, which is a bbolt file: B+ trees of pages without checksums.

A record that a flipped offset has put out of order is never read or compacted by a running member,
but it crashes the next start. The layout and the records are redundant enough that a member can
find nearly every flipped bit in its own file, without another copy.
"""

import mmap
import os
import re
import struct
from bisect import bisect_right
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice, pairwise
from pathlib import Path
from typing import BinaryIO, NamedTuple, TypeVar

from sparsefed.etcd.files.database_records import CorruptDatabaseError as CorruptDatabaseError
from sparsefed.etcd.files.database_records import RecordChecker

_PAGE_HEADER = struct.Struct("<QHH4x")  # Number, flags, element count.
_META = struct.Struct("<24xI4xQ24xQ")  # Page size, root page, transaction.
_BRANCH_ELEMENT = struct.Struct("<IIQ")  # Key offset, key size, child page.
_LEAF_ELEMENT = struct.Struct("<IIII")  # Is a bucket, key offset, key size, value size.
_BRANCH_FLAG, _LEAF_FLAG = 1, 2
REVISION_BUCKET = b"key"
# Two revision numbers, and a mark for a deletion.
_REVISION_PATTERN = re.compile(rb".{8}_.{8}t?", re.DOTALL)
# This many can be read between two of etcd's commits under load.
_SPANS_PER_STEP = 4096
# As a start key, this skips all but the last page of a bucket.
_LAST_KEY = b"\xff"

Result = TypeVar("Result")
# A record's bucket and key.
_Position = tuple[bytes, bytes]
# Returns the key at whose page the walk of a bucket starts.
_StartKeys = Callable[[bytes], bytes]


class ByteRange(NamedTuple):
    """The bytes of a record in `bucket`, or without a `key`, of a page's index."""

    offsets: range
    bucket: bytes
    key: bytes | None = None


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
    return _read_counter(data_directory, b"consistent_index")


def read_compacted_revision(data_directory: Path) -> int:
    """Return the revision up to which etcd may have removed records, or 0."""
    return _read_counter(data_directory, b"scheduledCompactRev")


def read_finished_compaction_revision(data_directory: Path) -> int:
    """Return the revision of the last compaction that etcd has completed, or 0."""
    return _read_counter(data_directory, b"finishedCompactRev")


def _read_counter(data_directory: Path, name: bytes) -> int:
    return int.from_bytes(search_bucket(data_directory, b"meta", name + rb"(.{8})"), "big")


def search_bucket(data_directory: Path, name: bytes, pattern: bytes) -> bytes:
    """Return the first group of `pattern` in the records of the small bucket `name`, or b"".

    The rest of the file holds users' text, which can match any pattern. Raise CorruptDatabaseError
    for a damaged tree. etcd may write meanwhile.
    """
    path = get_database_path(data_directory)
    with suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
        content = _read_snapshot(file, partial(_read_bucket, name=name))
        if match := re.search(pattern, content, re.DOTALL):
            return match[1]
    return b""


def _read_bucket(data: mmap.mmap, name: bytes) -> bytes:
    spans = _iterate_spans(data, lambda bucket: b"" if bucket == name else _LAST_KEY)
    return b"".join(
        data[offsets.start : offsets.stop]
        for offsets, bucket, key in spans
        if key is not None and (bucket or key) == name
    )


def _read_snapshot(file: BinaryIO, read: Callable[[mmap.mmap], Result]) -> Result:
    """Repeat `read` until no commit overlaps it, because a commit frees pages for reuse."""
    while meta_pages := os.pread(file.fileno(), 2 * mmap.PAGESIZE, 0):
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
            try:
                result = read(data)
            except CorruptDatabaseError:
                if data[: len(meta_pages)] == meta_pages:
                    raise
            else:
                if data[: len(meta_pages)] == meta_pages:
                    return result
    raise CorruptDatabaseError("the file is empty")


def check_database_file(data_directory: Path) -> RecordChecker:
    """Raise CorruptDatabaseError for a damaged tree or record. etcd may write meanwhile."""
    start: _Position | None = (b"", b"")
    checker = RecordChecker()
    with get_database_path(data_directory).open("rb", buffering=0) as file:
        while start is not None:
            records, start = _read_snapshot(file, partial(_read_records, start=start))
            for revision_key, value in records:
                checker.add_record(revision_key, value)
    # Read last, because a compaction may have begun meanwhile.
    compacted_revision = read_compacted_revision(data_directory)
    checker.check_deletions(compacted_revision)
    checker.check_gaps(compacted_revision)
    return checker


def _read_records(
    data: mmap.mmap, start: _Position
) -> tuple[list[tuple[bytes, bytes]], _Position | None]:
    """Return some revisions from the page of `start` on, and where to continue, if needed.

    Other buckets can exceed a step too: etcd keeps a record of every removed member.
    """
    start_bucket, start_key = start

    def get_start_key(bucket: bytes) -> bytes:
        if bucket == start_bucket:
            return start_key
        return _LAST_KEY if bucket < start_bucket else b""

    spans = list(islice(_iterate_spans(data, get_start_key), _SPANS_PER_STEP))
    # A later bucket's step sees the last page of the revisions, but not those committed before it.
    records = [
        (key, data[offsets.start + len(key) : offsets.stop])
        for offsets, bucket, key in spans
        if start_bucket <= bucket == REVISION_BUCKET and key is not None
    ]
    keys = [key for key, _ in records]
    for previous_key, key in pairwise([b"", *keys]):
        if key <= previous_key or not _REVISION_PATTERN.fullmatch(key):
            raise CorruptDatabaseError(f"the record {key[:18].hex()} is out of order")
    if len(spans) < _SPANS_PER_STEP:
        return records, None
    # The last key has not been compared with its successor, so it could be too high.
    positions = [(bucket, key) for _, bucket, key in spans if bucket and key is not None]
    if len(positions) < 2 or positions[-2] <= start:
        raise CorruptDatabaseError("the key of a branch page is out of order")
    next_bucket, _ = positions[-2]
    return records[:-1] if next_bucket == REVISION_BUCKET else records, positions[-2]


def list_spans(data: bytes) -> list[ByteRange]:
    """Return all that is in use in the file `data`, with each bucket's records in order."""
    return list(_iterate_spans(data, lambda _: b""))


def _iterate_spans(data: bytes | mmap.mmap, get_start_key: _StartKeys) -> Iterator[ByteRange]:
    try:
        page_size = _META.unpack_from(data)[0]
        metas = [_META.unpack_from(data, offset) for offset in (0, page_size)]
        _, root_page, _ = max(metas, key=lambda meta: meta[2])
        yield from _walk_tree(data, page_size, root_page, b"", get_start_key)
    except (struct.error, OverflowError, RecursionError) as error:
        raise CorruptDatabaseError("a page number or an element count is invalid") from error


def _read_branch_key(data: bytes | mmap.mmap, element: int) -> bytes:
    distance, key_size, _ = _BRANCH_ELEMENT.unpack_from(data, element)
    return data[element + distance : element + distance + key_size]


def _walk_tree(
    data: bytes | mmap.mmap, page_size: int, page: int, bucket: bytes, get_start_key: _StartKeys
) -> Iterator[ByteRange]:
    stored_page, flags, element_count = _PAGE_HEADER.unpack_from(data, page * page_size)
    if stored_page != page:
        raise CorruptDatabaseError(f"page {page} has the number {stored_page}")
    first = page * page_size + _PAGE_HEADER.size
    elements = range(first, first + element_count * _LEAF_ELEMENT.size, _LEAF_ELEMENT.size)
    if flags not in (_BRANCH_FLAG, _LEAF_FLAG) or (bucket and not elements):
        raise CorruptDatabaseError(f"page {page} has an invalid header")
    # bbolt packs the records behind the elements, so a changed count, offset or size leaves a gap.
    next_start = elements.stop
    if flags == _BRANCH_FLAG and first + _BRANCH_ELEMENT.unpack_from(data, first)[0] != next_start:
        raise CorruptDatabaseError(f"page {page} has a wrong element count")
    yield ByteRange(range(page * page_size, elements.stop), bucket)
    if flags & _BRANCH_FLAG and bucket:
        start_key = get_start_key(bucket)
        index = bisect_right(elements, start_key, 1, key=partial(_read_branch_key, data))
        elements = elements[index - 1 :]
    for element in elements:
        if flags & _BRANCH_FLAG:
            _, _, child_page = _BRANCH_ELEMENT.unpack_from(data, element)
            yield from _walk_tree(data, page_size, child_page, bucket, get_start_key)
            continue
        is_bucket, distance, key_size, value_size = _LEAF_ELEMENT.unpack_from(data, element)
        key_start = element + distance
        value_start = key_start + key_size
        # Only the root tree has buckets.
        if value_start + value_size > len(data) or is_bucket != (not bucket):
            raise CorruptDatabaseError(f"a record of the bucket {bucket!r} has an invalid header")
        if key_start != next_start:
            raise CorruptDatabaseError(f"page {page} has a wrong element count, offset or size")
        key, next_start = data[key_start:value_start], value_start + value_size
        yield ByteRange(range(key_start, value_start + value_size), bucket, key)
        # A small bucket has no page, but lies in its value.
        if is_bucket and (root := int.from_bytes(data[value_start : value_start + 8], "little")):
            yield from _walk_tree(data, page_size, root, key, get_start_key)
