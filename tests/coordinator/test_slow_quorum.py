import asyncio
import dataclasses

from sparsefed.coordinator.gateway.admission import Admission
from tests.support.coordinator_harness import CoordinatorHarness


async def test_requests_share_commits_while_the_quorum_is_slow(tmp_path, monkeypatch):
    harness = await CoordinatorHarness.create(tmp_path, (128,) * 7)
    harness.admission = Admission(dataclasses.replace(harness.context, is_quorum_slow=lambda: True))
    transact, record_counts = harness.context.metadata.transact, []

    async def record_commit(comparisons, puts):
        record_counts.append(len(puts))
        if len(record_counts) == 1:
            await asyncio.sleep(1.5)  # The delay follows the duration of recent commits.
        return await transact(comparisons, puts)

    monkeypatch.setattr(harness.context.metadata, "transact", record_commit)
    await harness.devices[0].check_in()
    async with asyncio.TaskGroup() as tasks:
        for device in harness.devices[1:]:
            tasks.create_task(device.check_in())
            await asyncio.sleep(0.05)

    assert record_counts == [1, 6]
    await harness.context.metadata.close()
