"""Each source reaches an agent through reboots, kills, clock steps, gaps and partial lines."""

import json
import math
import os

import numpy as np
import pytest
from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st

from sparsefed.protocol.faults import DeviceFault
from sparsefed.samples import interfaces
from sparsefed.samples.interfaces import InterfaceSource
from sparsefed.samples.json_lines import SampleFile, SampleStream
from sparsefed.samples.row_log import RowLog
from sparsefed.telemetry.tables import MAXIMUM_LINE_LENGTH
from tests.support.access_point import CONFIG, INTERVAL, START_TIME, AccessPoint

PLAUSIBLE_TIME = 946_684_800
EVENTS = st.one_of(
    st.tuples(st.just("add_rows"), st.sampled_from([1, 2, 15, 70])),
    st.tuples(st.just("add_split_row"), st.booleans()),
    st.tuples(st.just("restart"), st.sampled_from(["kill", "stop", "power_loss"])),
    st.tuples(st.just("add_rows_while_stopped"), st.sampled_from(["kill", "stop"])),
    st.tuples(st.just("reboot"), st.sampled_from(["set_clock", "unset_clock"])),
    st.tuples(st.just("step_clock"), st.sampled_from([-9_000, -12, -1, 1, 3, 400])),
    st.tuples(st.just("skip_rows"), st.sampled_from([1, 30])),
    st.tuples(st.just("rotate"), st.booleans()),
)


class CsvDevice(AccessPoint):
    """Applies events, and records the time and the load that each row must have."""

    sample_count = 1
    repeats_last_row = is_replayable = can_read_again = True

    def __init__(self, directory):
        self.boot_number, self.boot_seconds, self.clock_error = 0, 0, 0
        self.expected_rows, self.origin_times = [], []
        super().__init__(directory, row_count=0)

    def format_row(self, load):
        """Return the lines of the next row, and its time: a line keeps its written time."""
        return f"{self.time + self.clock_error},{load}\n", self.time + self.clock_error

    def write_text(self, text):
        with self.path.open("a") as file:
            file.write(text)

    def create_row(self):
        self.skip_rows(1)
        text, time = self.format_row(load := 20 + len(self.expected_rows) % 7)
        self.expected_rows.append((time, load))
        return text

    def poll(self):
        self.origin_times += super().poll()

    def add_rows(self, row_count):
        self.write_text("".join(self.create_row() for _ in range(row_count)))
        self.poll()
        self.check_origins()

    def check_origins(self):
        assert self.origin_times == [time for time, _ in self.expected_rows]

    def add_split_row(self, is_killed):
        text = self.create_row()
        self.write_text(text[:-2])
        self.poll()
        # A stream's reader takes a partial line with it.
        if is_killed and self.is_replayable:
            self.restart("kill")
        self.write_text(text[-2:])
        self.poll()
        self.check_origins()

    def stop_agent(self, cause):
        if cause == "stop":
            self.host.save_state()
        elif cause == "power_loss" and self.is_replayable and self.can_read_again:
            self.cut_power()

    def restart(self, cause):
        self.stop_agent(cause)
        line_count = len(self.origin_times)
        self.start_agent()
        repeated_times, self.origin_times[line_count:] = self.origin_times[line_count:], []
        assert repeated_times in ([], self.origin_times[-1:] * self.repeats_last_row)

    def add_rows_while_stopped(self, cause):
        self.stop_agent(cause)
        self.write_text("".join(self.create_row() for _ in range(3)))
        self.start_agent()
        self.check_origins()

    def reboot(self, clock):
        """The file is in memory, so the reboot empties it."""
        self.host.save_state()
        self.cut_power()
        self.path.with_suffix(".csv.1").unlink(missing_ok=True)
        self.empty_file()
        self.skip_rows(2)
        self.boot_number, self.boot_seconds, self.uptime = self.boot_number + 1, 0, 0
        self.clock_error = -self.time if clock == "unset_clock" else 0
        self.restart("kill")
        self.add_rows(1)

    def step_clock(self, row_count):
        is_unset = self.time + self.clock_error < PLAUSIBLE_TIME
        self.clock_error = 0 if is_unset else self.clock_error + row_count * INTERVAL

    def skip_rows(self, row_count):
        self.time += row_count * INTERVAL
        self.boot_seconds += row_count * INTERVAL

    def rotate(self, is_unread):
        if is_unread:
            self.write_text(self.create_row())
        # A second rotation deletes rows, which a power loss would then lose.
        self.can_read_again = not self.path.with_suffix(".csv.1").exists()
        self.path.rename(self.path.with_suffix(".csv.1"))
        self.empty_file()
        self.add_rows(1)


class SampleFileDevice(CsvDevice):
    repeats_last_row, label_offset, labeled_boot, last_label = False, 0, 0, 0

    def open_source(self):
        return SampleFile(self.path)

    def empty_file(self):
        self.path.write_text("")

    def format_row(self, load):
        """A row's time is its uptime plus an offset, which follows a plausible wall clock."""
        timestamp = self.time + self.clock_error
        if timestamp >= PLAUSIBLE_TIME:
            self.label_offset = timestamp - self.boot_seconds
        elif self.labeled_boot != self.boot_number:
            self.label_offset = self.last_label
        offsets = np.arange(self.sample_count) * INTERVAL / self.sample_count
        samples = [
            {
                "boot_id": f"boot-{self.boot_number}",
                "uptime_seconds": self.boot_seconds + seconds,
                "timestamp": timestamp + seconds,
                "values": {"load": load + 2 * index + 1 - self.sample_count},
            }
            for index, seconds in enumerate(offsets.tolist())
        ]
        self.labeled_boot, self.last_label = self.boot_number, self.boot_seconds + self.label_offset
        return "".join(json.dumps(sample) + "\n" for sample in samples), self.last_label


class AveragingDevice(SampleFileDevice):
    """Has 5 samples in each row. An unset clock would shift them against the rows' bounds."""

    sample_count = 5

    def reboot(self, _clock):
        super().reboot("set_clock")


class SampleStreamDevice(SampleFileDevice):
    is_replayable = False

    def __init__(self, directory):
        self.descriptors = os.pipe()
        super().__init__(directory)

    def __del__(self):
        for descriptor in self.descriptors:
            os.close(descriptor)

    def open_source(self):
        return SampleStream("pipe", self.descriptors[0])

    def write_text(self, text):
        os.write(self.descriptors[1], text.encode())


class InterfaceDevice(SampleFileDevice):
    """Its file has the kernel's counters, which the agent reads 5 times in a row while it runs."""

    is_replayable, byte_count, sample_uptime, sample_time = False, 0, 0, 0

    def __init__(self, directory, monkeypatch):
        self.boot_id_path = directory / "boot_id"
        monkeypatch.setattr(interfaces, "_BOOT_ID_PATH", self.boot_id_path)
        monkeypatch.setattr(interfaces, "_COUNTER_PATH", directory / "telemetry.csv")
        monkeypatch.setattr(interfaces, "INTERFACE_COLUMNS", ("load", "a", "b", "c"))
        super().__init__(directory)

    def open_source(self):
        self.boot_id_path.write_text(f"boot-{self.boot_number}")
        source = InterfaceSource(["lo"], INTERVAL, self, self.path.parent)
        read_samples, self.is_sample_due, self.has_reading = source.read_samples, False, False
        source.read_samples = lambda: read_samples() if self.is_sample_due else []
        return source

    def get_uptime(self):
        return self.sample_uptime

    def get_wall_time(self):
        return self.sample_time

    def empty_file(self):
        self.byte_count = 0

    def add_row(self, is_killed=False):
        self.skip_rows(1)
        load, timestamp = 20 + len(self.expected_rows) % 7, self.time + self.clock_error
        if timestamp >= PLAUSIBLE_TIME:
            self.label_offset = timestamp - self.boot_seconds
        elif self.labeled_boot != self.boot_number:
            self.label_offset = self.last_label + INTERVAL
        self.labeled_boot, self.last_label = self.boot_number, self.boot_seconds + self.label_offset
        # A running agent knows the mean rate of a short pause.
        if self.boot_seconds - self.sample_uptime == INTERVAL and self.has_reading:
            self.expected_rows.append((self.last_label - INTERVAL, load))
        elif INTERVAL < self.boot_seconds - self.sample_uptime < 12 * INTERVAL:
            self.restart("kill")
        self.expected_rows.append((self.last_label, load))
        for seconds in range(60, INTERVAL + 1, 60):
            uptime = self.boot_seconds + seconds
            self.byte_count += load * 125_000 * max(uptime - self.sample_uptime, 0)
            self.path.write_text(f"lo: {'0 ' * 8}{self.byte_count}\n")
            self.sample_uptime, self.sample_time = uptime, timestamp + seconds
            self.is_sample_due = self.has_reading = True
            self.poll()
            if is_killed and seconds == 120:
                self.restart("kill")

    def add_rows(self, row_count):
        for _ in range(min(row_count, 4)):
            self.add_row()
        self.check_origins()

    def add_split_row(self, is_killed):
        self.add_row(is_killed)

    def add_rows_while_stopped(self, cause):
        self.skip_rows(3)
        self.restart(cause)

    def rotate(self, _is_unread):
        """The counters are reset."""
        self.byte_count, self.sample_uptime = 0, math.inf
        self.add_rows(1)


@pytest.mark.parametrize(
    "device_type",
    [CsvDevice, SampleFileDevice, AveragingDevice, SampleStreamDevice, InterfaceDevice],
)
@settings(max_examples=15, deadline=None, derandomize=True, suppress_health_check=list(HealthCheck))
@given(events=st.lists(EVENTS, min_size=4, max_size=10))
@example(
    events=[("reboot", "unset_clock"), ("add_rows", 2), ("step_clock", 1), ("restart", "kill")]
)
@example(events=[("reboot", "unset_clock"), ("add_rows", 6), ("reboot", "unset_clock")])
@example(events=[("reboot", "set_clock"), ("step_clock", -12), ("add_rows", 15)])
@example(events=[("add_rows", 2), ("step_clock", -12), ("add_rows_while_stopped", "kill")])
@example(events=[("add_rows", 2), ("step_clock", -1), ("rotate", True), ("restart", "power_loss")])
def test_each_row_is_stored_and_forecast_once(tmp_path_factory, monkeypatch, device_type, events):
    arguments = [monkeypatch] if device_type is InterfaceDevice else []
    device = device_type(tmp_path_factory.mktemp("device"), *arguments)
    for name, argument in [("add_rows", 20), *events, ("add_rows", 2)]:
        getattr(device, name)(argument)
    assert device.get_loads()[-2:] == [load for _, load in device.expected_rows[-2:]]
    device.host.save_state()
    log = RowLog(device.storage, CONFIG.columns)
    stored_rows = zip(log.list_times(), log._rows["values"][:, 0], strict=True)
    assert list(stored_rows) == device.expected_rows
    assert device.expected_rows[0][0] == START_TIME + INTERVAL


def test_backlog_lasts_until_the_end_of_a_long_file(tmp_path):
    device = AveragingDevice(tmp_path)
    device.add_rows(300)
    assert device.path.stat().st_size > 2 * MAXIMUM_LINE_LENGTH


@pytest.mark.parametrize("age_row_count", [0, 36])
def test_long_file_of_samples_is_stale_at_once_only_if_it_is_old(tmp_path, caplog, age_row_count):
    device = AveragingDevice(tmp_path)
    device.write_text("".join(device.create_row() for _ in range(300)))
    device.skip_rows(age_row_count)
    caplog.clear()
    device.start_agent()
    assert device.host.get_faults() == (DeviceFault.STALE if age_row_count else 0)
    assert ("fault stale" in caplog.text) == bool(age_row_count)


def test_interface_row_is_the_mean_rate_although_the_agent_pauses(tmp_path, monkeypatch):
    device = InterfaceDevice(tmp_path, monkeypatch)
    device.add_rows(2)
    for seconds, load in [(60, 0), (180, 50), (60, 0)]:
        device.byte_count += load * 125_000 * seconds
        device.path.write_text(f"lo: {'0 ' * 8}{device.byte_count}\n")
        device.sample_uptime += seconds
        device.sample_time += seconds
        device.poll()
    assert device.get_loads()[-1] == 30
