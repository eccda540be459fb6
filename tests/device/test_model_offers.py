"""A model offer against the device's remaining budget."""

import dataclasses
import random

import pytest
from msgspec.structs import replace

from sparsefed.device.enrollment.model_replacement import UnusableModelError
from sparsefed.device.meter import METER_FILE_NAME, BudgetExhaustedError, MeterState
from sparsefed.device.state.state_files import overwrite_record
from sparsefed.units import SECONDS_PER_DAY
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


def test_manifest_must_fit_the_day_that_a_rebooted_meter_still_counts(tmp_path):
    generator = random.Random(0)
    table = [generator.random() for _ in range(1_500)]
    offered_manifest = dataclasses.replace(MANIFEST, attributes={"table": table})
    settings = replace(HOURLY, daily_bytes=100_000)
    with ThreadedCoordinator(tmp_path, offered_manifest, settings, [512]) as coordinator:
        coordinator.restore_metadata(coordinator.copy_metadata())
        coordinator.manifest = MANIFEST
        device = VirtualDevice(coordinator, coordinator.credentials[0])
        state = MeterState(device.credential.day, 100_000, day_end_uptime=3e4, dated_bytes=88_000)
        overwrite_record(device.storage, METER_FILE_NAME, state)
        device.reboot(SECONDS_PER_DAY)
        while not device.observer.failures:
            device.run_step()
        assert device.daily_wire_bytes.total() < 3_000
        while len(device.observer.failures) < 2:
            device.run_step()
    assert list(map(type, device.observer.failures)) == [BudgetExhaustedError, UnusableModelError]
