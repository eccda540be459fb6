"""A firmware rewrites its file in place with a revised row, and the agent polls meanwhile."""

import os
from itertools import pairwise

import numpy as np
import pytest

from sparsefed.protocol.faults import DeviceFault
from sparsefed.telemetry.follower import REWRITE_TIMEOUT_SECONDS
from sparsefed.telemetry.measurements import format_timestamp
from tests.access_point.test_reboots import CONFIG, INTERVAL, AccessPoint


def revise_and_add_row(device, lag_row_count):
    """Return the rows of the next version. The revised one is `lag_row_count` before its last."""
    device.write_row()
    device.loads[device.time - lag_row_count * INTERVAL] += 3
    return list(device.loads.items())


def write_rows(device, rows):
    device.empty_file()
    for time, load in rows:
        device.write_sample(time, load)


def get_loads(device):
    return device.host.source.get_telemetry().values[:, 0].tolist()


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("row_count", [40, 600])
@pytest.mark.parametrize("stop_indices", [(-3,), (-1,), (5, -8, -4, -2)])
def test_incomplete_rewrite_repeats_no_forecast(tmp_path, stop_indices, row_count, direction):
    device = AccessPoint(tmp_path, row_count)
    for _ in range(8):
        rows, origins = revise_and_add_row(device, 5)[-row_count:][::direction], []
        for stop_index in (*stop_indices, None):
            write_rows(device, rows[:stop_index])
            origins += device.poll()
            assert not device.host.get_faults() & DeviceFault.WRONG_DATES
        assert origins == [device.time]
        assert get_loads(device) == list(device.loads.values())
    write_rows(device, device.loads.items())
    assert device.get_counts().minute_count == 5 * (9 - CONFIG.horizon_steps)


def test_revision_of_equal_length_is_read_after_an_appended_row(tmp_path):
    device = AccessPoint(tmp_path)
    device.add_rows(1)
    write_rows(device, revise_and_add_row(device, 100))
    assert device.poll() == [device.time]
    assert get_loads(device) == list(device.loads.values())


def test_incomplete_rewrite_forecasts_a_filled_row_once(tmp_path):
    device = AccessPoint(tmp_path)
    device.time = filled_time = device.time + INTERVAL
    device.write_sample(filled_time, "")
    device.loads[filled_time] = 30
    device.add_rows(5)
    write_rows(device, list(device.loads.items())[:-2])
    assert device.poll() == [filled_time]
    write_rows(device, device.loads.items())
    assert device.add_rows(1) == [device.time]


def test_idle_rows_of_a_new_file_with_an_earlier_clock_are_no_rewrite(tmp_path):
    device = AccessPoint(tmp_path, row_count=0)
    times = [device.time + INTERVAL * row for row in range(-99, 1)]
    write_rows(device, [(time, 0) for time in times])
    device.poll()
    device.empty_file()
    for time, load in zip(times[80:90], [9, *[0] * 9], strict=True):
        device.write_sample(time, load)
        assert device.poll() == [time]


@pytest.mark.parametrize("stop_index", [0, 100, -20])
def test_rewrite_that_continues_after_a_restart_repeats_no_forecast(tmp_path, stop_index):
    device = AccessPoint(tmp_path)
    device.host.save_state()
    rows = revise_and_add_row(device, 5)
    write_rows(device, rows[:stop_index])
    device.start_agent()
    write_rows(device, rows)
    assert device.poll() == [device.time]
    assert get_loads(device) == list(device.loads.values())
    device.add_rows(7)
    assert device.get_counts().minute_count == 5 * (9 - CONFIG.horizon_steps)


@pytest.mark.parametrize("row_count", [200, 600])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_rewrite_that_pauses_at_the_revised_row_repeats_no_forecast(
    tmp_path, is_restarted, row_count
):
    device = AccessPoint(tmp_path, row_count)
    for _ in range(2):
        rows = revise_and_add_row(device, 5)
        if is_restarted:
            device.host.save_state()
            write_rows(device, rows[:-6])
            device.start_agent()
        write_rows(device, rows[:-5])
        assert device.poll() == []
        assert not device.host.get_faults() & DeviceFault.WRONG_DATES
        write_rows(device, rows)
        assert device.poll() == [device.time]
        assert get_loads(device) == list(device.loads.values())
        device.uptime += INTERVAL


def test_second_poll_after_a_restart_in_a_rewrite_repeats_no_forecast(tmp_path):
    device = AccessPoint(tmp_path)
    device.host.save_state()
    rows = revise_and_add_row(device, 5)
    write_rows(device, rows[:100])
    assert device.start_agent() == []
    for stop_index in (120, 121, -5, -4):
        write_rows(device, rows[:stop_index])
        assert device.poll() == []
    write_rows(device, rows)
    assert device.poll() == [device.time]
    device.add_rows(7)
    assert device.get_counts().minute_count == 5 * (9 - CONFIG.horizon_steps)


@pytest.mark.parametrize("row_count", [200, 600])
@pytest.mark.parametrize("elapsed_seconds", [10, REWRITE_TIMEOUT_SECONDS])
@pytest.mark.parametrize("first_index", [0, -100])
def test_export_after_a_backward_clock_step_loses_no_forecast(
    tmp_path, first_index, elapsed_seconds, row_count
):
    """The firmware's store is keyed by time, and is exported up to the present."""
    device, origins, expected = AccessPoint(tmp_path, row_count), [], []
    device.time -= 12 * INTERVAL
    for _ in range(15):
        device.write_row()
        rows = [row for row in device.loads.items() if row[0] <= device.time]
        write_rows(device, rows[first_index:])
        expected.append(device.time)
        origins += device.poll()
        device.uptime += elapsed_seconds
        origins += device.poll()
        assert origins == expected or elapsed_seconds < REWRITE_TIMEOUT_SECONDS
    assert origins == expected


@pytest.mark.parametrize("has_timed_out", [False, True])
def test_file_that_lost_its_end_in_a_power_loss_is_followed(tmp_path, has_timed_out):
    device = AccessPoint(tmp_path)
    write_rows(device, list(device.loads.items())[:-3])
    device.start_agent()
    if has_timed_out:
        device.uptime += REWRITE_TIMEOUT_SECONDS
        assert device.poll() == [device.time - 3 * INTERVAL]
    assert device.add_rows(1) == [device.time]
    assert get_loads(device) == list(device.loads.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a clock step gives the same file")
def test_rewrite_that_stalls_at_the_revised_row_repeats_no_forecast(tmp_path):
    device = AccessPoint(tmp_path)
    write_rows(device, revise_and_add_row(device, 5)[:-5])
    device.poll()
    device.uptime += REWRITE_TIMEOUT_SECONDS
    assert device.poll() == []


@pytest.mark.parametrize("is_old_file", [False, True])
def test_start_with_a_truncated_file_is_not_stale(tmp_path, is_old_file):
    device = AccessPoint(tmp_path)
    write_rows(device, list(device.loads.items())[:-2])
    if is_old_file:
        os.utime(device.path, (0, device.path.stat().st_mtime - 2 * REWRITE_TIMEOUT_SECONDS))
    assert device.start_agent() == [device.time - 2 * INTERVAL] * is_old_file
    assert device.host.has_training_data() == is_old_file
    assert not device.host.get_faults()


def create_killed_device(directory):
    """Return a device whose `history` lacks the last 11 forecast rows, and one later row."""
    device = AccessPoint(directory)
    device.add_rows(11)
    device.host._surge_counter.save_counts()
    device.write_row()
    return device


def append_rows(device, rows):
    with device.path.open("a") as file:
        for time, load in rows:
            print(format_timestamp(time)[:-1].replace("T", " "), load, sep=",", file=file)


@pytest.mark.parametrize(
    ("direction", "stop_indices"), [(1, [0]), (1, [100]), (-1, [0]), (-1, [5]), (-1, [5, 7, 9])]
)
def test_export_after_a_kill_repeats_no_forecast(tmp_path, direction, stop_indices):
    device = create_killed_device(tmp_path)
    rows = list(device.loads.items())[::direction]
    write_rows(device, rows[: stop_indices[0]])
    origins = device.start_agent()
    for stop_index in (*stop_indices[1:], None):
        write_rows(device, rows[:stop_index])
        origins += device.poll()
    assert origins == [device.time]
    write_rows(device, device.loads.items())
    assert device.get_counts().minute_count == 5 * (13 - CONFIG.horizon_steps)


def test_first_export_forecasts_each_row_that_was_measured_after_the_start(tmp_path):
    device = create_killed_device(tmp_path)
    device.empty_file()
    device.start_agent()
    for _ in range(3):
        device.write_row()
    device.uptime += 2.5 * INTERVAL
    write_rows(device, device.loads.items())
    assert device.poll() == list(device.loads)[-3:]


def restart_within_unsaved_rows(device):
    """Return the origins of a start that reads a rewrite without its last 8 rows."""
    rows = list(device.loads.items())
    write_rows(device, rows[:-8])
    origins = device.start_agent()
    append_rows(device, rows[-8:])
    return origins + device.poll()


def test_rewrite_that_pauses_within_unsaved_rows_counts_no_row_twice(tmp_path):
    restart_within_unsaved_rows(device := create_killed_device(tmp_path))
    assert device.get_counts().minute_count == 5 * (13 - CONFIG.horizon_steps)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no state file has the last origin")
def test_rewrite_that_pauses_within_unsaved_rows_repeats_no_forecast(tmp_path):
    device = create_killed_device(tmp_path)
    assert restart_within_unsaved_rows(device) == [device.time]


def create_device_with_long_file(directory, day_count):
    """Return a device that has read `day_count` days, and the rows of the file's next version."""
    device, row_count = AccessPoint(directory, row_count=0), 288 * day_count
    loads = np.random.default_rng(0).integers(20, 40, row_count).tolist()
    times = range(device.time - (row_count - 1) * INTERVAL, device.time + 1, INTERVAL)
    device.loads = dict(zip(times, loads, strict=True))
    append_rows(device, device.loads.items())
    device.start_agent()
    device.add_rows(5)
    device.write_row()
    return device, list(device.loads.items())


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("day_count", "stop_days"),
    [(60, [1]), (60, [18]), (60, [30]), (60, [10, 26, 32, 50]), (90, [45]), (180, [70, 140, 170])],
)
def test_rewrite_that_pauses_before_the_kept_rows_repeats_no_forecast(
    tmp_path, day_count, stop_days, is_restarted
):
    device, rows = create_device_with_long_file(tmp_path, day_count)
    device.empty_file()
    for start_day, stop_day in pairwise([0, *stop_days]):
        append_rows(device, rows[288 * start_day : 288 * stop_day])
        assert (device.start_agent() if is_restarted and not start_day else device.poll()) == []
        assert not device.host.get_faults() & DeviceFault.WRONG_DATES
    append_rows(device, rows[288 * stop_days[-1] :])
    assert device.poll() == [device.time]
    assert not device.host.get_faults() & DeviceFault.WRONG_DATES
    assert get_loads(device) == list(device.loads.values())[-28 * 288 - 1 :]


@pytest.mark.parametrize(("row_count", "delay_seconds"), [(12, 0), (13, REWRITE_TIMEOUT_SECONDS)])
def test_new_file_after_a_step_before_the_kept_rows_loses_no_forecast(
    tmp_path, row_count, delay_seconds
):
    device = AccessPoint(tmp_path)
    device.empty_file()
    device.time -= 40 * 288 * INTERVAL
    origins = device.add_rows(row_count)
    device.uptime += delay_seconds
    assert origins + device.poll() == list(device.loads)[-row_count:]
    assert device.add_rows(1) == [device.time]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a clock step gives the same file")
def test_rewrite_that_stalls_before_the_kept_rows_repeats_no_forecast(tmp_path):
    device, rows = create_device_with_long_file(tmp_path, 60)
    write_rows(device, rows[:50])
    origins = device.poll()
    device.uptime += REWRITE_TIMEOUT_SECONDS
    assert origins + device.poll() == []
