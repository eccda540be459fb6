"""A budget that a command accepts gives a device an assignment."""

import pytest

from sparsefed.budget import planner
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import compute_minimum_site_bytes
from sparsefed.cluster.config.creation import create_cluster
from sparsefed.coordinator.state.control import apply_settings
from sparsefed.device.observer import LoggingObserver
from sparsefed.device.routing.proxy import Proxy
from sparsefed.errors import InputError
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.protocol.slack import MINIMUM_CHANGED_DAILY_BYTES
from sparsefed.units import SECONDS_PER_DAY
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import (
    VirtualDevice,
    count_acknowledgements,
    replace_credential,
    run_devices,
)
from tests.support.relays import ConnectProxy, Relay

pytestmark = pytest.mark.integration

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


def run_four_days(directory, manifest, daily_bytes, has_load_balancer, observer=None):
    with (
        ThreadedCoordinator(
            directory, manifest, Settings(daily_bytes=daily_bytes), [512]
        ) as coordinator,
        Relay(coordinator.credentials[0].addresses[0]) as load_balancer,
    ):
        device = VirtualDevice(coordinator, coordinator.credentials[0])
        if observer:
            device.observer = observer
            device.reboot()
        if has_load_balancer:
            replace_credential(device, addresses=(load_balancer.address,))
        run_devices([device], coordinator.time + 4 * SECONDS_PER_DAY)
        device.close()
    return device


@pytest.mark.parametrize(
    ("manifest", "daily_bytes", "has_load_balancer"),
    [
        (SMALL_MANIFEST, 7_000, False),
        (SMALL_MANIFEST, 9_230, True),
        (MANIFEST, 9_074, False),
        (MANIFEST, 14_000, False),
        (MANIFEST, 14_000, True),
    ],
)
def test_small_budget_trains_every_day(tmp_path, manifest, daily_bytes, has_load_balancer):
    device = run_four_days(tmp_path, manifest, daily_bytes, has_load_balancer)
    assert count_acknowledgements(device) >= 4
    assert device.observer.failures == []
    device.observer.assert_mass_reconciles(device.agent.updates)


def test_stored_budget_below_the_minimum_makes_no_contact(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(planner, "MINIMUM_DAILY_BYTES", 0)
    device = run_four_days(tmp_path, SMALL_MANIFEST, 6_999, False, LoggingObserver())
    assert device.sockets == []
    assert "one can take 7000 bytes, and the daily budget is 6999" in caplog.text


def test_device_behind_a_proxy_learns_that_the_minimum_budget_was_raised(tmp_path):
    settings = Settings(daily_bytes=MINIMUM_CHANGED_DAILY_BYTES)
    with (
        ThreadedCoordinator(tmp_path, SMALL_MANIFEST, settings, [512]) as coordinator,
        ConnectProxy() as proxy,
    ):
        device = VirtualDevice(coordinator, coordinator.credentials[0])
        device.proxy = Proxy(f"http://localhost:{proxy.server_address[1]}")
        device.reboot()
        coordinator.set_daily_bytes(100_000)
        run_devices([device], coordinator.time + 60)
        device.close()
    assert device.runner.meter.daily_bytes == 100_000


def test_site_budget_below_the_minimum_is_refused():
    plan = planner.create_plan(SMALL_MANIFEST, Settings(daily_bytes=7_000), {512: 1})
    assert compute_minimum_site_bytes(SMALL_MANIFEST, plan) == 9_000


def test_running_cluster_refuses_a_budget_that_silences_devices_behind_a_proxy(tmp_path):
    settings = Settings(daily_bytes=MINIMUM_CHANGED_DAILY_BYTES)
    with (
        ThreadedCoordinator(tmp_path, SMALL_MANIFEST, settings, [512]) as coordinator,
        pytest.raises(InputError, match="the minimum is 9,000"),
    ):
        apply_settings(SMALL_MANIFEST, coordinator.view, Settings(daily_bytes=8_999))


def test_new_budget_below_the_minimum_is_refused(tmp_path):
    with pytest.raises(InputError, match="the minimum is 7,000"):
        create_cluster(
            tmp_path,
            [create_local_node("node")],
            SMALL_MANIFEST,
            settings=Settings(daily_bytes=6_999),
        )
