"""Collectors for each source, an agent with a hook, and a model of `docs/width.md`."""

import io
import json
import math
import os

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.width.control import WidthControl
from sparsefed.access_point.width.decision import Width, WidthPolicy
from sparsefed.device.agent import Agent
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.samples import interfaces
from sparsefed.samples.interfaces import InterfaceSource
from sparsefed.samples.journal import Journal
from sparsefed.samples.json_lines import SampleFile, SampleStream
from sparsefed.telemetry.read_options import ReadOptions
from tests.support.access_point import CREDENTIAL, INTERVAL, MANIFEST, START_TIME, parse_time

CAPACITY, LOW_LOAD, HIGH_LOAD = 100, 20, 130
HOLD_SECONDS, TIMEOUT_SECONDS = 2.5 * INTERVAL, 3 * INTERVAL
POLL_DELAY_SECONDS = 7  # So that no poll coincides with the end of a hold or a timeout.


class WidthModel:
    """The policy `reactive`. `loads` has the true time and the value of each delivered load."""

    def __init__(self, default_width):
        self.default_width, self.loads = default_width, []

    def get_width(self, time):
        end_time, wide_until = -math.inf, -math.inf
        for load_time, load in self.loads:
            if load_time >= end_time:  # The default width applied meanwhile.
                wide_until = end_time + HOLD_SECONDS if self.default_width == "wide" else -math.inf
            if load > 0.8 * CAPACITY:
                wide_until = max(wide_until, load_time + HOLD_SECONDS)
            end_time = load_time + TIMEOUT_SECONDS
        if time >= end_time:
            return self.default_width
        return "wide" if time < wide_until or self.loads[-1][1] > 0.8 * CAPACITY else "narrow"


class SampleFileDevice:
    """`time` is the true time. The device is also its own hook, and records each change."""

    sample_count, error, widening = 1, None, "reactive"

    def __init__(self, directory, default_width="narrow", date_error=0):
        """The collector's dates differ from the agent's by `date_error`."""
        self.path, self.storage = directory / "input", DirectoryStorage(directory / "state")
        self.time, self.boot_time, self.boot_number = START_TIME, START_TIME - 10**6, 0
        self.clock_error, self.date_error, self.poll_delay = 0, date_error, 0
        self.policy = WidthPolicy(CAPACITY, HOLD_SECONDS, Width(default_width))
        self.model, self.output, self.widths = WidthModel(default_width), io.StringIO(), []
        self.buffer, self.row_count = [], 0
        self.create_file()

    def get_uptime(self):
        return self.time + self.poll_delay - self.boot_time

    def get_wall_time(self):
        return self.time + self.poll_delay + self.clock_error

    def poll(self, width):
        if self.widths[-1:] != [width]:
            self.widths.append(width)

    def create_file(self):
        self.path.write_text("")

    def open_source(self):
        return SampleFile(self.path)

    def format_line(self, timestamp, load):
        times = {"uptime_seconds": self.time - self.boot_time, "timestamp": timestamp}
        return json.dumps({"boot_id": str(self.boot_number), **times, "values": {"load": load}})

    def write_text(self, text):
        with self.path.open("a") as file:
            file.write(text)
        os.utime(self.path, (self.get_wall_time(), self.get_wall_time()))

    def start_agent(self):
        class SimulatedClockHost(ForecastHost):
            get_uptime = lambda _: self.get_uptime()  # noqa: E731
            get_wall_time = lambda _: self.get_wall_time()  # noqa: E731

        control = WidthControl(self.policy, self, self.get_uptime)
        agent = Agent(CREDENTIAL, MANIFEST, self.storage)
        self.host = SimulatedClockHost(
            agent, self.open_source(), ReadOptions(), self.output, width_control=control
        )
        self.host.record_widening(self.widening)

    def run_agent(self):
        """Return each width that the link gets while the agent reads, and its last one."""
        start = len(self.widths)
        for seconds in (0, POLL_DELAY_SECONDS):
            self.poll_delay += seconds
            self.host.write_forecasts()
            while self.host.source.has_backlog:
                self.host.write_forecasts()
        return {*self.widths[start:], self.widths[-1]}

    def check_width(self):
        widths = self.run_agent()
        assert widths == {self.model.get_width(self.time + self.poll_delay)}

    def advance_time(self, seconds):
        self.time, self.poll_delay = self.time + seconds, 0

    def measure_load(self, load):
        self.advance_time(INTERVAL // self.sample_count)
        line = self.format_line(self.time + self.clock_error + self.date_error, load)
        self.buffer.append((self.time, load, line + "\n"))

    def flush_buffer(self):
        if self.buffer:
            self.write_text("".join(line for _, _, line in self.buffer))
            self.model.loads += [(time, load) for time, load, _ in self.buffer]
            self.buffer.clear()

    def add_rows(self, loads, is_written=True, is_polled=True):
        for load in loads:
            self.row_count += 1
            for _ in range(self.sample_count):
                self.measure_load(load + self.row_count % 7)
                if is_written:
                    self.flush_buffer()
                if is_polled:
                    self.check_width()

    def list_lines(self):
        return [json.loads(line) for line in self.output.getvalue().splitlines()]

    def list_origin_times(self):
        return [parse_time(line["origin_timestamp"]) for line in self.list_lines()]

    def skip_rows(self, row_count):
        for _ in range(row_count):
            self.advance_time(INTERVAL)
            self.check_width()

    def stall_collector(self, loads, delay_row_count):
        self.add_rows(loads, is_written=False)
        self.skip_rows(delay_row_count)
        self.flush_buffer()
        self.check_width()

    def pause_agent(self, loads):
        self.add_rows(loads, is_polled=False)
        self.check_width()

    def restart_agent(self, is_killed, loads):
        if len(self.model.loads) == 1:  # Without a load, no decision is stored.
            self.add_rows([LOW_LOAD])
        if not is_killed:
            self.host.save_state()
        self.add_rows(loads, is_polled=False)
        self.start_agent()
        self.check_width()

    def step_clock(self, row_count):
        self.clock_error += row_count * INTERVAL

    def reboot(self, has_clock):
        """The file is in memory. The hold of a wide default width starts again."""
        self.host.save_state()
        Journal(self.storage).delete()
        self.advance_time(5 * INTERVAL)
        self.boot_time, self.boot_number = self.time, self.boot_number + 1
        self.clock_error = 0 if has_clock else 50 * 86_400 * self.boot_number - self.time
        self.create_file()
        self.start_first_agent()

    def start_first_agent(self):
        self.model.loads = [(self.time + 5 - TIMEOUT_SECONDS, 0)]
        self.start_agent()
        assert self.run_agent() == {self.model.default_width}


class AveragingDevice(SampleFileDevice):
    sample_count = 5

    def format_line(self, timestamp, load):
        """The last sample of a row is taken a second before its end."""
        return super().format_line(timestamp - 1, load)


class CsvDevice(SampleFileDevice):
    def create_file(self):
        self.path.write_text("timestamp,load\n")

    def open_source(self):
        return self.path

    def format_line(self, timestamp, load):
        return f"{timestamp},{load}"


class SampleStreamDevice(SampleFileDevice):
    def __init__(self, *arguments):
        self.descriptors = os.pipe()
        super().__init__(*arguments)

    def __del__(self):
        for descriptor in self.descriptors:
            os.close(descriptor)

    def open_source(self):
        return SampleStream("pipe", self.descriptors[0])

    def write_text(self, text):
        os.write(self.descriptors[1], text.encode())


class InterfaceDevice(SampleFileDevice):
    """Its file has the kernel's counters. The agent sees the mean rate since its last sample."""

    sample_count, byte_count = 5, 0

    @staticmethod
    def patch_paths(monkeypatch, directory):
        monkeypatch.setattr(interfaces, "_BOOT_ID_PATH", directory / "boot_id")
        monkeypatch.setattr(interfaces, "_COUNTER_PATH", directory / "input")
        monkeypatch.setattr(interfaces, "INTERFACE_COLUMNS", ("load", "a", "b", "c"))

    def create_file(self):
        self.path.write_text(f"lo: {'0 ' * 8}{self.byte_count}\n")

    def open_source(self):
        self.path.with_name("boot_id").write_text(str(self.boot_number))
        self.poll_delay, self.reading = 0, (self.time, self.byte_count)
        source = InterfaceSource(["lo"], INTERVAL, self, self.path.parent)
        read_samples = source.read_samples
        source.read_samples = lambda: [] if self.poll_delay else read_samples()
        return source

    def measure_load(self, load):
        self.advance_time(INTERVAL // self.sample_count)
        self.byte_count += load * 125_000 * INTERVAL // self.sample_count
        self.create_file()

    def check_width(self):
        (time, byte_count), self.reading = self.reading, (self.time, self.byte_count)
        if self.time > time:
            load = (self.byte_count - byte_count) / 125_000 / (self.time - time)
            self.model.loads.append((self.time, load))
        super().check_width()

    def pause_agent(self, loads):
        """A row within a pause has its mean rate, and the model has no rows."""
        self.add_rows(loads[:1] * min(len(loads), 2), is_polled=False)
        self.check_width()
