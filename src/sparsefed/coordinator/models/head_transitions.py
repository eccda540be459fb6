"""The head's state machine. Every change of the head is one of these transitions."""

from enum import Enum, auto
from typing import Any

from msgspec.structs import replace

from sparsefed.coordinator.models.records import Head, Replacement, Rollback


class HeadState(Enum):
    OPEN = auto()
    """Gateways stage updates."""
    SEALED = auto()
    """The set of updates is final, and any leader merges it."""
    ROLLING_BACK = auto()
    """Sealed until the staged updates, and then the old weights, are published."""
    REPLACING = auto()
    """Sealed until the staged updates, and then another model, are published."""


class HeadEvent(Enum):
    SET_DEADLINE = auto()
    CHANGE_ROLLOUTS = auto()
    ABORT = auto()
    SEAL = auto()
    PUBLISH_MERGE = auto()
    REQUEST_ROLLBACK = auto()
    CANCEL_ROLLBACK = auto()
    PUBLISH_ROLLBACK = auto()
    REQUEST_REPLACEMENT = auto()
    PUBLISH_REPLACEMENT = auto()


TRANSITIONS = {
    (HeadState.OPEN, HeadEvent.SET_DEADLINE): HeadState.OPEN,
    (HeadState.OPEN, HeadEvent.CHANGE_ROLLOUTS): HeadState.OPEN,
    (HeadState.OPEN, HeadEvent.ABORT): HeadState.OPEN,
    (HeadState.OPEN, HeadEvent.SEAL): HeadState.SEALED,
    (HeadState.OPEN, HeadEvent.REQUEST_ROLLBACK): HeadState.ROLLING_BACK,
    (HeadState.SEALED, HeadEvent.PUBLISH_MERGE): HeadState.OPEN,
    (HeadState.ROLLING_BACK, HeadEvent.PUBLISH_MERGE): HeadState.ROLLING_BACK,
    (HeadState.ROLLING_BACK, HeadEvent.CANCEL_ROLLBACK): HeadState.OPEN,
    (HeadState.ROLLING_BACK, HeadEvent.PUBLISH_ROLLBACK): HeadState.OPEN,
    (HeadState.OPEN, HeadEvent.REQUEST_REPLACEMENT): HeadState.REPLACING,
    (HeadState.REPLACING, HeadEvent.PUBLISH_MERGE): HeadState.REPLACING,
    (HeadState.REPLACING, HeadEvent.CANCEL_ROLLBACK): HeadState.OPEN,
    (HeadState.REPLACING, HeadEvent.PUBLISH_REPLACEMENT): HeadState.OPEN,
}


def get_head_state(head: Head) -> HeadState:
    if head.rollback is not None:
        return HeadState.REPLACING if head.replacement else HeadState.ROLLING_BACK
    return HeadState.SEALED if head.sealed else HeadState.OPEN


def set_deadline(head: Head, deadline: float) -> Head:
    return _apply_event(head, HeadEvent.SET_DEADLINE, deadline=deadline)


def change_rollouts(head: Head, digest: bytes) -> Head:
    return _apply_event(head, HeadEvent.CHANGE_ROLLOUTS, rollouts_digest=digest)


def abort_round(head: Head, next_deadline: float) -> Head:
    """An abort discards nothing: the staged updates count toward the next round's quorum."""
    aborted_count = head.aborted_count + 1
    return _apply_event(head, HeadEvent.ABORT, deadline=next_deadline, aborted_count=aborted_count)


def seal_round(head: Head, next_deadline: float, quorum: int) -> Head:
    return _apply_event(head, HeadEvent.SEAL, deadline=next_deadline, sealed_quorum=quorum)


def publish_merge(head: Head, oldest_version: int) -> Head:
    """`oldest_version` is ignored before a rollback, whose target must stay available."""
    return _publish_version(head, HeadEvent.PUBLISH_MERGE, 0 if head.rollback else oldest_version)


def request_rollback(head: Head, rollback: Rollback) -> Head:
    return _apply_event(head, HeadEvent.REQUEST_ROLLBACK, rollback=rollback)


def cancel_rollback(head: Head) -> Head:
    """Cancel a rollback or a replacement."""
    return _apply_event(head, HeadEvent.CANCEL_ROLLBACK)


def publish_rollback(head: Head, oldest_version: int) -> Head:
    return _publish_version(head, HeadEvent.PUBLISH_ROLLBACK, oldest_version)


def request_replacement(head: Head, replacement: Replacement, allow_below_quorum: bool) -> Head:
    rollback = Rollback(0, allow_below_quorum, replacement)  # The form that 0.2.0 stores and reads.
    return _apply_event(head, HeadEvent.REQUEST_REPLACEMENT, rollback=rollback)


def publish_replacement(head: Head, resumed_age: int) -> Head:
    """No version of the earlier model stays available."""
    head = _publish_version(head, HeadEvent.PUBLISH_REPLACEMENT, head.version + 1)
    return replace(head, model_version=head.version, resumed_age=resumed_age)


def _publish_version(head: Head, event: HeadEvent, oldest_version: int) -> Head:
    oldest_version = max(head.oldest_version, oldest_version)
    return _apply_event(head, event, version=head.version + 1, oldest_version=oldest_version)


def _apply_event(head: Head, event: HeadEvent, **changes: Any) -> Head:
    state = get_head_state(head)
    if (next_state := TRANSITIONS.get((state, event))) is None:
        raise ValueError(f"{event.name} is invalid while version {head.version} is {state.name}")
    if next_state is HeadState.OPEN:
        changes["rollback"] = None
    return replace(head, sealed=next_state is not HeadState.OPEN, **changes)
