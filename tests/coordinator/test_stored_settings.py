"""Every leader and gateway can work with whatever settings the cluster has stored."""

import zoneinfo

import pytest
from msgspec.structs import replace

from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.leader.fleet_values import update_fleet_values
from sparsefed.coordinator.leader.pacing import update_pace
from sparsefed.coordinator.leader.participation import ParticipationMonitor
from sparsefed.coordinator.state.control import change_settings, initialize_cluster
from sparsefed.coordinator.state.schema import encode_control
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.messages import Action, Reason
from tests.coordinator.test_concurrent_settings import store_site
from tests.support.coordinator_harness import ROUND_SECONDS


@pytest.mark.parametrize("pace", Pace)
@pytest.mark.parametrize("changes", [{"cohort_size": 4}, {"quorum": 3}])
@pytest.mark.parametrize("enrolled_count", [4, 1000])
def test_smallest_budget_supplies_a_whole_cohort_at_every_pace(pace, changes, enrolled_count):
    manifest, settings = create_manifest(ForecasterConfig()), Settings(daily_bytes=7000, **changes)
    plan = create_plan(manifest, settings, {128: enrolled_count}, {128: 4}, pace)
    assert plan.cohort_size >= max(changes.values()) - 1e-6


async def test_budget_of_an_earlier_release_keeps_its_plan(harness):
    context, control = harness.context, (await harness.read_view()).control
    settings = replace(control.settings, daily_bytes=3000)
    stored = replace(control, settings=settings, plan=replace(control.plan, is_outdated=True))
    await context.metadata.transact({}, encode_control(stored))
    await initialize_cluster(context, settings, None)

    fleet, view = FleetScanner(context), await harness.read_view()
    assert await update_pace(context, fleet, view, view.time)
    await harness.run_round()
    await harness.change_record(harness.devices[2], revoked=True)
    for device in harness.devices:
        await device.check_in()
    monitor, view = ParticipationMonitor(context, fleet), await harness.read_view()
    assert await monitor.update_plan(view, harness.publisher, view.head.deadline)
    paused = await change_settings(context, lambda settings: replace(settings, paused=True))
    assert (view.head.version, paused.plan, paused.settings.paused) == (1, control.plan, True)
    with pytest.raises(InputError, match="does not pay"):
        await change_settings(context, lambda settings: replace(settings, daily_bytes=3001))


async def test_node_without_a_time_zone_serves_versions_and_leads(harness):
    await harness.run_round()
    await store_site(harness, SiteSettings(training_hours="00:00-24:00", time_zone="Future/Zone"))
    reply = await harness.devices[0].check_in()
    assert (reply.reason, reply.parts[0].to_version) == (Reason.OUTSIDE_TRAINING_HOURS, 1)
    scan = await FleetScanner(harness.context).scan(await harness.read_view())
    assert scan.summary.total.activities == {"outside_hours": 3}


def test_placeholder_time_zone_is_refused_but_a_stored_one_still_works():
    site = SiteSettings(training_hours="01:00-02:00", time_zone="Factory")
    with pytest.raises(InputError, match="'Factory' is not an IANA time zone"):
        site.check_hours()
    assert site.find_training_window(0) == (3600, 7200)


def test_only_time_zones_that_every_node_has_are_accepted(tmp_path):
    (tmp_path / "Local").write_bytes(b"TZif" + bytes(35) + b"\1\0\0\0\4" + bytes(6) + b"UTC\0")
    zoneinfo.reset_tzpath([str(tmp_path)])
    try:
        assert zoneinfo.ZoneInfo.no_cache("Local")
        with pytest.raises(InputError, match="tzdata"):
            SiteSettings(time_zone="Local").check_hours()
        site = SiteSettings(training_hours="01:00-02:00", time_zone="posix/Europe/Prague")
        site.check_hours()
        assert site.find_training_window(0) == (0, 3600)
    finally:
        zoneinfo.reset_tzpath()


@pytest.mark.parametrize(("round_count", "expected_action"), [(4, Action.WAIT), (20, Action.TRAIN)])
async def test_only_removed_devices_stop_setting_the_row_interval(
    harness, round_count, expected_action
):
    async def publish_interval():
        fleet, view = FleetScanner(harness.context), await harness.read_view()
        await fleet.scan(view)
        await update_fleet_values(harness.context, view, fleet)

    *pilot_devices, device = harness.devices
    for pilot_device in pilot_devices:
        await pilot_device.check_in(interval_seconds=60)
    await publish_interval()
    await harness.advance_time(round_count * ROUND_SECONDS)
    await publish_interval()
    assert (await device.check_in(interval_seconds=300)).reason == Reason.CANNOT_TRAIN
    await publish_interval()
    await harness.advance_time()
    assert (await device.check_in(interval_seconds=300)).action == expected_action
