"""The check of etcd's database, on files whose buckets would take a cluster hours to fill."""

import mmap
import struct

import pytest
from aetcd.rpc import kv_pb2

from sparsefed.etcd.files import database_file
from sparsefed.etcd.files.database_file import (
    CorruptDatabaseError,
    check_database_file,
    get_database_path,
    read_applied_index,
)
from tests.support.corruption import flip_bits

RECORDS_PER_PAGE = 100
ELEMENT_BYTES = 16


def write_database(path, buckets):
    """Write a bbolt file with the records of each of `buckets`. Return its number of pages."""
    pages = [b"", b""]

    def add_page(flags, elements, contents):
        header = struct.pack("<QHH4x", len(pages), flags, len(elements))
        pages.append(b"".join([header, *elements, *contents]))
        return len(pages) - 1

    def get_distance(contents, index):
        return (len(contents) - index) * ELEMENT_BYTES + sum(map(len, contents[:index]))

    def add_leaf(records, is_root=False):
        contents = [key + value for key, value in records]
        elements = [
            struct.pack("<IIII", is_root, get_distance(contents, index), len(key), len(value))
            for index, (key, value) in enumerate(records)
        ]
        return add_page(2, elements, contents)

    def add_bucket(records):
        keys, elements = [key for key, _ in records[::RECORDS_PER_PAGE]], []
        for index, key in enumerate(keys):
            page = add_leaf(records[index * RECORDS_PER_PAGE :][:RECORDS_PER_PAGE])
            elements.append(struct.pack("<IIQ", get_distance(keys, index), len(key), page))
        return struct.pack("<Q8x", add_page(1, elements, keys))

    root = add_leaf([(name, add_bucket(records)) for name, records in buckets.items()], True)
    pages[:2] = [struct.pack("<24xI4xQ24xQ", mmap.PAGESIZE, root, 1)] * 2
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"".join(page.ljust(mmap.PAGESIZE, b"\0") for page in pages))
    return len(pages)


def test_many_removed_members_are_no_damage_and_are_checked(tmp_path):
    buckets = {
        b"members_removed": [(b"%016x" % index, b"removed") for index in range(9000)],
        b"meta": [(b"consistent_index", (7).to_bytes(8, "big"))],
    }
    page_count = write_database(path := get_database_path(tmp_path), buckets)

    check_database_file(tmp_path)

    assert read_applied_index(tmp_path) == 7
    for page in range(2, page_count):
        flip_bits(path, page * mmap.PAGESIZE)
        with pytest.raises(CorruptDatabaseError, match=f"page {page} has the number"):
            check_database_file(tmp_path)
        flip_bits(path, page * mmap.PAGESIZE)


def test_commit_during_the_steps_after_the_revisions_is_no_gap(tmp_path, monkeypatch):
    buckets = {b"key": [], b"members_removed": [(b"%016x" % index, b"") for index in range(9000)]}
    read_snapshot = database_file._read_snapshot

    def commit_revisions():
        for _ in range(3 * RECORDS_PER_PAGE):
            revision = len(buckets[b"key"]) + 2
            record = kv_pb2.KeyValue(key=b"k", mod_revision=revision).SerializeToString()
            buckets[b"key"].append((struct.pack(">QcQ", revision, b"_", 0), record))
        write_database(get_database_path(tmp_path), buckets)

    def commit_and_read(*arguments):
        commit_revisions()
        return read_snapshot(*arguments)

    commit_revisions()
    monkeypatch.setattr(database_file, "_read_snapshot", commit_and_read)

    check_database_file(tmp_path)
