"""Checks a stopped member's scheduled and finished compaction revisions, which have no checksum.

At its start, etcd raises its revision to them, so a wrong one renumbers all later writes.
"""

from pathlib import Path

from aetcd.rpc import rpc_pb2

from sparsefed.etcd.files.database_file import (
    read_compacted_revision,
    read_finished_compaction_revision,
)
from sparsefed.etcd.files.database_records import CorruptDatabaseError, RecordChecker
from sparsefed.etcd.files.log import read_last_requests

# A field of etcd's InternalRaftRequest.
_COMPACTION_FIELD = 7
_SEARCHED_ENTRY_COUNT = 2000


def check_compaction_revisions(data_directory: Path, records: RecordChecker) -> None:
    """Raise CorruptDatabaseError if a compaction revision is higher than etcd can have written."""
    finished_revision = read_finished_compaction_revision(data_directory)
    scheduled_revision = read_compacted_revision(data_directory)
    if finished_revision > scheduled_revision:
        raise CorruptDatabaseError(
            f"the finished compaction revision {finished_revision} "
            f"exceeds the scheduled one, {scheduled_revision}"
        )
    if not records.last_writes:  # The records of a bucket below a quarter of a page are not read.
        return
    last_revision = records.last_writes[-1].revision
    # A compaction removes the last revision if that has only deletions. The finished revision then
    # confirms the scheduled one, or the log does, if etcd stopped just before it saved that.
    if scheduled_revision > max(last_revision, finished_revision) and (
        scheduled_revision not in _read_requested_revisions(data_directory)
    ):
        raise CorruptDatabaseError(
            f"the scheduled compaction revision {scheduled_revision} "
            f"exceeds the last revision, {last_revision}"
        )


def _read_requested_revisions(data_directory: Path) -> set[int]:
    return {
        rpc_pb2.CompactionRequest.FromString(request[_COMPACTION_FIELD]).revision
        for request in read_last_requests(data_directory, _SEARCHED_ENTRY_COUNT).values()
        if _COMPACTION_FIELD in request
    }
