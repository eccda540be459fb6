"""A device with a backlog uses a raised budget on the day on which it learns of it."""

import dataclasses

import pytest

from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import VirtualDevice, run_devices
from tests.support.devices.trained_model import MANIFEST, SETTINGS, install_trained_model

pytestmark = pytest.mark.usefixtures("lose_only_final_replies")


@pytest.mark.parametrize("is_reply_lost", [False, True])
@pytest.mark.parametrize("has_checked_in", [True, False])
def test_download_for_a_raised_budget_has_full_segments(tmp_path, has_checked_in, is_reply_lost):
    with ThreadedCoordinator(tmp_path, MANIFEST, SETTINGS, [512] * 2) as coordinator:
        install_trained_model(coordinator, tmp_path)
        coordinator.set_daily_bytes(10_000)
        credential = dataclasses.replace(coordinator.credentials[1], daily_bytes=10_000)
        device = VirtualDevice(coordinator, credential)
        device.host.has_training_data = lambda: False
        if has_checked_in:
            run_devices([device], device.host.time + 3_600)
        coordinator.set_daily_bytes(100_000)
        device.response_loss = float(is_reply_lost)
        while is_reply_lost and not device.observer.failures:
            device.run_step()
        device.response_loss, device.observer.failures = 0.0, []
        run_devices([device], device.host.time + 16 * 3_600)
        device.close()
    assert device.observer.failures == []
    assert 80_000 < max(device.daily_wire_bytes.values()) <= 100_000


def raise_budget_before_a_repeat(tmp_path, daily_bytes):
    with ThreadedCoordinator(tmp_path, MANIFEST, SETTINGS, [512] * 2) as coordinator:
        install_trained_model(coordinator, tmp_path)
        coordinator.set_daily_bytes(40_000)
        credential = dataclasses.replace(coordinator.credentials[1], daily_bytes=40_000)
        device = VirtualDevice(coordinator, credential)
        device.host.has_training_data = lambda: False
        device.response_loss = 1.0
        # An attempt can also fail before its charge.
        while not (charged_ledger := coordinator.read_record(1).ledger).charged_bytes:
            device.run_step()
        assert device.observer.failures
        coordinator.set_daily_bytes(daily_bytes)
        device.response_loss = 0.0
        run_devices([device], device.host.time + 6 * 3_600)
        device.close()
    return device, charged_ledger


@pytest.mark.parametrize("daily_bytes", [70_000, 1_000_000])
def test_download_is_charged_once_if_the_budget_rises_before_its_repeat(tmp_path, daily_bytes):
    device, charged_ledger = raise_budget_before_a_repeat(tmp_path, daily_bytes)
    reply = next(reply for _, reply in device.observer.exchanges if reply.parts)
    assert (reply.day, reply.charged_bytes) == (charged_ledger.day, charged_ledger.charged_bytes)
    assert max(device.daily_wire_bytes.values()) <= daily_bytes


def test_raised_budget_is_used_on_the_day_of_a_repeated_download(tmp_path):
    device, _ = raise_budget_before_a_repeat(tmp_path, 1_000_000)
    assert max(device.daily_wire_bytes.values()) > 200_000
