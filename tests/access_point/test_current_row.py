"""Files that a backward clock step and a late or repeated row both explain."""

import pytest

from sparsefed.access_point.current_row import CURRENT_ROW_FILE_NAME
from tests.access_point.test_clock_steps import run_events
from tests.access_point.test_reboots import INTERVAL, START_TIME, AccessPoint

# The clock's lead over a new row that is dated by its end, its start, or in another time zone.
DELAYS = pytest.mark.parametrize("delay_seconds", [0, 20, -INTERVAL / 2, INTERVAL + 5, -7_200])


def get_time(index):
    return START_TIME + INTERVAL * index


def add_row(device, index, delay_seconds=0, load=50):
    device.time = get_time(index) + delay_seconds
    device.write_sample(get_time(index), load)
    return device.poll()


@DELAYS
@pytest.mark.parametrize("downtime_seconds", [0, 10 * INTERVAL, -START_TIME])
@pytest.mark.parametrize("indices", [(202, 201), (213, *range(201, 213)), (213, 214, 201)])
def test_restart_repeats_no_row_that_is_dated_ahead(
    tmp_path, indices, downtime_seconds, delay_seconds
):
    device = AccessPoint(tmp_path)
    for index in indices:
        assert add_row(device, index, delay_seconds) == [get_time(index)]
    device.time += downtime_seconds
    for _ in range(2):
        assert device.start_agent() == [get_time(indices[-1])]
    assert add_row(device, 230, delay_seconds) == device.start_agent() == [get_time(230)]


@DELAYS
@pytest.mark.parametrize("elapsed_seconds", [-5, 0, INTERVAL])
@pytest.mark.parametrize("newest_index", [202, 203, 213])
def test_late_rows_and_copies_do_not_become_current(
    tmp_path, newest_index, elapsed_seconds, delay_seconds
):
    device = AccessPoint(tmp_path)
    add_row(device, newest_index, delay_seconds)
    device.time += elapsed_seconds
    for index in range(201, newest_index):
        device.write_sample(get_time(index), 50)
        assert device.poll() == [get_time(index)]
    for index in (newest_index - 1, newest_index, 201):
        device.write_sample(get_time(index), 50)
        assert device.poll() == []
    assert device.start_agent() == [get_time(newest_index)]
    assert CURRENT_ROW_FILE_NAME not in device.storage.files


@DELAYS
@pytest.mark.parametrize("is_rotated", [False, True])
def test_equal_rows_after_a_backward_clock_step_are_forecast(tmp_path, is_rotated, delay_seconds):
    device = AccessPoint(tmp_path)
    for index in range(201, 215):
        add_row(device, index, delay_seconds, load=0)
    if is_rotated:
        device.empty_file()
    for index in range(205, 218):
        assert add_row(device, index, delay_seconds, load=0) == [get_time(index)]
        assert add_row(device, index, delay_seconds + 1, load=0) == []


@pytest.mark.parametrize("delay_seconds", [0, 20, -INTERVAL / 2, INTERVAL + 5])
@pytest.mark.parametrize("restart_index", [205, 208])
def test_equal_rows_after_a_step_and_a_restart_are_forecast(tmp_path, restart_index, delay_seconds):
    device = AccessPoint(tmp_path)
    for index in range(201, 215):
        add_row(device, index, delay_seconds, load=0)
    for index in range(205, 218):
        if index == restart_index:
            device.time = get_time(index) + delay_seconds - 100
            device.start_agent()
        assert add_row(device, index, delay_seconds, load=0) == [get_time(index)]
        assert add_row(device, index, delay_seconds + 1, load=0) == []


def test_backward_step_to_the_opposite_phase_keeps_the_interval(tmp_path):
    device = AccessPoint(tmp_path, row_count=100)
    device.time -= 96.5 * INTERVAL
    for _ in range(110):
        assert device.add_rows(1) == [pytest.approx(device.time, abs=INTERVAL / 2)]
    assert device.start_agent() == [pytest.approx(device.time, abs=INTERVAL / 2)]


def test_corrupt_state_file_does_not_prevent_a_forecast(tmp_path):
    device = AccessPoint(tmp_path)
    device.storage.files[CURRENT_ROW_FILE_NAME] = b"corrupt"
    assert device.start_agent() == [device.time]


@pytest.mark.xfail(strict=True, reason="rows dated by their end give the same file and clock")
def test_clock_step_while_the_agent_is_stopped_repeats_no_row_that_is_dated_ahead(tmp_path):
    device = AccessPoint(tmp_path)
    for index in (202, 201):
        device.write_sample(get_time(index), 50)
    device.time = get_time(201.5)
    assert device.start_agent() == [get_time(201)]


@pytest.mark.parametrize("phase_seconds", [0, 37, 100, 150])
def test_reboot_after_a_backward_step_to_another_phase_keeps_the_horizon(tmp_path, phase_seconds):
    device = AccessPoint(tmp_path)
    device.empty_file()
    device.start_agent()
    device.time -= 36 * INTERVAL + phase_seconds
    for _ in range(40):
        device.add_rows(1)
    device.host.save_state()
    device.empty_file()
    device.start_agent()
    assert device.add_rows(1) == [device.time]


@pytest.mark.parametrize("day_count", [1, 46, 1_800])
def test_second_row_after_a_reboot_with_a_clock_ahead_is_forecast(tmp_path, day_count):
    device = AccessPoint(tmp_path)
    device.empty_file()
    device.start_agent()
    for index in (201 + 288 * day_count, 202, 203):
        assert add_row(device, index) == [get_time(index)]


def test_averaged_row_has_the_samples_of_only_one_clock(tmp_path):
    events = [("add_partial_row", "poll"), ("add_rows", 1), ("step_clock", -3)]
    run_events(tmp_path, events, is_averaged=True)
