"""An operator corrects a read option, and a reboot empties the telemetry file."""

from dataclasses import replace

import numpy as np
import pytest

from sparsefed.device.state.storage import MemoryStorage
from sparsefed.samples.row_log import RowLog
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import ReadOptions
from tests.support.access_point import INTERVAL, START_TIME, AccessPoint
from tests.support.row_logs import load_telemetry, store_telemetry


def restart_with_rows(device, options, loads):
    """Return the target that the agent has after a reboot and the rows `loads`."""
    device.host.save_state()
    device.empty_file()
    device.options = options
    device.start_agent()
    for load in loads:
        device.time += INTERVAL
        device.write_sample(device.time, load)
    device.poll()
    values = device.host.source.get_telemetry().values[:, 0]
    return values[~np.isnan(values)]


def test_stored_totals_are_no_increases_of_a_declared_counter(tmp_path):
    device, totals = AccessPoint(tmp_path, row_count=0), 100 * np.arange(1, 101)
    restart_with_rows(device, ReadOptions(), totals)
    options = ReadOptions(counter_columns=("Load",))
    assert restart_with_rows(device, options, totals[:21]).tolist() == [100] * 20
    assert restart_with_rows(device, options, totals[:21]).tolist() == [100] * 40


@pytest.mark.parametrize(
    "options",
    [ReadOptions(time_zone="Asia/Tokyo"), ReadOptions(decimal_separator=".")],
    ids=["time_zone", "decimal_separator"],
)
def test_rows_return_with_the_options_that_they_were_read_with(tmp_path, options):
    device, loads = AccessPoint(tmp_path, row_count=0), 10 + np.arange(90) % 7
    restart_with_rows(device, ReadOptions(), loads[:30])
    np.testing.assert_array_equal(restart_with_rows(device, options, loads[30:60]), loads[30:60])
    expected = np.delete(loads, slice(30, 60))
    np.testing.assert_array_equal(restart_with_rows(device, ReadOptions(), loads[60:]), expected)
    np.testing.assert_array_equal(restart_with_rows(device, options, [9]), [*loads[30:60], 9])


def test_options_that_change_no_value_keep_the_rows(tmp_path):
    device, loads = AccessPoint(tmp_path, row_count=0), 10 + np.arange(60) % 7
    restart_with_rows(device, ReadOptions(), loads[:30])
    options = ReadOptions(interval_seconds=INTERVAL, gauge_columns=("load",))
    np.testing.assert_array_equal(restart_with_rows(device, options, loads[30:]), loads)


@pytest.mark.parametrize(
    "options",
    [ReadOptions(decimal_separator="."), ReadOptions(counter_columns=("load",))],
    ids=["all columns", "only the target"],
)
def test_unused_rows_are_no_gap_before_the_file(options):
    storage, columns = MemoryStorage(), ("load", "clients")
    rows = Telemetry(START_TIME, INTERVAL, columns, np.ones((100, 2), np.float32))
    store_telemetry(RowLog(storage, columns), rows)
    store_telemetry(
        RowLog(storage, columns, options), replace(rows, start_time=rows.end_time + INTERVAL)
    )
    assert load_telemetry(storage, columns, options).row_count == 100
