"""Keys that divide the metadata into ranges whose size does not grow with the fleet.

etcd blocks writes while it counts every key up to a range's end, whatever the request's limit.
"""

from sparsefed.coordinator.devices.keys import get_device_key
from sparsefed.storage.metadata import MetadataStore

_RANGE_SIZE = 2048
_PROBED_NUMBERS = [_RANGE_SIZE << exponent for exponent in range(21)]


async def list_split_keys(metadata: MetadataStore) -> list[str]:
    """Decode no value, because etcd's members are verified before the metadata is migrated."""
    entries = await metadata.read(list(map(get_device_key, _PROBED_NUMBERS)))
    # Device numbers have no gaps, so the first absent one is below twice the device count.
    end_number = _PROBED_NUMBERS[entries.index(None)]
    return list(map(get_device_key, range(_RANGE_SIZE, end_number, _RANGE_SIZE)))
