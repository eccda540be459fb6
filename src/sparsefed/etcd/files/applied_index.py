"""Checks a stopped member's applied index, which has no checksum, against its log.

etcd applies the entries after that index at its start. With a wrong one it skips or repeats writes,
and no comparison of two databases can tell which of them has done so.
"""

from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from aetcd.rpc import rpc_pb2

from sparsefed.etcd.files.database_file import (
    read_applied_index,
    read_compacted_revision,
    search_bucket,
)
from sparsefed.etcd.files.database_records import (
    CorruptDatabaseError,
    RecordChecker,
    RevisionWrites,
)
from sparsefed.etcd.files.log import read_last_requests

# Fields of etcd's InternalRaftRequest.
_PUT_FIELD, _TRANSACTION_FIELD, _ALARM_FIELD = 4, 6, 10
# etcd saves the applied index at each snapshot, which it takes every 1,000 entries.
_CHECKED_ENTRY_COUNT = 2000
# An empty bucket has only a bucket header and a page header.
_ACTIVE_ALARM_PATTERN = rb"alarm.{32}(.)"


def check_applied_index(data_directory: Path, records: RecordChecker) -> None:
    """Raise CorruptDatabaseError if the last revision of `records` contradicts the applied index.

    Without the necessary log entries or revisions, the index is accepted.
    """
    requests = read_last_requests(data_directory, _CHECKED_ENTRY_COUNT)
    applied_index = read_applied_index(data_directory)
    if (
        requests.keys().isdisjoint({applied_index, applied_index + 1})
        or len(records.last_writes) < 2
    ):
        return
    previous, last = records.last_writes
    if (
        not last.values
        or read_compacted_revision(data_directory) >= previous.revision
        or _has_alarm(data_directory, requests)
    ):
        return
    indices = _find_source_indices(requests, last, records)
    source_index = max((index for index in indices if index <= applied_index), default=0)
    if indices and not source_index:
        # Without its predecessor, the entry may be a retry of one from before the log's start.
        previous_indices = _find_source_indices(requests, previous, records)
        if previous_indices and previous_indices[0] < indices[0]:
            raise CorruptDatabaseError(
                f"the database has the write of entry {indices[0]}, "
                f"after its applied index {applied_index}"
            )
    later_indices = (index for index in requests if source_index < index <= applied_index)
    transactions = _decode_writing_transactions(requests, later_indices)
    if skipped_indices := _list_successful_indices(transactions, last.revision, records):
        raise CorruptDatabaseError(
            f"the database lacks the write of entry {skipped_indices[0]}, "
            f"although its applied index is {applied_index}"
        )


def _has_alarm(data_directory: Path, requests: Mapping[int, Mapping[int, Any]]) -> bool:
    """During an alarm, etcd refuses transactions whose comparisons hold."""
    return bool(search_bucket(data_directory, b"alarm", _ACTIVE_ALARM_PATTERN)) or any(
        rpc_pb2.AlarmRequest.FromString(request[_ALARM_FIELD]).action != rpc_pb2.AlarmRequest.GET
        for request in requests.values()
        if _ALARM_FIELD in request
    )


def _find_source_indices(
    requests: Mapping[int, Mapping[int, Any]], writes: RevisionWrites, records: RecordChecker
) -> list[int]:
    """Return the ascending indices of all entries that can have created `writes`."""
    if not writes.values:
        return []
    value = max(writes.values.values(), key=len)
    indices = (  # Much faster than decoding every entry.
        index
        for index, request in requests.items()
        if value in request.get(_TRANSACTION_FIELD, request.get(_PUT_FIELD, b""))
    )
    transactions = {
        index: transaction
        for index, transaction in _decode_writing_transactions(requests, indices).items()
        if _get_puts(transaction) == writes.values
    }
    # `records` has no old values, so a comparison of one may have held.
    return _list_successful_indices(transactions, writes.revision - 1, records, default=True)


def _decode_writing_transactions(
    requests: Mapping[int, Mapping[int, Any]], indices: Iterable[int]
) -> dict[int, Any]:
    transactions = {}
    for index in indices:
        transaction = rpc_pb2.TxnRequest.FromString(requests[index].get(_TRANSACTION_FIELD, b""))
        if put := requests[index].get(_PUT_FIELD):
            transaction.success.add().request_put.ParseFromString(put)
        if any(operation.HasField("request_put") for operation in transaction.success):
            transactions[index] = transaction
    return transactions


def _get_puts(transaction: Any) -> dict[bytes, bytes]:
    puts = (item.request_put for item in transaction.success if item.HasField("request_put"))
    return {put.key: put.value for put in puts}


def _list_successful_indices(
    transactions: Mapping[int, Any], revision: int, records: RecordChecker, default: bool = False
) -> list[int]:
    """Return the indices of the `transactions` whose comparisons hold at `revision`.

    `default` is the result of any comparison other than the equality of a key's revision.
    """
    keys = {item.key for transaction in transactions.values() for item in transaction.compare}
    revisions = records.find_key_revisions(keys, revision)

    def evaluate_comparison(item: Any) -> bool:
        is_known = (item.target, item.result) == (rpc_pb2.Compare.MOD, rpc_pb2.Compare.EQUAL)
        return bool(item.mod_revision == revisions[item.key]) if is_known else default

    return [
        index
        for index, transaction in transactions.items()
        if all(map(evaluate_comparison, transaction.compare))
    ]
