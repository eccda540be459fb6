"""The paths and bodies of the rollouts' API."""

from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from sparsefed.coordinator.rollouts.decision import DEFAULT_STEP_SECONDS, find_obstacle
from sparsefed.coordinator.rollouts.records import FinishedRollout, Gate, Outcome, Rollout
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.operations.messages import Index, VersionOrTag
from sparsefed.units import SECONDS_PER_DAY

ROLLOUTS_PATH = "/v1/rollouts"
DECISION_PATH = "/v1/rollouts/decision"
GATE_PATH = "/v1/rollouts/gate"
TAGS_PATH = "/v1/tags"
PINS_PATH = "/v1/pins"

DEFAULT_STEPS = 1.0, 10.0, 100.0


class TagRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    version: VersionOrTag | None
    """None deletes the tag."""


class PinRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    site: Annotated[str, msgspec.Meta(min_length=1, max_length=256)] | None
    """None: every site without a pin of its own."""
    version: VersionOrTag | None
    """None removes the pin."""
    dry_run: bool = False
    """Refuse an invalid pin, but change nothing."""


class GateRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    gate: Gate


class StartRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: VersionOrTag
    observed_count: Index
    """`started_count` before the first attempt, so that a retry starts no second rollout."""
    steps: tuple[float, ...] = DEFAULT_STEPS
    step_seconds: float = DEFAULT_STEP_SECONDS


class DecisionRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    number: Index
    outcome: Literal["promoted", "aborted"]


class RolloutStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Times are Unix seconds."""

    time: float = 0.0
    head_version: int = 0
    gate: Gate = "auto"
    gate_obstacle: str | None = None
    """Why the leader offers no candidates, or None if it does."""
    serving_version: int | None = None
    """None: the head forecasts."""
    due_time: float | None = None
    """The earliest time at which the leader offers a candidate, or returns to the head."""
    running: Rollout | None = None
    history: tuple[FinishedRollout, ...] = ()
    """The last 16, oldest first."""
    tags: dict[str, int] = {}
    pins: dict[str, int] = {}
    """By site. The empty name stands for all other sites."""
    started_count: int = 0
    promoted_count: int = 0
    aborted_count: int = 0

    @property
    def last_abort(self) -> FinishedRollout | None:
        """The last abort by the evidence, until a promotion, or until its baseline is replaced."""
        decided = [
            item
            for item in self.history
            if item.outcome is Outcome.PROMOTED
            or (item.outcome is Outcome.ABORTED and not item.is_by_operator)
        ]
        if not decided or (last := decided[-1]).outcome is not Outcome.ABORTED:
            return None
        is_in_force = self.serving_version == last.rollout.baseline_version
        if self.serving_version is None:  # Without the gate, the head returns at once.
            is_in_force = self.time < last.end_time + SECONDS_PER_DAY
        return last if is_in_force else None


def describe_rollouts(view: ClusterView) -> RolloutStatus:
    record, convert = view.rollouts, view.convert_to_utc

    def convert_rollout(rollout: Rollout) -> Rollout:
        start_time, look_time = convert(rollout.start_time), convert(rollout.look_time)
        return replace(rollout, start_time=start_time, look_time=look_time)

    obstacle = find_obstacle(view)
    if record.serving_version is None:
        obstacle = obstacle or find_obstacle(view, record.comparing_count)
    is_waiting = record.serving_version is not None and record.running is None
    return RolloutStatus(
        time=convert(view.time),
        head_version=view.head.version,
        gate=record.gate,
        gate_obstacle=obstacle,
        serving_version=record.serving_version,
        due_time=convert(max(record.due_time, view.time)) if is_waiting else None,
        running=record.running and convert_rollout(record.running),
        history=tuple(
            replace(item, rollout=convert_rollout(item.rollout), end_time=convert(item.end_time))
            for item in record.history
        ),
        tags=record.tags,
        pins=record.pins,
        started_count=record.started_count,
        promoted_count=record.promoted_count,
        aborted_count=record.aborted_count,
    )
