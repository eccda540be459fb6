"""Real agents spend whole budgets on a faulty link, measured by the kernel's interface counters."""

import contextlib
import dataclasses
import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from sparsefed.device.routing.proxy import Proxy
from sparsefed.device.transport import CHECK_IN_WIRE_BYTES
from sparsefed.units import SECONDS_PER_DAY
from tests.support.coordinator_harness import START_TIME
from tests.support.devices import device_link
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import (
    VirtualDevice,
    replace_credential,
)
from tests.support.devices.device_link import GATEWAY_ADDRESS, LinkFault, run_in_thread
from tests.support.devices.trained_model import MANIFEST, SETTINGS, TIERS, install_trained_model
from tests.support.polling import wait_until
from tests.support.relays import Relay

pytestmark = pytest.mark.integration

DAILY_BYTES = 100_000
# The last retransmission of a gateway, with this budget, comes 1.6 s after the one before it.
QUIET_SECONDS = 2.0
ERROR_PAGE_SCENARIOS = ("proxy", "portal")
TCP_INFO_RETRANSMITS_UNACKED_AND_WINDOW = struct.Struct("=2xB21xI200xI")


class ErrorPageProxy(Relay):
    """Answers with a page of 20 kB that has no Content-Length."""

    def __init__(self):
        self._acknowledged_clients = set()
        super().__init__(host=GATEWAY_ADDRESS)

    def read_target(self, connection):
        def is_window_full():
            """A full receive buffer can also drop a segment, which is then never acknowledged.

            The window is then often zero, and Linux does not count those timeouts.
            """
            layout = TCP_INFO_RETRANSMITS_UNACKED_AND_WINDOW
            data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, layout.size)
            timeout_count, unacknowledged_count, window_bytes = layout.unpack(data)
            return unacknowledged_count == 0 or window_bytes == 0 or timeout_count >= 2

        client_address = connection.getpeername()
        try:
            connection.recv(1_000)
            connection.sendall(b"HTTP/1.0 503 Unavailable\r\n\r\n" + bytes(20_000))
            connection.shutdown(socket.SHUT_WR)
            wait_until(is_window_full)
        finally:
            self._acknowledged_clients.add(client_address)

    def delay_reads(self, device):
        """Fill the window before `device` reads. Otherwise its reset races with the page."""
        create_socket = device.create_socket

        def create_delayed_socket(family):
            connection = create_socket(family)
            receive = connection.recv

            def receive_after_page(size):
                wait_until(lambda: connection.getsockname() in self._acknowledged_clients)
                return receive(size)

            connection.recv = receive_after_page
            return connection

        device.create_socket = create_delayed_socket


@pytest.fixture(autouse=True)
def _require_namespaces():
    device_link.require_namespaces()


def spend_budget(device, generator, power_loss_probability):
    """Restart the device at once after each contact, until its meter allows no further one."""
    for _ in range(300):
        if device.wake_time > device.host.time + 10:
            device.storage.delete("schedule")
            device.reboot()
        if device.runner.meter.get_wait_seconds(CHECK_IN_WIRE_BYTES):
            return
        has_power_loss = generator.random() < power_loss_probability
        device.storage.crash_countdown = generator.randrange(4) if has_power_loss else None
        device.run_step()
        device.storage.crash_countdown = None


def wait_for_stray_packets(relay):
    time.sleep(max(relay.end_time - time.monotonic(), 0))
    earlier_bytes = None
    while earlier_bytes != (earlier_bytes := device_link.read_interface_bytes()):
        time.sleep(QUIET_SECONDS)


def measure_day(
    directory,
    faults=(),
    loss=0.0,
    scenario="download",
    daily_bytes=DAILY_BYTES,
    mtu=1_500,
    has_ipv6=False,
    has_load_balancer=False,
    has_short_backoff=False,
    has_delayed_acknowledgements=True,
    has_delayed_reads=True,
    **relay_options,
):
    """Return the bytes at the interface of one device on one day, and the device."""
    generator, manifest = random.Random(len(faults)), MANIFEST
    if scenario == "offer":
        table = [generator.random() for _ in range(2_700)]
        manifest = dataclasses.replace(MANIFEST, attributes={"table": table})
    gateway_end = device_link.create_interface(GATEWAY_ADDRESS, mtu, has_ipv6)
    if has_short_backoff:
        device_link.limit_retransmission_timeout()
    host = device_link.IPV6_ADDRESSES[GATEWAY_ADDRESS] if has_ipv6 else GATEWAY_ADDRESS
    with contextlib.ExitStack() as stack:
        coordinator = ThreadedCoordinator(directory, manifest, SETTINGS, TIERS, host)
        stack.enter_context(coordinator)
        if scenario == "offer":
            coordinator.restore_metadata(coordinator.copy_metadata())
            coordinator.manifest = MANIFEST  # The device's, whose host refuses any other.
        elif scenario not in ERROR_PAGE_SCENARIOS:
            install_trained_model(coordinator, directory)
        coordinator.set_daily_bytes(daily_bytes)
        credential = dataclasses.replace(coordinator.credentials[1], daily_bytes=daily_bytes)
        device = VirtualDevice(coordinator, credential, timeout_seconds=1.2)
        stack.callback(device.close)
        # Without an assignment, the download takes the whole budget.
        device.host.has_training_data = lambda: scenario == "training"
        if scenario in ERROR_PAGE_SCENARIOS:
            proxy = stack.enter_context(ErrorPageProxy())
            if has_delayed_reads:
                proxy.delay_reads(device)
            if scenario == "proxy":
                device.proxy = Proxy(f"http://{proxy.address}")
                device.reboot()
            else:
                replace_credential(device, addresses=(proxy.address,))
        if has_load_balancer:
            load_balancer = stack.enter_context(Relay(credential.addresses[0], host))
            replace_credential(device, addresses=(load_balancer.address,))
        ends = [
            gateway_end,
            device_link.create_interface(device_link.DEVICE_ADDRESS, mtu, has_ipv6),
        ]
        if not has_delayed_acknowledgements:
            device_link.disable_delayed_acknowledgements(host)
        relay = stack.enter_context(device_link.FaultyRelay(ends, faults, loss, **relay_options))
        spend_budget(device, generator, 0.1 if scenario == "training" else 0)
        wait_for_stray_packets(relay)
        assert device.host.time < START_TIME + SECONDS_PER_DAY
        return device_link.read_interface_bytes(), device


def draw_faults(seed):
    generator = random.Random(seed)
    return [
        LinkFault(start_bytes, generator.random() < 0.6, generator.random() < 0.4, seconds)
        for start_bytes in sorted(generator.sample(range(DAILY_BYTES), 3))
        for seconds in [generator.uniform(0.3, 2.5)]
    ]


SCENARIOS = {
    "downlink_stalls": {"faults": [LinkFault(n, True, False, 2.0) for n in (20_000, 50_000)]},
    "stall_before_a_response": {"faults": [LinkFault(1_500, True, False, 3.5)]},
    "uplink_cut_at_the_end": {"faults": [LinkFault(88_000, False, True, 3.5)]},
    "downlink_cut": {"faults": [LinkFault(40_000, True, True, 2.0)]},
    "uplink_stall": {"faults": [LinkFault(40_000, False, False, 2.0)]},
    "mtu_1280": {"mtu": 1_280},
    "uplink_cut_with_mtu_1280": {"faults": [LinkFault(70_000, False, True, 3.5)], "mtu": 1_280},
    "offers": {"scenario": "offer"},
    "proxy_error_pages": {"scenario": "proxy"},
    "proxy_error_pages_above_the_budget": {"scenario": "proxy", "daily_bytes": 9_230},
    **{
        f"captive_portal_{daily_bytes}": {"scenario": "portal", "daily_bytes": daily_bytes}
        for daily_bytes in (9_230, 22_600)
    },
    **{
        f"seed_{seed}": {"faults": draw_faults(seed), "loss": loss, "scenario": "training"}
        for seed, loss in enumerate([0.0, 0.02, 0.1])
    },
    "seed_3_behind_a_load_balancer": {
        "faults": draw_faults(3),
        "loss": 0.02,
        "scenario": "training",
        "has_load_balancer": True,
    },
    "seed_4_with_ipv6": {
        "faults": draw_faults(4),
        "loss": 0.02,
        "scenario": "training",
        "has_ipv6": True,
    },
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_interface_counters_stay_within_a_spent_budget(tmp_path, name):
    interface_bytes, device = run_in_thread(lambda: measure_day(tmp_path, **SCENARIOS[name]))
    meter = device.runner.meter
    assert interface_bytes <= meter.daily_bytes == SCENARIOS[name].get("daily_bytes", DAILY_BYTES)
    assert meter.get_spent_bytes() > meter.daily_bytes / 2
    assert interface_bytes > meter.daily_bytes / 5


@pytest.mark.parametrize(
    "name", [name for name in SCENARIOS if SCENARIOS[name].get("scenario") in ERROR_PAGE_SCENARIOS]
)
def test_budget_holds_if_the_reset_races_with_an_error_page(tmp_path, name):
    options = SCENARIOS[name] | {"has_delayed_reads": False}
    interface_bytes, device = run_in_thread(lambda: measure_day(tmp_path, **options))
    meter = device.runner.meter
    assert 0 < interface_bytes <= meter.daily_bytes
    assert meter.get_spent_bytes() > meter.daily_bytes / 2


@pytest.mark.parametrize(
    ("daily_bytes", "options"),
    [
        (9_230, {"copy_count": 2}),
        (20_000, {"copy_count": 2}),
        (100_000, {"copy_count": 2}),
        (20_000, {"jitter_seconds": 0.3}),
        (20_000, {"copy_count": 2, "has_load_balancer": True}),
    ],
)
def test_budget_holds_if_the_link_duplicates_or_reorders_packets(tmp_path, daily_bytes, options):
    interface_bytes, device = run_in_thread(
        lambda: measure_day(tmp_path, daily_bytes=daily_bytes, **options)
    )
    assert daily_bytes / 5 < interface_bytes <= daily_bytes
    assert device.runner.meter.get_spent_bytes() >= 0.95 * interface_bytes


def test_meter_reports_the_excess_of_a_link_that_repeats_each_packet_four_times(tmp_path):
    interface_bytes, device = run_in_thread(
        lambda: measure_day(tmp_path, daily_bytes=20_000, copy_count=5)
    )
    assert interface_bytes <= 20_000 or device.runner.meter.get_spent_bytes() > 20_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="there is room for only 2.5 copies")
def test_budget_holds_if_the_link_delivers_many_copies_of_each_packet(tmp_path):
    interface_bytes, _ = run_in_thread(
        lambda: measure_day(tmp_path, daily_bytes=9_230, copy_count=20)
    )
    assert interface_bytes <= 9_230


def assert_budget_holds(tmp_path, faults, daily_bytes, **options):
    """Measure a separate day for each of `faults`, because one packet can decide a single run."""

    def measure_fault(index):
        directory = tmp_path / str(index)
        directory.mkdir()
        return measure_day(directory, [faults[index]], daily_bytes=daily_bytes, **options)[0]

    with ThreadPoolExecutor(4) as executor:
        sizes = executor.map(lambda index: run_in_thread(measure_fault, index), range(len(faults)))
        assert max(sizes) <= daily_bytes


def test_smallest_budget_holds_if_the_uplink_fails_in_a_download(tmp_path):
    start_bytes = (*range(1_700, 2_900, 100), 4_200, 5_700)
    assert_budget_holds(tmp_path, [LinkFault(n, False, True, 3.5) for n in start_bytes], 9_230)


def test_minimum_budget_holds_if_the_uplink_fails(tmp_path):
    assert_budget_holds(tmp_path, [LinkFault(n, False, True, 3.5) for n in (700, 3_150)], 7_000)


def test_small_budget_holds_with_ipv6(tmp_path):
    faults = [LinkFault(n, False, is_cut, 3.5) for n in (4_150, 5_050) for is_cut in (False, True)]
    assert_budget_holds(tmp_path, faults, 9_230, has_ipv6=True)


def test_small_budget_holds_if_a_reset_answers_each_acknowledgement(tmp_path):
    faults = [LinkFault(n, False, False, 3.5) for n in (4_000, 4_200, 4_500, 4_800)]
    assert_budget_holds(tmp_path, faults, 9_230, has_ipv6=True, has_delayed_acknowledgements=False)


def test_small_budget_holds_behind_a_load_balancer(tmp_path):
    faults = [LinkFault(n, False, True, 15.0) for n in (4_200, 5_000)]
    assert_budget_holds(tmp_path, faults, 9_230, has_load_balancer=True)


def assert_budget_holds_through_all_retransmissions(tmp_path, start_bytes, daily_bytes, **options):
    """Cut the uplink until the kernel of a load balancer has given up."""
    faults = [LinkFault(n, False, True, 17.0) for n in start_bytes]
    options |= {"has_load_balancer": True, "has_short_backoff": True}
    assert_budget_holds(tmp_path, faults, daily_bytes, **options)


@pytest.mark.parametrize(
    ("daily_bytes", "start_bytes", "has_ipv6"),
    [
        (14_000, (700, 5_500), False),
        (14_000, (700, 4_500), True),
        (100_000, (66_000, 90_000), False),
    ],
)
def test_budget_holds_through_all_retransmissions(tmp_path, daily_bytes, start_bytes, has_ipv6):
    assert_budget_holds_through_all_retransmissions(
        tmp_path, start_bytes, daily_bytes, has_ipv6=has_ipv6
    )


@pytest.mark.parametrize("has_ipv6", [False, True])
def test_smallest_budget_holds_through_all_retransmissions(tmp_path, has_ipv6):
    assert_budget_holds_through_all_retransmissions(
        tmp_path, (700, 1_500, 3_600, 4_200), 9_230, has_ipv6=has_ipv6
    )


def test_budget_below_7000_bytes_holds_if_the_link_stalls(tmp_path):
    assert_budget_holds(tmp_path, [LinkFault(n, True, False, 3.5) for n in (700, 1_500)], 5_200)
