"""etcd's own compactor is off, so its database would grow without the nodes' compactions."""

import asyncio
from contextlib import AsyncExitStack, aclosing
from unittest.mock import Mock

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd import compaction
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    read_value,
    retry_until_available,
    write_value,
)
from tests.support.polling import TIMEOUT_SECONDS

pytestmark = pytest.mark.integration


async def test_old_revisions_are_deleted_and_the_current_value_stays(tmp_path, monkeypatch):
    monkeypatch.setattr(compaction, "_RETENTION_SECONDS", 0.5)
    with create_local_cluster(tmp_path) as cluster:
        async with connect_etcd(cluster) as client, AsyncExitStack() as stack:

            async def fetch_hash():
                request = rpc_pb2.HashKVRequest()
                return await retry_until_available(lambda: client.read("HashKV", request))

            for value in (b"old", b"new"):
                await write_value(client, "test", value)
            revision = (await fetch_hash()).header.revision

            is_quorum_slow = Mock(return_value=True)
            node = Node(cluster.config, "node0", tmp_path / "unused")
            for endpoint in client.list_endpoints():
                local_client = node.create_etcd_client([endpoint.address])
                await stack.enter_async_context(aclosing(local_client))
                job = compaction.compact_history(local_client, is_quorum_slow)
                stack.callback(asyncio.create_task(job).cancel)
            while is_quorum_slow.call_count < 12:
                await asyncio.sleep(0.1)
            assert (await fetch_hash()).compact_revision < revision
            is_quorum_slow.return_value = False

            async with asyncio.timeout(TIMEOUT_SECONDS):
                while (await fetch_hash()).compact_revision < revision:
                    await asyncio.sleep(0.1)
            assert await read_value(client, "test") == b"new"
