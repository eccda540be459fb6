"""One device's state, and the reason why it is or is not contributing."""

import msgspec

from sparsefed.coordinator.devices.ledger_counts import get_metered_bytes, get_overrun_bytes
from sparsefed.coordinator.devices.records import DeviceRecord, Ledger
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.devices.summary_row import find_sent_version, get_held_version
from sparsefed.coordinator.devices.totals.activity import WITHOUT_DATA, Activity, DeviceState
from sparsefed.coordinator.devices.totals.classification import DeviceClassifier
from sparsefed.operations.health.activities import (
    ACTIVITIES,
    QUARANTINE_CAUSES,
    REPEATED_CHECK_IN_NOTE,
    ZERO_UPDATE_ADVICE,
)
from sparsefed.protocol.faults import DeviceFault, is_other_interval, list_fault_names
from sparsefed.protocol.messages import Reason, Verdict
from sparsefed.version import format_version_code


class DeviceStatus(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """Times are Unix seconds. Values that the device reports are None before its first contact."""

    time: float
    """The cluster's time at the read."""
    device_id: str
    device_number: int
    site: str
    tier: int
    state: DeviceState
    diagnosis: str
    version: int | None
    """The newest one that the device has confirmed. See also `sent_version`."""
    shell_count: int | None
    head_version: int
    error_percent: int | None
    charged_bytes: int
    """The ledger's total for today."""
    metered_bytes: int
    """The device's wire meter at its last contact today, without the meter's reserve, plus an
    estimate of the bytes that a lost or restored meter no longer counts. It is an upper bound:
    after a power loss during a transfer, it includes reserved bytes that never moved."""
    daily_bytes: int
    last_contact: float | None
    last_reason: str | None
    """Why the last check-in got no assignment."""
    next_check_in: float | None
    last_verdict: str | None
    last_verdict_reason: str | None
    last_verdict_version: int | None
    regression_percent: int | None = None
    faults: list[str] = []
    """What the device reports about its telemetry and its host."""
    quarantine_time: float | None = None
    quarantine_cause: str | None = None
    next_probe_time: float | None = None
    """From this time on, a quarantined device is selected, to test whether it has recovered."""
    agent_version: str | None = None
    error_version: int | None = None
    """The version that `error_percent` and `regression_percent` were measured on."""
    is_over_budget: bool = False
    """Whether `charged_bytes` exceeds the budget now in force."""
    activity: str | None = None
    """An `Activity`. A later release may add values."""
    sent_version: int | None = None
    """The newer version that its last contact has downloaded, unless that transfer failed."""
    overrun_bytes: int = 0
    """The excess of its wire meter over the budget, today or on its previous day of contact."""
    used_share: float = 0.0
    """The larger of `charged_bytes` and `metered_bytes`, divided by `daily_bytes`."""
    serving_version: int | None = None
    """The version that forecast at its last check-in, unless that was the one that it trains."""


class DevicePage(msgspec.Struct, frozen=True):
    devices: list[DeviceStatus]
    next_number: int | None
    """Where the search continues, or None at the fleet's end."""


def describe_device(device: StoredDevice, classifier: DeviceClassifier) -> DeviceStatus:
    record, view = device.record, classifier.view
    contact, receipt, quarantine = (
        record.progress.contact,
        record.progress.receipt,
        record.progress.quarantine,
    )
    result = classifier.classify_device(record)
    ledger = record.ledger if record.ledger.day == view.clock.day else Ledger()
    next_check_in = contact.next_check_in if contact and not record.enrollment.revoked else None
    faults, diagnosis = record.agent.faults, _diagnose_device(record, result.activity)
    if overrun_bytes := get_overrun_bytes(ledger) if result.has_overrun else 0:
        diagnosis += f" Its wire meter has exceeded a day's budget by {overrun_bytes:,} bytes."
    if result.has_zero_update:
        diagnosis += f" Its last update had only zeros. {ZERO_UPDATE_ADVICE}"
    if is_other_interval(record.agent.interval_seconds, view.control.interval_seconds):
        faults |= DeviceFault.OTHER_INTERVAL
        diagnosis += (
            f" Its rows are {record.agent.interval_seconds} s apart, and the fleet writes one"
            f" every {view.control.interval_seconds} s."
        )
    return DeviceStatus(
        time=view.convert_to_utc(view.time),
        device_id=record.enrollment.device_id,
        device_number=device.number,
        site=record.enrollment.site,
        tier=record.enrollment.tier,
        state=result.state,
        activity=result.activity,
        diagnosis=diagnosis,
        serving_version=report.version if (report := record.progress.serving_report) else None,
        version=get_held_version(record, contact) if contact else None,
        shell_count=contact.shell_count if contact else None,
        head_version=view.head.version,
        error_percent=record.progress.error_report.percent
        if record.progress.error_report
        else None,
        charged_bytes=ledger.charged_bytes,
        metered_bytes=get_metered_bytes(ledger),
        daily_bytes=result.daily_bytes,
        last_contact=view.convert_to_utc(contact.time) if contact else None,
        last_reason=_get_name(contact.reason) if contact else None,
        next_check_in=view.convert_to_utc(next_check_in),
        last_verdict=_get_name(receipt.verdict),
        last_verdict_reason=_get_name(receipt.reason),
        last_verdict_version=receipt.base_version if receipt.verdict else None,
        regression_percent=record.progress.error_report.regression_percent
        if record.progress.error_report
        else None,
        faults=list_fault_names(faults),
        error_version=record.progress.error_report.version
        if record.progress.error_report
        else None,
        is_over_budget=result.is_over_budget,
        sent_version=find_sent_version(record, contact) if contact else None,
        overrun_bytes=overrun_bytes,
        used_share=result.used_share,
        agent_version=format_version_code(record.agent.agent_version) if contact else None,
        quarantine_time=view.convert_to_utc(quarantine.start_time) if quarantine else None,
        quarantine_cause=quarantine.cause if quarantine else None,
        next_probe_time=view.convert_to_utc(quarantine.probe_time) if quarantine else None,
    )


def _get_name(code: Reason | Verdict | None) -> str | None:
    return code.name.lower() if code else None


def _diagnose_device(record: DeviceRecord, activity: Activity) -> str:
    row = ACTIVITIES[activity]
    sentences = [row.diagnosis]
    if activity in WITHOUT_DATA and record.agent.faults:
        sentences.append(
            f"It reports these faults: {', '.join(list_fault_names(record.agent.faults))}."
        )
    if activity is Activity.STATE_LOST:
        size = record.ledger.unmetered_bytes
        sentences.append(f"Its wire meter has forgotten about {size:,} bytes of check-ins.")
    if activity is Activity.UNREACHABLE and record.ledger.unmetered_bytes:
        sentences.append(REPEATED_CHECK_IN_NOTE)
    sentences.append(row.advice)
    if record.progress.quarantine and not record.enrollment.revoked:
        sentences.insert(
            0, QUARANTINE_CAUSES.get(record.progress.quarantine.cause, "It is quarantined.")
        )
        if record.progress.quarantine.probe_time is not None:
            sentences.append("Normal probe updates also end its quarantine.")
    return " ".join(sentences).strip()
