"""The records in etcd's database: one for each write or deletion of a key, ordered by revision."""

from array import array
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

import xxhash
from aetcd.rpc import kv_pb2
from google.protobuf.message import DecodeError

from sparsefed.storage.checksummed_store import get_content, is_damaged
from sparsefed.storage.etcd_deletions import DELETED_RANGES_KEY, decode_deleted_ranges


class CorruptDatabaseError(Exception):
    """The file's trees or records are inconsistent."""


class RevisionWrites(NamedTuple):
    revision: int
    values: dict[bytes, bytes]


class RecordChecker:
    """Checks one file's records.

    A deletion has no checksum. It must follow a write of its key, and lie in the ranges that its
    transaction has recorded, if any.
    """

    def __init__(self) -> None:
        self.last_writes: deque[RevisionWrites] = deque(maxlen=2)
        """Those of the last two revisions."""
        self._last_revision_key = b""
        self._last_incomplete_revision = 0
        self._revisions = array("Q")
        self._key_hashes = array("Q")
        self._deletion_revisions: dict[int, int] = {}
        """By index in `_key_hashes`."""
        self._deleted_keys: list[bytes] = []
        """Those of the last record's transaction."""

    def add_record(self, revision_key: bytes, value: bytes) -> None:
        """Check one of etcd's KeyValue messages, unless a later one has been added."""
        if revision_key <= self._last_revision_key:
            return
        revision, is_deletion = int.from_bytes(revision_key[:8], "big"), len(revision_key) > 17
        expected_subrevision = int.from_bytes(self._last_revision_key[9:17], "big") + 1
        if revision_key[:8] != self._last_revision_key[:8]:
            # Revision 1 is the empty database.
            if revision != (self._revisions[-1] if self._revisions else 1) + 1:
                self._last_incomplete_revision = revision - 1
            expected_subrevision = 0
            self._deleted_keys.clear()
            self.last_writes.append(RevisionWrites(revision, {}))
        if int.from_bytes(revision_key[9:17], "big") != expected_subrevision:
            self._last_incomplete_revision = revision
        self._last_revision_key = revision_key
        try:
            record = kv_pb2.KeyValue.FromString(value)
        except DecodeError as error:
            raise CorruptDatabaseError(f"a record of revision {revision} is invalid") from error
        record.DiscardUnknownFields()
        if (
            record.mod_revision != (0 if is_deletion else revision)
            or record.create_revision > record.mod_revision
            or record.ByteSize() != len(value)
        ):
            raise CorruptDatabaseError(f"a record of revision {revision} has an invalid field")
        if is_damaged(key := record.key, record.value):
            raise CorruptDatabaseError(f"checksum mismatch at {key!r}")
        if is_deletion:
            self._deletion_revisions[len(self._key_hashes)] = revision
            self._deleted_keys.append(key)
        else:
            self.last_writes[-1].values[key] = record.value
            if key == DELETED_RANGES_KEY:  # A transaction's writes follow its deletions.
                self._check_deleted_ranges(record.value, revision)
        self._key_hashes.append(xxhash.xxh3_64_intdigest(key))
        self._revisions.append(revision)

    def find_key_revisions(self, keys: Collection[bytes], revision: int) -> dict[bytes, int]:
        """Return the revision of each key's value as of `revision`, or 0 for a missing key."""
        revisions = dict.fromkeys(keys, 0)
        keys_by_hash = {xxhash.xxh3_64_intdigest(key): key for key in keys}
        for index, key_hash in enumerate(self._key_hashes):
            if key_hash in keys_by_hash and self._revisions[index] <= revision:
                is_deletion = index in self._deletion_revisions
                revisions[keys_by_hash[key_hash]] = 0 if is_deletion else self._revisions[index]
        return revisions

    def check_gaps(self, compacted_revision: int) -> None:
        """etcd numbers its records consecutively, and only a compaction removes any."""
        if self._last_incomplete_revision > compacted_revision:
            raise CorruptDatabaseError(f"revision {self._last_incomplete_revision} lacks a record")

    def _check_deleted_ranges(self, value: bytes, revision: int) -> None:
        if (content := get_content(DELETED_RANGES_KEY, value)) is None:
            raise CorruptDatabaseError(f"checksum mismatch at {DELETED_RANGES_KEY!r}")
        ranges = decode_deleted_ranges(content)
        for key in set(self._deleted_keys).difference(start for start, _ in ranges):
            if not any(start <= key < end for start, end in ranges):
                raise CorruptDatabaseError(
                    f"revision {revision} deletes {key!r} outside its ranges"
                )

    def check_deletions(self, compacted_revision: int) -> None:
        """A deletion up to `compacted_revision` may have lost the write that it follows."""
        is_present = {self._key_hashes[index]: False for index in self._deletion_revisions}
        for index, key_hash in enumerate(self._key_hashes):
            if key_hash in is_present:
                revision = self._deletion_revisions.get(index, 0)
                if revision > compacted_revision and not is_present[key_hash]:
                    raise CorruptDatabaseError(f"revision {revision} deletes a missing key")
                is_present[key_hash] = not revision
