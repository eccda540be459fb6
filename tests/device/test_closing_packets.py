"""The meter charges the packets that follow a close, which no socket's counters show."""

import socket
import time
from functools import partial

import pytest

from sparsefed.device.host import Host
from sparsefed.device.meter import WireMeter, write_first_meter
from sparsefed.device.metered_socket import MeteredSocket, Timeouts
from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import CHECK_IN_WIRE_BYTES
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.slack import FULL_SEGMENT_BYTES
from tests.support.devices import device_link
from tests.support.devices.device_link import GATEWAY_ADDRESS, run_in_thread
from tests.support.relays import Relay

pytestmark = pytest.mark.integration

CREDENTIAL = Credential("device", 0, 256, b"", (), "", 0, 10_000_000)
STRAY_PACKET_SECONDS = 1.0


class ResponseServer(Relay):
    def read_target(self, connection):
        while request := connection.recv(100):
            connection.sendall(bytes(int(request)))


class LateCopyRelay(device_link.LossyRelay):
    """Reorders the first full segment, and repeats each one after more than a round trip."""

    def __init__(self, descriptors):
        super().__init__(descriptors, 0.0, delay_seconds=0.1)
        self._first_delays, self._segment_time = iter([0.02]), None

    def _choose_release_time(self, source, frame):
        self._is_full_segment = len(frame) > FULL_SEGMENT_BYTES
        release_time = super()._choose_release_time(source, frame)
        if not self._is_full_segment:
            return release_time
        # One time for all segments, so that a stall of this thread cannot restore their order.
        self._segment_time = self._segment_time or release_time
        return self._segment_time

    def _choose_copy_delays(self):
        return [next(self._first_delays, 0.0), 0.35] if self._is_full_segment else [0.0]


def measure_connection(create_relay, response_bytes):
    """Return the bytes of one connection at the interface, and in the meter."""
    write_first_meter(storage := MemoryStorage(), CREDENTIAL)
    meter = WireMeter(storage, CREDENTIAL, time.monotonic, Observer())
    gateway_end = device_link.create_interface(GATEWAY_ADDRESS)
    with (
        ResponseServer(host=GATEWAY_ADDRESS) as server,
        create_relay([gateway_end, device_link.create_interface(device_link.DEVICE_ADDRESS)]),
    ):
        connection = MeteredSocket(socket.socket(), meter, Timeouts(30, 30), Host(), False)
        connection.connect(server.server_address, CHECK_IN_WIRE_BYTES)
        if response_bytes:
            connection.send(b"%d" % response_bytes, response_bytes)
        while response_bytes:
            response_bytes -= len(connection.receive())
        connection.close(None)
        time.sleep(STRAY_PACKET_SECONDS)
        return device_link.read_interface_bytes(), meter.get_spent_bytes()


@pytest.mark.parametrize(
    ("create_relay", "response_bytes"),
    [
        (partial(device_link.FaultyRelay, faults=(), copy_count=2), 0),
        (LateCopyRelay, 3 * FULL_SEGMENT_BYTES),
    ],
    ids=["duplicated_fins", "late_retransmissions"],
)
def test_meter_counts_the_copies_that_follow_a_confirmed_close(create_relay, response_bytes):
    device_link.require_namespaces()
    interface_bytes, metered_bytes = run_in_thread(measure_connection, create_relay, response_bytes)
    assert metered_bytes >= 0.95 * interface_bytes
