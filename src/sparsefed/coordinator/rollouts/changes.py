"""The operator's changes of tags, pins and rollouts. Each can be repeated safely."""

import asyncio
import itertools
import math
import re
from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from sparsefed.coordinator.models.versions import check_version_is_readable
from sparsefed.coordinator.rollouts import decision, transitions
from sparsefed.coordinator.rollouts.leader import log_transition
from sparsefed.coordinator.rollouts.records import FinishedRollout, Gate, Outcome, Rollouts
from sparsefed.coordinator.rollouts.store import is_version_undone, write_rollouts
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView, read_view
from sparsefed.errors import InputError

_MAXIMUM_SAVED_COUNT = 100
_MAXIMUM_TAG_COUNT = 1_000
_MAXIMUM_PIN_COUNT = 10_000
_MAXIMUM_STEP_COUNT = 20
_TAG_PATTERN = re.compile(r"(?!auto$)[A-Za-z][\w.-]{0,63}", re.ASCII)
_POLL_SECONDS = 0.05


def resolve_version(tags: Mapping[str, int], version: int | str) -> int:
    """Return the number of `version`, which may be a tag's name."""
    if isinstance(version, int):
        return version
    if version not in tags:
        names = ", ".join(sorted(tags)[:20]) or "none"
        raise InputError(
            f"{version!r} is neither a version number nor a tag; the tags are: {names}"
        )
    return tags[version]


async def set_tag(context: CoordinatorContext, name: str, version: int | None) -> None:
    """Point the tag `name` at `version`, or delete it."""
    if not _TAG_PATTERN.fullmatch(name):
        raise InputError(
            f"the tag name {name!r} must start with a letter, have at most 64 letters, digits, "
            "'.', '_' or '-', and not be 'auto'"
        )

    def change(view: ClusterView) -> Rollouts:
        tags = _set_item(view.rollouts.tags, name, version, _MAXIMUM_TAG_COUNT, "tags")
        return replace(view.rollouts, tags=tags)

    await _change_rollouts(context, change, version, is_served=False)


async def set_pin(
    context: CoordinatorContext, site: str, version: int | None, is_dry_run: bool = False
) -> None:
    """Make `site` forecast with `version`, or remove its pin. A dry run only raises InputError."""

    def change(view: ClusterView) -> Rollouts:
        pins = _set_item(view.rollouts.pins, site, version, _MAXIMUM_PIN_COUNT, "pins")
        return replace(view.rollouts, pins=pins)

    await _change_rollouts(context, change, version, is_dry_run=is_dry_run)


async def set_gate(context: CoordinatorContext, gate: Gate) -> None:
    """With "off", the head forecasts at once, or after an operator's rollout and promotion."""

    def change(view: ClusterView) -> Rollouts:
        record = replace(view.rollouts, gate=gate)
        if record.serving_version is None:
            return replace(record, due_time=0.0)
        if gate != "off":
            return record
        if record.running and record.running.is_automatic:
            record = transitions.cancel_rollout(record, "the gate was turned off", view.time)
        if not record.running and record.promotion_end_time <= view.time:
            record = transitions.release_version(record, view.time)
        return replace(record, due_time=record.promotion_end_time)

    await _change_rollouts(context, change)


async def start_rollout(
    context: CoordinatorContext,
    version: int,
    steps: Sequence[float],
    step_seconds: float,
    observed_count: int,
) -> None:
    """`observed_count` is the `started_count` before the first attempt."""
    is_increasing = all(a < b for a, b in itertools.pairwise(steps))
    if not (0 < len(steps) <= _MAXIMUM_STEP_COUNT and is_increasing):
        raise InputError(f"steps must be 1 to {_MAXIMUM_STEP_COUNT} increasing percentages")
    if not 0 <= steps[0] <= steps[-1] <= 100:
        raise InputError(f"steps must be from 0 to 100, not from {steps[0]:g} to {steps[-1]:g}")
    if not (math.isfinite(step_seconds) and step_seconds >= 1):
        raise InputError(f"a step must last at least 1 second, not {step_seconds:g}")

    def change(view: ClusterView) -> Rollouts:
        record = view.rollouts
        for known in filter(None, [record.running, *(item.rollout for item in record.history)]):
            is_same = (known.candidate_version, known.steps) == (version, tuple(steps))
            if is_same and known.number > observed_count and not known.is_automatic:
                return record
        if record.running and not record.running.is_automatic:
            raise InputError(
                f"the rollout of version {record.running.candidate_version} is running: end it "
                "with 'sparsefed rollout promote' or 'sparsefed rollout abort'"
            )
        record = transitions.cancel_rollout(record, "an operator has started another", view.time)
        baseline = view.head.version if record.serving_version is None else record.serving_version
        if record.serving_version is None:
            record = transitions.freeze_version(record, baseline, view.time)
        rollout = decision.create_rollout(view, baseline, version, steps, step_seconds)
        record = transitions.start_rollout(record, rollout)
        if rollout.percent < 100:
            return record
        finished = FinishedRollout(rollout, Outcome.PROMOTED, "it has one step", view.time, True)
        return decision.end_rollout(view, record, finished)

    await _change_rollouts(context, change, version)


async def finish_rollout(context: CoordinatorContext, number: int, outcome: Outcome) -> None:
    """Promote or abort the rollout `number`, whatever its evidence says."""

    def change(view: ClusterView) -> Rollouts:
        record = view.rollouts
        if (rollout := record.running) and rollout.number == number:
            finished = FinishedRollout(rollout, outcome, "an operator decided so", view.time, True)
            return decision.end_rollout(view, record, finished)
        last = next((item for item in record.history if item.rollout.number == number), None)
        if last is None:
            raise InputError(f"rollout {number} is not running")
        if last.outcome is not outcome:
            version = last.rollout.candidate_version
            raise InputError(f"the rollout of version {version} was {last.outcome}: {last.cause}")
        return record

    await _change_rollouts(context, change)


async def _change_rollouts(
    context: CoordinatorContext,
    change: Callable[[ClusterView], Rollouts],
    version: int | None = None,
    is_served: bool = True,
    is_dry_run: bool = False,
) -> None:
    """`version` is the one that `change` adds to the record."""
    while True:
        while (view := await read_view(context)).head.sealed:
            await asyncio.sleep(_POLL_SECONDS)
        saved = view.rollouts.saved
        if version is not None:
            await check_version_is_readable(context, view, version)
            if is_served and await is_version_undone(context, view, version):
                raise InputError(f"a rollback has undone version {version}; no device may use it")
        if (record := change(view)) == view.rollouts:
            return
        new_version = None if version in saved else version
        if new_version and len(record.list_named_versions()) > _MAXIMUM_SAVED_COUNT:
            raise InputError(f"at most {_MAXIMUM_SAVED_COUNT} versions can be tagged or pinned")
        if is_dry_run:
            return
        if await write_rollouts(context, view, record, new_version):
            log_transition(view.rollouts, record)
            return


def _set_item(
    items: dict[str, int], key: str, version: int | None, limit: int, noun: str
) -> dict[str, int]:
    others = {name: value for name, value in items.items() if name != key}
    if version is not None and len(others) >= limit:
        raise InputError(f"a model can have at most {limit:,} {noun}")
    return others if version is None else others | {key: version}
