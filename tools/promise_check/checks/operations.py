"""The promises of docs/operations.md and of the failure model, beyond P1 to P6."""

from collections.abc import Iterator
from http import HTTPStatus

from sparsefed.operations.erasure import ERASURE_PATH
from sparsefed.units import SECONDS_PER_DAY

from ..history import Enrollment, Exchange, FinalState, Operation
from ..operator_session import REVOKE_PATH
from .timeline import Timeline, decode_request

# No response, a reply, and "no quorum".
_EXPECTED_STATUSES = (0, 200, 503)
_MAXIMUM_WAIT_SECONDS = 120


def check_revocations(timeline: Timeline) -> Iterator[str]:
    """Operations: a revoked device gets no model bytes, assignment or new acknowledgement."""
    for number, operation in find_revocations(timeline).items():
        for request, reply in timeline.list_replies():
            is_later = request.device_number == number and request.start > operation.end
            if is_later and (reply.parts or reply.assignment):
                yield f"the revoked device {number} was served at {request.end:.1f}"
        for update in timeline.updates.values():
            is_later = update.device_number == number and update.first_start > operation.end
            if is_later and update.is_acknowledged:
                yield f"{update} was acknowledged after the revocation"


def check_erasures(timeline: Timeline) -> Iterator[str]:
    """P6: in the end, every node lists the ID of each device, except the erased ones."""
    enrolled_ids = {x for item in timeline.list_events(Enrollment) for x in item.device_numbers}
    erasures = [item for item in timeline.list_events(Operation) if item.path == ERASURE_PATH]
    expected_ids = enrolled_ids - {item.body[0] for item in erasures}
    for state in timeline.list_events(FinalState):
        if wrong_ids := expected_ids ^ enrolled_ids.intersection(state.device_ids):
            yield f"{state.node} wrongly lists or omits {wrong_ids}"


def check_settings(timeline: Timeline) -> Iterator[str]:
    """Operations: replies follow the accepted settings, and a pause stops assignments."""
    for request, reply in timeline.list_replies():
        values = {"daily_bytes": reply.daily_bytes, "round_seconds": reply.round_seconds}
        for name, value in (values | ({"paused": False} if reply.assignment else {})).items():
            if value not in timeline.list_possible_values(name, request.start, request.end):
                yield f"a reply at {request.end:.1f} is based on {name} = {value}"


def check_schedule(timeline: Timeline) -> Iterator[str]:
    """Failure model: no fault postpones a contact by days, or by minutes if bytes are ample."""
    scarcity_time = timeline.list_changes("daily_bytes")[1].start
    end_times = {number: item.start for number, item in find_revocations(timeline).items()}
    for request, reply in timeline.list_replies():
        is_due = request.end < end_times.get(request.device_number, scarcity_time)
        if is_due and (seconds := reply.next_check_in - reply.time) > _MAXIMUM_WAIT_SECONDS:
            yield f"device {request.device_number} must wait {seconds:.0f} s at {request.end:.1f}"
        if (day_count := (reply.next_check_in - reply.time) / SECONDS_PER_DAY) > 2:
            yield f"device {request.device_number} must wait for {day_count:.0f} days"


def check_statuses(timeline: Timeline) -> Iterator[str]:
    """Protocol: a well-formed request gets a reply or 503, or 413 if the plan has shrunk."""
    for exchange in timeline.list_events(Exchange):
        if exchange.status not in _EXPECTED_STATUSES and not _is_too_large(timeline, exchange):
            yield f"status {exchange.status} at {exchange.end:.1f}"


def find_revocations(timeline: Timeline) -> dict[int, Operation]:
    """Return each revocation, by device number."""
    enrollments = timeline.list_events(Enrollment)
    numbers = {name: number for item in enrollments for name, number in item.device_numbers.items()}
    operations = timeline.list_events(Operation)
    paths = REVOKE_PATH, ERASURE_PATH
    return {numbers[item.body[0]]: item for item in operations if item.path in paths}


def _is_too_large(timeline: Timeline, exchange: Exchange) -> bool:
    """Return whether a status 413 follows the last recipe, and no later assignment had the size."""
    changes = timeline.list_changes("recipe")
    if exchange.status != HTTPStatus.REQUEST_ENTITY_TOO_LARGE or not changes:
        return False
    if exchange.end < (change := changes[-1]).start:
        return False
    return len(decode_request(exchange.request)[2]) > max(
        reply.assignment.upload_bytes
        for request, reply in timeline.list_replies()
        if reply.assignment and request.start > change.end
    )
