import asyncio
import dataclasses
from unittest.mock import DEFAULT, AsyncMock

from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.protocol.messages import Verdict
from sparsefed.storage.metadata import FailoverError
from tests.support.coordinator_harness import CoordinatorHarness


async def test_requests_share_commits_while_the_quorum_is_slow(tmp_path, monkeypatch):
    harness = await CoordinatorHarness.create(tmp_path, (128,) * 7)
    harness.context = dataclasses.replace(harness.context, is_quorum_slow=lambda: True)
    harness.admission = Admission(harness.context)
    prepare_batch, record_counts = harness.context.log.prepare_batch, []

    async def record_commit(rows):
        record_counts.append(len(rows.numbers))
        if len(record_counts) == 1:
            await asyncio.sleep(1.5)  # The delay follows the duration of recent commits.
        return await prepare_batch(rows)

    monkeypatch.setattr(harness.context.log, "prepare_batch", record_commit)
    await harness.devices[0].check_in()
    async with asyncio.TaskGroup() as tasks:
        for device in harness.devices[1:]:
            tasks.create_task(device.check_in())
            await asyncio.sleep(0.05)

    assert record_counts == [1, 6]
    await harness.context.metadata.close()


async def test_election_during_a_commit_does_not_write_the_segment_again(harness):
    blobs, metadata, device = harness.context.blobs, harness.context.metadata, harness.devices[0]
    update = await device.train()
    blobs.write = AsyncMock(wraps=blobs.write)
    metadata.transact = AsyncMock(wraps=metadata.transact, side_effect=[FailoverError, DEFAULT])

    assert (await device.upload(*update)).verdict is Verdict.ACKNOWLEDGED
    assert blobs.write.await_count == 1
