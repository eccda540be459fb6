"""The record of a device: its enrollment, its ledger, and its progress with each model.

One value holds all parts, so a charge and its verdict commit together. A record changes only by
compare-and-swap, and is never deleted. It is decoded for one model, so a decision about that model
cannot read another's receipt or transfer.
"""

from collections.abc import Iterable
from operator import attrgetter
from typing import Any, ClassVar, Self

import msgspec
from msgspec.structs import astuple, replace

from sparsefed.coordinator.devices.summary_row import FORMAT_VERSION, SUMMARY_BYTES, encode_summary
from sparsefed.coordinator.state.records import Record
from sparsefed.protocol.credentials import compute_location_digest
from sparsefed.protocol.messages import DEFAULT_MODEL_ID, Part, Reason, Verdict
from sparsefed.protocol.serving import USUAL_ERROR_LEVEL


class Enrollment(Record, frozen=True, gc=False):
    """Who the device is, and which secrets are its own."""

    device_id: str
    site: str
    tier: int
    rank: int
    """The device's index in its tier's round-robin order."""
    revoked: bool = False
    enrollment_id: int = 0
    """Random, and part of the device's secret: after a restore, the number can be issued again."""
    factory_key_digest: bytes | None = None
    secret_generation: int = 0
    """The earliest generation of the cluster secret from which the device may have its secret."""
    nonce_digest: bytes | None = None
    """Identifies the request for which a gateway last issued a secret."""
    renewal_key_digest: bytes | None = None
    """The last `CheckIn.renewal_key_digest`."""
    renewal_key_serial: int = 0
    """Increases with each new digest. It is at least the cluster time, to do so across restores."""
    unit_id: bytes = b""
    """Random. It never changes once the unit has checked in. Before that, a record that was created
    after a restore takes the ID that its unit already has."""
    location_digest: bytes | None = None
    """Identifies whose telemetry the unit measures. None: it follows from the ID and the site."""
    has_moved: bool = False
    """Whether the device may still have rows of an earlier location."""
    has_replaced_key: bool = False
    """Whether a renewal key has replaced another since the last exchange, as a copy's does."""
    shares_nothing: bool = False

    def get_location_digest(self) -> bytes:
        return self.location_digest or compute_location_digest(self.device_id, self.site)


class Ledger(Record, frozen=True, gc=False):
    """One device's charges on `day`, for all models."""

    day: int = 0
    charged_bytes: int = 0
    metered_bytes: int = 0
    """The highest count that the device's wire meter has reported."""
    unmetered_bytes: int = 0
    """An estimate of the wire bytes that a lost or restored meter no longer counts."""
    reserved_bytes: int = 0
    """The part of `metered_bytes` that is the meter's reserve, or may belong to another day."""
    daily_bytes: int = 0
    """The budget in the last reply to a check-in, or 0 if it is unknown."""
    is_meter_lost: bool = False
    earlier_daily_bytes: int = 0
    """The largest budget that the device had on `day` before a lower one, or 0."""
    previous_limit_bytes: int = 0
    """The largest budget of the device's previous day. 0 if its meter's count was unreliable."""
    previous_overrun_bytes: int = 0
    """The excess of the wire meter's final count for that day over `previous_limit_bytes`."""
    may_reset_meter: bool = False
    """Whether the last counted check-in may be of a lost or restored meter, which the reply sets
    to the budget. The coordinator cannot recognize every such meter."""
    replayed_bytes: int = 0
    """Download bytes that the device may have received before its meter was restored."""
    added_charges: dict[int, int] = msgspec.field(default_factory=dict)
    """The parts of `charged_bytes` by the ID of an added model. The rest is the default model's."""


class AgentReport(Record, frozen=True, gc=False):
    """The fields of the last `CheckIn` for one model that describe the device."""

    agent_version: int = 0
    faults: int = 0
    interval_seconds: int = 0


class PrivacyState(Record, frozen=True, gc=False):
    """What the privacy settings have left of a device's part in the training of all models."""

    shares_nothing: bool = False
    """At its last check-in, by its own account or by its site's setting."""
    is_spent: bool = False
    update_day: int | None = None
    """Of its last acknowledged randomized update."""


class StoredPart(Record, frozen=True, gc=False):
    """A `Part`, which is stored without the names of its fields."""

    shell: int
    from_version: int
    to_version: int
    offset: int
    length: int
    size: int
    checksum: int


_get_part_fields = attrgetter(*StoredPart.__struct_fields__)


class Transfer(Record, frozen=True, gc=False):
    number: int = 0
    parts: tuple[StoredPart, ...] = ()
    repeat_count: int = 0

    @classmethod
    def from_parts(cls, number: int, parts: Iterable[Part], repeat_count: int = 0) -> Self:
        stored_parts = [StoredPart(*_get_part_fields(part)) for part in parts]
        return cls(number, tuple(stored_parts), repeat_count)

    def list_parts(self) -> tuple[Part, ...]:
        return tuple(Part(*astuple(part)) for part in self.parts)


class Receipt(Record, frozen=True, gc=False):
    """The final verdict on a device's latest update."""

    sequence: int = 0
    digest: bytes = b""
    base_version: int = 0
    verdict: Verdict | None = None
    reason: Reason = Reason.NONE


class Contact(Record, frozen=True, gc=False):
    """What a device last reported and was told."""

    time: float
    version: int
    shell_count: int
    spent_bytes: int
    reason: Reason = Reason.NONE
    next_check_in: float = 0.0
    round_seconds: int = 0
    """The interval at which the device repeats a missed check-in, or 0 if it is unknown."""
    has_missed_update: bool = False
    """Whether an assignment of an earlier round had ended without an update."""
    verdict_daily_bytes: int = 0
    """The budget in the reply with a later verdict, if the check-in's reply had another one."""


class ErrorReport(Record, frozen=True, gc=False):
    """A device's error with `version`, in percent of persistence's."""

    version: int
    percent: int
    regression_percent: int | None = None
    """The same error in percent of that of the device's own regression."""
    cannot_compare: bool = False


class LossReport(Record, frozen=True, gc=False):
    """The loss that an own model's trainer has measured with `version`."""

    version: int
    loss: float


class ServingReport(Record, frozen=True, gc=False):
    """The version that forecasts, and the device's last `Comparison` for a rollout."""

    version: int
    rollout_number: int = 0
    row_count: int = 0
    error_percent: int = 0
    added_congested_rows: int = 0
    """Net of the removed ones, like `added_false_alarms`."""
    added_false_alarms: int = 0
    error_level: int = USUAL_ERROR_LEVEL
    day_error_percent: int | None = None
    day_error_level: int = USUAL_ERROR_LEVEL


class SurgeReport(Record, frozen=True, gc=False):
    """A device's `SurgeCounts`, after the ledger's day on which they first arrived."""

    arrival_day: int
    last_day: int
    minute_count: int
    onset_count: int
    flagged_onset_count: int
    false_alarm_count: int
    false_alarms_per_day: float = 2.0
    level_counts: tuple[int, ...] = ()
    regression_percent: int | None = None


class ImpactEntry(Record, frozen=True, gc=False):
    """The `ImpactSums` that a device has reported for `group` on the ledger's `day`."""

    day: int
    group: int
    sums: tuple[int, ...]


class ImpactReport(Record, frozen=True, gc=False):
    counted_days: tuple[int, ...] = ()
    """The newest `ImpactCounts.day`s, so that a repeated check-in counts once."""
    metered_day: int = -1
    """The same for the wire meter's last finished day."""
    entries: tuple[ImpactEntry, ...] = ()


class Screening(Record, frozen=True, gc=False):
    """What the gateways have concluded from a device's recent updates."""

    score: int = 0
    sketch: bytes = b""
    is_exempt: bool = False
    """Whether an operator has turned automatic quarantine off for the device."""


class Quarantine(Record, frozen=True, gc=False):
    """A device gets downloads, but no assignment before `probe_time`."""

    start_time: float
    cause: str
    """An `aggregation.screening.Anomaly`, or "operator"."""
    probe_time: float | None
    """None if only an operator ends the quarantine."""
    remaining_turn_count: int = 0
    """The turns to skip in any case. A site's settings or a slower pace make turns rarer."""


class ModelProgress(Record, frozen=True, gc=False):
    """A device's part in the training of one model."""

    due_time: float | None = None
    """The start of the slot of the device's next contact. None before the first check-in."""
    selected_version: int | None = None
    """The base version of an assignment whose update has no verdict yet."""
    acknowledged_version: int | None = None
    receipt: Receipt = Receipt()
    transfer: Transfer = Transfer()
    transfer_day: int = -1
    """The `Ledger.day` on which `transfer` was charged, or -1 once that day has ended."""
    upload_credit: int = 0
    """Bytes that the ledger has charged on its day for an upload that has no verdict yet."""
    upload_repeat_count: int = 0
    contact: Contact | None = None
    error_report: ErrorReport | None = None
    """The latest one. Most check-ins carry none."""
    surge_report: SurgeReport | None = None
    screening: Screening | None = None
    quarantine: Quarantine | None = None
    is_download_only: bool = False
    """Whether the contact at `due_time` is no turn to train."""
    serving_report: ServingReport | None = None
    """None while the head forecasts."""
    impact_report: ImpactReport | None = None
    loss_report: LossReport | None = None


_NO_PROGRESS = ModelProgress()


class DeviceRecord(Record, frozen=True, gc=False):
    """A device's record, with the progress of `model_id` selected."""

    FORMAT_VERSION: ClassVar[bytes] = bytes([FORMAT_VERSION])

    enrollment: Enrollment
    ledger: Ledger = Ledger()
    agent: AgentReport = AgentReport()
    progress: ModelProgress = _NO_PROGRESS
    model_id: int = DEFAULT_MODEL_ID
    other_progress: dict[int, ModelProgress] = msgspec.field(default_factory=dict)
    """By model ID."""
    privacy: PrivacyState | None = None
    """None if no setting applies. With local privacy, the first check-in sets it."""
    other_agents: dict[int, AgentReport] = msgspec.field(default_factory=dict)

    def replace_enrollment(self, **changes: Any) -> Self:
        return replace(self, enrollment=replace(self.enrollment, **changes))

    def replace_progress(self, **changes: Any) -> Self:
        return replace(self, progress=replace(self.progress, **changes))


class DeviceCounts(Record, frozen=True):
    """Each enrollment compares and writes it, so no number, rank, ID or key is issued twice."""

    by_tier: dict[int, int]


class _RecordStart(Record, frozen=True, gc=False):
    enrollment: Enrollment


_ENROLLMENT_DECODER = msgspec.msgpack.Decoder(_RecordStart)
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(DeviceRecord)


def encode_record(record: DeviceRecord) -> bytes:
    """Return the summary row and the fields, both with the default model selected."""
    if record.model_id != DEFAULT_MODEL_ID:
        record = select_model(record, DEFAULT_MODEL_ID)
    return encode_summary(record) + _ENCODER.encode(record)


def decode_record(value: bytes, model_id: int = DEFAULT_MODEL_ID) -> DeviceRecord:
    if not value.startswith(DeviceRecord.FORMAT_VERSION):
        raise ValueError(f"DeviceRecord has the unsupported format {value[:1].hex()}")
    record = _DECODER.decode(value[SUMMARY_BYTES:])
    return record if model_id == DEFAULT_MODEL_ID else select_model(record, model_id)


def decode_enrollment(value: bytes) -> Enrollment:
    """Like `decode_record(value).enrollment`, but faster."""
    return _ENROLLMENT_DECODER.decode(value[SUMMARY_BYTES:]).enrollment


def select_model(record: DeviceRecord, model_id: int) -> DeviceRecord:
    models = dict(record.other_progress)
    if record.progress != _NO_PROGRESS:
        models[record.model_id] = record.progress
    progress = models.pop(model_id, _NO_PROGRESS)
    agents = record.other_agents | {record.model_id: record.agent}
    agent = agents.pop(model_id, AgentReport())
    return replace(
        record,
        agent=agent,
        progress=progress,
        model_id=model_id,
        other_progress=models,
        other_agents={key: item for key, item in agents.items() if item != AgentReport()},
    )
