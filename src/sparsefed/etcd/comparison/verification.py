"""Compares one etcd member's keys, values and revisions with those of the other voters.

etcd sends a joining member the leader's database file as it is, so a learner is compared before
it gets a vote. Until then it refuses linearizable reads, so it cannot confirm a corrupt leader.
A voter that lags behind the leader's log gets that file too. Until such a copy has been verified,
it and its source count as one witness. In a tie, a verified file is discarded only if its history
proves the damage: a member that is behind may have refused a write that the others wrongly applied.
A disputed key is never written again, because its revision can be its position in the record log.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from itertools import pairwise
from typing import Any, NoReturn, Protocol

import structlog
from aetcd.rpc import rpc_pb2

from sparsefed.etcd.comparison.disputes import (
    Copy,
    Dispute,
    has_incomplete_revision,
    has_only_lost_records,
    has_skipped_revisions,
    has_skipped_writes,
)
from sparsefed.etcd.comparison.old_revisions import is_history_outvoted
from sparsefed.storage.checksummed_store import get_content, is_damaged
from sparsefed.storage.etcd_client import (
    PROBE_REQUEST,
    READ_TIMEOUT_SECONDS,
    EtcdClient,
    EtcdEndpoint,
)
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
_CATCH_UP_POLL_COUNT = round(READ_TIMEOUT_SECONDS / _CATCH_UP_POLL_SECONDS)
_PAGE_SIZE = 4096
# These spread a voter's first pass and its later ones, which would otherwise saturate every member.
_FIRST_DELAY_SECONDS_PER_KEY = 1e-4
_DELAY_SECONDS_PER_KEY = 1e-3

_logger = structlog.get_logger()

# Returns ascending keys at which the pages end.
KeySplitter = Callable[[MetadataStore], Awaitable[Sequence[str]]]


class _Role(Enum):
    LEARNER = auto()
    VOTER = auto()
    CRASHED_VOTER = auto()


class CorruptMemberError(Exception):
    """The member's database is wrong, and another member's is right."""


class Witnesses(Protocol):
    """What the members' nodes know about their database files. An address is that of a member."""

    async def list_verified_addresses(self) -> Collection[str]:
        """Return the members whose current file is known not to be an unverified copy."""

    async def check_database(self, address: str) -> bool:
        """Return True if the member's node checks its file now, and finds no damage."""


@dataclass(slots=True)
class VerificationProgress:
    """Valid for one database file in one run of etcd."""

    start_key: bytes = _UNBOUNDED
    """Every lower key has been compared, and none of them is disputed."""
    agreeing_addresses: set[str] | None = None
    """The members that had the same data on every compared page."""


async def verify_learner(
    client: EtcdClient,
    address: str,
    split_keys: KeySplitter,
    progress: VerificationProgress,
    witnesses: Witnesses,
    has_vote: bool = False,
) -> None:
    """Return if the learner at `address` has the same data as two voters, or as the only one.

    Raise CorruptMemberError if its data is wrong, or MetadataUnavailableError if that is unknown.
    A later call with the same `progress` resumes the comparison. `has_vote` is for a member that a
    cold start has started empty, whose source may be the only other voter.
    """
    role = _Role.VOTER if has_vote else _Role.LEARNER
    await _Verification(client, address, witnesses, role).compare_keys(split_keys, progress)


async def scrub_member(
    client: EtcdClient,
    address: str,
    split_keys: KeySplitter,
    witnesses: Witnesses,
    has_crashed: bool = False,
    on_scrubbed: Callable[[VerificationProgress], Awaitable[None]] | None = None,
) -> NoReturn:
    """Check the member at `address` periodically, until CorruptMemberError is raised.

    `has_crashed` means that etcd has exited with an error on the same database.
    """
    role = _Role.CRASHED_VOTER if has_crashed else _Role.VOTER
    delay_seconds_per_key = _FIRST_DELAY_SECONDS_PER_KEY

    async def check_member() -> int:
        nonlocal delay_seconds_per_key
        verification = _Verification(client, address, witnesses, role)
        progress = VerificationProgress()
        key_count = await verification.compare_keys(split_keys, progress, delay_seconds_per_key)
        delay_seconds_per_key = _DELAY_SECONDS_PER_KEY
        if key_count > _PAGE_SIZE:  # A smaller store is checked several times a minute.
            _logger.info("metadata_scrubbed", key_count=key_count)
        if on_scrubbed:
            await on_scrubbed(progress)
        return key_count

    await repeat_check(check_member, lambda: None)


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


async def _fetch_learner_revision(learner: EtcdEndpoint, peer: EtcdEndpoint) -> int:
    """Replace a linearizable read, which `learner` refuses: wait for the commit index of `peer`."""
    commit_index = (await _fetch_status(peer)).raftIndex
    for _ in range(_CATCH_UP_POLL_COUNT):
        if (await _fetch_status(learner)).raftAppliedIndex >= commit_index:
            # etcd reads a status's revision before its index.
            return int((await _fetch_status(learner)).header.revision)
        await asyncio.sleep(_CATCH_UP_POLL_SECONDS)
    raise MetadataUnavailableError(
        f"etcd at {learner.address} has not applied entry {commit_index}"
    )


class _Verification:
    """One pass over the keys of the member at `address`."""

    def __init__(self, client: EtcdClient, address: str, witnesses: Witnesses, role: _Role) -> None:
        endpoints = {endpoint.address: endpoint for endpoint in client.list_endpoints()}
        if (member := endpoints.pop(address, None)) is None:
            raise MetadataUnavailableError(f"etcd at {address} is not in the membership")
        self._client = client
        self._member = member
        self._peers: Collection[EtcdEndpoint] = endpoints.values()
        self._witnesses = witnesses
        self._role = role
        self._disputes: list[Dispute] = []
        self._has_revision_tie = False

    async def compare_keys(
        self,
        split_keys: KeySplitter,
        progress: VerificationProgress,
        delay_seconds_per_key: float = 0.0,
    ) -> int:
        """Compare the keys from `progress.start_key` on, and return their number."""
        has_two_peers = self._role is _Role.LEARNER and not await self._client.has_sole_voter()
        member, peer_count = self._member, 2 if has_two_peers else 1
        start, ends, key_count = progress.start_key, deque([_UNBOUNDED]), 0
        # The comparison may find the cause of these errors.
        with suppress(FailoverError, CorruptMetadataError):
            store = EtcdStore(self._client, accepts_copies=True)
            keys = map(str.encode, reversed(await split_keys(store)))
            ends.extendleft(key for key in keys if key > start)
        while ends:
            if not self._disputes:
                progress.start_key = start
            # Each page has its own revision, because etcd compacts the old ones.
            probes = await _call_peers(self._peers, PROBE_REQUEST, READ_TIMEOUT_SECONDS, peer_count)
            request = rpc_pb2.RangeRequest(key=start, range_end=ends[0], limit=_PAGE_SIZE)
            request.serializable = True  # A learner serves no other reads.
            revisions = {peer: probe.header.revision for peer, probe in probes.items()}
            request.revision = await self._check_progress(revisions)
            try:
                page = await member.call("Range", request, RANGE_TIMEOUT_SECONDS)
                pages = await _call_peers(probes, request, RANGE_TIMEOUT_SECONDS, peer_count)
            except MetadataUnavailableError:
                # The members that are ahead may have compacted every common revision.
                if not self._has_revision_tie:
                    raise
                self._disputes.clear()  # Those of only some pages must not decide the tie.
                break
            self._peers = pages.keys()
            addresses = {peer.address for peer, other in pages.items() if other.kvs == page.kvs}
            if len(addresses) < len(pages):
                await self._resolve_differences({member: page, **pages})
            if progress.agreeing_addresses is not None:
                addresses &= progress.agreeing_addresses
            progress.agreeing_addresses = addresses
            key_count += len(page.kvs)
            start = page.kvs[-1].key + b"\0" if page.more else ends.popleft()
            await asyncio.sleep(delay_seconds_per_key * len(page.kvs) if ends else 0)
        if self._disputes or self._has_revision_tie:
            await self._resolve_disputes(request.revision)
        if self._role is not _Role.LEARNER:
            await self._compare_history(request.revision, key_count)
        return key_count

    async def _compare_history(self, revision: int, key_count: int) -> None:
        with suppress(MetadataUnavailableError):
            # This reads etcd's own tables too. A bad offset then stops this etcd, not every joiner.
            await self._member.call("Hash", rpc_pb2.HashRequest(), RANGE_TIMEOUT_SECONDS)
        if not await is_history_outvoted([self._member, *self._peers], revision, key_count):
            return
        addresses = await self._witnesses.list_verified_addresses()
        peers = [peer for peer in self._peers if peer.address in addresses]
        if await is_history_outvoted([self._member, *peers], revision, key_count):
            raise CorruptMemberError(
                f"the history up to revision {revision} differs from the others'"
            )

    async def _check_progress(self, revisions: Mapping[EtcdEndpoint, int]) -> int:
        """Wait until the member has applied the `revisions` that its peers have reached.

        A flipped counter can put it ahead of the cluster, or make it skip the entries of its log.
        Return the highest revision that all of them have, so that an extra write is compared too.
        """
        member, highest_revision = self._member, max(revisions.values())
        for _ in range(_CATCH_UP_POLL_COUNT):
            if (own_revision := (await _fetch_status(member)).header.revision) >= highest_revision:
                break
            await asyncio.sleep(_CATCH_UP_POLL_SECONDS)
        else:  # A member that is only slow answers this after it has caught up, or not at all.
            if self._role is not _Role.LEARNER:
                probe = await member.call("Range", PROBE_REQUEST, READ_TIMEOUT_SECONDS)
                own_revision = probe.header.revision
            elif own_revision < min(revisions.values()):
                peer = max(revisions, key=revisions.__getitem__)
                own_revision = await _fetch_learner_revision(member, peer)
        differing_peers = [peer for peer, revision in revisions.items() if revision > own_revision]
        is_behind = bool(differing_peers)
        if own_revision > highest_revision:
            probes = await _call_peers(revisions, PROBE_REQUEST, READ_TIMEOUT_SECONDS, 1)
            revisions = {peer: probe.header.revision for peer, probe in probes.items()}
            differing_peers = [
                peer for peer, revision in revisions.items() if revision < own_revision
            ]
        common_revision: int = min(own_revision, *revisions.values())
        if not differing_peers:
            return common_revision
        addresses = await self._witnesses.list_verified_addresses()
        agreeing_members = [member, *(revisions.keys() - differing_peers)]
        margin = _count_witnesses(differing_peers, addresses) - _count_witnesses(
            agreeing_members, addresses
        )
        is_refuted = False
        # Each revision takes a log entry, so one peer is enough to refute a much higher one.
        if margin == 0 and not is_behind:
            is_refuted = own_revision > (await _fetch_status(differing_peers[0])).raftIndex
        if margin == 0 and not is_refuted and self._is_replaceable(agreeing_members, addresses):
            is_refuted = (
                is_behind
                or await has_skipped_revisions(member, range(common_revision, own_revision + 1))
            ) and await self._check_databases(differing_peers)
        if margin > 0 or is_refuted:
            raise CorruptMemberError(
                f"its revision is {own_revision}, not {revisions[differing_peers[0]]}"
            )
        self._has_revision_tie |= margin == 0
        return common_revision

    def _is_replaceable(
        self, agreeing_members: Iterable[EtcdEndpoint], verified_addresses: Collection[str]
    ) -> bool:
        """Return True for a learner, after a crash, or for a copy that no verified file backs."""
        return self._role is not _Role.VOTER or all(
            endpoint.address not in verified_addresses for endpoint in agreeing_members
        )

    async def _resolve_differences(self, pages: Mapping[EtcdEndpoint, Any]) -> None:
        """Raise CorruptMemberError if the member's page is wrong. Keep the undecided keys."""
        for first, second in pairwise(pages[self._member].kvs):
            if first.key >= second.key:  # A flipped key can equal another one.
                raise CorruptMemberError(f"{second.key!r} is out of order")
        # Requested after the pages, so that it covers a file that arrived while they were read.
        addresses = await self._witnesses.list_verified_addresses()
        contents = {
            endpoint: {item.key: (item.value, item.mod_revision) for item in page.kvs}
            for endpoint, page in pages.items()
        }
        # A missing or an extra key shifts the end of a page.
        last_keys = [page.kvs[-1].key for page in pages.values() if page.more]
        for key in set().union(*contents.values()):
            copies = {endpoint: content.get(key) for endpoint, content in contents.items()}
            if len(set(copies.values())) == 1:
                continue
            plausible = _select_plausible(key, copies)
            if self._member not in plausible:
                if plausible:
                    raise CorruptMemberError(f"checksum mismatch at {key!r}")
            elif all(key <= last_key for last_key in last_keys) and (
                dispute := self._find_dispute(key, plausible, addresses)
            ):
                own_revision, other_revision = dispute.revisions
                # A crash alone is no proof, but preferring the newer copy cannot lose a write.
                if self._role is _Role.CRASHED_VOTER and own_revision < other_revision:
                    raise CorruptMemberError(f"{key!r} is missing or old after a crash")
                self._disputes.append(dispute)

    def _find_dispute(
        self, key: bytes, copies: Mapping[EtcdEndpoint, Copy], verified_addresses: Collection[str]
    ) -> Dispute | None:
        """Return None if the member's copy has the most witnesses. Raise if another one has."""
        holders: dict[Copy, list[EtcdEndpoint]] = {}
        for endpoint, copy in copies.items():
            holders.setdefault(copy, []).append(endpoint)
        own_holders = holders.pop(own_copy := copies[self._member])
        if not holders:
            return None
        counts = {key: _count_witnesses(item, verified_addresses) for key, item in holders.items()}
        other_copy = max(counts, key=counts.__getitem__)
        margin = counts[other_copy] - _count_witnesses(own_holders, verified_addresses)
        # A learner that differs from every voter does not even have its source's data.
        if margin > 0 or (self._role is _Role.LEARNER and len(own_holders) == 1 < len(copies) - 1):
            count = len(holders[other_copy])
            raise CorruptMemberError(f"{key!r} differs from the copy of {count} other members")
        if margin < 0:
            return None
        is_replaceable = self._is_replaceable(own_holders, verified_addresses)
        return Dispute(key, own_copy, other_copy, holders[other_copy][0], is_replaceable)

    async def _resolve_disputes(self, revision: int) -> NoReturn:
        """Raise CorruptMemberError if the member has lost records that intact files have."""
        differing_peers = {dispute.other_member for dispute in self._disputes}
        # Each check also starts the repair of a member that fails it.
        is_intact, are_others_intact = await asyncio.gather(
            self._check_databases([self._member]), self._check_databases(differing_peers)
        )
        subject = repr(self._disputes[0].key) if self._disputes else "the revision"
        if is_intact and are_others_intact:
            if self._disputes and await self._has_lost_records(revision):
                raise CorruptMemberError(f"it lacks a change, and differs at {subject}")
            _logger.warning("etcd_members_disagree", subject=subject)
        raise MetadataUnavailableError(f"the etcd members disagree on {subject}")

    async def _has_lost_records(self, revision: int) -> bool:
        member, other_member = self._member, self._disputes[0].other_member
        keys = [dispute.key for dispute in self._disputes]
        if all(dispute.is_replaceable for dispute in self._disputes) and (
            await has_skipped_writes(member, other_member)
            or await has_only_lost_records(member, self._disputes, revision)
        ):
            return True
        return await has_incomplete_revision(member, other_member, keys, revision)

    async def _check_databases(self, endpoints: Iterable[EtcdEndpoint]) -> bool:
        checks = [self._witnesses.check_database(endpoint.address) for endpoint in endpoints]
        return all(await asyncio.gather(*checks))


def _count_witnesses(endpoints: Iterable[EtcdEndpoint], verified_addresses: Collection[str]) -> int:
    """Count members that agree. Their unverified copies may all have one source."""
    return max(sum(endpoint.address in verified_addresses for endpoint in endpoints), 1)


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


def _select_plausible(key: bytes, copies: Mapping[EtcdEndpoint, Copy]) -> dict[EtcdEndpoint, Copy]:
    """Drop the copies that a checksum refutes. If one has a checksum, none can be in format 1."""
    intact = [copy for copy in copies.values() if copy and get_content(key, copy[0]) is not None]
    return {
        endpoint: copy
        for endpoint, copy in copies.items()
        if copy is None or (copy in intact if intact else not is_damaged(key, copy[0]))
    }
