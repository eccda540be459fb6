"""P4 and docs/rollouts.md: devices forecast with the version that pins and rollouts select."""

import math
import zlib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from itertools import pairwise, product

from sparsefed.operations.erasure import ERASURE_PATH
from sparsefed.protocol.messages import CheckIn, Reason
from sparsefed.protocol.serving import SERVING_VERSION_CODE, ServingAssignment

from ..history import AgentResult, Enrollment, Operation
from ..operator_session import ROLLBACK_PATH
from ..serving_changes import SERVING_METHODS
from .operations import find_revocations
from .timeline import Timeline


@dataclass(frozen=True)
class _ServingState:
    pins: dict[str | None, int] = field(default_factory=dict)
    version: int | None = None
    is_held: bool = False
    """After a promotion. Otherwise the leader returns to the head at a time of its choice."""
    candidate_version: int | None = None
    percent: float = 0

    def allows_assignment(self, site: str | None, serving: ServingAssignment | None) -> bool:
        if (pin := self.pins.get(site, self.pins.get(None))) is not None:
            return serving == ServingAssignment(pin)
        if serving is None:
            return self.candidate_version is None and not self.is_held
        versions = serving.version, serving.candidate_version
        is_share_valid = self.percent > 0 or not serving.uses_candidate
        return versions == (self.version, self.candidate_version) and is_share_valid

    def apply_operation(self, operation: Operation) -> "_ServingState":
        body = operation.body
        match operation.path:
            case "set_pin":
                pins = self.pins | {body["site"]: body["version"]}
                return replace(self, pins={k: v for k, v in pins.items() if v is not None})
            case "start_rollout":
                version = self.version if self.is_held else operation.result["serving_version"]
                return _ServingState(
                    self.pins, version, self.is_held, body["version"], body["steps"][0]
                )
            case "finish_rollout" if body["is_promoted"]:
                return _ServingState(self.pins, self.candidate_version, True)
            case "finish_rollout":
                return _ServingState(self.pins, self.version, self.is_held)
            case "set_gate" if self.candidate_version is None and not self.is_held:
                return _ServingState(self.pins)
            case "set_gate":
                return self
        pins = {site: pin for site, pin in self.pins.items() if pin <= body["target_version"]}
        return _ServingState(pins, operation.result)


def check_assignments(timeline: Timeline) -> Iterator[str]:
    """Rollouts: each reply names the versions that the operator's accepted changes select."""
    operations = [
        item
        for item in timeline.list_events(Operation)
        if item.is_accepted and item.path in (*SERVING_METHODS, ROLLBACK_PATH)
    ]
    states = [_ServingState()]
    for operation in operations:
        states.append(states[-1].apply_operation(operation))
    starts = [-math.inf, *(item.start for item in operations)]
    ends = [*(item.end for item in operations), math.inf]
    sites = {k: v for item in timeline.list_events(Enrollment) for k, v in item.sites.items()}
    erasures = {k: v for k, v in find_revocations(timeline).items() if v.path == ERASURE_PATH}
    for request, reply in timeline.list_replies():
        if not isinstance(request.message, CheckIn) or reply.identity:
            continue
        possible_states = [
            state
            for state, start, end in zip(states, starts, ends, strict=True)
            if start <= request.end and end >= request.start
        ]
        if request.message.agent_version < SERVING_VERSION_CODE:
            possible_states = [_ServingState()]
        possible_sites: list[str | None] = [sites[request.device_number]]
        if (erasure := erasures.get(request.device_number)) and erasure.start <= request.end:
            # An erased unit has no site.
            possible_sites = [None] if erasure.end < request.start else [None, *possible_sites]
        pairs = product(possible_states, possible_sites)
        if not any(state.allows_assignment(site, reply.serving) for state, site in pairs):
            yield f"{possible_sites} got {reply.serving} at {request.end:.1f}, in {possible_states}"


def check_comparisons(timeline: Timeline) -> Iterator[str]:
    """Rollouts: a check-in that only reports a comparison gets no transfer and no verdict."""
    for request, reply in timeline.list_replies():
        is_comparison = isinstance(request.message, CheckIn) and request.message.is_comparison_only
        if is_comparison and (reply.parts or reply.assignment or reply.verdict):
            yield f"device {request.device_number} got {reply} at {request.end:.1f}"


def check_servings(timeline: Timeline) -> Iterator[str]:
    """P4: a real agent forecasts with published weights, under a higher number after a change."""
    for agent in timeline.list_events(AgentResult):
        name = f"agent {agent.device_number}"
        for _, version, shell_count, checksum in agent.servings:
            lattice = timeline.lattices[version][: timeline.manifest.shell_bounds[shell_count]]
            if zlib.crc32(lattice.data) != checksum:
                yield f"{name} served other weights than those of version {version}"
        for earlier, later in pairwise([] if agent.is_rebooting else agent.servings):
            if later[0] < earlier[0] + (later[1] != earlier[1]):
                yield f"{name} served the number and version {later[:2]} after {earlier[:2]}"


def check_switches(timeline: Timeline) -> Iterator[str]:
    """Rollouts: after a whole transfer on an ample budget, an agent has the assigned version."""
    scarcity_time = timeline.list_changes("daily_bytes")[1].start
    for agent in timeline.list_events(AgentResult):
        servings: dict[int, set[ServingAssignment | None]] = defaultdict(set)
        reported_versions: dict[int, set[int | None]] = defaultdict(set)
        trained_numbers, incomplete_numbers = set(), set()
        for request in timeline.requests:
            message = request.message
            if request.device_number == agent.device_number and isinstance(message, CheckIn):
                reported_versions[message.transfer_number].add(message.serving_version)
                if reply := request.reply:
                    servings[message.transfer_number].add(reply.serving)
                    if reply.assignment and request.end < scarcity_time:
                        trained_numbers.add(message.transfer_number)
                    elif reply.reason != Reason.STALE_TRANSFER and not message.is_comparison_only:
                        # The agent may have received only this reply, which can lack parts.
                        incomplete_numbers.add(message.transfer_number)
        for number in trained_numbers - incomplete_numbers:
            # A repeat has only the parts that were charged, so the assignment must not change.
            serving, *others = servings[number - 1] | servings[number] | servings[number + 1]
            if serving and not others:
                expected = serving.candidate_version if serving.uses_candidate else serving.version
                if versions := reported_versions[number + 1] - {expected}:
                    yield f"agent {agent.device_number} served {versions} after getting {serving}"
