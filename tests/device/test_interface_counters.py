"""The wire meter against the kernel's interface counters, on a link that really loses packets."""

import collections
import time

import pytest

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.units import SECONDS_PER_DAY
from tests.support.coordinator_harness import START_TIME
from tests.support.devices import device_link
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import (
    HOURLY,
    VirtualDevice,
    count_acknowledgements,
    create_square_manifest,
)
from tests.support.devices.device_link import run_in_thread

pytestmark = pytest.mark.integration

# Long enough for the gateway's first retransmissions after a lost reset.
STRAY_PACKET_SECONDS = 0.5


@pytest.fixture(autouse=True)
def _require_namespaces():
    device_link.require_namespaces()


def measure_days(directory, side, settings, loss, day_count, response_loss=0.0):
    """Return the device, and by day its interface's bytes and its meter's."""
    manifest, host = create_square_manifest(side), device_link.GATEWAY_ADDRESS
    gateway_end = device_link.create_interface(host)
    with ThreadedCoordinator(directory, manifest, settings, [512], host) as coordinator:
        device_end = device_link.create_interface(device_link.DEVICE_ADDRESS)
        with device_link.LossyRelay([gateway_end, device_end], loss):
            device = VirtualDevice(coordinator, coordinator.credentials[0], response_loss)
            interface_bytes, metered_bytes = collections.Counter(), collections.Counter()
            for day in range(day_count):
                while device.wake_time < START_TIME + (day + 1) * SECONDS_PER_DAY:
                    device.run_step()
                    metered_bytes[day] = device.runner.meter.get_spent_bytes()
                time.sleep(STRAY_PACKET_SECONDS)
                interface_bytes[day] = device_link.read_interface_bytes() - interface_bytes.total()
            device.close()
    return device, interface_bytes, metered_bytes


@pytest.mark.parametrize(("side", "daily_bytes"), [(404, 100_000), (1_270, 1_000_000)])
def test_interface_counters_stay_within_the_budget_and_5_percent_of_the_meter(
    tmp_path, side, daily_bytes
):
    settings = Settings(daily_bytes=daily_bytes, quorum=1, recipe=Recipe(server_rate=64.0))
    device, interface_bytes, metered_bytes = run_in_thread(
        measure_days, tmp_path, side, settings, 0.02, 1
    )
    assert len(device.observer.list_acknowledged_updates()) >= 4
    assert interface_bytes[0] <= daily_bytes
    assert metered_bytes[0] == pytest.approx(interface_bytes[0], rel=0.05)


def test_interface_counters_stay_within_a_budget_that_retries_exhaust(tmp_path):
    settings = Settings(daily_bytes=30_000, quorum=1, recipe=Recipe(server_rate=64.0))
    _, interface_bytes, _ = run_in_thread(measure_days, tmp_path, 220, settings, 0.05, 3, 0.4)
    assert 0.75 * 30_000 <= max(interface_bytes.values()) <= 30_000


def train_on_link(directory, side, update_count, **link_options):
    manifest, host = create_square_manifest(side), device_link.GATEWAY_ADDRESS
    gateway_end = device_link.create_interface(host)
    with ThreadedCoordinator(directory, manifest, HOURLY, [512], host) as coordinator:
        device_end = device_link.create_interface(device_link.DEVICE_ADDRESS)
        with device_link.LossyRelay([gateway_end, device_end], **link_options):
            device = VirtualDevice(coordinator, coordinator.credentials[0])
            # The age of a request is real time.
            get_uptime, start_time = device.host.get_uptime, time.monotonic()
            device.host.get_uptime = lambda: get_uptime() + time.monotonic() - start_time
            while count_acknowledgements(device) < update_count:
                device.run_step()
            device.close()
            return device, device_link.read_interface_bytes()


def test_slow_distant_link_is_not_taken_for_a_failed_gateway(tmp_path):
    options = {"loss": 0.0, "delay_seconds": 0.3, "bytes_per_second": 3_000}
    device, interface_bytes = run_in_thread(lambda: train_on_link(tmp_path, 900, 2, **options))
    assert device.observer.failures == []
    assert device.runner.meter.get_spent_bytes() == pytest.approx(interface_bytes, rel=0.05)
