"""The leader's step for the rollouts."""

import dataclasses

import structlog

from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.models.versions import is_version_retained
from sparsefed.coordinator.rollouts.assignment import choose_sample_stride, list_sample
from sparsefed.coordinator.rollouts.decision import decide_rollouts, is_decision_due
from sparsefed.coordinator.rollouts.records import Outcome, Rollouts
from sparsefed.coordinator.rollouts.site_names import remove_site_names
from sparsefed.coordinator.rollouts.store import find_version_to_save, write_rollouts
from sparsefed.coordinator.rollouts.transitions import cancel_rollout, release_version
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView

_PAGE_SIZE = 1024

_logger = structlog.get_logger()


async def advance_rollouts(context: CoordinatorContext, view: ClusterView, now: float) -> bool:
    """Return True if the head in `view` is out of date, and must be read again."""
    if view.head.sealed:
        return False
    if version := find_version_to_save(view):
        await write_rollouts(context, view, view.rollouts, version)
        return True
    view, record = dataclasses.replace(view, time=now), view.rollouts
    unsaved = record.list_named_versions() - record.saved.keys()
    if not all(is_version_retained(view.head, version) for version in unsaved):
        # Only a standby that publishes half of the retention window without a leader causes this.
        record = release_version(cancel_rollout(record, "its version has expired", now), now)
    elif is_decision_due(view):
        sample = await _read_sample(context, view)
        record = decide_rollouts(view, [device.record for device in sample])
        record = remove_site_names(record, sample)
    else:
        return False
    if await write_rollouts(context, view, record):
        log_transition(view.rollouts, record)
    return True


def log_transition(old: Rollouts, new: Rollouts) -> None:
    if new.history[-1:] != old.history[-1:]:
        last = new.history[-1]
        log = _logger.warning if last.outcome is Outcome.ABORTED else _logger.info
        log(f"rollout_{last.outcome}", version=last.rollout.candidate_version, cause=last.cause)
    steps = [item and (item.number, item.step_index) for item in (old.running, new.running)]
    if (rollout := new.running) and steps[0] != steps[1]:
        _logger.info("rollout_step", version=rollout.candidate_version, percent=rollout.percent)
    if new.serving_version != old.serving_version:
        _logger.info("serving_version_changed", version=new.serving_version)


async def _read_sample(context: CoordinatorContext, view: ClusterView) -> list[StoredDevice]:
    device_count, rollout = sum(view.control.device_counts.values()), view.rollouts.running
    stride = rollout.sample_stride if rollout else choose_sample_stride(device_count)
    numbers = list_sample(device_count, stride, view.rollouts.started_count)
    sample: list[StoredDevice] = []
    for start in range(0, len(numbers), _PAGE_SIZE):
        devices = await context.devices.read_optional(numbers[start : start + _PAGE_SIZE])
        sample += filter(None, devices)
    return sample
