import asyncio
import dataclasses
from unittest.mock import Mock

import pytest

from sparsefed.coordinator.fleet.keys import LEASE_KEY
from sparsefed.coordinator.fleet.records import Lease
from sparsefed.coordinator.leader.lease import LeaderLease
from sparsefed.coordinator.state.records import decode_value
from sparsefed.storage.metadata import FailoverError


def create_lease(harness, name, **changes):
    context = dataclasses.replace(harness.context, node_name=name, **changes)
    return LeaderLease(context)


async def read_holder(harness):
    [entry] = await harness.context.metadata.read([LEASE_KEY])
    return entry and decode_value(Lease, entry.value).node_name


async def wait_for_renewals(harness, renewal_count):
    entries = set()
    while len(entries) <= renewal_count:
        entries.update(await harness.context.metadata.read([LEASE_KEY]))
        await asyncio.sleep(0.1)


async def test_lease_moves_only_after_the_renewals_stop(harness):
    first, second = create_lease(harness, "a"), create_lease(harness, "b")
    await first.acquire()
    renewals, takeover = map(asyncio.create_task, (first.renew_until_lost(), second.acquire()))
    await wait_for_renewals(harness, 4)
    assert not takeover.done()

    renewals.cancel()
    await takeover
    await first.renew_until_lost()
    assert await read_holder(harness) == "b"


async def test_renewal_with_an_unknown_outcome_keeps_the_lease(harness, monkeypatch):
    lease, transact = create_lease(harness, "a"), harness.context.metadata.transact
    await lease.acquire()

    async def commit_and_fail(*arguments):
        monkeypatch.undo()
        await transact(*arguments)
        raise FailoverError

    monkeypatch.setattr(harness.context.metadata, "transact", commit_and_fail)
    tasks = list(
        map(asyncio.create_task, (lease.renew_until_lost(), wait_for_renewals(harness, 2)))
    )
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    assert [task.done() for task in tasks] == [False, True]
    tasks[0].cancel()


async def test_slow_node_releases_the_lease_but_leads_if_no_other_does(harness):
    is_slow = asyncio.Event()
    lease = create_lease(harness, "a", is_node_slow=is_slow.is_set)
    await lease.acquire()
    renewals = asyncio.create_task(lease.renew_until_lost())
    await wait_for_renewals(harness, 1)
    is_slow.set()
    await renewals
    assert await read_holder(harness) is None

    await lease.acquire()
    assert await read_holder(harness) == "a"


@pytest.mark.parametrize("condition", ["is_quorum_slow", "has_saturated_links"])
async def test_lease_expires_later_while_writes_are_slow(harness, monkeypatch, condition):
    monkeypatch.setattr("sparsefed.coordinator.leader.lease._EXPIRY_SECONDS", 0.0)
    await create_lease(harness, "a").acquire()
    takeover = asyncio.create_task(
        create_lease(harness, "b", **{condition: lambda: True}).acquire()
    )
    await asyncio.sleep(0.5)

    await create_lease(harness, "c").acquire()

    assert takeover.cancel()
    assert await read_holder(harness) == "c"


async def test_holder_keeps_its_standby_while_that_node_answers(harness, monkeypatch):
    names = ["a", "c"]
    holder = LeaderLease(dataclasses.replace(harness.context, node_name="a"), lambda: names)
    monkeypatch.setattr("sparsefed.coordinator.leader.lease._STANDBY_TIMEOUT_SECONDS", 1e-9)
    standby_names = []
    for names[:] in (["a", "c"], ["a", "b", "c"], ["a", "b"], ["a"]):
        await holder.acquire()
        standby_names.append(holder.standby_name)
    assert standby_names == ["c", "c", "b", ""]


async def test_time_without_a_quorum_does_not_expire_the_lease(harness, monkeypatch):
    await create_lease(harness, "a").acquire()
    metadata, clock, is_read = harness.context.metadata, Mock(return_value=0.0), asyncio.Event()
    monkeypatch.setattr("sparsefed.coordinator.leader.lease.time", Mock(monotonic=clock))
    contender = create_lease(harness, "b")
    await contender._read_entry()

    async def read_after_an_outage(keys, read=metadata.read):
        if not clock():
            clock.return_value = 100.0
            raise FailoverError
        return await read(keys)

    async def record_wait(*_):
        is_read.set()
        await asyncio.Future()

    monkeypatch.setattr(metadata, "read", read_after_an_outage)
    monkeypatch.setattr(contender, "_watch_renewals", record_wait)
    tasks = list(map(asyncio.create_task, (contender.acquire(), is_read.wait())))
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    assert tasks[0].cancel()
    assert await read_holder(harness) == "a"
