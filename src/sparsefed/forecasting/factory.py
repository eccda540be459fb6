"""Creates the forecaster of a real or a simulated device."""

from collections.abc import Callable

from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.model.manifest import Manifest
from sparsefed.telemetry.measurements import Telemetry


def create_forecaster(manifest: Manifest, get_telemetry: Callable[[], Telemetry]) -> Forecaster:
    """Return the trainer and predictor of `manifest`, for the rows of `get_telemetry`."""
    return Forecaster(manifest, get_telemetry)
