"""An agent with a large budget races a silent gateway against another one."""

import contextlib
import socket
import time

import pytest
from msgspec.structs import replace

from sparsefed.device.meter import load_meter_state
from sparsefed.device.observer import Observer
from sparsefed.device.routing import hedging
from sparsefed.device.transport import select_ssl_context
from tests.support.devices import device_link
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import (
    HOURLY,
    VirtualDevice,
    count_acknowledgements,
    create_square_manifest,
    replace_credential,
)
from tests.support.relays import Relay

SETTINGS = replace(HOURLY, daily_bytes=hedging.MINIMUM_DAILY_BYTES)


@pytest.fixture(autouse=True)
def _disable_timeouts(monkeypatch):
    """Only a hedge can then leave a silent node, and only a silent node causes one."""
    monkeypatch.setattr("sparsefed.device.transport.SHORTEST_TIMEOUT_SECONDS", 30.0)
    monkeypatch.setattr("sparsefed.device.metered_socket._CONNECT_TIMEOUT_SECONDS", 30.0)


@contextlib.contextmanager
def add_nodes(device, host="127.0.0.1"):
    """Yield two addresses of one gateway. The device's first choice is the first."""
    [target] = device.credential.addresses
    with Relay(target, host) as first, Relay(target, host) as second:
        device.is_hedging = True
        replace_credential(device, addresses=(first.address, second.address))
        yield first, second


def run_until_trained(device, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(hedging, "_MINIMUM_DELAY_SECONDS", 60.0)
        while device.agent.updates.pending is None:
            device.run_step()


def run_until_acknowledged(device, count=1):
    while count_acknowledgements(device) < count:
        device.run_step()
        assert device.observer.failures == []


@pytest.mark.parametrize("stage", ["handshake", "upload"])
def test_hedge_leaves_a_paused_node(start_fleet, monkeypatch, stage):
    coordinator, [device] = start_fleet(SETTINGS)
    with add_nodes(device) as nodes:
        if stage != "handshake":
            run_until_trained(device, monkeypatch)
        nodes[0].is_paused = True
        run_until_acknowledged(device)

    assert [node.connection_count for node in nodes] == [1, 1]
    assert coordinator.read_record(0).progress.receipt.sequence == 1
    extra_bytes = device.runner.meter.get_spent_bytes() - device.daily_wire_bytes.total()
    assert 0 <= extra_bytes <= hedging._HEDGE_WIRE_BYTES


def test_hedge_of_a_handshake_is_deferrable(start_fleet, monkeypatch):
    _, [device] = start_fleet(SETTINGS)
    marks = []

    def select_context(context, is_deferrable):
        marks.append(is_deferrable)
        return select_ssl_context(context, is_deferrable)

    monkeypatch.setattr("sparsefed.device.transport.select_ssl_context", select_context)
    with add_nodes(device) as nodes:
        nodes[0].is_paused = True
        run_until_acknowledged(device)

    assert marks == [False, True]


def test_hedge_leaves_a_machine_that_answers_no_syn(start_fleet):
    _, [device] = start_fleet(SETTINGS)
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as server,
        socket.create_connection(server.getsockname()),  # It fills the backlog.
    ):
        device.is_hedging, address = True, f"127.0.0.1:{server.getsockname()[1]}"
        replace_credential(device, addresses=(address, *device.credential.addresses))
        run_until_acknowledged(device)


@pytest.mark.parametrize("is_trained", [False, True])
def test_first_connection_wins_if_it_answers_first(start_fleet, monkeypatch, is_trained):
    _, [device] = start_fleet(SETTINGS)
    with add_nodes(device) as (first, second):
        if is_trained:
            run_until_trained(device, monkeypatch)
        first.is_paused = second.is_paused = True
        device.host.poll = lambda: setattr(first, "is_paused", not second.connection_count)
        run_until_acknowledged(device, 2)  # The budget pays for no second hedge so soon.

    assert (first.connection_count, second.connection_count) == (2, 1)


def test_small_budget_pays_for_no_hedge(start_fleet):
    _, [device] = start_fleet(replace(SETTINGS, daily_bytes=SETTINGS.daily_bytes - 1))
    with add_nodes(device) as (first, second):
        first.is_paused, poll_numbers = True, iter(range(8))
        device.host.poll = lambda: setattr(first, "is_paused", next(poll_numbers, None) is not None)
        run_until_acknowledged(device)
    assert second.connection_count == 0


def hedge_on_a_link(directory):
    """Pause the device's node in every contact. Return the connections to the other node."""
    host = device_link.GATEWAY_ADDRESS
    gateway_end = device_link.create_interface(host)
    manifest = create_square_manifest(124)
    with ThreadedCoordinator(directory, manifest, SETTINGS, [512], host) as coordinator:
        device = VirtualDevice(coordinator, coordinator.credentials[0])
        with add_nodes(device, host) as nodes:
            device_end = device_link.create_interface(device_link.DEVICE_ADDRESS)

            def check_saved_meter():
                """This is all that counts after a crash."""
                wire_bytes = device_link.read_interface_bytes()
                state = load_meter_state(device.storage, Observer())
                assert wire_bytes <= state.count_spent_bytes(state.uptime) <= SETTINGS.daily_bytes

            device.host.poll = check_saved_meter
            with device_link.LossyRelay([gateway_end, device_end], loss=0.0):
                for count in range(1, 5):
                    nodes[0].is_paused = True
                    run_until_acknowledged(device, count)
                    nodes[0].is_paused = False  # It answers the abandoned connection.
                    time.sleep(0.3)
                    check_saved_meter()
                    replace_credential(device)  # It forgets the failed node, and its last hedge.
            device.close()
    return nodes[1].connection_count


@pytest.mark.integration
def test_saved_meter_covers_the_interface_throughout_hedges(tmp_path):
    device_link.require_namespaces()
    assert device_link.run_in_thread(hedge_on_a_link, tmp_path) >= 4
