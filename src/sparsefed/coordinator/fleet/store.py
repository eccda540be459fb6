"""The store of what all models share: the settings, the sites, the clock and the lease.

Only the operator's changes write the settings and the sites, and only the leader writes the clock
and the lease. A reader gets them with the other stores' records through `state.view`.
"""

from msgspec.structs import replace

from sparsefed.coordinator.fleet import keys
from sparsefed.coordinator.fleet.records import Clock, Lease, Restore, Sites, StoredSettings
from sparsefed.coordinator.state.records import encode_value
from sparsefed.coordinator.state.transactions import Transaction, query_record
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.metadata import MetadataStore, get_key_range


class FleetStore:
    settings = query_record(keys.SETTINGS_KEY, StoredSettings)
    sites = query_record(keys.SITES_KEY, Sites)
    clock = query_record(keys.CLOCK_KEY, Clock)
    lease = query_record(keys.LEASE_KEY, Lease)
    restore = query_record(keys.RESTORE_KEY, Restore)

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata

    @staticmethod
    def set_settings(transaction: Transaction, settings: StoredSettings) -> None:
        transaction.puts[keys.SETTINGS_KEY] = encode_value(settings)

    def set_sites(self, transaction: Transaction, settings: StoredSettings, sites: Sites) -> None:
        """The settings carry the digest of `sites`, so that a change of a site is one of them."""
        transaction.puts[keys.SITES_KEY] = value = encode_value(sites)
        self.set_settings(transaction, replace(settings, sites_digest=compute_digest(value)))

    def set_clock(self, transaction: Transaction, clock: Clock) -> None:
        transaction.puts[keys.CLOCK_KEY] = encode_value(clock)

    async def write_lease(self, lease: Lease, revision: int) -> int | None:
        """Return the lease's new revision, or None if it no longer has `revision`."""
        puts = {keys.LEASE_KEY: encode_value(lease)}
        return await self._metadata.transact({keys.LEASE_KEY: revision}, puts)

    async def delete_lease(self, revision: int) -> None:
        key_range = get_key_range(keys.LEASE_KEY)
        await self._metadata.transact({keys.LEASE_KEY: revision}, {}, [key_range])
