"""A decision must not commit after the settings that it has read have changed."""

import pytest
from msgspec.structs import replace

from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.fleet.keys import SITES_KEY
from sparsefed.coordinator.fleet.records import Sites
from sparsefed.coordinator.leader.rounds import advance_round
from sparsefed.coordinator.models import head_transitions
from sparsefed.coordinator.models.records import Rollback
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.control import change_settings
from sparsefed.coordinator.state.schema import encode_control
from sparsefed.coordinator.state.view import write_head
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow, Registrar
from sparsefed.protocol.messages import Reason, Verdict, compute_digest
from tests.support.coordinator_harness import ROUND_SECONDS


async def update_settings(harness, **changes):
    await change_settings(harness.context, lambda settings: replace(settings, **changes))


async def pause_fleet(harness):
    await update_settings(harness, paused=True)


async def pause_site(harness):
    await store_site(harness, SiteSettings(paused=True))


async def store_site(harness, settings):
    sites = records.encode_value(Sites({"site": settings}))
    control = replace((await harness.read_view()).control, sites_digest=compute_digest(sites))
    puts = {SITES_KEY: sites} | encode_control(control)
    await harness.context.metadata.transact({}, puts)


def run_before_next_transaction(monkeypatch, harness, action):
    metadata = harness.context.metadata
    transact = metadata.transact

    async def transact_after_action(*arguments):
        monkeypatch.setattr(metadata, "transact", transact)
        await action()
        return await transact(*arguments)

    monkeypatch.setattr(metadata, "transact", transact_after_action)


async def count_staged_updates(harness):
    return count_updates(await harness.context.model.read_segments(0))


PAUSES = pytest.mark.parametrize(
    ("pause", "reason"), [(pause_fleet, Reason.PAUSED), (pause_site, Reason.SITE_PAUSED)]
)


@PAUSES
async def test_paused_cluster_refuses_the_updates_of_earlier_assignments(harness, pause, reason):
    acknowledged, uploaded, queried = [await device.train() for device in harness.devices]
    await harness.devices[0].upload(*acknowledged)
    await pause(harness)

    assert (await harness.devices[0].upload(*acknowledged)).verdict == Verdict.ACKNOWLEDGED
    for reply in (
        await harness.devices[1].upload(*uploaded),
        await harness.devices[2].check_in(pending=queried[0]),
    ):
        assert (reply.verdict, reply.verdict_reason) == (Verdict.REFUSED, reason)
    assert await count_staged_updates(harness) == 1


@PAUSES
async def test_upload_that_races_with_a_pause_is_refused(harness, monkeypatch, pause, reason):
    update = await harness.devices[0].train()
    run_before_next_transaction(monkeypatch, harness, lambda: pause(harness))
    reply = await harness.devices[0].upload(*update)
    assert (reply.verdict, reply.verdict_reason) == (Verdict.REFUSED, reason)
    assert await count_staged_updates(harness) == 0


async def test_check_in_that_races_with_a_pause_gets_no_assignment(harness, monkeypatch):
    run_before_next_transaction(monkeypatch, harness, lambda: pause_fleet(harness))
    reply = await harness.devices[0].check_in()
    assert (reply.assignment, reply.reason) == (None, Reason.PAUSED)


async def test_upload_that_races_with_an_enrollment_is_written_once(harness, monkeypatch):
    update = await harness.devices[0].train()
    request = EnrollmentRequest([InventoryRow("new", "site", 128)])
    run_before_next_transaction(
        monkeypatch, harness, lambda: Registrar(harness.context).enroll(request)
    )
    blob_kinds, write_blob = [], harness.context.blobs.write

    async def record_blob(kind, *arguments):
        blob_kinds.append(kind)
        return await write_blob(kind, *arguments)

    monkeypatch.setattr(harness.context.blobs, "write", record_blob)
    assert (await harness.devices[0].upload(*update)).verdict == Verdict.ACKNOWLEDGED
    assert blob_kinds == ["segment"]


@pytest.mark.parametrize("changes", [{"quorum": 1000}, {"paused": True}])
async def test_version_is_not_sealed_under_outdated_settings(harness, changes):
    for device in harness.devices[:2]:
        await device.contribute()
    view = await harness.read_view()
    await update_settings(harness, **changes)
    await advance_round(harness.context, harness.publisher, view, view.time + ROUND_SECONDS)
    assert not (await harness.read_view()).head.sealed


async def test_rollback_does_not_commit_below_a_quorum_that_was_raised(harness, monkeypatch):
    for device in harness.devices[:2]:
        await device.contribute()
    view = await harness.read_view()
    head = head_transitions.request_rollback(view.head, Rollback(0, False))
    assert await write_head(harness.context, view, head)
    run_before_next_transaction(monkeypatch, harness, lambda: update_settings(harness, quorum=3))
    await harness.publisher.roll_forward(await harness.read_view())
    await harness.advance_time(0)
    head = (await harness.read_view()).head
    assert (head.version, head.rollback) == (0, None)


async def test_version_is_published_with_the_recipe_in_force(harness, monkeypatch):
    for device in harness.devices[:2]:
        await device.contribute()
    view = await harness.read_view()
    await advance_round(harness.context, harness.publisher, view, view.time + ROUND_SECONDS)
    recipe = replace(view.control.settings.recipe, server_rate=0.25)
    run_before_next_transaction(
        monkeypatch, harness, lambda: update_settings(harness, recipe=recipe)
    )
    await harness.publisher.roll_forward(await harness.read_view())
    await harness.advance_time()
    [record] = await harness.context.model.read_versions(1, 1)
    assert record.recipe.server_rate == 0.25
