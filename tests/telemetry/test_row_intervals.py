"""Loggers whose gaps vary: idle periods, changed intervals, and rows in clusters."""

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.protocol.faults import DeviceFault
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


def create_clusters(cluster_count, levels):
    """Return the times and loads of clusters with a row for each of `levels`, 2 s apart."""
    times = 300 * np.arange(cluster_count)[:, None] + 2 * np.arange(len(levels))
    return times, levels * np.random.default_rng(0).lognormal(0, 0.1, times.shape)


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


@pytest.mark.parametrize("levels", [[50, 5], [50, 5, 200, 20] * 10], ids=["two", "forty"])
def test_series_in_clusters_need_an_option(inspect_samples, levels):
    times, loads = create_clusters(60, levels)
    with pytest.raises(InputError, match=r"clusters every 300 s.*row_filter.*interval_seconds"):
        inspect_samples(times, loads)
    telemetry = inspect_samples(times, loads, interval_seconds=300).telemetry
    np.testing.assert_allclose(telemetry.values[:, 0], loads.mean(axis=1), rtol=1e-6)


def test_counter_that_decreases_in_each_cluster_is_refused(inspect_samples):
    times, loads = create_clusters(8, [50, 45])
    with pytest.raises(InputError, match="load has several series"):
        inspect_samples(times, loads.cumsum(axis=0), **COUNTER)


@pytest.mark.parametrize("cluster_count", [8, 20, 600])
@pytest.mark.parametrize("row_count", [2, 5])
def test_bursts_of_one_series_are_averaged(inspect_samples, cluster_count, row_count):
    times, loads = create_clusters(cluster_count, [50] * row_count)
    file = inspect_samples(times, loads)
    assert file.telemetry.interval_seconds == 300
    np.testing.assert_allclose(file.telemetry.values[:, 0], loads.mean(axis=1), rtol=1e-6)
    assert any("each cluster is averaged" in note for note in file.notes)


@pytest.mark.xfail(strict=True, reason="bursts of one series give the same file")
@pytest.mark.parametrize(("cluster_count", "levels"), [(60, [50, 50]), (5, [50, 5])])
def test_similar_or_short_series_in_clusters_are_refused(inspect_samples, cluster_count, levels):
    with pytest.raises(InputError):
        inspect_samples(*create_clusters(cluster_count, levels))


@pytest.mark.parametrize(
    "gaps",
    [([10] * 180 + [1_800]) * 20, ([10] * 360 + [82_800]) * 8, [10, 290] * 50 + [10] * 100],
    ids=["half_of_each_hour", "one_hour_a_day", "change_to_continuous_rows"],
)
def test_long_clusters_keep_their_interval(inspect_samples, gaps):
    times = np.cumsum(gaps)
    loads = np.random.default_rng(0).random(len(times))
    assert inspect_samples(times, loads).telemetry.interval_seconds == 10


def test_running_agent_reports_a_second_series_and_keeps_its_horizon(tmp_path):
    device = AccessPoint(tmp_path, row_count=40)
    for index in range(30):
        assert add_sample(device, INTERVAL, 30 + index % 7 + index / 100) == [device.time]
        device.write_sample(device.time + 2, 1 + index / 100)
        device.poll()
    assert device.host.get_faults() & DeviceFault.INVALID_FILE
    assert device.host.source.has_ambiguous_file()


def test_first_bursts_after_a_reboot_keep_the_stored_interval(tmp_path):
    device, generator = AccessPoint(tmp_path), np.random.default_rng(0)
    device.host.save_state()
    device.empty_file()
    device.start_agent()
    for _ in range(15):
        device.time += INTERVAL
        for offset_seconds in range(20):
            device.write_sample(device.time + offset_seconds, generator.uniform(20, 40))
        assert device.poll() == [device.time]
