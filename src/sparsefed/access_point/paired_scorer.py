"""Compares two sets of the forecaster's weights on a device's new rows, and on the day before.

Both sets get the same inputs and one fixed guard: a fitted one would hide a harmful candidate. A
false alarm is a warning of congestion without an overload up to its horizon. The surge flag cannot
serve for that, because its threshold holds the false alarm rate of any weights.
See journal/serving-weights.md.
"""

import math
import operator
from collections.abc import Callable, Sequence

import numpy as np

from sparsefed.access_point.width.decision import OVERLOAD_SHARE, WidthPolicy
from sparsefed.access_point.width.replay import find_congested_rows, find_warnings, replay_widths
from sparsefed.device.serving.comparison import PairedSums, WeightsLoader
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.blocks import Block, BlockFits, History, generate_blocks
from sparsefed.forecasting.features import Rows, compute_target_scale
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.guard import PRIOR_MODEL_SHARE, Guard
from sparsefed.forecasting.surge.onsets import Mask, Values
from sparsefed.protocol.serving import MINIMUM_COMPARED_ROW_COUNT
from sparsefed.telemetry.measurements import apply_log_scale, list_origin_rows
from sparsefed.units import SECONDS_PER_DAY

_MAXIMUM_ROW_COUNT = 96  # Of one call. It bounds the delay of a check-in, and the memory.
_ASSUMED_CAPACITY_QUANTILE = 0.9


class PairedScorer:
    """Scores each origin after the row that was the newest at its creation, at most once.

    Without `width_policy`, the capacity is a high quantile of the device's own loads.
    """

    def __init__(
        self,
        config: ForecasterConfig,
        forecaster: Forecaster,
        get_history: Callable[[], History],
        width_policy: WidthPolicy | None,
        keeps_fits: bool = True,
    ) -> None:
        """`keeps_fits` saves half of a call's time, for 0.3 MB between the calls."""
        self._keeps_fits = keeps_fits
        self._config, self._forecaster, self._get_history = config, forecaster, get_history
        self._width_policy, self._sums, self._fits = width_policy, PairedSums(), BlockFits()
        self._last_time: float | None = None
        self._start_time = 0.0
        self._list_new_origins(get_history())

    def score_pair(
        self, load_weights: WeightsLoader, load_candidate: WeightsLoader, shell_count: int
    ) -> PairedSums:
        history, loaders = self._get_history(), (load_weights, load_candidate)
        origins = self._list_new_origins(history)
        if len(origins) < MINIMUM_COMPARED_ROW_COUNT:  # Most of a call's time is fixed.
            return self._sums
        self._last_time = float(history.telemetry.timestamps[origins[-1]])
        self._sums = self._add_rows(self._sums, history, origins, loaders, shell_count)
        return self._sums

    def score_previous_day(
        self, load_weights: WeightsLoader, load_candidate: WeightsLoader, shell_count: int
    ) -> PairedSums:
        history, loaders = self._get_history(), (load_weights, load_candidate)
        telemetry, times = history.telemetry, (self._start_time - SECONDS_PER_DAY, self._start_time)
        origins = self._list_origins(history)
        start, stop = origins.searchsorted([telemetry.count_rows_until(time) for time in times])
        stride = max(math.ceil((stop - start) / _MAXIMUM_ROW_COUNT), 1)
        origins = origins[start:stop:stride]
        return self._add_rows(PairedSums(), history, origins, loaders, shell_count)

    def _add_rows(
        self,
        sums: PairedSums,
        history: History,
        origins: Rows,
        loaders: Sequence[WeightsLoader],
        shell_count: int,
    ) -> PairedSums:
        policy = self._width_policy or _assume_policy(history.whole_target)
        for block, rows in generate_blocks(self._config, history, origins):
            block.adopt_fits(self._fits)
            self._fits = block.fits if self._keeps_fits else self._fits
            block_origins, origins = np.split(origins, [len(rows)])
            if block.has_fit:
                outputs = self._predict_rows(block, rows, loaders, shell_count, policy.capacity)
                block_sums = self._compare_outputs(history, block_origins, policy, *outputs)
                sums = PairedSums(*map(operator.add, sums, block_sums))
        return sums

    def _list_new_origins(self, history: History) -> Rows:
        telemetry = history.telemetry
        # The first rows of a device, or those after a backward step of its clock, are not new.
        if self._last_time is None or self._last_time > telemetry.end_time:
            self._last_time = telemetry.end_time if telemetry.row_count else None
            self._start_time = self._last_time or 0.0
            return np.empty(0, np.intp)
        rows = self._list_origins(history)
        return rows[rows >= telemetry.count_rows_until(self._last_time)][-_MAXIMUM_ROW_COUNT:]

    def _list_origins(self, history: History) -> Rows:
        # More samples may yet change the newest row, so it is no outcome.
        return list_origin_rows(history.telemetry.values[:-1, 0], self._config.horizon_steps)

    def _predict_rows(
        self,
        block: Block,
        rows: Rows,
        loaders: Sequence[WeightsLoader],
        shell_count: int,
        capacity: float,
    ) -> tuple[Values, Values]:
        """Return the forecasts and the congestion probabilities, by `[set, row]`."""
        shares = 0.0, 1 - PRIOR_MODEL_SHARE, *[0.0] * (shell_count - 1), PRIOR_MODEL_SHARE
        guard = Guard(shares, branch_trust=1.0, correction_trust=1.0)
        inputs = block.gather_forecast_inputs(rows)
        distribution = block.predict_distribution(rows, inputs)
        block.release_series()  # The smallest tier has no room for it beside the weights.
        forecasts, probabilities = np.zeros((2, len(loaders), len(rows)))
        for index, load_weights in enumerate(loaders):
            network = self._forecaster.create_network((load_weights(), shell_count))
            forecasts[index], terms = inputs.compute_outputs(network, [guard])
            del network
            probabilities[index] = distribution.correct(terms).compute_exceedances(capacity)
        return forecasts, probabilities

    def _compare_outputs(
        self,
        history: History,
        origins: Rows,
        policy: WidthPolicy,
        forecasts: Values,
        probabilities: Values,
    ) -> PairedSums:
        target, steps = history.telemetry.values[:, 0], self._config.horizon_steps
        later_loads = target[origins + np.arange(1, steps + 1)[:, None]]
        scale = self._config.design.target_scale or compute_target_scale(target)
        errors = apply_log_scale(forecasts, scale) - apply_log_scale(later_loads[-1], scale)
        squared_errors = np.square(errors, dtype=np.float64).sum(axis=1).tolist()
        warnings = [
            find_warnings(policy, history, *outputs)
            for outputs in zip(forecasts, probabilities, strict=True)
        ]
        is_quiet = ~(later_loads > OVERLOAD_SHARE * policy.capacity).any(axis=0)
        is_congested, congested_counts = find_congested_rows(later_loads[0], policy), (0, 0)
        if is_congested.any() and (warnings[0] != warnings[1]).any():
            widths = (replay_widths(policy, history, origins, steps, each) for each in warnings)
            congested_counts = _count_changes(*(is_congested & ~is_wide for is_wide in widths))
        alarm_counts = _count_changes(*(is_quiet & is_warned for is_warned in warnings))
        counts = *congested_counts, *alarm_counts
        usual_error = len(origins) * _compute_persistence_error(target, steps, scale)
        return PairedSums(len(origins), squared_errors[0], squared_errors[1], *counts, usual_error)


def _compute_persistence_error(target: Values, horizon_steps: int, scale: float) -> float:
    """Return the mean squared change of the scaled target over the horizon."""
    loads = apply_log_scale(target, scale)
    changes = loads[horizon_steps:] - loads[:-horizon_steps]
    changes = changes[np.isfinite(changes)]
    return float(changes @ changes) / max(len(changes), 1)


def _assume_policy(target: Values) -> WidthPolicy:
    loads = target[target > 0]
    if len(loads) == 0:
        return WidthPolicy(1.0)
    # np.quantile would import numpy.ma, which takes 1 MB.
    index = int(_ASSUMED_CAPACITY_QUANTILE * len(loads))
    return WidthPolicy(float(np.partition(loads, index)[index]))


def _count_changes(mask: Mask, candidate_mask: Mask) -> tuple[int, int]:
    """Return how many rows the candidate adds, and how many it removes."""
    return int((candidate_mask & ~mask).sum()), int((mask & ~candidate_mask).sum())
