"""`shard.json`: what a shard measures in addition to its history."""

from pathlib import Path
from typing import Any

import msgspec

from sparsefed.budget.plan import Plan
from sparsefed.coordinator.impact.estimates import Impact
from sparsefed.errors import InputError
from sparsefed.files import write_with_cleanup
from sparsefed.operations.rollouts.messages import RolloutStatus
from sparsefed.simulation.evaluation.quality import QualitySums

RESULT_FILE_NAME = "shard.json"
FORECASTS_FILE_NAME = "forecasts.csv"

_FORMAT_VERSION = 1


class DeviceTotals(msgspec.Struct, array_like=True):
    """One device's activity over the run."""

    site: str
    tier: int
    bandwidth_kbit_per_second: float
    present_days: float
    """From the first boot to the run's end."""
    budget_day_count: int
    """The UTC days that overlap that time."""
    is_faulty: bool
    wire_bytes: int = 0
    payload_bytes: int = 0
    """Of the updates and differences in exchanges that got a reply."""
    acknowledged_count: int = 0
    over_budget_count: int = 0
    """Replies that refused all or part of a transfer because of the budget."""
    failure_count: int = 0
    reboot_count: int = 0
    is_quarantined: bool = False
    """At the run's end."""
    impact_sums: list[list[int]] = []
    """With control groups: the `ImpactSums` that the device would have had in each group."""


class HeldModel(msgspec.Struct, frozen=True, array_like=True):
    """`device_count` devices of `tier` hold the first `shell_count` shells of `version`."""

    tier: int
    version: int
    shell_count: int
    device_count: int


class FaultOutcome(msgspec.Struct, kw_only=True):
    kind: str
    target: str
    phase: str | None
    at_day: float
    duration_seconds: float
    fired: bool = False
    fired_day: float | None = None
    nodes: list[str] = []
    recovery_seconds: float | None = None
    """Real time from the end of the fault to the next commit."""


class VersionSummary(msgspec.Struct, frozen=True, array_like=True):
    day: float
    delta_bytes: int


class ClusterSummary(msgspec.Struct, frozen=True):
    node_count: int
    aborted_count: int
    versions: list[VersionSummary]
    """From version 1 on."""
    minimum_quorum: int | None = None
    """Of those versions. The automatic quorum falls while many devices are absent."""
    rollouts: RolloutStatus = RolloutStatus()
    impact: Impact | None = None


class ShardResult(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = _FORMAT_VERSION
    seed: int
    days: float
    preset: str
    parameter_count: int
    daily_bytes: int
    plan: Plan
    devices: list[DeviceTotals]
    held_models: dict[float, list[HeldModel]]
    """By evaluation day, for the devices that have booted."""
    quality: QualitySums
    cluster: ClusterSummary | None
    faults: list[FaultOutcome] = []
    """The node faults of a local cluster, in the first shard's result."""
    usage: dict[float, tuple[int, int]] = {}
    """The devices' wire bytes and acknowledged updates until each evaluation day."""
    shard_index: int = 0
    shard_count: int = 0
    """0 before release 0.3.0."""
    scenario: dict[str, Any] | None = None
    """Every key, with its default. None before release 0.4.0."""


def write_result(directory: Path, result: ShardResult) -> None:
    write_with_cleanup(directory / RESULT_FILE_NAME, [msgspec.json.encode(result)], mode=0o644)


def record_faults(directory: Path, faults: list[FaultOutcome]) -> None:
    """Add `faults` to a finished shard's result, so that a later report has them too."""
    write_result(directory, msgspec.structs.replace(read_result(directory), faults=faults))


def read_result(directory: Path) -> ShardResult:
    path = directory / RESULT_FILE_NAME
    try:
        result = msgspec.json.decode(path.read_bytes(), type=ShardResult)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise InputError(f"{path} is not a shard's result: {error}") from error
    if result.format_version != _FORMAT_VERSION:
        raise InputError(
            f"{path} has the format version {result.format_version}, not {_FORMAT_VERSION}"
        )
    return result
