"""A collector and an agent's forecasts on a simulated clock."""

import io
import json
from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.faults import DeviceFault
from sparsefed.samples.journal import Journal
from sparsefed.telemetry.read_options import ReadOptions

CREDENTIAL = Credential("device", 0, 256, b"", (), "", 0, 100_000)
CONFIG = ForecasterConfig(15_000, "load", ("load",))
MANIFEST = create_manifest(CONFIG)
INTERVAL = 300
HORIZON = CONFIG.horizon_steps * INTERVAL
START_TIME = 20_800 * 86_400
FIRMWARE_TIME = 19_000 * 86_400


class AccessPoint:
    """`loads` has each rightly dated row. `start_agent` kills the running agent."""

    def __init__(self, directory, row_count=200, start_time=START_TIME, **options):
        self.path, self.storage = directory / "telemetry.csv", DirectoryStorage(directory / "state")
        self.time, self.uptime, self.loads, self.origins = start_time, 0, {}, set()
        self.options = ReadOptions(**options)
        self._generator = np.random.default_rng(0)
        self.empty_file()
        for _ in range(row_count):
            self.write_row()
        self.start_agent()

    def empty_file(self):
        self.path.write_text("timestamp,load\n")

    def open_source(self):
        return self.path

    def cut_power(self):
        Journal(self.storage).delete()

    def get_loads(self):
        return self.host.source.get_telemetry().values[:, 0].tolist()

    def start_agent(self):
        class SimulatedClockHost(ForecastHost):
            get_uptime = lambda _: self.uptime  # noqa: E731
            get_wall_time = lambda _: self.time  # noqa: E731

        agent, self._output = Agent(CREDENTIAL, MANIFEST, self.storage), io.StringIO()
        self.host = SimulatedClockHost(agent, self.open_source(), self.options, self._output)
        return self.poll()

    def write_sample(self, time, load):
        with self.path.open("a") as file:
            local_time = datetime.fromtimestamp(time, ZoneInfo(self.options.time_zone))
            print(f"{local_time:%F %T}", load, sep=",", file=file)

    def write_row(self):
        self.time += INTERVAL
        self.loads[self.time] = load = int(self._generator.integers(20, 40))
        self.write_sample(self.time, load)

    def poll(self):
        """Return the origin time of each new line."""
        self.uptime += 1
        self._output.seek(0)
        self._output.truncate()
        self.host.poll()
        assert not self.host.get_faults() & DeviceFault.OUTPUT
        self.lines = [json.loads(line) for line in self._output.getvalue().splitlines()]
        origins = [parse_time(line["origin_timestamp"]) for line in self.lines]
        targets = [parse_time(line["timestamp"]) for line in self.lines]
        assert targets == [origin + HORIZON for origin in origins]
        self.origins.update(origins)
        return origins

    def add_rows(self, row_count):
        for _ in range(row_count):
            self.write_row()
        return self.poll()

    def get_counts(self):
        """Skip a day, and return the counts that a check-in would carry."""
        self.time += 86_400
        self.add_rows(1)
        return self.host.get_surge_counts()


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()
