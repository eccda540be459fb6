import dataclasses

import numpy as np
import pytest

from sparsefed.access_point.forecast_stream import ForecastStream
from sparsefed.device.local_model import LocalModel
from sparsefed.device.observer import Observer
from sparsefed.device.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import format_timestamp

CONFIG = ForecasterConfig(15_000)
MANIFEST = create_manifest(CONFIG)
VERSION_0 = compute_weights(MANIFEST, np.zeros(MANIFEST.parameter_count, np.int8))


class Feed:
    """A stream over the first `row_count` rows of complete telemetry."""

    def __init__(self, row_count, initial_weights=VERSION_0):
        telemetry = generate_telemetry(0, 1, 1, day_count=14).select_columns(CONFIG.columns)
        self.telemetry = dataclasses.replace(telemetry, values=np.nan_to_num(telemetry.values))
        self.row_count = row_count
        self.model = model = LocalModel(MANIFEST, 1, MemoryStorage(), Observer(), initial_weights)
        self.stream = ForecastStream(CONFIG, model, Forecaster(MANIFEST, self.read), self.read)

    def read(self):
        return dataclasses.replace(self.telemetry, values=self.telemetry.values[: self.row_count])

    def poll(self, row_count):
        self.row_count = row_count
        forecasts = self.stream.poll()
        while self.stream.update_calibration():
            pass
        return forecasts

    def list_timestamps(self, *rows):
        return [format_timestamp(self.telemetry.timestamps[row]) for row in rows]


def test_each_observed_row_is_forecast_once_from_the_first_rows_on():
    feed = Feed(0)
    feed.telemetry.values[20, 0] = np.nan
    forecasts = [forecast for count in [0, 2, 2, *range(3, 40, 2)] for forecast in feed.poll(count)]
    expected_rows = [row for row in range(1, 39) if row != 20]
    assert [f.origin_timestamp for f in forecasts] == feed.list_timestamps(*expected_rows)
    assert all(0 <= f.forecast <= f.upper_forecast < np.inf for f in forecasts)


def test_forecasts_continue_after_the_firmware_clock_goes_back():
    feed = Feed(0)
    feed.poll(500)
    forecasts = feed.poll(100) + feed.poll(101)
    assert [f.origin_timestamp for f in forecasts] == feed.list_timestamps(99, 100)


def test_upper_forecast_covers_about_nine_tenths_of_the_outcomes():
    feed, first_row = Feed(0), 3_000
    feed.poll(first_row)
    forecasts = [f for count in range(first_row + 8, 4_000, 8) for f in feed.poll(count)]
    outcomes = feed.telemetry.values[first_row + CONFIG.horizon_steps :, 0][: len(forecasts)]
    coverage = np.mean(outcomes <= [forecast.upper_forecast for forecast in forecasts])
    assert coverage == pytest.approx(0.9, abs=0.04)


def test_diverged_model_falls_back_to_the_last_value():
    feed = Feed(0, np.full_like(VERSION_0, np.nan))
    [forecast] = feed.poll(500)
    assert forecast.forecast == pytest.approx(feed.telemetry.values[499, 0], rel=1e-4)


def test_row_during_training_is_forecast_and_marked():
    feed, weights = Feed(0), np.empty(MANIFEST.shell_bounds[1], np.float32)
    [expected] = Feed(0).poll(500)
    with feed.model.track_change(weights, 1):
        [forecast] = feed.poll(500)
    assert forecast == dataclasses.replace(expected, training=True)
    assert not weights.any()
    assert not feed.poll(501)[0].training
