"""P3 and P6: what a real agent keeps and what it sends."""

import math
import re
import struct
from collections.abc import Iterator

import numpy as np

from sparsefed.campaign.recording.telemetry_file import MARKER
from sparsefed.protocol.messages import CheckIn

from ..history import AgentRequest, AgentResult, Enrollment
from .timeline import Timeline, decode_request

_REPORT_FIELDS = (
    "error_percent",
    "regression_percent",
    "faults",
    "surge_counts",
    "interval_seconds",
    "comparison",
    "cannot_compare",
    "impact_counts",
    "loss",
    "can_train",
)
_HEAD_PATTERN = re.compile(rb"POST / HTTP/1\.1\r\nHost:s\r\nContent-Length:\d+\r\n\r\n")
_MARKERS = [str(MARKER).encode(), struct.pack("<d", MARKER)]
# Four given bytes occur by chance in about one of 4,000 megabytes of compressed payloads.
_MARKERS += [struct.pack("<f", value) for value in (MARKER, math.log1p(MARKER))]


def check_mass(timeline: Timeline) -> Iterator[str]:
    """P3: at every index, produced = residual + pending + acknowledged."""
    for agent in timeline.list_events(AgentResult):
        sent = timeline.sum_payloads(
            update
            for update in timeline.updates.values()
            if update.device_number == agent.device_number
            and (update.is_acknowledged or update.header.sequence == agent.pending_sequence)
        )
        produced, residual = (np.frombuffer(x, "<i8") for x in (agent.produced, agent.residual))
        if count := np.count_nonzero(produced != residual + sent):
            yield f"the mass of agent {agent.device_number} differs at {count} indices"


def check_privacy(timeline: Timeline) -> Iterator[str]:
    """P6: requests hold only the protocol's fields, a coarse error ratio, and no marker."""
    for request in timeline.list_events(AgentRequest):
        name = f"a request of agent {request.device_number}"
        _, message, payload = decode_request(request.body)
        expected_size = 0 if isinstance(message, CheckIn) else message.size
        if not _HEAD_PATTERN.fullmatch(request.head) or len(payload) != expected_size:
            yield f"{name} has bytes outside the protocol's fields"
        if isinstance(message, CheckIn):
            percents = message.error_percent, message.regression_percent
            if any((percent or 0) % 5 for percent in percents):
                yield f"{name} has the error percentages {percents}"
        if any(marker in request.body for marker in _MARKERS):
            yield f"{name} contains a telemetry value"


def check_sharing(timeline: Timeline) -> Iterator[str]:
    """P6: with sharing none, an agent sends no update or report, and no device is assigned."""
    enrollments = [item for item in timeline.list_events(Enrollment) if item.shares_nothing]
    numbers = {number for item in enrollments for number in item.sites}
    for request in timeline.list_events(AgentRequest):
        if request.device_number in numbers:
            message = decode_request(request.body)[1]
            if not isinstance(message, CheckIn) or message.pending or message.sequence:
                yield f"agent {request.device_number} sent an update"
            elif names := [name for name in _REPORT_FIELDS if getattr(message, name)]:
                yield f"agent {request.device_number} sent {names}"
    for exchange, reply in timeline.list_replies():
        if exchange.device_number in numbers and reply.assignment:
            yield f"device {exchange.device_number} got an assignment at {exchange.end:.1f}"
