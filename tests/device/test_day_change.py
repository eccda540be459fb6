"""After a night without power, only a reply can show the meter that its day has ended."""

import dataclasses

import pytest

from sparsefed.protocol.messages import Action
from sparsefed.protocol.slack import FULL_SEGMENT_BYTES, compute_download_slack_bytes
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import FaultySocket, VirtualDevice, run_devices
from tests.support.devices.trained_model import MANIFEST, SETTINGS, train_model

pytestmark = [pytest.mark.integration, pytest.mark.usefixtures("lose_only_final_replies")]


@pytest.mark.parametrize(("daily_bytes", "is_repeat"), [(100_000, False), (2_000_000, True)])
def test_download_may_exceed_the_remainder_of_the_previous_day(
    tmp_path, monkeypatch, daily_bytes, is_repeat
):
    def receive_segment(connection, size, receive=FaultySocket.recv):
        """As on a slow link, the meter checks the response before the reply is complete."""
        return receive(connection, min(size, FULL_SEGMENT_BYTES))

    def leave_one_contact(meter):
        remaining_bytes = compute_download_slack_bytes(daily_bytes) + 5_000
        meter.commit_bytes(meter.get_remaining_bytes() - remaining_bytes)

    monkeypatch.setattr(FaultySocket, "recv", receive_segment)
    with ThreadedCoordinator(tmp_path, MANIFEST, SETTINGS, [512] * 2) as coordinator:
        credential = dataclasses.replace(coordinator.credentials[1], daily_bytes=daily_bytes)
        device = VirtualDevice(coordinator, credential)
        device.host.has_training_data = lambda: False
        run_devices([device], device.host.time + 60)
        train_model(coordinator)
        coordinator.set_daily_bytes(daily_bytes)
        meter, (_, first_reply) = device.runner.meter, device.observer.exchanges.pop()
        meter.synchronize(dataclasses.replace(first_reply, daily_bytes=daily_bytes))
        if is_repeat:
            meter.commit_bytes(daily_bytes // 2)
            device.reboot(SECONDS_PER_DAY)
            device.response_loss = 1.0
            while not coordinator.read_record(1).ledger.charged_bytes:
                device.run_step()
            device.response_loss, device.observer.failures = 0.0, []
            leave_one_contact(device.runner.meter)
        else:
            leave_one_contact(meter)
            device.reboot(SECONDS_PER_DAY)
        run_devices([device], device.host.time + 6 * SECONDS_PER_HOUR)
        device.close()

    assert device.observer.failures == []
    download_bytes = 0
    for reply in (reply for _, reply in device.observer.exchanges if reply.parts):
        download_bytes += sum(part.length for part in reply.parts)
        if reply.action is not Action.CHECK_IN:  # It is the download's last piece.
            break
    assert (reply.day, reply.charged_bytes) == (first_reply.day + 1, download_bytes)
    assert download_bytes > 50_000
    assert device.daily_wire_bytes[reply.day] <= daily_bytes
