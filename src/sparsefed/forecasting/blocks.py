"""A device's outputs as a function of its cleaned rows and its weights, with no other state.

Theory of operation: the origin rows from one refit (`refit_rows.py`) to the next are a *block*.

- The scaling, the surge classifier and the upper forecast are fitted at the block's first row.
- The regression takes in every outcome, and the guard is fitted every 12 rows.
- All inputs are causal, so a row's outputs do not depend on the later rows of its block.

An agent creates a `Block` for each new row, and passes on its `BlockFits` to save time. The
simulator creates one for all of its rows, and gets the same outputs. A block gathers inputs that
need no weights, so that one set of them scores many versions. See journal/incremental-refits.md.
"""

import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.bounds import (
    PEAK_FACTOR,
    compute_change_shares,
    limit_forecasts,
    limit_to_recorded_range,
)
from sparsefed.forecasting.candidates import (
    GUARD_ROW_COUNT,
    CandidateInputs,
    GuardInputs,
    SampleForecasts,
    gather_guard_inputs,
    measure_local_errors,
)
from sparsefed.forecasting.features import Floats, Rows, compute_target_scale, fill_forward
from sparsefed.forecasting.fitted_history import select_inputs
from sparsefed.forecasting.forecast_inputs import ForecastInputs
from sparsefed.forecasting.guard import GUARD_INTERVAL_ROW_COUNT, ErrorStatistics
from sparsefed.forecasting.quantiles.branch import BranchInputs
from sparsefed.forecasting.quantiles.burst_outcomes import BurstOutcomes
from sparsefed.forecasting.quantiles.distribution import Distribution
from sparsefed.forecasting.quantiles.small_changes import SmallChanges
from sparsefed.forecasting.refit_rows import (
    compute_period,
    get_epoch_index,
    list_outdating_rows,
    list_scheduled_rows,
)
from sparsefed.forecasting.scale_mixture import ScaleMixture, fit_scale_mixture
from sparsefed.forecasting.schedule import FORECAST_PROBABILITY, Schedule
from sparsefed.forecasting.series import (
    MINIMUM_TRAINING_ROW_COUNT,
    Fit,
    Series,
    can_resume,
    create_updated_series,
    list_fitted_rows,
    resume_series,
)
from sparsefed.forecasting.surge.classifier import SurgeClassifier, fit_classifier
from sparsefed.forecasting.surge.examples import Examples, create_examples
from sparsefed.forecasting.surge.flag import SurgeFlagger, Surges
from sparsefed.forecasting.surge.onsets import (
    Values,
    compute_default_margin,
    compute_onset_thresholds,
)
from sparsefed.forecasting.surge.shared_network import SurgeNetwork
from sparsefed.forecasting.upper_forecast import (
    CALIBRATION_ROW_COUNT,
    UPPER_PEAK_FACTOR,
    UpperForecaster,
)
from sparsefed.telemetry.measurements import Telemetry, list_origin_rows
from sparsefed.units import SECONDS_PER_DAY


@dataclass(frozen=True)
class History:
    """A device's cleaned rows, of which it keeps the newest `row_limit`."""

    telemetry: Telemetry
    row_limit: int
    whole_target: Floats
    """It ends with the last row of `telemetry`, and may start earlier."""
    target_row_limit: int


@dataclass
class BlockFits:
    """What a block has fitted to its first rows, which `key` identifies, and to `later_values`."""

    key: object = None
    later_values: Floats = field(default_factory=lambda: np.empty((0, 0), np.float32))
    own_scale: float | None = None
    regressions: dict[float, Fit] = field(default_factory=dict)
    errors: ErrorStatistics | None = None
    mixture: ScaleMixture | None = None
    flagger: SurgeFlagger | None = None


class Block:
    """Fits to the first `fitted_row_count` rows of `telemetry`, whose first column is the target.

    Without `keeps_series`, it holds one whole series at a time, as the smallest tier needs.
    """

    def __init__(
        self,
        config: ForecasterConfig,
        telemetry: Telemetry,
        fitted_row_count: int,
        whole_target: Floats,
        keeps_series: bool = False,
    ) -> None:
        self.telemetry, self.first_row = telemetry, fitted_row_count - 1
        self._config, self._keeps_series = config, keeps_series
        self._target = telemetry.values[:, 0]
        self._fitted_target = self._target[:fitted_row_count]
        self._schedule = Schedule(
            whole_target,
            config.horizon_steps,
            SECONDS_PER_DAY / telemetry.interval_seconds,
            len(whole_target) - telemetry.row_count,
        )
        self.fits = BlockFits(
            self.compute_key(self.first_row), telemetry.values[fitted_row_count:].copy()
        )
        self._series: dict[float, Series] = {}
        self._examples: Examples | None = None

    @property
    def has_fit(self) -> bool:
        """Without it, the forecast is persistence, and there is no guard or classifier."""
        return len(self._fitted_rows) >= MINIMUM_TRAINING_ROW_COUNT

    def compute_key(self, last_row: int) -> tuple[int, int, int]:
        """Return a value that identifies the rows up to `last_row`."""
        checksum = zlib.crc32(self.telemetry.values[: last_row + 1].tobytes())
        return get_epoch_index(self.telemetry), last_row, checksum

    def adopt_fits(self, fits: BlockFits) -> None:
        """Use the `fits` of an earlier block, if that had the same first rows."""
        if fits.key != self.fits.key:
            return
        # The cleaning, or a further sample, may have changed a later row.
        values, count = (
            self.fits.later_values,
            min(len(fits.later_values), len(self.fits.later_values)),
        )
        is_equal = values[:count].view(np.int32) == fits.later_values[:count].view(np.int32)
        start = self.first_row + 1 + int(np.logical_and.accumulate(is_equal.all(axis=1)).sum())
        regressions = {scale: fit.forget_rows(start) for scale, fit in fits.regressions.items()}
        if fits.flagger:
            fits.flagger.forget_rows(start)
        self.fits = replace(fits, later_values=values, regressions=regressions)

    def release_series(self) -> None:
        self._series, self._examples = {}, None

    def find_guard_rows(self, origin_rows: Rows) -> Rows:
        """Return the row at which the guard of each origin is fitted."""
        offset = get_epoch_index(self.telemetry) % GUARD_INTERVAL_ROW_COUNT
        ages = (origin_rows + offset) % GUARD_INTERVAL_ROW_COUNT
        return np.asarray(np.maximum(origin_rows - ages, self.first_row))

    def gather_guard_inputs(
        self,
        guard_rows: Sequence[int],
        has_model: bool,
        sample_count: int = GUARD_ROW_COUNT,
        has_branch: bool = True,
        known: SampleForecasts | None = None,
    ) -> GuardInputs:
        """`known` must be of an earlier guard of this block."""
        rows = self._labelled_rows
        counts = (rows + self._config.horizon_steps).searchsorted(guard_rows, "right").tolist()
        errors = self._get_error_statistics()
        first_input_row = int(rows[counts[0] - 1]) if known else 0
        series = self._get_series(self._scale, first_input_row if has_model else None)
        has_branch &= self._config.design.has_quantile_branch
        return gather_guard_inputs(
            series, rows, counts, errors, has_model, sample_count, has_branch, known
        )

    def gather_calibration_inputs(
        self, rows: Rows, has_model: bool
    ) -> tuple[ForecastInputs, GuardInputs] | None:
        """Return what the upper forecast's factor needs of `list_calibration_rows`, if any.

        The quantile branch hardly changes the factor, and its inputs would take 1 MB.
        """
        if len(rows) == 0:
            return None
        inputs = self.gather_forecast_inputs(rows, has_branch=False)
        return inputs, self.gather_guard_inputs([self.first_row], has_model, has_branch=False)

    def gather_forecast_inputs(self, rows: Rows, has_branch: bool = True) -> ForecastInputs:
        if self.fits.mixture is None:
            confidence = self._get_error_statistics().confidence
            self.fits.mixture = fit_scale_mixture(self._config, self._fitted_target, confidence)
        scales, branches = self.fits.mixture.scales, []
        if has_branch and self._config.design.has_quantile_branch:
            branches = self._gather_branch_inputs(rows, scales)
        if not self._needs_all_inputs(first_input_row := int(rows.min())):
            self._resume_series([*dict.fromkeys([*scales, self._scale])])
        candidates = [
            CandidateInputs.from_series(self._get_series(scale, first_input_row), rows)
            for scale in scales
        ]
        series = self._get_series(self._scale)
        # Each limit clips, so together they clip to what they make of the two infinities.
        bounds = limit_forecasts(np.array([[-np.inf], [np.inf]]), self._target, rows)
        bounds = self._schedule.bound_forecasts(rows, bounds)
        return ForecastInputs(
            self.fits.mixture,
            candidates,
            branches,
            series.scaling,
            series.latest_values[rows],
            compute_change_shares(series, rows),
            self._limit_to_recorded_range(bounds),
        )

    def predict_distribution(self, rows: Rows, inputs: ForecastInputs | None) -> Distribution:
        """Return the pretrained distribution, which needs no fit. `inputs` add the due jobs."""
        branches = inputs.branches if inputs else []
        branch = (branches or self._gather_branch_inputs(rows, [self._scale]))[-1]
        bounds = limit_forecasts(np.array([[-np.inf], [np.inf]]), self._target, rows)
        bounds = self._limit_to_recorded_range(bounds).astype(np.float64)
        origins = self._target, rows, self._config.horizon_steps
        distribution = replace(
            branch.create_distribution(bounds),
            small_changes=SmallChanges(*origins),
            burst_outcomes=BurstOutcomes(*origins),
        )
        if inputs is None:
            return distribution
        # Only a due job raises the lowest forecast above 0.
        return replace(distribution, job_loads=inputs.bounds[0].astype(np.float64))

    def predict_persistence(self, rows: Rows) -> Values:
        return fill_forward(self._target)[rows]

    def predict_regression(self, rows: Rows) -> Values:
        """Return the forecasts of the device's regression alone, as a baseline."""
        if not self.has_fit:
            return self.predict_persistence(rows)
        series = self._get_series(self._scale)
        forecasts = series.scaling.restore_target(series.linear_forecasts[rows])
        return self._limit_to_recorded_range(limit_forecasts(forecasts, self._target, rows))

    def list_calibration_rows(self) -> Rows:
        """Return the origins whose errors calibrate the upper forecast."""
        rows = self.upper_forecaster.list_active_rows()
        return rows[rows + self._config.horizon_steps <= self.first_row][-CALIBRATION_ROW_COUNT:]

    def fit_persistence_factor(self) -> float:
        """Return a factor for the upper forecast that needs no fit and no network."""
        rows = self.list_calibration_rows()
        return self.upper_forecaster.fit_factor(rows, self._target[rows])

    def predict_uppers(self, factor: float, rows: Rows, forecasts: Values) -> Values:
        uppers = self.upper_forecaster.compute_uppers(factor, rows, forecasts)
        uppers = self._schedule.raise_uppers(rows, uppers)
        return np.maximum(self._limit_to_recorded_range(uppers, UPPER_PEAK_FACTOR), forecasts)

    def fit_classifier(self, network: SurgeNetwork | None, margin: float | None) -> SurgeClassifier:
        if margin is None:
            margin = compute_default_margin(self._fitted_target)
        examples = replace(self._get_examples(margin, 0), labelled_rows=self._fitted_rows)
        return fit_classifier(network, examples)

    def predict_surges(
        self,
        classifier: SurgeClassifier,
        network: SurgeNetwork | None,
        rows: Rows,
        false_alarms_per_day: float,
    ) -> Surges:
        """Return the probability of an onset after each of `rows`, which may precede the block."""
        flagger, first_row = self.fits.flagger, min(self.first_row, int(rows.min()))
        if not (flagger and flagger.classifier is classifier and flagger.first_row == first_row):
            flagger = SurgeFlagger(classifier, false_alarms_per_day, first_row)
        examples = self._get_examples(
            classifier.margin, min(flagger.first_input_row, len(self._target) - 1)
        )
        surges = flagger.flag_rows(network, examples, rows)
        if first_row == self.first_row and not self._keeps_series:
            self.fits.flagger = flagger
        thresholds = compute_onset_thresholds(self._target, rows, classifier.margin)
        del examples
        if not self._keeps_series:  # The schedule needs their memory.
            self.release_series()
        loads = self._schedule.raise_forecasts(rows, thresholds)
        return surges.add_onsets(loads > thresholds, FORECAST_PROBABILITY)

    @cached_property
    def _fitted_rows(self) -> Rows:
        config = self._config
        return list_fitted_rows(config.design, self._fitted_target, config.horizon_steps)

    @cached_property
    def _own_scale(self) -> float:
        self.fits.own_scale = self.fits.own_scale or compute_target_scale(self._fitted_target)
        return self.fits.own_scale

    @property
    def _scale(self) -> float:
        return self._config.design.target_scale or self._own_scale

    @cached_property
    def _labelled_rows(self) -> Rows:
        """The fitted origins, and the later ones with an outcome."""
        start = self.first_row + 1 - self._config.horizon_steps
        later_rows = start + list_origin_rows(self._target[start:], self._config.horizon_steps)
        return np.concatenate([self._fitted_rows, later_rows])

    @cached_property
    def upper_forecaster(self) -> UpperForecaster:
        return UpperForecaster(self._target, self._config.horizon_steps, self.first_row + 1)

    def _gather_branch_inputs(self, rows: Rows, scales: Sequence[float]) -> list[BranchInputs]:
        telemetry, horizon_steps = self.telemetry, self._config.horizon_steps
        return BranchInputs.list_by_scale(telemetry, rows, horizon_steps, scales, self._own_scale)

    def _get_series(self, scale: float, first_input_row: int | None = None) -> Series:
        """Return a series with the networks' inputs from `first_input_row` on, if that is given."""
        needs_all_inputs = self._needs_all_inputs(first_input_row)
        if scale not in self._series and not needs_all_inputs:
            self._resume_series([scale])
        if scale not in self._series or (needs_all_inputs and self._series[scale].input_offset):
            if not self._keeps_series:
                self.release_series()
            self._series[scale] = replace(self._create_series(scale), design=self._config.design)
        return self._series[scale]

    def _create_series(self, scale: float) -> Series:
        design, fits = replace(self._config.design, target_scale=scale), self.fits.regressions
        arguments = self._config.horizon_steps, self.first_row + 1, fits.get(scale)
        series, fits[scale] = create_updated_series(design, self.telemetry, *arguments)
        return series

    def _needs_all_inputs(self, first_input_row: int | None) -> bool:
        later_row = self.first_row + 1 - self._config.horizon_steps
        return self._keeps_series or (first_input_row is not None and first_input_row < later_row)

    def _resume_series(self, scales: list[float]) -> None:
        """Create the series of `scales` for only the newest rows, if all have a fit for that."""
        fits, horizon_steps = self.fits.regressions, self._config.horizon_steps
        if all(x in fits and can_resume(self.telemetry, horizon_steps, fits[x]) for x in scales):
            self.release_series()
            results = resume_series(
                self._config.design, self.telemetry, horizon_steps, [fits[x] for x in scales]
            )
            for scale, (series, fits[scale]) in zip(scales, results, strict=True):
                self._series[scale] = series

    def _get_error_statistics(self) -> ErrorStatistics:
        if self.fits.errors is None:
            series = self._get_series(self._scale)
            self.fits.errors = measure_local_errors(series, self._fitted_rows)
        return self.fits.errors

    def _get_examples(self, margin: float, first_input_row: int) -> Examples:
        series = self._get_series(self._scale, first_input_row)
        first_input_row *= not self._keeps_series
        examples = self._examples
        if (
            examples is None
            or examples.margin != margin
            or examples.first_input_row > first_input_row
        ):
            examples = self._examples = None
            examples = create_examples(series, margin, first_input_row, self._labelled_rows)
            self._examples = examples
        return examples

    def _limit_to_recorded_range(self, values: Values, factor: float = PEAK_FACTOR) -> Values:
        return limit_to_recorded_range(values, self.telemetry, self._config.target_column, factor)


def generate_blocks(
    config: ForecasterConfig, history: History, origin_rows: Rows, keeps_series: bool = False
) -> Iterator[tuple[Block, Rows]]:
    """Yield the blocks of the ascending `origin_rows`, each with its origins in its own rows."""
    telemetry = history.telemetry.select_columns(config.columns)
    target_offset = len(history.whole_target) - telemetry.row_count
    # The first row of a fit must stay in the history until the block ends, also with a backlog.
    margin = int(compute_period(history.row_limit * 3 // 4)) * 5 // 4
    scheduled_rows = list_scheduled_rows(telemetry, history.row_limit)
    for scheduled_row, origins in _group_rows(scheduled_rows, origin_rows):
        start = max(scheduled_row + 1 + margin - history.row_limit, 0)
        target_start = max(target_offset + scheduled_row + 1 + margin - history.target_row_limit, 0)
        # An agent's history starts with an observed target.
        start += int(np.isfinite(telemetry.values[start : scheduled_row + 1, 0]).argmax())
        target_start += int(np.isfinite(history.whole_target[target_start:]).argmax())
        target_start = min(target_start, target_offset + start)
        values = telemetry.values[start : origins[-1] + 1]
        first_rows = list_outdating_rows(values, scheduled_row - start, config.horizon_steps)
        for first_row, rows in _group_rows(np.array(first_rows), origins - start):
            stop = start + int(rows[-1]) + 1
            inputs = select_inputs(config, telemetry, start, stop)
            whole_target = history.whole_target[target_start : target_offset + stop]
            yield Block(config, inputs, first_row + 1, whole_target, keeps_series), rows


def _group_rows(first_rows: Rows, rows: Rows) -> Iterator[tuple[int, Rows]]:
    """Yield the ascending `rows` in groups, each with the last of `first_rows` up to them."""
    indices = first_rows.searchsorted(rows, "right") - 1
    for index in dict.fromkeys(indices.tolist()):
        yield int(first_rows[index]), rows[indices == index]
