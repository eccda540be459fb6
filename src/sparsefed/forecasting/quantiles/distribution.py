"""The forecast distribution of the target, for some origin rows."""

from dataclasses import dataclass, replace

import numpy as np

from sparsefed.forecasting.features import LOG_LIMIT, Floats
from sparsefed.forecasting.quantiles.burst_outcomes import BurstOutcomes
from sparsefed.forecasting.quantiles.correction import compute_level_logits
from sparsefed.forecasting.quantiles.outputs import LEVEL_LOGITS
from sparsefed.forecasting.quantiles.small_changes import SmallChanges
from sparsefed.forecasting.quantiles.statistics import Doubles
from sparsefed.forecasting.schedule import FORECAST_PROBABILITY
from sparsefed.forecasting.surge.shared_network import apply_sigmoid
from sparsefed.telemetry.measurements import apply_log_scale, invert_log_scale

_MINIMUM_GAP = 1e-4


@dataclass(frozen=True)
class Distribution:
    """The logit of the distribution function is linear between `knots`. The last axis is the row.

    A knot is `arcsinh((log1p(load / target_scale) - level) / spread)`.
    """

    knots: Floats  # [horizon or next row, knot, row]
    logits: Floats
    levels: Doubles
    spreads: Doubles
    target_scale: float
    bounds: Doubles
    """The lowest and the highest quantile of each row."""
    job_loads: Doubles | float = -np.inf
    """The target at the horizon reaches these with at least `FORECAST_PROBABILITY`."""
    small_changes: SmallChanges | None = None
    burst_outcomes: BurstOutcomes | None = None

    def correct(self, terms: Floats | None) -> "Distribution":
        """Return the distribution with the `terms` of a correction, if there are any."""
        return self if terms is None else replace(self, logits=compute_level_logits(terms))

    def compute_quantiles(self, probabilities: Doubles) -> Doubles:
        """Return `[horizon or next row, probability, row]`, in the target's unit."""
        knots, logits = self._extend_tails()
        values = np.log(probabilities / (1 - probabilities))
        changes = _interpolate(values[:, None], logits, knots)
        logs = self.levels + self.spreads * np.sinh(changes.clip(-30, 30))
        loads = self.target_scale * invert_log_scale(logs.clip(-LOG_LIMIT, LOG_LIMIT))
        loads = np.asarray(loads.clip(*self.bounds))
        has_job = probabilities > 1 - FORECAST_PROBABILITY
        loads[0, has_job] = np.maximum(loads[0, has_job], self.job_loads)
        return loads

    def compute_exceedances(self, capacity: float) -> Floats:
        """Return the probability that the target exceeds `capacity` at the horizon."""
        knots, logits = self._extend_tails()

        def compute_tails(loads: Doubles) -> Floats:
            changes = (apply_log_scale(loads, self.target_scale) - self.levels) / self.spreads
            values = _interpolate(np.arcsinh(changes)[None], knots[:1], logits[:1])[0, 0]
            return apply_sigmoid(-values.astype(np.float32))

        values = compute_tails(np.array(capacity))
        if self.small_changes:
            deviations = self.spreads * self.target_scale * np.exp(np.abs(self.levels))
            self.small_changes.correct_exceedances(values, capacity, deviations, compute_tails)
        if self.burst_outcomes:
            self.burst_outcomes.correct_exceedances(values, capacity)
        return np.where(self.job_loads > capacity, values.clip(min=FORECAST_PROBABILITY), values)

    def _extend_tails(self) -> tuple[Doubles, Doubles]:
        """Return ascending knots and logits, with two more that give the pretrained tails."""
        gaps = _MINIMUM_GAP * np.arange(len(LEVEL_LOGITS))[:, None]
        knots = np.sort(self.knots, axis=1) + gaps
        logits = np.maximum.accumulate(self.logits, axis=1) + gaps
        outer_knots = 2 * knots[:, [0, -1]] - knots[:, [1, -2]]
        outer_logits = logits[:, [0, -1]] + (LEVEL_LOGITS[[0, -1]] - LEVEL_LOGITS[[1, -2]])[:, None]
        return (
            np.concatenate([outer_knots[:, :1], knots, outer_knots[:, 1:]], axis=1),
            np.concatenate([outer_logits[:, :1], logits, outer_logits[:, 1:]], axis=1),
        )


def _interpolate(values: Doubles, abscissas: Doubles, ordinates: Doubles) -> Doubles:
    """Return `[set, value, row]` for `values[value, row]` and points `[set, point, row]`.

    The outer segments continue.
    """
    indices = 1 + np.add.reduce(abscissas[:, None, 1:-1] < values[:, None], 2)
    sets, rows = np.arange(len(abscissas))[:, None, None], np.arange(abscissas.shape[2])
    left, right, low, high = (
        points[sets, indices - offset, rows]
        for points in (abscissas, ordinates)
        for offset in (1, 0)
    )
    return np.asarray(low + (values - left) / (right - left) * (high - low))
