import errno
from dataclasses import replace

import numpy as np
import pytest

from sparsefed.device.state.state_files import write_state
from sparsefed.device.state.storage import DirectoryStorage, MemoryStorage
from sparsefed.samples import journal
from sparsefed.samples.row_log import (
    HISTORY_FILE_NAME,
    RowLog,
    _HistoryRecord,
    get_history_capacity,
)
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.read_options import ReadOptions
from tests.support.row_logs import store_telemetry

TELEMETRY = generate_telemetry(0, 0, 0, day_count=42, columns=("downlink_mbps", "client_count"))
COLUMNS, INTERVAL = TELEMETRY.columns, TELEMETRY.interval_seconds


class CountingStorage(MemoryStorage):
    """Its operation `failing_operation` fails; an append does so after half of its data."""

    write_count = written_bytes = 0
    failing_operation = None

    def open(self, name):
        self._check_operation("open")
        return super().open(name)

    def replace(self, name, chunks):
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


def load_values(storage, stop, columns=COLUMNS):
    log = RowLog(storage, columns)
    return log.create_telemetry(TELEMETRY.timestamps[stop - 1], INTERVAL, 0).values


@pytest.fixture
def storage():
    store_telemetry(RowLog(storage := CountingStorage(), COLUMNS), select_rows(0, 100))
    return storage


def test_log_is_bounded_and_written_once_an_hour(storage):
    log = RowLog(storage, COLUMNS)
    for start in range(100, TELEMETRY.row_count, 6):
        store_telemetry(log, select_rows(start, start + 6), is_final=False)
        log.pending_count = 0  # A row expires only after its forecast.
    assert storage.write_count <= 42 * 24
    assert storage.written_bytes <= 42 * 10_000
    assert len(storage.files[HISTORY_FILE_NAME]) < 170_000
    expected = TELEMETRY.values[-get_history_capacity(INTERVAL) : -12]
    np.testing.assert_array_equal(load_values(storage, TELEMETRY.row_count)[:-12], expected)


@pytest.mark.parametrize("operation", ["open", "append"])
def test_storage_error_loses_no_rows(storage, operation):
    storage.failing_operation = operation
    store_telemetry(log := RowLog(storage, COLUMNS), select_rows(100, 120))
    storage.failing_operation = None
    store_telemetry(log, select_rows(120, 140))
    np.testing.assert_array_equal(load_values(storage, 140), TELEMETRY.values[:140])


def test_power_loss_during_an_append_keeps_earlier_and_later_rows(storage):
    storage.files[HISTORY_FILE_NAME] += b"\xc0\0\0\0torn"
    store_telemetry(RowLog(storage, COLUMNS), select_rows(100, 120))
    np.testing.assert_array_equal(load_values(storage, 120), TELEMETRY.values[:120])


@pytest.mark.parametrize("start_time", [0.0, TELEMETRY.timestamps[200], 4e9])
def test_misdated_rows_do_not_displace_the_history(storage, start_time):
    store_telemetry(RowLog(storage, COLUMNS), replace(select_rows(0, 50), start_time=start_time))
    np.testing.assert_array_equal(load_values(storage, 100), TELEMETRY.values[:100])


def test_columns_of_a_replaced_model_return_with_it(storage):
    other_columns = (COLUMNS[1], "retries")
    rows = select_rows(100, 130)
    rows = replace(rows, columns=other_columns, values=rows.values[:, ::-1])
    store_telemetry(RowLog(storage, other_columns), rows)
    np.testing.assert_array_equal(
        load_values(storage, 130, other_columns)[:, 0], TELEMETRY.values[:130, 1]
    )
    expected = TELEMETRY.values[:130].copy()
    expected[100:, 0] = np.nan
    np.testing.assert_array_equal(load_values(storage, 130), expected)


def test_merged_rows_fill_a_new_column_and_revise_no_value():
    storage, rows = MemoryStorage(), select_rows(2_000, 8_010)
    store_telemetry(RowLog(storage, COLUMNS[:1]), select_rows(0, 8_000).select_columns(COLUMNS[:1]))
    log, values = RowLog(storage, COLUMNS), rows.values.copy()
    values[:-10, 0] += 1
    log.merge_rows(rows.timestamps - 60, values, INTERVAL)
    log.commit(INTERVAL, is_final=True)
    expected = TELEMETRY.values[:8_010].copy()
    expected[:2_000, 1] = np.nan
    np.testing.assert_array_equal(load_values(storage, 8_010), expected)
    assert (log.pending_count, len(log.list_times())) == (10, 8_010)


def test_counter_of_a_file_without_its_interval_follows_a_new_one():
    rows = np.zeros(100, [("time", "<f8"), ("value", "<f4")])
    rows["time"], rows["value"], storage = 60 * np.arange(100), 60, MemoryStorage()
    write_state(storage, HISTORY_FILE_NAME, _HistoryRecord(("load",)), [rows.tobytes()])
    log = RowLog(storage, ("load",), ReadOptions(counter_columns=("load",)))
    assert set(log.create_telemetry(rows["time"][-1], 300, 0).values[:, 0]) == {300}


@pytest.fixture
def killed_storage(tmp_path, tmp_path_factory, monkeypatch):
    """Its flash has 100 rows, and its journal 5 more."""
    monkeypatch.setattr(journal, "JOURNAL_PARENT_DIRECTORY", tmp_path_factory.mktemp("memory"))
    log = RowLog(storage := DirectoryStorage(tmp_path / "state"), COLUMNS)
    store_telemetry(log, select_rows(0, 100), is_final=False)
    content = (storage.directory / HISTORY_FILE_NAME).read_bytes()
    store_telemetry(log, select_rows(100, 105), is_final=False)
    assert (storage.directory / HISTORY_FILE_NAME).read_bytes() == content
    return storage


def test_kill_loses_no_row_and_a_shutdown_leaves_no_journal(killed_storage):
    RowLog(killed_storage, COLUMNS).commit(INTERVAL, is_final=True)
    assert not list(journal.JOURNAL_PARENT_DIRECTORY.iterdir())
    np.testing.assert_array_equal(load_values(killed_storage, 105), TELEMETRY.values[:105])


def test_journal_is_deleted_with_the_history(killed_storage):
    killed_storage.delete(HISTORY_FILE_NAME)
    assert len(RowLog(killed_storage, COLUMNS).list_times()) == 0
    assert not list(journal.JOURNAL_PARENT_DIRECTORY.iterdir())


def test_link_instead_of_the_journal_directory_gets_no_rows(killed_storage, tmp_path, caplog):
    [directory] = journal.JOURNAL_PARENT_DIRECTORY.iterdir()
    directory.rename(target := tmp_path / "target")
    directory.symlink_to(target)
    content, log = (target / "journal").read_bytes(), RowLog(killed_storage, COLUMNS)
    assert len(log.list_times()) == 100
    store_telemetry(log, select_rows(100, 102), is_final=False)
    assert (target / "journal").read_bytes() == content
    assert "a kill can lose up to an hour of rows" in caplog.text
