"""A device's record for one model, as one array.

`POST /v1/devices/records` returns this layout, and releases before 0.4.0 stored it. Its fields have
the names of those in `records`, so the conversions in both directions follow from the names.
"""

import functools
from collections.abc import Callable
from operator import attrgetter
from typing import Any, Self, TypeVar

from msgspec.structs import asdict, astuple, replace

from sparsefed.coordinator.devices import records
from sparsefed.coordinator.state.records import Record
from sparsefed.protocol.messages import Part

PartT = TypeVar("PartT", bound=Record)


class FlatTransfer(Record, frozen=True):
    number: int = 0
    parts: tuple[Part, ...] = ()
    repeat_count: int = 0


class FlatLedger(Record, frozen=True):
    day: int = 0
    charged_bytes: int = 0
    upload_credit: int = 0
    upload_repeat_count: int = 0
    transfer_day: int = -1
    transfer: FlatTransfer = FlatTransfer()
    metered_bytes: int = 0
    unmetered_bytes: int = 0
    reserved_bytes: int = 0
    daily_bytes: int = 0
    is_meter_lost: bool = False
    earlier_daily_bytes: int = 0
    previous_limit_bytes: int = 0
    previous_overrun_bytes: int = 0
    may_reset_meter: bool = False
    replayed_bytes: int = 0


class FlatRecord(Record, frozen=True):
    device_id: str
    site: str
    tier: int
    rank: int
    revoked: bool = False
    due_time: float | None = None
    selected_version: int | None = None
    acknowledged_version: int | None = None
    receipt: records.Receipt = records.Receipt()
    ledger: FlatLedger = FlatLedger()
    contact: records.Contact | None = None
    error_report: records.ErrorReport | None = None
    enrollment_id: int = 0
    faults: int = 0
    screening: records.Screening | None = None
    quarantine: records.Quarantine | None = None
    factory_key_digest: bytes | None = None
    secret_generation: int = 0
    nonce_digest: bytes | None = None
    agent_version: int = 0
    surge_report: records.SurgeReport | None = None
    interval_seconds: int = 0
    renewal_key_digest: bytes | None = None
    renewal_key_serial: int = 0

    @classmethod
    def from_record(cls, record: records.DeviceRecord) -> Self:
        fields = asdict(record.enrollment) | asdict(record.ledger)
        fields |= asdict(record.agent) | asdict(record.progress)
        transfer = record.progress.transfer
        fields["transfer"] = FlatTransfer(
            transfer.number, transfer.list_parts(), transfer.repeat_count
        )
        return _select_fields(cls, fields | {"ledger": _select_fields(FlatLedger, fields)})

    def to_record(self) -> records.DeviceRecord:
        """Return the record of the default model."""
        transfer = records.Transfer.from_parts(*astuple(self.ledger.transfer))
        return records.DeviceRecord(
            _copy_fields(self, records.Enrollment),
            _copy_fields(self, records.Ledger),
            _copy_fields(self, records.AgentReport),
            replace(_copy_fields(self, records.ModelProgress), transfer=transfer),
        )


def _copy_fields(flat: FlatRecord, part_type: type[PartT]) -> PartT:
    names, get_values = _create_getter(part_type)
    return part_type(**dict(zip(names, get_values(flat), strict=False)))


@functools.cache
def _create_getter(part_type: type[Record]) -> tuple[list[str], Callable[[FlatRecord], Any]]:
    """A migration's time depends on this, and `msgspec.convert` takes twice as long."""
    paths = {name: name for name in FlatRecord.__struct_fields__}
    paths |= {name: f"ledger.{name}" for name in FlatLedger.__struct_fields__}
    names = [name for name in part_type.__struct_fields__ if name in paths]
    return names, attrgetter(*map(paths.__getitem__, names))


def _select_fields(part_type: type[PartT], fields: dict[str, Any]) -> PartT:
    return part_type(
        **{name: fields[name] for name in part_type.__struct_fields__ if name in fields}
    )
