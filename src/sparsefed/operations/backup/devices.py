"""Makes device records that were read earlier consistent with a backup's segments.

One read of all records would stall etcd for a large fleet. An old record is harmless, like every
record after a restore, unless it lacks the acknowledgement of an update that the backup holds.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from sparsefed.coordinator.state.records import (
    DEVICE_PREFIX,
    DeviceRecord,
    Receipt,
    decode_value,
    encode_value,
)


def create_device_entries(
    values: Mapping[str, bytes], receipts: Mapping[int, Receipt]
) -> dict[str, bytes]:
    """Return the records `values` with `receipts`."""
    entries = dict(values)
    for key, value in values.items():
        number, record = int(key.removeprefix(DEVICE_PREFIX)), decode_value(DeviceRecord, value)
        if (receipt := receipts.get(number)) and receipt.sequence > record.receipt.sequence:
            record = replace(record, receipt=receipt, selected_version=None)
            entries[key] = encode_value(replace(record, acknowledged_version=receipt.base_version))
    return entries
