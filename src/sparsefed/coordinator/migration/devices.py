"""Converts the device records of releases before 0.4.0, in a cluster and in a backup alike."""

from sparsefed.coordinator.devices.flat_records import FlatRecord
from sparsefed.coordinator.devices.records import encode_record
from sparsefed.coordinator.state.records import decode_value
from sparsefed.protocol.messages import UNIT_ID_BYTES, compute_digest

DEVICE_PREFIX = "device/"
"""Those releases stored each record under a key of its own."""
INDEX_PREFIXES = ("device_id/", "factory/", "lookup/")
"""Their indices of the devices' IDs and factory keys."""


def get_device_key(device_number: int) -> str:
    return f"{DEVICE_PREFIX}{device_number:010}"


def convert_record(value: bytes) -> bytes:
    """Return the current encoding of the record that an earlier release has stored as `value`."""
    flat = decode_value(FlatRecord, value)
    return encode_record(flat.to_record().replace_enrollment(unit_id=_derive_unit_id(flat)))


def _derive_unit_id(record: FlatRecord) -> bytes:
    """Return the same ID for the cluster's record and for its copy in each backup."""
    # No two records share a tier's rank. A backup may have another enrollment ID, or lack the key.
    name = b"%d %d %b" % (record.tier, record.rank, record.device_id.encode())
    return compute_digest(name)[:UNIT_ID_BYTES]
