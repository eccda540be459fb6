"""A model offer against the device's remaining budget."""

import dataclasses
import random

import pytest

from sparsefed.device.enrollment.model_replacement import UnusableModelError
from sparsefed.device.meter import BudgetExhaustedError
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import HOURLY, VirtualDevice, create_square_manifest

MANIFEST = create_square_manifest(32)


@pytest.mark.parametrize(
    ("value_count", "error_type"), [(60, UnusableModelError), (600, BudgetExhaustedError)]
)
def test_device_with_a_lost_meter_gets_only_a_small_manifest(tmp_path, value_count, error_type):
    generator = random.Random(0)
    table = [generator.random() for _ in range(value_count)]
    offered_manifest = dataclasses.replace(MANIFEST, attributes={"table": table})
    with ThreadedCoordinator(tmp_path, offered_manifest, HOURLY, [512]) as coordinator:
        coordinator.restore_metadata(coordinator.copy_metadata())
        coordinator.manifest = MANIFEST  # The device's, whose host refuses any other.
        device = VirtualDevice(coordinator, coordinator.credentials[0])
        device.storage.delete("meter")
        device.reboot()
        while not device.observer.failures:
            device.run_step()
        device.agent.head.check_digest()
    assert list(map(type, device.observer.failures)) == [error_type]
    assert device.daily_wire_bytes.total() < 3_000
