"""Combines forecasts from two target scales, so that the result suits any scale between them.

A small scale gives the better forecast of a low load, and a large scale that of a high load. The
same weights and guard work at both. See journal/target-scale.md.
"""

from collections.abc import Callable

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


def mix_scales(
    predict: Callable[[float], Values], config: ForecasterConfig, history: Floats, confidence: float
) -> Values:
    """Return a mean of forecasts from `predict`, whose argument is a target scale.

    `history` is the fitted target, and `confidence` is that of the guard.
    """
    default_scale, target_scale = compute_target_scale(history), config.design.target_scale
    if target_scale is None:
        scales = default_scale * _SCALE_FACTORS
        forecasts = np.array([predict(scale) for [scale] in scales])
        # This mean minimizes the sum of the two losses, each relative to that of persistence.
        errors = compute_changes(
            apply_log_scale(fill_forward(history), scales), config.horizon_steps
        )
        losses = np.square(errors).mean(axis=1, keepdims=True) + 1e-20
        curvatures = 1 / np.square(np.abs(forecasts).mean(axis=0) + scales)
        return np.asarray(np.average(forecasts, 0, _LOSS_WEIGHTS * curvatures / losses))
    # Far below `target_scale` the loss is linear in the load, and a few bursts decide the fit.
    share = _QUIET_DEVICE_SHARE * (1 - confidence) * (1 - default_scale / target_scale)
    if share < _MINIMUM_SHARE:
        return predict(target_scale)
    own_forecasts, forecasts = predict(default_scale), predict(target_scale)
    shares = share / np.square(1 + np.abs(forecasts) / target_scale)  # Not for a high load.
    return np.asarray(forecasts + shares * (own_forecasts - forecasts))
