"""What each `forecaster_format` of a manifest selects.

A running cluster's weights depend on its entry, so an entry never changes: add another instead.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

from sparsefed.forecasting import inputs
from sparsefed.forecasting.autoregression import Regression
from sparsefed.forecasting.features import Floats
from sparsefed.forecasting.signals import (
    Signals,
    compute_lag_regressors,
    compute_pattern_regressors,
)


@dataclass(frozen=True)
class Design:
    """A forecast is a mix of persistence and the regression, plus a scaled network output."""

    regression: Regression
    regression_share: float
    compute_scales: Callable[[Signals], Floats]
    rate_factor: float
    """On the recipe's learning rate. Correlated inputs need smaller steps."""
    channel_groups: tuple[inputs.InputGroup, ...]
    distance_groups: tuple[inputs.InputGroup, ...] = ()
    condition_groups: tuple[inputs.InputGroup, ...] = ()
    has_surge_network: bool = False
    """Without it, the surge classifier is only local."""
    has_surge_anomalies: bool = False
    """Whether the surge classifier reads a long window of anomalies, and the distances."""
    has_cold_start: bool = False
    """Whether the network also learns to forecast from a few hours of rows, for new devices."""
    has_scale_mixture: bool = False
    has_quantile_branch: bool = False
    """Without it, the branch is not trained, and gives only the distribution."""
    target_scale: float | None = 1.0
    """Errors are measured on `log1p(target / target_scale)`. None: each device fits its own."""


REFERENCE_FORMAT = 1
"""Its regression is the reference of every reported gain."""
DEFAULT_FORMAT = 4

DESIGNS = {
    1: Design(
        regression=Regression(
            (compute_lag_regressors,), penalties=(20.0,), fold_count=8, is_robust=False
        ),
        regression_share=1.0,
        compute_scales=inputs.compute_constant_scales,
        rate_factor=1.0,
        channel_groups=(inputs.generate_level_channels,),
    ),
    2: Design(
        regression=Regression(
            (compute_lag_regressors, compute_pattern_regressors),
            penalties=(70.0, 550.0),
            fold_count=12,
            is_robust=True,
        ),
        regression_share=0.5,
        compute_scales=inputs.compute_local_scales,
        rate_factor=0.035,
        channel_groups=(inputs.generate_change_channels,),
        distance_groups=(inputs.generate_distances,),
        condition_groups=(inputs.generate_conditions, inputs.generate_times),
        has_surge_network=True,
        has_cold_start=True,
    ),
}
DESIGNS[3] = replace(
    DESIGNS[2],
    target_scale=None,
    has_scale_mixture=True,
    has_surge_anomalies=True,
)
DESIGNS[4] = replace(DESIGNS[3], has_quantile_branch=True)
