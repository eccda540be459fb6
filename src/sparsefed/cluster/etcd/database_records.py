"""The records in etcd's database: one for each write or deletion of a key, ordered by revision."""

from array import array

import xxhash
from aetcd.rpc import kv_pb2
from google.protobuf.message import DecodeError

from sparsefed.storage.checksummed_store import get_content, is_damaged
from sparsefed.storage.etcd_deletions import DELETED_RANGES_KEY, decode_deleted_ranges


class CorruptDatabaseError(Exception):
    """The file's trees or records are inconsistent."""


class RecordChecker:
    """Checks one file's records.

    A deletion has no checksum. It must follow a write of its key, and lie in the ranges that its
    transaction has recorded, if any.
    """

    def __init__(self) -> None:
        self._last_revision_key = b""
        self._key_hashes = array("Q")
        self._deletion_revisions: dict[int, int] = {}
        """By index in `_key_hashes`."""
        self._deleted_keys: list[bytes] = []
        """Those of the last record's transaction."""

    def add_record(self, revision_key: bytes, value: bytes) -> None:
        """Check one of etcd's KeyValue messages, unless a later one has been added."""
        if revision_key <= self._last_revision_key:
            return
        if revision_key[:8] != self._last_revision_key[:8]:
            self._deleted_keys.clear()
        self._last_revision_key = revision_key
        revision, is_deletion = int.from_bytes(revision_key[:8], "big"), len(revision_key) > 17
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
        elif key == DELETED_RANGES_KEY:  # A transaction's writes follow its deletions.
            self._check_deleted_ranges(record.value, revision)
        self._key_hashes.append(xxhash.xxh3_64_intdigest(key))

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
