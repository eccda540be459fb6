"""Converts the device records of releases before 0.4.0, in a cluster and in a backup alike."""

from sparsefed.coordinator.devices.flat_records import FlatRecord
from sparsefed.coordinator.devices.records import DeviceRecord, decode_record
from sparsefed.coordinator.state.records import decode_value


def convert_record(value: bytes) -> DeviceRecord:
    """Return the record that any release has stored as `value`."""
    if value.startswith(FlatRecord.FORMAT_VERSION):
        return decode_value(FlatRecord, value).to_record()
    return decode_record(value)
