"""Elects the leader. The lease only avoids duplicated work: safety comes from transactions."""

import time

from sparsefed.coordinator.state.records import LEASE_KEY, Lease, decode_value, encode_value
from sparsefed.storage.metadata import MetadataStore

RENEWAL_SECONDS = 0.5
_EXPIRY_SECONDS = 3.0


class LeaderLease:
    """A lease expires when its key has not changed for a while, so no wall clocks are compared."""

    def __init__(self, metadata: MetadataStore, node_name: str) -> None:
        self._metadata = metadata
        self._node_name = node_name
        self._observed_revision = 0
        self._observed_time = time.monotonic()

    async def acquire(self) -> bool:
        """Take or renew the lease. Return False if another node holds it."""
        [entry] = await self._metadata.read([LEASE_KEY])
        revision = entry.revision if entry else 0
        if revision != self._observed_revision:
            self._observed_revision, self._observed_time = revision, time.monotonic()
        is_foreign = entry and decode_value(Lease, entry.value).node_name != self._node_name
        if is_foreign and time.monotonic() - self._observed_time < _EXPIRY_SECONDS:
            return False
        puts = {LEASE_KEY: encode_value(Lease(self._node_name))}
        return await self._metadata.transact({LEASE_KEY: revision}, puts) is not None
