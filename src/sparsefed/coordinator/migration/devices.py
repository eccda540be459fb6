"""Converts the device records of releases before 0.4.0, in a cluster and in a backup alike."""

from sparsefed.coordinator.devices.flat_records import FlatRecord
from sparsefed.coordinator.devices.records import DeviceRecord, decode_record
from sparsefed.coordinator.state.records import decode_value
from sparsefed.protocol.messages import UNIT_ID_BYTES, compute_digest


def convert_record(value: bytes) -> DeviceRecord:
    """Return the record that any release has stored as `value`."""
    if value.startswith(FlatRecord.FORMAT_VERSION):
        flat = decode_value(FlatRecord, value)
        return flat.to_record().replace_enrollment(unit_id=_derive_unit_id(flat))
    return decode_record(value)


def _derive_unit_id(record: FlatRecord) -> bytes:
    """Return the same ID for the cluster's record and for its copy in each backup."""
    # No two records share a tier's rank. A backup may have another enrollment ID, or lack the key.
    name = b"%d %d %b" % (record.tier, record.rank, record.device_id.encode())
    return compute_digest(name)[:UNIT_ID_BYTES]
