"""A patch for `inject_patch` with which one node's requests to the blob ports fail."""

import asyncio
import sys
from pathlib import Path

from sparsefed.storage.blob_transport import BlobClient


def block_blob_requests(directory):
    """Act like an egress rule on each node that has a file `--name=NAME` in `directory`."""
    exchange = BlobClient._exchange_on_any_connection

    def is_blocked():
        return any(path.name in sys.argv for path in Path(directory).iterdir())

    async def exchange_unless_blocked(*arguments):
        if is_blocked():
            await asyncio.Future()
        return await exchange(*arguments)

    BlobClient._exchange_on_any_connection = exchange_unless_blocked
