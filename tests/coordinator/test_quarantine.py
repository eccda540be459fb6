import dataclasses

import numpy as np
import pytest

from sparsefed.compression.codec import encode_sparse
from sparsefed.coordinator.devices.records import Screening
from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.gateway.quarantine import PROBE_PERIOD_COUNT
from sparsefed.coordinator.leader import retention
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.models.live_blobs import list_live_blobs
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.models.versions import check_version_is_retained
from sparsefed.operations.quality import Comparison, update_model_health
from sparsefed.protocol.messages import Verdict, compute_digest
from tests.support.coordinator_harness import ROUND_SECONDS, CoordinatorHarness

DEVICE_COUNT = 6


@pytest.fixture
async def fleet(tmp_path):
    harness = await CoordinatorHarness.create(tmp_path, tiers=(128,) * DEVICE_COUNT)
    yield harness
    await harness.context.metadata.close()


async def run_round(fleet, is_faulty=True):
    """Return whether device 0, which repeats one large update if it is faulty, was selected."""
    device, *others = fleet.devices
    reply = await device.check_in()
    is_selected = reply.assignment is not None
    if is_selected:
        header, payload = device.create_update(reply)
        if is_faulty:
            payload = encode_sparse(
                np.arange(0, 32, 2), np.full(16, -(reply.assignment.norm_bound // 4))
            )
            header = dataclasses.replace(header, size=len(payload), digest=compute_digest(payload))
        assert (await device.upload(header, payload)).verdict is Verdict.ACKNOWLEDGED
    assert device.progress[0].version == reply.head_version
    await fleet.run_round(others)
    version = reply.head_version + 1
    [record] = await fleet.context.model.read_versions(version, version)
    assert record.update_counts[0] == len(others) + is_selected
    return is_selected


async def read_quarantines(fleet):
    return [
        (await fleet.read_record(device)).progress.quarantine is not None
        for device in fleet.devices
    ]


async def run_until_quarantine(fleet):
    for _ in range(12):
        if not await run_round(fleet):
            break
    assert await read_quarantines(fleet) == [True] + [False] * (DEVICE_COUNT - 1)


async def test_faulty_device_gets_downloads_and_only_probes_also_from_other_processes(fleet):
    await run_until_quarantine(fleet)
    fleet.admission, fleet.publisher = Admission(fleet.context), Publisher(fleet.context)
    selections = [await run_round(fleet) for _ in range(2 * PROBE_PERIOD_COUNT)]
    assert sum(selections) == 2
    assert (await read_quarantines(fleet))[0]


async def test_overlapping_reads_of_a_new_version_keep_the_screening_history(fleet, monkeypatch):
    metadata = fleet.context.metadata
    read = metadata.read

    async def read_during_another_check_in(keys):
        monkeypatch.setattr(metadata, "read", read)
        entries = await read(keys)
        await fleet.devices[2].check_in()
        return entries

    for _ in range(PROBE_PERIOD_COUNT):
        monkeypatch.setattr(metadata, "read", read_during_another_check_in)
        await run_round(fleet)
    assert await read_quarantines(fleet) == [True] + [False] * (DEVICE_COUNT - 1)


async def test_quarantine_ends_after_normal_probes(fleet):
    await run_until_quarantine(fleet)
    selections = [await run_round(fleet, is_faulty=False) for _ in range(2 * PROBE_PERIOD_COUNT)]
    assert not selections[0]
    assert all(selections[PROBE_PERIOD_COUNT:])
    assert not any(await read_quarantines(fleet))


async def test_exempt_device_is_never_quarantined(fleet):
    await fleet.change_record(fleet.devices[0], screening=Screening(is_exempt=True))
    assert all([await run_round(fleet) for _ in range(12)])


async def test_last_good_version_is_retained_until_a_later_one_is_good(harness, monkeypatch):
    monkeypatch.setattr(retention, "RETAINED_VERSION_COUNT", 2)
    metadata = harness.context.metadata
    for _ in range(70):
        await harness.run_round()
    expected = await DifferenceStore(harness.context).read_lattice(70)
    await update_model_health(ModelStore(metadata), [Comparison(70, is_worse=False)] * 8)
    for _ in range(62):
        await harness.run_round()
    await update_model_health(ModelStore(metadata), [Comparison(131, is_worse=True)] * 8)
    check_version_is_retained((await harness.read_view()).head, 70)
    watermarks, _ = await list_live_blobs(ModelStore(metadata))
    assert watermarks["moves"] == watermarks["snapshot"] == 64
    assert np.array_equal(await DifferenceStore(harness.context).read_lattice(70), expected)

    await update_model_health(ModelStore(metadata), [Comparison(132, is_worse=False)] * 8)
    await harness.run_round()
    assert (await harness.read_view()).head.oldest_version == 128


async def test_device_with_rare_turns_probes_in_one_of_eight(fleet):
    await run_until_quarantine(fleet)
    selections = []
    for _ in range(2 * PROBE_PERIOD_COUNT):
        await fleet.advance_time(10 * ROUND_SECONDS)
        await fleet.run_round(fleet.devices[1:])
        selections.append(await run_round(fleet))
    assert sum(selections) == 2
