"""The cluster secret and its predecessors. A secret's index among them is its generation."""

import operator
from collections.abc import Iterable

from msgspec.structs import replace

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import (
    SECRETS_KEY,
    ClusterSecrets,
    RetiredSecret,
    decode_value,
)
from sparsefed.coordinator.state.transactions import update_record
from sparsefed.coordinator.state.view import read_view
from sparsefed.errors import InputError
from sparsefed.storage.metadata import Entry, MetadataUnavailableError

MAXIMUM_CACHE_SECONDS = 1.0
"""For how long a gateway may take a retired secret for the current one."""


def decode_secrets(entry: Entry | None) -> ClusterSecrets:
    if entry is None:
        raise MetadataUnavailableError("the cluster has no secret yet")
    return decode_value(ClusterSecrets, entry.value)


async def read_secrets(context: CoordinatorContext) -> ClusterSecrets:
    (entry,) = await context.metadata.read([SECRETS_KEY])
    return decode_secrets(entry)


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
    return limit_overlaps(newer, older.list_expiry_times())


async def rotate_secret(
    context: CoordinatorContext, secret: bytes, overlap_seconds: float
) -> ClusterSecrets:
    """Make `secret` the current one, and end its predecessor's overlap after `overlap_seconds`.

    No earlier secret outlasts the predecessor.
    """
    view = await read_view(context)
    expiry_time = view.convert_to_utc(view.time) + overlap_seconds

    def apply_rotation(stored: ClusterSecrets) -> ClusterSecrets:
        if any(item.secret == secret for item in stored.retired):
            raise InputError("a later rotation has replaced this cluster.secret; copy a node's")
        retired = list(limit_overlaps(stored, [expiry_time] * stored.generation).retired)
        if secret != stored.current:
            retired.append(RetiredSecret(stored.current, expiry_time))
        elif retired:
            retired[-1] = replace(retired[-1], expiry_time=expiry_time)
        else:
            raise InputError("the cluster secret has never been rotated, so it has no overlap")
        return replace(stored, current=secret, retired=tuple(retired))

    return await update_record(
        context.metadata, SECRETS_KEY, ClusterSecrets(secret), apply_rotation
    )
