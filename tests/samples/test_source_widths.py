"""Each source gives the width of `docs/width.md` through backlogs, stalls, restarts and steps."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st

from sparsefed.access_point import row_feed
from sparsefed.samples import json_lines, load_clock, row_log
from sparsefed.samples.journal import Journal
from tests.support.access_point import INTERVAL, START_TIME
from tests.support.width_devices import (
    HIGH_LOAD,
    LOW_LOAD,
    AveragingDevice,
    CsvDevice,
    InterfaceDevice,
    SampleFileDevice,
    SampleStreamDevice,
)

HIGH, LOW = HIGH_LOAD, LOW_LOAD
LOADS = st.lists(st.sampled_from([LOW, HIGH]), min_size=1, max_size=4)
BACKLOGS = st.one_of(LOADS, LOADS.map(lambda loads: [HIGH, *[LOW] * 8, *loads]))
EVENTS = st.one_of(
    st.tuples(st.just("add_rows"), LOADS),
    st.tuples(st.just("skip_rows"), st.sampled_from([1, 4])),
    st.tuples(st.just("stall_collector"), BACKLOGS, st.sampled_from([0, 1, 4])),
    st.tuples(st.just("pause_agent"), BACKLOGS),
    st.tuples(st.just("restart_agent"), st.booleans(), st.one_of(st.just([]), BACKLOGS)),
    st.tuples(st.just("step_clock"), st.sampled_from([-9_000, -12, 3, 400])),
    st.tuples(st.just("reboot"), st.booleans()),
)
FILE_DEVICES = [CsvDevice, SampleFileDevice]


@pytest.mark.parametrize(
    "device_type", [*FILE_DEVICES, AveragingDevice, SampleStreamDevice, InterfaceDevice]
)
@settings(max_examples=10, deadline=None, derandomize=True, suppress_health_check=list(HealthCheck))
@given(events=st.lists(EVENTS, min_size=3, max_size=7), default=st.sampled_from(["narrow", "wide"]))
@example(events=[("stall_collector", [HIGH, *[LOW] * 8], 0)], default="narrow")
@example(events=[("stall_collector", [HIGH], 4)], default="narrow")
@example(events=[("add_rows", [HIGH, LOW]), ("restart_agent", True, [])], default="narrow")
@example(events=[("add_rows", [HIGH]), ("step_clock", 400), ("add_rows", [LOW])], default="narrow")
@example(events=[("add_rows", [HIGH]), ("reboot", False)], default="narrow")
def test_link_has_the_width_of_the_model(
    tmp_path_factory, monkeypatch, device_type, events, default
):
    InterfaceDevice.patch_paths(monkeypatch, directory := tmp_path_factory.mktemp("device"))
    device = device_type(directory, default)
    device.start_first_agent()
    for name, *arguments in [("add_rows", [LOW] * 3), *events, ("add_rows", [LOW] * 3)]:
        if name == "stall_collector" and arguments[1]:
            device.add_rows([LOW])  # Only a sample on time tells a delay from a wrong clock.
        getattr(device, name)(*arguments)
    assert device.list_lines()[-1]["width"] == device.widths[-1]


@pytest.mark.parametrize("device_type", FILE_DEVICES)
@pytest.mark.parametrize("date_error", [-START_TIME, -400 * 86_400, -5 * 3_600, 9 * 3_600])
def test_collector_with_another_clock_has_the_same_widths(tmp_path, device_type, date_error):
    device = device_type(tmp_path, "narrow", date_error)
    device.start_first_agent()
    device.add_rows([LOW, LOW, LOW, HIGH, LOW])
    device.restart_agent(True, [])
    device.add_rows([LOW] * 3)
    device.stall_collector([HIGH, *[LOW] * 4], 0)
    device.stall_collector([HIGH], 4)


@pytest.mark.parametrize("device_type", [*FILE_DEVICES, SampleStreamDevice])
@pytest.mark.parametrize("age_row_count", [0, 4, 6_000])
@pytest.mark.parametrize("is_running", [False, True])
def test_first_samples_are_as_old_as_their_dates(tmp_path, device_type, age_row_count, is_running):
    device = device_type(tmp_path)
    if is_running:
        device.start_first_agent()
    device.add_rows([LOW] * 15 + [HIGH, LOW], is_written=False, is_polled=False)
    device.advance_time(age_row_count * INTERVAL)
    device.flush_buffer()
    if not is_running:
        device.start_agent()
    assert ("wide" in device.run_agent()) == (age_row_count == 0)


@pytest.mark.parametrize("device_type", FILE_DEVICES)
@pytest.mark.parametrize("event", [("step_clock", -9_000), ("reboot", False)])
def test_single_late_sample_after_a_step_or_a_reboot_is_not_present(tmp_path, device_type, event):
    device = device_type(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW] * 3)
    getattr(device, event[0])(event[1])
    device.stall_collector([HIGH], 4)


def test_backlog_has_the_lines_of_live_rows(tmp_path_factory):
    def list_widths(event, *arguments):
        device = SampleFileDevice(tmp_path_factory.mktemp("device"))
        device.start_first_agent()
        getattr(device, event)([LOW, HIGH, *[LOW] * 5, HIGH, HIGH, *[LOW] * 4], *arguments)
        return [line["width"] for line in device.list_lines()]

    assert (
        list_widths("add_rows") == list_widths("pause_agent") == list_widths("stall_collector", 4)
    )


def test_row_that_was_open_before_a_reboot_is_not_present(tmp_path, monkeypatch):
    """The uptime of the second boot is the higher one, and its clock is unset."""
    monkeypatch.setattr(load_clock, "_BOOT_ID_PATH", boot_id_path := tmp_path / "boot_id")
    boot_id_path.write_text("first")
    device = AveragingDevice(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW, HIGH])
    device.measure_load(HIGH)
    device.flush_buffer()
    device.check_width()
    device.host.save_state()
    boot_id_path.write_text("second")
    device.boot_number, device.clock_error = 1, -device.time
    device.start_first_agent()
    device.add_rows([LOW])


def test_long_backlog_after_a_restart_leaves_the_link_as_it_is(tmp_path):
    device = SampleFileDevice(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW, HIGH])
    device.add_rows([HIGH] * 200, is_polled=False)
    device.start_agent()
    earlier_widths = list(device.widths)
    while device.host.source.has_backlog:
        device.host.write_forecasts()
        device.advance_time(10)
    assert device.widths == earlier_widths == ["narrow", "wide"]


def test_restart_with_another_capacity_decides_by_the_newest_load(tmp_path):
    device = SampleFileDevice(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW, HIGH])
    for capacity, expected in [(1_000, "narrow"), (50, "wide")]:
        device.policy = replace(device.policy, capacity=capacity)
        device.start_agent()
        assert device.run_agent() == {expected}


@pytest.mark.parametrize("device_type", FILE_DEVICES)
def test_error_code_is_no_load(tmp_path, device_type):
    device = device_type(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW] * 4)
    device.measure_load(2**32 - 1)
    device.flush_buffer()
    assert device.run_agent() == {"narrow"}


def test_warning_of_a_new_version_widens_the_link(tmp_path, monkeypatch):
    device = SampleFileDevice(tmp_path)
    device.widening = "forecast"
    device.start_first_agent()
    device.add_rows([LOW] * 4)
    [forecast] = device.host.stream.poll(device.host.source.get_telemetry().timestamps[-1:])
    monkeypatch.setattr(device.host.stream, "poll", lambda _: [replace(forecast, forecast=HIGH)])
    assert device.run_agent() == {"wide"}


def test_overload_that_the_cleaner_clips_in_a_backlog_is_wide(tmp_path):
    device = SampleFileDevice(tmp_path)
    device.start_first_agent()
    for load in [0.1] * 30 + [150] * 2 + [0.1] * 28:
        device.measure_load(load)
    device.flush_buffer()
    device.run_agent()
    assert [line["width"] for line in device.list_lines()[29:32]] == ["narrow", "wide", "wide"]


@pytest.mark.parametrize("device_type", [SampleFileDevice, SampleStreamDevice])
def test_single_first_sample_that_is_hours_old_is_not_present(tmp_path, device_type):
    device = device_type(tmp_path)
    device.start_first_agent()
    device.stall_collector([HIGH], 36)


def test_drift_of_the_collector_does_not_accumulate_as_a_delay():
    """Both clocks agree at first, and the collector's then loses 100 ppm for a week."""
    host = SimpleNamespace(get_uptime=lambda: uptime, get_wall_time=lambda: START_TIME + uptime)
    uptime = 0
    clock = load_clock.LoadClock(host, None)
    for index in range(2_016):
        uptime, gap = 1.0001 * INTERVAL * index, INTERVAL if index else np.nan
        clock.record_empty_read()
        timestamps = np.array([START_TIME + INTERVAL * index])
        [time] = clock.date_samples(np.array([gap], float), timestamps, None)
        assert clock.get_time() - time < 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals an error of the clock")
def test_constant_delay_from_the_first_sample_on_is_not_present(tmp_path):
    device = SampleFileDevice(tmp_path)
    device.start_first_agent()
    for load in [LOW] * 3 + [HIGH]:
        device.advance_time(INTERVAL)
        line = device.format_line(device.time - 4 * INTERVAL, load)
        device.write_text(line + "\n")
        assert device.run_agent() == {"narrow"}


@pytest.mark.parametrize("device_type", [*FILE_DEVICES, AveragingDevice, SampleStreamDevice])
@pytest.mark.parametrize("is_killed", [False, True])
def test_present_overload_widens_during_a_backlog_of_forecasts(tmp_path, device_type, is_killed):
    device = device_type(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW] * 3)
    device.add_rows([LOW] * 300, is_polled=False)
    device.host.write_forecasts()
    device.add_rows([HIGH], is_polled=False)
    device.host.write_forecasts()
    assert device.widths == ["narrow", "wide"]
    device.add_rows([LOW], is_polled=False)
    device.host.write_forecasts()
    assert device.host.source.has_later_rows
    if is_killed:
        device.start_agent()
    device.check_width()
    assert [line["width"] for line in device.list_lines()] == ["narrow"] * 303 + ["wide"] * 2
    assert set(np.diff(device.list_origin_times())) == {INTERVAL}


def test_single_overloads_of_a_long_backlog_hold_their_lines(tmp_path):
    """The backlog has more loads than a source keeps, and no mean of a row is an overload."""
    device = AveragingDevice(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW] * 3)
    for index in range(3_000):
        device.measure_load(HIGH if index % 51 == 0 else LOW)
    device.flush_buffer()
    device.run_agent()
    all_loads, expected_widths = device.model.loads, []
    for origin_time in device.list_origin_times()[3:]:
        end_time = origin_time + 0.8 * INTERVAL  # The time of the row's last sample.
        device.model.loads = [load for load in all_loads if load[0] <= end_time][-20:]
        expected_widths.append(device.model.get_width(end_time))
    assert len(expected_widths) == 600
    assert [line["width"] for line in device.list_lines()[3:]] == expected_widths


@pytest.mark.parametrize(
    "overload_period",
    [
        50,
        pytest.param(
            20,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a restart keeps 64 queued overloads"
            ),
        ),
    ],
)
def test_restart_in_a_backlog_keeps_the_single_overloads_of_its_lines(tmp_path, overload_period):
    device = AveragingDevice(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW] * 3)
    for index in range(3_000):
        device.measure_load(LOW if index % overload_period else HIGH)
    device.flush_buffer()
    device.host.write_forecasts()
    device.start_agent()
    device.run_agent()
    widths = [line["width"] for line in device.list_lines()[3:]]
    assert len(widths) == 600
    row_period = overload_period // device.sample_count
    assert set(widths[::row_period] + widths[1::row_period]) == {"wide"}
    assert set(widths[3::row_period]) == {"narrow"}


def test_restart_in_a_backlog_continues_the_hold_of_a_single_overload(tmp_path):
    device = AveragingDevice(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW] * 3)
    device.add_rows([LOW] * 200, is_polled=False)
    device.host.write_forecasts()
    device.sample_count = 100
    for load in [HIGH] + [LOW] * 70:
        device.measure_load(load)
        device.flush_buffer()
        device.host._read_ahead()
    device.start_agent()
    assert device.run_agent() == {"wide"}


def test_backlog_beyond_the_history_loses_no_row(tmp_path, monkeypatch):
    monkeypatch.setattr(row_log, "HISTORY_ROW_COUNT", 100)
    monkeypatch.setattr(row_feed, "_MAXIMUM_PENDING_ROW_COUNT", 200)
    device = SampleFileDevice(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW] * 3)
    device.add_rows([LOW] * 500, is_polled=False)
    device.host.write_forecasts()
    assert 100 < device.host.source.row_source.log.pending_count < 300
    device.run_agent()
    assert np.diff(device.list_origin_times()).tolist() == [INTERVAL] * 502


@pytest.mark.parametrize("poll_count", [1, 3])
def test_power_loss_in_a_backlog_repeats_no_line_and_omits_few(tmp_path, poll_count):
    device = SampleFileDevice(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW] * 3)
    device.add_rows([LOW] * 400, is_polled=False)
    for _ in range(poll_count):
        device.host.write_forecasts()
    Journal(device.storage).delete()
    device.start_agent()
    device.run_agent()
    times = device.list_origin_times()
    assert times == sorted(set(times))
    assert len(times) >= 403 - 64 - 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pending rows are in memory")
def test_present_overload_widens_beyond_the_limit_of_pending_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(row_feed, "_MAXIMUM_PENDING_ROW_COUNT", 100)
    device = SampleFileDevice(tmp_path)
    device.start_first_agent()
    device.add_rows([LOW] * 3)
    device.add_rows([LOW] * 500 + [HIGH], is_polled=False)
    device.host.write_forecasts()
    assert device.widths[-1] == "wide"


def test_reading_ahead_overflows_no_copy_of_a_stream(tmp_path, monkeypatch):
    monkeypatch.setattr(json_lines, "_MAXIMUM_COPIED_SAMPLE_COUNT", 100)
    monkeypatch.setattr(json_lines, "MAXIMUM_LINE_LENGTH", 2_000)
    device = SampleStreamDevice(tmp_path)
    copy = (stream := device.open_source()).create_copy()
    device.open_source = lambda: stream
    device.start_first_agent()
    device.add_rows([LOW] * 200, is_polled=False)
    sample_count = 0
    for _ in range(5):
        device.host.write_forecasts()
        sample_count += len(copy.read_samples())
    assert sample_count == 200
