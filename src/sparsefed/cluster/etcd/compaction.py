"""Deletes etcd's old revisions. Its own compactor has one interval for any database size."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from aetcd.rpc import rpc_pb2

from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError

_RETENTION_SECONDS = 30.0
# A compaction visits every key, so this keeps its share of the time constant.
_INTERVAL_SECONDS_PER_BYTE = 1e-6
_MAXIMUM_INTERVAL_SECONDS = 300.0


async def compact_history(local_client: EtcdClient) -> NoReturn:
    """Compact all members periodically, while the member of `local_client` leads."""
    while True:
        seconds = _RETENTION_SECONDS
        with suppress(MetadataUnavailableError):
            status = await local_client.read("Status", rpc_pb2.StatusRequest())
            if status.leader == status.header.member_id:
                await asyncio.sleep(_RETENTION_SECONDS)
                request = rpc_pb2.CompactionRequest(revision=status.header.revision)
                await local_client.write("Compact", request)
                seconds = min(status.dbSize * _INTERVAL_SECONDS_PER_BYTE, _MAXIMUM_INTERVAL_SECONDS)
                seconds -= _RETENTION_SECONDS
        await asyncio.sleep(seconds)
