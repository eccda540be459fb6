"""Chooses the next transition of the serving version, without I/O."""

from collections import Counter
from collections.abc import Sequence
from enum import StrEnum

from msgspec.structs import replace

from sparsefed.budget.pace import Pace, is_pace_automatic
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.rollouts import transitions
from sparsefed.coordinator.rollouts.assignment import choose_sample_stride, find_pin
from sparsefed.coordinator.rollouts.evidence import (
    MINIMUM_REPORT_COUNT,
    Pair,
    describe_estimate,
    describe_harm,
    evaluate_pairs,
    has_quorum,
)
from sparsefed.coordinator.rollouts.records import FinishedRollout, Outcome, Rollout, Rollouts
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.protocol.messages import Reason
from sparsefed.protocol.serving import MINIMUM_COMPARED_ROW_COUNT, SERVING_VERSION_CODE
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

DEFAULT_STEP_SECONDS = 2.0 * SECONDS_PER_HOUR
MINIMUM_DEVICE_COUNTS = {"auto": 200, "on": 2 * MINIMUM_REPORT_COUNT, "off": 0}
"""By the setting of the gate. Once it is on, half as many keep it on."""
OPERATOR_TIMEOUT_SECONDS = 7.0 * SECONDS_PER_DAY

# No device uses an automatic candidate before its promotion.
_AUTOMATIC_STEPS = 0.0, 100.0
_LOOKS_PER_STEP = 8
_MAXIMUM_LOOK_SECONDS = 900.0
# Each candidate costs a device one split download and one copy on flash.
_MINIMUM_CANDIDATE_SECONDS = 4.0 * SECONDS_PER_HOUR
_LARGE_FLEET_CANDIDATE_PERIODS = 1.5  # With download-only contacts, a split costs the most.
_TIMEOUT_SECONDS, _TIMEOUT_PERIODS = 12.0 * SECONDS_PER_HOUR, 3  # 12 hours outlast a night.
_MAXIMUM_PERIOD_SECONDS = 8.0 * SECONDS_PER_HOUR
_INITIAL_SECONDS = 0.1 * SECONDS_PER_DAY  # In place of the fast pace, if the pace is fixed.
_CHECK_SECONDS = 0.5 * SECONDS_PER_HOUR
_ONLINE_PERIODS = 3
# The gate changes nothing for so long after an operator's choice, or a candidate without reports.
_HOLD_SECONDS = SECONDS_PER_DAY


class GateObstacle(StrEnum):
    """Why the leader offers no candidates."""

    SETTING = "the gate is off"
    FAST_PACE = "the model is new"
    RARE_REPORTS = "contacts or rows are too rare to judge a candidate"
    SMALL_FLEET = "too few devices can judge a candidate"


def find_obstacle(view: ClusterView, comparing_count: int | None = None) -> GateObstacle | None:
    """Without `comparing_count`, assume that all enrolled devices can compare versions."""
    control, record = view.control, view.rollouts
    if record.gate == "off":
        return GateObstacle.SETTING
    if comparing_count is None:
        comparing_count = sum(control.device_counts.values())
    is_on = record.serving_version is not None and record.comparing_count > 0
    if comparing_count * (2 if is_on else 1) < MINIMUM_DEVICE_COUNTS[record.gate]:
        return GateObstacle.SMALL_FLEET
    if record.gate == "on":
        return None
    if is_pace_automatic(control.settings):
        if control.progress.pace == Pace.FAST:
            return GateObstacle.FAST_PACE
    elif not is_on and view.head.model_age * control.plan.round_seconds < _INITIAL_SECONDS:
        return GateObstacle.FAST_PACE
    is_rare = _get_period_seconds(view) > _MAXIMUM_PERIOD_SECONDS and control.plan.pace != Pace.SLOW
    return (
        GateObstacle.RARE_REPORTS if is_rare or _get_row_seconds(view) > SECONDS_PER_DAY else None
    )


def is_decision_due(view: ClusterView) -> bool:
    record = view.rollouts
    if rollout := record.running:
        return abs(view.time - rollout.look_time) >= _get_look_seconds(rollout)
    # A time further ahead is from before a correction of the clock.
    if 0 < record.due_time - view.time <= OPERATOR_TIMEOUT_SECONDS:
        return False
    return record.serving_version is not None or find_obstacle(view) is None


def decide_rollouts(view: ClusterView, sample: Sequence[DeviceRecord]) -> Rollouts:
    """Return the record after a due decision. `sample` has the sampled devices' records."""
    record, time = view.rollouts, view.time
    if record.running:
        return _decide_step(view, record.running, sample)
    last = record.history[-1] if record.history else None
    # An outage must not open the gate, so devices count for longer than they are online. After one
    # of the cluster, or a restore, they count until a rollout has given them the time to return.
    seconds = 2.0 * SECONDS_PER_DAY
    if last and record.serving_version is not None:
        seconds += max(time - last.rollout.start_time, 0)
    recent = _select_recent(view, sample, seconds)
    count = sum(_can_compare(view, device) for device in recent)
    if find_obstacle(view, count):
        record = replace(record, comparing_count=count, due_time=time + _CHECK_SECONDS)
        if record.serving_version is None:
            return record
        return transitions.release_version(record, record.due_time)
    record = replace(record, comparing_count=count)
    if record.serving_version is None:
        due_time = time + _get_candidate_seconds(view) / 2
        return transitions.freeze_version(record, view.head.version, due_time)
    is_aborted = last and last.outcome is Outcome.ABORTED
    if view.head.version in (
        record.serving_version,
        last.rollout.candidate_version if last and is_aborted else None,
    ):
        return replace(record, due_time=time + _CHECK_SECONDS)
    rollout = create_rollout(view, record.serving_version, view.head.version, _AUTOMATIC_STEPS)
    return transitions.start_rollout(record, replace(rollout, is_automatic=True))


def create_rollout(
    view: ClusterView,
    baseline_version: int,
    candidate_version: int,
    steps: Sequence[float],
    step_seconds: float = DEFAULT_STEP_SECONDS,
) -> Rollout:
    return Rollout(
        number=view.rollouts.started_count + 1,
        candidate_version=candidate_version,
        baseline_version=baseline_version,
        steps=tuple(steps),
        step_seconds=step_seconds,
        is_automatic=False,
        sample_stride=choose_sample_stride(sum(view.control.device_counts.values())),
        start_time=view.time,
        look_time=view.time,
    )


def end_rollout(view: ClusterView, record: Rollouts, finished: FinishedRollout) -> Rollouts:
    """Apply `finished`, and schedule the gate's next candidate."""
    rollout, is_promoted = finished.rollout, finished.outcome is Outcome.PROMOTED
    if rollout.is_automatic:
        due_time = rollout.start_time + _get_candidate_seconds(view)
        is_held = finished.is_by_operator
    else:  # An abort keeps the hold of an earlier promotion.
        due_time, is_held = max(view.time, record.due_time), is_promoted
    if is_held:
        due_time = view.time + _HOLD_SECONDS
    if is_promoted:
        record = replace(record, promotion_end_time=due_time if is_held else 0.0)
    return transitions.finish_rollout(record, finished, due_time)


def _decide_step(view: ClusterView, rollout: Rollout, sample: Sequence[DeviceRecord]) -> Rollouts:
    rollout = _add_look(view, rollout, sample)
    record, evidence = transitions.record_look(view.rollouts, rollout), rollout.evidence

    def finish(outcome: Outcome, cause: str) -> Rollouts:
        return end_rollout(view, record, FinishedRollout(rollout, outcome, cause, view.time))

    report_seconds = _TIMEOUT_PERIODS * _get_period_seconds(view) + _get_row_seconds(view)
    timeout_seconds = max(_TIMEOUT_SECONDS, rollout.step_seconds, report_seconds)
    has_timed_out = rollout.elapsed_seconds >= timeout_seconds
    is_decidable = has_quorum(evidence)
    if (is_decidable or has_timed_out) and (cause := describe_harm(evidence)):
        return finish(Outcome.ABORTED, cause)
    is_proven = is_decidable and evidence.is_representative
    is_proven &= all(estimate.is_acceptable for estimate in evidence.estimates)
    is_proven &= rollout.step_index > 0 or not evidence.is_quiet
    suspect = next((item for item in evidence.estimates if item.is_suspect), None)
    has_evidence = bool(evidence.estimates) and not evidence.missing_tiers
    has_passed = is_proven or (has_timed_out and has_evidence and not suspect)
    next_steps = rollout.steps[rollout.step_index + 1 :]
    if has_passed and next_steps and rollout.elapsed_seconds >= rollout.step_seconds:
        if next_steps[0] < 100:
            return transitions.advance_step(record, rollout)
        cause = "it is not worse" if is_proven else "no harm has shown until the timeout"
        return finish(Outcome.PROMOTED, cause)
    if has_timed_out and suspect:
        return finish(Outcome.ABORTED, f"probably {describe_estimate(suspect)}")
    has_expired = rollout.elapsed_seconds >= max(OPERATOR_TIMEOUT_SECONDS, timeout_seconds)
    # The gate waits for a missing tier, because the head would serve on that tier without a test.
    if rollout.is_automatic and (has_expired or (has_timed_out and not evidence.estimates)):
        record = finish(Outcome.CANCELLED, "too few devices have compared it")
        record = replace(record, comparing_count=evidence.report_count)
        return transitions.release_version(record, view.time + _HOLD_SECONDS)
    if has_expired:
        return finish(Outcome.CANCELLED, "no operator has promoted it in 7 days")
    return record


def _add_look(view: ClusterView, rollout: Rollout, sample: Sequence[DeviceRecord]) -> Rollout:
    period_seconds = _get_period_seconds(view)
    online = _select_recent(view, sample, _ONLINE_PERIODS * period_seconds)
    # An outage must not lower the expected counts. A device that was silent for the week before the
    # start has probably been removed.
    age_seconds = max(view.time - rollout.start_time, 0)
    pairs, expected = list[Pair](), list[DeviceRecord]()
    for device in _select_recent(view, sample, age_seconds + OPERATOR_TIMEOUT_SECONDS):
        enrollment, report = device.enrollment, device.progress.serving_report
        if report and report.rollout_number == rollout.number:
            pairs.append(Pair(enrollment.site, enrollment.tier, report))
        elif not _can_compare(view, device):
            continue
        expected.append(device)
    expected_counts = Counter(device.enrollment.tier for device in expected)
    # A look without a test spends nothing of the false abort rate.
    look_count = rollout.look_count + (len(pairs) >= MINIMUM_REPORT_COUNT)
    evidence = evaluate_pairs(pairs, expected_counts, look_count, view.rollouts.loss_percent)
    reports = filter(None, (device.progress.serving_report for device in online))
    user_count = sum(report.version == rollout.candidate_version for report in reports)
    longest_seconds = 2 * max(_get_look_seconds(rollout), view.control.plan.round_seconds)
    seconds = min(max(view.time - rollout.look_time, 0), longest_seconds)
    # Time ends steps and causes timeouts, so it counts only while enough devices for a test reach
    # the cluster. If fewer can compare, and after a week, any device suffices.
    is_testable = len(expected) >= MINIMUM_REPORT_COUNT and age_seconds < OPERATOR_TIMEOUT_SECONDS
    devices, required_count = (expected, MINIMUM_REPORT_COUNT) if is_testable else (sample, 1)
    if len(_select_recent(view, devices, seconds + period_seconds)) < required_count:
        seconds = 0
    return replace(
        rollout,
        look_time=view.time,
        look_count=look_count,
        elapsed_seconds=rollout.elapsed_seconds + seconds,
        evidence=replace(evidence, candidate_percent=100 * user_count / max(len(online), 1)),
    )


def _select_recent(
    view: ClusterView, sample: Sequence[DeviceRecord], seconds: float
) -> list[DeviceRecord]:
    return [
        device
        for device in sample
        if (contact := device.progress.contact)
        and contact.time >= view.time - seconds
        and not device.enrollment.revoked
    ]


def _can_compare(view: ClusterView, device: DeviceRecord) -> bool:
    """A device without telemetry, or one that shares nothing, sends no error report.

    The report outlasts a replacement of the model, also by one that the device does not run.
    """
    report, contact = device.progress.error_report, device.progress.contact
    is_mismatch = contact is not None and contact.reason is Reason.IDENTITY_MISMATCH
    return (
        report is not None
        and not report.cannot_compare
        and not (is_mismatch and report.version < view.head.model_version)
        and device.enrollment.tier >= (view.control.settings.minimum_tier or 0)
        and device.agent.agent_version >= SERVING_VERSION_CODE
        and find_pin(view.rollouts, device.enrollment.site) is None
    )


def _get_period_seconds(view: ClusterView) -> float:
    """Return the longest time between two contacts of a device."""
    plan, counts = view.control.plan, view.control.device_counts
    slots = (plan.get_contact_slots(tier) for tier in plan.tiers if counts.get(tier))
    return plan.round_seconds * max(slots, default=1)


def _get_row_seconds(view: ClusterView) -> float:
    """Return the time until a device has enough new rows, with their outcomes."""
    return 2 * MINIMUM_COMPARED_ROW_COUNT * view.control.interval_seconds


def _get_candidate_seconds(view: ClusterView) -> float:
    period_count = _LARGE_FLEET_CANDIDATE_PERIODS if view.control.plan.contacts_per_turn > 1 else 1
    return max(_MINIMUM_CANDIDATE_SECONDS, period_count * _get_period_seconds(view))


def _get_look_seconds(rollout: Rollout) -> float:
    return min(rollout.step_seconds / _LOOKS_PER_STEP, _MAXIMUM_LOOK_SECONDS)
