"""Each group's figures and their differences, with 95% intervals by site.

Devices of one site have related traffic, and so do the days of one device. The intervals therefore
come from a jackknife that omits one partition of the sites at a time, from all groups at once.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.student_t import compute_t_quantile
from sparsefed.coordinator.impact.history import Sums
from sparsefed.coordinator.impact.reports import ImpactSums
from sparsefed.protocol.impact import ImpactGroup
from sparsefed.units import MINUTES_PER_DAY

_TAIL_PROBABILITY = 0.025
# The numerator, the denominator and a factor.
_RATIOS = {
    "congested_minutes": ("congested_minutes", "width_minute_count", MINUTES_PER_DAY),
    "wide_share": ("wide_minutes", "width_minute_count", 1.0),
    "error_ratio": ("error_percent_sum", "error_weight", 0.01),
    "daily_bytes": ("metered_bytes", "metered_day_count", 1.0),
}


class Estimate(msgspec.Struct, frozen=True):
    value: float
    lower: float | None = None
    """None unless each group in it has reports from two partitions of the sites."""
    upper: float | None = None


class Figures(msgspec.Struct, frozen=True):
    """Each is None without a report."""

    congested_minutes: Estimate | None
    """Of a device-day, with a narrow link."""
    wide_share: Estimate | None
    error_ratio: Estimate | None
    """The forecasts' error, divided by that of the devices' own regressions."""
    daily_bytes: Estimate | None


class GroupFigures(Figures, frozen=True):
    device_days: float


class Impact(msgspec.Struct, frozen=True):
    control_share: float | None
    day_count: int
    groups: dict[str, GroupFigures]
    """By the lowercase name of the `ImpactGroup`."""
    differences: dict[str, Figures]
    """The fleet's figures, minus those of each control group."""


def estimate_impact(sums: Sums, control_share: float | None, day_count: int) -> Impact:
    fleet, *controls = ImpactGroup
    device_days = sums[..., ImpactSums._fields.index("minute_count")].sum(axis=0) / MINUTES_PER_DAY
    return Impact(
        control_share,
        day_count,
        {
            group.name.lower(): GroupFigures(**_estimate_figures(sums, [group]), device_days=days)
            for group, days in zip(ImpactGroup, device_days.tolist(), strict=True)
        },
        {
            group.name.lower(): Figures(**_estimate_figures(sums, [fleet, group]))
            for group in controls
        },
    )


def _estimate_figures(sums: Sums, groups: list[ImpactGroup]) -> dict[str, Estimate | None]:
    columns = dict(zip(ImpactSums._fields, sums[:, [x - 1 for x in groups]].T, strict=True))
    return {
        name: _estimate_ratio(factor * columns[numerator], columns[denominator])
        for name, (numerator, denominator, factor) in _RATIOS.items()
    }


def _estimate_ratio(
    numerators: NDArray[np.float64], denominators: NDArray[np.float64]
) -> Estimate | None:
    """Return the first group's ratio, minus any second one's. The axes are group and partition."""
    totals, weights = numerators.sum(axis=1), denominators.sum(axis=1)
    if not weights.all():
        return None
    signs = np.array([1.0, -1.0])[: len(totals)]
    value = float(signs @ (totals / weights))
    if np.count_nonzero(denominators, axis=1).min() < 2:
        return Estimate(value)
    replicates = signs @ ((totals[:, None] - numerators) / (weights[:, None] - denominators))
    replicates = replicates[denominators.any(axis=0)]
    variance = (1 - 1 / len(replicates)) * np.square(replicates - value).sum()
    # A few large sites count as fewer than their number.
    effective_count = (weights**2 / np.square(denominators).sum(axis=1)).min()
    factor = compute_t_quantile(_TAIL_PROBABILITY, max(effective_count - 1, 1.0))
    margin = factor * float(np.sqrt(variance))
    return Estimate(value, value - margin, value + margin)
