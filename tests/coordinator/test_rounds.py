import asyncio
import dataclasses
import itertools

import numpy as np
import pytest
import xxhash
from msgspec.structs import replace

from sparsefed.compression.codec import add_payload
from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.leader.master import MasterModel, ReplayError, load_master
from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.leader.retention import is_checkpoint_due
from sparsefed.coordinator.leader.rounds import decide_round
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.models.versions import check_version_is_retained
from sparsefed.coordinator.state.control import change_settings, roll_back
from sparsefed.coordinator.state.view import write_head
from sparsefed.errors import InputError
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.metadata import MetadataUnavailableError, get_key_range
from tests.support.coordinator_harness import CoordinatorHarness


def compute_dense_sum(manifest, updates):
    total = np.zeros(manifest.parameter_count, "<i8")
    for _, payload in updates:
        dense = np.zeros_like(total)
        add_payload(dense, payload)
        total += dense
    return total


def compute_sum_digests(manifest, updates):
    shells = np.split(compute_dense_sum(manifest, updates), manifest.shell_bounds[1:-1])
    return [xxhash.xxh3_128_digest(shell.tobytes()) for shell in shells]


async def list_versions(harness):
    return await harness.context.model.read_versions(1, 1000)


async def run_rollback(harness, target_version, allow_below_quorum=False):
    version = (await harness.read_view()).head.version
    task = asyncio.create_task(
        roll_back(harness.context, target_version, version, allow_below_quorum)
    )
    while not task.done():
        await harness.advance_time(0)
    return await task


async def test_mixed_width_merge_equals_the_dense_reference(harness):
    updates = [await device.contribute() for device in harness.devices]
    segments = await harness.context.model.read_segments(0)
    merge = Merge(harness.manifest)
    await merge.add_segments(harness.context.blobs, dict(itertools.islice(segments.items(), 1)))
    await merge.add_segments(harness.context.blobs, segments)
    assert np.array_equal(merge.sums, compute_dense_sum(harness.manifest, updates))
    assert merge.count_shell_updates() == [3, 2, 1]


async def test_large_cohort_of_a_small_model_has_the_same_sum(harness):
    updates = [await device.contribute() for device in harness.devices]
    segments = await harness.context.model.read_segments(0)
    copies = {f"{key}/{index}": item for key, item in segments.items() for index in range(400)}
    merge = Merge(harness.manifest)
    await merge.add_segments(harness.context.blobs, copies)
    assert np.array_equal(merge.sums, 400 * compute_dense_sum(harness.manifest, updates))


async def test_failed_read_adds_nothing_and_can_be_repeated(harness):
    updates = [await device.contribute() for device in harness.devices]
    segments = await harness.context.model.read_segments(0)
    key, segment = next(iter(segments.items()))
    missing = replace(segment, blob=replace(segment.blob, key=f"segment/0/{'0' * 32}"))
    merge = Merge(harness.manifest)
    with pytest.raises(BlobUnavailableError):
        await merge.add_segments(harness.context.blobs, segments | {key: missing})
    await merge.add_segments(harness.context.blobs, segments)
    assert np.array_equal(merge.sums, compute_dense_sum(harness.manifest, updates))


@pytest.mark.parametrize(("bytes_per_parameter", "is_due"), [(63, False), (64, True)])
def test_replay_limit_is_proportional_to_the_model(harness, bytes_per_parameter, is_due):
    model = MasterModel(harness.manifest)
    model.replay_bytes = bytes_per_parameter * harness.manifest.parameter_count
    assert is_checkpoint_due(model, harness.manifest) == is_due


async def test_replay_refuses_a_version_whose_segments_are_incomplete(harness):
    await harness.run_round()
    key = next(iter(await harness.context.model.read_segments(0)))
    await harness.context.metadata.transact({}, {}, [get_key_range(key)])
    with pytest.raises(ReplayError, match="segments of version 1 differ"):
        await load_master(harness.context, 1)


async def test_shell_without_updates_keeps_its_weights(harness):
    for _ in range(20):
        await harness.run_round(harness.devices[:2])
    lattice = await DifferenceStore(harness.context).read_lattice(20)
    boundary = harness.manifest.shell_bounds[2]
    assert lattice[:boundary].any()
    assert not lattice[boundary:].any()


async def test_abort_keeps_staged_updates_for_the_next_round(harness):
    updates = await harness.run_round(harness.devices[:1])
    head = (await harness.read_view()).head
    assert (head.version, head.aborted_count) == (0, 1)
    updates += await harness.run_round(harness.devices[1:2])
    [record] = await list_versions(harness)
    assert record.sum_digests == compute_sum_digests(harness.manifest, updates)


async def test_lowered_quorum_commits_the_open_version(harness):
    await harness.run_round(harness.devices[:1])
    await change_settings(harness.context, lambda settings: replace(settings, quorum=1))
    await harness.advance_time()
    [record] = await list_versions(harness)
    assert (record.update_counts, record.quorum) == ([1, 0, 0], 1)


async def test_real_clock_seals_as_soon_as_the_whole_cohort_is_acknowledged(harness):
    sealed_states = []
    for device in harness.devices:
        await device.contribute()
        view = await harness.read_view()
        view = dataclasses.replace(view, clock=Clock(view.clock.day))
        segments = await harness.context.model.read_segments(0)
        sealed_states.append(decide_round(view, segments, view.time).sealed)
    assert sealed_states == [False, False, True]


async def test_two_leaders_publish_a_version_once(harness):
    updates = [await device.contribute() for device in harness.devices]
    view = await harness.read_view()
    await write_head(harness.context, view, replace(view.head, sealed=True))
    sealed = await harness.read_view()
    late_leader = Publisher(harness.context)
    await asyncio.gather(*(Publisher(harness.context).roll_forward(sealed) for _ in range(2)))
    await harness.advance_time()
    await harness.run_round()
    await late_leader.roll_forward(sealed)
    first, _ = await list_versions(harness)
    assert first.sum_digests == compute_sum_digests(harness.manifest, updates)
    assert (await harness.read_view()).head.version == 2


@pytest.mark.parametrize("takes_effect", [False, True])
@pytest.mark.parametrize("failure_interval", [3, 4, 5])
async def test_failure_at_every_leader_write_gives_the_same_model(
    tmp_path, takes_effect, failure_interval
):
    async def train_model(name, is_faulty):
        (tmp_path / name).mkdir()
        harness = await CoordinatorHarness.create(tmp_path / name)
        metadata, calls = harness.context.metadata, itertools.count()
        transact = metadata.transact

        async def transact_unreliably(comparisons, *arguments):
            is_leader_write = set(comparisons) & {"head", "checkpoint"}
            if not (is_faulty and is_leader_write) or next(calls) % failure_interval:
                return await transact(comparisons, *arguments)
            if takes_effect:
                await transact(comparisons, *arguments)
            raise MetadataUnavailableError

        for _ in range(20):
            for device in harness.devices:
                await device.contribute()
            metadata.transact = transact_unreliably
            try:
                await harness.advance_time()
            except MetadataUnavailableError:
                metadata.transact = transact
                harness.publisher = Publisher(harness.context)
                await harness.advance_time(0)
            metadata.transact = transact
        versions = await list_versions(harness)
        model = await load_master(harness.context, 20)
        state = model.encode_checkpoint()
        await metadata.close()
        return [(record.sum_digests, record.checksums) for record in versions], state

    expected = await train_model("reference", is_faulty=False)
    assert len(expected[0]) == 20
    assert await train_model("faulty", is_faulty=True) == expected


async def test_rollback_commits_staged_updates_then_republishes_old_weights(harness):
    for _ in range(20):
        await harness.run_round()
    updates = [await device.contribute() for device in harness.devices[:2]]
    assert await run_rollback(harness, 10) == 22
    differences = DifferenceStore(harness.context)
    restored = await differences.read_lattice(22)
    assert np.array_equal(restored, await differences.read_lattice(10))
    assert not np.array_equal(restored, await differences.read_lattice(20))
    commit = (await list_versions(harness))[20]
    assert commit.sum_digests == compute_sum_digests(harness.manifest, updates)
    await harness.advance_time()
    harness.publisher = Publisher(harness.context)
    await harness.run_round()
    assert np.array_equal(harness.devices[2].lattice, restored)
    assert (await harness.read_view()).head.version == 23


async def test_rollback_below_quorum_needs_consent(harness):
    await harness.run_round()
    await harness.devices[0].contribute()
    with pytest.raises(InputError, match="quorum of 2"):
        await run_rollback(harness, 0)
    assert not (await harness.read_view()).head.sealed
    assert await run_rollback(harness, 0, allow_below_quorum=True) == 3
    assert (await list_versions(harness))[1].update_counts == [1, 0, 0]


async def test_rollback_to_an_unknown_version_names_the_available_ones(harness):
    await harness.run_round()
    with pytest.raises(InputError, match=r"version 5 is not available: .* versions 0 to 1$"):
        await roll_back(harness.context, 5, 0)
    with pytest.raises(InputError, match=r"has versions 0 and 64 to 1100$"):
        check_version_is_retained(Head(version=1100, oldest_version=64), 5)


async def test_delayed_copy_of_a_rollback_request_publishes_nothing(harness):
    await harness.run_round()
    assert await run_rollback(harness, 0) == 2
    assert await roll_back(harness.context, 0, observed_version=1) == 2
    assert (await harness.read_view()).head.version == 2


async def test_new_leader_does_not_seal_before_its_replay_has_succeeded(harness):
    await harness.run_round()
    key = next(iter(await harness.context.model.read_segments(0)))
    await harness.context.metadata.transact({}, {}, [get_key_range(key)])
    harness.publisher = Publisher(harness.context)
    with pytest.raises(ReplayError):
        await harness.run_round()
    assert not (await harness.read_view()).head.sealed


async def test_failed_read_of_a_later_group_keeps_the_earlier_groups(harness, monkeypatch):
    monkeypatch.setattr("sparsefed.coordinator.leader.merge._GROUP_BYTES", 1)
    updates = [await device.contribute() for device in harness.devices]
    segments = await harness.context.model.read_segments(0)
    *earlier_keys, key = segments
    missing = replace(segments[key], blob=replace(segments[key].blob, key=f"segment/0/{'0' * 32}"))
    merge = Merge(harness.manifest)
    with pytest.raises(BlobUnavailableError):
        await merge.add_segments(harness.context.blobs, segments | {key: missing})
    assert list(merge.segments) == earlier_keys
    await merge.add_segments(harness.context.blobs, segments)
    assert np.array_equal(merge.sums, compute_dense_sum(harness.manifest, updates))
