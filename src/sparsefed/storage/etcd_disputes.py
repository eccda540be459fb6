"""Decides between two etcd members whose copies of a key differ and both have a valid checksum.

Damage can hide a write or a deletion, but it cannot create a value with a valid checksum. So the
member that lacks a key's last change is the damaged one.
"""

from collections.abc import Sequence
from typing import NamedTuple

from aetcd.rpc import rpc_pb2

from sparsefed.storage.etcd_client import PROBE_REQUEST, READ_TIMEOUT_SECONDS, EtcdEndpoint
from sparsefed.storage.metadata import MetadataUnavailableError

# A member's value and revision of one key, or None if it lacks the key.
Copy = tuple[bytes, int] | None


class Dispute(NamedTuple):
    """A key whose two copies have equally many witnesses."""

    key: bytes
    own_copy: Copy
    other_copy: Copy
    opponent: EtcdEndpoint
    """A member that has `other_copy`."""

    @property
    def revisions(self) -> tuple[int, int]:
        """Those of `own_copy` and `other_copy`, with 0 for a missing key."""
        return self.own_copy[1] if self.own_copy else 0, self.other_copy[
            1
        ] if self.other_copy else 0


async def has_skipped_writes(member: EtcdEndpoint, opponent: EtcdEndpoint) -> bool:
    """Return whether a linearizable read of `member` is older than an earlier one of `opponent`."""
    earlier = await opponent.call("Range", PROBE_REQUEST, READ_TIMEOUT_SECONDS)
    later = await member.call("Range", PROBE_REQUEST, READ_TIMEOUT_SECONDS)
    return bool(later.header.revision < earlier.header.revision)


async def has_only_lost_records(
    member: EtcdEndpoint, disputes: Sequence[Dispute], revision: int
) -> bool:
    """Return whether `member` lacks the last change in all `disputes`, read up to `revision`.

    Two members never both get True for the same keys, so one of them keeps its data.
    """
    for dispute in disputes:
        key, own_copy, other_copy, opponent = dispute
        own_revision, other_revision = dispute.revisions
        if own_copy and other_copy:
            is_lost = own_copy[0] != other_copy[0] and own_revision < other_revision
        elif own_copy:
            is_lost = await _had_key(opponent, key, range(own_revision, revision + 1))
        else:
            is_lost = not await _had_key(member, key, range(other_revision, revision + 1))
        if not is_lost:
            return False
    return True


async def _had_key(member: EtcdEndpoint, key: bytes, revisions: range) -> bool:
    """Return whether `member` has `key` at the first of `revisions` that is not compacted."""
    low, high, had_key = revisions.start, revisions.stop, None
    while low < high:
        request = rpc_pb2.RangeRequest(key=key, revision=(low + high) // 2, serializable=True)
        try:
            had_key = bool((await member.call("Range", request, READ_TIMEOUT_SECONDS)).kvs)
            high = request.revision
        except MetadataUnavailableError as error:
            if "compacted" not in str(error):
                raise
            low = request.revision + 1
    if had_key is None:
        raise MetadataUnavailableError(
            f"etcd at {member.address} has compacted revision {high - 1}"
        )
    return had_key
