"""Devices whose whole disk returns to an earlier state, which leaves no evidence on the device."""

import dataclasses

import pytest

from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import VirtualDevice, run_devices
from tests.support.devices.trained_model import MANIFEST, SETTINGS, install_trained_model

DAILY_BYTES = 100_000


def measure_restores(directory, boot_count, final_seconds=0):
    """Return the wire bytes of a device that makes one contact between two restores."""
    with ThreadedCoordinator(directory, MANIFEST, SETTINGS, [512] * 2) as coordinator:
        install_trained_model(coordinator, directory)
        coordinator.set_daily_bytes(DAILY_BYTES)
        credential = dataclasses.replace(coordinator.credentials[1], daily_bytes=DAILY_BYTES)
        device = VirtualDevice(coordinator, credential)
        device.host.has_training_data = lambda: False
        snapshot = dict(device.storage.files)
        for _ in range(boot_count):
            device.storage.files = dict(snapshot)
            device.reboot(60)
            socket_count = len(device.sockets)
            while len(device.sockets) == socket_count:
                device.run_step()
        run_devices([device], device.host.time + final_seconds)
        device.close()
    [wire_bytes] = device.daily_wire_bytes.values()
    return wire_bytes


def test_restored_device_is_not_sent_its_download_again(tmp_path):
    assert DAILY_BYTES / 2 < measure_restores(tmp_path, 4, final_seconds=7_200) <= DAILY_BYTES


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each boot equals the first until its first reply"
)
def test_restore_at_every_boot_stays_within_the_budget(tmp_path):
    assert measure_restores(tmp_path, 20) <= DAILY_BYTES
