"""A member's file counts as verified only while the member cannot have got a copy."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.storage.etcd_copies import CopyTracker


def create_headers(**second_fields):
    fields = {"member_id": 1, "raft_term": 5, "revision": 100}
    return {
        "first": rpc_pb2.ResponseHeader(**fields),
        "second": rpc_pb2.ResponseHeader(**fields | second_fields),
    }


async def test_concurrent_and_later_reads_share_one_query_of_each_node():
    query_node = AsyncMock(return_value=True)
    tracker = CopyTracker(query_node)
    assert not tracker.are_known_independent(create_headers())

    assert all(await asyncio.gather(*(tracker.are_independent(create_headers()) for _ in range(9))))

    assert tracker.are_known_independent(create_headers(revision=200))
    assert query_node.await_count == 2


@pytest.mark.parametrize("fields", [{"member_id": 2}, {"raft_term": 6}, {"revision": 5100}])
async def test_member_that_may_have_got_a_copy_is_no_witness(fields):
    query_node = AsyncMock(return_value=True)
    tracker = CopyTracker(query_node)
    assert await tracker.are_independent(create_headers())
    query_node.side_effect = "first".__eq__

    assert not tracker.are_known_independent(create_headers(**fields))
    assert not await tracker.are_independent(create_headers(**fields))


async def test_copy_that_reports_an_old_term_is_no_witness():
    query_node = AsyncMock(return_value=True)
    tracker = CopyTracker(query_node)
    assert await tracker.are_independent(create_headers())
    assert await tracker.are_independent(create_headers(raft_term=6))
    query_node.side_effect = "second".__eq__

    assert not await tracker.are_independent(create_headers(raft_term=6))
