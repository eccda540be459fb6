"""Judges a candidate by the devices' paired comparisons. See journal/rollouts.md.

Both versions forecast the same rows, so a holiday moves both errors and decides nothing. Devices of
one site share their load, so sites are the independent units. Look k spends the share
1 / (k (k + 1)) of `FALSE_ABORT_RATE`, divided among its tests, so the sum over any number of looks
stays below that rate for a candidate that is within the margins.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.records import ServingReport
from sparsefed.coordinator.rollouts.records import Estimate, Evidence, Metric, SiteHarm
from sparsefed.protocol.tiers import TIERS

FALSE_ABORT_RATE = 0.05
MINIMUM_REPORT_COUNT = 5


class Margins(NamedTuple):
    """The excess that is tolerated, in the unit of a `Metric`."""

    fleet: float
    tier: float
    site: float


MARGINS = {
    Metric.ERROR: Margins(0.5, 1.0, 3.0),
    Metric.CONGESTION: Margins(0.1, 0.2, 0.5),  # 0.1% is 1.4 minutes a day.
    Metric.FALSE_ALARMS: Margins(0.35, 0.7, 1.5),  # 0.35% of 5-minute rows is one a day.
}

_TEST_COUNT = len(Metric) * (len(TIERS) + 3)
_INTERVAL_TAIL = 0.025
_MAXIMUM_EXCESS = 30.0  # A few idle or broken devices must not decide.
_MINIMUM_CLUSTER_COUNT = 8  # With fewer sites, devices are the units.
_REPRESENTATIVE_SHARE = 0.25
_ROUNDING_VARIANCE = 1 / 12  # Of a whole percentage.
_MINIMUM_HARMED_SITE_SHARE = 0.02
_LISTED_SITE_COUNT = 5
_MAD_TO_DEVIATION = 1.4826

_Values = NDArray[np.float64]


class Pair(NamedTuple):
    """One device's comparison."""

    site: str
    tier: int
    report: ServingReport


def evaluate_pairs(
    pairs: Sequence[Pair], expected_counts: Mapping[int, int], look_count: int, loss_percent: float
) -> Evidence:
    """`expected_counts` are the devices of each tier that could report. `look_count` is from 1."""
    expected_count = sum(expected_counts.values())
    if len(pairs) < MINIMUM_REPORT_COUNT:
        return Evidence(expected_count, len(pairs))
    site_names, sites = np.unique([pair.site for pair in pairs], return_inverse=True)
    tiers = np.array([pair.tier for pair in pairs])
    level = FALSE_ABORT_RATE / (look_count * (look_count + 1) * _TEST_COUNT)
    estimates, site_harms = list[Estimate](), list[SiteHarm]()
    for metric, values in _list_excesses(pairs):
        margins = MARGINS[metric]
        margin = max(margins.fleet - loss_percent, 0) if metric is Metric.ERROR else margins.fleet
        estimates.append(_estimate_mean(metric, None, values, sites, margin, level))
        for tier in TIERS:
            if np.count_nonzero(rows := tiers == tier) >= MINIMUM_REPORT_COUNT:
                arguments = values[rows], sites[rows], margins.tier, level
                estimates.append(_estimate_mean(metric, tier, *arguments))
        if harm := _find_site_harm(metric, values, sites, site_names.tolist(), level):
            site_harms.append(harm)
    is_representative = all(
        np.count_nonzero(tiers == tier) >= _REPRESENTATIVE_SHARE * count
        for tier, count in expected_counts.items()
        if count >= MINIMUM_REPORT_COUNT
    )
    return Evidence(
        expected_count,
        len(pairs),
        len(site_names),
        is_representative,
        tuple(estimates),
        tuple(site_harms),
    )


def describe_harm(evidence: Evidence) -> str | None:
    """Return the reason to abort, if there is one."""
    if estimate := next((item for item in evidence.estimates if item.is_worse), None):
        group = "" if estimate.tier is None else f" in the {estimate.tier} MB tier"
        return _describe_excess(estimate.metric, estimate.mean) + group
    for harm in evidence.site_harms:
        group = f"at {harm.site_count} sites, such as {harm.worst_sites[0]}"
        return f"{_describe_excess(harm.metric, harm.mean)} {group}"
    return None


def compute_t_quantile(tail: float, freedom: int) -> float:
    """Return the upper quantile of Student's t by Wallace's approximation. `freedom` is from 4."""
    z = -NormalDist().inv_cdf(tail) * (8 * freedom + 3) / (8 * freedom + 1)
    return math.sqrt(freedom * math.expm1(z * z / freedom))


def _describe_excess(metric: Metric, mean: float) -> str:
    return {
        Metric.ERROR: f"{mean:.1f}% more error",
        Metric.CONGESTION: f"{mean * 14.4:.1f} more congested minutes a day",
        Metric.FALSE_ALARMS: f"{mean:.2f} more false alarms in 100 rows",
    }[metric]


def _list_excesses(pairs: Sequence[Pair]) -> Iterator[tuple[Metric, _Values]]:
    reports = [pair.report for pair in pairs]
    # A ratio of two equal errors has a mean above 1, but its logarithm has the mean 0.
    errors = [math.log(max(report.error_percent, 1) / 100) for report in reports]
    congestion = [report.added_congested_rows / report.row_count for report in reports]
    false_alarms = [report.added_false_alarms / report.row_count for report in reports]
    for metric, shares in zip(Metric, (errors, congestion, false_alarms), strict=True):
        yield metric, np.clip(100 * np.array(shares), -_MAXIMUM_EXCESS, _MAXIMUM_EXCESS)


def _estimate_mean(
    metric: Metric,
    tier: int | None,
    values: _Values,
    sites: NDArray[np.intp],
    margin: float,
    level: float,
) -> Estimate:
    count, mean = len(values), float(values.mean())
    residuals = values - mean
    variance, freedom = float(residuals @ residuals) / (count * (count - 1)), count - 1
    if np.count_nonzero(sizes := np.bincount(sites)) >= _MINIMUM_CLUSTER_COUNT:
        # The jackknife over sites, and the number of equal sites that uneven ones amount to.
        shifts = np.bincount(sites, residuals) / (count - sizes)
        variance = max(variance, float(shifts @ shifts))
        freedom = max(round(count**2 / float(sizes @ sizes)), MINIMUM_REPORT_COUNT) - 1
    error = math.sqrt(variance + (metric is Metric.ERROR) * _ROUNDING_VARIANCE / count)
    radius = compute_t_quantile(_INTERVAL_TAIL, freedom) * error
    is_worse = mean - compute_t_quantile(level, freedom) * error > margin
    # Congestion and false alarms are too rare to be proven equal. They must only not be suspect.
    is_acceptable = mean - radius <= margin
    if metric is Metric.ERROR:
        is_acceptable &= mean + radius < margin + MARGINS[metric][tier is not None]
    return Estimate(
        metric, tier, count, mean, mean - radius, mean + radius, is_worse, is_acceptable
    )


def _find_site_harm(
    metric: Metric, values: _Values, sites: NDArray[np.intp], names: Sequence[str], level: float
) -> SiteHarm | None:
    """Find a group of harmed sites that the others' gain hides in the means.

    Noise is symmetric, so the sites that are as far below the median are its measure. That takes a
    dozen harmed sites. Two suffice if their error is far outside the spread of all sites.
    """
    sizes = np.bincount(sites)
    means = np.bincount(sites, values) / sizes
    residuals = values - means[sites]
    deviation = math.sqrt(float(residuals @ residuals) / max(len(values) - len(sizes), 1))
    errors, median = deviation / np.sqrt(sizes), float(np.median(means))

    def split_tails(limits: _Values) -> tuple[NDArray[np.intp], int]:
        better_count = np.count_nonzero(means < 2 * min(median, 0) - limits)
        return np.flatnonzero(means > limits), int(better_count)

    worse, better_count = split_tails(MARGINS[metric].site + errors)
    total = len(worse) + better_count
    is_harmed = sum(math.comb(total, k) for k in range(better_count + 1)) / 2**total < level
    if not is_harmed and metric is Metric.ERROR and len(values) >= 2 * len(sizes):
        spread = _MAD_TO_DEVIATION * float(np.median(np.abs(means - median)))
        factor = -NormalDist().inv_cdf(math.sqrt(2 * level) / len(sizes))  # For any two sites.
        worse, better_count = split_tails(
            MARGINS[metric].site + factor * np.maximum(errors, spread)
        )
        is_harmed = len(worse) >= 2 * (better_count + 1)
    if not is_harmed or len(worse) < _MINIMUM_HARMED_SITE_SHARE * len(sizes):
        return None
    worst = worse[np.argsort(-means[worse])[:_LISTED_SITE_COUNT]]
    return SiteHarm(metric, len(worse), float(means[worse].mean()), tuple(names[i] for i in worst))
