import asyncio
import random
from types import SimpleNamespace

import pytest

from sparsefed.coordinator.gateway import pacing
from sparsefed.coordinator.gateway.batching import Batcher


async def test_each_call_gets_its_own_result_from_a_bounded_batch():
    sizes = []

    async def negate_items(items):
        sizes.append(len(items))
        return [-item for item in items]

    batcher = Batcher(negate_items, 4, lambda *_: 0)

    assert await asyncio.gather(*map(batcher.submit, range(10))) == [-item for item in range(10)]
    assert sizes == [4, 4, 2]


async def test_a_failure_reaches_only_the_calls_of_its_batch():
    async def invert_items(items):
        return [1 / item for item in items]

    batcher = Batcher(invert_items, 2, lambda *_: 0)
    results = await asyncio.gather(*map(batcher.submit, [0, 1, 2]), return_exceptions=True)
    assert list(map(type, results)) == [ZeroDivisionError, ZeroDivisionError, float]


@pytest.mark.parametrize(("maximum_size", "is_urgent"), [(2, False), (9, True)])
async def test_full_or_urgent_batch_ends_the_delay(maximum_size, is_urgent):
    async def count_items(items):
        return [len(items)] * len(items)

    batcher = Batcher(count_items, maximum_size, lambda *_: 3600)
    first = batcher.submit(0)
    await asyncio.sleep(0.01)
    assert not first.done()
    assert await asyncio.gather(first, batcher.submit(1, is_urgent)) == [2, 2]


async def test_stalled_batch_does_not_delay_the_next_one():
    async def await_items(futures):
        return [await future for future in futures]

    batcher, stalled = Batcher(await_items, 1, lambda *_: 0), asyncio.Future()
    first = batcher.submit(stalled)
    assert await batcher.submit(asyncio.sleep(0, "second")) == "second"
    stalled.set_result("first")
    assert await first == "first"


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(pacing, "time", clock)
    return clock


# At 200 requests/s, batches of 64 fill before the maximum delay.
@pytest.mark.parametrize(("request_rate", "expected_batch_count"), [(15, 281), (200, 315)])
def test_independent_arrivals_share_few_batches_within_the_maximum_delay(
    clock, request_rate, expected_batch_count
):
    pacer, generator, waiting_times, delays = pacing.Pacer(), random.Random(0), [], []
    busy_end_time = 0
    for _ in range(100_000):
        clock.now += 0.001
        if generator.random() < request_rate * 0.001:
            pacer.record_arrival(is_overlapping=bool(waiting_times) or clock.now < busy_end_time)
            waiting_times.append(clock.now)
        if waiting_times:
            age_seconds = clock.now - waiting_times[0]
            if not pacer.choose_delay(len(waiting_times), age_seconds):
                delays.append(age_seconds)
                waiting_times, busy_end_time = [], clock.now + 0.015
    assert len(delays) <= expected_batch_count
    assert max(delays) < pacing.MAXIMUM_DELAY_SECONDS + 0.002


@pytest.mark.parametrize(("client_count", "delay_share"), [(1, 0), (4, 0.1)])
def test_clients_that_wait_for_each_response_are_hardly_delayed(clock, client_count, delay_share):
    pacer, total_delay = pacing.Pacer(), 0
    while clock.now < 100:
        for index in range(client_count):
            pacer.record_arrival(is_overlapping=index > 0)
        start_time = clock.now
        while delay := pacer.choose_delay(client_count, clock.now - start_time):
            clock.now += delay + 0.001
        total_delay += clock.now - start_time
        clock.now += 0.02
    assert total_delay <= delay_share * 100


def test_delay_is_short_only_while_requests_arrive_quickly(clock):
    pacer = pacing.Pacer()

    def is_delayed_at_rate(request_rate):
        for _ in range(200):
            clock.now += 1 / request_rate
            pacer.record_arrival(is_overlapping=True)
        return pacer.choose_delay(50, age_seconds=0.2) > 0

    assert list(map(is_delayed_at_rate, (100, 1000, 100))) == [True, False, True]
