"""Judges a candidate by the devices' paired comparisons. See journal/rollouts.md.

Both versions forecast the same rows, so a holiday moves both errors and decides nothing. A device's
error ratio is weighted by the size of its errors, because an idle device's ratio is arbitrary.
Devices of one site share their load, so sites are the independent units.

The previous day's rows show a harm at any hour, and must prove the candidate. The new rows, on
which the device has not trained, can only refute it.

Reports may be false, so each test clips the most extreme ones. The limits are symmetric, because
the tests assume symmetric noise.

Looks at cumulative reports are strongly correlated. They form stages of 1, 2, 4, ... looks, and
stage k spends the share 1 / (k (k + 1)) of `FALSE_ABORT_RATE`.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from statistics import NormalDist
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.student_t import compute_t_quantile
from sparsefed.coordinator.devices.records import ServingReport
from sparsefed.coordinator.rollouts.records import (
    ERROR_METRICS,
    Estimate,
    Evidence,
    Metric,
    SiteHarm,
)
from sparsefed.protocol.serving import USUAL_ERROR_LEVEL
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
    Metric.DAY_ERROR: Margins(0.5, 1.0, 3.0),
    Metric.CONGESTION: Margins(0.1, 0.2, 0.5),  # 0.1% is 1.4 minutes a day.
    Metric.FALSE_ALARMS: Margins(0.35, 0.7, 1.5),  # 0.35% of 5-minute rows is one a day.
}

# Of a stage's rate. A metric has up to five tests: the fleet, three tiers and the sites.
_TEST_SHARES = {
    Metric.ERROR: 0.07,
    Metric.DAY_ERROR: 0.07,
    Metric.CONGESTION: 0.03,
    Metric.FALSE_ALARMS: 0.03,
}
_INTERVAL_TAIL = 0.025
# An excess counts in full from this size of the errors on, relative to the usual ones.
_FULL_ERROR_SIZE = 0.5
_QUIET_ERROR_SIZE = 0.25
# A few broken devices must not decide.
_MAXIMUM_EXCESS, _WEIGHT_LIMIT_QUANTILES = 50.0, (0.9, 0.98)
# The first share is of the devices that could report, and the second of a test's reports.
_OUTLIER_SHARE, _MAXIMUM_OUTLIER_SHARE = 0.03, 0.125
# Against more false reports, a contribution to a mean is limited to a multiple of this quantile.
# A multiple of the fleet's margin always counts, because congestion is rare.
_CONTRIBUTION_QUANTILE, _QUANTILE_FACTOR, _MARGIN_FACTOR = 0.9, 2.0, 25.0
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


class _Excesses(NamedTuple):
    """One metric, by device. A mean weights `values` by `rows` times `sizes`."""

    metric: Metric
    values: _Values
    rows: _Values
    sizes: _Values
    sites: NDArray[np.intp]

    def select_devices(self, mask: NDArray[np.bool_]) -> "_Excesses":
        arrays: list[Any] = [array[mask] for array in self[1:]]
        return _Excesses(self.metric, *arrays)


def evaluate_pairs(
    pairs: Sequence[Pair], expected_counts: Mapping[int, int], look_count: int, loss_percent: float
) -> Evidence:
    """`expected_counts` are the devices of each tier that could report. `look_count` is from 1."""
    expected_count = sum(expected_counts.values())
    if len(pairs) < MINIMUM_REPORT_COUNT:
        return Evidence(expected_count, len(pairs))
    site_names, sites = np.unique([pair.site for pair in pairs], return_inverse=True)
    tiers, stage = np.array([pair.tier for pair in pairs]), look_count.bit_length()
    estimates, site_harms, is_quiet = list[Estimate](), list[SiteHarm](), False
    outlier_count = int(_OUTLIER_SHARE * max(expected_count, len(pairs)))
    for excesses in _list_excesses([pair.report for pair in pairs], sites):
        margin, tier_margin, _ = MARGINS[excesses.metric]
        level = FALSE_ABORT_RATE * _TEST_SHARES[excesses.metric] / (stage * (stage + 1))
        if excesses.metric in ERROR_METRICS:
            margin = max(margin - loss_percent, 0)
        if excesses.metric is Metric.DAY_ERROR:
            is_quiet = bool(np.average(excesses.sizes, weights=excesses.rows) < _QUIET_ERROR_SIZE)
        estimates.append(_estimate_mean(excesses, None, margin, level, outlier_count))
        for tier in TIERS:
            if np.count_nonzero(mask := tiers == tier) >= MINIMUM_REPORT_COUNT:
                group = excesses.select_devices(mask)
                estimates.append(_estimate_mean(group, tier, tier_margin, level, outlier_count))
        # In a few hours of new rows, one device can have all of its site's error.
        if excesses.metric is not Metric.ERROR and (
            harm := _find_site_harm(excesses, site_names.tolist(), level / 2, outlier_count)
        ):
            site_harms.append(harm)
    missing_tiers = tuple(
        tier
        for tier, count in sorted(expected_counts.items())
        if np.count_nonzero(tiers == tier) < _REPRESENTATIVE_SHARE * count
    )
    return Evidence(
        expected_count,
        len(pairs),
        len(site_names),
        not missing_tiers,
        is_quiet,
        missing_tiers=missing_tiers,
    ).replace_results(estimates, site_harms)


def has_quorum(evidence: Evidence) -> bool:
    """Return whether false reports, which may arrive first, are too few to decide."""
    return evidence.report_count >= _REPRESENTATIVE_SHARE * evidence.expected_count


def describe_harm(evidence: Evidence) -> str | None:
    """Return the reason to abort, if there is one."""
    if estimate := next((item for item in evidence.estimates if item.is_worse), None):
        return describe_estimate(estimate)
    for harm in evidence.site_harms:
        example = f", such as {harm.worst_sites[0]}" if harm.worst_sites else ""
        return f"{_describe_excess(harm.metric, harm.mean)} at {harm.site_count} sites{example}"
    return None


def describe_estimate(estimate: Estimate) -> str:
    group = "" if estimate.tier is None else f" in the {estimate.tier} MB tier"
    return _describe_excess(estimate.metric, estimate.mean) + group


def _describe_excess(metric: Metric, mean: float) -> str:
    return {
        Metric.ERROR: f"{mean:.1f}% more error",
        Metric.DAY_ERROR: f"{mean:.1f}% more error over a day",
        Metric.CONGESTION: f"{mean * 14.4:.1f} more congested minutes a day",
        Metric.FALSE_ALARMS: f"{mean:.2f} more false alarms in 100 rows",
    }[metric]


def _list_excesses(
    reports: Sequence[ServingReport], sites: NDArray[np.intp]
) -> Iterator[_Excesses]:
    row_counts, congested_rows, false_alarms = np.array(
        [(r.row_count, r.added_congested_rows, r.added_false_alarms) for r in reports], np.float64
    ).T
    # Much of the noise is a whole site's, so a site weighs only as the root of its size.
    rows = _limit_weights(row_counts) / np.sqrt(np.bincount(sites)[sites])
    new_errors = [(r.error_percent, r.error_level) for r in reports]
    day_errors = [
        errors if r.day_error_percent is None else (r.day_error_percent, r.day_error_level)
        for r, errors in zip(reports, new_errors, strict=True)
    ]
    for metric, shares, sizes in (
        (Metric.ERROR, *_convert_errors(new_errors)),
        (Metric.DAY_ERROR, *_convert_errors(day_errors)),
        (Metric.CONGESTION, congested_rows / row_counts, np.ones_like(rows)),
        (Metric.FALSE_ALARMS, false_alarms / row_counts, np.ones_like(rows)),
    ):
        values = np.clip(100 * shares, -_MAXIMUM_EXCESS, _MAXIMUM_EXCESS)
        yield _Excesses(metric, values, rows, sizes, sites)


def _convert_errors(errors: Sequence[tuple[int, int]]) -> tuple[_Values, _Values]:
    """Return the excesses and the sizes for pairs of an error percentage and an error level."""
    percents, levels = np.array(errors, np.float64).T
    # At night, under a tenth of the devices can have nearly all of the squared error.
    sizes = _limit_weights(np.exp2(levels - USUAL_ERROR_LEVEL), usual_weight=1.0)
    squares = np.square(percents / 100)
    # Its weighted mean is the same function of the pooled ratio, and close to its logarithm.
    return (squares - 1) / (squares + 1), sizes


def _limit_weights(weights: _Values, usual_weight: float = 0.0) -> _Values:
    """Cap `weights` at `usual_weight`, clamped to the range of `_WEIGHT_LIMIT_QUANTILES`."""
    lower_limit, upper_limit = np.quantile(weights, _WEIGHT_LIMIT_QUANTILES, method="lower")
    return np.minimum(weights, float(np.clip(usual_weight, lower_limit, upper_limit)))


def _estimate_mean(
    excesses: _Excesses, tier: int | None, margin: float, level: float, outlier_count: int
) -> Estimate:
    metric, values, rows, sizes, sites = excesses
    total = float(rows @ sizes)
    weights, scale = rows * sizes / total, min(total / rows.sum() / _FULL_ERROR_SIZE, 1.0)
    values = _limit_contributions(metric, values, scale * len(values) * weights, outlier_count)
    mean, devices = float(weights @ values), np.arange(len(values))
    variance, freedom = _compute_variance(values - mean, weights, devices)
    if len(np.unique(sites)) >= _MINIMUM_CLUSTER_COUNT:
        site_variance, freedom = _compute_variance(values - mean, weights, sites)
        variance = max(variance, site_variance)
    variance += (metric in ERROR_METRICS) * _ROUNDING_VARIANCE * float(weights @ weights)
    mean, error = float(scale * mean), float(scale * math.sqrt(variance))
    radius = compute_t_quantile(_INTERVAL_TAIL, freedom) * error
    # Congestion and false alarms are too rare to be proven equal. They must only not be suspect.
    is_precise = metric not in ERROR_METRICS or mean + radius < 2 * MARGINS[metric][bool(tier)]
    return Estimate(
        metric,
        tier,
        len(values),
        mean,
        mean - radius,
        mean + radius,
        is_worse=mean - compute_t_quantile(level, freedom) * error > margin,
        is_suspect=mean - radius > margin or (not is_precise and mean > 2 * margin + error),
        is_precise=is_precise or metric is Metric.ERROR,
    )


def _limit_contributions(
    metric: Metric, values: _Values, weights: _Values, outlier_count: int
) -> _Values:
    """Clip `values` so that their products with `weights` are within a common limit."""
    quantile = np.quantile(np.abs(weights * values), _CONTRIBUTION_QUANTILE, method="lower")
    limit = max(_QUANTILE_FACTOR * quantile, _MARGIN_FACTOR * MARGINS[metric].fleet)
    limit = min(limit, _find_outlier_limit(weights * values, outlier_count))
    return np.clip(values, -limit / weights, limit / weights)


def _find_outlier_limit(values: _Values, outlier_count: int) -> float:
    """Return the largest magnitude in `values` after the `outlier_count` largest."""
    count = min(outlier_count, int(_MAXIMUM_OUTLIER_SHARE * len(values)))
    return float(np.sort(np.abs(values))[-1 - count])


def _compute_variance(
    residuals: _Values, weights: _Values, units: NDArray[np.intp]
) -> tuple[float, float]:
    """Return the jackknife variance of the mean over `units`, and its degrees of freedom."""
    shares = np.bincount(units, weights)
    shifts = np.bincount(units, weights * residuals) / (1 - shares)
    return float(shifts @ shifts), max(1 / float(shares @ shares), MINIMUM_REPORT_COUNT) - 1


def _find_site_harm(
    excesses: _Excesses, names: Sequence[str], level: float, outlier_count: int
) -> SiteHarm | None:
    """Find a group of harmed sites that the others' gain hides in the means.

    Noise is symmetric, so the sites that are as far below the median are its measure. That takes a
    dozen harmed sites. Two suffice if their error is far outside the spread of all sites.
    """
    metric, values, rows, sizes, sites = excesses
    totals, device_count, site_count = np.bincount(sites, rows * sizes), len(values), len(names)
    weights = rows * sizes / totals[sites]
    scales = np.minimum(totals / np.bincount(sites, rows) / _FULL_ERROR_SIZE, 1)
    median = float(np.median(scales * np.bincount(sites, weights * values)))
    center = min(median, 0)
    limit = _find_outlier_limit(values - center, outlier_count)
    values = np.clip(values, center - limit, center + limit)
    means = np.bincount(sites, weights * values)
    variance = float(np.average(np.square(values - means[sites]), weights=sizes))
    variance *= device_count / max(device_count - site_count, 1)
    means, errors = scales * means, scales * np.sqrt(variance * np.bincount(sites, weights**2))

    def split_tails(limits: _Values) -> tuple[NDArray[np.intp], int]:
        better_count = np.count_nonzero(means < 2 * center - limits)
        return np.flatnonzero(means > limits), int(better_count)

    worse, better_count = split_tails(MARGINS[metric].site + errors)
    total = len(worse) + better_count
    is_harmed = len(worse) > better_count and (
        sum(math.comb(total, k) for k in range(better_count + 1)) / 2**total < level
    )
    if not is_harmed and metric is Metric.DAY_ERROR and device_count >= 2 * site_count:
        spread = _MAD_TO_DEVIATION * float(np.median(np.abs(means - median)))
        factor = -NormalDist().inv_cdf(math.sqrt(2 * level) / site_count)  # For any two sites.
        limits = MARGINS[metric].site + factor * np.maximum(errors, spread)
        worse, better_count = split_tails(limits)
        is_harmed = len(worse) >= 2 * (better_count + 1)
    if not is_harmed or len(worse) < _MINIMUM_HARMED_SITE_SHARE * site_count:
        return None
    worst = worse[np.argsort(-means[worse])[:_LISTED_SITE_COUNT]]
    return SiteHarm(metric, len(worse), float(means[worse].mean()), tuple(names[i] for i in worst))
