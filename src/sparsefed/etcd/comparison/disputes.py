"""Decides between two etcd members whose copies of a key differ and both have a valid checksum.

Damage can hide a write or a deletion, but it cannot create a value with a valid checksum. So the
member that lacks a change is the damaged one, but only at the first revision that differs. After
it, the damaged member can apply a transaction that the intact one refuses.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from aetcd.rpc import rpc_pb2

from sparsefed.etcd.comparison.old_revisions import map_events
from sparsefed.storage.etcd_client import PROBE_REQUEST, READ_TIMEOUT_SECONDS, EtcdEndpoint
from sparsefed.storage.etcd_store import RANGE_TIMEOUT_SECONDS
from sparsefed.storage.metadata import MAXIMUM_OPERATION_COUNT, MetadataUnavailableError

# A member's value and revision of one key, or None if it lacks the key.
Copy = tuple[bytes, int] | None


class Dispute(NamedTuple):
    """A key whose two copies have equally many witnesses."""

    key: bytes
    own_copy: Copy
    other_copy: Copy
    other_member: EtcdEndpoint
    """A member that has `other_copy`."""
    is_replaceable: bool
    """Whether the member's file may be discarded without a proof of its damage."""

    @property
    def revisions(self) -> tuple[int, int]:
        """Those of `own_copy` and `other_copy`, with 0 for a missing key."""
        return self.own_copy[1] if self.own_copy else 0, self.other_copy[
            1
        ] if self.other_copy else 0


async def has_incomplete_revision(
    member: EtcdEndpoint,
    other_member: EtcdEndpoint,
    disputed_keys: Collection[bytes],
    revision: int,
) -> bool:
    """Return whether `member` only lacks changes at the first revision that differs.

    A member that has applied another transaction there has a change of its own. Return False if
    that revision is compacted. The `disputed_keys` differ at `revision`.
    """
    keys = set(disputed_keys)
    while revision := await _find_first_difference(member, other_member, keys, revision):
        key_count, revisions = len(keys), range(revision, revision + 1)
        for endpoint in (
            member,
            other_member,
        ):  # Later changes may have made these keys equal again.
            keys.update(await map_events(endpoint, revisions, lambda event: event.kv.key))
        if len(keys) == key_count:
            old = await _read_copies(member, keys, revision - 1)
            own = await _read_copies(member, keys, revision)
            other = await _read_copies(other_member, keys, revision)
            return own != other and all(own[key] in (old[key], other[key]) for key in keys)
    return False


async def _find_first_difference(
    member: EtcdEndpoint, other_member: EtcdEndpoint, keys: Collection[bytes], revision: int
) -> int:
    """Return the revision after one at which all `keys` are equal, or 0 if none is left."""
    low, high, is_compacted = 1, revision, False
    while high - low > 1:
        middle = (low + high) // 2
        try:
            own = await _read_copies(member, keys, middle)
            if own == await _read_copies(other_member, keys, middle):
                low, is_compacted = middle, False
            else:
                high = middle
        except MetadataUnavailableError as error:
            if "compacted" not in str(error):
                raise
            low, is_compacted = middle, True
    return 0 if is_compacted else high


async def _read_copies(
    member: EtcdEndpoint, keys: Collection[bytes], revision: int
) -> dict[bytes, Copy]:
    copies: dict[bytes, Copy] = dict.fromkeys(keys)
    ordered_keys = list(keys)
    for start in range(0, len(keys), MAXIMUM_OPERATION_COUNT):
        request = rpc_pb2.TxnRequest()
        for key in ordered_keys[start : start + MAXIMUM_OPERATION_COUNT]:
            key_range = rpc_pb2.RangeRequest(key=key, revision=revision, serializable=True)
            request.success.add(request_range=key_range)
        for result in (await member.call("Txn", request, READ_TIMEOUT_SECONDS)).responses:
            for item in result.response_range.kvs:
                copies[item.key] = (item.value, item.mod_revision)
    return copies


async def has_skipped_writes(member: EtcdEndpoint, other_member: EtcdEndpoint) -> bool:
    """Return whether a linearizable read of `member` lags an earlier one of `other_member`."""
    earlier = await other_member.call("Range", PROBE_REQUEST, READ_TIMEOUT_SECONDS)
    later = await member.call("Range", PROBE_REQUEST, READ_TIMEOUT_SECONDS)
    return bool(later.header.revision < earlier.header.revision)


async def has_only_lost_records(
    member: EtcdEndpoint, disputes: Sequence[Dispute], revision: int
) -> bool:
    """Return whether `member` lacks the last change in all `disputes`, read up to `revision`.

    Two members never both get True for the same keys, so one of them keeps its data.
    """
    for dispute in disputes:
        key, own_copy, other_copy, other_member, _ = dispute
        own_revision, other_revision = dispute.revisions
        if own_copy and other_copy:
            is_lost = own_copy[0] != other_copy[0] and own_revision < other_revision
        elif own_copy:
            is_lost = await _had_key(other_member, key, range(own_revision, revision + 1))
        else:
            is_lost = not await _had_key(member, key, range(other_revision, revision + 1))
        if not is_lost:
            return False
    return True


async def has_skipped_revisions(member: EtcdEndpoint, revisions: range) -> bool:
    """Return whether `member` is compacted within `revisions`, at one in which it wrote nothing.

    etcd raises its revision to a damaged compaction revision. A true compaction keeps the writes of
    its own revision, and since 0.3.1 only a deletion during a quota alarm has none.
    """
    revision = await _find_first_revision(member, revisions)
    if revision == revisions.start:
        return False
    request = rpc_pb2.RangeRequest(key=b"\0", range_end=b"\0", keys_only=True, serializable=True)
    request.revision = request.min_mod_revision = revision
    return not (await member.call("Range", request, RANGE_TIMEOUT_SECONDS)).kvs


async def _had_key(member: EtcdEndpoint, key: bytes, revisions: range) -> bool:
    """Return whether `member` has `key` at the first of `revisions` that is not compacted."""
    revision = await _find_first_revision(member, revisions)
    request = rpc_pb2.RangeRequest(key=key, revision=revision, serializable=True)
    return bool((await member.call("Range", request, READ_TIMEOUT_SECONDS)).kvs)


async def _find_first_revision(member: EtcdEndpoint, revisions: range) -> int:
    """Return the first of `revisions` that `member` has not compacted."""
    low, high = revisions.start, revisions.stop
    while low < high:
        request = rpc_pb2.RangeRequest(key=b"\0", revision=(low + high) // 2, serializable=True)
        try:
            await member.call("Range", request, READ_TIMEOUT_SECONDS)
            high = request.revision
        except MetadataUnavailableError as error:
            if "compacted" not in str(error):
                raise
            low = request.revision + 1
    if high == revisions.stop:
        raise MetadataUnavailableError(
            f"etcd at {member.address} has compacted revision {high - 1}"
        )
    return high
