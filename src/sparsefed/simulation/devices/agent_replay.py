"""The outputs of an agent with fixed weights in a device's test period, a block at a time."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import islice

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
    def from_block(
        cls, block: Block, rows: Rows, has_model: bool, inputs: ForecastInputs | None = None
    ) -> "BlockInputs":
        guards = _gather_guard_inputs(block, rows, has_model)
        return cls(inputs or block.gather_forecast_inputs(rows), *guards)

    def select_rows(self, indices: Rows) -> "BlockInputs":
        """`indices` are ascending."""
        if len(indices) == len(self.guard_indices):
            return self
        guards, guard_indices = np.unique(self.guard_indices[indices], return_inverse=True)
        old, holdouts = self.guard_inputs, self.guard_inputs.cold_start_holdouts
        guard_inputs = replace(
            old,
            ages=old.ages[guards],
            branch_ages=old.branch_ages[guards],
            cold_start_holdouts=None if holdouts is None else holdouts[guards],
        )
        return BlockInputs(self.forecast_inputs.select_rows(indices), guard_inputs, guard_indices)

    def compute_forecasts(self, network: Network | None) -> Values:
        return self.compute_outputs(network)[0]

    def compute_outputs(self, network: Network | None) -> tuple[Values, Floats | None]:
        guards = _fit_guards(self.guard_inputs, network)
        row_guards = [guards[index] for index in self.guard_indices.tolist()]
        return self.forecast_inputs.compute_outputs(network, row_guards, _BATCH_SIZE)


class AgentReplay:
    """Gathers the inputs of the first blocks once, for all models."""

    def __init__(
        self, config: ForecasterConfig, section: TelemetrySection, views: CleanedViews
    ) -> None:
        self._config, self._section, self._views = config, section, views
        self._fits: dict[object, BlockFits] = {}
        self._cached_inputs: dict[int, BlockInputs | None] = {}
        """By the index of the block's first origin row. None for a block without a fit."""

    def predict_forecasts(self, network: Network | None, rows: Rows) -> Values:
        """Return only the forecasts from `rows`, an ascending subset of the origin rows."""
        forecasts, is_missing = np.empty(len(rows)), np.ones(len(rows), np.bool_)
        if network is not None:
            if not self._cached_inputs:
                for _ in islice(self._generate_inputs(has_model=True), _CACHED_BLOCK_COUNT):
                    pass
            indices = self._views.origin_rows.searchsorted(rows)
            for start, inputs in self._cached_inputs.items():
                stop = start + len(inputs.guard_indices) if inputs else start
                part = slice(*indices.searchsorted([start, stop]))
                if inputs and part.start < part.stop:
                    selected = inputs.select_rows(indices[part] - start)
                    forecasts[part], is_missing[part] = selected.compute_forecasts(network), False
        parts = [
            BlockInputs.from_block(block, origins, network is not None).compute_forecasts(network)
            if block.has_fit
            else block.predict_persistence(origins)
            for block, origins in self._generate_blocks(rows[is_missing])
        ]
        forecasts[is_missing] = np.concatenate([np.empty(0), *parts])
        return forecasts

    def predict_outputs(
        self, network: Network | None, surge_network: SurgeNetwork | None
    ) -> tuple[Outputs, list[Distribution]]:
        """Return all outputs. Each distribution covers the next of the origin rows."""
        parts, distributions = [np.empty(0, _OUTPUT_TYPE)], []
        for block, rows, inputs in self._generate_inputs(network is not None):
            outputs = self._predict_surges(block, surge_network, rows)
            forecast_inputs = terms = None
            if inputs:
                forecasts, terms = inputs.compute_outputs(network)
                forecast_inputs, factor = inputs.forecast_inputs, _fit_upper_factor(block, network)
            else:
                forecasts, factor = block.predict_persistence(rows), block.fit_persistence_factor()
            outputs["forecast"] = forecasts
            outputs["upper_forecast"] = block.predict_uppers(factor, rows, forecasts)
            parts.append(outputs)
            distributions.append(block.predict_distribution(rows, forecast_inputs).correct(terms))
        if network is not None:  # That was the final model.
            self._cached_inputs = {}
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

    def _generate_inputs(self, has_model: bool) -> Iterator[tuple[Block, Rows, BlockInputs | None]]:
        """Yield the blocks of all origin rows, and fill the cache."""
        start, cache = 0, self._cached_inputs
        for block, rows in self._generate_blocks(self._views.origin_rows):
            if start not in cache and len(cache) < _CACHED_BLOCK_COUNT:
                cache[start] = BlockInputs.from_block(block, rows, True) if block.has_fit else None
            if not (inputs := cache.get(start)):
                inputs = BlockInputs.from_block(block, rows, has_model) if block.has_fit else None
            elif not has_model:
                inputs = BlockInputs.from_block(block, rows, has_model, inputs.forecast_inputs)
            yield block, rows, inputs
            start += len(rows)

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


def _gather_guard_inputs(block: Block, rows: Rows, has_model: bool) -> tuple[GuardInputs, Rows]:
    guard_rows, indices = np.unique(block.find_guard_rows(rows), return_inverse=True)
    return block.gather_guard_inputs(guard_rows.tolist(), has_model), indices


def _fit_guards(inputs: GuardInputs, network: Network | None) -> list[Guard]:
    return inputs.fit_guards(inputs.candidates.compute_candidates(network, _BATCH_SIZE), network)


def _fit_upper_factor(block: Block, network: Network | None) -> float:
    rows = block.list_calibration_rows()
    if (inputs := block.gather_calibration_inputs(rows, network is not None)) is None:
        return block.fit_persistence_factor()
    forecasts = inputs[0].compute_forecasts(network, _fit_guards(inputs[1], network), _BATCH_SIZE)
    return block.upper_forecaster.fit_factor(rows, forecasts)
