"""The built-in trainer and predictor: a shared network that corrects a local linear forecast."""

import copy
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.bounds import (
    compute_change_shares,
    limit_forecasts,
    limit_to_recorded_range,
)
from sparsefed.forecasting.candidates import (
    compute_candidates,
    fit_sample_guard,
    select_guard_samples,
    split_batches,
)
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats, Rows, fill_forward
from sparsefed.forecasting.fitted_history import FittedHistory
from sparsefed.forecasting.guard import (
    LOCAL_CANDIDATE_COUNT,
    SOURCE_SHARE,
    Guard,
    Source,
)
from sparsefed.forecasting.network import Batch, Network
from sparsefed.forecasting.scale_mixture import mix_scales
from sparsefed.forecasting.schedule import FORECAST_PROBABILITY, Schedule
from sparsefed.forecasting.series import (
    MINIMUM_TRAINING_ROW_COUNT,
    Series,
    TrainingSet,
    list_fitted_rows,
)
from sparsefed.forecasting.surge.classifier import SurgeClassifier, fit_classifier
from sparsefed.forecasting.surge.examples import create_examples
from sparsefed.forecasting.surge.flag import Surges, flag_surges
from sparsefed.forecasting.surge.onsets import Values, compute_onset_thresholds
from sparsefed.forecasting.surge.shared_network import SurgeNetwork
from sparsefed.forecasting.training import draw_steps, gather_batch, train_slice
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.manifest import Manifest
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.units import SECONDS_PER_DAY

ModelSlice = tuple[Floats, int]
"""The flat weights of a slice, and its shell count."""

ERROR_RATIO_ROW_COUNT = 128


class Forecaster:
    """Trains on, and takes all statistics from, the rows that `get_telemetry` returns.

    If memory limits those rows, `get_whole_target` returns a target that starts earlier.
    """

    def __init__(
        self,
        manifest: Manifest,
        get_telemetry: Callable[[], Telemetry],
        get_whole_target: Callable[[], Floats] | None = None,
    ) -> None:
        self._get_whole_target = get_whole_target
        self._manifest = manifest
        self._config = ForecasterConfig.from_manifest(manifest)
        self._get_telemetry = get_telemetry
        self.history = FittedHistory(self._config, get_telemetry)
        self._input_noise = 1.0
        self._last_norms: tuple[weakref.ref[Telemetry], int, Floats] | None = None

    def has_training_data(self) -> bool:
        """Return whether `train` would find usable data. It fits nothing."""
        config = self._config
        rows = list_fitted_rows(config.design, self.history.get_target(), config.horizon_steps)
        return len(rows) >= MINIMUM_TRAINING_ROW_COUNT

    def set_input_noise(self, input_noise: float) -> None:
        self._input_noise = input_noise

    def train(
        self,
        weights: Floats,
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        """Train the flat slice `weights` in place. Return False if there is no usable data."""
        data = self.history.create_training_set()
        if data is None:
            return False
        network = self._create_network(weights, shell_count)
        rate = learning_rate * self._config.design.rate_factor
        steps, series = draw_steps(data, step_count, self._input_noise, seed), data.series
        del data
        surge_step = None
        if surge := self._create_surge_network((weights, shell_count)):
            gradients = surge.compute_gradients(self.history.create_training_examples(series), seed)
            surge_step = surge, gradients
        del series  # A forecast between two steps needs its memory.
        train_slice(network, steps, surge_step, rate, should_continue)
        return True

    def predict_target(
        self, model: ModelSlice | None, guard: Guard, telemetry: Telemetry, origin_rows: Rows
    ) -> tuple[NDArray[np.floating], Source]:
        """Return the target, in its own unit, `horizon_steps` after each of `origin_rows`.

        With too little history to fit the statistics, the forecast is persistence.
        """
        target = telemetry.get_column(self._config.target_column)
        if len(origin_rows) == 0 or not self.has_training_data():
            return fill_forward(target)[origin_rows], "persistence"
        design, network = self._config.design, self._create_network(*model) if model else None

        def predict(target_scale: float | None) -> Values:
            series, rows = self._get_series(telemetry, origin_rows, target_scale)
            candidates = compute_candidates(network, series, rows)
            return series.scaling.restore_target(guard.mix_candidates(candidates))

        if design.has_scale_mixture:
            forecasts = mix_scales(
                predict, self._config, self.history.get_target(), guard.confidence
            )
        else:
            forecasts = predict(design.target_scale)
        series, rows = self._get_series(telemetry, origin_rows)
        shares, latest = compute_change_shares(series, rows), series.latest_values[rows]
        changes = series.scaling.standardize_target(forecasts) - latest
        forecasts = series.scaling.restore_target(latest + shares * changes)
        candidate_count = LOCAL_CANDIDATE_COUNT + (model is not None)
        source = guard.get_source(candidate_count if shares.max() > SOURCE_SHARE else 1)
        forecasts = limit_forecasts(forecasts, target, origin_rows)
        forecasts = self.create_schedule(telemetry).bound_forecasts(origin_rows, forecasts)
        return limit_to_recorded_range(forecasts, telemetry, self._config.target_column), source

    def predict_regression(self, telemetry: Telemetry, origin_rows: Rows) -> Values:
        """Return the forecasts of the device's regression alone, as a baseline."""
        target = telemetry.get_column(self._config.target_column)
        if not self.has_training_data():
            return fill_forward(target)[origin_rows]
        series, rows = self._get_series(telemetry, origin_rows)
        forecasts = series.scaling.restore_target(series.linear_forecasts[rows])
        limited = limit_forecasts(forecasts, target, origin_rows)
        return limit_to_recorded_range(limited, telemetry, self._config.target_column)

    def create_schedule(self, telemetry: Telemetry) -> Schedule:
        config, get_target = self._config, self._get_whole_target
        target = get_target() if get_target else telemetry.get_column(config.target_column)
        rows_per_day = SECONDS_PER_DAY / telemetry.interval_seconds
        return Schedule(
            target, config.horizon_steps, rows_per_day, len(target) - telemetry.row_count
        )

    def fit_surge_classifier(
        self, model: ModelSlice | None, margin: float | None = None
    ) -> SurgeClassifier | None:
        """Return the classifier for `model`, or None if there are too few rows."""
        network = copy.deepcopy(self._create_surge_network(model))
        del model  # The fit needs the memory of the other weights.
        data = self.history.create_training_set()
        if data is None:
            return None
        series = data.series
        del data
        return fit_classifier(network, create_examples(series, margin))

    def predict_surges(
        self,
        model: ModelSlice | None,
        classifier: SurgeClassifier | None,
        telemetry: Telemetry,
        origin_rows: Rows,
        false_alarms_per_day: float,
    ) -> Surges:
        """Return the probability of an onset `horizon_steps` after each origin, and the flag."""
        if (
            classifier is None
            or (inputs := self.history.get_series(telemetry, origin_rows)) is None
        ):
            return Surges.from_prior(len(origin_rows))
        series, start = inputs
        examples = create_examples(series, classifier.margin)
        network = self._create_surge_network(model)
        rows = origin_rows - start
        surges = flag_surges(classifier, network, examples, rows, false_alarms_per_day)
        thresholds = compute_onset_thresholds(series.telemetry.values[:, 0], rows, examples.margin)
        del inputs, series, examples  # The schedule needs their memory.
        loads = self.create_schedule(telemetry).raise_forecasts(origin_rows, thresholds)
        return surges.add_onsets(loads > thresholds, FORECAST_PROBABILITY)

    def generate_guard_steps(
        self, get_model: Callable[[], ModelSlice | None], row_count: int = HISTORY_ROW_COUNT
    ) -> Iterator[Guard | None]:
        """Yield None after each short step, and then the guard for the model of `get_model`."""
        data = self.history.create_training_set()
        if data is None:
            yield Guard()
            return
        has_model = get_model() is not None
        samples = select_guard_samples(data, has_model)[-row_count:]
        if not has_model:
            yield fit_sample_guard(data, samples, self._measure_errors(None, data, samples))
            return
        parts, series = split_batches(samples), data.series
        batches = [gather_batch(series.cold_start or series, data.rows[part]) for part in parts]
        # A forecast between two steps needs the memory of the other rows' inputs.
        series = replace(series, context=series.context[:0].copy())
        data, errors = replace(data, series=series), []
        for part, batch in zip(parts, batches, strict=True):
            errors.append(self._measure_errors(get_model(), data, part, [batch]))
            yield None
        candidate_count = min(map(len, errors))  # The width can change between steps.
        yield fit_sample_guard(data, samples, np.hstack([e[:candidate_count] for e in errors]))

    def fit_guard(self, model: ModelSlice | None, row_count: int = HISTORY_ROW_COUNT) -> Guard:
        return next(filter(None, self.generate_guard_steps(lambda: model, row_count)))

    def measure_error_ratio(self, weights: Floats, shell_count: int) -> float | None:
        """Return the model's RMSE on recent held-out rows, divided by that of persistence."""
        return self._measure_ratio((weights, shell_count), baseline_index=0)

    def measure_regression_ratio(self, weights: Floats, shell_count: int) -> float | None:
        """Return the model's RMSE on recent held-out rows, divided by that of the regression."""
        return self._measure_ratio((weights, shell_count), baseline_index=1)

    def _get_series(
        self, telemetry: Telemetry, origin_rows: Rows, target_scale: float | None = None
    ) -> tuple[Series, Rows]:
        inputs = self.history.get_series(telemetry, origin_rows, target_scale)
        assert inputs is not None
        return inputs[0], origin_rows - inputs[1]

    def _measure_ratio(self, model: ModelSlice, baseline_index: int) -> float | None:
        norms = self._measure_error_norms(model)
        # Persistence is exact only on a constant target, which says nothing about the model.
        if norms is None or not (norms[0] and norms[baseline_index]):
            return None
        return float(norms[-1] / norms[baseline_index])

    def _measure_error_norms(self, model: ModelSlice) -> Floats | None:
        """Cache the result, so that the two ratios of a check-in need one fit."""
        telemetry, checksum, last = (
            self._get_telemetry(),
            zlib.crc32(model[0].data),
            self._last_norms,
        )
        if last and last[0]() is telemetry and last[1] == checksum:
            return last[2]
        data = self.history.create_training_set()
        if data is None:
            return None
        samples = np.flatnonzero(data.is_held_out)[-ERROR_RATIO_ROW_COUNT:]
        norms: Floats = np.linalg.norm(self._measure_errors(model, data, samples), axis=1)
        self._last_norms = weakref.ref(telemetry), checksum, norms
        return norms

    def _measure_errors(
        self,
        model: ModelSlice | None,
        data: TrainingSet,
        samples: Rows,
        batches: Iterable[Batch] = (),
    ) -> Floats:
        network = self._create_network(*model) if model else None
        candidates = compute_candidates(network, data.series, data.rows[samples], batches)
        return candidates - data.targets[samples]

    def _create_network(self, weights: Floats, shell_count: int) -> Network:
        return Network(
            unflatten_slice(self._manifest, weights, shell_count),
            shell_count,
            self._config.multipliers,
        )

    def _create_surge_network(self, model: ModelSlice | None) -> SurgeNetwork | None:
        return SurgeNetwork.from_tensors(unflatten_slice(self._manifest, *model)) if model else None
