"""The training set of a device's newest rows."""

from collections.abc import Callable
from dataclasses import replace

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats
from sparsefed.forecasting.series import Series, TrainingSet, create_training_set
from sparsefed.forecasting.surge.examples import Examples, create_examples
from sparsefed.telemetry.measurements import Telemetry


class FittedHistory:
    """Keeps no array, because the smallest tier has no room for one."""

    def __init__(self, config: ForecasterConfig, get_telemetry: Callable[[], Telemetry]) -> None:
        self._config = config
        self._get_telemetry = get_telemetry

    def get_target(self) -> Floats:
        return self._get_telemetry().get_column(self._config.target_column)[-HISTORY_ROW_COUNT:]

    def create_training_set(self) -> TrainingSet | None:
        return fit_history(self._config, self._get_telemetry())

    def create_training_examples(self, series: Series) -> Examples:
        """Return the surge examples of `series`, which is that of `create_training_set`."""
        return create_examples(series)


def select_inputs(
    config: ForecasterConfig, telemetry: Telemetry, start: int, stop: int
) -> Telemetry:
    """Return the rows from `start` to `stop` of the forecaster's columns, the target first."""
    start_time = telemetry.start_time + start * telemetry.interval_seconds
    rows = replace(telemetry, start_time=start_time, values=telemetry.values[start:stop])
    return rows.select_columns(config.columns)


def fit_history(config: ForecasterConfig, telemetry: Telemetry) -> TrainingSet | None:
    """Return the training set of the newest rows of `telemetry`, or None if it has too few."""
    if telemetry.row_count == 0:
        return None
    history = _select_history(config, telemetry)
    return create_training_set(config.design, history, config.horizon_steps)


def _select_history(config: ForecasterConfig, telemetry: Telemetry) -> Telemetry:
    start = max(telemetry.row_count - HISTORY_ROW_COUNT, 0)
    return select_inputs(config, telemetry, start, telemetry.row_count)
