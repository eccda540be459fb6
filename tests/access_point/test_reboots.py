"""One series reaches an agent through reboots, an emptied file, clock steps and partial rows."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from sparsefed.forecasting.surge.flag import Surges
from sparsefed.protocol.faults import DeviceFault
from sparsefed.telemetry.read_options import ReadOptions
from tests.support.access_point import (
    CONFIG,
    FIRMWARE_TIME,
    INTERVAL,
    START_TIME,
    AccessPoint,
    parse_time,
)

EVENTS = st.one_of(
    st.tuples(st.just("rows"), st.sampled_from([1, 2, 5, 100, 200])),
    st.tuples(st.just("restart"), st.booleans()),
    st.tuples(st.just("outage"), st.sampled_from([1, 24, 360])),
    st.tuples(st.just("unset_clock"), st.integers(1, 3)),
    st.tuples(st.just("shift"), st.sampled_from([40, 100, 150])),
)


@settings(max_examples=40, deadline=None, derandomize=True)
@given(st.lists(EVENTS, max_size=6))
@example([("restart", True), ("rows", 1), ("outage", 360), ("rows", 1)])
@example([("unset_clock", 2), ("restart", False)])
@example([("rows", 2), ("unset_clock", 1), ("restart", True), ("rows", 100)])
@example([("shift", 150), ("rows", 5), ("shift", 40)])
def test_each_row_is_forecast_once_counted_once_and_kept(tmp_path_factory, events):
    device, phase_shift = AccessPoint(tmp_path_factory.mktemp("series")), 0
    # Each row's index on the grid of the newest rows, relative to which all others are kept.
    indices = {time: index for index, time in enumerate(device.loads)}
    forecast_indices, next_index = {199}, 200
    for kind, argument in [*events, ("rows", 2)]:
        if kind == "rows":
            origins = device.add_rows(argument)
            times = list(device.loads)[-argument:]
            assert origins == times
            new_indices = range(next_index, next_index := next_index + argument)
            indices.update(zip(times, new_indices, strict=True))
            forecast_indices.update(new_indices)
        elif kind == "outage":
            device.time += argument * INTERVAL
            next_index += argument
        elif kind == "unset_clock":
            for _ in range(argument):
                device.time += INTERVAL
                next_index += 1
                device.write_sample(FIRMWARE_TIME + device.time - START_TIME, 30)
                assert len(device.poll()) == 1
        elif kind == "restart" or not phase_shift:
            device.host.save_state()
            if argument:
                device.empty_file()
            if kind == "shift":
                phase_shift = argument
                device.time -= argument % 150 or -150
                next_index += argument == 150
            assert len(device.start_agent()) <= 1
    if phase_shift == 150:  # Half an interval moves the earlier rows to the next grid row.
        indices = {time: index + (time % INTERVAL == 0) for time, index in indices.items()}
    telemetry = device.host.source.get_telemetry()
    values = telemetry.values[[index - next_index for index in indices.values()], 0]
    assert values.tolist() == list(device.loads.values())
    rows = set(indices.values())
    origins = [indices[time] for time in device.loads if time in device.origins]
    expected_count = sum(row + CONFIG.horizon_steps in rows for row in origins)
    # The rows with an unset clock lie outside the reported days.
    assert device.get_counts().minute_count == 5 * expected_count


@pytest.mark.parametrize("lead_seconds", [40, 100])
def test_row_at_boot_changes_neither_the_horizon_nor_the_source(tmp_path, lead_seconds):
    device = AccessPoint(tmp_path)
    device.empty_file()
    device.start_agent()
    device.write_sample(device.time + INTERVAL - lead_seconds, 30)
    device.poll()
    for _ in range(8):
        assert device.add_rows(1) == [device.time]
        assert device.lines[0]["source"] == "regression"


def test_partial_row_is_forecast_again_and_scored_once_it_is_complete(tmp_path):
    def run_agent(name, sample_counts):
        (directory := tmp_path / name).mkdir()
        device, lines, line_counts = (
            AccessPoint(directory, interval_seconds=INTERVAL),
            {},
            Counter(),
        )
        for row in range(1, 25):
            # Each eighth row is a surge that begins in its second minute.
            samples = [
                (minute, 600 if row % 8 == 0 and minute > -2 else 30 + 4 * minute)
                for minute in range(-2, 3)
            ]
            for index, (minute, load) in enumerate(samples, 1):
                device.write_sample(device.time + INTERVAL * row + 60 * minute, load)
                if index in sample_counts:
                    line_counts.update(device.poll())
                    lines |= {line["origin_timestamp"]: line for line in device.lines}
        assert set(line_counts.values()) == {len(sample_counts)}
        counts = device.get_counts()
        return [line["regression_forecast"] for line in lines.values()], counts.onset_count

    forecasts, onset_count = run_agent("partial", [1, 5])
    expected_forecasts, expected_onset_count = run_agent("whole", [5])
    assert onset_count == expected_onset_count == 3
    assert forecasts == pytest.approx(expected_forecasts)


def test_power_loss_costs_less_than_an_hour_of_counts(tmp_path):
    device = AccessPoint(tmp_path, row_count=20)
    for _ in range(100):
        device.add_rows(1)
    device.start_agent()
    assert 5 * 97 - 60 <= device.get_counts().minute_count <= 5 * 98


def test_kill_loses_no_count(tmp_path_factory):
    def count_day(kill_period):
        device = AccessPoint(tmp_path_factory.mktemp("device"), 20, START_TIME + 20 * 3_600)
        device.host.record_impact_group(1, ())
        for row in range(1, 41):
            device.add_rows(1)
            if row % kill_period == 0:
                device.start_agent()
        [impact_counts] = device.host.list_impact_counts()
        return impact_counts.minute_count, device.get_counts().minute_count

    assert count_day(7) == count_day(100)


def test_rewritten_file_repeats_no_line(tmp_path):
    device = AccessPoint(tmp_path)
    device.empty_file()
    for time, load in list(device.loads.items())[50:]:
        device.write_sample(time, load)
    assert device.add_rows(1) == [device.time]


def test_first_load_after_idle_rows_and_an_outage_is_forecast(tmp_path):
    device = AccessPoint(tmp_path, row_count=0)
    for row in range(12):
        device.write_sample(START_TIME + INTERVAL * (row - 300), 0)
    device.poll()
    assert device.add_rows(1) == [device.time]
    assert not device.host.get_faults() & DeviceFault.SPIKE


def test_file_that_is_restored_after_the_start_repeats_only_its_last_line(tmp_path):
    device = AccessPoint(tmp_path)
    content = device.path.read_text()
    device.empty_file()
    device.start_agent()
    device.path.write_text(content)
    assert device.poll() == [device.time]


@pytest.mark.parametrize("is_emptied", [False, True])
@pytest.mark.parametrize("minutes", [-20, 10, 55, 65, 100])
def test_reboot_in_a_repeated_hour_keeps_the_timestamps(tmp_path, minutes, is_emptied):
    first_pass_time = parse_time("2026-10-25T00:00:00Z")
    start_time = first_pass_time + 60 * minutes - 50 * INTERVAL
    device = AccessPoint(tmp_path, 50, start_time, time_zone="Europe/Prague")
    if is_emptied:
        device.empty_file()
    for _ in range(10):
        device.host.save_state()
        device.start_agent()
        for _ in range(3):
            assert device.add_rows(1) == [device.time]


@pytest.mark.parametrize("has_wrong_date", [False, True])
def test_shutdown_stores_every_row(tmp_path, has_wrong_date):
    device = AccessPoint(tmp_path)
    device.add_rows(5)
    if has_wrong_date:
        device.write_sample(FIRMWARE_TIME, 30)
    else:
        device.write_row()
    device.host.save_state()
    device.empty_file()
    device.start_agent()
    device.add_rows(1)
    assert device.get_loads() == list(device.loads.values())


def test_due_job_keeps_its_flag_under_any_fleet_threshold():
    surges = Surges(np.full(2, 0.1, np.float32), np.zeros(2, np.bool_), onset_rate=0.05)
    flags = surges.add_onsets(np.array([False, True]), 0.8).select_flags(0.95)
    assert flags.tolist() == [False, True]


def test_stored_increases_of_a_counter_follow_a_new_interval(tmp_path):
    device = AccessPoint(tmp_path, row_count=0, counter_columns=("load",))
    for time in range(START_TIME - 600 * 60, START_TIME + 1, 60):
        device.write_sample(time, time - FIRMWARE_TIME)
    device.options = ReadOptions(counter_columns=("load",), interval_seconds=INTERVAL)
    for _ in range(2):
        device.host.save_state()
        device.empty_file()
        device.start_agent()
        for _ in range(20):
            device.time += INTERVAL
            device.write_sample(device.time, device.time - FIRMWARE_TIME)
        device.poll()
        increases = device.host.source.get_telemetry().values[:, 0]
        assert len(increases) > 140
        assert set(increases[~np.isnan(increases)]) == {INTERVAL}


def test_counter_of_a_drifting_logger_has_a_forecast_for_each_row(tmp_path):
    device = AccessPoint(
        tmp_path, row_count=0, counter_columns=("load",), interval_seconds=INTERVAL
    )
    for row in range(1, 71):
        device.write_sample(START_TIME + 305 * row, 610 * row)
        assert len(device.poll()) == (row > 1)
    increases = device.host.source.get_telemetry().values[:, 0]
    assert set(increases[~np.isnan(increases)]) == {600}


@pytest.mark.parametrize("lag_row_count", [2, 6, 20])
def test_revised_earlier_row_is_ignored(tmp_path, lag_row_count):
    device = AccessPoint(tmp_path, row_count=30)
    first_loads = list(device.loads.values())
    for _ in range(20):
        device.loads[device.time - (lag_row_count - 1) * INTERVAL] += 3
        device.path.unlink()
        device.empty_file()
        for time, load in device.loads.items():
            device.write_sample(time, load)
        assert device.add_rows(1) == [device.time]
        first_loads.append(device.loads[device.time])
    assert device.get_loads() == first_loads
    assert device.get_counts().minute_count == 5 * (21 - CONFIG.horizon_steps)
