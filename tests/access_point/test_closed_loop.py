"""The short version of `tools.closed_loop`, with a host, the shipped hook, `tc` and real packets.

The host's clock is simulated, and each row waits for the hook. The narrow link passes hardly a
packet and the wide one all, so no result depends on the machine's speed.
"""

import io
import json
import os
import subprocess

import numpy as np
import pytest

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.width.control import WidthControl
from sparsefed.access_point.width.decision import WidthPolicy
from sparsefed.access_point.width.hook import HookRunner
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.credentials import Credential
from sparsefed.telemetry.read_options import ReadOptions
from tests.access_point.test_shipped_hooks import HOOK_DIRECTORY
from tests.support.devices.access_point_links import create_link, send_frames
from tests.support.devices.device_link import enter_new_namespace, require_namespaces, run_in_thread
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

MANIFEST = create_manifest(ForecasterConfig(15_000, "load", ("load",)))
INTERVAL, CAPACITY, IDLE_LOAD, BURST_LOAD = 10, 100, 15, 300
BURST_ROW_COUNT, BURST_FRAME_COUNT = 4, 200
PAST_ROW_COUNT, ROW_COUNT = 200, 70
START_TIME = 4 * 10**9
RATES = {"narrow": 1_000, "wide": 10**9}  # In bytes per second.


@pytest.fixture(autouse=True)
def hook_environment(monkeypatch):
    require_namespaces()
    monkeypatch.setenv("SPARSEFED_TC_INTERFACE", "ap0")
    monkeypatch.setenv("SPARSEFED_TC_BURST", "16kb")
    for width, rate in RATES.items():
        monkeypatch.setenv(f"SPARSEFED_{width.upper()}_RATE", f"{8 * rate}bit")


def read_qdisc():
    return json.loads(subprocess.check_output(["tc", "-j", "-s", "qdisc", "show", "dev", "ap0"]))[0]


class Loop:
    def __init__(self, path, widening, hold_row_count):
        self._path, self._widening, self._row = path, widening, 0
        self._output = io.StringIO()
        hook = HookRunner(str(HOOK_DIRECTORY / "set-tc-rate"), self.get_uptime, 10**6)
        policy = WidthPolicy(CAPACITY, hold_row_count * INTERVAL)
        self._control = WidthControl(policy, hook, self.get_uptime)

    def get_uptime(self):
        return INTERVAL * self._row

    def append_row(self, load):
        with self._path.open("a") as file:
            print(START_TIME + self.get_uptime(), load, sep=",", file=file)
        self._row += 1
        os.utime(self._path, (START_TIME + self.get_uptime(),) * 2)

    def run(self, is_burst):
        """Return the number of wide rows and of dropped packets, after the past rows."""
        enter_new_namespace()
        create_link()
        self._path.write_text("timestamp,load\n")
        for row in range(PAST_ROW_COUNT):
            self.append_row(BURST_LOAD if is_burst[row] else IDLE_LOAD)
        credential = Credential("ap", 0, 128, b"", (), "", 0, 100_000)
        arguments = Agent(credential, MANIFEST, MemoryStorage()), self._path, ReadOptions()

        class SimulatedClockHost(ForecastHost):
            get_uptime = lambda _: self.get_uptime()  # noqa: E731
            get_wall_time = lambda _: START_TIME + self.get_uptime()  # noqa: E731

        host = SimulatedClockHost(*arguments, self._output, width_control=self._control)
        host.record_widening(self._widening)
        widths = []
        for row in range(PAST_ROW_COUNT, len(is_burst)):
            host.write_forecasts()
            widths.append(json.loads(self._output.getvalue().splitlines()[-1])["width"])
            wait_until(lambda: self._has_width(widths[-1]))
            send_frames(BURST_FRAME_COUNT * is_burst[row])
            burst_load = BURST_LOAD if widths[-1] == "wide" else CAPACITY
            self.append_row(burst_load if is_burst[row] else IDLE_LOAD)
        drop_count = read_qdisc()["drops"]
        self._control.close()
        return widths.count("wide"), drop_count

    def _has_width(self, width):
        self._control.poll_hook(has_backlog=False)
        return read_qdisc()["options"].get("rate") == RATES[width]


def run_loop(directory, starts, widening, hold_row_count):
    is_burst = np.zeros(PAST_ROW_COUNT + ROW_COUNT, np.bool_)
    for start in np.floor(starts).astype(int):
        is_burst[start : start + BURST_ROW_COUNT] = True
    loop = Loop(directory / f"{widening}.csv", widening, hold_row_count)
    return run_in_thread(lambda: loop.run(is_burst))


def test_forecast_drops_under_half_of_the_packets_of_recurring_bursts(tmp_path):
    starts = np.arange(5, 300, 22.7)
    wide_count, drop_count = run_loop(tmp_path, starts, "forecast", 1.5)
    reactive_wide_count, reactive_drop_count = run_loop(tmp_path, starts, "reactive", 8.5)
    assert wide_count <= reactive_wide_count < ROW_COUNT * 0.6
    assert drop_count < reactive_drop_count / 2


def test_forecast_drops_no_more_of_random_bursts_with_the_same_hold_time(tmp_path):
    starts = (BURST_ROW_COUNT + np.random.default_rng(1).exponential(12, 40)).cumsum()
    wide_count, drop_count = run_loop(tmp_path, starts, "forecast", 1.5)
    reactive_wide_count, reactive_drop_count = run_loop(tmp_path, starts, "reactive", 1.5)
    assert wide_count <= reactive_wide_count + ROW_COUNT / 5
    assert 0 < drop_count < reactive_drop_count + BURST_FRAME_COUNT / 2
