"""A decision without a read takes effect only if its view and its record are still current."""

import asyncio
import math
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from structlog.testing import capture_logs

from sparsefed.coordinator.downloads import prefetch
from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.gateway import admission, view_cache
from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import change_settings
from sparsefed.protocol.messages import Reason, Verdict
from sparsefed.units import SECONDS_PER_DAY
from tests.support.admission_calls import submit_message
from tests.support.polling import TIMEOUT_SECONDS


@pytest.fixture
async def read_view(harness, monkeypatch):
    """Count the gateway's reads. Its view never expires, and its watch reports no change."""

    async def report_no_change(*_):
        await asyncio.Event().wait()

    monkeypatch.setattr(view_cache, "MAXIMUM_AGE_SECONDS", math.inf)
    monkeypatch.setattr(harness.context.metadata, "report_changes", report_no_change)
    read_view = AsyncMock(side_effect=admission.read_view_and_devices)
    monkeypatch.setattr(admission, "read_view_and_devices", read_view)
    watch = asyncio.create_task(harness.admission.view_cache.watch_changes())
    await harness.devices[2].check_in()
    read_view.reset_mock()
    yield read_view
    watch.cancel()


async def test_check_in_and_upload_need_no_read(harness, read_view):
    header, payload = await harness.devices[0].train()
    assert (await harness.devices[0].upload(header, payload)).verdict is Verdict.ACKNOWLEDGED
    assert count_updates(await harness.context.model.read_segments(0)) == 1
    read_view.assert_not_called()


async def test_reported_change_discards_the_view(harness, read_view):
    harness.admission.view_cache.invalidate()
    await harness.devices[0].check_in()
    read_view.assert_called_once()


async def test_answer_that_commits_nothing_is_read_again(harness, read_view):
    update = await harness.devices[0].contribute()
    assert (await harness.devices[0].upload(*update)).verdict is Verdict.ACKNOWLEDGED
    read_view.assert_called_once()


@pytest.mark.usefixtures("read_view")
async def test_check_in_gets_an_unreported_version(harness):
    await harness.run_round(harness.devices[:2])
    await harness.set_time((await harness.read_view()).time)
    assert (await harness.devices[2].check_in()).head_version == 1


@pytest.mark.usefixtures("read_view")
async def test_check_in_is_charged_to_an_unreported_day(harness):
    view = await harness.read_view()
    await harness.set_time(view.time + SECONDS_PER_DAY)
    assert (await harness.devices[0].check_in()).day == view.clock.day + 1


@pytest.mark.usefixtures("read_view")
async def test_upload_is_refused_after_an_unreported_pause(harness):
    update = await harness.devices[0].train()
    await change_settings(harness.context, partial(replace, paused=True))
    reply = await harness.devices[0].upload(*update)
    assert (reply.verdict, reply.verdict_reason) == (Verdict.REFUSED, Reason.PAUSED)
    assert count_updates(await harness.context.model.read_segments(0)) == 0


@pytest.mark.usefixtures("read_view")
async def test_device_with_an_unreported_version_is_not_ahead_of_the_cluster(harness):
    await harness.run_round(harness.devices[:2])
    cached_admission, harness.admission = harness.admission, Admission(harness.context)
    await harness.devices[0].check_in()
    harness.admission = cached_admission
    with capture_logs() as events:
        assert (await harness.devices[0].check_in(fingerprint=1)).head_version == 1
    assert not events


@pytest.mark.usefixtures("read_view")
async def test_table_that_lacks_a_verdict_records_no_other_one(harness, tmp_path):
    """The device's check-in and its first upload go to another node."""
    context, device = harness.context, harness.devices[0]
    other_context = CoordinatorContext(
        "other", context.manifest, context.metadata, context.blobs, tmp_path / "other"
    )
    cached_admission, harness.admission = harness.admission, Admission(other_context)
    update = await device.contribute()
    answer = await submit_message(cached_admission, device.sender, *update)
    assert answer.reply.verdict is Verdict.ACKNOWLEDGED
    assert count_updates(await context.model.read_segments(0)) == 1


async def test_new_version_is_prepared_before_its_first_check_in(harness, read_view, monkeypatch):
    monkeypatch.setattr(prefetch, "MINIMUM_DOWNLOAD_BYTES", 1)
    monkeypatch.setattr(admission, "_PREFETCH_SECONDS", math.inf)
    for _ in range(3):
        await harness.run_round()
    prefetcher, has_prefetched = harness.admission._epoch_cache.prefetcher, asyncio.Event()
    prefetch_differences = prefetcher.prefetch_differences

    async def report_one_change(_key_ranges, on_change):
        on_change(0)
        await asyncio.Event().wait()

    async def prefetch_and_report(head):
        await prefetch_differences(head)
        has_prefetched.set()

    prefetcher.prefetch_differences = prefetch_and_report
    monkeypatch.setattr(harness.context.metadata, "report_changes", report_one_change)
    task = asyncio.create_task(harness.admission.follow_view())
    await asyncio.wait_for(has_prefetched.wait(), TIMEOUT_SECONDS)
    read_view.reset_mock()
    monkeypatch.setattr(DifferenceStore, "_compute_difference", Mock(side_effect=AssertionError))

    reply = await harness.devices[0].check_in()

    assert [(part.from_version, part.to_version) for part in reply.parts] == [(2, 3)]
    read_view.assert_not_called()
    task.cancel()
