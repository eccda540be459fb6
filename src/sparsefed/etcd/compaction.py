"""Deletes etcd's old revisions. Its own compactor has one interval for any database size."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from aetcd.rpc import rpc_pb2

from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError

_RETENTION_SECONDS = 30.0
# A compaction visits every key, so this keeps its share of the time constant.
_INTERVAL_SECONDS_PER_BYTE = 1e-6
_MAXIMUM_INTERVAL_SECONDS = 300.0
# It also commits the database after every 1,000 keys, which occupies a slow disk for a whole round.
_SLOW_INTERVAL_SECONDS = 3600.0


async def compact_history(local_client: EtcdClient, is_quorum_slow: Callable[[], bool]) -> NoReturn:
    """Compact all members periodically, while the member of `local_client` leads."""
    last_time = time.monotonic()  # Of a compaction, or of a quorum that was not slow.
    while True:
        if not is_quorum_slow():
            last_time = time.monotonic()
        seconds = _RETENTION_SECONDS
        with suppress(MetadataUnavailableError):
            status = await local_client.read("Status", rpc_pb2.StatusRequest())
            if status.leader == status.header.member_id:
                await asyncio.sleep(_RETENTION_SECONDS)
                if is_quorum_slow() and time.monotonic() < last_time + _SLOW_INTERVAL_SECONDS:
                    continue
                last_time = time.monotonic()
                request = rpc_pb2.CompactionRequest(revision=status.header.revision)
                await local_client.write("Compact", request)
                seconds = min(status.dbSize * _INTERVAL_SECONDS_PER_BYTE, _MAXIMUM_INTERVAL_SECONDS)
                seconds -= _RETENTION_SECONDS
        await asyncio.sleep(seconds)
