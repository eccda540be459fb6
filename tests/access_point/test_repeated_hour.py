"""Files with local times that lie wholly within the hour which daylight saving time repeats."""

import pytest

from tests.support.access_point import INTERVAL, AccessPoint, parse_time

FIRST_PASS_TIME = parse_time("2026-10-25T00:00:00Z")


def create_device(directory, last_time):
    return AccessPoint(directory, 50, last_time - 50 * INTERVAL, time_zone="Europe/Prague")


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
