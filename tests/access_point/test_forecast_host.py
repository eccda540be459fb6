import errno
import io
import json
import os
import time
from types import SimpleNamespace

import numpy as np
import pytest

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.width.control import WidthControl
from sparsefed.access_point.width.decision import Width, WidthPolicy
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.model.weights import compute_shell_checksum
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.faults import DeviceFault
from sparsefed.protocol.messages import Part
from sparsefed.samples.json_lines import SampleFile
from sparsefed.telemetry.measurements import format_timestamp
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.units import SECONDS_PER_DAY

CREDENTIAL = Credential("device", 0, 128, b"", (), "", 0, 100_000)
MANIFEST = create_manifest(ForecasterConfig(15_000, "Load (Mbps)", ("LOAD_MBPS", "total_clients")))
HEADER = "timestamp,Load (Mbps),total_clients\n"
INTERVAL_SECONDS = 300


class FailingFile(io.BytesIO):
    error_number = None

    def write(self, data):
        if self.error_number is not None:
            raise OSError(self.error_number, os.strerror(self.error_number))
        return super().write(data)


class Firmware:
    """Writes a row every 5 minutes of a simulated clock. Its dates are off by `date_offset`."""

    def __init__(self, directory, row_count=100, date_offset=0):
        self.time, self.date_offset = 1_800_000_000, date_offset
        self.output, self.storage = FailingFile(), MemoryStorage()
        self.path, self.forecast_path = directory / "telemetry.csv", directory / "forecast.json"
        self._text_output = io.TextIOWrapper(io.BufferedWriter(self.output))
        self._generator = np.random.default_rng(0)
        self.path.write_text(HEADER)
        for _ in range(row_count):
            self.write_row()
        self.start_agent()

    def start_agent(self):
        class SimulatedClockHost(ForecastHost):
            get_uptime = get_wall_time = lambda _: self.time

        self.agent = agent = Agent(CREDENTIAL, MANIFEST, self.storage)
        self.host = SimulatedClockHost(
            agent, self.path, ReadOptions(), self._text_output, forecast_path=self.forecast_path
        )
        self.host.poll()

    def write_row(self, *cells):
        self.time += INTERVAL_SECONDS
        cells = cells or self._generator.integers(10, 30, 2)
        with self.path.open("a") as file:
            print(format_timestamp(self.time + self.date_offset), *cells, sep=",", file=file)

    def add_rows(self, row_count, *cells):
        for _ in range(row_count):
            self.write_row(*cells)
            self.host.poll()

    def list_lines(self):
        return [json.loads(line) for line in self.output.getvalue().splitlines()]

    def get_current_forecast(self):
        line = self.list_lines()[-1]
        assert line["origin_timestamp"] == format_timestamp(self.time + self.date_offset)
        return line["forecast"]

    def get_report(self):
        return self.host.has_training_data(), self.host.get_faults()


@pytest.fixture
def firmware(tmp_path):
    firmware = Firmware(tmp_path)
    assert firmware.get_report() == (True, 0)
    return firmware


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EPIPE])
def test_output_error_is_reported_once_and_the_forecast_file_continues(
    firmware, caplog, error_number
):
    firmware.output.error_number = error_number
    firmware.add_rows(2)
    newest_line = json.loads(firmware.forecast_path.read_text())
    firmware.output.error_number = None
    firmware.add_rows(1)
    assert (len(firmware.list_lines()), firmware.list_lines()[2]) == (4, newest_line)
    assert caplog.text.count(os.strerror(error_number)) == 1
    assert firmware.get_report() == (True, DeviceFault.OUTPUT)


def test_forecast_file_is_written_as_soon_as_that_is_possible_again(firmware):
    firmware.forecast_path.unlink()
    firmware.forecast_path.mkdir()
    firmware.add_rows(1)
    firmware.forecast_path.rmdir()
    firmware.time += 1
    firmware.host.poll()
    assert json.loads(firmware.forecast_path.read_text()) == firmware.list_lines()[1]


def test_rows_are_forecast_after_a_read_error(firmware, monkeypatch):
    def fail_read(*_):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", fail_read)
        firmware.add_rows(1)
    firmware.add_rows(1)
    expected = [format_timestamp(firmware.time - count * INTERVAL_SECONDS) for count in (2, 1, 0)]
    assert [line["origin_timestamp"] for line in firmware.list_lines()] == expected
    assert firmware.get_report() == (True, DeviceFault.INVALID_FILE)


def test_rising_gauge_does_not_end_the_forecasts(tmp_path):
    firmware = Firmware(tmp_path, row_count=2)
    for client_count in range(100, 160):
        firmware.add_rows(1, 15 + client_count % 7, client_count)
        assert 5 < firmware.get_current_forecast() < 60


@pytest.mark.parametrize(
    ("header", "cells"), [("timestamp,Load (Mbps)\n", [20]), ("\0" * 36 + "\n", [20, 20])]
)
def test_new_file_with_a_bad_header_is_reported_and_still_forecast(firmware, header, cells):
    firmware.path.unlink()
    firmware.path.write_text(header)
    firmware.add_rows(3, *cells)
    assert 5 < firmware.get_current_forecast() < 60
    assert firmware.host.get_faults() == DeviceFault.INVALID_FILE


@pytest.mark.parametrize("value", [2**32, 2**64 - 1, -(2**31)])
def test_spike_changes_no_forecast_and_is_reported_for_a_day(tmp_path, caplog, value):
    firmware = Firmware(tmp_path, row_count=600)
    firmware.add_rows(1, value, 20)
    assert 5 < firmware.get_current_forecast() < 60
    firmware.add_rows(20)
    for _ in range(266):
        firmware.write_row()
    firmware.add_rows(1)
    assert firmware.get_report() == (True, DeviceFault.SPIKE)
    firmware.add_rows(1)
    assert firmware.get_report() == (True, 0)
    assert all(5 < line["forecast"] < 60 for line in firmware.list_lines())
    assert caplog.text.count(f"fault spike: {firmware.path}: column 'load_mbps'") == 1


def test_row_that_is_dated_a_day_ahead_does_not_end_the_forecasts(firmware):
    firmware.date_offset = SECONDS_PER_DAY
    firmware.add_rows(1)
    firmware.date_offset = 0
    for _ in range(3):
        firmware.add_rows(1)
        assert 5 < firmware.get_current_forecast() < 60
    assert firmware.host.has_training_data()
    assert firmware.host.get_faults() & DeviceFault.WRONG_DATES


@pytest.mark.parametrize("date_offset", [-1_800_000_000, 3 * SECONDS_PER_DAY])
def test_misdated_rows_are_forecast_but_not_trained_on(firmware, date_offset):
    firmware.host.record_coordinator_time(firmware.time)
    firmware.date_offset = date_offset
    firmware.add_rows(60)
    assert 5 < firmware.get_current_forecast() < 60
    assert not firmware.host.has_training_data()
    assert firmware.host.get_faults() & DeviceFault.WRONG_DATES
    firmware.date_offset = 0
    firmware.add_rows(4)
    assert firmware.host.has_training_data()
    assert firmware.host.source.get_telemetry().row_count == 164


def test_file_that_ended_years_ago_is_reported_at_once_and_stops_training(tmp_path, caplog):
    firmware = Firmware(tmp_path, date_offset=-730 * SECONDS_PER_DAY)
    assert firmware.host.get_faults() == DeviceFault.STALE
    assert "fault stale" in caplog.text
    firmware.time += 1801
    assert not firmware.host.has_training_data()


@pytest.mark.parametrize("has_rows", [False, True])
def test_training_stops_while_no_target_arrives(firmware, has_rows):
    if has_rows:
        firmware.add_rows(7, "", 20)
    else:
        firmware.time += 7 * INTERVAL_SECONDS
        firmware.host.poll()
    assert firmware.get_report() == (False, DeviceFault.STALE)
    firmware.add_rows(1)
    assert firmware.get_report() == (True, 0)


def test_training_stops_while_the_target_is_stuck(tmp_path):
    firmware = Firmware(tmp_path, row_count=900)
    firmware.add_rows(40, 42, 20)
    assert firmware.get_report() == (False, DeviceFault.STUCK)
    firmware.add_rows(1)
    assert firmware.get_report() == (True, DeviceFault.STUCK)


def test_reboot_that_erases_the_file_loses_less_than_an_hour_of_rows(firmware):
    firmware.add_rows(30)
    expected = firmware.host.source.get_telemetry()
    firmware.path.unlink()
    firmware.start_agent()
    firmware.path.write_text(HEADER)
    firmware.add_rows(2)
    telemetry = firmware.host.source.get_telemetry()
    assert (telemetry.start_time, telemetry.end_time) == (expected.start_time, firmware.time)
    np.testing.assert_array_equal(telemetry.values[:119], expected.values[:119])
    assert firmware.get_report() == (True, 0)


def test_smallest_tier_fits_to_its_newest_rows_only(tmp_path):
    firmware = Firmware(tmp_path, row_count=8_200)
    assert firmware.host.source.get_telemetry().row_count == 8_064
    assert 5 < firmware.get_current_forecast() < 60


def test_first_version_is_fitted_by_the_poll_before_its_training(tmp_path):
    firmware = Firmware(tmp_path)
    model = firmware.agent.head
    model.receive_part(Part(0, 0, 1, 0, 0, 0, compute_shell_checksum(model.get_lattice())), b"")
    firmware.host.poll()  # No time has passed since the last one.
    line = firmware.list_lines()[-1]
    assert (line["model_version"], line["source"]) == (1, "model")


def test_busy_device_refits_its_guard(tmp_path):
    firmware = Firmware(tmp_path, row_count=10)
    firmware.host.is_busy = lambda: True
    for row, noise in enumerate(np.random.default_rng(0).uniform(0.95, 1.05, 90)):
        firmware.add_rows(1, (30 if row % 6 < 3 else 15) * noise, 20 + row % 5)
        firmware.host.sleep(0.001)
    assert firmware.list_lines()[-1]["source"] == "regression"


@pytest.fixture
def large_slice_firmware(tmp_path, monkeypatch):
    """Its calibration is due, because a forecast does not wait for that of a large slice."""
    monkeypatch.setattr("sparsefed.access_point.guarded_predictor.IMMEDIATE_WEIGHT_COUNT", 0)
    firmware = Firmware(tmp_path)
    model = firmware.agent.head
    model.receive_part(Part(0, 0, 1, 0, 0, 0, compute_shell_checksum(model.get_lattice())), b"")
    firmware.host.write_forecasts()
    return firmware


def test_nothing_is_refitted_while_training_is_paused(large_slice_firmware):
    firmware = large_slice_firmware
    firmware.host.is_busy = lambda: True
    firmware.agent.head.training_slice = np.zeros(MANIFEST.shell_bounds[1], np.float32), 1
    firmware.host.sleep(0.2)
    assert firmware.host.stream.update_calibration(is_busy=True)


def test_interrupted_calibration_stays_due(large_slice_firmware):
    firmware = large_slice_firmware
    stream = firmware.host.stream
    while stream.update_calibration(is_busy=True):
        pass
    assert stream.update_calibration()
    firmware.add_rows(12)
    while stream.update_calibration(is_busy=True):
        pass
    assert stream.update_calibration()


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("{time},3", "line 1: '1800000000,3' is not JSON"),
        (
            '{{"boot_id": "a", "uptime_seconds": {time}, "timestamp": {time}, "values":{{"x":3}}}}',
            "no sample has the target 'load_mbps', only x",
        ),
    ],
    ids=["csv", "other_column"],
)
def test_fault_in_the_samples_from_before_the_start_is_logged(tmp_path, caplog, line, cause):
    times = range(1_800_000_000, 1_800_000_900, INTERVAL_SECONDS)
    (path := tmp_path / "samples").write_text("".join(line.format(time=x) + "\n" for x in times))
    agent = Agent(CREDENTIAL, MANIFEST, MemoryStorage())
    host = ForecastHost(agent, SampleFile(path), ReadOptions(), io.StringIO())
    host.poll()
    assert cause in caplog.text
    assert host.get_faults() & DeviceFault.INVALID_FILE


def create_host_with_old_samples(directory, width_control=None):
    """The file has 400 rows above a capacity of 100, which end long before any wall clock."""
    samples = (
        {"boot_id": "a", "uptime_seconds": x, "timestamp": 10**9 + x, "values": {"load_mbps": 200}}
        for x in range(0, 400 * INTERVAL_SECONDS, INTERVAL_SECONDS)
    )
    (path := directory / "samples").write_text("".join(f"{json.dumps(x)}\n" for x in samples))
    agent, source = Agent(CREDENTIAL, MANIFEST, MemoryStorage()), SampleFile(path)
    return ForecastHost(agent, source, ReadOptions(), io.StringIO(), width_control=width_control)


def test_long_backlog_of_old_rows_keeps_the_link_at_its_default_width(tmp_path):
    widths, clock = [], SimpleNamespace(uptime=0)
    hook = SimpleNamespace(poll=widths.append, error=None)
    control = WidthControl(WidthPolicy(100, None, Width.NARROW), hook, lambda: clock.uptime)
    host = create_host_with_old_samples(tmp_path, control)
    while host.source.has_backlog:
        host.write_forecasts()
        clock.uptime += 10
    assert len(widths) > 2
    assert set(widths) == {Width.NARROW}


@pytest.mark.parametrize("is_busy", [False, True])
def test_only_a_busy_device_sleeps_during_a_backlog(tmp_path, monkeypatch, is_busy):
    host, durations = create_host_with_old_samples(tmp_path), []
    host.is_busy = lambda: is_busy
    monkeypatch.setattr(time, "sleep", durations.append)
    host.sleep(1)
    assert len(durations) == is_busy
