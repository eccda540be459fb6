"""The stored form of a device record."""

from msgspec.structs import replace

from sparsefed.coordinator.devices import records
from sparsefed.coordinator.devices.names import NAME_HASHES, hash_device_id
from sparsefed.coordinator.devices.records import decode_record, encode_record
from sparsefed.coordinator.devices.summary_row import (
    SUMMARY_BYTES,
    summarize_record,
    unpack_byte_count,
)
from sparsefed.protocol.messages import Part

PART = Part(0, 1, 2, 0, 9, 9, 7)
RECORD = records.DeviceRecord(records.Enrollment("a", "b", 128, 0)).replace_progress(
    transfer=records.Transfer.from_parts(1, [PART])
)


def test_stored_record_stays_readable():
    value = encode_record(RECORD)

    fields = bytes.fromhex(
        "969fa161a162cc8000c200c000c0c000c400c0c2c29c000000000000c2000000c200930000009ec0"
        "c0c09500c40000c000930191970001020009090700ff0000c0c0c0c0c0c20080"
    )
    assert decode_record(value[:SUMMARY_BYTES] + fields) == RECORD
    assert value[NAME_HASHES] == hash_device_id("a").to_bytes(8, "little")
    assert decode_record(value) == RECORD
    assert decode_record(value).progress.transfer.list_parts() == (PART,)


def test_counts_beyond_the_summary_row_are_clamped_there_and_kept_in_the_record():
    contact = records.Contact(1.5, version=2**62, shell_count=1, spent_bytes=0)
    record = replace(
        RECORD.replace_progress(contact=contact),
        ledger=records.Ledger(metered_bytes=2**62),
        agent=records.AgentReport(2**40, faults=2**40 + 1, interval_seconds=2**20),
    )

    assert decode_record(encode_record(record)) == record
    row = summarize_record(record)
    assert row.held_version == row.agent_version == 2**31 - 1
    assert unpack_byte_count(row.metered_bytes) == 2**41 - 1024
    assert (row.time, row.faults, row.interval_seconds) == (1.5, 1, 2**16 - 1)
