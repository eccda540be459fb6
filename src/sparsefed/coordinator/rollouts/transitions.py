"""The state machine of the serving version. Every change of it is one of these transitions.

Training continues at the head in every state. The record holds all that a decision needs, and is
written by compare-and-swap, so any leader continues where another has stopped. A rollback or a
replacement changes it in the transaction that publishes the new version.
"""

from enum import Enum, auto
from typing import Any

from msgspec.structs import replace

from sparsefed.coordinator.rollouts.records import (
    ERROR_METRICS,
    FinishedRollout,
    Outcome,
    Rollout,
    Rollouts,
)

_HISTORY_LENGTH = 16


class ServingState(Enum):
    FOLLOWING = auto()
    """Devices forecast with the head."""
    STABLE = auto()
    """Devices forecast with `serving_version`."""
    COMPARING = auto()
    """They also hold a candidate, which a sample scores and the step's share uses."""


class ServingEvent(Enum):
    FREEZE = auto()
    RELEASE = auto()
    START = auto()
    LOOK = auto()
    ADVANCE = auto()
    FINISH = auto()
    ROLL_BACK = auto()


TRANSITIONS = {
    (ServingState.FOLLOWING, ServingEvent.FREEZE): ServingState.STABLE,
    (ServingState.FOLLOWING, ServingEvent.ROLL_BACK): ServingState.FOLLOWING,
    (ServingState.STABLE, ServingEvent.RELEASE): ServingState.FOLLOWING,
    (ServingState.STABLE, ServingEvent.START): ServingState.COMPARING,
    (ServingState.STABLE, ServingEvent.ROLL_BACK): ServingState.STABLE,
    (ServingState.COMPARING, ServingEvent.LOOK): ServingState.COMPARING,
    (ServingState.COMPARING, ServingEvent.ADVANCE): ServingState.COMPARING,
    (ServingState.COMPARING, ServingEvent.FINISH): ServingState.STABLE,
}


def get_serving_state(record: Rollouts) -> ServingState:
    if record.running is not None:
        return ServingState.COMPARING
    return ServingState.FOLLOWING if record.serving_version is None else ServingState.STABLE


def freeze_version(record: Rollouts, head_version: int, due_time: float) -> Rollouts:
    changes = {"serving_version": head_version, "due_time": due_time, "loss_percent": 0.0}
    return _apply_event(record, ServingEvent.FREEZE, **changes)


def release_version(record: Rollouts, due_time: float) -> Rollouts:
    return _apply_event(record, ServingEvent.RELEASE, serving_version=None, due_time=due_time)


def start_rollout(record: Rollouts, rollout: Rollout) -> Rollouts:
    return _apply_event(record, ServingEvent.START, running=rollout, started_count=rollout.number)


def record_look(record: Rollouts, rollout: Rollout) -> Rollouts:
    return _apply_event(record, ServingEvent.LOOK, running=rollout)


def advance_step(record: Rollouts, rollout: Rollout) -> Rollouts:
    advanced = replace(rollout, step_index=rollout.step_index + 1, elapsed_seconds=0.0)
    return _apply_event(record, ServingEvent.ADVANCE, running=advanced)


def finish_rollout(record: Rollouts, finished: FinishedRollout, due_time: float) -> Rollouts:
    changes: dict[str, Any] = {"history": (*record.history, finished)[-_HISTORY_LENGTH:]}
    if finished.outcome is Outcome.PROMOTED:
        errors = (e for e in finished.rollout.evidence.estimates if e.metric in ERROR_METRICS)
        added_percent = max((e.mean for e in errors if e.tier is None), default=0.0)
        loss_percent = record.loss_percent + added_percent
        changes["loss_percent"] = 0.0 if finished.is_by_operator else max(loss_percent, 0.0)
        changes["serving_version"] = finished.rollout.candidate_version
        changes["promoted_count"] = record.promoted_count + 1
    elif finished.outcome is Outcome.ABORTED:
        changes["aborted_count"] = record.aborted_count + 1
    return _apply_event(record, ServingEvent.FINISH, running=None, due_time=due_time, **changes)


def cancel_rollout(record: Rollouts, cause: str, time: float) -> Rollouts:
    """End the running rollout, if there is one."""
    if record.running is None:
        return record
    finished = FinishedRollout(record.running, Outcome.CANCELLED, cause, time)
    return finish_rollout(record, finished, max(record.due_time, time))


def roll_back(record: Rollouts, target_version: int, new_version: int, time: float) -> Rollouts:
    """Serve `new_version`, except at the sites whose pin the rollback does not undo."""
    record = cancel_rollout(record, f"version {new_version} is a rollback", time)
    saved = {
        version: replace(item, is_undone=item.is_undone or version > target_version)
        for version, item in record.saved.items()
    }
    return _apply_event(
        record,
        ServingEvent.ROLL_BACK,
        serving_version=None if record.serving_version is None else new_version,
        loss_percent=0.0,
        promotion_end_time=0.0,
        pins={site: pin for site, pin in record.pins.items() if pin <= target_version},
        saved=saved,
    )


def reset_for_new_model(record: Rollouts, time: float) -> Rollouts:
    """No version of the previous model stays available."""
    record = cancel_rollout(record, "the model was replaced", time)
    if record.serving_version is not None:
        record = release_version(record, time)
    return replace(record, due_time=0.0, promotion_end_time=0.0, tags={}, pins={}, saved={})


def _apply_event(record: Rollouts, event: ServingEvent, **changes: Any) -> Rollouts:
    state, changed = get_serving_state(record), replace(record, **changes)
    if TRANSITIONS.get((state, event)) is not get_serving_state(changed):
        raise ValueError(f"{event.name} is invalid in the serving state {state.name}")
    return changed
