"""The cluster secret and its predecessors. A secret's index among them is its generation."""

from msgspec.structs import replace

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import (
    SECRETS_KEY,
    ClusterSecrets,
    RetiredSecret,
    decode_value,
    encode_value,
)
from sparsefed.coordinator.state.view import read_view_with
from sparsefed.errors import InputError
from sparsefed.storage.metadata import Entry

MAXIMUM_CACHE_SECONDS = 1.0
"""For how long a gateway may take a retired secret for the current one."""


def decode_secrets(context: CoordinatorContext, entry: Entry | None) -> ClusterSecrets:
    """`entry` is that of SECRETS_KEY, which is absent until the first rotation."""
    if entry is None:
        return ClusterSecrets(context.device_secret)
    return decode_value(ClusterSecrets, entry.value)


async def read_secrets(context: CoordinatorContext) -> ClusterSecrets:
    (entry,) = await context.metadata.read([SECRETS_KEY])
    return decode_secrets(context, entry)


async def rotate_secret(
    context: CoordinatorContext, secret: bytes, overlap_seconds: float
) -> ClusterSecrets:
    """Make `secret` the current one, and end its predecessor's overlap after `overlap_seconds`.

    No earlier secret outlasts the predecessor.
    """
    while True:
        view, (entry,) = await read_view_with(context, [SECRETS_KEY])
        stored = decode_secrets(context, entry)
        if any(item.secret == secret for item in stored.retired):
            raise InputError("a later rotation has replaced this cluster.secret; copy a node's")
        expiry_time = view.convert_to_utc(view.time) + overlap_seconds
        retired = [
            replace(item, expiry_time=min(item.expiry_time, expiry_time)) for item in stored.retired
        ]
        if secret != stored.current:
            retired.append(RetiredSecret(stored.current, expiry_time))
        elif retired:
            retired[-1] = replace(retired[-1], expiry_time=expiry_time)
        else:
            raise InputError("the cluster secret has never been rotated, so it has no overlap")
        rotated = replace(stored, current=secret, retired=tuple(retired))
        comparisons = {SECRETS_KEY: entry.revision if entry else 0}
        if await context.metadata.transact(comparisons, {SECRETS_KEY: encode_value(rotated)}):
            return rotated
