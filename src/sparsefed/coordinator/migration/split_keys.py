"""Keys that divide the device records of an earlier release into ranges, until they are migrated.

etcd blocks writes while it counts every key up to a range's end, whatever the request's limit.
"""

from sparsefed.coordinator.migration.devices import get_device_key
from sparsefed.storage.metadata import MetadataStore

_RANGE_SIZE = 2048
_PROBED_NUMBERS = [_RANGE_SIZE << exponent for exponent in range(21)]


async def list_split_keys(metadata: MetadataStore) -> list[str]:
    """Decode no value, because etcd's members are verified before the metadata is migrated."""
    entries = await metadata.read(list(map(get_device_key, _PROBED_NUMBERS)))
    # Device numbers have no gaps, except for the first ones, which a migration has deleted.
    numbers = [number for number, entry in zip(_PROBED_NUMBERS, entries, strict=True) if entry]
    end_number = 2 * max(numbers, default=0)
    return list(map(get_device_key, range(_RANGE_SIZE, end_number, _RANGE_SIZE)))
