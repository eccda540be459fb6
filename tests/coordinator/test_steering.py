"""A node's gateways agree on whether one of them gets all connections."""

import asyncio
from types import SimpleNamespace

from sparsefed.coordinator.gateway import device_listener


async def test_connections_stay_spread_until_the_saturated_gateway_has_long_been_calm(monkeypatch):
    clock, decisions = SimpleNamespace(now=0.0, tick_count=0), []

    def count_tick():
        clock.tick_count += 1
        return 0.0

    async def advance_clock(now):
        clock.now, clock.tick_count = now, 0
        decisions.clear()
        while clock.tick_count < 20:
            await asyncio.sleep(0.001)
        return decisions

    fake_time = SimpleNamespace(monotonic=lambda: clock.now, thread_time=count_tick)
    monkeypatch.setattr(device_listener, "time", fake_time)
    monkeypatch.setattr(device_listener, "_STEERING_SECONDS", 0.001)
    monkeypatch.setattr(
        device_listener,
        "steer_connections",
        lambda _, is_concentrated: decisions.append(is_concentrated),
    )
    gateways = [
        SimpleNamespace(is_saturated=is_saturated, count_waiting_requests=lambda: 1)
        for is_saturated in (lambda: clock.now == 1, lambda: False)
    ]
    tasks = [asyncio.create_task(device_listener._steer_by_load(item, None)) for item in gateways]

    assert set(await advance_clock(0)) == {True}
    assert set(await advance_clock(1)) == {False}
    assert set(await advance_clock(50)) == {False}
    assert await advance_clock(70) == [True]
    for task in tasks:
        task.cancel()
