"""Files with local times that lie wholly within the hour which daylight saving time repeats."""

import os

import pytest

from tests.access_point.test_reboots import INTERVAL, AccessPoint, parse_time

FIRST_PASS_TIME = parse_time("2026-10-25T00:00:00Z")


class TimedAccessPoint(AccessPoint):
    """Its file's modification time is `delay_seconds` after the timestamp of the newest row."""

    def __init__(self, directory, last_time, delay_seconds):
        self.delay_seconds = delay_seconds
        super().__init__(directory, 50, last_time - 50 * INTERVAL, time_zone="Europe/Prague")

    def write_sample(self, time, load):
        super().write_sample(time, load)
        os.utime(self.path, (0, self.time + self.delay_seconds))


@pytest.mark.parametrize("delay_seconds", [0, INTERVAL, -INTERVAL, 3_600, -3_600])
def test_revised_row_keeps_its_pass(tmp_path, delay_seconds):
    device = TimedAccessPoint(tmp_path, FIRST_PASS_TIME - 3 * INTERVAL, delay_seconds)
    for _ in range(30):
        device.empty_file()
        assert device.add_rows(1) == [device.time]
        device.empty_file()
        device.write_sample(device.time, device.loads[device.time] + 5)
        assert device.poll() == [device.time]


@pytest.mark.parametrize("delay_seconds", [0, INTERVAL, -INTERVAL])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("last_index", [-2, 1])
def test_outage_ends_in_the_second_pass(tmp_path, last_index, is_restarted, delay_seconds):
    device = TimedAccessPoint(tmp_path, FIRST_PASS_TIME + last_index * INTERVAL, delay_seconds)
    device.add_rows(1)
    device.time = FIRST_PASS_TIME + 15 * INTERVAL
    device.empty_file()
    for _ in range(12):
        if is_restarted:
            device.start_agent()
        assert device.add_rows(1) == [device.time]


@pytest.mark.parametrize("delay_seconds", [0, 1_800, 3_600, -3_600, 7_200, 86_400])
@pytest.mark.parametrize("row_count", [1, 5])
def test_late_writes_or_a_wrong_clock_misdate_no_rotated_file(tmp_path, row_count, delay_seconds):
    device = TimedAccessPoint(tmp_path, FIRST_PASS_TIME - 4 * INTERVAL, delay_seconds)
    for _ in range(30 // row_count):
        device.empty_file()
        for _ in range(row_count):
            assert device.add_rows(1) == [device.time]


def test_export_of_a_stalled_collector_stays_in_the_first_pass(tmp_path):
    device = TimedAccessPoint(tmp_path, FIRST_PASS_TIME + 3 * INTERVAL, 0)
    device.add_rows(1)
    for index in range(20):
        device.time += INTERVAL
        device.empty_file()
        for time, load in list(device.loads.items())[-2 - index % 2 :]:
            device.write_sample(time, load)
        assert device.poll() == []


def test_late_export_that_repeats_stored_rows_stays_in_the_first_pass(tmp_path):
    device = TimedAccessPoint(tmp_path, FIRST_PASS_TIME + 2 * INTERVAL, 3_600)
    device.write_row()
    device.empty_file()
    for time, load in list(device.loads.items())[-3:]:
        device.write_sample(time, load)
    assert device.start_agent() == [device.time]
