"""Compares one etcd member's keys, values and revisions with those of the other voters.

etcd sends a joining member the leader's database file as it is, so a learner is compared before
it gets a vote. Until then it refuses linearizable reads, so it cannot confirm a corrupt leader.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from itertools import pairwise
from typing import Any, NoReturn

import structlog
from aetcd.rpc import rpc_pb2

from sparsefed.storage.checksummed_store import get_content, is_damaged
from sparsefed.storage.etcd_client import (
    PROBE_REQUEST,
    READ_TIMEOUT_SECONDS,
    EtcdClient,
    EtcdEndpoint,
)
from sparsefed.storage.etcd_history import is_history_outvoted
from sparsefed.storage.etcd_store import RANGE_TIMEOUT_SECONDS, EtcdStore
from sparsefed.storage.metadata import (
    CorruptMetadataError,
    FailoverError,
    MetadataStore,
    MetadataUnavailableError,
)
from sparsefed.storage.scrubbing import repeat_check

# As a key, the lowest one. As the end of a range, no limit.
_UNBOUNDED = b"\0"
_CATCH_UP_POLL_SECONDS = 0.02
_PAGE_SIZE = 4096
# These spread a voter's first pass and its later ones, which would otherwise saturate every member.
_FIRST_DELAY_SECONDS_PER_KEY = 1e-4
_DELAY_SECONDS_PER_KEY = 1e-3

_logger = structlog.get_logger()

# Returns ascending keys at which the pages end.
KeySplitter = Callable[[MetadataStore], Awaitable[Sequence[str]]]
# A member's value and revision of one key, or None if it lacks the key.
Copy = tuple[bytes, int] | None


class _Role(Enum):
    LEARNER = auto()
    VOTER = auto()
    CRASHED_VOTER = auto()


class CorruptMemberError(Exception):
    """The member's database is wrong, and another member's is right."""


@dataclass(slots=True)
class VerificationProgress:
    """Valid for one database file in one run of etcd."""

    start_key: bytes = _UNBOUNDED
    """Every lower key has been compared, and none of them is disputed."""


async def verify_learner(
    client: EtcdClient, address: str, split_keys: KeySplitter, progress: VerificationProgress
) -> None:
    """Return if the learner at `address` has the same data as two or more voters.

    Raise CorruptMemberError if its data is wrong, or MetadataUnavailableError if that is unknown.
    A later call with the same `progress` resumes the comparison.
    """
    await _verify_member(client, address, split_keys, _Role.LEARNER, progress)


async def scrub_member(
    client: EtcdClient,
    address: str,
    split_keys: KeySplitter,
    has_crashed: bool = False,
    on_scrubbed: Callable[[], None] = lambda: None,
) -> NoReturn:
    """Check the member at `address` periodically, until CorruptMemberError is raised.

    `has_crashed` means that etcd has exited with an error on the same database.
    """
    role = _Role.CRASHED_VOTER if has_crashed else _Role.VOTER
    delay_seconds_per_key = _FIRST_DELAY_SECONDS_PER_KEY

    async def check_member() -> int:
        nonlocal delay_seconds_per_key
        key_count = await _verify_member(
            client, address, split_keys, role, VerificationProgress(), delay_seconds_per_key
        )
        delay_seconds_per_key = _DELAY_SECONDS_PER_KEY
        if key_count > _PAGE_SIZE:  # A smaller store is checked several times a minute.
            _logger.info("metadata_scrubbed", key_count=key_count)
        return key_count

    await repeat_check(check_member, on_scrubbed)


async def replace_leader(client: EtcdClient) -> None:
    """Make another voter the source of a learner's next copy, because the last one was unusable.

    The damage may be in a part of the leader's file that only a starting member reads.
    """
    with suppress(MetadataUnavailableError):
        probes = await _call_peers(client.list_endpoints(), PROBE_REQUEST, READ_TIMEOUT_SECONDS, 2)
        voter_ids = {probe.header.member_id for probe in probes.values()}
        for endpoint in probes:
            status = await _fetch_status(endpoint)
            if status.leader == status.header.member_id:
                request = rpc_pb2.MoveLeaderRequest(targetID=min(voter_ids - {status.leader}))
                await endpoint.call("MoveLeader", request, READ_TIMEOUT_SECONDS)
                return


async def _fetch_status(endpoint: EtcdEndpoint) -> Any:
    return await endpoint.call("Status", rpc_pb2.StatusRequest(), READ_TIMEOUT_SECONDS)


async def _verify_member(
    client: EtcdClient,
    address: str,
    split_keys: KeySplitter,
    role: _Role,
    progress: VerificationProgress,
    delay_seconds_per_key: float = 0.0,
) -> int:
    """Compare the keys from `progress.start_key` on, and return their number."""
    peer_count = 2 if role is _Role.LEARNER else 1
    endpoints = {endpoint.address: endpoint for endpoint in client.list_endpoints()}
    if (member := endpoints.pop(address, None)) is None:
        raise MetadataUnavailableError(f"etcd at {address} is not in the membership")
    peers: Iterable[EtcdEndpoint] = endpoints.values()
    start, ends, key_count = progress.start_key, deque([_UNBOUNDED]), 0
    with suppress(FailoverError, CorruptMetadataError):  # The comparison may find their cause.
        keys = map(str.encode, reversed(await split_keys(EtcdStore(client))))
        ends.extendleft(key for key in keys if key > start)
    disputed_keys: list[bytes] = []
    while ends:
        if not disputed_keys:
            progress.start_key = start
        # Each page has its own revision, because etcd compacts the old ones.
        probes = await _call_peers(peers, PROBE_REQUEST, READ_TIMEOUT_SECONDS, peer_count)
        request = rpc_pb2.RangeRequest(key=start, range_end=ends[0], limit=_PAGE_SIZE)
        request.revision = min(probe.header.revision for probe in probes.values())
        request.serializable = True  # A learner serves no other reads.
        await _check_progress(member, probes, request.revision)
        page = await member.call("Range", request, RANGE_TIMEOUT_SECONDS)
        peers = pages = await _call_peers(probes, request, RANGE_TIMEOUT_SECONDS, peer_count)
        if any(other.kvs != page.kvs for other in pages.values()):
            disputed_keys += await _resolve_differences(client, [page, *pages.values()], role)
        key_count += len(page.kvs)
        start = page.kvs[-1].key + b"\0" if page.more else ends.popleft()
        await asyncio.sleep(delay_seconds_per_key * len(page.kvs) if ends else 0)
    if disputed_keys:
        raise MetadataUnavailableError(f"the etcd members disagree on {disputed_keys[0]!r}")
    if role is not _Role.LEARNER:
        with suppress(MetadataUnavailableError):
            # This reads etcd's own tables too. A bad offset then stops this etcd, not every joiner.
            await member.call("Hash", rpc_pb2.HashRequest(), RANGE_TIMEOUT_SECONDS)
        if await is_history_outvoted([member, *peers], request.revision, key_count):
            raise CorruptMemberError(
                f"the history up to revision {request.revision} differs from the others'"
            )
    return key_count


async def _call_peers(
    peers: Iterable[EtcdEndpoint], request: Any, timeout_seconds: float, minimum_count: int
) -> dict[EtcdEndpoint, Any]:
    responses = {}

    async def call_peer(peer: EtcdEndpoint) -> None:
        with suppress(MetadataUnavailableError):
            responses[peer] = await peer.call("Range", request, timeout_seconds)

    await asyncio.gather(*map(call_peer, peers))
    if len(responses) < minimum_count:
        raise MetadataUnavailableError(f"fewer than {minimum_count} other etcd voters answer")
    return responses


async def _check_progress(
    member: EtcdEndpoint, peers: Iterable[EtcdEndpoint], revision: int
) -> None:
    """Wait until `member` has applied `revision`, which all `peers` have reached.

    A flipped counter can put it ahead of the cluster, or make it skip the entries of its log.
    """
    for _ in range(round(READ_TIMEOUT_SECONDS / _CATCH_UP_POLL_SECONDS)):
        if (own_revision := (await _fetch_status(member)).header.revision) >= revision:
            break
        await asyncio.sleep(_CATCH_UP_POLL_SECONDS)
    else:  # A member that is only slow answers this after it has caught up, or not at all.
        probe = await member.call("Range", PROBE_REQUEST, READ_TIMEOUT_SECONDS)
        own_revision = probe.header.revision
    if own_revision != revision:
        probes = await _call_peers(peers, PROBE_REQUEST, READ_TIMEOUT_SECONDS, 1)
        latest_revision = max(probe.header.revision for probe in probes.values())
        is_outvoted = len(probes) > 1 and not revision <= own_revision <= latest_revision
        # Each revision takes a log entry, so one peer is enough to refute a much higher one.
        if is_outvoted or own_revision > (await _fetch_status(next(iter(probes)))).raftIndex:
            raise CorruptMemberError(f"its revision is {own_revision}, not {latest_revision}")


async def _resolve_differences(
    client: EtcdClient, pages: Sequence[Any], role: _Role
) -> list[bytes]:
    """Raise CorruptMemberError if `pages[0]` is wrong. Return the keys that have no majority."""
    for first, second in pairwise(pages[0].kvs):
        if first.key >= second.key:  # A flipped key can equal another one.
            raise CorruptMemberError(f"{second.key!r} is out of order")
    members = [{item.key: (item.value, item.mod_revision) for item in page.kvs} for page in pages]
    # A missing or an extra key shifts the end of a page.
    last_keys = [page.kvs[-1].key for page in pages if page.more]
    disputed_keys = []
    for key in set().union(*members):
        copies = [member.get(key) for member in members]
        if len(set(copies)) == 1:
            continue
        plausible = _select_plausible(key, copies)
        if copies[0] not in plausible:
            if plausible:
                raise CorruptMemberError(f"checksum mismatch at {key!r}")
        elif all(key <= last_key for last_key in last_keys) and _is_tied(key, plausible, role):
            own_revision, *peer_revisions = (copy[1] if copy else 0 for copy in plausible)
            # A crash alone is no proof, but preferring the newer copy cannot lose a write.
            if role is _Role.CRASHED_VOTER and own_revision < max(peer_revisions, default=0):
                raise CorruptMemberError(f"{key!r} is missing or old after a crash")
            await _rewrite_equal_values(client, key, copies)
            disputed_keys.append(key)
    return disputed_keys


def _select_plausible(key: bytes, copies: Sequence[Copy]) -> list[Copy]:
    """Drop the copies that a checksum refutes. If one has a checksum, none can be in format 1."""
    intact = [copy for copy in copies if copy and get_content(key, copy[0]) is not None]
    return [
        copy
        for copy in copies
        if copy is None or (copy in intact if intact else not is_damaged(key, copy[0]))
    ]


def _is_tied(key: bytes, copies: Sequence[Copy], role: _Role) -> bool:
    """Return whether the peers leave `copies[0]` undecided. Raise if they outvote it."""
    own_copy, *peer_copies = copies
    votes = Counter(peer_copies)
    supporting_count = votes.pop(own_copy, 0)
    opposing_count = max(votes.values(), default=0)
    if opposing_count > supporting_count + 1:
        raise CorruptMemberError(f"{key!r} differs from the copy of {opposing_count} other members")
    # A learner's data is a copy of the leader's, so it is no independent evidence.
    return opposing_count >= supporting_count + (role is not _Role.LEARNER)


async def _rewrite_equal_values(client: EtcdClient, key: bytes, copies: Sequence[Copy]) -> None:
    """If only the revisions of `copies` differ, give all members the same new one."""
    values = {copy and copy[0] for copy in copies}
    if len(values) == 1:
        [value] = values
        request = rpc_pb2.TxnRequest()
        request.compare.add(key=key, target=rpc_pb2.Compare.VALUE, value=value)
        request.success.add(request_put=rpc_pb2.PutRequest(key=key, value=value))
        revision = (await client.write("Txn", request)).header.revision
        # The wrong record would otherwise stay in the history of a leader and of its copy.
        await client.write("Compact", rpc_pb2.CompactionRequest(revision=revision, physical=True))
