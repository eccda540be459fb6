"""The forecast distribution of the target, for some origin rows."""

from dataclasses import dataclass, replace

import numpy as np

from sparsefed.forecasting.features import LOG_LIMIT, Floats
from sparsefed.forecasting.quantiles.correction import compute_level_logits
from sparsefed.forecasting.quantiles.outputs import LEVEL_LOGITS
from sparsefed.forecasting.quantiles.statistics import Doubles
from sparsefed.forecasting.schedule import FORECAST_PROBABILITY
from sparsefed.forecasting.surge.shared_network import apply_sigmoid
from sparsefed.telemetry.measurements import apply_log_scale, invert_log_scale

_MINIMUM_GAP = 1e-4
RECENT_LAGS = np.arange(12)[:, None]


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
    recent_loads: Floats | None = None
    """The target `RECENT_LAGS` before each row."""

    def correct(self, terms: Floats | None) -> "Distribution":
        """Return the distribution with the `terms` of a correction, if there are any."""
        return self if terms is None else replace(self, logits=compute_level_logits(terms))

    def compute_quantiles(self, probabilities: Doubles) -> Doubles:
        """Return `[horizon or next row, probability, row]`, in the target's unit."""
        knots, logits = self._extend_tails()
        values = np.log(probabilities / (1 - probabilities))
        changes = np.stack([_interpolate(value, logits, knots) for value in values], axis=1)
        logs = self.levels + self.spreads * np.sinh(changes.clip(-30, 30))
        loads = self.target_scale * invert_log_scale(logs.clip(-LOG_LIMIT, LOG_LIMIT))
        loads = np.asarray(loads.clip(*self.bounds))
        has_job = probabilities > 1 - FORECAST_PROBABILITY
        loads[0, has_job] = np.maximum(loads[0, has_job], self.job_loads)
        return loads

    def compute_exceedances(self, capacity: float) -> Floats:
        """Return the probability that the target exceeds `capacity` at the horizon."""
        log_capacity = apply_log_scale(np.array(capacity), self.target_scale)
        limits = np.arcsinh((log_capacity - self.levels) / self.spreads)
        values = apply_sigmoid(-_interpolate(limits, *self._extend_tails())[0].astype(np.float32))
        if self.recent_loads is not None:
            values *= _compute_excess_shares(self.recent_loads, capacity)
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


def _compute_excess_shares(loads: Floats, capacity: float) -> Floats:
    """Return the share of a continuous distribution's mass above `capacity` that exceeds it.

    A shaped link repeats one load exactly, and such a distribution puts much of that load above it.
    """
    limit = np.float32(min(capacity, float(np.finfo(np.float32).max)))
    counts = 1 + (loads > limit).sum(axis=0)
    repeat_counts = np.maximum((loads == limit).sum(axis=0) - 1, 0) * (loads[0] <= limit)
    return np.asarray(counts / (counts + repeat_counts), np.float32)


def _interpolate(values: Doubles, abscissas: Doubles, ordinates: Doubles) -> Doubles:
    """Interpolate along axis 1, and continue the outer segments."""
    indices = (abscissas < values).sum(axis=1, keepdims=True).clip(1, abscissas.shape[1] - 1)
    left, right, low, high = (
        np.take_along_axis(points, indices - offset, axis=1)[:, 0]
        for points in (abscissas, ordinates)
        for offset in (1, 0)
    )
    return np.asarray(low + (values - left) / (right - left) * (high - low))
