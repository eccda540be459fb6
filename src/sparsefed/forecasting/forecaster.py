"""The built-in trainer and predictor: a shared network that corrects a local linear forecast."""

import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.bounds import compute_change_shares, limit_forecasts
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats, Rows, fill_forward
from sparsefed.forecasting.guard import (
    LOCAL_CANDIDATE_COUNT,
    SOURCE_SHARE,
    Guard,
    Source,
    fit_cold_start_guard,
    fit_guard,
)
from sparsefed.forecasting.network import Batch, Network
from sparsefed.forecasting.series import (
    MINIMUM_TRAINING_ROW_COUNT,
    LocalStatistics,
    Series,
    TrainingSet,
    create_series,
    create_training_set,
    fit_series,
)
from sparsefed.forecasting.surge.classifier import SurgeClassifier, fit_classifier
from sparsefed.forecasting.surge.examples import create_examples
from sparsefed.forecasting.surge.flag import Surges, flag_surges
from sparsefed.forecasting.surge.shared_network import SurgeNetwork
from sparsefed.forecasting.training import BATCH_SIZE, apply_steps, draw_steps, gather_batch
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.manifest import Manifest
from sparsefed.telemetry.measurements import Telemetry, list_origin_rows

ModelSlice = tuple[Floats, int]
"""The flat weights of a slice, and its shell count."""

GUARD_ROW_COUNT = 384
ERROR_RATIO_ROW_COUNT = 128
OUTPUT_LIMIT = 20.0
"""In scales. A diverged model must not give the firmware an arbitrary value."""


class Forecaster:
    """Trains on, and takes all statistics from, the rows that `get_telemetry` returns."""

    def __init__(self, manifest: Manifest, get_telemetry: Callable[[], Telemetry]) -> None:
        self._manifest = manifest
        self._config = ForecasterConfig.from_manifest(manifest)
        self._get_telemetry = get_telemetry
        self._last_fit: tuple[weakref.ref[Telemetry], LocalStatistics] | None = None
        self._last_norms: tuple[weakref.ref[Telemetry], int, Floats] | None = None
        self._shared_series: list[tuple[Series, int] | None] | None = None

    @contextmanager
    def share_series(self) -> Iterator[None]:
        """Build one series for the predictions inside, which must all be for the same rows."""
        self._shared_series = []
        try:
            yield
        finally:
            self._shared_series = None

    def has_training_data(self) -> bool:
        """Return whether `train` would find usable data. It fits nothing."""
        target = self._get_telemetry().get_column(self._config.target_column)
        rows = list_origin_rows(target[-HISTORY_ROW_COUNT:], self._config.horizon_steps)
        return len(rows) >= MINIMUM_TRAINING_ROW_COUNT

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
        data = self._create_training_set()
        if data is None:
            return False
        network = self._create_network(weights, shell_count)
        rate = learning_rate * self._config.design.rate_factor
        steps, series = draw_steps(data, step_count, seed), data.series
        del data
        if surge_network := self._create_surge_network((weights, shell_count)):
            surge_gradients = surge_network.compute_gradients(create_examples(series), seed)
        del series  # A forecast between two steps needs its memory.
        step_count = apply_steps(network, steps, rate, should_continue)
        if surge_network:
            surge_network.apply_step(surge_gradients, rate * step_count)
        return True

    def predict_target(
        self, model: ModelSlice | None, guard: Guard, telemetry: Telemetry, origin_rows: Rows
    ) -> tuple[NDArray[np.floating], Source]:
        """Return the target, in its own unit, `horizon_steps` after each of `origin_rows`.

        With too little history to fit the statistics, the forecast is persistence.
        """
        target = telemetry.get_column(self._config.target_column)
        if (inputs := self._get_series(telemetry, origin_rows)) is None:
            return fill_forward(target)[origin_rows], "persistence"
        series, start = inputs
        network = self._create_network(*model) if model else None
        candidates = compute_candidates(network, series, origin_rows - start)
        shares = compute_change_shares(series)[origin_rows - start]
        changes = shares * (guard.mix_candidates(candidates) - candidates[0])
        forecasts = series.scaling.restore_target(candidates[0] + changes)
        source = guard.get_source(len(candidates) if shares.max() > SOURCE_SHARE else 1)
        return limit_forecasts(forecasts, target, origin_rows), source

    def fit_surge_classifier(
        self, model: ModelSlice | None, margin: float | None = None
    ) -> SurgeClassifier | None:
        """Return the classifier for `model`, or None if there are too few rows."""
        data = self._create_training_set()
        if data is None:
            return None
        series = data.series
        del data
        return fit_classifier(self._create_surge_network(model), create_examples(series, margin))

    def predict_surges(
        self,
        model: ModelSlice | None,
        classifier: SurgeClassifier | None,
        telemetry: Telemetry,
        origin_rows: Rows,
        false_alarms_per_day: float,
    ) -> Surges:
        """Return the probability of an onset `horizon_steps` after each origin, and the flag."""
        if classifier is None or (inputs := self._get_series(telemetry, origin_rows)) is None:
            return Surges.from_prior(len(origin_rows))
        series, start = inputs
        examples = create_examples(series, classifier.margin)
        network = self._create_surge_network(model)
        return flag_surges(classifier, network, examples, origin_rows - start, false_alarms_per_day)

    def generate_guard_steps(
        self, get_model: Callable[[], ModelSlice | None], row_count: int = HISTORY_ROW_COUNT
    ) -> Iterator[Guard | None]:
        """Yield None after each short step, and then the guard for the model of `get_model`."""
        data = self._create_training_set()
        if data is None:
            yield Guard()
            return
        has_model = get_model() is not None
        samples = select_guard_samples(data, has_model)[-row_count:]
        if not has_model:
            yield fit_sample_guard(data, samples, self._measure_errors(None, data, samples))
            return
        parts, series = _split_batches(samples), data.series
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

    def _measure_ratio(self, model: ModelSlice, baseline_index: int) -> float | None:
        norms = self._measure_error_norms(model)
        if norms is None or not norms[baseline_index]:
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
        data = self._create_training_set()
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

    def _get_series(self, telemetry: Telemetry, origin_rows: Rows) -> tuple[Series, int] | None:
        shared = [] if self._shared_series is None else self._shared_series
        if not shared:
            shared.append(self._create_series(telemetry, origin_rows))
        return shared[0]

    def _release_shared_series(self) -> None:
        """Free it before other large arrays are built. The smallest tier has no room for both."""
        if self._shared_series:
            self._shared_series.clear()

    def _create_series(self, telemetry: Telemetry, origin_rows: Rows) -> tuple[Series, int] | None:
        """Return the series that `origin_rows` need, and its first row in `telemetry`."""
        if len(origin_rows) == 0:
            return None
        config, start = self._config, max(int(origin_rows.min()) - HISTORY_ROW_COUNT, 0)
        inputs = select_inputs(config, telemetry, start, int(origin_rows.max()) + 1)
        is_whole = inputs.row_count == telemetry.row_count <= HISTORY_ROW_COUNT
        if is_whole and telemetry is self._get_telemetry():
            fit = fit_series(config.design, inputs, config.horizon_steps)
            self._last_fit = (weakref.ref(telemetry), fit[0]) if fit else None
            return (fit[1], start) if fit else None
        if (statistics := self._fit_statistics()) is None:
            return None
        return create_series(config.design, inputs, statistics, config.horizon_steps), start

    def _fit_statistics(self) -> LocalStatistics | None:
        if self._last_fit and self._last_fit[0]() is self._get_telemetry():
            return self._last_fit[1]
        data = self._create_training_set()
        return data.statistics if data else None

    def _create_training_set(self) -> TrainingSet | None:
        telemetry = self._get_telemetry()
        self._release_shared_series()
        data = fit_history(self._config, telemetry)
        self._last_fit = (weakref.ref(telemetry), data.statistics) if data else None
        return data


def select_inputs(
    config: ForecasterConfig, telemetry: Telemetry, start: int, stop: int
) -> Telemetry:
    """Return the rows from `start` to `stop` of the forecaster's columns, the target first."""
    start_time = telemetry.start_time + start * telemetry.interval_seconds
    rows = replace(telemetry, start_time=start_time, values=telemetry.values[start:stop])
    return rows.select_columns(config.columns)


def fit_history(config: ForecasterConfig, telemetry: Telemetry) -> TrainingSet | None:
    """Return the training set of the newest rows of `telemetry`, or None if it has too few."""
    if telemetry.row_count == 0:
        return None
    start = max(telemetry.row_count - HISTORY_ROW_COUNT, 0)
    history = select_inputs(config, telemetry, start, telemetry.row_count)
    return create_training_set(config.design, history, config.horizon_steps)


def select_guard_samples(data: TrainingSet, has_model: bool) -> Rows:
    """Return the newest indices of `data.rows` that no candidate was fitted on.

    A new device has had little influence on the model, so it uses all of its rows.
    """
    # Without a model all rows are free, and fewer could be one idle weekend.
    if not has_model or data.statistics.is_cold:
        return np.arange(len(data.rows))
    return np.flatnonzero(data.is_held_out)[-GUARD_ROW_COUNT:]


def fit_sample_guard(data: TrainingSet, samples: Rows, errors: Floats) -> Guard:
    """Return the guard for `errors[candidate, sample]`."""
    if data.statistics.is_cold and len(errors) > LOCAL_CANDIDATE_COUNT:
        return fit_cold_start_guard(errors, data.is_held_out[samples])
    local_errors = compute_candidates(None, data.series, data.rows) - data.targets
    return fit_guard(errors, data.rows[-1] - data.rows[samples], local_errors)


def compute_candidates(
    network: Network | None, series: Series, origin_rows: Rows, batches: Iterable[Batch] = ()
) -> Floats:
    """Return the standardized forecasts of persistence, the regression and each width.

    `batches` are the network's inputs for `origin_rows`, if they were gathered before.
    """
    candidates = np.array([series.latest_values[origin_rows], series.linear_forecasts[origin_rows]])
    if network is not None:
        series = series.cold_start or series
        batches = batches or (gather_batch(series, rows) for rows in _split_batches(origin_rows))
        outputs = np.hstack([network.compute_outputs(batch) for batch in batches])
        outputs = np.nan_to_num(outputs).clip(-OUTPUT_LIMIT, OUTPUT_LIMIT)
        widths = series.bases[origin_rows] + series.scales[origin_rows] * outputs
        candidates = np.vstack([candidates, widths])
    clamped: Floats = np.maximum(candidates, series.floors[origin_rows])
    return clamped


def _split_batches(rows: Rows) -> list[Rows]:
    """Return parts that are small enough for the memory of a device."""
    return np.split(rows, range(BATCH_SIZE, len(rows), BATCH_SIZE))
