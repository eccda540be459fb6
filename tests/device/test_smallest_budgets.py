"""What cannot be split or trimmed must fit an accepted budget twice, with every kind of peer."""

import bisect
import dataclasses
import random
from contextlib import ExitStack

import pytest

from sparsefed.budget.planner import check_upload_budget, create_plan
from sparsefed.budget.settings import Settings
from sparsefed.device.privacy.allowance import write_first_allowance
from sparsefed.device.routing.proxy import Proxy
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.operations.changes.model import check_manifest_size
from sparsefed.units import SECONDS_PER_DAY
from tests.support.coordinator_harness import START_TIME
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import (
    VirtualDevice,
    count_acknowledgements,
    create_square_manifest,
    replace_credential,
    run_devices,
)
from tests.support.relays import ConnectProxy, Relay

pytestmark = pytest.mark.integration

TIERS = (128,) * 3


def create_devices(stack, coordinator):
    """Return devices that connect directly, through a load balancer and through a proxy."""
    devices = [VirtualDevice(coordinator, credential) for credential in coordinator.credentials]
    relay = stack.enter_context(Relay(devices[1].credential.addresses[0]))
    replace_credential(devices[1], addresses=(relay.address,))
    devices[2].proxy = Proxy(f"http://{stack.enter_context(ConnectProxy()).address}")
    devices[2].reboot()
    for device in devices:
        stack.callback(device.close)
    return devices


def is_accepted(check, *arguments):
    try:
        check(*arguments)
    except InputError:
        return False
    return True


@pytest.mark.parametrize("parameter_count", [60_000, 400_000])
def test_smallest_accepted_budget_pays_for_a_private_update(tmp_path, parameter_count):
    manifest = create_manifest(ForecasterConfig(parameter_count))

    def check_settings(settings):
        check_upload_budget(create_plan(manifest, settings, {128: len(TIERS)}))

    candidates = (Settings(daily_bytes=n, privacy_epsilon=8.0) for n in range(9_000, 60_000, 500))
    settings = next(item for item in candidates if is_accepted(check_settings, item))
    with ExitStack() as stack:
        coordinator = stack.enter_context(ThreadedCoordinator(tmp_path, manifest, settings, TIERS))
        for device in (devices := create_devices(stack, coordinator)):
            credential = dataclasses.replace(device.credential, privacy_epsilon=8.0)
            write_first_allowance(device.storage, credential)
            replace_credential(device, privacy_epsilon=8.0)
        run_devices(devices, START_TIME + 4 * SECONDS_PER_DAY)
    assert [count_acknowledgements(device) for device in devices] == [1, 1, 1]


BELOW_SMALL_MANIFEST = pytest.mark.xfail(strict=True, reason="only a direct connection gets it")


@pytest.mark.parametrize(
    "daily_bytes", [pytest.param(9_230, marks=BELOW_SMALL_MANIFEST), 13_999, 20_000, 60_000]
)
def test_largest_accepted_manifest_reaches_every_device(tmp_path, daily_bytes):
    old_manifest, settings = create_square_manifest(128), Settings(daily_bytes=daily_bytes)

    def create_large_manifest(size):
        notes = random.Random(0).randbytes(size).hex()
        return dataclasses.replace(old_manifest, attributes={"notes": notes})

    with ThreadedCoordinator(tmp_path / "old", old_manifest, settings, TIERS) as coordinator:
        view = coordinator.view

    def is_refused(size):
        manifest = create_large_manifest(size)
        return not is_accepted(check_manifest_size, view, manifest, view.control.plan)

    manifest = create_large_manifest(bisect.bisect(range(daily_bytes), False, key=is_refused) - 1)
    with ExitStack() as stack:
        coordinator = ThreadedCoordinator(tmp_path / "new", manifest, settings, TIERS)
        stack.enter_context(coordinator)
        coordinator.restore_metadata(coordinator.copy_metadata())  # A new epoch has an offer.
        coordinator.manifest = old_manifest
        devices, offered_manifests = create_devices(stack, coordinator), {}
        for device in devices:

            def refuse_model(offered_manifest, device=device):
                offered_manifests[device] = offered_manifest
                raise InputError("the test keeps the old model")

            device.host.check_model = refuse_model
        run_devices(devices, START_TIME + 2 * SECONDS_PER_DAY)
    assert [offered_manifests.get(device) == manifest for device in devices] == [True] * 3
