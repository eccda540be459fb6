"""Keeps the names of harmed sites out of the stored rollouts, where they would outlast an erasure.

The record has a `SiteReference` in place of each name. A reply looks the name up in the device's
record, and omits it once that device has moved or is erased.
"""

import dataclasses
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from sparsefed.coordinator.devices.erasure import is_erased
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.rollouts.evidence import describe_harm
from sparsefed.coordinator.rollouts.records import (
    FinishedRollout,
    Rollout,
    Rollouts,
    SiteHarm,
    SiteReference,
)
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView

_TAG_BYTES = 2


def remove_site_names(record: Rollouts, sample: Sequence[StoredDevice]) -> Rollouts:
    """`sample` has a device of each site that `record` names."""
    devices = {device.record.enrollment.site: device for device in sample}

    def remove_names(harm: SiteHarm) -> SiteHarm:
        references = tuple(_create_reference(devices[name]) for name in harm.worst_sites)
        return replace(harm, worst_sites=(), references=harm.references + references)

    return _change_harms(record, remove_names)


async def add_site_names(context: CoordinatorContext, view: ClusterView) -> ClusterView:
    """Return `view` with the names, for a reply. Its rollouts must not be stored."""
    record = view.rollouts
    numbers = {
        reference.device_number
        for rollout in filter(None, [record.running, *(item.rollout for item in record.history)])
        for harm in rollout.evidence.site_harms
        for reference in harm.references
    }
    if not numbers:
        return view
    names = {
        _create_reference(device): device.record.enrollment.site
        for device in await context.devices.read_optional(sorted(numbers))
        if device and not is_erased(device.record)
    }

    def add_names(harm: SiteHarm) -> SiteHarm:
        worst_sites = tuple(names[item] for item in harm.references if item in names)
        return replace(harm, worst_sites=worst_sites, references=())

    return dataclasses.replace(view, rollouts=_change_harms(record, add_names))


def _create_reference(device: StoredDevice) -> SiteReference:
    return SiteReference(device.number, device.record.enrollment.get_location_digest()[:_TAG_BYTES])


def _change_harms(record: Rollouts, change: Callable[[SiteHarm], SiteHarm]) -> Rollouts:
    def change_rollout(rollout: Rollout) -> Rollout:
        harms = tuple(map(change, rollout.evidence.site_harms))
        evidence = rollout.evidence.replace_results(rollout.evidence.estimates, harms)
        return replace(rollout, evidence=evidence)

    def change_finished(item: FinishedRollout) -> FinishedRollout:
        rollout, cause = change_rollout(item.rollout), item.cause
        if cause == describe_harm(item.rollout.evidence):
            cause = describe_harm(rollout.evidence) or cause
        return replace(item, rollout=rollout, cause=cause)

    running = record.running and change_rollout(record.running)
    return replace(record, running=running, history=tuple(map(change_finished, record.history)))
