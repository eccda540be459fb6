import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from sparsefed.cluster.node import status as node_status
from sparsefed.coordinator.state.cluster_time import ClockReading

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


async def test_only_non_voters_that_stay_unreachable_leave_the_majority_of_the_clocks(monkeypatch):
    names = ["voter", "dead voter", "stopped", "rebooted"]
    members = [SimpleNamespace(name=name, voter="voter" in name) for name in names]
    node = SimpleNamespace(membership=SimpleNamespace(load=lambda: SimpleNamespace(nodes=members)))
    reader = node_status.NodeClockReader(node, None)

    async def list_counted_names(uptime, *reachable_names):
        reading = ClockReading("boot", uptime, TRUE_TIME)
        readings = {name: reading if name in reachable_names else None for name in names}
        monkeypatch.setattr(node_status, "read_local_clocks", lambda: reading)
        monkeypatch.setattr(node_status, "read_node_clocks", AsyncMock(return_value=readings))
        return list(await reader.read_clocks())

    assert await list_counted_names(5000, "voter") == names
    assert await list_counted_names(5599, "voter", "rebooted") == names
    assert await list_counted_names(5600, "voter") == ["voter", "dead voter", "rebooted"]
    assert await list_counted_names(5601, "voter", "stopped") == names
