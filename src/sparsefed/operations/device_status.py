"""One device's state, and the reason why it is or is not contributing."""

from enum import StrEnum

import msgspec

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES
from sparsefed.coordinator.gateway.quarantine import OPERATOR_CAUSE
from sparsefed.coordinator.state.records import Contact, DeviceRecord
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.operations.registry import StoredDevice
from sparsefed.protocol.faults import DeviceFault, list_fault_names
from sparsefed.protocol.messages import Reason, Verdict
from sparsefed.version import format_version_code

# A device that misses its check-in tries again in each following round.
_SILENCE_ROUND_COUNT = 2
# A busy device first delays its check-in by two rounds.
_BUSY_SILENCE_ROUND_COUNT = _SILENCE_ROUND_COUNT + 2
_BUSY_BIT = DeviceFault.BUSY.value
# A duplicate of a check-in also looks like a meter that has gone back.
_DUPLICATE_CHECK_IN_BYTES = 2 * CONTACT_OVERHEAD_BYTES
_EXHAUSTED_BUDGET_SHARE = 0.9

_MISSING_UPDATE_CAUSES = (
    "it has no usable telemetry (see 'sparsefed check-telemetry'), its busy signal is set, or it "
    "lost its link."
)
_REASON_EXPLANATIONS = {
    Reason.VERSION_CLOSED: "Its update arrived after the version was sealed. If this repeats, its "
    "link or processor is too slow for the round: raise round_seconds.",
    Reason.INVALID_PAYLOAD: "Its update was malformed. Check the agent's version and the hardware.",
    Reason.NORM_EXCEEDED: "Its update exceeded the norm bound. Check the agent's version.",
    Reason.OVER_BUDGET: "It has spent its daily budget, and continues on the next UTC day.",
    Reason.TOO_MANY_REPEATS: "It repeated one transfer too often. Look for a reboot loop, a "
    "read-only state directory or a link that drops long transfers.",
    Reason.PAUSED: "Training was paused at its last contact.",
    Reason.SITE_PAUSED: "Its site was paused at its last contact. 'sparsefed configure --site "
    "SITE --resume' continues its training.",
    Reason.OUTSIDE_TRAINING_HOURS: "Its last contact was outside the training hours of its site.",
    Reason.CATCHING_UP: "It is downloading the current model, and trains once it has it.",
    Reason.STALE_TRANSFER: "It sent an outdated transfer number: its state was restored from a "
    "backup, or two devices share the credential.",
    Reason.ROUND_CLOSING: "It checked in too late in the round to train.",
    Reason.CANNOT_TRAIN: "It reports that it cannot train, because it is busy or has too few "
    "telemetry rows. Check its telemetry file with 'sparsefed check-telemetry'.",
    Reason.IDENTITY_MISMATCH: "It lacks a telemetry column or the files for a model from "
    "'sparsefed replace-model'. Or it has other model files than the cluster: copy those of its "
    "enrollment again. Or the cluster runs on data directories from before a restore: use "
    "'sparsefed backup' and 'sparsefed restore'. The device's log says which.",
}
_QUARANTINE_EXPLANATIONS = {
    "unrelated": "Its updates kept changing weights that other devices' updates do not change.",
    "opposed": "Its large updates kept pointing against those of the other devices.",
    "repeated": "It kept sending nearly the same large update, unlike the other devices.",
    OPERATOR_CAUSE: "An operator has quarantined it.",
}


class DeviceState(StrEnum):
    ACTIVE = "active"
    SILENT = "silent"
    NEVER_SEEN = "never_seen"
    REVOKED = "revoked"
    QUARANTINED = "quarantined"
    BUSY = "busy"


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
    shell_count: int | None
    head_version: int
    error_percent: int | None
    charged_bytes: int
    """The ledger's total for today."""
    metered_bytes: int
    """The device's wire meter at its last contact today, with the meter's reserve, plus an
    estimate of the bytes that a lost or restored meter no longer counts."""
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


def get_device_state(record: DeviceRecord, view: ClusterView) -> DeviceState:
    if record.revoked:
        return DeviceState.REVOKED
    if record.quarantine is not None:
        return DeviceState.QUARANTINED
    if record.contact is None:
        return DeviceState.NEVER_SEEN
    expected_time = max(record.contact.next_check_in, record.contact.time)
    is_busy = record.faults & _BUSY_BIT
    round_count = _BUSY_SILENCE_ROUND_COUNT if is_busy else _SILENCE_ROUND_COUNT
    if view.time > expected_time + round_count * view.control.plan.round_seconds:
        return DeviceState.SILENT
    return DeviceState.BUSY if is_busy else DeviceState.ACTIVE


def is_over_budget(record: DeviceRecord, view: ClusterView) -> bool:
    """Return whether the budget of `view` stops the device today, also if it was lowered."""
    if record.contact is None or record.revoked or record.ledger.day != view.clock.day:
        return False
    used_bytes = max(get_bytes_today(record, view.clock.day))
    return used_bytes > view.control.plan.daily_bytes or record.contact.reason == Reason.OVER_BUDGET


def get_held_version(record: DeviceRecord, contact: Contact) -> int:
    """Return the newest version that the device is known to have activated.

    `contact.version` precedes that contact's download. An update proves its base version.
    """
    was_assigned = contact.reason == Reason.NONE
    return max(contact.version, record.receipt.base_version) if was_assigned else contact.version


def get_bytes_today(record: DeviceRecord, day: int) -> tuple[int, int]:
    """Return the charged and the metered bytes of `day`."""
    ledger = record.ledger
    if ledger.day != day:
        return 0, 0
    return ledger.charged_bytes, ledger.metered_bytes + ledger.unmetered_bytes


def describe_device(device: StoredDevice, view: ClusterView) -> DeviceStatus:
    record, view = device.record, view.select_site(device.record.site)
    contact, receipt, quarantine = record.contact, record.receipt, record.quarantine
    state = get_device_state(record, view)
    charged_bytes, metered_bytes = get_bytes_today(record, view.clock.day)
    next_check_in = contact.next_check_in if contact and not record.revoked else None
    return DeviceStatus(
        time=view.convert_to_utc(view.time),
        device_id=record.device_id,
        device_number=device.number,
        site=record.site,
        tier=record.tier,
        state=state,
        diagnosis=_diagnose_device(record, state, view),
        version=get_held_version(record, contact) if contact else None,
        shell_count=contact.shell_count if contact else None,
        head_version=view.head.version,
        error_percent=record.error_report.percent if record.error_report else None,
        charged_bytes=charged_bytes,
        metered_bytes=metered_bytes,
        daily_bytes=view.control.plan.daily_bytes,
        last_contact=view.convert_to_utc(contact.time) if contact else None,
        last_reason=_get_name(contact.reason) if contact else None,
        next_check_in=view.convert_to_utc(next_check_in),
        last_verdict=_get_name(receipt.verdict),
        last_verdict_reason=_get_name(receipt.reason),
        last_verdict_version=receipt.base_version if receipt.verdict else None,
        regression_percent=record.error_report.regression_percent if record.error_report else None,
        faults=list_fault_names(record.faults),
        error_version=record.error_report.version if record.error_report else None,
        is_over_budget=is_over_budget(record, view),
        agent_version=format_version_code(record.agent_version) if contact else None,
        quarantine_time=view.convert_to_utc(quarantine.start_time) if quarantine else None,
        quarantine_cause=quarantine.cause if quarantine else None,
        next_probe_time=view.convert_to_utc(quarantine.probe_time) if quarantine else None,
    )


def _get_name(code: Reason | Verdict | None) -> str | None:
    return code.name.lower() if code else None


def _diagnose_device(record: DeviceRecord, state: DeviceState, view: ClusterView) -> str:
    if record.revoked:
        return "Its credential is revoked. 'sparsefed enroll --replace-revoked' issues a new one."
    if quarantine := record.quarantine:
        recovery = (
            "" if quarantine.probe_time is None else "its probe updates are normal, or until "
        )
        return (
            f"{_QUARANTINE_EXPLANATIONS.get(quarantine.cause, 'It is quarantined.')} It gets new "
            f"versions, but no regular assignment until {recovery}'sparsefed release'."
        )
    if record.contact is None:
        return (
            "It has never checked in. Check that the agent runs, that it has this cluster's "
            "credential, and that it can reach the addresses in the credential."
        )
    ledger = record.ledger
    if ledger.day == view.clock.day and ledger.unmetered_bytes > _DUPLICATE_CHECK_IN_BYTES:
        return (
            f"Its wire meter has forgotten about {ledger.unmetered_bytes:,} bytes today: its state "
            "directory is lost or restored when it restarts, or two devices share its credential. "
            "Keep its enrollment directory on persistent storage."
        )
    if is_over_budget(record, view):
        return _REASON_EXPLANATIONS[Reason.OVER_BUDGET]
    if state is DeviceState.BUSY:
        return (
            "Its busy signal was set at its last contact. It gets new versions, and trains again "
            "once the firmware clears the signal."
        )
    if state is DeviceState.SILENT:
        used_bytes = max(get_bytes_today(record, view.clock.day))
        if used_bytes >= _EXHAUSTED_BUDGET_SHARE * view.control.plan.daily_bytes:
            return (
                "It missed its check-in, and its budget was nearly spent. Its wire meter has "
                "probably stopped it until the next UTC day."
            )
        return (
            "It missed its check-in: it is off, its agent has stopped, or it cannot reach a "
            "gateway. Check the rest of its site with 'sparsefed status --site', then its log."
        )
    if view.control.settings.paused:
        return "Training is paused. 'sparsefed resume' continues it."
    if record.contact.reason == Reason.CANNOT_TRAIN and record.faults:
        names = ", ".join(list_fault_names(record.faults))
        return f"It cannot train, and reports these faults: {names}. Its log has the details."
    if record.contact.reason in _REASON_EXPLANATIONS:
        return _REASON_EXPLANATIONS[record.contact.reason]
    if record.selected_version is not None:
        if view.time < view.schedule.get_deadline(record.contact.time):
            return f"It is training for this round. If no verdict follows: {_MISSING_UPDATE_CAUSES}"
        return f"It sent no update for its last assignment: {_MISSING_UPDATE_CAUSES}"
    if record.acknowledged_version == view.head.version:
        return "Its update is acknowledged, and is applied when the version reaches its quorum."
    return _REASON_EXPLANATIONS.get(
        record.receipt.reason, "It is on schedule. A device is idle between its check-ins."
    )
