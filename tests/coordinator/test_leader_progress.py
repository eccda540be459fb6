"""A leader whose steps keep failing leaves the lease to another node."""

import asyncio
import dataclasses
import errno
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, Mock

import pytest

from sparsefed.coordinator.leader import lease, loop
from sparsefed.coordinator.leader.lease import LeaderLease
from sparsefed.storage.blobs import BlobUnavailableError


@asynccontextmanager
async def run_leader(harness, monkeypatch, step):
    """Yield the task in which another node competes with a leader that repeats `step`."""
    monkeypatch.setattr(lease, "_RENEWAL_SECONDS", 0.0)
    monkeypatch.setattr(lease, "_EXPIRY_SECONDS", 1000.0)
    monkeypatch.setattr(lease, "_SLOW_NODE_DELAY_SECONDS", 1000.0)
    monkeypatch.setattr(loop.Leader, "_drive_round", lambda *_: step())
    clock = Mock(synchronize_clock=asyncio.Event().wait, list_standby_candidates=list)
    await LeaderLease(harness.context).acquire()
    other_lease = LeaderLease(dataclasses.replace(harness.context, node_name="node1"))
    async with asyncio.timeout(30), asyncio.TaskGroup() as group:
        tasks = [group.create_task(other_lease.acquire())]
        tasks.append(group.create_task(loop.Leader(harness.context, clock).run()))
        yield tasks[0]
        for task in tasks:
            task.cancel()


@pytest.mark.parametrize("error", [BlobUnavailableError("timeout"), OSError(errno.ENOSPC, "full")])
async def test_leader_releases_the_lease_if_its_step_keeps_failing(harness, monkeypatch, error):
    async with run_leader(harness, monkeypatch, AsyncMock(side_effect=error)) as takeover:
        await takeover


async def test_leader_keeps_the_lease_if_steps_succeed_between_failures(harness, monkeypatch):
    step_numbers, is_finished = iter(range(40)), asyncio.Event()

    async def fail_every_other_step():
        number = next(step_numbers, None)
        if number is None:
            is_finished.set()
            await asyncio.Future()
        if number % 2:
            raise BlobUnavailableError("timeout")

    async with run_leader(harness, monkeypatch, fail_every_other_step) as takeover:
        await is_finished.wait()
        assert not takeover.done()
