import errno
from dataclasses import replace

import numpy as np
import pytest

from sparsefed.access_point.history import (
    HISTORY_FILE_NAME,
    SAVE_INTERVAL_SECONDS,
    TelemetryHistory,
)
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.simulation.scenario.traffic import generate_telemetry

TELEMETRY = generate_telemetry(0, 0, 0, day_count=42)
CAPACITY = 28 * 288 + 1


class CountingStorage(MemoryStorage):
    """Its operation `failing_operation` fails; an append does so after half of its data."""

    write_count = written_bytes = 0
    failing_operation = None

    def open(self, name):
        self._check_operation("open")
        return super().open(name)

    def replace(self, name, chunks):
        self._check_operation("replace")
        super().replace(name, chunks)
        self._count_write(self.files[name])

    def append(self, name, data):
        super().append(name, data[: len(data) // 2])
        self._check_operation("append")
        super().append(name, data[len(data) // 2 :])
        self._count_write(data)

    def _count_write(self, data):
        self.write_count += 1
        self.written_bytes += len(data)

    def _check_operation(self, operation):
        if operation == self.failing_operation:
            raise OSError(errno.EIO, "injected error")


def select_rows(start, stop):
    values = TELEMETRY.values[start:stop]
    return replace(TELEMETRY, start_time=TELEMETRY.timestamps[start], values=values)


def restore_values(storage, stop):
    """Return the values of a rebooted agent whose file has the two rows before `stop`."""
    history = TelemetryHistory(storage, TELEMETRY.columns)
    return history.add_stored_rows(select_rows(stop - 2, stop)).values


@pytest.fixture
def storage():
    storage = CountingStorage()
    TelemetryHistory(storage, TELEMETRY.columns).save_rows(select_rows(0, 100), 0)
    return storage


def test_history_is_bounded_and_written_once_an_hour(storage):
    history = TelemetryHistory(storage, TELEMETRY.columns)
    for stop in range(102, TELEMETRY.row_count + 1, 6):
        history.save_rows(select_rows(stop - 50, stop), SAVE_INTERVAL_SECONDS)
    assert storage.write_count <= 42 * 24
    assert storage.written_bytes <= 42 * 10_000
    assert len(storage.files[HISTORY_FILE_NAME]) < 170_000
    values = restore_values(storage, TELEMETRY.row_count)
    np.testing.assert_array_equal(values[:-12], TELEMETRY.values[-CAPACITY:-12])


@pytest.mark.parametrize("operation", ["open", "append"])
def test_storage_error_loses_no_rows(storage, operation):
    history, storage.failing_operation = TelemetryHistory(storage, TELEMETRY.columns), operation
    history.save_rows(select_rows(100, 120), 0)
    storage.failing_operation = None
    history.save_rows(select_rows(100, 140), 0)
    np.testing.assert_array_equal(restore_values(storage, 142), TELEMETRY.values[:142])


def test_power_loss_during_an_append_keeps_earlier_and_later_rows(storage):
    storage.files[HISTORY_FILE_NAME] += b"\xc0\0\0\0torn"
    TelemetryHistory(storage, TELEMETRY.columns).save_rows(select_rows(100, 120), 0)
    np.testing.assert_array_equal(restore_values(storage, 122), TELEMETRY.values[:122])


@pytest.mark.parametrize("start_time", [0.0, TELEMETRY.timestamps[200], 4e9])
def test_misdated_rows_do_not_displace_the_history(storage, start_time):
    misdated_rows = replace(select_rows(0, 50), start_time=start_time)
    TelemetryHistory(storage, TELEMETRY.columns).save_rows(misdated_rows, 0)
    np.testing.assert_array_equal(restore_values(storage, 102), TELEMETRY.values[:102])


def test_model_with_other_columns_keeps_the_common_ones(storage):
    columns = (TELEMETRY.columns[1], "uplink_mbps")
    rows = replace(select_rows(100, 102), columns=columns)
    values = TelemetryHistory(storage, columns).add_stored_rows(rows).values
    assert np.isnan(values[:100, 1]).all()
    np.testing.assert_array_equal(values[:100, 0], TELEMETRY.values[:100, 1])


@pytest.mark.parametrize("first_target_row", [0, 60, 100])
def test_model_with_a_new_target_keeps_a_shared_feature(storage, first_target_row):
    columns = ("uplink_mbps", TELEMETRY.columns[0])
    expected = TELEMETRY.values[first_target_row:102, [1, 0]]
    rows = replace(select_rows(first_target_row, 102), columns=columns, values=expected.copy())
    rows.values[:-2, 1] = np.nan
    history = TelemetryHistory(storage, columns)
    np.testing.assert_array_equal(history.add_stored_rows(rows).values, expected)
    history.save_rows(rows, 0)
    np.testing.assert_array_equal(restore_values(storage, 102), TELEMETRY.values[:102])


@pytest.mark.parametrize("gap_seconds", [600, 7_200, 108_000])
@pytest.mark.parametrize("minimum_seconds", [0, SAVE_INTERVAL_SECONDS])
def test_gap_between_the_first_two_rows_deletes_nothing(gap_seconds, minimum_seconds):
    storage = MemoryStorage()
    TelemetryHistory(storage, TELEMETRY.columns).save_rows(select_rows(0, 8_000), 0)
    first_rows = replace(select_rows(8_010, 8_012), interval_seconds=gap_seconds)
    TelemetryHistory(storage, TELEMETRY.columns).save_rows(first_rows, minimum_seconds)
    np.testing.assert_array_equal(restore_values(storage, 8_002), TELEMETRY.values[:8_002])


def test_columns_of_a_replaced_model_return_with_it(storage):
    other_columns = (TELEMETRY.columns[1], "retries")
    other_rows = replace(select_rows(90, 130), columns=other_columns)
    other_rows = replace(other_rows, values=other_rows.values[:, [1, 0]])
    TelemetryHistory(storage, other_columns).save_rows(other_rows, 0)
    expected = TELEMETRY.values[:132].copy()
    expected[100:130, 0] = np.nan
    np.testing.assert_array_equal(restore_values(storage, 132), expected)


def test_rows_that_are_half_an_interval_off_stay_consecutive(storage):
    rows = replace(select_rows(101, 103), start_time=TELEMETRY.timestamps[101] + 150)
    values = TelemetryHistory(storage, TELEMETRY.columns).add_stored_rows(rows).values
    np.testing.assert_array_equal(values[:100], TELEMETRY.values[:100])


def test_rows_of_a_longer_interval_are_written_once():
    storage = CountingStorage()
    history = TelemetryHistory(storage, TELEMETRY.columns)
    minute_rows = replace(select_rows(0, 12_000), interval_seconds=60)
    history.save_rows(minute_rows, 0)
    averaged_rows = replace(select_rows(1, 4_001), start_time=minute_rows.start_time)
    averaged_rows = replace(averaged_rows, interval_seconds=180)
    for _ in range(5):
        history.save_rows(averaged_rows, SAVE_INTERVAL_SECONDS)
    assert storage.write_count == 2


def test_new_column_on_a_shifted_grid_displaces_no_older_rows():
    storage = MemoryStorage()
    target_rows = select_rows(0, 8_000).select_columns(TELEMETRY.columns[:1])
    TelemetryHistory(storage, target_rows.columns).save_rows(target_rows, 0)
    file_rows = replace(select_rows(2_000, 8_000), start_time=TELEMETRY.timestamps[2_000] + 60)
    TelemetryHistory(storage, TELEMETRY.columns).save_rows(file_rows, 0)
    expected = TELEMETRY.values[:8_002].copy()
    expected[:2_000, 1:] = np.nan
    np.testing.assert_array_equal(restore_values(storage, 8_002), expected)
