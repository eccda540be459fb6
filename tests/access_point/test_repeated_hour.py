"""Files with local times that lie wholly within the hour which daylight saving time repeats."""

import os

import pytest

from tests.support.access_point import INTERVAL, AccessPoint, parse_time

FIRST_PASS_TIME = parse_time("2026-10-25T00:00:00Z")


def create_device(directory, last_time):
    return AccessPoint(directory, 50, last_time - 50 * INTERVAL, time_zone="Europe/Prague")


def add_row_with_delay(device, delay_seconds):
    """The file's modification time is `delay_seconds` after the timestamp of the row."""
    device.write_row()
    os.utime(device.path, (0, device.time + delay_seconds))
    return device.poll()


@pytest.mark.parametrize("delay_seconds", [0, INTERVAL, -INTERVAL])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("last_index", "end_index"), [(-2, 15), (1, 15), (-2, 3)])
def test_row_after_an_outage_has_the_pass_of_its_modification_time(
    tmp_path, last_index, end_index, is_restarted, delay_seconds
):
    device = create_device(tmp_path, FIRST_PASS_TIME + last_index * INTERVAL)
    device.add_rows(1)
    device.time = FIRST_PASS_TIME + end_index * INTERVAL
    device.empty_file()
    for _ in range(12):
        if is_restarted:
            device.start_agent()
        assert add_row_with_delay(device, delay_seconds) == [device.time]


@pytest.mark.parametrize("delay_seconds", [1_800, 3_600, -3_600])
def test_late_writes_or_a_wrong_clock_misdate_no_row(tmp_path, delay_seconds):
    device = create_device(tmp_path, FIRST_PASS_TIME - 4 * INTERVAL)
    for _ in range(30):
        assert add_row_with_delay(device, delay_seconds) == [device.time]


@pytest.mark.parametrize("row_count", [1, 5])
def test_emptied_file_keeps_its_pass(tmp_path, row_count):
    device = create_device(tmp_path, FIRST_PASS_TIME - 4 * INTERVAL)
    for _ in range(30 // row_count):
        device.empty_file()
        for _ in range(row_count):
            assert device.add_rows(1) == [device.time]


def test_export_of_a_stalled_collector_stays_in_the_first_pass(tmp_path):
    device = create_device(tmp_path, FIRST_PASS_TIME + 3 * INTERVAL)
    device.add_rows(1)
    for index in range(20):
        device.empty_file()
        for time, load in list(device.loads.items())[-2 - index % 2 :]:
            device.write_sample(time, load)
        assert device.poll() == []


def test_late_export_that_repeats_stored_rows_stays_in_the_first_pass(tmp_path):
    device = create_device(tmp_path, FIRST_PASS_TIME + 2 * INTERVAL)
    device.write_row()
    device.empty_file()
    for time, load in list(device.loads.items())[-3:]:
        device.write_sample(time, load)
    assert device.start_agent() == [device.time]
