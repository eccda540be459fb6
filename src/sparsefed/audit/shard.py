"""Runs the checks that need only one history, and summarizes it for those that need all."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import takewhile
from pathlib import Path

from sparsefed.audit import events
from sparsefed.audit.catch_up import (
    ObservedShell,
    check_activation_order,
    check_catch_up,
    list_observed_shells,
)
from sparsefed.audit.charges import ChargeTracker
from sparsefed.audit.epochs import check_epoch_order, split_epochs
from sparsefed.audit.history import PAYLOADS_FILE_NAME, read_history
from sparsefed.audit.privacy import check_privacy
from sparsefed.audit.result import Violation
from sparsefed.audit.serving import check_assignments, check_serving_order
from sparsefed.audit.updates import Update, UpdateTracker
from sparsefed.audit.wire_bytes import check_wire_bytes, sum_wire_bytes

_ALLOWED_ERROR_PERCENTS = (None, *range(0, 201, 5))


@dataclass(slots=True)
class EpochSummary:
    """The versions that a shard's devices saw in one epoch."""

    observed_shells: dict[ObservedShell, int] = field(default_factory=dict)
    """Maps to the number of one device that saw the shell."""
    announced_versions: set[int] = field(default_factory=set)


@dataclass(slots=True)
class ShardSummary:
    payload_path: Path
    description: events.RunDescription
    is_closed: bool = False
    clusters: dict[int, events.ClusterObserved] = field(default_factory=dict)
    """By epoch ID, in the order of the epochs."""
    violations: list[Violation] = field(default_factory=list)
    updates: list[Update] = field(default_factory=list)
    epochs: dict[int, EpochSummary] = field(default_factory=dict)
    device_count: int = 0
    maximum_wire_bytes: int = 0
    maximum_charged_bytes: int = 0
    unreconciled_device_count: int = 0
    unmeasured_device_count: int = 0
    lost_with_disk_device_count: int = 0
    duplicate_request_count: int = 0


def audit_shard(directory: Path) -> ShardSummary:
    description, history = read_history(directory)
    summary = ShardSummary(directory / PAYLOADS_FILE_NAME, description)
    events_by_device: dict[int, list[events.DeviceEvent]] = defaultdict(list)
    upload_limits: dict[int, set[int]] = defaultdict(set)
    for limits in (description.upload_limits, description.first_day_upload_limits):
        for shell_count, limit in enumerate(limits, start=1):
            upload_limits[shell_count].add(limit)
    for event in history:
        if isinstance(event, events.ReplyReceived) and not description.upload_limits:
            upload_limits[event.assigned_shell_count].add(event.assigned_upload_bytes)
        if isinstance(event, events.DeviceEvent):
            events_by_device[event.device_number].append(event)
        elif isinstance(event, events.ClusterObserved):
            summary.clusters[event.epoch_id] = event
        else:
            summary.is_closed = True
    summary.device_count = len(events_by_device)
    for device_number, device_events in events_by_device.items():
        _audit_updates(summary, device_number, device_events)
        _audit_budget(summary, device_events, upload_limits)
        _audit_versions(summary, device_number, device_events)
        summary.violations += _check_disclosure(device_events)
        summary.violations += check_privacy(description, device_events)
    return summary


def _audit_updates(
    summary: ShardSummary, device_number: int, device_events: Sequence[events.DeviceEvent]
) -> None:
    tracker = UpdateTracker(summary.payload_path, device_number)
    tracker.replay_events(device_events)
    summary.violations += tracker.violations
    summary.updates += tracker.updates.values()
    summary.unreconciled_device_count += not tracker.is_reconciled
    summary.unmeasured_device_count += tracker.has_unmeasured_mass
    summary.lost_with_disk_device_count += tracker.has_lost_mass
    summary.duplicate_request_count += tracker.duplicate_request_count


def _audit_budget(
    summary: ShardSummary,
    device_events: Sequence[events.DeviceEvent],
    upload_limits: Mapping[int, set[int]],
) -> None:
    wire_bytes = sum_wire_bytes(device_events)
    charges = [e.charged_bytes for e in device_events if isinstance(e, events.ReplyReceived)]
    summary.maximum_wire_bytes = max([summary.maximum_wire_bytes, *wire_bytes.values()])
    summary.maximum_charged_bytes = max([summary.maximum_charged_bytes, *charges])
    summary.violations += check_wire_bytes(wire_bytes, summary.description.daily_bytes)
    tracker = ChargeTracker(summary.description.daily_bytes, upload_limits)
    tracker.replay_events(device_events)
    summary.violations += tracker.violations


def _audit_versions(
    summary: ShardSummary, device_number: int, device_events: Sequence[events.DeviceEvent]
) -> None:
    summary.violations += check_epoch_order(device_events)
    summary.violations += check_serving_order(device_events)
    epoch = summary.epochs.setdefault(0, EpochSummary())
    for epoch_id, epoch_events in split_epochs(device_events):
        if epoch_id:
            # Until its first reply, a device may still be dropping the previous epoch's versions.
            leading = [*takewhile(lambda e: not isinstance(e, events.ReplyReceived), epoch_events)]
            epoch.observed_shells |= dict.fromkeys(list_observed_shells(leading), device_number)
            if len(leading) == len(epoch_events):
                continue
            epoch_events = epoch_events[len(leading) - 1 :]
        epoch = summary.epochs.setdefault(epoch_id, EpochSummary())
        summary.violations += check_activation_order(epoch_events)
        summary.violations += check_assignments(epoch_events)
        epoch.observed_shells |= dict.fromkeys(list_observed_shells(epoch_events), device_number)
        for request, reply in events.pair_exchanges(epoch_events):
            if reply:
                epoch.announced_versions.add(reply.head_version)
                if isinstance(request, events.CheckInSent):
                    summary.violations += check_catch_up(request, reply)


def _check_disclosure(device_events: Sequence[events.DeviceEvent]) -> Iterator[Violation]:
    """Besides updates, the only values derived from telemetry are coarse ratios (P6)."""
    for event in device_events:
        if not isinstance(event, events.CheckInSent):
            continue
        for name in ("error_percent", "regression_percent"):
            if (percent := getattr(event, name)) not in _ALLOWED_ERROR_PERCENTS:
                yield Violation(
                    "P6",
                    f"device {event.device_number} sent {name}={percent}, which is "
                    "not a multiple of 5 from 0 to 200",
                )
