"""One series reaches an agent through clock steps, partial rows, reboots and shifted phases."""

import math
import os
from collections import defaultdict
from itertools import pairwise

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from tests.access_point.test_reboots import CONFIG, INTERVAL, START_TIME, AccessPoint

FIRST_ROW_COUNT = 200
SAMPLE_OFFSET_SECONDS = 10

EVENTS = st.one_of(
    st.tuples(st.just("add_rows"), st.sampled_from([1, 2, 5, 20])),
    st.tuples(st.just("add_partial_row"), st.sampled_from(["poll", "restart", "empty"])),
    st.tuples(st.just("add_split_line"), st.booleans()),
    st.tuples(st.just("restart_agent"), st.booleans()),
    st.tuples(st.just("step_clock"), st.sampled_from([-150, -12, -3, -1, 1, 3, 12, 300])),
    st.tuples(st.just("shift_phase"), st.sampled_from([0, 40, 100])),
)


def get_index(time):
    return round((time - START_TIME) / INTERVAL)


class CheckedSeries:
    """Applies events to an agent, and checks its lines and its history after each poll."""

    def __init__(self, directory, is_averaged):
        options = {"interval_seconds": INTERVAL} if is_averaged else {}
        self.device = AccessPoint(directory, FIRST_ROW_COUNT, **options)
        self.is_averaged, self.phase_tolerance = is_averaged, 0
        # A backward step gives an index several loads.
        self.loads = defaultdict(list, {get_index(t): [x] for t, x in self.device.loads.items()})
        self.file_indices = list(self.loads)
        self.index, self.pending, self.counted_row_count = FIRST_ROW_COUNT, {FIRST_ROW_COUNT}, 0
        self.load = 100

    def is_ambiguous(self):
        """Return whether a late row or a reversed file would explain the newest row as well."""
        indices = self.file_indices
        run_starts = [row for previous, row in pairwise([None, *indices]) if row - 1 != previous]
        is_short = len(indices) <= 3 * np.sum(np.diff(indices) < 0)
        return (
            is_short or self.index <= max(indices[-2:-1], default=0) or self.index + 1 in run_starts
        )

    def start_row(self):
        self.device.time += INTERVAL
        self.index, self.load = get_index(self.device.time), 100 + (self.load + 34) % 97
        self.loads[self.index].append(self.load)
        self.file_indices.append(self.index)

    def check_origins(self, origins, indices):
        expected_times = START_TIME + INTERVAL * np.array(indices)
        np.testing.assert_allclose(origins, expected_times, 0, self.phase_tolerance)

    def check_poll(self, indices):
        self.check_origins(self.device.poll(), indices)
        self.pending.update(indices)
        closed = {row for row in self.pending if row + CONFIG.horizon_steps < self.index}
        self.pending -= closed
        self.counted_row_count += sum(row + CONFIG.horizon_steps in self.loads for row in closed)
        self.check_history()

    def check_history(self):
        telemetry = self.device.host.source.get_telemetry()
        pairs = zip(telemetry.timestamps.tolist(), telemetry.values[:, 0].tolist(), strict=True)
        values = {get_index(time): value for time, value in pairs if not math.isnan(value)}
        assert values.keys() <= self.loads.keys()
        assert not [
            row
            for row, loads in self.loads.items()
            if row <= self.index and not min(loads) <= values.get(row, 0) <= max(loads)
        ]
        if not self.is_ambiguous():
            assert max(values) == self.index
            # Once the new run has reached the end of the earlier one, either may be the longer.
            if self.index < max(self.file_indices) or len(self.loads[self.index]) == 1:
                assert values[self.index] == self.loads[self.index][-1]

    def add_rows(self, row_count):
        indices = []
        for remaining_count in reversed(range(row_count)):
            self.start_row()
            self.device.write_sample(self.device.time, self.load)
            indices.append(self.index)
            # Of two runs for one period, a single poll would read only one.
            is_repeated = self.index < max(self.loads) or len(self.loads[self.index]) > 1
            if is_repeated or not remaining_count:
                self.check_poll(indices)
                indices = []

    def add_partial_row(self, interruption):
        if not self.is_averaged:
            self.add_split_line(interruption != "poll")
            return
        if len(self.file_indices) < 3 or interruption == "empty":  # The samples set the phase.
            self.phase_tolerance = max(self.phase_tolerance, SAMPLE_OFFSET_SECONDS)
        self.start_row()
        self.device.write_sample(self.device.time - SAMPLE_OFFSET_SECONDS, self.load)
        self.check_poll([self.index])
        if interruption != "poll":
            self.restart_agent(interruption == "empty")
        self.file_indices = self.file_indices or [self.index]
        self.device.write_sample(self.device.time + SAMPLE_OFFSET_SECONDS, self.load + 40)
        self.loads[self.index][-1] += 40 if interruption == "empty" else 20
        self.check_poll([self.index])

    def add_split_line(self, is_restarted):
        device = self.device
        device.write_sample(device.time + INTERVAL, 1)
        os.truncate(device.path, device.path.stat().st_size - 1)  # Each load starts with 1.
        assert device.poll() == []
        if is_restarted:
            self.restart_agent(False)
        self.start_row()
        with device.path.open("a") as file:
            print(str(self.load)[1:], file=file)
        self.check_poll([self.index])

    def restart_agent(self, is_emptied):
        self.device.host.save_state()
        if is_emptied:
            self.device.empty_file()
            self.file_indices = []
        origins = self.device.start_agent()
        assert len(origins) == bool(self.file_indices)
        if origins and not self.is_ambiguous():
            self.check_origins(origins, [self.index])

    def step_clock(self, row_count):
        self.device.time += row_count * INTERVAL

    def shift_phase(self, seconds):
        self.device.time = START_TIME + INTERVAL * get_index(self.device.time) - seconds
        self.phase_tolerance = 120  # The grid may keep the earlier phase, or a round one.


@settings(max_examples=30, deadline=None, derandomize=True)
@given(st.lists(EVENTS, min_size=3, max_size=8), st.booleans())
@example([("add_rows", 5), ("step_clock", -12), ("add_rows", 1), ("restart_agent", True)], False)
@example([("restart_agent", True), ("step_clock", -150)], False)
@example([("step_clock", -3), ("add_rows", 1), ("step_clock", -150)], False)
@example([("step_clock", 12), ("add_rows", 5), ("step_clock", -12), ("add_rows", 20)], False)
@example([("shift_phase", 100), ("step_clock", -150), ("add_rows", 70)], False)
@example([("shift_phase", 40), ("add_rows", 20), ("step_clock", -13), ("shift_phase", 0)], False)
@example(
    [("add_partial_row", "empty"), ("step_clock", -12), ("add_rows", 2), ("step_clock", -3)], True
)
def test_rows_are_forecast_counted_and_kept_across_clock_steps(
    tmp_path_factory, events, is_averaged
):
    run_events(tmp_path_factory.mktemp("series"), events, is_averaged)


def run_events(directory, events, is_averaged):
    series = CheckedSeries(directory, is_averaged)
    for name, argument in [*events, ("add_rows", 2)]:
        getattr(series, name)(argument)
    series.step_clock(max(series.loads) + 288 - get_index(series.device.time))
    series.add_rows(1)
    assert series.device.host.get_surge_counts().minute_count == 5 * series.counted_row_count


@pytest.mark.parametrize("delay_seconds", [0, 1.5 * INTERVAL, 3 * INTERVAL])
def test_restart_forecasts_the_row_that_directly_precedes_future_dated_rows(
    tmp_path, delay_seconds
):
    series = CheckedSeries(tmp_path, is_averaged=False)
    series.step_clock(12)
    series.add_rows(5)
    series.step_clock(-12)
    series.add_rows(7)
    series.device.host.save_state()
    series.device.time += delay_seconds
    series.check_origins(series.device.start_agent(), [series.index])
    series.device.time -= delay_seconds
    assert series.device.poll() == []
    series.add_rows(7)


@pytest.mark.parametrize("wall_index", [-1_000_000, 210, 220, 221, 5_000])
def test_restart_after_a_late_row_forecasts_the_newest_row(tmp_path, wall_index):
    device = AccessPoint(tmp_path, FIRST_ROW_COUNT)
    device.time = late_time = device.time + INTERVAL
    newest_time = device.add_rows(19)[-1]
    device.write_sample(late_time, 30)
    device.time = START_TIME + wall_index * INTERVAL
    assert device.start_agent() == [newest_time]


def test_row_that_is_dated_by_its_end_is_not_dated_ahead(tmp_path):
    device = AccessPoint(tmp_path, FIRST_ROW_COUNT)
    device.time = late_time = device.time + INTERVAL
    [newest_time] = device.add_rows(1)
    device.write_sample(late_time, 30)
    device.time = newest_time - INTERVAL / 2
    assert device.start_agent() == [newest_time]
