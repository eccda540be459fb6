"""Every accepted combination of budgets and shares trains each model, on the real wire meter."""

import random
from contextlib import ExitStack
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state import model_shares
from sparsefed.coordinator.state.control import change_settings
from sparsefed.device.routing.proxy import Proxy
from sparsefed.errors import InputError
from sparsefed.operations import cluster_status
from sparsefed.operations.backup.freshness import BackupState
from sparsefed.operations.health.facts import Facts
from sparsefed.operations.health.table import CONDITIONS
from sparsefed.operations.models.changes import add_model
from sparsefed.operations.models.messages import AdditionRequest
from sparsefed.protocol.tiers import TIERS
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.devices.model_fleet import DriftTrainer, ModelFleet
from tests.support.relays import ConnectProxy, Relay

pytestmark = pytest.mark.integration

PEERS = ("gateway", "load_balancer", "proxy")


def create_fleet(stack, directory, daily_bytes):
    recipe = Recipe(server_rate=64.0)
    settings = Settings(daily_bytes=daily_bytes, quorum=1, round_seconds=7_200, recipe=recipe)
    return ModelFleet(stack, directory, settings, side=128)


def add_device(fleet, peer, tier=512, site="site"):
    options = {}
    if peer == "load_balancer":
        relay = fleet.stack.enter_context(Relay(fleet.config.nodes[0].device_address))
        options["addresses"] = (relay.address,)
    elif peer == "proxy":
        options["proxy"] = Proxy(f"http://{fleet.stack.enter_context(ConnectProxy()).address}")
    return fleet.add_device(tier, site, second=DriftTrainer, **options)


def assert_all_devices_train_both_models(fleet):
    fleet.run_hours(50)
    for name in "default", "second":
        client = fleet.client.select_model(name)
        for index, device in enumerate(fleet.devices):
            status = client.get_device(f"ap-{index}")
            assert status.last_verdict, (name, status)
            assert device.get_version(name) > 0, (name, status)


@pytest.mark.parametrize("share", [0.2, 0.8])
def test_documented_share_trains_behind_a_load_balancer(tmp_path, share):
    with ExitStack() as stack:
        fleet = create_fleet(stack, tmp_path, 100_000)
        for peer in PEERS:
            add_device(fleet, peer)
        fleet.add_model("second", share, side=128)
        assert_all_devices_train_both_models(fleet)


def find_smallest_accepted(is_accepted, refused_value, accepted_value):
    while accepted_value - refused_value > max(accepted_value // 50, 1):
        value = (refused_value + accepted_value) // 2
        if is_accepted(value):
            accepted_value = value
        else:
            refused_value = value
    return accepted_value


@pytest.mark.parametrize("seed", range(4))
def test_smallest_accepted_share_and_site_budget_train_both_models(tmp_path, seed):
    generator = random.Random(seed)
    daily_bytes = round(10 ** generator.uniform(4.5 + 0.6 * seed, 5.1 + 0.6 * seed))

    def set_share(per_mille):
        share = (1_000 - per_mille if seed % 2 else per_mille) / 1_000
        return not fleet.run_command("configure", "--model", "second", "--budget-share", share)[0]

    def set_site_budget(size):
        return not fleet.run_command("configure", "--site", "small", "--daily-bytes", size)[0]

    with ExitStack() as stack:
        fleet = create_fleet(stack, tmp_path, daily_bytes)
        for peer in PEERS:
            for site in "site", "small":
                add_device(fleet, peer, generator.choice(TIERS), site)
        fleet.add_model("second", 0.5, side=128)
        per_mille = find_smallest_accepted(set_share, 0, 500)
        assert set_share(min(per_mille * generator.choice([1, 2]), 500))
        assert set_site_budget(find_smallest_accepted(set_site_budget, 0, daily_bytes))
        assert_all_devices_train_both_models(fleet)


def test_undo_refuses_a_budget_that_a_later_model_does_not_fit(tmp_path):
    with ExitStack() as stack:
        fleet = create_fleet(stack, tmp_path, 60_000)
        fleet.replace_model(side=120, options=("--daily-bytes", 10_000_000))
        fleet.add_model("second", 0.05)
        assert "'second' does not fit" in fleet.read_error("replace-model", "--undo")
        assert fleet.client.get_status().plan.daily_bytes == 10_000_000


def test_undo_keeps_a_model_from_the_tier_that_a_later_one_has_filled(tmp_path):
    with ExitStack() as stack:
        fleet = create_fleet(stack, tmp_path, 10**8)
        fleet.add_model("first", 0.2)
        fleet.run_hours(1)
        columns = ",".join(f"column_{index}" for index in range(15))
        options = "--target-column=column_0", f"--feature-columns={columns}"
        fleet.read_output("replace-model", "--model=first", "--parameter-count=50000", *options)
        for name in "second", "third", "fourth":
            fleet.add_model(name, 0.2)
        fleet.read_output("replace-model", "--model", "first", "--undo")
        tiers = [model.minimum_tier for model in fleet.client.list_models()]
        assert tiers == [128, 256, 128, 128, 128]


async def test_stored_share_that_starves_a_model_is_reported_and_can_be_corrected(
    tmp_path, monkeypatch
):
    harness = await CoordinatorHarness.create(tmp_path, settings=Settings(daily_bytes=20_000))
    context, node = harness.context, AsyncMock()
    monkeypatch.setattr(
        cluster_status, "read_backup_state", AsyncMock(return_value=BackupState((), None, None))
    )

    async def list_conditions():
        facts = Facts(await cluster_status.read_cluster_status(context, node), None)
        return [row.name for row in CONDITIONS if row.name == "share_too_small" and row.find(facts)]

    request = AdditionRequest(harness.manifest.to_json(), None, {"budget_share": 0.5})
    with pytest.raises(InputError, match="do not pay for a contact through a load balancer"):
        await add_model(context, "second", request)
    with monkeypatch.context() as patch:
        patch.setattr(model_shares, "is_share_sufficient", lambda *_: True)
        await add_model(context, "second", request)
    assert await list_conditions() == ["share_too_small"]

    await change_settings(context, lambda settings: replace(settings, quorum=2))
    await change_settings(context, lambda settings: replace(settings, daily_bytes=100_000))
    assert await list_conditions() == []
    await context.metadata.close()
