"""A budget that a command accepts gives a device an assignment."""

import dataclasses

import pytest

from sparsefed.budget import planner
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import compute_minimum_site_bytes
from sparsefed.cluster.config.creation import create_cluster
from sparsefed.coordinator.state.control import apply_settings
from sparsefed.device.routing.proxy import Proxy
from sparsefed.errors import InputError
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.units import SECONDS_PER_DAY
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import (
    VirtualDevice,
    count_acknowledgements,
    replace_credential,
    run_devices,
)
from tests.support.relays import ConnectProxy, Relay

MANIFEST = Manifest((TensorSpec("weight", (450, 1_000), initial_scale=0.1),), widths=(1.0,))
SMALLEST_DAILY_BYTES = 9_074
SMALL_MANIFEST = Manifest((TensorSpec("weight", (124, 124), initial_scale=0.1),), widths=(1.0,))
REFUSAL = r"daily_bytes 9,073 does not pay for one contact"


def test_smallest_accepted_budget_trains(tmp_path):
    too_small = Settings(daily_bytes=SMALLEST_DAILY_BYTES - 1)
    with pytest.raises(InputError, match=REFUSAL):
        create_cluster(
            tmp_path / "refused", [create_local_node("node")], MANIFEST, settings=too_small
        )
    settings = Settings(daily_bytes=SMALLEST_DAILY_BYTES)
    with ThreadedCoordinator(tmp_path / "accepted", MANIFEST, settings, [512]) as coordinator:
        device = VirtualDevice(coordinator, coordinator.credentials[0])
        run_devices([device], coordinator.time + 60)
        device.close()
        assert count_acknowledgements(device) == 1
        with pytest.raises(InputError, match=REFUSAL):
            apply_settings(MANIFEST, coordinator.view, too_small)


@pytest.mark.parametrize(
    ("manifest", "daily_bytes", "has_load_balancer"),
    [
        (SMALL_MANIFEST, 5_600, False),
        (SMALL_MANIFEST, 7_000, False),
        (SMALL_MANIFEST, 12_000, True),
        (MANIFEST, 9_074, False),
        (MANIFEST, 14_000, False),
        (MANIFEST, 14_000, True),
    ],
)
def test_small_budget_of_an_earlier_release_trains_every_day(
    tmp_path, monkeypatch, manifest, daily_bytes, has_load_balancer
):
    monkeypatch.setattr(planner, "MINIMUM_DAILY_BYTES", 0)
    with (
        ThreadedCoordinator(
            tmp_path, manifest, Settings(daily_bytes=daily_bytes), [512]
        ) as coordinator,
        Relay(coordinator.credentials[0].addresses[0]) as load_balancer,
    ):
        device = VirtualDevice(coordinator, coordinator.credentials[0])
        if has_load_balancer:
            replace_credential(device, addresses=(load_balancer.address,))
        run_devices([device], coordinator.time + 4 * SECONDS_PER_DAY)
        device.close()
    assert count_acknowledgements(device) >= 4
    assert device.observer.failures == []
    device.observer.assert_mass_reconciles(device.agent.updates)


@pytest.mark.parametrize(
    ("daily_bytes", "route"),
    [
        (2_800, "direct"),
        (4_500, "direct"),
        *[(size, route) for size in (4_500, 7_000, 9_074) for route in ("load_balancer", "proxy")],
    ],
)
def test_device_without_room_for_a_payload_learns_of_a_raised_budget(tmp_path, daily_bytes, route):
    with (
        ThreadedCoordinator(
            tmp_path, SMALL_MANIFEST, Settings(daily_bytes=20_000), [512]
        ) as coordinator,
        Relay(coordinator.credentials[0].addresses[0]) as load_balancer,
        ConnectProxy() as proxy,
    ):
        coordinator.set_daily_bytes(daily_bytes)
        credential = dataclasses.replace(coordinator.credentials[0], daily_bytes=daily_bytes)
        device = VirtualDevice(coordinator, credential)
        if route == "load_balancer":
            replace_credential(device, addresses=(load_balancer.address,))
        elif route == "proxy":  # Its name costs a lookup.
            device.proxy = Proxy(f"http://localhost:{proxy.server_address[1]}")
            device.reboot()
        run_devices([device], coordinator.time + 3 * SECONDS_PER_DAY)
        assert len(device.sockets) == len(device.daily_wire_bytes) >= 3
        assert not any(reply.parts or reply.assignment for _, reply in device.observer.exchanges)
        coordinator.set_daily_bytes(20_000)
        run_devices([device], device.host.time + 2 * SECONDS_PER_DAY)
        device.close()
    assert count_acknowledgements(device) >= 1
    assert device.observer.failures == []


def test_site_budget_without_room_for_the_slack_is_refused():
    plan = planner.create_plan(SMALL_MANIFEST, Settings(daily_bytes=9_230), {512: 1})
    assert compute_minimum_site_bytes(SMALL_MANIFEST, plan) == plan.daily_bytes


def test_new_budget_below_the_minimum_is_refused(tmp_path):
    with pytest.raises(InputError, match="the minimum is 7,000"):
        create_cluster(
            tmp_path,
            [create_local_node("node")],
            SMALL_MANIFEST,
            settings=Settings(daily_bytes=6_999),
        )
