"""The sampler's thread sets the width while the main thread does not poll."""

import io
import json
import os
import time

import pytest

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.sampler import Sampler
from sparsefed.access_point.width.control import WidthControl
from sparsefed.access_point.width.decision import WidthPolicy
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.samples.json_lines import SampleFile
from sparsefed.telemetry.read_options import ReadOptions
from tests.support.access_point import CREDENTIAL, MANIFEST, parse_time
from tests.support.polling import wait_until

INTERVAL_SECONDS = 10
START_TIME = int(time.time()) // INTERVAL_SECONDS * INTERVAL_SECONDS


class Device:
    """A host on a simulated clock. The device is also its hook, and records the width."""

    error = None

    def __init__(self, directory, source_kind):
        class SimulatedClockHost(ForecastHost):
            get_uptime = lambda _: self.uptime  # noqa: E731
            get_wall_time = lambda _: START_TIME + self.uptime  # noqa: E731

        self.uptime, self.width, self.sampler, self.output = 0, None, Sampler(), io.StringIO()
        self._path, self._is_csv = directory / "input", source_kind == "csv"
        self._path.write_text("timestamp,load\n" if self._is_csv else "")
        self.append_load(10)
        self.host = SimulatedClockHost(
            Agent(CREDENTIAL, MANIFEST, MemoryStorage()),
            self._path if self._is_csv else SampleFile(self._path),
            ReadOptions(interval_seconds=INTERVAL_SECONDS),
            self.output,
            width_control=WidthControl(WidthPolicy(100), self, lambda: self.uptime),
            sampler=self.sampler,
        )
        for _ in range(3):
            self.host.poll()
            self.append_load(10)
        self.host.poll()
        assert self.width == "narrow"

    def poll(self, width):
        self.width = width

    def append_load(self, load):
        with self.sampler.lock, self._path.open("a") as file:
            self.uptime += INTERVAL_SECONDS
            timestamp = START_TIME + self.uptime
            sample = {"boot_id": "a", "uptime_seconds": self.uptime, "timestamp": timestamp}
            line = json.dumps(sample | {"values": {"load": load}})
            print(f"{timestamp},{load}" if self._is_csv else line, file=file, flush=True)
            os.utime(self._path, (timestamp, timestamp))  # The agent reads a line's age there.

    def list_origin_seconds(self):
        lines = map(json.loads, self.output.getvalue().splitlines())
        return [parse_time(line["origin_timestamp"]) - START_TIME for line in lines]


@pytest.fixture(params=["json", "csv"])
def device(request, tmp_path):
    return Device(tmp_path, request.param)


def test_overload_widens_during_a_forecast_and_each_row_gets_one_line(device, monkeypatch):
    compute_forecasts, earlier_count = device.host.stream.poll, len(device.list_origin_seconds())

    def compute_slowly(times):
        for load in (10, 300):
            device.append_load(load)
        wait_until(lambda: device.width == "wide")
        return compute_forecasts(times)

    device.append_load(10)
    with device.sampler, monkeypatch.context() as patch:
        patch.setattr(device.host.stream, "poll", compute_slowly)
        device.host.write_forecasts()
    assert device.width == "wide"
    device.uptime += 1
    device.host.poll()
    assert device.list_origin_seconds()[earlier_count:] == [50, 60, 70]
    assert device.width == "wide"


def test_hold_and_emergency_stop_apply_without_a_poll(device):
    widths = []
    for load in (300, 10, 10, 10, 10, 300):
        device.append_load(load)
        device.sampler.run_callbacks()
        widths.append(device.width)
    assert (widths[:3], widths[4:]) == (["wide"] * 3, ["narrow", "wide"])
    device.host.record_widening("off")
    device.sampler.run_callbacks()
    assert device.width == "narrow"


def test_closed_host_takes_no_samples(device):
    device.host.save_state()
    device.append_load(300)
    device.sampler.run_callbacks()
    assert device.width == "narrow"
