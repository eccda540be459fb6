"""A standby gateway accepts connections only if the primary one is busy or does not accept them."""

import copy
from types import SimpleNamespace

import pytest

from sparsefed.coordinator.gateway import steering


@pytest.mark.parametrize(("core_share", "is_saturated"), [(0.95, False), (0.0, True)])
def test_standby_gateway_accepts_until_the_load_has_long_been_light(
    monkeypatch, core_share, is_saturated
):
    clock = SimpleNamespace(now=0.0, cpu_seconds=0.0)
    clock.monotonic, clock.thread_time = lambda: clock.now, lambda: clock.cpu_seconds
    monkeypatch.setattr(steering, "time", clock)
    primary = steering.Steering()
    standby = copy.copy(primary)

    def count_shared_seconds(seconds, core_share=0.1, is_saturated=False):
        count = 0
        for _ in range(seconds):
            clock.now += 1
            clock.cpu_seconds += core_share
            assert primary.may_accept(True, is_saturated)
            count += standby.may_accept(False, False)
        return count

    assert count_shared_seconds(10) == 0
    assert count_shared_seconds(1, core_share, is_saturated) == 1
    assert count_shared_seconds(100) == 60
