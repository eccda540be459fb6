import asyncio
import time

import pytest

from sparsefed.coordinator.clock import simulated_clock
from sparsefed.coordinator.clock.simulated_clock import (
    NotLeaderError,
    ShardBarrier,
    create_next_clock,
)
from sparsefed.coordinator.clock.wall_clock import synchronize_clock
from sparsefed.coordinator.gateway.admission import RetryLaterError
from sparsefed.coordinator.state.records import CLOCK_KEY, Clock, Window, encode_value

DAY = 86_400.0


def test_one_fast_clock_does_not_advance_the_day():
    clock = synchronize_clock(Clock(10), {"a": 10.5 * DAY, "b": 10.5 * DAY, "c": 400 * DAY})
    assert clock == Clock(10, {"c": -389.5 * DAY})


def test_day_advances_with_a_majority_despite_one_slow_clock():
    assert synchronize_clock(Clock(10), {"a": 11 * DAY, "b": 11 * DAY + 1, "c": 0.0}).day == 11


def test_day_never_decreases():
    assert synchronize_clock(Clock(10), {"a": DAY, "b": DAY, "c": DAY}).day == 10


def test_one_reset_clock_beside_a_missing_node_moves_nobody():
    assert synchronize_clock(Clock(10), {"a": 10.5 * DAY, "b": 0.0, "c": None}) == Clock(10)


def test_days_go_on_after_a_clock_that_was_far_ahead_is_corrected():
    clock = synchronize_clock(Clock(400), {"a": 10.5 * DAY})
    assert clock == Clock(400, {"a": 389.5 * DAY})
    assert synchronize_clock(clock, {"a": 11.5 * DAY}) == Clock(401, clock.offsets)


@pytest.mark.parametrize("error_days", [-20_000, -1, 1.1, 365])
async def test_gateway_with_a_wrong_clock_schedules_nothing(harness, error_days):
    device = harness.devices[0]
    clock = Clock(20_000, {"node0": (20_000 + error_days) * DAY - time.time()})
    await harness.context.metadata.transact({}, {CLOCK_KEY: encode_value(clock)})
    with pytest.raises(RetryLaterError, match="not in day 20000"):
        await device.check_in()
    assert (await harness.read_record(device)).due_time is None


def test_minority_of_reachable_nodes_changes_nothing():
    assert synchronize_clock(Clock(10), {"a": 12 * DAY, "b": None, "c": None}) == Clock(10)


def test_window_ends_at_the_deadline_or_the_whole_hour():
    window = Window(4, DAY - 100, DAY)
    assert create_next_clock(window, DAY + 120) == Clock(1, window=Window(5, DAY, DAY + 120))
    assert create_next_clock(window, 2 * DAY).window.end == DAY + 3600


async def test_barrier_waits_for_every_live_shard(monkeypatch):
    barrier = ShardBarrier()
    with pytest.raises(NotLeaderError):
        await barrier.finish_window(0, 2, 0)
    barrier.set_window(Window(0, 0, 10))
    waiting = asyncio.create_task(barrier.finish_window(0, 2, 0))
    await barrier.finish_window(1, 2, -1)
    await asyncio.sleep(0)
    assert not barrier.is_finished()
    monkeypatch.setattr(simulated_clock, "_SHARD_LEASE_SECONDS", -1)
    assert barrier.is_finished()
    barrier.set_window(Window(1, 10, 20))
    assert (await waiting).index == 1
    assert not barrier.is_finished()
