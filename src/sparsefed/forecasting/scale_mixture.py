"""Combines forecasts from two target scales, so that the result suits any scale between them.

A small scale gives the better forecast of a low load, and a large scale that of a high load. The
same weights and guard work at both. See journal/target-scale.md.
"""

from collections.abc import Callable

import numpy as np

from sparsefed.forecasting.surge.onsets import Values

_SCALE_FACTORS = np.array([[0.12], [6.0]])  # On the default target scale.
_LOSS_EXPONENT = 0.7  # A larger scale has smaller errors, so its loss needs a larger weight.
_QUIET_DEVICE_SHARE = 1 / 3


def mix_scales(
    predict: Callable[[float], Values], default_scale: float, target_scale: float | None
) -> Values:
    """Return a mean of forecasts from `predict`, whose argument is a target scale."""
    if target_scale is None:
        forecasts = np.array([predict(default_scale * factor) for [factor] in _SCALE_FACTORS])
        # Each loss's curvature at the forecast: this mean minimizes the sum of the two losses.
        levels = np.abs(forecasts).mean(axis=0) / default_scale
        weights = _SCALE_FACTORS**_LOSS_EXPONENT / np.square(levels + _SCALE_FACTORS)
        return np.asarray(np.average(forecasts, axis=0, weights=weights))
    if default_scale >= target_scale:
        return predict(target_scale)
    # Far below `target_scale` the loss is linear in the load, and a few bursts decide the fit.
    share = _QUIET_DEVICE_SHARE * (1 - default_scale / target_scale)
    return share * predict(default_scale) + (1 - share) * predict(target_scale)
