"""The quantile branch's forecasts, from inputs that do not depend on a version."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import count

import numpy as np

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.quantiles.correction import TERM_COUNT, Correction, expand_leads
from sparsefed.forecasting.quantiles.distribution import Distribution
from sparsefed.forecasting.quantiles.outputs import LEVEL_LOGITS, LEVELS
from sparsefed.forecasting.quantiles.pretrained import apply_pretrained_network
from sparsefed.forecasting.quantiles.statistics import (
    Doubles,
    Statistics,
    TargetScales,
    list_distinct_inputs,
    list_statistics,
)
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale

LOCAL_LEAD_FACTOR = 1.0
"""The least factor on the lead, in term 1, of a device that does not trust the branch at all."""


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
        loss_scale, own_scale = target_scales
        return cls.list_by_scale(telemetry, rows, horizon_steps, [loss_scale], own_scale)[0]

    @classmethod
    def list_by_scale(
        cls,
        telemetry: Telemetry,
        rows: Rows,
        horizon_steps: int,
        loss_scales: Sequence[float],
        own_scale: float,
    ) -> list["BranchInputs"]:
        """Return the inputs for each of `loss_scales`, from one pass through the network."""
        statistics = list_statistics(telemetry, rows, horizon_steps, loss_scales, own_scale)
        inputs = (
            np.hstack([x.inputs for x in statistics]) if statistics[1:] else statistics[0].inputs
        )
        outputs, features = apply_pretrained_network(inputs)
        inputs = np.vstack([features, inputs[list_distinct_inputs(len(telemetry.columns))]])
        parts = (slice(start, start + len(rows)) for start in count(0, len(rows)))
        return [
            cls(replace(each, inputs=inputs[:, part]), outputs[:, part])
            for each, part in zip(statistics, parts, strict=False)
        ]

    def select_rows(self, indices: slice | Rows) -> "BranchInputs":
        old = self.statistics
        arrays = old.inputs[:, indices], old.levels[:, indices], old.spreads[:, indices]
        statistics = Statistics(*arrays, old.target_scales)
        return BranchInputs(statistics, self.pretrained_outputs[:, indices])

    def compute_means(self, correction: Correction | None, shares: Floats | float = 1.0) -> Doubles:
        """Return the forecasts on the log scale of the loss, with `shares` of the correction."""
        statistics, changes = self.statistics, self.pretrained_outputs[0]
        if correction:
            changes = changes + shares * correction.compute_terms(statistics.inputs)[0]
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

    def compute_mixed_terms(
        self,
        correction: Correction | None,
        other_loads: Doubles,
        branch_trusts: Floats,
        correction_trusts: Floats,
    ) -> Floats:
        """Return the terms for the distribution, given the guard's forecasts and its trusts."""
        terms = np.zeros((TERM_COUNT, len(other_loads)), np.float32)
        factors = np.zeros_like(terms)
        if correction:
            terms = correction_trusts * correction.compute_terms(self.statistics.inputs)
            factors = correction_trusts * correction.get_lead_factors()[:, None]
        # A device can have a pattern, such as an unusual period, that only its regression knows.
        local_factors = LOCAL_LEAD_FACTOR * (1 - branch_trusts) * correction_trusts
        factors[1] += np.maximum(local_factors - factors[1].clip(min=0), 0)
        leads = self.convert_to_changes(other_loads) - self.pretrained_outputs[0] - terms[0]
        return np.asarray(terms + factors * expand_leads(leads))
