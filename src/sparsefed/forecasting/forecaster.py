"""The built-in trainer and predictor: a shared network that corrects a local linear forecast."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats, Rows, fill_forward
from sparsefed.forecasting.network import Network, gather_windows
from sparsefed.forecasting.series import (
    MINIMUM_TRAINING_ROW_COUNT,
    Series,
    TrainingSet,
    create_series,
    create_training_set,
)
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.manifest import Manifest
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, list_origin_rows

BATCH_SIZE = 32
PRIORITY_FLOOR = 0.3
"""A row's sampling priority is its linear error plus this multiple of the mean error."""
PREDICTION_BATCH_SIZE = 128  # Bounds the memory of the activations.
ERROR_RATIO_ROW_COUNT = 128


class Forecaster:
    """Trains on, and takes all statistics from, the rows that `get_telemetry` returns."""

    def __init__(self, manifest: Manifest, get_telemetry: Callable[[], Telemetry]) -> None:
        self._manifest = manifest
        self._config = ForecasterConfig.from_manifest(manifest)
        self._get_telemetry = get_telemetry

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
        train_network(network, data, step_count, learning_rate, seed, should_continue)
        return True

    def predict(
        self, weights: Floats, shell_count: int, telemetry: Telemetry, origin_rows: Rows
    ) -> Floats:
        """Return `log1p(target)`, `horizon_steps` after each of `origin_rows` of `telemetry`.

        With too little history to fit the statistics, this is the persistence forecast.
        """
        target = telemetry.get_column(self._config.target_column)
        data = self._create_training_set()
        if data is None or len(origin_rows) == 0:
            return fill_forward(apply_log_scale(target)).take(origin_rows)
        statistics = data.statistics
        del data  # A forecast during training sets the peak of a device's memory.
        start = max(int(origin_rows.min()) - HISTORY_ROW_COUNT, 0)
        inputs = self._select_inputs(telemetry, start, int(origin_rows.max()) + 1)
        series = create_series(inputs, statistics, self._config.horizon_steps)
        network = self._create_network(weights, shell_count)
        outputs = _predict(network, series, origin_rows - start, PREDICTION_BATCH_SIZE)
        scaling = statistics.scaling
        forecasts: Floats = outputs * scaling.deviations[0] + scaling.means[0]
        is_signed = np.logical_or.accumulate(target < 0)[origin_rows]
        return np.where(is_signed, forecasts, np.maximum(forecasts, 0))

    def measure_error_ratio(self, weights: Floats, shell_count: int) -> float | None:
        """Return the model's RMSE on a sample of recent rows, divided by that of persistence."""
        data = self._create_training_set()
        if data is None:
            return None
        samples = _draw_samples(data.weights, (ERROR_RATIO_ROW_COUNT,), seed=0)
        targets = data.targets[samples]
        persistence_error = np.linalg.norm(data.latest_values[samples] - targets)
        if persistence_error == 0:
            return None
        network = self._create_network(weights, shell_count)
        # Devices do this too, so it takes no more memory than a training step.
        forecasts = _predict(network, data.series, data.rows[samples], BATCH_SIZE)
        return float(np.linalg.norm(forecasts - targets) / persistence_error)

    def _create_network(self, weights: Floats, shell_count: int) -> Network:
        return Network(unflatten_slice(self._manifest, weights, shell_count), shell_count)

    def _create_training_set(self) -> TrainingSet | None:
        telemetry = self._get_telemetry()
        if telemetry.row_count == 0:
            return None
        start = max(telemetry.row_count - HISTORY_ROW_COUNT, 0)
        history = self._select_inputs(telemetry, start, telemetry.row_count)
        return create_training_set(history, self._config.horizon_steps)

    def _select_inputs(self, telemetry: Telemetry, start: int, stop: int) -> Telemetry:
        start_time = telemetry.start_time + start * telemetry.interval_seconds
        rows = replace(telemetry, start_time=start_time, values=telemetry.values[start:stop])
        return rows.select_columns(self._config.columns)


def train_network(
    network: Network,
    data: TrainingSet,
    step_count: int,
    learning_rate: float,
    seed: int,
    should_continue: Callable[[], bool],
) -> None:
    """Fit `network` to the errors of the linear forecast, with SGD."""
    corrections = data.targets - data.series.linear_forecasts[data.rows]
    # Rare, large errors carry most of the gradient. They are drawn more often and weigh less,
    # which keeps the gradient's expectation and lowers its variance.
    magnitudes = np.abs(corrections)
    priorities = magnitudes + (PRIORITY_FLOOR * magnitudes.mean() + 1e-9)
    frequencies = data.weights * priorities
    rates = learning_rate * frequencies.sum() / data.weights.sum() / priorities
    for samples in _draw_samples(frequencies, (step_count, BATCH_SIZE), seed):
        if not should_continue():
            break
        windows = gather_windows(data.series.channels, data.rows[samples])
        network.apply_gradient(windows, corrections[samples], rates[samples])


def _draw_samples(frequencies: Floats, shape: tuple[int, ...], seed: int) -> Rows:
    bounds = np.cumsum(frequencies)
    samples: Rows = np.searchsorted(bounds, np.random.default_rng(seed).random(shape) * bounds[-1])
    return samples


def _predict(network: Network, series: Series, origin_rows: Rows, batch_size: int) -> Floats:
    forecasts = series.linear_forecasts[origin_rows]
    for start in range(0, len(origin_rows), batch_size):
        batch = slice(start, start + batch_size)
        windows = gather_windows(series.channels, origin_rows[batch])
        forecasts[batch] += network.compute_outputs(windows)[-1]
    return forecasts
