"""A leader that seals late, as after a failover, costs the next round no updates."""

import dataclasses

import pytest
from msgspec.structs import replace

from sparsefed.coordinator.gateway.publication_wait import PublicationWait
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.models.head_transitions import seal_round
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.state.view import write_head
from sparsefed.protocol.messages import Reason, Verdict
from sparsefed.storage.metadata import FailoverError
from tests.support.coordinator_harness import AMPLE_SETTINGS, ROUND_SECONDS, CoordinatorHarness

LATE_SECONDS = ROUND_SECONDS / 10


@pytest.fixture
async def large_fleet(tmp_path):
    """Its first cohort, of devices 0 and 1, has contributed. The seal is overdue."""
    settings = replace(AMPLE_SETTINGS, cohort_size=2, quorum=1)
    harness = await CoordinatorHarness.create(tmp_path, (512,) * 8, settings)
    for device in harness.devices[:2]:
        await device.contribute()
    await delay_leader(harness)
    yield harness
    await harness.context.metadata.close()


async def delay_leader(harness):
    await harness.set_time((await harness.read_view()).head.deadline + LATE_SECONDS)


async def seal_late(harness):
    """Return the sealed view, after devices 0 and 1 have contributed."""
    for device in harness.devices[:2]:
        await device.contribute()
    await delay_leader(harness)
    view = await harness.read_view()
    await write_head(
        harness.context, view, seal_round(view.head, view.schedule.get_deadline(view.time), 2)
    )
    return await harness.read_view()


async def count_staged(harness, version):
    return count_updates(await harness.context.model.read_segments(version))


@pytest.mark.parametrize("is_sealed", [False, True])
async def test_contributor_trains_on_the_late_version_in_the_same_round(harness, is_sealed):
    for device in harness.devices[:2]:
        await device.contribute()
    await delay_leader(harness)
    view = await harness.read_view()
    deadline = view.schedule.get_deadline(view.time)
    if is_sealed:
        await write_head(harness.context, view, seal_round(view.head, deadline, 2))

    reply = await device.check_in()

    assert reply.reason is Reason.ROUND_CLOSING
    assert reply.next_check_in < deadline
    await harness.advance_time(reply.next_check_in - reply.time)
    await device.contribute()
    assert await count_staged(harness, version=1) == 1


async def test_late_seal_waits_for_the_cohort_that_is_training(large_fleet):
    device = large_fleet.devices[2]
    update = await device.train()

    await large_fleet.advance_time(1)

    assert (await device.upload(*update)).verdict is Verdict.ACKNOWLEDGED
    await large_fleet.advance_time(ROUND_SECONDS - LATE_SECONDS)
    assert (await large_fleet.read_view()).head.version == 1
    assert await count_staged(large_fleet, version=0) == 3


async def test_leader_that_is_always_late_still_publishes(large_fleet):
    await large_fleet.devices[2].contribute()
    await large_fleet.advance_time(0)

    await large_fleet.advance_time(ROUND_SECONDS)

    assert (await large_fleet.read_view()).head.version == 1


async def test_only_a_device_that_waited_for_the_version_starts_late(harness):
    last_time = (await seal_late(harness)).head.deadline - 180
    while (await harness.read_view()).time <= last_time:
        await harness.set_time((await harness.devices[0].check_in()).next_check_in)

    await harness.advance_time(0)

    assert (await harness.devices[1].check_in()).reason is Reason.ROUND_CLOSING
    await harness.devices[0].contribute()
    assert await count_staged(harness, version=1) == 1


@pytest.mark.parametrize("outcome", ["lost", "committed", "other leader", "other plan"])
async def test_leader_keeps_its_model_only_if_that_was_published(harness, monkeypatch, outcome):
    view, transact = await seal_late(harness), harness.context.metadata.transact
    plan = replace(view.control.plan, recipe=replace(view.control.plan.recipe, server_rate=0.1))
    other_view = dataclasses.replace(view, control=replace(view.control, plan=plan))

    async def fail_once(*arguments):
        monkeypatch.undo()
        if outcome == "committed":
            await transact(*arguments)
        elif outcome != "lost":
            await Publisher(harness.context).roll_forward(
                other_view if outcome == "other plan" else view
            )
        raise FailoverError

    monkeypatch.setattr(harness.context.metadata, "transact", fail_once)
    await harness.publisher.roll_forward(view)

    assert (await harness.read_view()).head.version == 1
    assert harness.publisher.is_prepared(1) == (outcome != "other plan")


@pytest.mark.parametrize(("late_seconds", "is_awaited"), [(0, True), (2, False)])
async def test_check_in_does_not_wait_for_an_overdue_version(harness, late_seconds, is_awaited):
    view = await seal_late(harness)
    time = view.head.deadline - ROUND_SECONDS + late_seconds
    view = dataclasses.replace(view, clock=replace(view.clock, window=None), time=time)
    await harness.advance_time(0)

    assert await PublicationWait(harness.context).wait_for_new_head(view) == is_awaited
