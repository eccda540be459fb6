import asyncio
import itertools
import random
from types import SimpleNamespace

import pytest

from sparsefed.coordinator.gateway import admission, batching, pacing
from sparsefed.coordinator.gateway.batching import Batcher
from sparsefed.protocol.messages import Action


def create_batcher(maximum_size, delay_seconds):
    batches = asyncio.Queue()
    return Batcher(batches.put, maximum_size, lambda *_: delay_seconds), batches


async def test_batches_are_bounded_and_keep_the_order():
    batcher, batches = create_batcher(3, 0)
    for item in range(7):
        batcher.submit(item)

    assert [await batches.get() for _ in range(3)] == [[0, 1, 2], [3, 4, 5], [6]]


@pytest.mark.parametrize(("maximum_size", "is_urgent"), [(2, False), (9, True)])
async def test_full_or_urgent_batch_ends_the_delay(maximum_size, is_urgent):
    batcher, batches = create_batcher(maximum_size, 3600)
    for _ in range(2):
        batcher.submit(0)
        await asyncio.sleep(0.01)
        assert batches.empty()
        batcher.submit(1, is_urgent)
        assert await batches.get() == [0, 1]


async def test_stalled_batch_does_not_delay_the_next_one():
    async def call_item(items):
        await items[0]()

    batcher, gate, results = Batcher(call_item, 1, lambda *_: 0), asyncio.Event(), asyncio.Queue()
    batcher.submit(gate.wait)
    batcher.submit(lambda: results.put("second"))
    assert await results.get() == "second"
    gate.set()


@pytest.mark.parametrize("function_name", ["read_view_and_devices", "commit_writes"])
async def test_failure_reaches_only_the_requests_of_its_batch(harness, monkeypatch, function_name):
    function, error = getattr(admission, function_name), OSError("the batch has failed")
    batch_indices, has_second_batch = itertools.count(), asyncio.Event()

    async def fail_first_batch(*arguments):
        if next(batch_indices) == 0:
            await has_second_batch.wait()
            raise error
        has_second_batch.set()
        return await function(*arguments)

    monkeypatch.setattr(admission, function_name, fail_first_batch)
    for name in ("_READ_BATCH_SIZE", "_WRITE_BATCH_SIZE"):
        monkeypatch.setattr(admission, name, 2)
    harness.admission = admission.Admission(harness.context)
    if function_name == "commit_writes":  # The first commit waits until its batch is full.
        writes = harness.admission._writes
        writes._get_delay = lambda *_: 0 if writes._batches else 3600

    requests = [device.check_in() for device in harness.devices]
    results = await asyncio.gather(*requests, return_exceptions=True)

    assert [result.action for result in results if result is not error] == [Action.TRAIN]
    assert harness.admission.waiting_count == 0


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(pacing, "time", clock)
    return clock


# At 500 requests/s, batches fill before the maximum delay.
@pytest.mark.parametrize(("request_rate", "expected_batch_count"), [(15, 281), (500, 270)])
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


def test_delay_is_short_only_while_requests_arrive_quickly_or_are_large(clock):
    pacer = pacing.Pacer()

    def is_delayed_at_rate(request_rate, byte_count=0):
        for _ in range(request_rate):
            clock.now += 1 / request_rate
            pacer.record_arrival(is_overlapping=True)
            pacer.record_transfer(byte_count)
        return pacer.choose_delay(50, age_seconds=0.2) > 0

    assert list(map(is_delayed_at_rate, (100, 3000, 100))) == [True, False, True]
    assert [is_delayed_at_rate(500, size) for size in (10_000, 500_000)] == [True, False]


@pytest.mark.parametrize("is_failing_over", [False, True])
def test_delay_is_short_during_a_failover(clock, is_failing_over):
    pacer = pacing.Pacer()
    pacer.limit_delay(60, is_failing_over)
    pacer.record_arrival(is_overlapping=True)
    assert (pacer.choose_delay(50, age_seconds=0.2) == 0) == is_failing_over


def test_lull_after_a_large_batch_does_not_end_the_delays(clock):
    pacer = pacing.Pacer()

    def wait_for_batch(request_count):
        start_time = clock.now
        for index in range(request_count):
            pacer.record_arrival(is_overlapping=index > 0)
        while delay := pacer.choose_delay(request_count, clock.now - start_time):
            clock.now += delay + 0.001
        return clock.now - start_time

    assert all(map(wait_for_batch, (100, 1, 1)))
    clock.now += 60
    assert [wait_for_batch(1) > 0 for _ in range(2)] == [True, False]


@pytest.mark.parametrize("blocked_stage", ["read", "commit"])
async def test_small_batch_waits_for_the_running_one(monkeypatch, blocked_stage):
    monkeypatch.setattr(batching, "_MAXIMUM_OVERLAP_DELAY_SECONDS", 3600)
    gate, batches = asyncio.Event(), asyncio.Queue()

    async def record_batch(items):
        await batches.put(items)
        await gate.wait()

    commits = Batcher(record_batch, 1000, lambda *_: 0)
    reads = Batcher(record_batch, 1000, lambda *_: 0, next_stage=commits)
    {"read": reads, "commit": commits}[blocked_stage].submit("blocked")
    assert await batches.get() == ["blocked"]
    for item in range(batching.SMALL_BATCH_SIZE):
        await asyncio.sleep(0)
        reads.submit(item, is_urgent=True)
    assert await batches.get() == list(range(batching.SMALL_BATCH_SIZE))

    for item in range(3):
        reads.submit(item, is_urgent=True)
        await asyncio.sleep(0)
    gate.set()
    assert await batches.get() == [0, 1, 2]


async def test_small_batch_overlaps_a_stalled_one_after_the_maximum_delay():
    gate, batches = asyncio.Event(), asyncio.Queue()

    async def record_batch(items):
        await batches.put(items)
        await gate.wait()

    batcher = Batcher(record_batch, 1000, lambda *_: 0)
    for item in range(2):
        batcher.submit(item)
        assert await batches.get() == [item]
    gate.set()
