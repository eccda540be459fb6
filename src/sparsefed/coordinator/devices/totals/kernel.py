"""Adds summary rows to the counters of a scan, in Python or compiled by Numba.

Both run the same functions. Compiling takes seconds, which only a large fleet repays.
"""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.budget.costs import compute_payload_expansion
from sparsefed.coordinator.devices import summary_row
from sparsefed.coordinator.devices.summary_row import NO_PERCENT, SummaryRow
from sparsefed.coordinator.devices.totals import classification
from sparsefed.coordinator.devices.totals.activity import ABSENT, READY
from sparsefed.coordinator.devices.totals.classification import (
    ACTIVITIES,
    ACTIVITY,
    BUSY_BIT,
    STATE,
    STATES,
    Criteria,
    SiteRule,
)
from sparsefed.coordinator.devices.totals.summary import BUDGET_BOUNDS, LAG_BOUNDS
from sparsefed.protocol import slack
from sparsefed.protocol.faults import is_other_interval
from sparsefed.protocol.surges import REPORT_DAY_COUNT
from sparsefed.protocol.tiers import TIERS

# The columns of a group's sums: its devices by state and by activity, and then these.
FIRST_ACTIVITY = len(STATES)
FIRST_MARK = FIRST_ACTIVITY + len(ACTIVITIES)
MARK_COUNT = 6
WITH_FAULTS, OVERRUN, USE_ABOVE_BUDGET, ZERO_UPDATE, OVER_BUDGET, UNREACHABLE_QUARANTINED = range(
    MARK_COUNT
)
(
    CONNECTED_COUNT,
    USED_BYTES,
    MAXIMUM_USED_BYTES,
    VERSION_LAG_SUM,
    ERROR_AGE_SUM,
    MINUTE_COUNT,
    ONSET_COUNT,
    FLAGGED_ONSET_COUNT,
    FALSE_ALARM_COUNT,
    COLUMN_COUNT,
) = range(FIRST_MARK + MARK_COUNT, FIRST_MARK + MARK_COUNT + 10)

# A device's condition is 0 if it was replaced. Otherwise it has these fields.
STATE_SHIFT, ACTIVITY_SHIFT, MARK_SHIFT = 1, 4, 10

# The offsets of the fleet's counters.
RETIRED_SECRETS, CURRENT_MODELS, UNSHARED, SPENT, LAGS = range(5)
BUDGETS = LAGS + len(LAG_BOUNDS) + 1
CONTRIBUTORS = BUDGETS + len(BUDGET_BOUNDS) + 1
FAULTS = CONTRIBUTORS + len(ACTIVITIES)
FAULT_BIT_COUNT = 16
INTERVALS = FAULTS + FAULT_BIT_COUNT
COUNTER_COUNT = INTERVALS + 2**16
PERCENT_COUNT = NO_PERCENT + 1
MAXIMUM_SHARE, FIRST_REPORT_TIME = range(2)

_ABSENT_BITS, _READY_BITS = (
    sum(1 << ACTIVITIES.index(activity) for activity in group) for group in (ABSENT, READY)
)
# With fewer, the first devices that return from an outage would choose the fleet's row interval.
_REMOVED_MISSED_CONTACT_COUNT = 16
_REGULAR_PERIOD_COUNT = 2
_TIER_COUNT = len(TIERS)
_PREFETCH_COUNT = 128


class ScanRules(NamedTuple):
    secret_generation: int
    first_version: int
    """A device that has trained this version or a later one is a contributor."""
    untrained_version: int
    rollback_version: int
    period_seconds: tuple[float, ...]
    """By the index of a tier."""


class Counters(NamedTuple):
    """Flat arrays. Those by device have the rows of one call."""

    sums: Any
    """`COLUMN_COUNT` for each tier, and then for each site."""
    fleet: Any
    extremes: Any
    histograms: Any
    """For each tier, the counts of the three kinds of `percents`."""
    conditions: Any
    percents: Any
    """Three by device: those of `errors`, `regression_errors` and `forecast_errors`."""
    contributor_delays: Any
    """The seconds until the next check-in of each contributor that takes part."""
    idle_times: Any
    """The next check-in of each idle device that will train then."""
    agent_versions: Any


Kernel = Callable[
    [NDArray[Any], NDArray[np.uint32], Criteria, ScanRules, NDArray[Any], Counters], None
]
SITE_RULE_DTYPE = np.dtype([(name, np.int64) for name in SiteRule._fields])
REPLACED_SITE = 2**32 - 1
"""In the site indices, it marks a revoked device whose ID has a later record."""


def add_rows_in_python(
    rows: NDArray[Any],
    site_indices: NDArray[np.uint32],
    criteria: Criteria,
    rules: ScanRules,
    sites: NDArray[Any],
    counters: Counters,
) -> None:
    # Python accesses tuples and memory views several times faster than NumPy's scalars.
    items = list(map(SummaryRow._make, rows[list(SummaryRow._fields)].tolist()))
    site_rules = list(map(SiteRule._make, sites.tolist()))
    views = Counters(*(array.data for array in counters))
    _add_rows(items, site_indices.tolist(), criteria, rules, site_rules, views)


@functools.cache
def compile_kernel() -> Kernel:
    """Return the equivalent of `add_rows_in_python`. Its first call compiles it."""
    import numba
    from numba.extending import register_jitable

    for function in (
        *classification.ROW_FUNCTIONS,
        _prefetch_sums,
        _get_marks,
        _find_bucket,
        _get_first_report_time,
        _get_version_lag,
        is_other_interval,
        compute_payload_expansion,
        slack.compute_margin_bytes,
        slack.compute_retransmission_bytes,
        slack.compute_segment_bytes,
        slack.count_retransmissions,
    ):
        register_jitable(forceinline=True, error_model="numpy")(function)
    compiled: Any = numba.njit(_add_rows, nogil=True, error_model="numpy")

    def add_rows(
        rows: NDArray[Any],
        site_indices: NDArray[np.uint32],
        criteria: Criteria,
        rules: ScanRules,
        sites: NDArray[Any],
        counters: Counters,
    ) -> None:
        rows, records = rows.view(), (_convert_to_record(criteria), _convert_to_record(rules))
        rows.flags.writeable = False  # Numba would compile again for the other kind of array.
        compiled(rows, site_indices, *records, sites, counters)

    return add_rows


def _convert_to_record(values: Criteria | ScanRules) -> Any:
    """Numba passes a record by reference, and would copy a tuple."""
    arrays = zip(values._fields, map(np.asarray, values), strict=True)
    return np.array([tuple(values)], [(name, item.dtype, item.shape) for name, item in arrays])[0]


def _add_rows(
    rows: Sequence[SummaryRow],
    site_indices: Sequence[int],
    criteria: Criteria,
    rules: ScanRules,
    sites: Sequence[SiteRule],
    counters: Counters,
) -> int:
    """The result only keeps the compiler from removing `_prefetch_sums`."""
    # It is one function because Numba counts the references of each array that a call passes.
    sums, fleet, extremes, histograms, conditions, percents = counters[:6]
    contributor_delays, idle_times, agent_versions = counters[6:]
    prefetched_sum = 0
    for index in range(len(rows)):
        if index % _PREFETCH_COUNT == 0:
            prefetched_sum += _prefetch_sums(sums, site_indices[index : index + _PREFETCH_COUNT])
        if site_indices[index] == REPLACED_SITE:
            continue
        row, site = rows[index], sites[site_indices[index]]
        tier_index = min(_find_bucket(TIERS, row.tier), _TIER_COUNT - 1)
        state = classification.get_state(row, criteria)
        activity = classification.get_activity(row, criteria, site)
        marks = _get_marks(row, criteria, site, state, activity)
        conditions[index] = (
            1 | state << STATE_SHIFT | activity << ACTIVITY_SHIFT | marks << MARK_SHIFT
        )
        is_valid = not row.flags & summary_row.REVOKED
        fleet[RETIRED_SECRETS] += is_valid and row.secret_generation < rules.secret_generation
        is_unshared = row.flags & summary_row.SHARES_NOTHING != 0
        is_unshared |= site.obstacle == ACTIVITY.NOT_SHARING
        fleet[UNSHARED] += is_valid and is_unshared
        fleet[SPENT] += is_valid and row.flags & summary_row.IS_SPENT != 0
        has_contact = is_valid and row.flags & summary_row.HAS_CONTACT != 0
        used_bytes = classification.get_used_bytes(row, criteria)
        lag, error_age = _get_version_lag(row, criteria, rules, tier_index), 0
        has_surges = row.flags & summary_row.HAS_SURGE_REPORT != 0
        has_surges = has_contact and has_surges and criteria.day - row.surge_day < REPORT_DAY_COUNT
        if has_surges:
            percents[3 * index + 2] = row.forecast_percent
        # A faulty device can name a version that has not been published.
        first_version = max(criteria.model_version, rules.rollback_version)
        is_current = first_version <= row.report_version <= criteria.version
        if state == STATE.ACTIVE and row.report_percent != NO_PERCENT and is_current:
            percents[3 * index] = row.report_percent
            percents[3 * index + 1] = row.regression_percent
            error_age = criteria.version - row.report_version
        for kind in range(3):
            histograms[(3 * tier_index + kind) * PERCENT_COUNT + percents[3 * index + kind]] += 1
        is_connected = has_contact and classification.is_connected(row, criteria)

        for group in (tier_index, _TIER_COUNT + site_indices[index]):
            start = group * COLUMN_COUNT
            sums[start + state] += 1
            sums[start + FIRST_ACTIVITY + activity] += 1
            for mark in range(MARK_COUNT if marks else 0):
                sums[start + FIRST_MARK + mark] += marks >> mark & 1
            if has_contact:
                sums[start + CONNECTED_COUNT] += is_connected
                sums[start + USED_BYTES] += used_bytes
                sums[start + MAXIMUM_USED_BYTES] = max(sums[start + MAXIMUM_USED_BYTES], used_bytes)
                sums[start + VERSION_LAG_SUM] += lag if state == STATE.ACTIVE else 0
                sums[start + ERROR_AGE_SUM] += error_age
            if has_surges:
                sums[start + MINUTE_COUNT] += row.minute_count
                sums[start + ONSET_COUNT] += row.onset_count
                sums[start + FLAGGED_ONSET_COUNT] += row.flagged_onset_count
                sums[start + FALSE_ALARM_COUNT] += row.false_alarm_count
        if not has_contact:
            continue

        used_share = used_bytes / site.daily_bytes
        extremes[MAXIMUM_SHARE] = max(extremes[MAXIMUM_SHARE], used_share)
        fleet[BUDGETS + _find_bucket(BUDGET_BOUNDS, used_share)] += 1
        fleet[LAGS + _find_bucket(LAG_BOUNDS, lag)] += 1
        fleet[CURRENT_MODELS] += row.held_version >= criteria.model_version
        agent_versions[index] = row.agent_version
        for bit in range(FAULT_BIT_COUNT if row.faults else 0):
            fleet[FAULTS + bit] += row.faults >> bit & 1
        if activity == ACTIVITY.IDLE and not row.flags & summary_row.IS_DOWNLOAD_ONLY:
            idle_times[index] = row.next_check_in
        if row.contact_version <= rules.untrained_version and _READY_BITS >> activity & 1:
            time = _get_first_report_time(row, rules, tier_index)
            extremes[FIRST_REPORT_TIME] = min(extremes[FIRST_REPORT_TIME], time)
        if row.flags & summary_row.QUARANTINED or is_unshared:
            continue
        if row.flags & summary_row.HAS_TRAINED and row.acknowledged_version >= rules.first_version:
            fleet[CONTRIBUTORS + activity] += 1
            if not _ABSENT_BITS >> activity & 1:
                contributor_delays[index] = row.next_check_in - criteria.time
        period_seconds = max(row.next_check_in - row.time, criteria.round_seconds)
        is_in_use = criteria.time <= row.time + _REMOVED_MISSED_CONTACT_COUNT * period_seconds
        fleet[INTERVALS + row.interval_seconds] += is_in_use
    return prefetched_sum


def _prefetch_sums(sums: Any, site_indices: Sequence[int]) -> int:
    """Load the usual columns in a short loop, whose cache misses overlap."""
    total = 0
    for site_index in site_indices:
        if site_index != REPLACED_SITE:
            start = (_TIER_COUNT + site_index) * COLUMN_COUNT
            total += sums[start] + sums[start + FIRST_MARK - 1]
            total += sums[start + USED_BYTES] + sums[start + FALSE_ALARM_COUNT]
    return total


def _get_marks(
    row: SummaryRow, criteria: Criteria, site: SiteRule, state: int, activity: int
) -> int:
    is_above_budget = classification.get_used_bytes(row, criteria) > site.daily_bytes
    is_unreachable = state == STATE.QUARANTINED and activity == ACTIVITY.UNREACHABLE
    return (
        int(row.faults & ~BUSY_BIT != 0 and state != STATE.REVOKED) << WITH_FAULTS
        | int(classification.has_overrun(row, criteria)) << OVERRUN
        | int(is_above_budget) << USE_ABOVE_BUDGET
        | int(classification.has_zero_update(row, criteria)) << ZERO_UPDATE
        | int(classification.is_over_budget(row, criteria, site)) << OVER_BUDGET
        | int(is_unreachable) << UNREACHABLE_QUARANTINED
    )


def _find_bucket(bounds: tuple[float, ...], value: float) -> int:
    index = 0
    for bound in bounds:
        index += value > bound
    return index


def _get_version_lag(row: SummaryRow, criteria: Criteria, rules: ScanRules, tier_index: int) -> int:
    """Without an update, only the next contact confirms a download, so it counts as activated.

    A longer download than regular contacts need suggests that the previous one had no effect.
    """
    period_slots = rules.period_seconds[tier_index] / criteria.round_seconds
    is_regular = row.sent_version - row.held_version <= _REGULAR_PERIOD_COUNT * period_slots
    is_trusted = is_regular and not row.flags & summary_row.IS_SELECTED
    return max(criteria.version - (row.sent_version if is_trusted else row.held_version), 0)


def _get_first_report_time(row: SummaryRow, rules: ScanRules, tier_index: int) -> float:
    """A device measures a version at the check-in after its download."""
    is_untrained = row.sent_version <= rules.untrained_version
    return row.next_check_in + (rules.period_seconds[tier_index] if is_untrained else 0.0)


def create_counters(site_count: int, device_count: int) -> Counters:
    """Return those of a whole scan. `slice_counters` gives the rest."""
    return Counters(
        sums=np.zeros((_TIER_COUNT + site_count) * COLUMN_COUNT, np.int64),
        fleet=np.zeros(COUNTER_COUNT, np.int64),
        extremes=np.array([0.0, math.inf]),
        conditions=np.zeros(device_count, np.uint16),
        histograms=np.zeros(_TIER_COUNT * 3 * PERCENT_COUNT, np.int64),
        percents=np.full(3 * device_count, NO_PERCENT, np.uint8),
        contributor_delays=np.full(device_count, -math.inf, np.float32),
        idle_times=None,
        agent_versions=None,
    )


def merge_counters(counters: Counters, others: Counters, site_count: int) -> None:
    """Add `others` to `counters`, which shares the arrays by device with it."""
    size = (_TIER_COUNT + site_count) * COLUMN_COUNT
    sums, other_sums = (item.sums[:size].reshape(-1, COLUMN_COUNT) for item in (counters, others))
    maximums = np.maximum(sums[:, MAXIMUM_USED_BYTES], other_sums[:, MAXIMUM_USED_BYTES])
    sums += other_sums
    sums[:, MAXIMUM_USED_BYTES] = maximums
    counters.fleet[:] += others.fleet
    counters.histograms[:] += others.histograms
    for index, select in ((MAXIMUM_SHARE, max), (FIRST_REPORT_TIME, min)):
        counters.extremes[index] = select(counters.extremes[index], others.extremes[index])


def slice_counters(counters: Counters, start: int, stop: int) -> Counters:
    return counters._replace(
        conditions=counters.conditions[start:stop],
        percents=counters.percents[3 * start : 3 * stop],
        contributor_delays=counters.contributor_delays[start:stop],
        idle_times=np.full(stop - start, math.inf),
        agent_versions=np.full(stop - start, -1, np.int32),
    )
