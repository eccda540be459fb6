import dataclasses
import tracemalloc
from unittest.mock import Mock

import numpy as np
import pytest

from sparsefed.access_point.forecast_stream import ForecastStream
from sparsefed.access_point.surge_counter import SurgeCounter
from sparsefed.compression.codec import encode_dense
from sparsefed.device.agent import Agent
from sparsefed.device.local_model import LocalModel
from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.blocks import Block
from sparsefed.forecasting.cleaning.cleaner import clean_telemetry
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.quantiles import pretrained
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.weights import compute_shell_checksum, compute_weights
from sparsefed.protocol.messages import Identity, Part
from sparsefed.protocol.serving import ServingAssignment
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import format_timestamp
from tests.support.telemetry_faults import inject_fault
from tools.frozen_forecaster import FrozenForecaster

CONFIG = ForecasterConfig(15_000)
MANIFEST = create_manifest(CONFIG)
VERSION_0 = compute_weights(MANIFEST, np.zeros(MANIFEST.parameter_count, np.int8))
RECOVERY_ROWS = 2_976, 3_456


class Feed:
    """A stream over the cleaned first rows of complete telemetry."""

    def __init__(self, initial_weights=VERSION_0):
        telemetry = generate_telemetry(0, 1, 1, day_count=14).select_columns(CONFIG.columns)
        self.telemetry = dataclasses.replace(telemetry, values=np.nan_to_num(telemetry.values))
        self.surge_count = 0
        self.model = model = LocalModel(MANIFEST, 1, MemoryStorage(), Observer(), initial_weights)
        model.load()
        self.stream = ForecastStream(CONFIG, model, Forecaster(MANIFEST, self.read), self.read)

    def read(self):
        return self._rows

    def poll(self, row_count):
        rows = dataclasses.replace(self.telemetry, values=self.telemetry.values[:row_count])
        self._rows = clean_telemetry(rows).telemetry
        forecasts = self.stream.poll()
        while self.stream.update_calibration():
            pass
        return forecasts

    def list_timestamps(self, *rows):
        return [format_timestamp(self.telemetry.timestamps[row]) for row in rows]

    def measure_errors(self, start, stop):
        """Return the log RMSE of the stream and of persistence. No poll sees its outcomes."""
        self.poll(start)
        step = CONFIG.horizon_steps
        forecasts = [f for count in range(start + step, stop, step) for f in self.poll(count)]
        self.surge_count += sum(forecast.surge for forecast in forecasts)
        target, rows = self.telemetry.values[:, 0], start + np.arange(len(forecasts))
        values = [[forecast.forecast for forecast in forecasts], target[rows]]
        return np.sqrt(np.square(np.log1p(values) - np.log1p(target[rows + step])).mean(axis=1))


@pytest.fixture(scope="module")
def clean_result():
    feed = Feed(initial_weights=None)
    return feed.measure_errors(*RECOVERY_ROWS)[0], feed.surge_count


def test_each_observed_row_is_forecast_once_from_the_first_rows_on():
    feed = Feed()
    feed.telemetry.values[20, 0] = np.nan
    forecasts = [forecast for count in [0, 2, 2, *range(3, 40, 2)] for forecast in feed.poll(count)]
    expected_rows = [row for row in range(1, 39) if row != 20]
    assert [f.origin_timestamp for f in forecasts] == feed.list_timestamps(*expected_rows)
    assert all(0 <= f.forecast <= f.upper_forecast < np.inf for f in forecasts)


def test_forecasts_continue_after_the_firmware_clock_goes_back():
    feed = Feed()
    feed.poll(500)
    forecasts = feed.poll(100) + feed.poll(101)
    assert [f.origin_timestamp for f in forecasts] == feed.list_timestamps(99, 100)


def test_upper_forecast_covers_about_nine_tenths_of_the_outcomes():
    feed, first_row = Feed(), 3_000
    feed.poll(first_row)
    forecasts = [f for count in range(first_row + 8, 4_000, 8) for f in feed.poll(count)]
    outcomes = feed.telemetry.values[first_row + CONFIG.horizon_steps :, 0][: len(forecasts)]
    coverage = np.mean(outcomes <= [forecast.upper_forecast for forecast in forecasts])
    assert coverage == pytest.approx(0.9, abs=0.04)


def test_device_without_a_version_beats_persistence_with_its_regression():
    feed = Feed(initial_weights=None)
    sources = [feed.poll(count)[0].source for count in range(2, 30)]
    assert (sources[0], sources[-1]) == ("persistence", "regression")
    error, persistence_error = feed.measure_errors(2_000, 3_000)
    assert error < 0.95 * persistence_error


@pytest.mark.parametrize("noise_scale", [1.0, np.nan])
def test_bad_model_is_no_worse_than_the_regression(noise_scale):
    noise = np.random.default_rng(0).standard_normal(len(VERSION_0), np.float32)
    error, _ = Feed(VERSION_0 + noise_scale * noise).measure_errors(2_000, 2_600)
    regression_error, _ = Feed(initial_weights=None).measure_errors(2_000, 2_600)
    assert error < 1.02 * regression_error


def test_nearly_idle_link_that_gets_busy_is_no_worse_than_persistence():
    feed, generator = Feed(initial_weights=None), np.random.default_rng(0)
    values = feed.telemetry.values
    values[:, 0] = generator.exponential(0.002, len(values)) * (generator.random(len(values)) < 0.2)
    values[3_000:, 0] = 20 * np.exp(generator.normal(0, 0.05, len(values) - 3_000).cumsum())
    feed.poll(2_990)
    error, persistence_error = feed.measure_errors(3_001, 3_600)
    assert error < 1.05 * persistence_error


@pytest.mark.parametrize(
    ("name", "start"),
    [
        *((name, 2_400) for name in ("spike", "bits", "counter", "zeros")),
        ("kilobits", 0),
        ("gigabits", 0),
    ],
)
def test_forecasts_recover_within_a_day_of_a_fault(name, start, clean_result):
    feed = Feed(initial_weights=None)
    inject_fault(feed.telemetry.values, name, slice(start, 2_688))
    error, persistence_error = feed.measure_errors(*RECOVERY_ROWS)
    clean_error, clean_surge_count = clean_result
    assert error < min(persistence_error, 1.1 * clean_error)
    assert feed.surge_count == pytest.approx(clean_surge_count, rel=0.25, abs=2)


@pytest.mark.parametrize("index", [1, 4])
def test_surge_count_of_a_week_recovers_within_a_day_of_a_fault(index):
    def count_surges(name):
        feed = Feed(initial_weights=None)
        feed.telemetry = generate_telemetry(0, index, index, day_count=25)
        if name:
            inject_fault(feed.telemetry.values, name, slice(2_400, 2_688))
        feed.poll(2_976)
        return sum(f.surge for count in range(3_039, 4_993, 63) for f in feed.poll(count))

    counts = [count_surges(name) for name in ("spike", "bits", "counter", "zeros")]
    assert counts == pytest.approx([count_surges(None)] * 4, rel=0.25)
    assert min(counts) > 0


def test_negative_target_raises_no_surge_flag():
    feed = Feed()
    values = feed.telemetry.values
    values[:, 0] = np.random.default_rng(0).uniform(-30, -10, len(values))
    forecasts = [forecast for count in range(2, 1_000, 20) for forecast in feed.poll(count)]
    assert not any(forecast.surge for forecast in forecasts)
    assert 0 < forecasts[-1].surge_probability < 0.02


def test_guard_without_a_model_keeps_the_regression_after_two_constant_days():
    telemetry = generate_telemetry(0, 1, 1, day_count=21)
    telemetry.values[-2 * 288 :] = 0
    assert FrozenForecaster(MANIFEST, lambda: telemetry).fit_guard(None).shares[1] > 0.9


@pytest.mark.parametrize(
    ("owner", "method", "expected_source"),
    [(LocalModel, "get_weights", "regression"), (Block, "gather_forecast_inputs", "persistence")],
)
def test_forecast_falls_back_when_memory_runs_out(monkeypatch, owner, method, expected_source):
    def fail_allocation(*_):
        raise MemoryError

    monkeypatch.setattr("sparsefed.access_point.guarded_predictor._RESIDENT_WEIGHT_COUNT", 0)
    feed = Feed()
    feed.poll(500)
    monkeypatch.setattr(owner, method, fail_allocation)
    assert [forecast.source for forecast in feed.poll(501)] == [expected_source]


def test_row_during_training_is_forecast_and_marked():
    feed, weights = Feed(), np.empty(MANIFEST.shell_bounds[1], np.float32)
    [expected] = Feed().poll(500)
    with feed.model.track_change(weights, 1):
        [forecast] = feed.poll(500)
    assert forecast == dataclasses.replace(expected, training=True)
    assert not weights.any()
    assert not feed.poll(501)[0].training


def test_forecasts_during_training_hold_one_series_at_a_time():
    telemetry = generate_telemetry(0, 1, 1, day_count=28).select_columns(CONFIG.columns)
    histories = [dataclasses.replace(telemetry, values=telemetry.values[:-n]) for n in range(1, 5)]
    model = LocalModel(MANIFEST, 1, MemoryStorage(), Observer(), VERSION_0)
    model.load()
    forecaster = Forecaster(MANIFEST, lambda: histories[-1])
    stream = ForecastStream(CONFIG, model, forecaster, lambda: histories[-1])
    forecasts, weights = stream.poll(), model.get_weights()

    def forecast_next_row():
        histories.pop()
        forecasts.extend(stream.poll())
        return True

    tracemalloc.start()
    try:
        with model.track_change(weights, 1):
            forecaster.train(weights, 1, 3, 0.1, 0, forecast_next_row)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert [forecast.training for forecast in forecasts] == [False, True, True, True]
    assert peak_bytes < 4_200_000


@pytest.mark.parametrize(("parameter_count", "column_count"), [(8_000_000, 2), (16_250_000, 26)])
def test_device_without_spare_memory_forecasts_with_its_served_version_while_it_trains(
    parameter_count, column_count
):
    columns = *CONFIG.columns, *(f"column_{index}" for index in range(2, column_count))
    config = ForecasterConfig(parameter_count, feature_columns=columns)
    manifest = create_manifest(config)
    size = manifest.shell_bounds[1]
    agent = Agent(Mock(tier=128), manifest, MemoryStorage())
    agent.model.receive_assignment(ServingAssignment(1))
    old, new = np.random.default_rng(0).integers(-1, 2, (2, size), dtype=np.int8)
    for version, data, lattice in (0, encode_dense(old), old), (1, encode_dense(new - old), new):
        sizes, checksum = (len(data), len(data)), compute_shell_checksum(lattice)
        agent.head.receive_part(Part(0, version, version + 1, 0, *sizes, checksum), data)
    agent.report_activation()
    telemetry = generate_telemetry(0, 1, 1, day_count=3).select_columns(CONFIG.columns)
    values = np.tile(telemetry.values, column_count // 2)
    telemetry = dataclasses.replace(telemetry, columns=columns, values=values)
    forecaster = Forecaster(manifest, lambda: telemetry)
    stream = ForecastStream(
        config, agent.model, forecaster, lambda: telemetry, has_spare_memory=False
    )
    origin_times = telemetry.timestamps[-3:]
    expected = stream.poll(origin_times)
    agent.model.get_weights = Mock(side_effect=MemoryError)
    with agent.head.track_change(np.empty(size, np.float32), 1):
        assert stream.poll(origin_times) == expected


def count_level_alarms(feed):
    return SurgeCounter(CONFIG, 2.0, None).create_counts(feed.read(), feed.stream.predict_scores)


def test_surge_counts_follow_a_restore_that_drops_the_version(caplog):
    feed, untrained_feed = Feed(initial_weights=None), Feed(initial_weights=None)
    checksum = compute_shell_checksum(feed.model.get_lattice())
    feed.model.receive_part(Part(0, 0, 1, 0, 0, 0, checksum), b"")
    assert feed.model.is_usable
    feed.poll(2_500), untrained_feed.poll(2_500)

    feed.model.adopt_identity(Identity(compute_model_digest(MANIFEST), 1, (None,)))
    counts = count_level_alarms(feed)
    assert any(counts.level_counts)
    assert counts == count_level_alarms(untrained_feed)
    assert not caplog.records


def test_failed_surge_prediction_gives_no_level_counts_and_is_logged(monkeypatch, caplog):
    feed = Feed()
    feed.poll(2_500)
    monkeypatch.setattr(Block, "predict_surges", lambda *_: int("first"))
    assert count_level_alarms(feed).level_counts == count_level_alarms(feed).level_counts == ()
    monkeypatch.setattr(Block, "predict_surges", lambda *_: int("second"))
    count_level_alarms(feed)
    assert len(caplog.records) == 2


@pytest.mark.parametrize("row_count", [1, 2_000])
def test_line_has_ordered_quantiles_and_a_probability_only_with_a_capacity(row_count):
    feed = Feed()
    [line] = feed.poll(row_count)
    assert "congestion_probability" not in line.to_record()
    for quantiles in (line.quantiles, line.next_quantiles):
        assert [*quantiles] == ["0.1", "0.5", "0.9", "0.99"]
        assert [*quantiles.values()] == sorted(quantiles.values())
    forecaster, capacity = Forecaster(MANIFEST, feed.read), line.quantiles["0.9"]
    [line] = ForecastStream(CONFIG, feed.model, forecaster, feed.read, capacity=capacity).poll()
    assert line.to_record()["congestion_probability"] == pytest.approx(0.1, abs=0.01)


def test_error_in_the_quantile_branch_gives_a_certain_persistence(monkeypatch):
    feed = Feed()
    feed.poll(2_000)
    load = float(feed.telemetry.values[1_999, 0])
    monkeypatch.setattr(pretrained, "WEIGHTS_PATH", pretrained.WEIGHTS_PATH.with_name("missing"))
    forecaster = Forecaster(MANIFEST, feed.read)
    [line] = ForecastStream(CONFIG, feed.model, forecaster, feed.read, capacity=load / 2).poll()
    assert (line.source, line.congestion_probability) == ("persistence", 1)
    assert [line.forecast, *line.quantiles.values()] == pytest.approx([load] * 5, rel=1e-5)
