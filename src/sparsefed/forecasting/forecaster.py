"""The built-in trainer: a shared network that corrects a local linear forecast."""

import weakref
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig, has_zero_outer_heads
from sparsefed.forecasting.candidates import CandidateInputs
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats
from sparsefed.forecasting.fitted_history import FittedHistory
from sparsefed.forecasting.network import Network
from sparsefed.forecasting.quantiles.training import CorrectionBatch, draw_correction_batch
from sparsefed.forecasting.series import MINIMUM_TRAINING_ROW_COUNT, list_fitted_rows
from sparsefed.forecasting.streamed_tensors import stream_tensors
from sparsefed.forecasting.surge.shared_network import SurgeBatch, SurgeNetwork, draw_surge_batches
from sparsefed.forecasting.training import BATCH_SIZE, TrainingStep, draw_steps, train_slice
from sparsefed.model.fixed_point import SCALE
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import WeightStream
from sparsefed.telemetry.measurements import Telemetry

ModelSlice = tuple[Floats, int]
"""The flat weights of a slice, and its shell count."""
ReadOnlySlice = tuple[Floats | WeightStream, int]
"""It suffices for a forecast. A stream must have one shell."""

ERROR_RATIO_ROW_COUNT = 128


class TrainingBatches(NamedTuple):
    steps: Iterator[TrainingStep]
    surge: list[SurgeBatch]
    correction: CorrectionBatch | None


class RatioSamples(NamedTuple):
    inputs: CandidateInputs
    targets: Floats


class Forecaster:
    """Trains on, and takes all statistics from, the rows that `get_telemetry` returns.

    If memory limits those rows to `row_limit`, `get_whole_target` returns a longer target.
    """

    def __init__(
        self,
        manifest: Manifest,
        get_telemetry: Callable[[], Telemetry],
        get_whole_target: Callable[[], Floats] | None = None,
        row_limit: int = HISTORY_ROW_COUNT,
    ) -> None:
        self.row_limit = row_limit
        self.ignores_seeded_shells = has_zero_outer_heads(manifest)
        self._manifest = manifest
        self._config = ForecasterConfig.from_manifest(manifest)
        self.history = FittedHistory(self._config, get_telemetry)
        self.get_whole_target = get_whole_target or self.history.get_target
        self._input_noise = 1.0
        self._batches: TrainingBatches | None = None
        self._ratio_samples: RatioSamples | None = None
        self._last_norms: tuple[weakref.ref[Floats], Floats | None] | None = None

    def has_training_data(self) -> bool:
        """Return whether `train` would find usable data. It fits nothing."""
        config = self._config
        rows = list_fitted_rows(config.design, self.history.get_target(), config.horizon_steps)
        return len(rows) >= MINIMUM_TRAINING_ROW_COUNT

    def set_input_noise(self, input_noise: float) -> None:
        self._input_noise = input_noise

    def prepare_train_call(self, step_count: int, seed: int) -> None:
        """Draw the samples of the next `train`. The smallest tier has no room for a fit then."""
        self._batches = None
        self._batches = self.draw_batches(step_count, self._input_noise, seed)

    def prepare_error_ratio(self) -> None:
        """The same for the next `measure_error_ratio`."""
        self._ratio_samples = None
        self._ratio_samples = self.gather_ratio_samples()

    def draw_batches(
        self, step_count: int, input_noise: float, seed: int
    ) -> TrainingBatches | None:
        if (data := self.history.create_training_set()) is None:
            return None
        correction = draw_correction_batch(data, input_noise, seed)
        steps, series = draw_steps(data, step_count, input_noise, seed), data.series
        del data
        surge = []
        if self._config.design.has_surge_network:
            surge = draw_surge_batches(self.history.create_training_examples(series), seed)
        return TrainingBatches(steps, surge, correction)

    def gather_ratio_samples(self) -> RatioSamples | None:
        if (data := self.history.create_training_set()) is None:
            return None
        samples = np.flatnonzero(data.is_held_out)[-ERROR_RATIO_ROW_COUNT:]
        inputs = CandidateInputs.from_series(data.series, data.rows[samples])
        return RatioSamples(inputs, data.targets[samples])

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
        if self._batches is None:
            self.prepare_train_call(step_count, seed)
        if self._batches is None:
            return False
        steps, surge_batches, correction = self._batches
        self._batches = self._last_norms = None
        network = self._create_network(weights, shell_count)
        # All omitted changes of a weight sum to less than the rounding of its fixed-point change.
        network.step_tolerance = 0.5 / SCALE / max(step_count, 1)
        rate = learning_rate * self._config.design.rate_factor
        correction_gradients = correction.compute_gradients(network) if correction else []
        surge = self.create_surge_network((weights, shell_count))
        surge_step = (surge, surge.compute_batch_gradients(surge_batches)) if surge else None
        del surge_batches, correction  # A forecast between two steps needs their memory.
        train_slice(network, steps, surge_step, rate, should_continue, correction_gradients)
        return True

    def measure_error_ratio(self, weights: Floats, shell_count: int) -> float | None:
        """Return the model's RMSE on recent held-out rows, divided by that of persistence."""
        norms = self._measure_error_norms((weights, shell_count))
        self._last_norms = weakref.ref(weights), norms
        return _compute_ratio(norms, baseline_index=0)

    def measure_regression_ratio(self, weights: Floats, shell_count: int) -> float | None:
        """Return the model's RMSE on recent held-out rows, divided by that of the regression.

        Directly after `measure_error_ratio` of the same array, it reuses those errors.
        """
        last, self._last_norms = self._last_norms, None
        if last and last[0]() is weights:
            return _compute_ratio(last[1], baseline_index=1)
        return _compute_ratio(self._measure_error_norms((weights, shell_count)), baseline_index=1)

    def create_network(self, model: ReadOnlySlice | None) -> Network | None:
        return self._create_network(*model) if model else None

    def create_surge_network(self, model: ReadOnlySlice | None) -> SurgeNetwork | None:
        return SurgeNetwork.from_tensors(self._get_tensors(*model)) if model else None

    def _measure_error_norms(self, model: ModelSlice) -> Floats | None:
        if self._ratio_samples is None:
            self.prepare_error_ratio()
        if self._ratio_samples is None:
            return None
        (inputs, targets), self._ratio_samples = self._ratio_samples, None
        # Each batch reads all weights. Only the smallest tier has no room for a single one.
        batch_size = BATCH_SIZE if model[1] == 1 else ERROR_RATIO_ROW_COUNT
        errors = inputs.compute_candidates(self.create_network(model), batch_size) - targets
        norms: Floats = np.linalg.norm(errors, axis=1)
        return norms

    def _create_network(self, weights: Floats | WeightStream, shell_count: int) -> Network:
        tensors = self._get_tensors(weights, shell_count)
        return Network(tensors, shell_count, self._config.multipliers)

    def _get_tensors(self, weights: Floats | WeightStream, shell_count: int) -> dict[str, Floats]:
        if isinstance(weights, WeightStream):
            return stream_tensors(self._manifest, weights)
        return unflatten_slice(self._manifest, weights, shell_count)


def _compute_ratio(norms: Floats | None, baseline_index: int) -> float | None:
    # Persistence is exact only on a constant target, which says nothing about the model.
    if norms is None or not (norms[0] and norms[baseline_index]):
        return None
    return float(norms[-1] / norms[baseline_index])
