import asyncio
import time
from types import SimpleNamespace

import pytest

from sparsefed.cluster.node import status as node_status

TRUE_TIME = 1_800_000_000.0


async def test_step_of_the_leaders_clock_does_not_move_the_other_nodes_times(monkeypatch):
    async def fetch_status(node, stores, member, timeout_seconds):
        if member.name == "unreachable":
            await asyncio.sleep(0)
            monkeypatch.setattr(time, "time", lambda: TRUE_TIME + 1e9)
            return None
        return node_status.PeerStatus(
            wall_time=TRUE_TIME, unready_reason=None, disk_free_bytes=1, repaired_revision=0
        )

    monkeypatch.setattr(time, "time", lambda: TRUE_TIME)
    monkeypatch.setattr(node_status, "fetch_status", fetch_status)
    members = [
        SimpleNamespace(name=name, operator_address="", voter=True)
        for name in ("leader", "follower", "unreachable")
    ]
    node = SimpleNamespace(membership=SimpleNamespace(load=lambda: SimpleNamespace(nodes=members)))

    times = await node_status.read_node_clocks(node, None)

    assert times["follower"].wall_time == pytest.approx(TRUE_TIME, abs=3600)
    assert times["unreachable"] is None
