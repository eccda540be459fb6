"""Makes device records that were read earlier consistent with a backup's segments.

One read of all records would stall etcd for a large fleet. An old record is harmless, like every
record after a restore, unless it lacks the acknowledgement of an update that the backup holds.
"""

from collections.abc import Mapping

from sparsefed.coordinator.devices.keys import DEVICE_PREFIX
from sparsefed.coordinator.devices.records import Receipt, decode_record, encode_record


def create_device_entries(
    values: Mapping[str, bytes], receipts: Mapping[int, Receipt]
) -> dict[str, bytes]:
    """Return the records `values` with `receipts`."""
    entries = dict(values)
    for key, value in values.items():
        number, record = int(key.removeprefix(DEVICE_PREFIX)), decode_record(value)
        if (
            receipt := receipts.get(number)
        ) and receipt.sequence > record.progress.receipt.sequence:
            record = record.replace_progress(
                receipt=receipt, selected_version=None, acknowledged_version=receipt.base_version
            )
            entries[key] = encode_record(record)
    return entries
