import asyncio
import itertools
from unittest.mock import AsyncMock, Mock

import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from sparsefed.coordinator.clock import simulated_clock, wall_clock
from sparsefed.coordinator.clock.simulated_clock import (
    NotLeaderError,
    ShardBarrier,
    WindowRequest,
    create_next_clock,
)
from sparsefed.coordinator.clock.wall_clock import WallClockDriver, compute_clock
from sparsefed.coordinator.fleet.keys import CLOCK_KEY
from sparsefed.coordinator.fleet.records import Boot, Clock, Window
from sparsefed.coordinator.gateway.admission import RetryLaterError
from sparsefed.coordinator.models.keys import HEAD_KEY
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.state.cluster_time import (
    ClockReading,
    find_node_time,
    get_day_end,
    get_day_start,
    read_local_clocks,
)
from sparsefed.coordinator.state.records import encode_value

HOUR = 3_600.0
DAY = 86_400.0
FIRST_DAY = 20_000
MAXIMUM_SPREAD_SECONDS = 900
JUMPS = [-FIRST_DAY * DAY, -365 * DAY, -8 * HOUR, -HOUR, 10, HOUR, 8 * HOUR, 20 * HOUR, 365 * DAY]


class Machines:
    """Nodes with a true time, and a leader that reads their clocks after each change."""

    def __init__(self, names="abc", hour=12):
        self.time = FIRST_DAY * DAY + hour * HOUR
        self.errors = dict.fromkeys(names, 0.0)
        self.boot_times = dict.fromkeys(names, 0.0)
        self.unreachable = ""
        self.clock = Clock(FIRST_DAY)
        self.renewal_times = []
        self.synchronize()

    def read_clocks(self, name):
        boot_time = self.boot_times[name]
        return ClockReading(str(boot_time), self.time - boot_time, self.time + self.errors[name])

    def synchronize(self):
        readings = {n: None if n in self.unreachable else self.read_clocks(n) for n in self.errors}
        previous_day, self.clock = self.clock.day, compute_clock(self.clock, readings)
        assert self.clock.day >= previous_day
        if self.clock.day > previous_day:
            self.renewal_times.append(get_day_start(self.clock))

    def run_for(self, seconds):
        for _ in range(round(seconds / 600)):
            end_time = self.time + 600
            # Like a real leader, do not skip a day that is shorter than one step.
            while self.time < get_day_end(self.clock) < end_time:
                self.time = get_day_end(self.clock)
                self.synchronize()
            self.time = end_time
            self.synchronize()

    def set_error(self, names, seconds):
        self.errors |= dict.fromkeys(names, seconds)
        self.synchronize()

    def reboot_all(self, downtime_seconds, error_seconds):
        self.time += downtime_seconds
        self.boot_times = dict.fromkeys(self.errors, self.time)
        self.set_error(list(self.errors), error_seconds)

    def get_cluster_times(self):
        return {find_node_time(self.clock, name, self.read_clocks(name)) for name in self.errors}


def test_one_fast_clock_does_not_advance_the_day():
    machines = Machines()
    machines.set_error("c", 400 * DAY + 11 * HOUR)
    machines.run_for(11 * HOUR)
    assert machines.clock.day == FIRST_DAY


@pytest.mark.parametrize("seconds", JUMPS)
@pytest.mark.parametrize("unreachable", ["", "a", "ab"])
def test_wrong_minority_changes_nothing_whoever_is_missing(seconds, unreachable):
    machines = Machines()
    machines.unreachable = unreachable
    machines.set_error("c", seconds)
    machines.run_for(DAY)
    assert machines.get_cluster_times() == {machines.time}
    assert (machines.clock.utc_offset, machines.renewal_times) == (0, [(FIRST_DAY + 1) * DAY])


@pytest.mark.parametrize("seconds", JUMPS)
@pytest.mark.parametrize("names", ["a", "abc"])
def test_corrected_jump_of_all_clocks_leaves_no_trace(seconds, names):
    machines, expected = Machines(names), Machines(names)
    machines.set_error(names, seconds)
    machines.run_for(HOUR)
    machines.set_error(names, 0)
    machines.run_for(DAY)
    expected.run_for(DAY + HOUR)
    assert (machines.clock, machines.renewal_times) == (expected.clock, expected.renewal_times)


@example(0, 60, 24)
@example(0, 61, 24)
@example(13, -800, 41)
@example(1, -99_233_071, 53)
@example(18, -69_804_607, 64)
@given(st.integers(0, 23), st.integers(-(10**8), 10**8), st.integers(0, 60))
def test_jump_of_any_duration_renews_no_budget_early_and_days_return_to_midnight(
    hour, seconds, duration_hours
):
    machines = Machines(hour=hour)
    jump_time = machines.time
    machines.set_error("abc", seconds)
    machines.run_for(duration_hours * HOUR)
    machines.set_error("abc", 0)
    correction_time = machines.time
    machines.run_for(6 * DAY)

    def get_time_of_day(time):
        return (time + seconds * (jump_time < time <= correction_time)) % DAY

    times = [FIRST_DAY * DAY, *machines.renewal_times]
    assert machines.time - times[-1] <= DAY
    for day, time in enumerate(times, FIRST_DAY):  # At most one budget is lost in all.
        assert -MAXIMUM_SPREAD_SECONDS <= time - day * DAY <= DAY + MAXIMUM_SPREAD_SECONDS
    days = list(itertools.pairwise(times))
    assert all(DAY - 60 <= end - start <= 2 * DAY + 60 for start, end in days)
    # The jump and its correction can each lengthen the one day that starts next, until a midnight.
    long_days = [(start, end) for start, end in days if end - start > DAY + 60]
    for step_time, (start, end) in itertools.product((jump_time, correction_time), list(long_days)):
        if start == min(time for time in times if time > step_time):
            assert get_time_of_day(start) != 0
            assert get_time_of_day(end) == 0 or end - start == 2 * DAY
            long_days = [day for day in long_days if day != (start, end)]
    assert not long_days
    # After that, only a small delay can be left, of which each day removes a minute.
    delays = [time % DAY for time in times if time > correction_time][1:]
    assert delays[0] <= MAXIMUM_SPREAD_SECONDS
    assert delays[1:] == [max(delay - 60, 0) for delay in delays[:-1]]


@pytest.mark.parametrize("seconds", JUMPS)
def test_jump_that_is_corrected_within_a_day_moves_no_renewal(seconds):
    machines = Machines()
    machines.set_error("abc", seconds + 100)
    machines.run_for(DAY)
    machines.set_error("abc", 0)
    machines.run_for(2 * DAY)
    expected_times = [(FIRST_DAY + index) * DAY for index in (1, 2, 3)]
    assert machines.renewal_times == pytest.approx(expected_times, abs=60)


def test_small_step_forward_is_spread_over_several_days():
    machines = Machines()
    machines.set_error("abc", 150)
    machines.run_for(4 * DAY)
    assert [DAY - time % DAY for time in machines.renewal_times] == [60, 120, 150, 150]


@pytest.mark.parametrize(
    ("names", "wrong_names", "unreachable"), [("abcde", "ab", "de"), ("abc", "a", "bc")]
)
def test_wrong_minority_renews_nothing_after_a_reboot(names, wrong_names, unreachable):
    machines = Machines(names)
    machines.unreachable = unreachable
    machines.time += HOUR
    machines.boot_times = dict.fromkeys(names, machines.time)
    machines.set_error(wrong_names, DAY)
    machines.unreachable = ""
    machines.synchronize()
    assert machines.clock.day == FIRST_DAY
    assert get_day_end(machines.clock) + machines.clock.utc_offset == (FIRST_DAY + 1) * DAY


@pytest.mark.parametrize("error_seconds", [-2 * HOUR, -FIRST_DAY * DAY])
def test_downtime_that_the_clocks_learn_later_belongs_to_the_day(error_seconds):
    machines = Machines()
    machines.reboot_all(2 * HOUR, error_seconds)
    machines.set_error("abc", 0)
    assert get_day_end(machines.clock) + machines.clock.utc_offset == (FIRST_DAY + 1) * DAY


@pytest.mark.parametrize("names", ["a", "abc"])
@pytest.mark.parametrize(
    ("downtime_seconds", "error_seconds", "uptime"),
    [
        (60, 0, 0),
        (2 * HOUR, 0, 600),
        (5, 0, HOUR),
        (2 * HOUR, -2 * HOUR, HOUR),
        (2 * HOUR, -FIRST_DAY * DAY, HOUR),
        pytest.param(
            5, 0, 600, marks=pytest.mark.xfail(strict=True, reason="equals a missed downtime")
        ),
    ],
)
def test_jump_after_the_downtime_is_known_renews_no_budget(
    names, downtime_seconds, error_seconds, uptime
):
    machines = Machines(names, hour=2)
    machines.reboot_all(downtime_seconds, error_seconds)
    machines.set_error(names, 0)
    machines.run_for(uptime)
    machines.set_error(names, 18 * HOUR)
    machines.run_for(DAY)
    assert machines.renewal_times[0] >= (FIRST_DAY + 1) * DAY - downtime_seconds


@pytest.mark.parametrize(
    ("error_seconds", "unreachable", "uptime"),
    [(-2 * HOUR, "", HOUR - 600), (-FIRST_DAY * DAY, "", 5 * HOUR), (0, "bc", 5 * HOUR)],
)
def test_downtime_that_a_majority_confirms_late_belongs_to_the_day(
    error_seconds, unreachable, uptime
):
    machines = Machines()
    machines.unreachable = unreachable
    machines.reboot_all(2 * HOUR, error_seconds)
    machines.run_for(uptime)
    machines.unreachable = ""
    machines.set_error("abc", 0)
    machines.run_for(2 * HOUR)
    assert get_day_end(machines.clock) + machines.clock.utc_offset == (FIRST_DAY + 1) * DAY


@pytest.mark.parametrize("hour", [1, 12, 20, 23.5])
@pytest.mark.parametrize("downtime_hours", [7, 13.5, 24, 55])
@pytest.mark.parametrize("uptime", [0, 2 * HOUR])
def test_each_day_after_a_late_downtime_has_one_budget(hour, downtime_hours, uptime):
    machines = Machines(hour=hour)
    machines.reboot_all(downtime_hours * HOUR, -FIRST_DAY * DAY)
    machines.run_for(uptime)
    machines.set_error("abc", 0)
    machines.run_for(HOUR)
    for _ in range(3):
        day, seconds = machines.clock.day, DAY - machines.time % DAY
        machines.run_for(seconds - 600)
        assert machines.clock.day == day
        machines.run_for(600)
        assert machines.clock.day == day + 1


def test_wrong_step_of_over_a_day_after_a_reboot_renews_the_budget_once():
    machines = Machines(hour=20)
    day = machines.clock.day
    machines.reboot_all(0, 0)
    machines.run_for(60)
    machines.set_error("abc", 25 * HOUR)
    machines.run_for(3.5 * HOUR)
    assert machines.clock.day == day + 1


def test_late_downtime_ends_no_day_at_a_midnight_from_before_the_reboot():
    machines = Machines()
    machines.reboot_all(10, 30 * HOUR)
    machines.set_error("abc", 0)
    machines.run_for(2 * HOUR)
    day = machines.clock.day
    machines.reboot_all(10, -HOUR)
    machines.set_error("abc", 0)
    machines.run_for(2 * HOUR)
    assert machines.clock.day == day


@pytest.mark.parametrize("error_hours", [13, 30, 35])
def test_corrected_reboot_with_clocks_ahead_renews_the_budget_early_once(error_hours):
    machines = Machines()
    machines.reboot_all(10, error_hours * HOUR)
    machines.set_error("abc", 0)
    machines.run_for(11 * HOUR)
    assert machines.clock.day == FIRST_DAY + 1


@pytest.mark.parametrize(("hour", "error_hours"), [(23, [8, 0]), (2, [40, 27, 14, 0])])
def test_late_or_stepwise_correction_after_a_reboot_adds_no_early_renewal(hour, error_hours):
    machines = Machines(hour=hour)
    machines.reboot_all(10, error_hours[0] * HOUR)
    day = machines.clock.day
    for hours in error_hours[1:]:
        machines.run_for(1.5 * HOUR)
        machines.set_error("abc", hours * HOUR)
    machines.run_for(DAY - machines.time % DAY - 600)
    assert machines.clock.day == day
    machines.run_for(1_200)
    assert machines.clock.day == day + 1


def test_step_back_across_midnight_after_a_correct_reboot_delays_no_renewal():
    machines = Machines()
    machines.reboot_all(120, 0)
    machines.run_for(11 * HOUR)
    machines.set_error("abc", -HOUR)
    machines.run_for(1.5 * HOUR)
    machines.set_error("abc", 0)
    assert machines.renewal_times == [(FIRST_DAY + 1) * DAY]


DELAYED_RENEWAL = pytest.mark.xfail(strict=True, reason="journal/bugs/wrong-clocks-renew-budget.md")


@pytest.mark.parametrize(
    ("downtime_hours", "error_hours"),
    [
        *[(2, 25), (2, 1_000), (7, 25), (7, 1_000), (49, 25)],
        pytest.param(25, 25, marks=DELAYED_RENEWAL),
        pytest.param(25, 1_000, marks=DELAYED_RENEWAL),
        pytest.param(49, 1_000, marks=DELAYED_RENEWAL),
    ],
)
def test_late_downtime_with_a_midnight_renews_the_budget_once(downtime_hours, error_hours):
    machines = Machines(hour=20)
    days = {machines.clock.day}
    machines.reboot_all(downtime_hours * HOUR, -error_hours * HOUR)
    machines.run_for(60)
    days.add(machines.clock.day)
    machines.set_error("abc", 0)
    machines.run_for(HOUR)
    assert len(days | {machines.clock.day}) == 1 + (downtime_hours > 4)


@pytest.mark.parametrize("seconds", [-5, 5])
def test_small_step_after_a_late_downtime_keeps_the_day_at_midnight(seconds):
    machines = Machines()
    machines.reboot_all(2 * HOUR, -2 * HOUR)
    machines.set_error("abc", 0)
    machines.run_for(2 * HOUR)
    machines.set_error("abc", seconds)
    assert get_day_end(machines.clock) + machines.clock.utc_offset == (FIRST_DAY + 1) * DAY


def test_jump_hours_after_a_reboot_with_correct_clocks_renews_no_budget():
    machines = Machines(hour=2)
    machines.reboot_all(60, 0)
    machines.run_for(8 * HOUR)
    machines.set_error("abc", 13 * HOUR)
    machines.run_for(2 * HOUR)
    assert machines.clock.day == FIRST_DAY


def test_small_step_back_extends_the_day():
    machines = Machines()
    machines.set_error("abc", -5)
    machines.run_for(DAY)
    assert machines.renewal_times == [(FIRST_DAY + 1) * DAY + 5]


def test_downtime_of_all_machines_counts():
    machines = Machines()
    machines.reboot_all(3 * DAY, 0)
    assert (machines.clock.day, machines.get_cluster_times()) == (FIRST_DAY + 3, {machines.time})


@pytest.mark.parametrize("seconds", JUMPS)
def test_boot_with_wrong_clocks_never_moves_the_cluster_time_back(seconds):
    machines = Machines()
    earlier_time = machines.time
    machines.reboot_all(60, seconds)
    [boot_time] = machines.get_cluster_times()
    machines.set_error("abc", 0)
    assert machines.get_cluster_times() == {boot_time}
    assert boot_time >= earlier_time
    assert boot_time + machines.clock.utc_offset == machines.time
    machines.run_for(2 * DAY)
    assert (get_day_end(machines.clock) + machines.clock.utc_offset) % DAY == 0
    assert len(machines.renewal_times) <= 3
    if seconds == 20 * HOUR:  # The day after its early renewal is long, and has not ended.
        machines.run_for(DAY)
    assert (get_day_start(machines.clock) + machines.clock.utc_offset) % DAY == 0


def test_uptime_that_fell_behind_is_corrected():
    machines = Machines()
    machines.run_for(HOUR)
    readings = {name: machines.read_clocks(name) for name in "ab"} | {"c": None}
    readings["a"] = readings["a"]._replace(uptime=readings["a"].uptime - 600)
    clock = compute_clock(machines.clock, readings)
    assert find_node_time(clock, "a", readings["a"]) == machines.time


@pytest.mark.parametrize("error_days", [-20_000, -1, 0.1, 1.1, 365])
async def test_gateway_with_a_wrong_clock_schedules_nothing(harness, error_days):
    device, reading = harness.devices[0], read_local_clocks()
    boot = Boot(reading.boot_id, (FIRST_DAY + error_days) * DAY - reading.uptime)
    clock = Clock(FIRST_DAY, boots={"node0": boot})
    await harness.context.metadata.transact({}, {CLOCK_KEY: encode_value(clock)})
    with pytest.raises(RetryLaterError, match="not confirmed this node's time"):
        await device.check_in()
    assert (await harness.read_record(device)).progress.due_time is None


@pytest.mark.parametrize("error_days", [-FIRST_DAY, -0.3, 0.6, 2])
@pytest.mark.parametrize("first_reachable", ["abc", "ab", "a"])
async def test_wrong_clock_of_the_initializing_node_does_not_move_the_days(
    harness, error_days, first_reachable
):
    machines, metadata = Machines(), harness.context.metadata
    machines.errors["a"], reachable = error_days * DAY, first_reachable
    clock = Clock(int(machines.read_clocks("a").wall_time // DAY))
    await metadata.transact({}, {CLOCK_KEY: encode_value(clock), HEAD_KEY: encode_value(Head())})

    async def read_clocks():
        return {name: machines.read_clocks(name) if name in reachable else None for name in "abc"}

    driver = WallClockDriver(harness.context, read_clocks)
    await driver._update_record()
    reachable = "abc"
    clock = await driver._update_record()
    assert (clock.day, get_day_end(clock)) == (FIRST_DAY, (FIRST_DAY + 1) * DAY)
    assert find_node_time(clock, "a", machines.read_clocks("a")) == machines.time


@pytest.mark.parametrize("remaining_seconds", [2.0, 4.0, 6.0, 9.0])
async def test_leader_of_a_large_cohort_wakes_before_the_deadline(monkeypatch, remaining_seconds):
    view = Mock(head=Head(deadline=remaining_seconds))
    view.control.plan = Mock(cohort_size=5000, round_seconds=60.0)
    monkeypatch.setattr(wall_clock, "find_cluster_time", lambda *_: 0.0)
    monkeypatch.setattr(asyncio, "timeout", timeout := Mock(side_effect=TimeoutError))

    await WallClockDriver(Mock(), Mock()).wait_for_time(view, Mock(), 0.25)

    timeout.assert_called_once_with(remaining_seconds - wall_clock._MERGE_LEAD_SECONDS)


@pytest.mark.parametrize("error_days", [-400.3, -0.3, 0.6])
def test_first_day_ends_at_midnight_if_two_clocks_disagreed_at_its_start(error_days):
    machines = Machines()
    machines.clock, machines.unreachable = Clock(0), "c"
    machines.set_error("a", error_days * DAY)
    machines.unreachable = ""
    machines.synchronize()
    assert get_day_end(machines.clock) + machines.clock.utc_offset == (FIRST_DAY + 1) * DAY


def test_window_ends_at_the_deadline_or_the_whole_hour():
    window = Window(4, DAY - 100, DAY)
    expected = Clock(1, window=Window(5, DAY, DAY + 120))
    assert create_next_clock(Clock(0), window, DAY + 120, (0,)) == expected
    assert create_next_clock(Clock(0), window, 2 * DAY, (0,)).window.end == DAY + HOUR


async def test_shards_get_a_window_only_after_the_steps_at_its_start(monkeypatch):
    monkeypatch.setattr(simulated_clock, "write_clock", write_clock := AsyncMock(return_value=True))
    driver = simulated_clock.SimulatedClockDriver(Mock())
    view = Mock(clock=Clock(0, window=Window(0, 0, 10)), head=Head(deadline=20))
    view.control.plan.round_seconds = view.schedule.count_cohort.return_value = 10
    view.schedule.get_deadline.return_value = 20
    driver.get_round_time(view)
    shard = asyncio.create_task(driver.barrier.finish_window(WindowRequest(0, 1, 0)))
    await driver.barrier.completed.wait()
    assert driver.get_round_time(view).now == 10
    await driver.wait_for_time(view, Mock(), 0)

    view.clock = write_clock.call_args.args[2]
    assert driver.get_round_time(view) == (10, False)
    assert (await driver.barrier.finish_window(WindowRequest(0, 1, -1))).index == 0
    await driver.wait_for_time(view, Mock(), 0)
    assert (await driver.barrier.finish_window(WindowRequest(0, 1, -1))).index == 1
    await shard


async def test_barrier_waits_for_every_live_shard(monkeypatch):
    barrier = ShardBarrier()
    with pytest.raises(NotLeaderError):
        await barrier.finish_window(WindowRequest(0, 2, 0))
    barrier.set_window(Window(0, 0, 10))
    waiting = asyncio.create_task(barrier.finish_window(WindowRequest(0, 2, 0)))
    await barrier.finish_window(WindowRequest(1, 2, -1))
    await asyncio.sleep(0)
    assert not barrier.is_finished()
    monkeypatch.setattr(simulated_clock, "_SHARD_LEASE_SECONDS", -1)
    assert barrier.is_finished()
    barrier.set_window(Window(1, 10, 20))
    assert (await waiting).index == 1
    assert not barrier.is_finished()
