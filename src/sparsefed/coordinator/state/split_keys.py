"""Keys that divide the metadata into ranges whose size does not grow with the fleet.

etcd blocks writes while it counts every key up to a range's end, whatever the request's limit.
"""

import random
from itertools import pairwise

from sparsefed.coordinator.state import records
from sparsefed.storage.metadata import (
    MAXIMUM_OPERATION_COUNT,
    KeyRange,
    MetadataStore,
    get_prefix_end,
)

_MEAN_RANGE_SIZE = 2048


async def sample_split_keys(metadata: MetadataStore) -> list[str]:
    """Return all keys of some random devices. IDs and factory keys have no known distribution."""
    [entry] = await metadata.read([records.CONTROL_KEY])
    counts = records.decode_value(records.Control, entry.value).device_counts if entry else {}
    numbers = range(sum(counts.values()))
    step = max(_MEAN_RANGE_SIZE, len(numbers) // MAXIMUM_OPERATION_COUNT + 1)
    # A fixed stride could hit only one site's devices, whose IDs are similar.
    keys = [records.get_device_key(end - random.randrange(step)) for end in numbers[step::step]]
    for entry in filter(None, await metadata.read(keys) if keys else []):
        record = records.decode_value(records.DeviceRecord, entry.value)
        keys.append(records.get_device_id_key(record.device_id))
        if record.factory_key_digest:
            keys.append(records.get_factory_index_key(record.factory_key_digest))
    return sorted(set(keys))


async def split_prefix(metadata: MetadataStore, prefix: str) -> list[KeyRange]:
    keys = [key for key in await sample_split_keys(metadata) if key.startswith(prefix)]
    return list(pairwise([prefix, *keys, get_prefix_end(prefix)]))
