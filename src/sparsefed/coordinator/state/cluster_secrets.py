"""The cluster secret and its predecessors. A secret's index among them is its generation."""

import math
import operator
from collections.abc import Iterable

from msgspec.structs import replace

from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.state.cluster_time import find_cluster_time, get_earliest_time
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import (
    SECRETS_KEY,
    ClusterSecrets,
    RetiredSecret,
    decode_value,
    encode_value,
)
from sparsefed.coordinator.state.transactions import (
    RecordQuery,
    Transaction,
    query_record,
    run_query,
)
from sparsefed.coordinator.state.view import read_view_with
from sparsefed.errors import InputError
from sparsefed.storage.metadata import Entry, MetadataUnavailableError

MAXIMUM_CACHE_SECONDS = 1.0
"""For how long a gateway may take a retired secret for the current one."""
MAXIMUM_ROTATION_COUNT = 4096
"""Every retired secret is kept, in one record that each batch of check-ins reads."""
_ENDED_TIME = 0.0
"""An `expiry_time` that no wall clock precedes."""


def decode_secrets(entry: Entry | None) -> ClusterSecrets:
    if entry is None:
        raise MetadataUnavailableError("the cluster has no secret yet")
    return decode_value(ClusterSecrets, entry.value)


SECRETS_QUERY = RecordQuery(SECRETS_KEY, decode_secrets)


async def read_secrets(context: CoordinatorContext) -> ClusterSecrets:
    return await run_query(context.metadata, SECRETS_QUERY)


def have_same_history(first: ClusterSecrets, second: ClusterSecrets) -> bool:
    """Return whether one results from the other by rotations."""
    return all(map(operator.eq, first.list_secrets(), second.list_secrets()))


def limit_overlaps(secrets: ClusterSecrets, expiry_times: Iterable[float]) -> ClusterSecrets:
    """End each generation's overlap no later than its item of `expiry_times`."""
    limited = [
        replace(item, expiry_time=min(item.expiry_time, expiry_time))
        for item, expiry_time in zip(secrets.retired, expiry_times, strict=False)
    ]
    return replace(secrets, retired=(*limited, *secrets.retired[len(limited) :]))


def merge_secrets(first: ClusterSecrets, second: ClusterSecrets) -> ClusterSecrets:
    """Return secrets that accept nothing which either of the two, of the same history, refuses."""
    older, newer = sorted([first, second], key=operator.attrgetter("generation"))
    merged = limit_overlaps(newer, older.list_expiry_times())
    retired = [
        replace(
            item,
            is_exposed=item.is_exposed or other.is_exposed,
            requires_key=item.requires_key or other.requires_key,
        )
        for item, other in zip(merged.retired, older.retired, strict=False)
    ]
    return replace(merged, retired=(*retired, *merged.retired[len(retired) :]))


def get_restricted_overlap_end(secrets: ClusterSecrets) -> float:
    """Return the end of the overlap in which only a restore refuses keyless devices, or 0."""
    if not secrets.restore_requires_key:
        return 0.0
    retired = secrets.retired[secrets.restored_generation - 1 :]
    return min(0.0 if item.requires_key else item.expiry_time for item in retired)


def detach_overlaps(secrets: ClusterSecrets) -> ClusterSecrets:
    """Return `secrets` for a cluster whose `Clock` is replaced."""
    retired = (replace(item, follows_clock=False) for item in secrets.retired)
    return replace(secrets, retired=tuple(retired))


async def adjust_overlaps(
    context: CoordinatorContext, previous: Clock, clock: Clock
) -> Transaction:
    """Return the writes with which a step of the wall clocks neither reopens nor ends an overlap.

    They must commit together with `clock`.
    """
    if clock.utc_offset == previous.utc_offset:
        return Transaction()
    (entry,) = await context.metadata.read([SECRETS_KEY])
    if entry is None:
        return Transaction()
    secrets = decode_secrets(entry)
    now = find_cluster_time(clock, context.node_name) or get_earliest_time(clock)
    # After a reboot of all machines, a step beyond this offset is downtime, which counts.
    limits = [item.reboot_utc_offset for item in (previous, clock)]
    limit = max((offset for offset in limits if offset is not None), default=math.inf)
    step_seconds = min(clock.utc_offset, limit) - min(previous.utc_offset, limit)

    def adjust_overlap(item: RetiredSecret) -> RetiredSecret:
        if item.expiry_time <= now + previous.utc_offset:
            is_reopened = item.expiry_time > now + clock.utc_offset
            return replace(item, expiry_time=_ENDED_TIME) if is_reopened else item
        return replace(item, expiry_time=item.expiry_time + item.follows_clock * step_seconds)

    adjusted = replace(secrets, retired=tuple(map(adjust_overlap, secrets.retired)))
    puts = {SECRETS_KEY: encode_value(adjusted)} if adjusted != secrets else {}
    return Transaction({SECRETS_KEY: entry.revision}, puts)


async def rotate_secret(
    context: CoordinatorContext,
    secret: bytes,
    overlap_seconds: float,
    is_exposed: bool = False,
    includes_all_secrets: bool = False,
    admits_keyless_devices: bool = False,
    is_overlap_only: bool = False,
) -> ClusterSecrets:
    """Make `secret` the current one, and end its predecessor's overlap after `overlap_seconds`.

    No earlier secret outlasts the predecessor. The flags are those of `SecretRotation`.
    """

    def apply_rotation(stored: ClusterSecrets, unix_time: float) -> ClusterSecrets:
        expiry_time = unix_time + overlap_seconds if overlap_seconds else _ENDED_TIME
        if any(item.secret == secret for item in stored.retired):
            raise InputError("a later rotation has replaced this cluster.secret; copy a node's")
        retired = list(limit_overlaps(stored, [expiry_time] * stored.generation).retired)
        if secret == stored.current:
            if not retired:
                raise InputError("the cluster secret has never been rotated, so it has no overlap")
            # Also for the repeat of a rotation, which equals `--overlap-only` of release 0.3.0.
            retired[-1] = replace(retired[-1], expiry_time=expiry_time, follows_clock=True)
            if is_overlap_only:
                _reset_overlaps(retired, expiry_time, includes_all_secrets)
                stored = replace(stored, restore_requires_key=False)
            if includes_all_secrets:
                stored = replace(stored, restored_generation=0)
        elif is_overlap_only:
            raise InputError("this cluster.secret is not the cluster's; copy a node's")
        elif stored.generation >= MAXIMUM_ROTATION_COUNT:
            raise InputError(
                f"the cluster secret has had the maximum of {MAXIMUM_ROTATION_COUNT:,} rotations"
            )
        else:
            is_chained = any(item.expiry_time > unix_time for item in stored.retired[-1:])
            requires_key = is_exposed and not admits_keyless_devices
            flags = (is_exposed, is_chained, requires_key)
            retired.append(RetiredSecret(stored.current, expiry_time, *flags, follows_clock=True))
        return replace(stored, current=secret, retired=tuple(retired))

    query = query_record(SECRETS_KEY, ClusterSecrets)
    while True:
        view, results = await read_view_with(context, [query])
        stored = results.get_result(query) or ClusterSecrets(secret)
        rotated = apply_rotation(stored, view.convert_to_utc(view.time))
        transaction = Transaction(puts={SECRETS_KEY: encode_value(rotated)})
        transaction.compare_revision(query, results.get_revision(query))
        transaction.compare_revision(context.fleet.clock, view.revisions.clock)
        if await transaction.commit(context.metadata):
            return rotated


def _reset_overlaps(
    retired: list[RetiredSecret], expiry_time: float, includes_all_secrets: bool
) -> None:
    """A device that was away during several rotations has the secret from before the first."""
    for index, item in reversed(list(enumerate(retired))):
        is_exposed = item.is_exposed and not includes_all_secrets
        retired[index] = replace(
            item,
            expiry_time=expiry_time,
            is_exposed=is_exposed,
            requires_key=False,
            follows_clock=True,
        )
        if not (item.is_chained or includes_all_secrets):
            return
