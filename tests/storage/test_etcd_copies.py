"""A member's file counts as verified only while the member cannot have got a copy."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.storage.etcd_copies import CopyTracker, UnverifiedCopyError, Verification
from tests.support.polling import TIMEOUT_SECONDS


def create_headers(**second_fields):
    fields = {"member_id": 1, "raft_term": 5, "revision": 100}
    return {
        "first": rpc_pb2.ResponseHeader(**fields),
        "second": rpc_pb2.ResponseHeader(**fields | second_fields),
    }


async def test_concurrent_and_later_reads_share_one_query_of_each_node():
    query_node = AsyncMock(return_value=Verification.VERIFIED)
    tracker = CopyTracker(query_node)
    assert not tracker.are_known_independent(create_headers())

    assert all(await asyncio.gather(*(tracker.are_independent(create_headers()) for _ in range(9))))

    assert tracker.are_known_independent(create_headers(revision=200))
    assert query_node.await_count == 2


@pytest.mark.parametrize("fields", [{"member_id": 2}, {"raft_term": 6}, {"revision": 5100}])
async def test_member_that_may_have_got_a_copy_is_no_witness(fields):
    query_node = AsyncMock(return_value=Verification.VERIFIED)
    tracker = CopyTracker(query_node)
    assert await tracker.are_independent(create_headers())
    query_node.side_effect = {"first": Verification.VERIFIED}.get

    assert not tracker.are_known_independent(create_headers(**fields))
    assert not await tracker.are_independent(create_headers(**fields))


async def test_copy_that_reports_an_old_term_is_no_witness():
    query_node = AsyncMock(return_value=Verification.VERIFIED)
    tracker = CopyTracker(query_node)
    assert await tracker.are_independent(create_headers())
    assert await tracker.are_independent(create_headers(raft_term=6))
    query_node.side_effect = {"second": Verification.VERIFIED}.get

    assert not await tracker.are_independent(create_headers(raft_term=6))


@pytest.mark.parametrize("state", [Verification.UNVERIFIED, None])
async def test_refusal_ends_as_soon_as_the_copy_is_verified(state):
    states = {"first": Verification.VERIFIED, "second": state}
    tracker = CopyTracker(AsyncMock(side_effect=states.get))
    with pytest.raises(UnverifiedCopyError):
        await tracker.check_witness_count(create_headers())

    states["second"] = Verification.VERIFIED

    await tracker.check_witness_count(create_headers())


async def test_two_witnesses_do_not_wait_for_a_silent_node():
    async def query_node(address):
        return await asyncio.Future() if address == "silent" else Verification.VERIFIED

    tracker, headers = CopyTracker(query_node), create_headers()

    async with asyncio.timeout(TIMEOUT_SECONDS):
        await tracker.check_witness_count({"silent": headers["first"], **headers})
    tracker.close()
