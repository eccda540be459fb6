"""Prepares and damages the databases of running nodes."""

import asyncio
import os

from aetcd.rpc import rpc_pb2

from sparsefed.etcd.process import FIXED_OPTIONS
from tests.support.etcd import connect_etcd, retry_until_available

# etcd keeps this many entries before its last snapshot, for slow members.
_CATCH_UP_ENTRY_COUNT = 5000
_WRITER_COUNT = 100


def flip_bits(path, offset, mask=1):
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ mask]), offset)


async def truncate_etcd_log(cluster):
    """Write so many entries that a member that joins gets the leader's database, not its log."""
    await write_log_entries(cluster, FIXED_OPTIONS["snapshot-count"] + _CATCH_UP_ENTRY_COUNT)


async def write_log_entries(cluster, entry_count):
    """Add more than `entry_count` entries to etcd's log, which change no key."""
    request = rpc_pb2.DeleteRangeRequest(key=b"absent")

    async def write_entries():
        for _ in range(entry_count // _WRITER_COUNT + 2):
            await retry_until_available(lambda: endpoint.call("DeleteRange", request, 10))

    async with connect_etcd(cluster) as client:
        endpoint = await retry_until_available(client.probe_quorum)
        await asyncio.gather(*(write_entries() for _ in range(_WRITER_COUNT)))
