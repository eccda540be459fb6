"""The standby follows the leader's versions, and publishes one that is overdue."""

import asyncio
import dataclasses
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from sparsefed.coordinator.leader import published_sums, retention, standby
from sparsefed.coordinator.leader.master import load_master
from sparsefed.coordinator.leader.partial_sum_service import PartialSumService
from sparsefed.coordinator.leader.rounds import advance_round
from sparsefed.coordinator.state.view import ModelChangedError
from tests.support.coordinator_harness import ROUND_SECONDS


@asynccontextmanager
async def run_standby(harness, monkeypatch):
    monkeypatch.setattr(standby, "_FOLLOW_DELAY_SECONDS", 0.0)
    context = dataclasses.replace(harness.context, node_name="node1")
    follower = standby.Standby(context, SimpleNamespace(holder_name="node0", standby_name="node1"))
    async with asyncio.timeout(60), asyncio.TaskGroup() as group:
        task = group.create_task(follower.run())
        yield task
        follower.stop()


async def pass_deadline(harness):
    await harness.set_time((await harness.read_view()).time + ROUND_SECONDS)
    return await harness.read_view()


@pytest.mark.parametrize("has_leader_sealed", [False, True])
async def test_standby_publishes_an_overdue_version(harness, monkeypatch, has_leader_sealed):
    await harness.run_round()
    for device in harness.devices:
        await device.contribute()
    view = await pass_deadline(harness)
    if has_leader_sealed:
        await advance_round(harness.context, harness.publisher, view, view.time)
    assert (await harness.read_view()).head.sealed == has_leader_sealed

    async with run_standby(harness, monkeypatch) as task:
        while (await harness.read_view()).head.version < 2:
            await asyncio.sleep(0.05)

    assert task.result().is_prepared(2)
    await harness.run_round()  # The leader continues from the standby's version.
    records = await harness.context.model.read_versions(1, 3)
    assert [record.update_counts[0] for record in records] == [3, 3, 3]
    leader_model = await harness.publisher.follow_version(3)
    for model in (await load_master(harness.context, 3), await task.result().follow_version(3)):
        assert model.encode_checkpoint() == leader_model.encode_checkpoint()


async def test_standby_leaves_a_round_without_quorum_to_the_leader(harness, monkeypatch):
    view, is_decided = await pass_deadline(harness), asyncio.Event()

    def record_decision(*arguments, decide_round=standby.decide_round):
        is_decided.set()
        return decide_round(*arguments)

    monkeypatch.setattr(standby, "decide_round", record_decision)
    async with run_standby(harness, monkeypatch):
        await is_decided.wait()
    assert (await harness.read_view()).head == view.head


@pytest.mark.parametrize(
    ("change_file", "is_merged"),
    [
        (lambda data: data, False),
        (lambda data: data[:-1] + bytes([data[-1] ^ 1]), True),
        (lambda data: data[:-1], True),
        (lambda data: data[:2], True),
        (lambda data: data[:4] + bytes(len(data)), True),
        (lambda data: b"", True),
    ],
)
async def test_standby_merges_only_without_the_sum_of_the_leader(
    harness, monkeypatch, change_file, is_merged
):
    monkeypatch.setattr(published_sums, "PARTIAL_SUM_BYTES_PER_PARAMETER", 0)
    context, harness.publisher.has_standby = harness.context, lambda: True
    await harness.run_round()
    model = await load_master(context, 1)
    await harness.run_round()
    [path] = (context.cache_directory / "published-sums").iterdir()
    path.write_bytes(change_file(path.read_bytes()))
    service = PartialSumService(context.manifest, context.blobs, context.cache_directory)
    peers = SimpleNamespace(
        select_peer=lambda _: None, request_sum=lambda _, body, __: service.handle_request(body)
    )
    kinds = set()

    async def read_blob(pointer):
        kinds.add(pointer.key.partition("/")[0])
        return await context.blobs.read(pointer)

    blobs = SimpleNamespace(read=read_blob)
    await load_master(
        dataclasses.replace(context, merge_peers=peers, blobs=blobs), 2, model, "node0"
    )

    assert ("segment" in kinds) == is_merged
    assert model.encode_checkpoint() == (await load_master(context, 2)).encode_checkpoint()


async def test_replay_continues_from_a_checkpoint_that_deletes_its_segments(harness, monkeypatch):
    context = harness.context
    await harness.run_round()
    model = await load_master(context, 1)
    await harness.run_round()
    expected = (await load_master(context, 2)).encode_checkpoint()

    async def read_after_checkpoint(version, read_segments=context.model.read_segments):
        assert await retention.save_checkpoint(context, 2, expected)
        return await read_segments(version)

    monkeypatch.setattr(context.model, "read_segments", read_after_checkpoint)
    assert (await load_master(context, 2, model)).encode_checkpoint() == expected


async def test_replay_does_not_restore_the_checkpoint_of_another_model(harness):
    await harness.run_round()
    data = (await load_master(harness.context, 1)).encode_checkpoint()
    await retention.save_checkpoint(harness.context, 1, data)
    with pytest.raises(ModelChangedError):
        await load_master(dataclasses.replace(harness.context, model_version=1), 1)
