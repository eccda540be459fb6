import errno
import io
import itertools
import json
import os

import pytest

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.device.agent import Agent
from sparsefed.device.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.credentials import Credential
from sparsefed.telemetry.read_options import ReadOptions

CREDENTIAL = Credential("device", 0, 128, b"", (), "", 0, 100_000)
MANIFEST = create_manifest(ForecasterConfig(15_000, "Load (Mbps)", ("LOAD_MBPS",)))


class FailingFile(io.BytesIO):
    error_number = None

    def write(self, data):
        if self.error_number is not None:
            raise OSError(self.error_number, os.strerror(self.error_number))
        return super().write(data)


class Firmware:
    def __init__(self, telemetry_path):
        self.output, self._telemetry_path, self._row_count = FailingFile(), telemetry_path, 2
        telemetry_path.write_text("timestamp,Load (Mbps)\n0,0\n60,1\n")
        agent = Agent(CREDENTIAL, MANIFEST, MemoryStorage())
        output = io.TextIOWrapper(io.BufferedWriter(self.output))
        self._host = ForecastHost(agent, telemetry_path, ReadOptions(), output)
        self._host.get_uptime = itertools.count().__next__
        self._host.poll()

    def add_row(self):
        with self._telemetry_path.open("a") as file:
            print(60 * self._row_count, self._row_count, sep=",", file=file)
        self._row_count += 1
        self._host.poll()

    def list_forecasts(self):
        return [json.loads(line)["forecast"] for line in self.output.getvalue().splitlines()]


@pytest.fixture
def firmware(tmp_path):
    return Firmware(tmp_path / "telemetry.csv")


def test_full_output_file_is_logged_once_and_written_when_it_has_room(firmware, caplog):
    firmware.output.error_number = errno.ENOSPC
    firmware.add_row()
    firmware.add_row()
    firmware.output.error_number = None
    firmware.add_row()
    assert firmware.list_forecasts() == [1, 2, 3, 4]
    assert caplog.text.count("No space left") == 1


def test_rows_are_forecast_after_a_read_error(firmware, monkeypatch):
    def fail_read(*_):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", fail_read)
        firmware.add_row()
    firmware.add_row()
    assert firmware.list_forecasts() == [1, 2, 3]


def test_closed_output_pipe_ends_the_agent(firmware):
    firmware.output.error_number = errno.EPIPE
    with pytest.raises(BrokenPipeError):
        firmware.add_row()
    firmware.output.error_number = None
