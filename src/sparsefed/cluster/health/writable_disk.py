"""Keeps a single node or a voter unready while it cannot write, because updates may need its disk.

An idle etcd does not notice a full disk: it writes into space that it has allocated before.
"""

import asyncio
import os
import shutil
import tempfile

from sparsefed.cluster.node.runtime import Node

_PROBE_SECONDS = 3.0
# About what a transaction appends to SQLite's log.
_PROBE_BYTES = 32 << 10
# Another voter's stop causes writes. With 64 KiB, etcd then failed within seconds.
_MINIMUM_VOTER_FREE_BYTES = 1 << 20


async def watch_disk(node: Node) -> None:
    while True:
        node.set_disk_error(await asyncio.to_thread(_find_write_error, node))
        await asyncio.sleep(_PROBE_SECONDS)


def _find_write_error(node: Node) -> str:
    try:
        with tempfile.TemporaryFile(dir=node.data_directory) as file:
            file.write(bytes(_PROBE_BYTES))
            file.flush()
            # etcd exits if a sync fails, and further syncs would delay it on a slow disk.
            if not node.runs_etcd:
                os.fsync(file)
        free_bytes = shutil.disk_usage(node.data_directory).free
    except OSError as error:
        return error.strerror or str(error)
    # A failed write frees its space again, so the probe can succeed while every blob fails.
    if free_bytes < (blob_bytes := node.state.failed_blob_bytes):
        return f"{free_bytes} bytes are free, but a blob needs {blob_bytes}"
    node.state.failed_blob_bytes = 0
    if node.runs_etcd and free_bytes < _MINIMUM_VOTER_FREE_BYTES:
        return f"only {free_bytes} bytes are free"
    return ""
