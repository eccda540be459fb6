"""A gateway accepts connections only if all earlier ones are busy or do not accept them."""

from itertools import count
from types import SimpleNamespace

from sparsefed.coordinator.gateway import steering


def test_gateways_join_in_order_and_leave_after_the_burst(monkeypatch):
    clock = SimpleNamespace(now=0.0, cpu_seconds=0.0)
    clock.monotonic, clock.thread_time = lambda: clock.now, lambda: clock.cpu_seconds
    monkeypatch.setattr(steering, "time", clock)
    first, second, _ = gateways = steering.create_steering(3)

    def list_accepting(*claiming, core_share=0.1, seconds=1):
        clock.now += seconds
        clock.cpu_seconds += core_share * seconds
        for gateway in claiming:
            gateway.claim_connections()
        return [index for index, gateway in enumerate(gateways) if not gateway.is_claimed()]

    assert list_accepting(first) == [0]
    assert first.is_load_light()
    assert list_accepting(first, core_share=0.95) == [0, 1, 2]
    assert list_accepting(first, second) == [0, 1]
    assert not second.is_load_light()
    second.mark_busy()
    assert list_accepting(second) == [0, 1, 2]
    assert list_accepting(first, second, seconds=100) == [0]
    assert list_accepting() == [0]
    assert list_accepting() == [0, 1, 2]


def test_gateway_moves_behind_those_with_emptier_upload_buffers(monkeypatch):
    clock = SimpleNamespace(monotonic=count(1.0).__next__, thread_time=float)
    monkeypatch.setattr(steering, "time", clock)
    gateways = steering.create_steering(3)

    def list_accepting(*buffer_shares):
        for gateway, share in zip(gateways, buffer_shares, strict=True):
            gateway.report_uploads(share)
            gateway.claim_connections()
        return [index for index, gateway in enumerate(gateways) if not gateway.is_claimed()]

    assert list_accepting(0.4, 0, 0) == [0]
    assert list_accepting(0.5, 0, 0) == [1]
    assert list_accepting(0.5, 0.5, 0) == [2]
    assert list_accepting(1.2, 0.9, 1.1) == [1]
    assert list_accepting(0.3, 0.9, 0.1) == [0]
