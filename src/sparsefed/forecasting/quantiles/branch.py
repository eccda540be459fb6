"""The quantile branch's forecasts, from inputs that do not depend on a version."""

from dataclasses import dataclass, replace

import numpy as np

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.quantiles.correction import Correction
from sparsefed.forecasting.quantiles.distribution import Distribution
from sparsefed.forecasting.quantiles.outputs import LEVEL_LOGITS, LEVELS
from sparsefed.forecasting.quantiles.pretrained import apply_pretrained_network
from sparsefed.forecasting.quantiles.statistics import (
    Doubles,
    Statistics,
    TargetScales,
    compute_statistics,
    list_distinct_inputs,
)
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale


@dataclass(frozen=True)
class BranchInputs:
    """The last axis of each array is the origin row."""

    statistics: Statistics
    """Its inputs are those of the correction: the pretrained features, and then the statistics."""
    pretrained_outputs: Floats

    @classmethod
    def from_telemetry(
        cls, telemetry: Telemetry, rows: Rows, horizon_steps: int, target_scales: TargetScales
    ) -> "BranchInputs":
        statistics = compute_statistics(telemetry, rows, horizon_steps, target_scales)
        outputs, features = apply_pretrained_network(statistics.inputs)
        distinct_inputs = statistics.inputs[list_distinct_inputs(len(telemetry.columns))]
        return cls(replace(statistics, inputs=np.vstack([features, distinct_inputs])), outputs)

    def select_rows(self, indices: slice | Rows) -> "BranchInputs":
        old = self.statistics
        arrays = old.inputs[:, indices], old.levels[:, indices], old.spreads[:, indices]
        statistics = Statistics(*arrays, old.target_scales)
        return BranchInputs(statistics, self.pretrained_outputs[:, indices])

    def compute_means(self, correction: Correction | None) -> Doubles:
        """Return the forecasts on the log scale of the loss."""
        statistics, changes = self.statistics, self.pretrained_outputs[0]
        if correction:
            changes = changes + correction.compute_terms(statistics.inputs)[0]
        return np.asarray(statistics.levels[0] + statistics.spreads[0] * changes)

    def convert_to_changes(self, loads: Doubles) -> Floats:
        """Return forecasts that are in the target's unit in the unit of output 0."""
        statistics = self.statistics
        logs = apply_log_scale(loads, statistics.target_scales.loss)
        return np.asarray((logs - statistics.levels[0]) / statistics.spreads[0], np.float32)

    def create_distribution(self, bounds: Doubles) -> Distribution:
        """Return the pretrained distribution."""
        statistics, knots = self.statistics, self.pretrained_outputs[1:].reshape(2, len(LEVELS), -1)
        return Distribution(
            knots,
            np.broadcast_to(LEVEL_LOGITS[:, None], knots.shape),
            statistics.levels[1],
            statistics.spreads[1],
            statistics.target_scales.own,
            bounds,
        )

    def compute_mixed_terms(self, correction: Correction, other_loads: Doubles) -> Floats:
        """Return the terms of `correction`, given the guard's forecasts in the target's unit."""
        terms = correction.compute_terms(self.statistics.inputs)
        leads = self.convert_to_changes(other_loads) - self.pretrained_outputs[0] - terms[0]
        return correction.add_leads(terms, leads)
