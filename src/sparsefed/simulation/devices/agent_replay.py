"""The outputs of an agent with fixed weights in a device's test period, a block at a time."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.blocks import Block, BlockFits, generate_blocks
from sparsefed.forecasting.candidates import GuardInputs
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.forecast_inputs import ForecastInputs
from sparsefed.forecasting.guard import Guard
from sparsefed.forecasting.network import Network
from sparsefed.forecasting.quantiles.distribution import Distribution
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.forecasting.surge.shared_network import SurgeNetwork
from sparsefed.simulation.devices.cleaned_views import CleanedViews
from sparsefed.simulation.scenario.definition import TelemetrySection

_BATCH_SIZE = 256
_CACHED_BLOCK_COUNT = 64  # Each takes about 400 kB. Only a faulty file has more.
_SURGE_FIELDS = {"probabilities": "f4", "flags": "?", "onset_rate": "f4", "is_expected": "?"}
_OUTPUT_TYPE = np.dtype([("forecast", "f8"), ("upper_forecast", "f8"), *_SURGE_FIELDS.items()])

Outputs = NDArray[np.void]


@dataclass(frozen=True)
class BlockInputs:
    """All that the forecasts from some rows of a block need, but the weights."""

    forecast_inputs: ForecastInputs
    guard_inputs: GuardInputs
    guard_indices: Rows

    @classmethod
    def from_block(cls, block: Block, rows: Rows, has_model: bool) -> "BlockInputs":
        guard_rows, indices = np.unique(block.find_guard_rows(rows), return_inverse=True)
        guard_inputs = block.gather_guard_inputs(guard_rows.tolist(), has_model)
        return cls(block.gather_forecast_inputs(rows), guard_inputs, indices)

    def compute_forecasts(self, network: Network | None) -> Values:
        return self.compute_outputs(network)[0]

    def compute_outputs(self, network: Network | None) -> tuple[Values, Floats | None]:
        guards = _fit_guards(self.guard_inputs, network)
        row_guards = [guards[index] for index in self.guard_indices.tolist()]
        return self.forecast_inputs.compute_outputs(network, row_guards, _BATCH_SIZE)


class AgentReplay:
    """Origin rows are ascending and observed, and their outcomes are test rows of `views`."""

    def __init__(
        self, config: ForecasterConfig, section: TelemetrySection, views: CleanedViews
    ) -> None:
        self._config, self._section, self._views = config, section, views
        self._fits: dict[object, BlockFits] = {}
        self._cached_rows = np.empty(0, np.intp)
        self._cached_inputs: list[BlockInputs] = []

    def predict_forecasts(self, network: Network | None, origin_rows: Rows) -> Values:
        """Return only the forecasts. A call for the same rows with other weights is much faster."""
        if network is None or not np.array_equal(origin_rows, self._cached_rows):
            cache: list[BlockInputs] = []
        else:
            cache = self._cached_inputs
        parts = [inputs.compute_forecasts(network) for inputs in cache]
        is_caching = network is not None
        for block, rows in self._generate_blocks(origin_rows[sum(map(len, parts)) :]):
            is_caching &= block.has_fit and len(cache) < _CACHED_BLOCK_COUNT
            if not block.has_fit:
                parts.append(block.predict_persistence(rows))
                continue
            inputs = BlockInputs.from_block(block, rows, network is not None)
            parts.append(inputs.compute_forecasts(network))
            if is_caching:
                cache.append(inputs)
                self._cached_rows, self._cached_inputs = origin_rows, cache
        return np.concatenate([np.empty(0), *parts])

    def predict_outputs(
        self, network: Network | None, surge_network: SurgeNetwork | None, origin_rows: Rows
    ) -> tuple[Outputs, list[Distribution]]:
        """Return all outputs. Each distribution covers the next of `origin_rows`."""
        self._cached_inputs = []
        parts, distributions = [np.empty(0, _OUTPUT_TYPE)], []
        for block, rows in self._generate_blocks(origin_rows):
            outputs = self._predict_surges(block, surge_network, rows)
            forecast_inputs = terms = None
            if block.has_fit:
                inputs = BlockInputs.from_block(block, rows, network is not None)
                forecasts, terms = inputs.compute_outputs(network)
                forecast_inputs, factor = inputs.forecast_inputs, _fit_upper_factor(block, network)
            else:
                forecasts, factor = block.predict_persistence(rows), block.fit_persistence_factor()
            outputs["forecast"] = forecasts
            outputs["upper_forecast"] = block.predict_uppers(factor, rows, forecasts)
            parts.append(outputs)
            distributions.append(block.predict_distribution(rows, forecast_inputs).correct(terms))
        return np.concatenate(parts), distributions

    def predict_past_surges(
        self, network: SurgeNetwork | None, rows: Rows, row_count: int
    ) -> Surges:
        """Return the surges of earlier `rows`, as an agent with `row_count` rows scores them."""
        view, last_rows = self._views.create_view(row_count), np.array([row_count - 1])
        block, [last_row] = next(generate_blocks(self._config, view, last_rows))
        if not block.has_fit or len(rows) == 0:
            return Surges.from_prior(len(rows))
        block_rows = (rows + last_row + 1 - row_count).clip(min=0)
        return get_surges(self._predict_surges(block, network, block_rows))

    def _generate_blocks(self, origin_rows: Rows) -> Iterator[tuple[Block, Rows]]:
        for view, view_rows in self._views.generate_views(origin_rows):
            for block, rows in generate_blocks(self._config, view, view_rows, keeps_series=True):
                if len(self._fits) == _CACHED_BLOCK_COUNT:
                    self._fits.popitem()
                block.adopt_fits(self._fits.get(block.fits.key, block.fits))
                self._fits[block.fits.key] = block.fits
                yield block, rows

    def _predict_surges(self, block: Block, network: SurgeNetwork | None, rows: Rows) -> Outputs:
        surges, section = Surges.from_prior(len(rows)), self._section
        if block.has_fit:
            classifier = block.fit_classifier(network, section.surge_margin)
            surges = block.predict_surges(classifier, network, rows, section.false_alarms_per_day)
        outputs = np.zeros(len(rows), _OUTPUT_TYPE)
        store_surges(outputs, slice(None), surges)
        return outputs


def get_surges(outputs: Outputs) -> Surges:
    probabilities, flags, onset_rates, is_expected = (outputs[name] for name in _SURGE_FIELDS)
    return Surges(probabilities, flags, onset_rates, is_expected=is_expected)


def store_surges(outputs: Outputs, indices: slice | Rows, surges: Surges) -> None:
    for name in _SURGE_FIELDS:
        outputs[name][indices] = getattr(surges, name)


def _fit_guards(inputs: GuardInputs, network: Network | None) -> list[Guard]:
    return inputs.fit_guards(inputs.candidates.compute_candidates(network, _BATCH_SIZE), network)


def _fit_upper_factor(block: Block, network: Network | None) -> float:
    rows = block.list_calibration_rows()
    if (inputs := block.gather_calibration_inputs(rows, network is not None)) is None:
        return block.fit_persistence_factor()
    forecasts = inputs[0].compute_forecasts(network, _fit_guards(inputs[1], network), _BATCH_SIZE)
    return block.upper_forecaster.fit_factor(rows, forecasts)
