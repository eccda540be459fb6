import selectors
import socket
import struct
import threading

import numpy as np
import pytest

from sparsefed.simulation.devices.link import Fault, Link
from sparsefed.simulation.scenario.fleet import LinkProfile

REQUEST, RESPONSE = b"q" * 1000, b"r" * 3000
BYTES_PER_SECOND, LATENCY_SECONDS = 1000.0, 0.5


def wait_for_socket(connection, event, timeout_seconds):
    with selectors.DefaultSelector() as selector:
        selector.register(connection, event)
        return bool(selector.select(timeout_seconds))


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield server


@pytest.fixture
def link():
    profile = LinkProfile(BYTES_PER_SECOND, LATENCY_SECONDS, 0.1, 0.4, 0.2)
    generator = np.random.default_rng(1)
    link = Link(profile, generator, lambda time: time < 1e6, lambda: None, wait_for_socket)
    yield link
    link.close_socket()


@pytest.fixture
def sockets(link, listener):
    """The device's socket, and the gateway's end of the connection."""
    device = link.create_socket(socket.AF_INET)
    device.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    device.settimeout(10)
    device.connect(listener.getsockname())
    with listener.accept()[0] as gateway:
        yield device, gateway


def test_exchange_takes_simulated_time_and_counts_headers(link, sockets):
    device, gateway = sockets
    device.send(REQUEST)
    assert gateway.recv(10_000) == REQUEST
    gateway.sendall(RESPONSE)
    assert device.recv(10_000) == RESPONSE
    assert link.time == pytest.approx(2 * LATENCY_SECONDS + 4000 / BYTES_PER_SECOND)
    link.close_socket()
    # SYN, SYN-ACK, ACK, request, response and reset, and at most two separate acknowledgements.
    assert 4000 + 6 * 66 <= link.take_wire_bytes()[0] - 16 <= 4000 + 8 * 66
    assert link.take_wire_bytes() == {}


@pytest.mark.parametrize("fault", [Fault.REQUEST_CUT, Fault.RESPONSE_CUT, Fault.RESPONSE_LOSS])
def test_fault_spares_the_exchange_before_a_deferred_payload(link, sockets, fault):
    device, gateway = sockets
    link.announce_request(50_000)
    link.fault = fault
    assert device.send(REQUEST) == len(REQUEST)
    gateway.sendall(b"interim")
    assert device.recv(10_000) == b"interim"


def test_slow_host_costs_no_simulated_time(link, sockets):
    device, gateway = sockets
    device.settimeout(0.001)
    device.send(REQUEST)
    threading.Timer(0.05, gateway.sendall, [RESPONSE]).start()
    assert device.recv(10_000) == RESPONSE
    assert link.time == pytest.approx(2 * LATENCY_SECONDS + 4000 / BYTES_PER_SECOND)


def test_gateway_that_exceeds_the_real_timeout_stays_silent(link, listener, monkeypatch):
    monkeypatch.setattr("sparsefed.simulation.devices.link.REQUEST_TIMEOUT_SECONDS", 0.05)
    device = link.create_socket(socket.AF_INET)
    device.connect(listener.getsockname())
    device.settimeout(3)
    with listener.accept()[0] as gateway:
        with pytest.raises(TimeoutError):
            device.recv(10_000)
        gateway.sendall(RESPONSE)
        with pytest.raises(TimeoutError):
            device.recv(10_000)
    assert link.time == LATENCY_SECONDS + 2 * 3


def test_wire_bytes_belong_to_the_day_on_which_they_move(link, sockets):
    device, _ = sockets
    device.send(REQUEST)
    link.advance_to(86_400.0)
    device.send(2 * REQUEST)
    wire_bytes = link.take_wire_bytes()
    assert 1000 < wire_bytes[0] < 2000 < wire_bytes[1] < 3000


def test_lost_request_costs_bytes_but_never_arrives(link, sockets):
    device, gateway = sockets
    link.fault = Fault.REQUEST_LOSS
    assert device.send(REQUEST) == len(REQUEST)
    with pytest.raises(TimeoutError):
        device.recv(10_000)
    link.close_socket()
    assert link.take_wire_bytes()[0] > len(REQUEST)
    with pytest.raises(ConnectionResetError):
        gateway.recv(10_000)


def test_lost_response_follows_a_delivered_request(link, sockets):
    device, gateway = sockets
    link.fault = Fault.RESPONSE_LOSS
    device.send(REQUEST)
    assert gateway.recv(10_000) == REQUEST
    gateway.sendall(RESPONSE)
    for _ in range(2):
        with pytest.raises(TimeoutError):
            device.recv(10_000)
    assert link.take_wire_bytes()[0] > len(REQUEST + RESPONSE)


def test_cut_request_delivers_a_prefix(link, sockets):
    device, gateway = sockets
    link.fault = Fault.REQUEST_CUT
    assert 0 < device.send(REQUEST) == len(gateway.recv(10_000)) < len(REQUEST)
    with pytest.raises(ConnectionResetError):
        device.send(REQUEST)


def test_cut_response_delivers_a_prefix(link, sockets):
    device, gateway = sockets
    link.fault = Fault.RESPONSE_CUT
    gateway.sendall(RESPONSE)
    assert 0 < len(device.recv(10_000)) < len(RESPONSE)
    with pytest.raises(ConnectionResetError):
        device.recv(10_000)


def test_refused_connection_raises(link):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        with pytest.raises(ConnectionRefusedError):
            link.create_socket(socket.AF_INET).connect(unused.getsockname())


def test_offline_device_moves_no_bytes(link, listener):
    link.advance_to(1e6)
    with pytest.raises(OSError, match="offline"):
        link.create_socket(socket.AF_INET).connect(listener.getsockname())
    assert link.take_wire_bytes() == {}


def test_faults_are_drawn_in_the_order_in_which_they_can_happen(link):
    faults = [link.start_request() and link.fault for _ in range(20_000)]
    shares = {fault: faults.count(fault) / len(faults) for fault in Fault}
    assert shares == pytest.approx(
        {
            Fault.REQUEST_LOSS: 0.1,
            Fault.REQUEST_CUT: 0.9 * 0.1,
            Fault.RESPONSE_CUT: 0.9 * 0.1,
            Fault.RESPONSE_LOSS: 0.9 * 0.8 * 0.4,
        },
        abs=0.01,
    )


def test_time_header_includes_the_upload_time(link):
    link.window_start = 100.0
    link.advance_to(112.5)
    link.announce_request(3000)
    assert link.start_request() == b"T:15.5\r\n"
