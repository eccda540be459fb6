"""The network's inputs and training targets, and the local statistics that produce them."""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.autoregression import RegressionFit
from sparsefed.forecasting.designs import Design
from sparsefed.forecasting.features import (
    INPUT_LIMIT,
    Floats,
    Rows,
    Scaling,
    compute_features,
    fit_scaling,
    mask_plateaus,
    stack_arrays,
)
from sparsefed.forecasting.inputs import InputGroup
from sparsefed.forecasting.signals import (
    SHORT_TERM_ROW_COUNT,
    Signals,
    Variability,
    compute_recent_variability,
    fit_variability,
)
from sparsefed.telemetry.measurements import Telemetry, list_origin_rows
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

MINIMUM_TRAINING_ROW_COUNT = 16
COLD_START_ROW_COUNT = 288
"""With fewer rows, local statistics mislead the network, so it gets the cold-start inputs."""
COLD_START_TRAINING_ROW_COUNT = 2016  # Bounds the time and memory of a second series.
_COLD_START_TRAINING_CELL_COUNT = 4 * COLD_START_TRAINING_ROW_COUNT  # The same, with many columns.
HALF_LIFE_DAYS = 14.0
HOLDOUT_BLOCK_ROW_COUNT = 11
HOLDOUT_PERIOD = 9
"""One block of rows in this many is held out. The cycle moves through all times of day."""
NEWEST_HOLDOUT_ROW_COUNT = 36
_MINIMUM_HALF_LIFE_ROW_COUNT = 1_000


@dataclass(frozen=True)
class LocalStatistics:
    """Everything that is fitted to one device. It is never stored or sent."""

    scaling: Scaling
    variability: Variability
    coefficients: Floats
    is_cold: bool


@dataclass(frozen=True)
class Series:
    """Arrays whose last axis is the origin row, in the unit of the standardized target."""

    design: Design
    channels: Floats
    context: Floats
    latest_values: Floats
    linear_forecasts: Floats
    bases: Floats
    scales: Floats
    """The model's forecast is the base plus the network's output times the scale."""
    floors: Floats
    distance_count: int
    """The first context inputs are `arcsinh(distance / scale)`."""
    telemetry: Telemetry
    """The rows in their own units, with the target first."""
    scaling: Scaling
    horizon_steps: int
    rows_per_day: float
    cold_start: "Series | None" = None
    """What the forecasting network reads instead, while the device has a short history."""
    input_offset: int = 0
    """The number of oldest rows that `channels`, `bases` and `scales` omit."""

    def gather_context(self, rows: Rows) -> Floats:
        """`context` has only the newest rows, whose inputs are valid."""
        return self.context.take(rows - len(self.latest_values), axis=1)


@dataclass(frozen=True)
class TrainingSet:
    """A series, and arrays over `rows`: the origin rows whose outcome is known."""

    design: Design
    statistics: LocalStatistics
    series: Series
    rows: Rows
    targets: Floats
    weights: Floats
    """Recent rows weigh more, so that a change in traffic patterns is followed."""
    is_held_out: NDArray[np.bool_]
    """The network has never trained on these rows, so they show its real error."""

    @cached_property
    def cold_start_set(self) -> "TrainingSet | None":
        """The newest rows with the inputs of a new device, or None if the design has none."""
        if not self.design.has_cold_start:
            return None
        series, stop = self.series, int(self.rows[~self.is_held_out][-1]) + 1
        row_count = _COLD_START_TRAINING_CELL_COUNT // len(series.telemetry.columns)
        start = max(
            stop - min(max(row_count, COLD_START_ROW_COUNT), COLD_START_TRAINING_ROW_COUNT), 0
        )
        start_time, values = series.telemetry.timestamps[start], series.telemetry.values[start:stop]
        telemetry = replace(series.telemetry, start_time=start_time, values=values)
        signals = create_signals(
            telemetry, series.horizon_steps, series.scaling, self.statistics.variability
        )
        samples = slice(*np.searchsorted(self.rows, [start, stop]))
        return TrainingSet(
            self.design,
            self.statistics,
            _assemble_cold_series(self.design, telemetry, signals),
            self.rows[samples] - start,
            self.targets[samples],
            self.weights[samples],
            self.is_held_out[samples],
        )


class Fit(NamedTuple):
    """The result of a fit to the first rows of a telemetry."""

    statistics: LocalStatistics
    regression: RegressionFit
    last_row: int
    """The newest origin row in the fit, whose weight is 1."""
    later_row: int
    """The first origin row whose outcome is after the fitted rows."""
    change_share: float
    """Below 1 in a cold start: a regression on a few hours of rows is worse than persistence."""
    later_changes: Floats = np.empty(0, np.float32)
    """The predicted changes so far, from `later_row` on."""
    phase_totals: Floats | None = None

    def forget_rows(self, start: int) -> "Fit":
        """Return the fit without what it has learned from the row `start` on."""
        return self._replace(later_changes=self.later_changes[: max(start - self.later_row, 0)])


def create_blank_series(design: Design, column_count: int) -> Series:
    """Return a series of zeros, whose shapes give the number of inputs."""
    values = np.zeros((MINIMUM_TRAINING_ROW_COUNT + 1, column_count), np.float32)
    data = create_training_set(design, Telemetry(0, 1, ("",) * column_count, values), 1)
    assert data is not None
    return data.series


def create_training_set(
    design: Design, telemetry: Telemetry, horizon_steps: int
) -> TrainingSet | None:
    """Fit the statistics to `telemetry` (target first). Return None if it has too few rows."""
    rows = list_fitted_rows(design, telemetry.values[:, 0], horizon_steps)
    if len(rows) < MINIMUM_TRAINING_ROW_COUNT:
        return None
    fit, signals = _fit_rows(design, telemetry, horizon_steps, telemetry.row_count)[:2]
    return TrainingSet(
        design,
        fit.statistics,
        _predict_series(design, telemetry, signals, fit.regression.fold_changes, fit),
        rows,
        signals.target[rows + horizon_steps],
        compute_row_weights(rows - rows[-1], signals.rows_per_day),
        select_holdout(telemetry, rows),
    )


def create_updated_series(
    design: Design, telemetry: Telemetry, horizon_steps: int, row_count: int, fit: Fit | None
) -> tuple[Series, Fit]:
    """Return the series with a fit to the first `row_count` rows, which later outcomes update.

    The result for a row depends on no row after it. `fit` is the result of an earlier call, and
    saves time.
    """
    if fit is None:
        fit, signals, regressors = _fit_rows(design, telemetry, horizon_steps, row_count)
        regressors = regressors[
            :, fit.later_row :
        ].copy()  # The series needs the other rows' memory.
    else:
        statistics = fit.statistics
        signals = create_signals(
            telemetry, horizon_steps, statistics.scaling, statistics.variability
        )
        regressors = design.regression.compute_regressors(
            signals, telemetry.row_count - fit.later_row
        )
    changes, [fit] = _predict_changes(design, telemetry, signals, regressors, [fit])
    return _predict_series(design, telemetry, signals, changes[0], fit), fit


def can_resume(telemetry: Telemetry, horizon_steps: int, fit: Fit) -> bool:
    """Return whether `fit` has enough rows for `resume_series`."""
    warm_up_count = _count_warm_up_rows(telemetry, horizon_steps)
    return not fit.statistics.is_cold and fit.later_row > warm_up_count


def resume_series(
    design: Design, telemetry: Telemetry, horizon_steps: int, fits: Sequence[Fit]
) -> Iterator[tuple[Series, Fit]]:
    """Yield the result of `create_updated_series` for `fits` to the same rows at several scales.

    The networks' inputs are only valid from `Fit.later_row` on, which saves most of the time.
    """
    start, first_index = fits[0].later_row, _count_warm_up_rows(telemetry, horizon_steps)
    fits = [_add_phase_totals(telemetry, horizon_steps, fit) for fit in fits]
    signals = replace(
        create_signals(telemetry, horizon_steps, *_stack_statistics(fits), start - first_index),
        first_index=first_index,
        phase_totals=np.array([fit.phase_totals for fit in fits]).transpose(1, 2, 0, 3),
    )
    regressors = design.regression.compute_regressors(signals, telemetry.row_count - start)
    changes, fits = _predict_changes(design, telemetry, signals, regressors, fits)
    stacked = _predict_series(design, telemetry, signals, changes, fits[0])
    arrays = {name: x for name, x in vars(stacked).items() if isinstance(x, np.ndarray)}
    for index, fit in enumerate(fits):
        fields: dict[str, Any] = {name: array[..., index, :] for name, array in arrays.items()}
        yield replace(stacked, scaling=fit.statistics.scaling, **fields), fit


def _count_warm_up_rows(telemetry: Telemetry, horizon_steps: int) -> int:
    rows_per_hour = math.ceil(SECONDS_PER_HOUR / telemetry.interval_seconds)
    return max(SHORT_TERM_ROW_COUNT + 2 * horizon_steps, rows_per_hour)


def _add_phase_totals(telemetry: Telemetry, horizon_steps: int, fit: Fit) -> Fit:
    if fit.phase_totals is not None:
        return fit
    arguments = telemetry, horizon_steps, fit.statistics.scaling, fit.statistics.variability
    return fit._replace(phase_totals=create_signals(*arguments).sum_moments(fit.later_row))


def _stack_statistics(fits: Sequence[Fit]) -> tuple[Scaling, Variability]:
    """Return the statistics with an axis of scales."""
    scalings = [fit.statistics.scaling for fit in fits]
    variabilities = [fit.statistics.variability for fit in fits]
    units, means, deviations, change_deviations = np.array(
        [
            (x.units, x.means, x.deviations, y.change_deviations)
            for x, y in zip(scalings, variabilities, strict=True)
        ]
    ).transpose(1, 2, 0, 3)
    sizes = np.array([(x.volatility, x.largest_change) for x in variabilities], np.float32)
    return (
        Scaling(units, means, deviations, scalings[0].default_target_scale),
        Variability(change_deviations, sizes[:, :1], sizes[:, 1:]),
    )


def _predict_changes(
    design: Design, telemetry: Telemetry, signals: Signals, regressors: Floats, fits: Sequence[Fit]
) -> tuple[Floats, list[Fit]]:
    """Return the regression's `changes[scale, row]`. `regressors` start at `Fit.later_row`."""
    start, horizon_steps, count = fits[0].later_row, signals.horizon_steps, regressors.shape[-1]
    indices = list_origin_rows(telemetry.values[start:, 0], horizon_steps)
    weights = compute_row_weights(indices + start - fits[0].last_row, signals.rows_per_day)
    examples = np.zeros((2, len(fits), count))
    examples[0][:, indices], examples[1][:, indices] = design.regression.create_examples(
        signals, indices + signals.row_count - count, weights
    )
    regressors = regressors.reshape(len(regressors), len(fits), count)
    changes, updated_fits = np.empty((len(fits), start + count), np.float32), []
    for index, fit in enumerate(fits):
        later_changes = design.regression.predict_sequentially(
            regressors[:, index],
            examples[:, index],
            horizon_steps,
            fit.regression,
            fit.later_changes,
        )
        changes[index, :start] = fit.regression.fold_changes[:start]
        changes[index, start:] = later_changes
        updated_fits.append(fit._replace(later_changes=later_changes))
    return changes, updated_fits


def create_series(
    design: Design, telemetry: Telemetry, statistics: LocalStatistics, horizon_steps: int
) -> Series:
    """Return the inputs for `telemetry`, with statistics that were fitted to earlier rows."""
    signals = create_signals(telemetry, horizon_steps, statistics.scaling, statistics.variability)
    changes = statistics.coefficients @ design.regression.compute_regressors(signals)
    forecasts = design.regression.add_changes(signals, changes)
    return _assemble_series(design, telemetry, signals, forecasts, statistics.is_cold)


def list_fitted_rows(design: Design, target: Floats, horizon_steps: int) -> Rows:
    """Return the origin rows whose outcome is known. A robust fit omits most of each plateau."""
    values = mask_plateaus(target) if design.regression.is_robust else target
    return list_origin_rows(values, horizon_steps)


def compute_row_weights(offsets: Rows, rows_per_day: float) -> Floats:
    """Return the weights in a fit of the rows that are `offsets` after a row of weight 1."""
    half_life_rows = max(HALF_LIFE_DAYS * rows_per_day, _MINIMUM_HALF_LIFE_ROW_COUNT)
    weights: Floats = np.exp2(offsets.astype(np.float32) / half_life_rows)
    return weights


def _fit_rows(
    design: Design, telemetry: Telemetry, horizon_steps: int, row_count: int
) -> tuple[Fit, Signals, Floats]:
    """Fit to the first `row_count` rows. The signals and the regressors cover all rows."""
    history = replace(telemetry, values=telemetry.values[:row_count])
    rows = list_fitted_rows(design, history.values[:, 0], horizon_steps)
    scaling = fit_scaling(history, design.target_scale)
    features = compute_features(telemetry, scaling, horizon_steps)
    variability = fit_variability(features.columns[:, :row_count], horizon_steps)
    rows_per_day = SECONDS_PER_DAY / telemetry.interval_seconds
    signals = Signals(features, scaling, variability, horizon_steps, rows_per_day)
    regressors = design.regression.compute_regressors(signals)
    weights = compute_row_weights(rows - rows[-1], rows_per_day)
    fit = design.regression.fit_coefficients(signals, regressors[:, :row_count], rows, weights)
    is_cold = design.has_cold_start and len(rows) < COLD_START_ROW_COUNT
    share = len(rows) / COLD_START_ROW_COUNT if is_cold else 1.0
    statistics = LocalStatistics(scaling, variability, share * fit.coefficients, is_cold)
    return (
        Fit(statistics, fit, int(rows[-1]), row_count - horizon_steps, share),
        signals,
        regressors,
    )


def _predict_series(
    design: Design, telemetry: Telemetry, signals: Signals, changes: Floats, fit: Fit
) -> Series:
    forecasts = design.regression.add_changes(signals, changes)
    if fit.statistics.is_cold:
        forecasts = signals.target + fit.change_share * (forecasts - signals.target)
    return _assemble_series(design, telemetry, signals, forecasts, fit.statistics.is_cold)


def create_signals(
    telemetry: Telemetry,
    horizon_steps: int,
    scaling: Scaling,
    variability: Variability | None = None,
    first_row: int = 0,
) -> Signals:
    features = compute_features(telemetry, scaling, horizon_steps, first_row)
    variability = variability or fit_variability(features.columns, horizon_steps)
    rows_per_day = SECONDS_PER_DAY / telemetry.interval_seconds
    return Signals(features, scaling, variability, horizon_steps, rows_per_day)


def _assemble_cold_series(design: Design, telemetry: Telemetry, signals: Signals) -> Series:
    """Return a series from only the last hours before each row, with persistence as its base."""
    variability = compute_recent_variability(signals.features, signals.horizon_steps)
    signals = replace(signals, variability=variability, is_cold=True)
    return _assemble_series(design, telemetry, signals, signals.target, needs_cold_start=False)


def _assemble_series(
    design: Design,
    telemetry: Telemetry,
    signals: Signals,
    all_forecasts: Floats,
    needs_cold_start: bool,
) -> Series:
    target, scales = signals.target, design.compute_scales(signals)
    offset, distance_count = all_forecasts.shape[-1] - signals.row_count, 0
    forecasts = all_forecasts[..., offset:]

    def generate_inputs(groups: Sequence[InputGroup]) -> Iterator[Floats]:
        return (values for group in groups for values in group(signals, forecasts, scales))

    def generate_distances() -> Iterator[Floats]:
        nonlocal distance_count
        for values in generate_inputs(design.distance_groups):
            distance_count += values.size // target.size
            yield values

    def stack_inputs(arrays: Iterable[Floats], first_index: int = 0) -> Floats:
        stacked = stack_arrays(arrays, target[..., first_index:].shape)
        return stacked.clip(-INPUT_LIMIT, INPUT_LIMIT, out=stacked)

    context = stack_inputs(
        chain(generate_distances(), generate_inputs(design.condition_groups)), signals.first_index
    )
    return Series(
        design=design,
        channels=stack_inputs(generate_inputs(design.channel_groups)),
        context=context,
        latest_values=signals.features.all_columns[0],
        linear_forecasts=all_forecasts,
        bases=target + design.regression_share * (forecasts - target),
        scales=scales,
        floors=signals.floors,
        distance_count=distance_count,
        telemetry=telemetry,
        scaling=signals.scaling,
        horizon_steps=signals.horizon_steps,
        rows_per_day=signals.rows_per_day,
        cold_start=_assemble_cold_series(design, telemetry, signals) if needs_cold_start else None,
        input_offset=offset,
    )


def select_holdout(telemetry: Telemetry, rows: Rows) -> NDArray[np.bool_]:
    """Return which of the origin `rows` the network does not train on."""
    # Blocks are counted from the Unix epoch, so a row stays held out while the history moves.
    cycle_row_count = HOLDOUT_BLOCK_ROW_COUNT * HOLDOUT_PERIOD
    offset = round(telemetry.start_time / telemetry.interval_seconds) % cycle_row_count
    is_held_out = (rows + offset) % cycle_row_count < HOLDOUT_BLOCK_ROW_COUNT
    is_held_out[-min(NEWEST_HOLDOUT_ROW_COUNT, len(rows) // 8) :] = True
    is_held_out[0] = False  # Gaps could otherwise leave no row to train on.
    return is_held_out
