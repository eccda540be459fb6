"""A site's accepted budget stays sufficient, whatever changes later."""

import dataclasses
import re

import pytest
from msgspec.structs import replace

from sparsefed.budget.costs import PAYLOAD_EXPANSION
from sparsefed.budget.pace import Pace
from sparsefed.budget.progress import Progress
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings, compute_minimum_site_bytes
from sparsefed.coordinator.leader.replacement import plan_new_model
from sparsefed.coordinator.models.records import PreviousModel
from sparsefed.coordinator.state.control import change_settings, replan_control
from sparsefed.coordinator.state.schema import encode_control
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.operations.changes.messages import SiteRequest
from sparsefed.operations.changes.sites import change_site
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow, Registrar
from sparsefed.protocol.slack import compute_download_slack_bytes
from tests.coordinator.test_concurrent_settings import store_site
from tests.support.coordinator_harness import CoordinatorHarness

MANIFEST = create_manifest(ForecasterConfig(162_500))


@pytest.fixture
async def harness(tmp_path):
    settings = Settings(daily_bytes=100_000)
    harness = await CoordinatorHarness.create(tmp_path, (128,) * 4, settings, MANIFEST)
    yield harness
    await harness.context.metadata.close()


async def set_pace(harness, pace, device_count=4):
    view = await harness.read_view()
    view = dataclasses.replace(view, control=replace(view.control, progress=Progress(pace)))
    counts = view.control.device_counts | {128: device_count}
    control = replan_control(MANIFEST, view, view.control.settings, counts)
    await harness.context.metadata.transact({}, encode_control(control))
    return control.plan


async def read_minimum_bytes(harness):
    revision = (await harness.read_view()).revisions.settings
    with pytest.raises(InputError) as error:
        await change_site(harness.context, SiteRequest("site", {"daily_bytes": 1}, revision))
    return int(re.search(r"between ([\d,]+), ", str(error.value))[1].replace(",", ""))


@pytest.mark.parametrize("first_pace", Pace)
async def test_minimum_covers_later_paces_and_enrollments(harness, first_pace):
    await set_pace(harness, first_pace)
    minimum_bytes = await read_minimum_bytes(harness)
    for pace in first_pace, Pace.NORMAL, Pace.SLOW:
        for device_count in 4, 40_000:
            plan = await set_pace(harness, pace, device_count)
            assert compute_minimum_site_bytes(MANIFEST, plan) <= minimum_bytes


async def test_minimum_pays_for_a_measured_day_of_versions(harness):
    """With versions that use their move limit, a day's download had up to 6,909 bytes."""
    plan = await set_pace(harness, Pace.NORMAL, 60)
    size = await read_minimum_bytes(harness)
    wire_bytes = size - compute_download_slack_bytes(size) - plan.contact_overhead_bytes
    assert wire_bytes / PAYLOAD_EXPANSION > 6_909


async def test_enrollment_that_outgrows_a_site_budget_is_refused(harness):
    await set_pace(harness, Pace.NORMAL, 200_000)
    await store_site(harness, SiteSettings(daily_bytes=await read_minimum_bytes(harness)))
    rows = [InventoryRow(f"new{index}", "other", 128) for index in range(1000)]
    with pytest.raises(InputError, match="the site 'site'"):
        await Registrar(harness.context).enroll(EnrollmentRequest(rows))


async def test_budget_below_the_minimum_blocks_a_much_higher_minimum(harness):
    await store_site(harness, SiteSettings(daily_bytes=4_400))
    with pytest.raises(InputError, match="the site 'site'"):
        await change_settings(harness.context, lambda old: replace(old, daily_bytes=10**7))


async def test_undo_is_refused_if_a_site_cannot_follow_the_model(harness):
    await store_site(harness, SiteSettings(daily_bytes=await read_minimum_bytes(harness)))
    view, settings = await harness.read_view(), Settings(daily_bytes=1_000_000)
    control, large_manifest = view.control, create_manifest(ForecasterConfig(1_625_000))
    previous = PreviousModel(
        1, 1, b"", b"", None, None, settings, control.settings, control.participation_peak
    )
    with pytest.raises(InputError, match="the site 'site'"):
        plan_new_model(large_manifest, view, {}, previous)
