"""Tracks which etcd members may answer from an unverified copy of another member's database.

No response identifies a member's file, so its node is asked. That result stays valid for a while:
a member that has answered a linearizable request has the log of the current leader, and gets that
leader's file only after it has fallen 5,000 entries behind.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping
from enum import Enum, auto
from typing import Any, NamedTuple

from sparsefed.storage.metadata import MetadataUnavailableError

_VALID_REVISION_COUNT = 1000
# A transaction whose comparison fails takes an entry, but no revision.
_VALID_SECONDS = 15.0
_UNVERIFIED_RETRY_SECONDS = 5.0


class UnverifiedCopyError(MetadataUnavailableError):
    """Only members whose databases may be copies of one have confirmed a result."""


class Verification(Enum):
    """What a node reports about its member's current file."""

    VERIFIED = auto()
    UNVERIFIED = auto()


# Asks the node of the member at an address. Returns None without an answer.
VerificationQuery = Callable[[str], Awaitable[Verification | None]]
# The headers of responses that agree, by the address of their member.
Headers = Mapping[str, Any]


class _Query(NamedTuple):
    task: asyncio.Future[Verification | None]
    start_time: float
    header: Any
    """Of a response that the member sent before `start_time`."""

    def applies_to(
        self, header: Any, raft_term: int, retry_seconds: float = _UNVERIFIED_RETRY_SECONDS
    ) -> bool:
        is_unverified = self.task.done() and self.task.result() is not Verification.VERIFIED
        seconds = retry_seconds if is_unverified else _VALID_SECONDS
        return bool(
            header.member_id == self.header.member_id
            and raft_term <= self.header.raft_term
            and header.revision < self.header.revision + _VALID_REVISION_COUNT
            and time.monotonic() < self.start_time + seconds
        )


class CopyTracker:
    """Two members are independent witnesses if both have a verified file."""

    def __init__(self, query_node: VerificationQuery) -> None:
        self._query_node = query_node
        self._queries: dict[str, _Query] = {}

    def are_known_independent(self, headers: Headers) -> bool:
        """Like `are_independent`, but return False instead of asking a node."""
        raft_term = _get_raft_term(headers)
        return all(
            (query := self._queries.get(address))
            and query.applies_to(header, raft_term)
            and query.task.done()
            and query.task.result() is Verification.VERIFIED
            for address, header in headers.items()
        )

    async def are_independent(self, headers: Headers) -> bool:
        """Return whether at least two of the members have a verified file."""
        raft_term = _get_raft_term(headers)
        checks = [self._fetch_state(*item, raft_term) for item in headers.items()]
        return (await asyncio.gather(*checks)).count(Verification.VERIFIED) > 1

    async def check_witness_count(self, headers: Headers) -> None:
        """Raise UnverifiedCopyError unless two of the members have a verified file.

        No cached answer causes the error, because its node may have become ready since.
        """
        raft_term, witness_count = _get_raft_term(headers), 0
        tasks = [
            asyncio.create_task(self._fetch_state(*item, raft_term, retry_seconds=0))
            for item in headers.items()
        ]
        try:
            for state in asyncio.as_completed(tasks):
                witness_count += await state is Verification.VERIFIED
                if witness_count > 1:
                    return
        finally:
            for task in tasks:
                task.cancel()
        raise UnverifiedCopyError(
            f"no other etcd member confirms {' and '.join(headers)}, "
            "whose databases may be copies of one"
        )

    def close(self) -> None:
        for query in self._queries.values():
            query.task.cancel()
        self._queries.clear()

    async def _fetch_state(
        self,
        address: str,
        header: Any,
        raft_term: int,
        retry_seconds: float = _UNVERIFIED_RETRY_SECONDS,
    ) -> Verification | None:
        """Concurrent callers share one query."""
        call_time = time.monotonic()
        while True:
            query = self._queries.get(address)
            if query and (
                query.start_time >= call_time or query.applies_to(header, raft_term, retry_seconds)
            ):
                return await asyncio.shield(query.task)
            if query and not query.task.done():
                await asyncio.wait([query.task])
            else:
                task = asyncio.ensure_future(self._query_node(address))
                self._queries[address] = _Query(task, time.monotonic(), header)


def _get_raft_term(headers: Headers) -> int:
    """A member reports the term of its last applied entry, which a copy does not change."""
    return max(int(header.raft_term) for header in headers.values())
