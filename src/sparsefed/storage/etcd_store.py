"""The metadata store of a cluster of several nodes.

etcd's database file has no checksums, and each member evaluates reads and comparisons on its own
copy. A flipped bit can thus hide a key, expose an old revision or change a transaction's outcome
on one member. So every result needs two members, which any quorum has.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from aetcd.rpc import rpc_pb2

from sparsefed.storage.checksummed_store import ChecksummedStore
from sparsefed.storage.etcd_client import READ_TIMEOUT_SECONDS, Answer, EtcdClient
from sparsefed.storage.etcd_deletions import DELETED_RANGES_KEY, encode_deleted_ranges
from sparsefed.storage.etcd_watch import report_etcd_changes
from sparsefed.storage.metadata import (
    MAXIMUM_OPERATION_COUNT,
    ChangeHandler,
    Entry,
    FailoverError,
    KeyRange,
    MetadataUnavailableError,
    check_operation_count,
    check_transaction,
)

RANGE_TIMEOUT_SECONDS = 6.0

# The entries of each range of a request.
Ranges = list[list[Entry]]


class EtcdStore(ChecksummedStore):
    """A `MetadataStore` in etcd."""

    def __init__(self, client: EtcdClient) -> None:
        super().__init__(EtcdBackend(client), "the database of several etcd members")


class EtcdBackend:
    """A `MetadataStore` without checksums, whose every result two members agree on."""

    def __init__(self, client: EtcdClient) -> None:
        self._client = client

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        check_operation_count(len(keys))
        ranges = await self._read_ranges(_create_read_request(keys), READ_TIMEOUT_SECONDS)
        return [entries[0] if entries else None for entries in ranges]

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        key_range = rpc_pb2.RangeRequest(key=start.encode(), range_end=end.encode(), limit=limit)
        request = rpc_pb2.TxnRequest(success=[rpc_pb2.RequestOp(request_range=key_range)])
        return (await self._read_ranges(request, RANGE_TIMEOUT_SECONDS))[0]

    async def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[KeyRange] = (),
    ) -> int | None:
        check_transaction(comparisons, puts, delete_ranges)
        if delete_ranges and len(puts) + len(delete_ranges) < MAXIMUM_OPERATION_COUNT:
            puts = {DELETED_RANGES_KEY.decode(): encode_deleted_ranges(delete_ranges), **puts}
        request = _create_write_request(comparisons, puts, delete_ranges)
        answer = await self._client.write_member("Txn", request)
        revision: int = answer.response.header.revision
        has_succeeded: bool = answer.response.succeeded
        if has_succeeded and puts:
            # A transaction is atomic, so one of its keys shows that it was applied.
            key = next(reversed(list(puts)))
            expected = [[Entry(key, puts[key], revision)]]
            await self._confirm_answer(answer, _create_read_request([key]), expected.__eq__)
        else:

            def has_same_outcome(ranges: Ranges) -> bool:
                revisions = [entries[0].revision if entries else 0 for entries in ranges]
                return (revisions == list(comparisons.values())) == has_succeeded

            # The comparisons saw the state before the deletions.
            results = answer.response.responses
            has_deleted = any(result.response_delete_range.deleted for result in results)
            request = _create_read_request(comparisons)
            await self._confirm_answer(answer, request, has_same_outcome, revision - has_deleted)
        return revision if has_succeeded else None

    async def report_changes(
        self, key_ranges: Sequence[KeyRange], on_change: ChangeHandler
    ) -> None:
        await report_etcd_changes(self._client, key_ranges, on_change)

    async def close(self) -> None:
        await self._client.aclose()

    async def _read_ranges(self, request: Any, timeout_seconds: float) -> Ranges:
        try:
            return await self._read_from_two_members(request, timeout_seconds)
        except FailoverError:  # The client now tries the outvoted member last.
            return await self._read_from_two_members(request, timeout_seconds)
        except MetadataUnavailableError:
            if not (self._client.accepts_sole_voter and await self._client.has_sole_voter()):
                raise
            [answer] = await self._client.read_members("Txn", request, timeout_seconds)
            return _decode_ranges(answer)

    async def _read_from_two_members(self, request: Any, timeout_seconds: float) -> Ranges:
        answers = await self._client.read_members("Txn", request, timeout_seconds, member_count=2)
        older, newer = sorted(answers, key=lambda answer: answer.response.header.revision)
        ranges = _decode_ranges(newer)
        if older.response.responses == newer.response.responses or _decode_ranges(older) == ranges:
            self._client.record_revision(older.response.header.revision)
        else:  # Usually, a transaction was committed between the two reads.
            await self._confirm_answer(newer, request, ranges.__eq__, None, timeout_seconds)
        return ranges

    async def _confirm_answer(
        self,
        answer: Answer,
        request: Any,
        is_consistent: Callable[[Ranges], bool],
        revision: int | None = None,
        timeout_seconds: float = READ_TIMEOUT_SECONDS,
    ) -> None:
        """Find another member whose result of `request` satisfies `is_consistent`.

        It reads at `revision`, by default that of `answer`. Raise FailoverError if the others have
        a quorum and none of them agrees.
        """
        client, header = self._client, answer.response.header
        request = rpc_pb2.TxnRequest(success=request.success)
        for operation in request.success:
            operation.request_range.revision = revision or header.revision
        excluded = [answer.endpoint]
        try:
            while True:
                [witness] = await client.read_members("Txn", request, timeout_seconds, 1, excluded)
                if is_consistent(_decode_ranges(witness)):
                    break
                excluded.append(witness.endpoint)
        except MetadataUnavailableError as error:
            client.demote_endpoint(answer.endpoint)
            await client.probe_quorum()
            raise FailoverError(
                f"no other etcd member confirms the answer of {answer.endpoint.address}: {error}"
            ) from None
        for endpoint in excluded[1:]:
            client.demote_endpoint(endpoint)
        client.record_revision(min(header.revision, witness.response.header.revision))


def _create_read_request(keys: Iterable[str]) -> Any:
    request = rpc_pb2.TxnRequest()
    for key in keys:
        request.success.add().request_range.key = key.encode()
    return request


def _create_write_request(
    comparisons: Mapping[str, int], puts: Mapping[str, bytes], delete_ranges: Sequence[KeyRange]
) -> Any:
    request = rpc_pb2.TxnRequest()
    for key, revision in comparisons.items():
        request.compare.add(key=key.encode(), target=rpc_pb2.Compare.MOD, mod_revision=revision)
    for start, end in delete_ranges:
        deletion = request.success.add().request_delete_range
        deletion.key, deletion.range_end = start.encode(), end.encode()
    for key, value in puts.items():
        put = request.success.add().request_put
        put.key, put.value = key.encode(), value
    return request


def _decode_ranges(answer: Answer) -> Ranges:
    return [
        [
            Entry(item.key.decode(errors="replace"), item.value, item.mod_revision)
            for item in result.response_range.kvs
        ]
        for result in answer.response.responses
    ]
