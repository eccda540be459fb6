"""A device's state and activity by ordered rules on its full record, without its summary row."""

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES, compute_payload_expansion
from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS
from sparsefed.coordinator.devices.ledger_counts import get_metered_bytes, has_lost_state
from sparsefed.coordinator.state.cluster_time import get_day_start
from sparsefed.protocol.faults import DeviceFault, is_other_interval
from sparsefed.protocol.messages import Reason
from sparsefed.protocol.slack import compute_margin_bytes, compute_retransmission_bytes

HARMLESS_FAULTS = DeviceFault.GAP | DeviceFault.HOOK | DeviceFault.OUTPUT | DeviceFault.SPIKE


def find_first_true(**conditions):
    return next(name for name, is_true in conditions.items() if is_true)


def is_meter_spent(record, view, daily_bytes):
    payload_bytes = sum(part.length for part in record.progress.transfer.list_parts())
    if record.progress.contact.reason == Reason.NONE:
        payload_bytes += view.control.plan.shells[-1].upload_bytes
    wire_bytes = get_metered_bytes(record.ledger) + 2 * CONTACT_OVERHEAD_BYTES
    wire_bytes += round(compute_payload_expansion(daily_bytes) * payload_bytes)
    slack_bytes = max(compute_margin_bytes(daily_bytes), compute_retransmission_bytes(daily_bytes))
    return max(wire_bytes, record.ledger.charged_bytes) + slack_bytes >= 0.99 * daily_bytes


def classify_record(record, view):
    """Return the state, the activity and whether it is over budget. `view` must have an outage."""
    enrollment, ledger, agent = record.enrollment, record.ledger, record.agent
    progress, contact, receipt = record.progress, record.progress.contact, record.progress.receipt
    site = view.sites.get(enrollment.site, DEFAULT_SITE_SETTINGS)
    daily_bytes = site.daily_bytes or view.control.plan.daily_bytes
    is_today = ledger.day == view.clock.day
    is_over_budget = is_today and ledger.charged_bytes > daily_bytes
    if enrollment.revoked:
        return "revoked", "revoked", False
    if contact is None:
        return "quarantined" if progress.quarantine else "never_seen", "never_seen", is_over_budget

    is_busy, reason = agent.faults & DeviceFault.BUSY, contact.reason
    round_seconds = contact.round_seconds or view.control.plan.round_seconds
    grace_seconds = (4 if is_busy else 2) * round_seconds
    due_time = max(contact.next_check_in, contact.time)
    is_silent = view.time > due_time + grace_seconds
    state = find_first_true(
        quarantined=progress.quarantine,
        silent=is_silent,
        behind=reason in (Reason.IDENTITY_MISMATCH, Reason.CATCHING_UP),
        busy=is_busy,
        active=True,
    )

    is_new_day = view.time <= get_day_start(view.clock) + grace_seconds
    has_ledger = is_today or (ledger.day == view.clock.day - 1 and is_new_day)
    known_bytes = contact.verdict_daily_bytes or ledger.daily_bytes or daily_bytes
    is_stopped = has_ledger and is_meter_spent(record, view, known_bytes)
    start, end = view.clock.outage
    start = max([start, *(stop for begin, stop in view.clock.recoveries if begin < due_time)])
    is_affected = start - grace_seconds <= due_time <= end
    causes = {
        "meter_stopped": is_stopped and is_today and is_meter_spent(record, view, daily_bytes),
        "earlier_meter_stop": is_stopped,
        "backing_off": is_affected and view.time <= end + 2 * (end - start) + grace_seconds,
    }
    if has_lost_state(ledger) and has_ledger:
        return state, "state_lost", is_over_budget
    if is_silent:
        is_outdated = enrollment.enrollment_id == agent.agent_version == 0
        activity = find_first_true(**causes, outdated_agent=is_outdated, unreachable=True)
        return state, activity, is_over_budget

    lacks_data, faults = reason == Reason.CANNOT_TRAIN, agent.faults & ~int(HARMLESS_FAULTS)
    is_new = lacks_data and progress.acknowledged_version is None and not agent.interval_seconds
    has_other_interval = is_other_interval(agent.interval_seconds, view.control.interval_seconds)
    is_late = view.time > due_time + 240
    is_spent = is_today and max(ledger.charged_bytes, get_metered_bytes(ledger)) >= daily_bytes
    is_refused = is_today and reason == Reason.OVER_BUDGET
    is_selected = progress.selected_version is not None
    has_missed = contact.has_missed_update or view.time >= view.schedule.get_deadline(contact.time)
    shares_nothing = record.privacy and record.privacy.shares_nothing
    activity = find_first_true(
        quarantined=progress.quarantine,
        not_sharing=shares_nothing and reason != Reason.IDENTITY_MISMATCH,
        site_paused=site.paused and not shares_nothing,
        outside_hours=not site.is_within_hours(view.time) and not shares_nothing,
        busy=is_busy and not shares_nothing,
        other_model=reason == Reason.IDENTITY_MISMATCH,
        privacy_mismatch=reason == Reason.PRIVACY_MISMATCH,
        other_interval=lacks_data and has_other_interval,
        collecting_rows=is_new and not faults,
        no_rows=is_new and faults == DeviceFault.STALE,
        stale_telemetry=lacks_data and faults & DeviceFault.STALE,
        cannot_train=lacks_data,
        **{name: is_late and is_true for name, is_true in causes.items()},
        late_check_in=is_late,
        over_budget=is_over_budget,
        budget_spent=is_spent or (is_refused and not 0 < ledger.daily_bytes < daily_bytes),
        earlier_budget_spent=is_refused,
        repeated_transfer=is_today and reason == Reason.TOO_MANY_REPEATS,
        catching_up=is_today and reason == Reason.CATCHING_UP,
        staged=progress.acknowledged_version == view.head.version,
        allowance_spent=record.privacy and record.privacy.is_spent,
        no_update=is_selected and has_missed,
        late_update=receipt.reason == Reason.VERSION_CLOSED,
        invalid_update=receipt.reason in (Reason.INVALID_PAYLOAD, Reason.NORM_EXCEEDED),
        training=is_selected,
        idle=True,
    )
    if activity in ("training", "idle") and receipt.reason == Reason.TOO_MANY_REPEATS:
        activity = "repeated_transfer"
    return state, activity, is_over_budget
