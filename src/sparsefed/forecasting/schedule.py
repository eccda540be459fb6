"""Forecasts a daily or weekly job, such as a backup or a lecture, at the size of its last runs.

The regression and the network limit the influence of each row, so they cannot learn a rise that is
far larger than the usual changes. See journal/rare-loads.md.
"""

from itertools import product

import numpy as np

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.rolling import accumulate_from, compute_rolling_minima
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.units import HOURS_PER_DAY

FORECAST_PROBABILITY = 0.8
UPPER_FORECAST_PROBABILITY = 0.4
RARE_FACTOR = 10.0
"""A load above this multiple of the mean is in at most a tenth of the rows."""

_DAY_LAGS = np.arange(1, 22)
_IS_SAME_WEEKDAY = _DAY_LAGS % 7 == 0
_LAG_WEIGHTS = {7: 1 * _IS_SAME_WEEKDAY, 1: 1 + 2 * _IS_SAME_WEEKDAY}
"""By period in days. A daily job can skip a weekday, so the same weekday weighs more."""
_RECENT_RUN_COUNT = 3
_PRIOR_TRIAL_COUNT = 3
_RISE_FACTOR = 2.0
_UPPER_FACTOR = 1.25


class Schedule:
    """Row 0 is `target[first_index]`. The result for an origin row uses no later row."""

    def __init__(
        self, target: Floats, horizon_steps: int, rows_per_day: float, first_index: int = 0
    ) -> None:
        self._target, self._horizon_steps, self._first_index = target, horizon_steps, first_index
        self._lags = np.rint(_DAY_LAGS * rows_per_day).astype(np.intp).clip(min=1)
        rows_per_hour = round(rows_per_day / HOURS_PER_DAY)
        self._shifts = {0, rows_per_hour, -rows_per_hour}  # Daylight saving time moves every job.
        self._reliable_runs: dict[bytes, Values] = {}

    def raise_forecasts(self, origin_rows: Rows, forecasts: Values) -> Values:
        """Return `forecasts`, raised to the load of each job that is due and reliable."""
        return np.asarray(np.fmax(forecasts, self._find_reliable_runs(origin_rows)[:, 0]))

    def bound_forecasts(self, origin_rows: Rows, forecasts: Values) -> Values:
        """Return `raise_forecasts`, limited to a due job's highest recent or present load.

        The fits would extrapolate the rise at the start of the job, even from a partial first row.
        """
        lowest, highest = self._find_reliable_runs(origin_rows).T
        loads = self._target[origin_rows + self._first_index]
        return np.asarray(np.fmin(np.fmax(forecasts, lowest), np.maximum(highest, loads)))

    def raise_uppers(self, origin_rows: Rows, uppers: Values) -> Values:
        """Return `uppers`, raised above each job that may run, also one row early or late."""
        maxima = -compute_rolling_minima(-self._target, 3)
        runs = self._find_runs(
            maxima, origin_rows, self._horizon_steps + 1, 7, UPPER_FORECAST_PROBABILITY
        )
        return np.asarray(np.fmax(uppers, _UPPER_FACTOR * runs[:, -1]))

    def _find_reliable_runs(self, origin_rows: Rows) -> Values:
        """Keep the last result, which the forecast and the surge flag both need."""
        if (key := origin_rows.tobytes()) not in self._reliable_runs:
            arguments = self._horizon_steps, _RECENT_RUN_COUNT, FORECAST_PROBABILITY
            self._reliable_runs = {key: self._find_runs(self._target, origin_rows, *arguments)}
        return self._reliable_runs[key]

    def _find_runs(
        self,
        target: Floats,
        origin_rows: Rows,
        lead: int,
        recent_count: int,
        minimum_probability: float,
    ) -> Values:
        """Return the lowest and highest recent load of the job that is due in `lead` rows, or NaN.

        Its probability is the share of periods in which it ran at this time, since its first run.
        The prior is how often the device's rises to this load recurred, at any time.
        """
        all_rows = origin_rows + self._first_index
        start = int(all_rows.min(initial=len(target) - 1))
        sums = accumulate_from(np.add, np.fmax(np.abs(target), 0), start)[all_rows - start]
        means, due_runs = sums / (all_rows + 1), np.full((len(all_rows), 2), np.nan)
        for (period, weights), shift in product(_LAG_WEIGHTS.items(), self._shifts):
            lags = self._lags + shift * (period < _DAY_LAGS)
            recent_lags = lags[period - 1 :: period][:recent_count]
            recent = _gather_values(target, all_rows, recent_lags, lead, lead)
            recent[np.isnan(recent)] = 0
            recent.sort()
            loads = recent[:, -2]
            is_job = (loads - means) / _RISE_FACTOR > np.abs(target[all_rows])
            is_rare = loads > RARE_FACTOR * means
            if len(candidates := np.flatnonzero(is_job | is_rare)) == 0:
                continue
            rows, recent, loads = all_rows[candidates], recent[candidates], loads[candidates]
            is_job, is_rare = is_job[candidates], is_rare[candidates]
            origins, outcomes = _gather_steps(target, rows, lags, lead)
            thresholds = loads[:, None] / _RISE_FACTOR
            # A job that has already started says nothing about one that has not.
            is_comparable = (origins < thresholds) == (target[rows, None] < thresholds)
            trials = weights * (is_comparable & ~np.isnan(origins) & ~np.isnan(outcomes))
            runs = trials * (outcomes >= thresholds)
            run_counts = np.count_nonzero(runs, axis=1)
            is_job &= run_counts > 2  # A load that is not rare often occurs twice by chance.
            is_job |= is_rare & (run_counts > 1)
            if shift:  # The last run must have started at this time instead of the earlier one.
                starts, ends = _gather_steps(target, rows, lags[period - 1] + np.r_[0, shift], lead)
                is_rise = (starts < thresholds) & (ends >= thresholds)
                is_job &= is_rise[:, 0] & ~is_rise[:, 1] & is_comparable[:, period - 1]
            for index in np.flatnonzero(is_job):
                first_run = np.flatnonzero(runs[index])[-1]
                history, threshold = target[: rows[index] + 1], thresholds[index, 0]
                prior = _measure_recurrence(history, threshold, lags[period - 1], lead, shift)
                run_count = runs[index, :first_run].sum() + _PRIOR_TRIAL_COUNT * prior
                trial_count = trials[index, :first_run].sum() + _PRIOR_TRIAL_COUNT
                if run_count >= minimum_probability * trial_count:
                    run_loads = recent[index][recent[index] >= threshold]
                    due_run = due_runs[candidates[index]]
                    np.fmax(due_run, run_loads[[0, -1]], out=due_run)
        return due_runs


def _gather_steps(target: Floats, rows: Rows, lags: Rows, lead: int) -> list[Values]:
    """Return the values `lags` before each of `rows`, and those `lead` rows later, or NaN."""
    return [_gather_values(target, rows, lags, lead, offset) for offset in (0, lead)]


def _gather_values(target: Floats, rows: Rows, lags: Rows, lead: int, offset: int) -> Values:
    past_rows = rows[:, None] - lags
    is_known = (past_rows >= 0) & (lags >= lead)
    return np.where(is_known, target.take(past_rows + offset, mode="clip"), np.nan)


def _measure_recurrence(target: Values, threshold: float, lag: int, lead: int, shift: int) -> float:
    """Return the share of the rises through `threshold` that recurred `lag` rows later.

    `shift` more rows count too. The newest rises' share applies if it is lower, as in a closure.
    """
    is_trial = (target[:-lead] < threshold) & ~np.isnan(target[lead:])
    is_rise = is_trial & (target[lead:] >= threshold)
    has_recurred = (is_rise | np.roll(is_rise, -shift))[lag:][is_rise[:-lag] & is_trial[lag:]]
    if len(has_recurred) == 0:
        return 0.0
    return float(min(has_recurred.mean(), has_recurred[-_RECENT_RUN_COUNT * lead :].mean()))
