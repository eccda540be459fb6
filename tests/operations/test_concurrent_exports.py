"""Concurrent downloads of a version must not multiply the controller's memory."""

import asyncio

from aiohttp.test_utils import make_mocked_request

from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.operations.handlers import OperatorHandlers
from tests.support.coordinator_harness import CoordinatorHarness


async def test_lattices_are_computed_one_at_a_time(tmp_path, monkeypatch):
    harness = await CoordinatorHarness.create(tmp_path)
    read_lattice, active_versions, active_counts = DifferenceStore.read_lattice, [], []

    async def read_and_count(store, version):
        active_versions.append(version)
        await harness.read_view()  # The other requests finish their own reads meanwhile.
        active_counts.append(len(active_versions))
        return await read_lattice(store, active_versions.pop())

    monkeypatch.setattr(DifferenceStore, "read_lattice", read_and_count)
    handlers = OperatorHandlers(harness.context, node=None, fleet=None)
    request = make_mocked_request("GET", "/v1/lattice/0", match_info={"version": "0"})
    try:
        await asyncio.gather(*(handlers.get_lattice(request) for _ in range(8)))
    finally:
        await harness.context.metadata.close()

    assert active_counts == [1] * 8
