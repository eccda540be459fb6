"""Combines forecasts from two target scales, so that the result suits any scale between them.

A small scale gives the better forecast of a low load, and a large scale that of a high load. The
same weights and guard work at both. See journal/target-scale.md.
"""

from dataclasses import dataclass

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import Floats, compute_target_scale, fill_forward
from sparsefed.forecasting.rolling import compute_changes
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.telemetry.measurements import apply_log_scale

_SCALE_FACTORS = np.array([[0.1], [6.0]])  # On the default target scale.
_LOSS_WEIGHTS = np.array([[1.0], [1.5]])  # A small scale underestimates the total traffic.
_QUIET_DEVICE_SHARE = 0.8
_MINIMUM_SHARE = 0.2  # A smaller one is not worth a second fit.


@dataclass(frozen=True)
class ScaleMixture:
    """The target scales to forecast at, and how to combine the results."""

    scales: tuple[float, ...]
    loss_weights: Values | None = None
    """Without a `target_scale`: of each scale's loss."""
    own_share: float = 0.0
    """With a `target_scale`, which is the last scale: the largest share of the first."""

    def mix_forecasts(self, forecasts: Values) -> Values:
        """Return a mean of `forecasts[scale, row]`."""
        if self.loss_weights is not None:
            # This mean minimizes the sum of the two losses, each relative to that of persistence.
            curvatures = 1 / np.square(np.abs(forecasts).mean(axis=0) + np.c_[list(self.scales)])
            return np.asarray(np.average(forecasts, 0, self.loss_weights * curvatures))
        # A high load takes no share.
        shares = self.own_share / np.square(1 + np.abs(forecasts[-1]) / self.scales[-1])
        return np.asarray(forecasts[-1] + shares * (forecasts[0] - forecasts[-1]))


def fit_scale_mixture(config: ForecasterConfig, history: Floats, confidence: float) -> ScaleMixture:
    """`history` is the fitted target, and `confidence` is that of its `ErrorStatistics`."""
    default_scale, target_scale = compute_target_scale(history), config.design.target_scale
    if target_scale is None:
        scales = default_scale * _SCALE_FACTORS
        errors = compute_changes(
            apply_log_scale(fill_forward(history), scales), config.horizon_steps
        )
        losses = np.square(errors).mean(axis=1, keepdims=True) + 1e-20
        return ScaleMixture(tuple(scales[:, 0]), _LOSS_WEIGHTS / losses)
    # Far below `target_scale` the loss is linear in the load, and a few bursts decide the fit.
    share = _QUIET_DEVICE_SHARE * (1 - confidence) * (1 - default_scale / target_scale)
    if share < _MINIMUM_SHARE or not config.design.has_scale_mixture:
        return ScaleMixture((target_scale,))
    return ScaleMixture((default_scale, target_scale), own_share=share)
