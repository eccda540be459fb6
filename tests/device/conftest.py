import contextlib

import pytest

from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import HOURLY, VirtualDevice, create_square_manifest


@pytest.fixture
def start_fleet(tmp_path):
    with contextlib.ExitStack() as stack:

        def start(settings=HOURLY, tiers=(512,), side=124, name="cluster", **options):
            manifest = create_square_manifest(side)
            coordinator = ThreadedCoordinator(tmp_path / name, manifest, settings, tiers)
            stack.enter_context(coordinator)
            devices = [VirtualDevice(coordinator, c, **options) for c in coordinator.credentials]
            for device in devices:
                stack.callback(device.close)
            return coordinator, devices

        yield start


@pytest.fixture
def lose_only_final_replies(monkeypatch):
    """A timeout or a lost interim response would end the contact before the gateway's commit."""
    monkeypatch.setattr("sparsefed.coordinator.gateway.http_connection.FIRST_INTERIM_SECONDS", 60)
    monkeypatch.setattr("sparsefed.device.transport.SHORTEST_TIMEOUT_SECONDS", 30.0)
