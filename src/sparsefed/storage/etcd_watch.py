"""Reports changes of keys from one etcd member. No value of a watch is ever used."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import NoReturn

import grpc
from aetcd.rpc import kv_pb2, rpc_pb2, rpc_pb2_grpc

from sparsefed.storage.etcd_client import EtcdClient, EtcdEndpoint
from sparsefed.storage.metadata import ChangeHandler, KeyRange, MetadataUnavailableError

_RETRY_SECONDS = 0.5
# With this, a member that has lost its quorum ends the stream instead of staying silent.
_REQUIRE_LEADER = (("hasleader", "true"),)


async def report_etcd_changes(
    client: EtcdClient, key_ranges: Sequence[KeyRange], on_change: ChangeHandler
) -> NoReturn:
    """Implement `MetadataStore.report_changes`. Without a stream, it degrades to polling."""
    while True:
        with suppress(MetadataUnavailableError, grpc.aio.AioRpcError):
            await _consume_stream(await client.probe_quorum(), key_ranges, on_change)
        on_change(0)
        await asyncio.sleep(_RETRY_SECONDS)


async def _consume_stream(
    endpoint: EtcdEndpoint, key_ranges: Sequence[KeyRange], on_change: ChangeHandler
) -> None:
    requests = [
        rpc_pb2.WatchRequest(create_request={"key": start.encode(), "range_end": end.encode()})
        for start, end in key_ranges
    ]
    stream = rpc_pb2_grpc.WatchStub(endpoint.channel).Watch(requests, metadata=_REQUIRE_LEADER)
    try:
        async for response in stream:
            if response.canceled:
                return
            # A response without events confirms a watch, which has missed all earlier changes.
            is_put = response.events and response.events[-1].type == kv_pb2.Event.PUT
            on_change(response.events[-1].kv.mod_revision if is_put else 0)
    finally:
        stream.cancel()
