import itertools

import numpy as np
import pytest

from sparsefed.budget.costs import compute_contact_bytes, estimate_download_bytes
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import compute_minimum_site_bytes
from sparsefed.compression.codec import encode_dense
from sparsefed.coordinator.downloads import differences
from sparsefed.coordinator.downloads.catch_up import ANCHOR_INTERVAL, find_route, plan_download
from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.downloads.rollbacks import NONE_REJECTED
from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.leader import retention
from sparsefed.coordinator.models.live_blobs import list_live_blobs
from sparsefed.coordinator.models.records import Head
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.messages import Action, PartialDownload, ShellProgress
from sparsefed.storage.blob_directory import BlobDirectory


def test_device_on_schedule_gets_one_difference():
    assert find_route(Head(version=500), 470, period_slots=30) == [470, 500]
    assert find_route(Head(version=500), 500, period_slots=30) == [500]


def test_version_outside_the_window_starts_from_version_zero():
    assert find_route(Head(version=2000, oldest_version=960), 959, 30) == [0, 1984, 2000]


def test_fleet_at_arbitrary_versions_shares_few_large_differences():
    head = Head(version=2000, oldest_version=960)
    routes = [find_route(head, version, period_slots=30) for version in range(2000)]
    steps = {step for route in routes for step in itertools.pairwise(route)}
    large_steps = [step for step in steps if step[1] - step[0] > 60 + ANCHOR_INTERVAL]
    assert len(large_steps) <= (2000 - 960) // ANCHOR_INTERVAL


@pytest.fixture
async def stale_device(harness):
    for _ in range(40):
        await harness.run_round()
    device = type(harness.devices[2])(harness, 2, 512)
    device.sequence = harness.devices[2].sequence
    device.transfer_number = harness.devices[2].transfer_number
    return device


async def test_cut_download_resumes_at_its_offset_without_a_second_charge(harness, stale_device):
    first, chunks = await stale_device.request()
    half = len(chunks[0]) // 2
    assert half > 0
    stale_device.receive_part(first.parts[0], bytes(chunks[0][:half]))
    second = await stale_device.check_in()
    assert (second.parts[0].offset, second.charged_bytes) == (half, first.charged_bytes)
    assert second.action == Action.TRAIN
    expected = await DifferenceStore(harness.context).read_lattice(40)
    assert np.array_equal(stale_device.lattice, expected)


async def test_tight_budget_keeps_the_inner_shell_current_first(harness, stale_device):
    view = await harness.read_view()
    spent_bytes = view.control.plan.daily_bytes - 10_000
    reply = await stale_device.check_in(day=view.clock.day, spent_bytes=spent_bytes)
    assert reply.assignment.shell_count == 1
    assert [progress.version for progress in stale_device.progress] == [40, 0, 0]
    await harness.run_round(harness.devices[:2])
    assert (await stale_device.check_in()).assignment.shell_count == 3


async def test_device_older_than_the_retention_window_catches_up(harness, monkeypatch):
    monkeypatch.setattr(retention, "RETAINED_VERSION_COUNT", 70)
    for _ in range(5):
        await harness.run_round()
    for _ in range(195):
        await harness.run_round(harness.devices[:2])
    assert (await harness.read_view()).head.oldest_version == 128
    device = harness.devices[2]
    reply = await device.check_in()
    assert reply.parts[0].from_version == 0
    assert np.array_equal(device.lattice, await DifferenceStore(harness.context).read_lattice(200))
    watermarks, _ = await list_live_blobs(harness.context.model)
    assert watermarks["moves"] == watermarks["snapshot"] == 128
    assert watermarks["segment"] == watermarks["checkpoint"] > 160


@pytest.mark.parametrize("index_count", [3, 5000, 16_000_000])
@pytest.mark.parametrize(("dtype", "magnitude"), [(np.int8, 1), (np.int16, 4000)])
def test_sorted_sum_of_moves_has_the_bytes_of_the_dense_sum(index_count, dtype, magnitude):
    generator, expected, moves = np.random.default_rng(0), np.zeros(index_count, dtype), []
    for _ in range(8):
        indices = np.unique(generator.integers(index_count, size=900, dtype=np.int32))
        values = generator.choice([-magnitude, -1, 1, magnitude], len(indices)).astype(dtype)
        expected[indices] += values
        moves.append(differences._ShellMoves(b"", indices, values))
    assert differences._encode_sorted_sum(moves) == encode_dense(expected)
    assert differences._encode_sorted_sum([moves[-1], moves[-1]._replace(values=-values)]) == b""


@pytest.mark.parametrize("is_repeat", [False, True])
async def test_cut_first_download_restarts_once_its_moves_are_deleted(
    harness, monkeypatch, tmp_path, is_repeat
):
    monkeypatch.setattr(retention, "RETAINED_VERSION_COUNT", 70)
    device, trainers = harness.devices[0], harness.devices[1:]
    for _ in range(96):
        await harness.run_round(trainers)
    reply, chunks = await device.request()
    device.receive_part(reply.parts[0], bytes(chunks[0][:100]))
    assert device.progress[0].partial == PartialDownload(0, 96, 100)
    device.transfer_number += not is_repeat
    for _ in range(40):
        await harness.run_round(trainers)
    watermarks, _ = await list_live_blobs(harness.context.model)
    assert watermarks["moves"] == 64
    BlobDirectory(tmp_path / "blobs").delete_garbage(watermarks)
    harness.admission = Admission(harness.context)

    while (await device.check_in()).action == Action.CHECK_IN:
        pass
    expected = await DifferenceStore(harness.context).read_lattice(136)
    assert np.array_equal(device.lattice, expected[: len(device.lattice)])


async def test_difference_survives_the_eviction_of_its_own_records(harness, monkeypatch):
    for _ in range(6):
        await harness.run_round()
    key = differences.DifferenceKey(0, 1, 6)
    expected = await DifferenceStore(harness.context).read_difference(key)
    monkeypatch.setattr(differences, "_MAXIMUM_ENTRY_COUNT", 3)
    assert await DifferenceStore(harness.context).read_difference(key) == expected


@pytest.mark.parametrize("has_gate", [False, True])
async def test_device_on_the_smallest_site_budget_reaches_the_head_every_day(has_gate):
    manifest = create_manifest(ForecasterConfig(16_250_000))
    plan = create_plan(manifest, Settings(), {128: 300})
    daily_count, period_slots = round(plan.rounds_per_day), plan.get_contact_slots(128)
    byte_limit = compute_minimum_site_bytes(manifest, plan)
    byte_limit -= compute_contact_bytes(byte_limit + plan.shells[0].upload_bytes) - byte_limit

    async def read_difference(key):
        version_count, move_limit = key.to_version - key.from_version, plan.shells[0].move_limit
        size = estimate_download_bytes(manifest, plan.recipe.downlink, 0, move_limit, version_count)
        return bytes(int(size)), 0

    progress = ShellProgress(1_010)
    for day in range(1, 8):
        head = Head(version=1_010 + day * daily_count)
        # The serving version and the candidate were the head 7 and 3 hours ago.
        held = tuple(head.version - hours * daily_count // 24 for hours in (7, 3) if has_gate)
        parts, shell_count = await plan_download(
            head, NONE_REJECTED, [progress], period_slots, [byte_limit], read_difference, held
        )
        assert shell_count == 1
        assert {*held[:1]} <= {part.to_version for part in parts}
        progress = ShellProgress(head.version)
