"""Loggers whose gaps vary: idle periods and changed intervals."""

import numpy as np
import pytest

from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import inspect_telemetry
from tests.access_point.test_reboots import INTERVAL, START_TIME, AccessPoint

DAY_GAPS = np.repeat([300, 600, 1_800], [144, 24, 16])
RETURN_GAPS = np.repeat([300, 60, 300], [576, 1_440, 288])
COUNTER = {"counter_columns": ("load",)}


@pytest.fixture
def inspect_samples(tmp_path):
    def inspect(times, loads, **options):
        samples = zip(np.ravel(times), np.ravel(loads), strict=True)
        lines = [f"{START_TIME + time},{load}\n" for time, load in samples]
        (path := tmp_path / "export.csv").write_text("".join(["time,load\n", *lines]))
        return inspect_telemetry(path, options=ReadOptions(**options))

    return inspect


def add_sample(device, gap_seconds, load):
    device.time += int(gap_seconds)
    device.write_sample(device.time, load)
    return device.poll()  # It also checks the horizon.


def test_agent_keeps_its_horizon_through_a_night_with_two_intervals(tmp_path):
    device = AccessPoint(tmp_path)
    for index, gap in enumerate([*DAY_GAPS, *DAY_GAPS[:144]]):
        device.time += int(gap)
        device.write_sample(device.time, 20 + index % 17)
    device.start_agent()
    for index, gap in enumerate(np.roll(DAY_GAPS, 40)[:45]):
        assert add_sample(device, gap, 20 + index % 17) == [device.time]


@pytest.mark.parametrize(
    ("gaps", "expected_interval"),
    [
        ([600] * 24 + [1_800] * 120, 300),
        ([600] * 24 + [1_800] * 240, 1_800),
        ([600] * 144, 600),
    ],
    ids=["weekend", "five_days", "first_step_outlasts_a_night"],
)
def test_interval_after_nights_with_two_intervals(inspect_samples, gaps, expected_interval):
    times = np.cumsum([*np.tile(DAY_GAPS, 5), *DAY_GAPS[:144], *gaps])
    assert inspect_samples(times, times % 7).telemetry.interval_seconds == expected_interval


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new interval gives the same file")
def test_first_slow_night_keeps_the_interval(inspect_samples):
    times = DAY_GAPS.cumsum()
    assert inspect_samples(times, times % 7).telemetry.interval_seconds == 300


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an idle weekend has the same gaps")
def test_return_to_a_longer_interval_applies_within_a_day(inspect_samples):
    times = RETURN_GAPS.cumsum()
    assert inspect_samples(times, times % 7).telemetry.interval_seconds == 300


def test_burst_of_events_ends_no_idle_period(inspect_samples):
    times = np.repeat([60, 120, 1, 60], [20, 20, 40, 30]).cumsum()
    assert inspect_samples(times, times % 97).telemetry.interval_seconds == 60


def test_missing_rows_are_no_idle_period(inspect_samples):
    times = 60 * np.flatnonzero(np.random.default_rng(0).random(3_000) < 0.4)
    loads = inspect_samples(times, 10 * times, **COUNTER).telemetry.values
    assert np.isfinite(loads).sum() == np.sum(np.diff(times) == 60)
    times = np.append(times, times[-1] + np.repeat([60, 300], [10, 14]).cumsum())
    assert inspect_samples(times, times % 7).telemetry.interval_seconds == 300


@pytest.mark.parametrize(("gaps", "interval"), [(RETURN_GAPS, 60), (np.tile(DAY_GAPS, 3), 300)])
def test_counter_has_its_rate_at_each_sample_of_a_longer_interval(inspect_samples, gaps, interval):
    times = gaps.cumsum()
    telemetry = inspect_samples(times, 10 * times, **COUNTER).telemetry
    is_observed = np.isfinite(telemetry.values[:, 0])
    np.testing.assert_array_equal(telemetry.timestamps[is_observed], START_TIME + times[1:])
    assert set(telemetry.values[is_observed, 0]) == {10 * interval}


@pytest.mark.parametrize("outage_gaps", [[600], [7_200], [7_200, 7_200]])
def test_counter_is_missing_across_an_outage_in_a_longer_interval(inspect_samples, outage_gaps):
    times = np.cumsum([*RETURN_GAPS, *outage_gaps, 300, 300, 300])
    loads = inspect_samples(times, 10 * times, **COUNTER).telemetry.values[:, 0]
    assert np.isnan(loads[-15 - sum(outage_gaps) // 60 : -15]).all()
    assert loads[-11::5].tolist() == [600] * 3


def test_agent_forecasts_a_counter_after_a_return_to_a_longer_interval(tmp_path):
    device = AccessPoint(tmp_path, row_count=0, **COUNTER)
    gaps = np.repeat([900, 300, 900], [100, 288, 20])
    totals = np.cumsum(gaps * np.random.default_rng(0).integers(20, 40, len(gaps)))
    for gap, total in zip(gaps[:-8].tolist(), totals[:-8], strict=True):
        device.time += gap
        device.write_sample(device.time, total)
    assert device.start_agent() == [device.time]
    for total in totals[-8:]:
        assert add_sample(device, 900, total) == [device.time]
        assert 20 * INTERVAL <= device.lines[0]["forecast"] <= 40 * INTERVAL


def test_counter_that_can_wrap_twice_in_a_slow_gap_has_no_rate_there(inspect_samples):
    times, rate = np.tile(np.repeat([60, 900], [720, 48]), 5).cumsum(), 6_250_000
    loads = inspect_samples(times, rate * times % 2**32, **COUNTER).telemetry.values[:, 0]
    assert set(loads[np.isfinite(loads)]) == {60 * rate}
