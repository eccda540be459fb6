"""An agent's outputs from its newest rows and the weights that it holds now.

Theory of operation: `forecasting/blocks.py` defines the outputs. The predictor only keeps the
newest guard, upper factor and classifier, each with a key of the rows and the version that it was
fitted to, and fits one again when its key changes. Two cases use the previous fit instead:

- Training has no memory for a fit.
- A large network would delay the forecast, so `update_calibration` fits in short steps after it.
"""

import copy
import logging
import traceback
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from sparsefed.device.allocation import trim_agent_heap
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.blocks import Block, BlockFits, History, generate_blocks
from sparsefed.forecasting.candidates import GuardInputs, SampleForecasts, list_batches
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecaster import Forecaster, ModelSlice, ReadOnlySlice
from sparsefed.forecasting.guard import LOCAL_CANDIDATE_COUNT, Guard, Source
from sparsefed.forecasting.network import Network
from sparsefed.forecasting.quantiles.distribution import Distribution
from sparsefed.forecasting.surge.classifier import SurgeClassifier
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.forecasting.surge.shared_network import SurgeNetwork
from sparsefed.model.weights import WeightStream
from sparsefed.samples.row_log import get_history_capacity
from sparsefed.telemetry.measurements import Telemetry

IMMEDIATE_WEIGHT_COUNT = 500_000
"""A forecast waits for the calibration of a slice with at most this many weights."""
_RESIDENT_WEIGHT_COUNT = 100_000
_FIRST_GUARD_ROW_COUNT = 32  # The first forecast of a larger slice waits for these samples.

_logger = logging.getLogger(__name__)


class ActiveModel(Protocol):
    """What forecasts need of a `ServedModel`."""

    @property
    def version(self) -> int: ...
    @property
    def shell_count(self) -> int: ...
    @property
    def is_loaded(self) -> bool: ...
    @property
    def is_usable(self) -> bool: ...
    @property
    def is_training(self) -> bool: ...
    @property
    def training_slice(self) -> ModelSlice | None: ...
    def get_weights(self) -> Floats: ...
    def stream_weights(self) -> WeightStream: ...


@dataclass(frozen=True)
class Outputs:
    """For some origin rows. Loads are in the target's unit."""

    forecasts: Values
    uppers: Values
    regression_forecasts: Values
    sources: list[Source]
    surges: Surges
    distribution: Distribution | None
    """None after an error."""


@dataclass(frozen=True)
class _SliceSummary:
    """What a forecast needs of the weights while it holds a series, which has no room for them."""

    weight_count: int = 0
    surge_network: SurgeNetwork | None = None
    network: Network | None = None
    """Only of a slice with at most `_RESIDENT_WEIGHT_COUNT` weights."""


def create_history(telemetry: Telemetry, forecaster: Forecaster) -> History:
    capacity = get_history_capacity(telemetry.interval_seconds)
    row_limit = min(forecaster.row_limit, capacity)
    return History(telemetry, row_limit, forecaster.get_whole_target(), capacity)


class GuardedPredictor:
    """Falls back to the regression without readable weights, and to persistence after an error."""

    def __init__(
        self,
        config: ForecasterConfig,
        model: ActiveModel,
        forecaster: Forecaster,
        get_telemetry: Callable[[], Telemetry],
        false_alarms_per_day: float,
        has_spare_memory: bool = True,
    ) -> None:
        """Without `has_spare_memory`, other weights are streamed while the device trains."""
        self._has_spare_memory = has_spare_memory
        self._config, self._model, self._forecaster = config, model, forecaster
        self._get_telemetry = get_telemetry
        self._false_alarms_per_day = false_alarms_per_day
        self._fits = BlockFits()
        self._guard: Guard | None = None
        self._upper_factor: float | None = None
        self._classifier: SurgeClassifier | None = None
        self._guard_key: object = None
        self._guard_samples: tuple[int, object, SampleForecasts] | None = None
        """The newest guard's row, key and samples, of which the next guard shares most."""
        self._upper_key: object = None
        self._classifier_key: object = None
        self._summary = _SliceSummary()
        self._summary_key: object = None
        self._was_usable = False
        self._guard_steps: Iterator[bool] = iter(())
        self._upper_steps: Iterator[bool] = iter(())
        self._logged_errors: set[tuple[str, type[Exception], str, int | None]] = set()

    def generate_outputs(self, origin_rows: Rows) -> Iterator[Outputs]:
        """Yield the outputs from the ascending and observed `origin_rows`, in parts."""
        for block, rows in self._generate_blocks(origin_rows):
            guard_rows = block.find_guard_rows(rows)
            for guard_row in dict.fromkeys(guard_rows.tolist()):
                yield self._predict_outputs(block, guard_row, rows[guard_rows == guard_row])

    def predict_scores(self, rows: Rows) -> Floats | None:
        """Return the surge scores of past `rows` under the present weights, or None if unknown."""
        last_row = self._get_telemetry().row_count - 1
        block, [block_row] = next(self._generate_blocks(np.array([last_row])))
        # A row before the block's history counts as its first.
        surges = self._predict_surges(block, (rows + block_row - last_row).clip(min=0))
        return None if surges.is_prior else surges.compute_scores()

    def update_calibration(self, is_busy: bool = False) -> bool:
        """Do one short step of a due calibration. Return whether there was one to do.

        With `is_busy`, only the guard is refitted.
        """
        return next(self._guard_steps, False) or (not is_busy and next(self._upper_steps, False))

    def release_calibration(self) -> None:
        """Free the arrays of an unfinished calibration, if training needs their memory."""
        if not self._has_spare_memory and self._guard_key is not None:
            self._cancel_calibration()
            trim_agent_heap()

    def _generate_blocks(self, origin_rows: Rows) -> Iterator[tuple[Block, Rows]]:
        if self._was_usable != self._model.is_usable:  # No fit suits both.
            self._was_usable = self._model.is_usable
            self._guard = self._upper_factor = self._classifier = None
            self._cancel_calibration()
        self._update_summary()
        history = create_history(self._get_telemetry(), self._forecaster)
        for block, rows in generate_blocks(self._config, history, origin_rows):
            block.adopt_fits(self._fits)
            self._fits = block.fits
            yield block, rows

    def _predict_outputs(self, block: Block, guard_row: int, rows: Rows) -> Outputs:
        forecasts = regression_forecasts = block.predict_persistence(rows)
        sources: list[Source] = ["persistence"] * len(rows)
        inputs = guard = terms = distribution = None
        try:
            if block.has_fit:
                inputs = block.gather_forecast_inputs(rows)
                regression_forecasts = block.predict_regression(rows)
                guard = self._calibrate(block, guard_row)
        except Exception as error:
            self._log_error("persistence", error)
        surges, factor = self._predict_surges(block, rows), self._upper_factor
        try:
            if inputs and guard:
                network = self._get_network(block)
                values, terms = inputs.compute_outputs(network, [guard])
                if np.isfinite(values).all():
                    forecasts, sources = values, inputs.list_sources(guard, network is not None)
                del network
            distribution = block.predict_distribution(rows, inputs).correct(terms)
        except Exception as error:
            self._log_error("persistence", error)
        if factor is None or not block.has_fit:
            factor = block.fit_persistence_factor()
        uppers = block.predict_uppers(factor, rows, forecasts)
        return Outputs(forecasts, uppers, regression_forecasts, sources, surges, distribution)

    def _calibrate(self, block: Block, guard_row: int) -> Guard:
        """Start the fits that are due, finish those of a small slice, and return the guard."""
        has_model, is_small = self._summary.weight_count > 0, self._is_small()
        is_training, key = self._model.is_training, (*self._get_key(), has_model)
        if not is_training or (is_small and self._guard is None):
            if self._upper_key != key:
                self._upper_key, self._upper_steps = key, self._generate_upper_steps(block)
            if self._guard_key != (guard_key := (key, block.compute_key(guard_row))):
                self._guard_key = guard_key
                self._guard_steps = self._generate_guard_steps(block, guard_row, key)
            while is_small and self.update_calibration():
                pass
        if is_training:
            self._cancel_calibration()
        if self._guard is None:
            inputs = block.gather_guard_inputs([guard_row], has_model, _FIRST_GUARD_ROW_COUNT)
            network = self._get_network(block)
            [self._guard] = inputs.fit_guards(
                inputs.candidates.compute_candidates(network), network
            )
        return self._guard

    def _cancel_calibration(self) -> None:
        """Free the arrays of an unfinished calibration, and make a new one due."""
        self._guard_steps = self._upper_steps = iter(())
        self._guard_key = self._upper_key = self._guard_samples = None

    def _generate_guard_steps(self, block: Block, guard_row: int, key: object) -> Iterator[bool]:
        known, has_model = None, self._summary.weight_count > 0
        if self._guard_samples:
            row, known_key, samples = self._guard_samples
            if row <= guard_row and known_key == (key, block.compute_key(row)):
                known = samples
        inputs = block.gather_guard_inputs([guard_row], has_model, known=known)
        self._guard, samples = yield from self._fit_guard(block, inputs)
        if len(samples.candidates) == LOCAL_CANDIDATE_COUNT + has_model * self._model.shell_count:
            self._guard_samples = guard_row, (key, block.compute_key(guard_row)), samples

    def _generate_upper_steps(self, block: Block) -> Iterator[bool]:
        rows = block.list_calibration_rows()
        forecasts = np.empty(len(rows))
        if pair := block.gather_calibration_inputs(rows, self._summary.weight_count > 0):
            inputs, (guard, _) = pair[0], (yield from self._fit_guard(block, pair[1]))
            for part in list_batches(len(rows)):
                predict = inputs.select_rows(part).compute_forecasts
                forecasts[part] = predict(self._get_network(block), [guard])
                yield True
        self._upper_factor = block.upper_forecaster.fit_factor(rows, forecasts)

    def _fit_guard(
        self, block: Block, inputs: GuardInputs
    ) -> Generator[bool, None, tuple[Guard, SampleForecasts]]:
        candidates, network, parts = inputs.candidates.local_candidates, None, []
        if inputs.candidates.has_model:
            for part in list_batches(inputs.candidates.row_count):
                network = None
                yield True
                network = self._get_network(block)
                parts.append(inputs.candidates.select_rows(part).compute_candidates(network))
            candidate_count = min(map(len, parts))  # The width can change between steps.
            candidates = np.hstack([part[:candidate_count] for part in parts])
        samples = inputs.collect_forecasts(candidates, network)
        return inputs.fit_to_forecasts(samples)[0], samples

    def _predict_surges(self, block: Block, rows: Rows) -> Surges:
        try:
            if block.has_fit:
                network = self._summary.surge_network
                key, is_training = self._get_key(), self._model.is_training
                if self._classifier is None or not (self._classifier_key == key or is_training):
                    self._classifier = block.fit_classifier(network, margin=None)
                    self._classifier_key = None if is_training else key
                rate = self._false_alarms_per_day
                return block.predict_surges(self._classifier, network, rows, rate)
        except Exception as error:
            self._log_error("the prior surge probability", error)
        return Surges.from_prior(len(rows))

    def _get_key(self) -> tuple[object, ...]:
        return self._fits.key, self._model.version, self._model.shell_count

    def _is_small(self) -> bool:
        return self._summary.weight_count <= IMMEDIATE_WEIGHT_COUNT

    def _update_summary(self) -> None:
        """Read the weights once for each version, and at each forecast during training."""
        model = self._model
        is_constant = model.is_usable and model.training_slice is None
        key = (model.version, model.shell_count) if is_constant else None
        if key is None or key != self._summary_key or self._summary.weight_count == 0:
            self._summary, self._summary_key = _SliceSummary(), key
            if weights := self._get_model_slice():
                surge_network = copy.deepcopy(self._forecaster.create_surge_network(weights))
                is_resident = is_constant and len(weights[0]) <= _RESIDENT_WEIGHT_COUNT
                network = self._forecaster.create_network(weights if is_resident else None)
                self._summary = _SliceSummary(len(weights[0]), surge_network, network)

    def _get_network(self, block: Block) -> Network | None:
        if self._summary.network:
            return self._summary.network
        if not self._is_small():
            block.release_series()
        return self._forecaster.create_network(self._get_model_slice())

    def _get_model_slice(self) -> ReadOnlySlice | None:
        model = self._model
        is_streamed = model.is_training and not self._has_spare_memory
        try:
            if model.is_usable:
                read_weights = model.stream_weights if is_streamed else model.get_weights
                return model.training_slice or (read_weights(), model.shell_count)
        except (OSError, MemoryError) as error:
            self._log_error("the regression", error)
        return None

    def _log_error(self, fallback: str, error: Exception) -> None:
        """Log each kind of error once for each source line that raises it."""
        *_, (frame, line_number) = traceback.walk_tb(error.__traceback__)
        key = fallback, type(error), frame.f_code.co_filename, line_number
        if key not in self._logged_errors:
            self._logged_errors.add(key)
            _logger.error("a forecast falls back to %s", fallback, exc_info=error)
