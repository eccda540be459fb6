"""The metadata store of a cluster of several nodes.

etcd's database file has no checksums, and each member evaluates reads and comparisons on its own
copy. A flipped bit can thus hide a key, expose an old revision or change a transaction's outcome
on one member. So every result needs two members, which any quorum has. Unless both are known to
have verified files, one may have a copy of the other's, so all other voters must agree too.
"""

import asyncio
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from aetcd.rpc import rpc_pb2

from sparsefed.storage.checksummed_store import ChecksummedStore, add_checksums
from sparsefed.storage.etcd_client import PROBE_REQUEST, READ_TIMEOUT_SECONDS, Answer, EtcdClient
from sparsefed.storage.etcd_copies import Headers
from sparsefed.storage.etcd_deletions import DELETED_RANGES_KEY, encode_deleted_ranges
from sparsefed.storage.etcd_watch import report_etcd_changes
from sparsefed.storage.hedging import collect_results, discard_outcome
from sparsefed.storage.metadata import (
    ChangeHandler,
    Entry,
    FailoverError,
    KeyRange,
    MetadataStore,
    MetadataUnavailableError,
    RangeRequest,
    check_operation_count,
    check_transaction,
)

RANGE_TIMEOUT_SECONDS = 6.0
# Of a read's timeout. The wait for a third voter that has just failed must not end the lease.
_THIRD_VOTER_TIMEOUT_SHARE = 0.5
_CONFIRMATION_HEDGE_SECONDS = 0.05

# The entries of each range of a request.
Ranges = list[list[Entry]]


class _UnconfirmedError(Exception):
    """A member's serializable read has not confirmed a transaction."""


class EtcdStore(ChecksummedStore):
    """A `MetadataStore` in etcd."""

    def __init__(self, client: EtcdClient, accepts_copies: bool = False) -> None:
        """With `accepts_copies`, an unverified copy is a witness unless a voter contradicts it.

        That is only for the steps that lead to the copy's verification.
        """
        backend = EtcdBackend(client, accepts_copies)
        super().__init__(backend, "the database of several etcd members")

    async def read_with_range(
        self, keys: Sequence[str], request: RangeRequest
    ) -> tuple[list[Entry | None], list[Entry] | None]:
        async with self._use_backend() as backend:
            entries, in_range = await backend.read_with_range(keys, request)
            verified = [entry and self._verify_entry(entry) for entry in entries]
            return verified, in_range and list(map(self._verify_entry, in_range))

    async def transact_with_range(
        self, comparisons: Mapping[str, int], puts: Mapping[str, bytes], request: RangeRequest
    ) -> tuple[int | None, list[Entry] | None]:
        async with self._use_backend() as backend:
            values = add_checksums(puts)
            revision, in_range = await backend.transact_with_range(comparisons, values, request)
            return revision, in_range and list(map(self._verify_entry, in_range))


class EtcdBackend(MetadataStore):
    """A `MetadataStore` without checksums, whose every result two members agree on."""

    def __init__(self, client: EtcdClient, accepts_copies: bool = False) -> None:
        self._client = client
        self._accepts_copies = accepts_copies

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        check_operation_count(len(keys))
        ranges = await self._read_ranges(_create_read_request(keys), READ_TIMEOUT_SECONDS)
        return [entries[0] if entries else None for entries in ranges]

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        request = _add_range(rpc_pb2.TxnRequest(), RangeRequest(start, end, limit))
        return (await self._read_ranges(request, RANGE_TIMEOUT_SECONDS))[0]

    async def read_with_range(
        self, keys: Sequence[str], request: RangeRequest
    ) -> tuple[list[Entry | None], list[Entry] | None]:
        check_operation_count(len(keys))
        combined = _add_range(_create_read_request(keys), request)
        *ranges, in_range = await self._read_ranges(combined, READ_TIMEOUT_SECONDS)
        return [entries[0] if entries else None for entries in ranges], in_range

    async def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[KeyRange] = (),
    ) -> int | None:
        check_transaction(comparisons, puts, delete_ranges)
        if delete_ranges:
            puts = {DELETED_RANGES_KEY.decode(): encode_deleted_ranges(delete_ranges), **puts}
        request = _create_write_request(comparisons, puts, delete_ranges)
        answer = await self._client.write_member("Txn", request)
        return await self._confirm_write(answer, comparisons, puts)

    async def transact_with_range(
        self, comparisons: Mapping[str, int], puts: Mapping[str, bytes], request: RangeRequest
    ) -> tuple[int | None, list[Entry] | None]:
        check_transaction(comparisons, puts, ())
        combined = _add_range(_create_write_request(comparisons, puts, ()), request)
        answer = await self._client.write_member("Txn", combined)
        if answer.response.succeeded:
            revision, entries = answer.response.header.revision, _decode_ranges(answer)[-1]
            # If the range has a written key, it also shows that the transaction was applied.
            if any(item.revision == revision and item.key in puts for item in entries):
                range_request = _add_range(rpc_pb2.TxnRequest(), request)
                await self._confirm_new_revision(answer, range_request, [entries])
                return revision, entries
        return await self._confirm_write(answer, comparisons, puts), None

    async def _confirm_write(
        self, answer: Answer, comparisons: Mapping[str, int], puts: Mapping[str, bytes]
    ) -> int | None:
        revision: int = answer.response.header.revision
        has_succeeded: bool = answer.response.succeeded
        if has_succeeded and puts:
            # A transaction is atomic, so one of its keys shows that it was applied.
            key = next(reversed(list(puts)))
            expected = [[Entry(key, puts[key], revision)]]
            await self._confirm_new_revision(answer, _create_read_request([key]), expected)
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

    async def _confirm_new_revision(self, answer: Answer, request: Any, expected: Ranges) -> None:
        """Like `_confirm_answer`, for the revision that the transaction of `answer` has created.

        A member that has this revision is current, so it can answer without the round trips to a
        quorum that a linearizable read costs. Every other case takes the general path.
        """
        client, revision = self._client, answer.response.header.revision

        async def confirm_without_quorum() -> None:
            local_request = _set_read_revision(request, revision, is_serializable=True)
            endpoint = next((x for x in client.list_endpoints() if x != answer.endpoint), None)
            if endpoint is None:
                raise _UnconfirmedError
            try:
                response = await endpoint.call("Txn", local_request, READ_TIMEOUT_SECONDS)
            except MetadataUnavailableError:  # Usually, it has not applied `revision` yet.
                raise _UnconfirmedError from None
            witness = Answer(endpoint, response)
            is_independent = client.copies.are_known_independent(_get_headers([answer, witness]))
            if not is_independent or _decode_ranges(witness) != expected:
                raise _UnconfirmedError
            client.record_revision(revision)

        def start_attempts() -> Iterator[asyncio.Task[None]]:
            yield asyncio.create_task(confirm_without_quorum())
            yield asyncio.create_task(self._confirm_answer(answer, request, expected.__eq__))

        await collect_results(start_attempts(), _UnconfirmedError, _CONFIRMATION_HEDGE_SECONDS)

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
            await self._check_witnesses(
                [newer, older], request, ranges.__eq__, None, timeout_seconds
            )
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
        request = _set_read_revision(request, revision or header.revision)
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
            cause = f"{excluded[1].address} contradicts it" if len(excluded) > 1 else error
            raise FailoverError(
                f"no other etcd member confirms the answer of {answer.endpoint.address}: {cause}"
            ) from None
        for endpoint in excluded[1:]:
            client.demote_endpoint(endpoint)
        await self._check_witnesses(
            [answer, witness], request, is_consistent, revision, timeout_seconds
        )
        client.record_revision(min(header.revision, witness.response.header.revision))

    async def _check_witnesses(
        self,
        answers: Sequence[Answer],
        request: Any,
        is_consistent: Callable[[Ranges], bool],
        revision: int | None,
        timeout_seconds: float,
    ) -> None:
        """Raise FailoverError if `answers` may have one source, and another voter contradicts them.

        Raise UnverifiedCopyError if one is silent instead.
        The other arguments are those of `_confirm_answer` for the first of `answers`.
        """
        copies, headers = self._client.copies, _get_headers(answers)
        if copies.are_known_independent(headers):
            return
        request = _set_read_revision(request, revision or answers[0].response.header.revision)
        # Either result suffices, so one silent node or member delays no read.
        independence = asyncio.create_task(copies.are_independent(headers))
        comparison = asyncio.create_task(
            self._compare_other_voters(answers, request, is_consistent, timeout_seconds)
        )
        try:
            await asyncio.wait([independence, comparison], return_when=asyncio.FIRST_COMPLETED)
            if not (independence.done() and independence.result()):
                await comparison
        finally:
            for task in (independence, comparison):
                task.add_done_callback(discard_outcome)
                task.cancel()

    async def _compare_other_voters(
        self,
        answers: Sequence[Answer],
        request: Any,
        is_consistent: Callable[[Ranges], bool],
        timeout_seconds: float,
    ) -> None:
        client, endpoints = self._client, [answer.endpoint for answer in answers]
        seconds = _THIRD_VOTER_TIMEOUT_SHARE * timeout_seconds
        others = await client.read_live_members("Txn", request, seconds, endpoints)
        supporters = [
            other for other in others if other.response and is_consistent(_decode_ranges(other))
        ]
        # A file that has skipped a write can be right at its own revision, which stays behind.
        revision = max(answer.response.header.revision for answer in answers)
        if any(other.response.header.revision > revision for other in supporters):
            excluded = set(client.list_endpoints()).difference(endpoints)
            [probe] = await client.read_members("Range", PROBE_REQUEST, excluded=excluded)
            revision = probe.response.header.revision
            supporters = [item for item in supporters if item.response.header.revision <= revision]
        headers = _get_headers([*answers, *supporters])
        if len(supporters) < len(others) and not await client.copies.are_independent(headers):
            for answer in (*answers, *supporters):
                client.demote_endpoint(answer.endpoint)
            raise FailoverError(
                f"another etcd member contradicts {' and '.join(headers)}, "
                "whose databases may be copies of one"
            )
        if len(headers) < len(client.list_endpoints()) and not self._accepts_copies:
            await client.copies.check_witness_count(headers)


def _get_headers(answers: Iterable[Answer]) -> Headers:
    return {answer.endpoint.address: answer.response.header for answer in answers}


def _set_read_revision(request: Any, revision: int, is_serializable: bool = False) -> Any:
    """Return a copy of `request` that reads at `revision`."""
    request = rpc_pb2.TxnRequest(success=request.success)
    for operation in request.success:
        operation.request_range.revision = revision
        operation.request_range.serializable = is_serializable
    return request


def _create_read_request(keys: Iterable[str]) -> Any:
    request = rpc_pb2.TxnRequest()
    for key in keys:
        request.success.add().request_range.key = key.encode()
    return request


def _add_range(transaction: Any, request: RangeRequest) -> Any:
    operation = transaction.success.add().request_range
    operation.key, operation.range_end = request.start.encode(), request.end.encode()
    operation.limit = request.limit
    return transaction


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
