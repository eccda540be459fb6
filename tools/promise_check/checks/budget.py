"""P2: the ledger charges each transfer once, and neither it nor the wire exceeds the budget."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain

from sparsefed.protocol.messages import CheckIn, Reply, Verdict

from ..added_model import BUDGET_SHARE
from ..history import AgentResult
from .ordering import find_regressions
from .timeline import Request, Timeline

_MAXIMUM_SEND_COUNT = 1 + 8

Replies = list[tuple[Request, Reply]]


def check_charges(timelines: Sequence[Timeline]) -> Iterator[str]:
    """P2: the payloads of all models are charged, once, within the budget; charges never fall."""
    groups = [_group_by_device_day(timeline) for timeline in timelines]
    first_starts: dict[tuple[int, int, int], float] = {}
    for request in sorted(chain(*(x.requests for x in timelines)), key=lambda item: item.start):
        if isinstance(message := request.message, CheckIn):
            key = request.device_number, message.model_id, message.transfer_number
            first_starts.setdefault(key, request.start)
    model_counts = Counter(number for number, _ in {key[:2] for key in first_starts})
    for number, day in sorted(set(chain(*groups))):
        name, total_bytes = f"device {number} on day {day}", 0
        replies = sorted(chain(*(x[number, day] for x in groups)), key=lambda item: item[0].end)
        charges = [(request, reply.charged_bytes) for request, reply in replies]
        for request, charge, earlier_charge in find_regressions(charges):
            yield f"{name}: the charge fell from {earlier_charge} to {charge} at {request.end:.1f}"
        for timeline, group in zip(timelines, groups, strict=True):
            moved_bytes = 0
            for transfer_number, copies in _group_by_transfer(group[number, day]).items():
                amounts = {reply.charged_bytes for _, reply in copies}
                moved_bytes += max(len(request.download) for request, _ in copies)
                start = first_starts[number, timeline.model_id, transfer_number]
                budget = max(timeline.list_possible_values("daily_bytes", start, copies[0][0].end))
                # Another model's transfer can be charged between two repeats.
                if len(amounts) > 1 and model_counts[number] == 1:
                    yield f"{name}: repeats of transfer {transfer_number} are charged {amounts}"
                if not moved_bytes <= min(amounts) <= budget:
                    yield f"{name}: {moved_bytes} bytes moved, {min(amounts)} of {budget} charged"
                if sum(bool(request.download) for request, _ in copies) > _MAXIMUM_SEND_COUNT:
                    yield f"{name}: transfer {transfer_number} was sent too often"
            total_bytes += moved_bytes + _count_uploaded_bytes(timeline, number, day)
        if total_bytes > (charge := max(charge for _, charge in charges)):
            yield f"{name}: {total_bytes} bytes moved in both directions, {charge} are charged"


def check_shares(timelines: Sequence[Timeline]) -> Iterator[str]:
    """P2: the added model leaves the default one's share until that has made its contacts."""
    default_timeline, added_timeline = timelines
    default_numbers = {request.device_number for request in default_timeline.requests}
    for (number, _), replies in _group_by_device_day(added_timeline).items():
        start, end = min(request.start for request, _ in replies), replies[-1][0].end
        limit = BUDGET_SHARE * max(added_timeline.list_possible_values("daily_bytes", start, end))
        charge = max(reply.charged_bytes for _, reply in replies)
        if number not in default_numbers and charge > math.ceil(limit):
            yield f"device {number} was charged {charge} of the added model's {limit:.0f} bytes"


def check_wire_bytes(timeline: Timeline) -> Iterator[str]:
    """P2: the Ethernet frames of a real agent fit its budget on every day."""
    for agent in timeline.list_events(AgentResult):
        budget = get_largest_budget(timeline, agent)
        for day, size in agent.wire_bytes.items():
            if size > budget:
                yield f"agent {agent.device_number} moved {size} of {budget} bytes on day {day}"


def check_days(timeline: Timeline) -> Iterator[str]:
    """P2: the budget day is the UTC day, if a majority of the clocks is right."""
    days = {day for agent in timeline.list_events(AgentResult) for day in agent.wire_bytes}
    for day in {reply.day for _, reply in timeline.list_replies()} - days:
        yield f"the cluster was on day {day}, but the recorder's clock was on {sorted(days)}"


def get_largest_budget(timeline: Timeline, agent: AgentResult) -> int:
    """Return the largest budget that the agent was told while it ran."""
    requests = [item for item in timeline.requests if item.device_number == agent.device_number]
    return int(
        max(timeline.list_possible_values("daily_bytes", requests[0].start, requests[-1].end))
    )


def _group_by_device_day(timeline: Timeline) -> dict[tuple[int, int], Replies]:
    groups = defaultdict(list)
    for request, reply in timeline.list_replies():
        groups[request.device_number, reply.day].append((request, reply))
    return groups


def _group_by_transfer(replies: Replies) -> dict[int, Replies]:
    groups = defaultdict(list)
    for request, reply in replies:
        if reply.parts or reply.assignment:
            groups[reply.transfer_number].append((request, reply))
    return dict(sorted(groups.items()))


def _count_uploaded_bytes(timeline: Timeline, device_number: int, day: int) -> int:
    """Count the acknowledged updates whose whole life lies between two replies of `day`."""
    requests = [request for request, reply in timeline.list_replies() if reply.day == day]
    return sum(
        update.header.size
        for update in timeline.updates.values()
        if update.device_number == device_number
        and update.is_acknowledged
        and requests[0].end < update.first_start
        and update.verdicts[Verdict.ACKNOWLEDGED] < requests[-1].start
    )
