"""The record of one model's tags, pins and rollouts."""

from collections.abc import Sequence
from enum import StrEnum
from typing import Literal, TypeVar

import msgspec

from sparsefed.coordinator.models.records import ShellPayloads
from sparsefed.coordinator.state.records import Record

Gate = Literal["auto", "on", "off"]
FLEET_PIN = ""
"""The key in `Rollouts.pins` for all sites without a pin of their own."""


class Metric(StrEnum):
    ERROR = "error"
    """On the new rows, in percent of the serving version's."""
    DAY_ERROR = "day_error"
    """The same on the previous day's rows, which cover all hours, but which training has seen."""
    CONGESTION = "congestion"
    """Uncovered congested rows, in percent of all rows."""
    FALSE_ALARMS = "false_alarms"
    """In percent of all rows."""


ERROR_METRICS = Metric.ERROR, Metric.DAY_ERROR


class Estimate(msgspec.Struct, frozen=True):
    """The candidate's excess over the serving version, with a 95% interval. Positive is worse."""

    metric: Metric
    tier: int | None
    """None for all tiers."""
    device_count: int
    mean: float
    lower: float
    upper: float
    is_worse: bool
    """Whether it exceeds its margin at the much stricter level of repeated looks."""
    is_suspect: bool
    """Whether it probably exceeds its margin."""
    is_precise: bool
    """Whether the interval excludes a harm that matters. Only `Metric.DAY_ERROR` must."""

    @property
    def is_acceptable(self) -> bool:
        return self.is_precise and not self.is_suspect


class SiteReference(msgspec.Struct, frozen=True, array_like=True):
    """A device of the site, and the start of its location digest."""

    device_number: int
    location_tag: bytes


class SiteHarm(msgspec.Struct, frozen=True, omit_defaults=True):
    """A group of sites at which the candidate is worse."""

    metric: Metric
    site_count: int
    mean: float
    worst_sites: tuple[str, ...]
    references: tuple[SiteReference, ...] = ()
    """They replace `worst_sites` in the stored record. See `site_names`."""


_ResultT = TypeVar("_ResultT", Estimate, SiteHarm)


def _sort_by_metric(results: tuple[_ResultT, ...]) -> tuple[_ResultT, ...]:
    return tuple(sorted(results, key=lambda item: list(Metric).index(item.metric)))


class Evidence(msgspec.Struct, frozen=True):
    """The result of one look at the sampled devices."""

    expected_count: int = 0
    """The devices that can report a comparison, also while they are offline."""
    report_count: int = 0
    site_count: int = 0
    is_representative: bool = False
    """Whether a quarter of every tier has reported."""
    is_quiet: bool = False
    """Whether the day had far smaller errors than usual, as on a holiday, and so proves little."""
    other_estimates: tuple[Estimate, ...] = msgspec.field(default=(), name="estimates")
    other_site_harms: tuple[SiteHarm, ...] = msgspec.field(default=(), name="site_harms")
    candidate_percent: float = 0.0
    """Of the online devices, those that forecast with the candidate at their last contact."""
    missing_tiers: tuple[int, ...] = ()
    """Those of which under a quarter have reported."""
    day_estimates: tuple[Estimate, ...] = ()
    """`Metric.DAY_ERROR` has its own fields, because a client of 0.4.0 cannot decode it."""
    day_site_harms: tuple[SiteHarm, ...] = ()

    @property
    def estimates(self) -> tuple[Estimate, ...]:
        return _sort_by_metric(self.other_estimates + self.day_estimates)

    @property
    def site_harms(self) -> tuple[SiteHarm, ...]:
        return _sort_by_metric(self.other_site_harms + self.day_site_harms)

    def replace_results(
        self, estimates: Sequence[Estimate], site_harms: Sequence[SiteHarm]
    ) -> "Evidence":
        return msgspec.structs.replace(
            self,
            other_estimates=tuple(x for x in estimates if x.metric is not Metric.DAY_ERROR),
            other_site_harms=tuple(x for x in site_harms if x.metric is not Metric.DAY_ERROR),
            day_estimates=tuple(x for x in estimates if x.metric is Metric.DAY_ERROR),
            day_site_harms=tuple(x for x in site_harms if x.metric is Metric.DAY_ERROR),
        )


class Rollout(msgspec.Struct, frozen=True, kw_only=True):
    number: int
    candidate_version: int
    baseline_version: int
    steps: tuple[float, ...]
    """Increasing percentages of the devices that use the candidate. Reaching 100 promotes it."""
    step_index: int = 0
    step_seconds: float
    """The shortest duration of a step."""
    is_automatic: bool
    sample_stride: int
    """One of so many consecutive device numbers reports."""
    start_time: float
    look_time: float
    look_count: int = 0
    elapsed_seconds: float = 0.0
    """In the present step. An outage of the cluster or of the devices does not count."""
    evidence: Evidence = Evidence()

    @property
    def percent(self) -> float:
        return self.steps[self.step_index]


class Outcome(StrEnum):
    PROMOTED = "promoted"
    ABORTED = "aborted"
    CANCELLED = "cancelled"
    """It ended without a decision about the candidate."""


class FinishedRollout(msgspec.Struct, frozen=True):
    rollout: Rollout
    outcome: Outcome
    cause: str
    end_time: float
    is_by_operator: bool = False


class SavedVersion(Record, frozen=True):
    """A version's own blob, which outlives the retention window."""

    lattice: ShellPayloads
    serial: int
    """The version in the blob's key. Blobs below the lowest serial in use are deleted."""
    is_undone: bool
    """Whether a rollback has undone the version."""


class Rollouts(Record, frozen=True):
    """It changes only by `transitions`, under a comparison of the head."""

    gate: Gate = "auto"
    serving_version: int | None = None
    """None: the head forecasts."""
    running: Rollout | None = None
    due_time: float = 0.0
    """Without a running rollout, the gate changes nothing before this time."""
    loss_percent: float = 0.0
    """The error that promotions have added since the best version. It reduces the next margin."""
    comparing_count: int = 0
    """The sampled devices that could compare versions at the gate's last check."""
    tags: dict[str, int] = msgspec.field(default_factory=dict)
    pins: dict[str, int] = msgspec.field(default_factory=dict)
    """By site."""
    saved: dict[int, SavedVersion] = msgspec.field(default_factory=dict)
    next_serial: int = 0
    history: tuple[FinishedRollout, ...] = ()
    """The newest ones, oldest first."""
    started_count: int = 0
    promoted_count: int = 0
    aborted_count: int = 0
    promotion_end_time: float = 0.0
    """Until then, `serving_version` is an operator's promotion, which no gate setting ends."""

    def list_named_versions(self) -> set[int]:
        """Return the versions that must stay available. Version 0 needs no data."""
        candidate_version = self.running and self.running.candidate_version
        versions = (self.serving_version, candidate_version, *self.tags.values())
        return {version for version in (*versions, *self.pins.values()) if version}

    @property
    def saved_watermark(self) -> int:
        return min((item.serial for item in self.saved.values()), default=self.next_serial)


NO_ROLLOUTS = Rollouts()
