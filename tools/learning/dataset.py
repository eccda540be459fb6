"""A pool of devices' telemetry, prepared once, and the error of a model on its test rows."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import HISTORY_ROW_COUNT
from sparsefed.forecasting.network import Network, gather_windows
from sparsefed.forecasting.series import create_series, create_training_set
from sparsefed.forecasting.surge import (
    compute_default_margin,
    compute_onset_thresholds,
    sample_rows,
)
from sparsefed.simulation.evaluation.baselines import fit_ridge
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, list_origin_rows
from sparsefed.telemetry.reader import read_telemetry
from tools.learning.campus import generate_campus_telemetry

HORIZON_STEPS = 3
TEST_SHARE = 0.25
TEST_DEVICE_COUNT = 128
TEST_ROW_COUNT = 32_768  # Over all test devices.


@dataclass(frozen=True)
class TestSet:
    """One device's test rows. `errors` holds each baseline's forecast minus the outcome."""

    windows: np.ndarray
    deviation: float
    is_onset: np.ndarray
    errors: dict[str, np.ndarray]

    def compute_errors(self, network: Network) -> np.ndarray:
        return self.errors["linear"] + self.deviation * network.compute_outputs(self.windows)[-1]


class Dataset:
    """`source` is "builtin", "campus" or a directory of telemetry files (target first)."""

    def __init__(self, source: str, seed: int, device_count: int, day_count: int | None) -> None:
        fleet = load_fleet(source, seed, device_count, day_count)
        self.columns = fleet[0].columns
        start = min(telemetry.start_time for telemetry in fleet)
        end = max(telemetry.end_time for telemetry in fleet)
        histories = [
            telemetry.select_rows_until(end - TEST_SHARE * (end - start)) for telemetry in fleet
        ]
        self.training_sets = [
            create_training_set(select_recent_rows(history), HORIZON_STEPS) for history in histories
        ]
        test_count = min(len(fleet), TEST_DEVICE_COUNT)
        self.test_sets = [
            create_test_set(fleet[i], histories[i], self.training_sets[i], test_count, i)
            for i in range(test_count)
        ]

    def create_config(self, parameter_count: int) -> ForecasterConfig:
        return ForecasterConfig(parameter_count, self.columns[0], self.columns, HORIZON_STEPS)

    def summarize(self, errors: list[np.ndarray]) -> tuple[float, float]:
        """Return the RMSE of per-device `errors`, over all rows and at surge onsets."""
        squares = np.square(np.concatenate(errors))
        is_onset = np.concatenate([test.is_onset for test in self.test_sets])
        return float(np.sqrt(squares.mean())), float(np.sqrt(squares[is_onset].mean()))

    def summarize_baseline(self, name: str) -> tuple[float, float]:
        return self.summarize([test.errors[name] for test in self.test_sets])


def select_recent_rows(telemetry: Telemetry) -> Telemetry:
    start = max(telemetry.row_count - HISTORY_ROW_COUNT, 0)
    return replace(
        telemetry, start_time=telemetry.timestamps[start], values=telemetry.values[start:]
    )


def load_fleet(source: str, seed: int, device_count: int, day_count: int | None):
    indices = range(device_count)
    if source == "builtin":
        return [generate_telemetry(seed, i, i % 100, day_count or 28) for i in indices]
    if source == "campus":
        return [generate_campus_telemetry(seed, i, day_count or 12) for i in indices]
    return [read_telemetry(path) for path in sorted(Path(source).glob("*.csv"))[:device_count]]


def create_test_set(telemetry: Telemetry, history, training_set, test_count, seed) -> TestSet:
    target, statistics = telemetry.values[:, 0], training_set.statistics
    rows = list_origin_rows(target, HORIZON_STEPS)
    rows = sample_rows(rows[rows >= history.row_count], TEST_ROW_COUNT // test_count, seed)
    series = create_series(telemetry, statistics, HORIZON_STEPS)
    deviation, mean = statistics.scaling.deviations[0, 0], statistics.scaling.means[0, 0]
    forecasts = {
        "persistence": apply_log_scale(target[rows]),
        "ridge": fit_ridge(telemetry, telemetry.columns[0], HORIZON_STEPS, history.row_count)(rows),
        "linear": series.linear_forecasts[rows] * deviation + mean,
    }
    outcomes = target[rows + HORIZON_STEPS]
    margin = compute_default_margin(history.values[:, 0])
    return TestSet(
        windows=gather_windows(series.channels, rows),
        deviation=deviation,
        is_onset=outcomes > compute_onset_thresholds(target, rows, margin),
        errors={name: values - apply_log_scale(outcomes) for name, values in forecasts.items()},
    )
