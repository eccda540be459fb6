"""Keeps a single node unready while it cannot write, because no other node takes its writes."""

import asyncio
import shutil

from sparsefed.cluster.node.runtime import Node
from sparsefed.files import delete_temporary_files, write_atomically

_PROBE_SECONDS = 3.0
# About what a transaction appends to SQLite's log.
_PROBE_BYTES = 32 << 10


async def watch_disk(node: Node) -> None:
    while True:
        node.set_disk_error(await asyncio.to_thread(_find_write_error, node))
        await asyncio.sleep(_PROBE_SECONDS)


def _find_write_error(node: Node) -> str:
    path = node.data_directory / "disk-probe"
    try:
        delete_temporary_files(path)
        write_atomically(path, [bytes(_PROBE_BYTES)])
        free_bytes = shutil.disk_usage(node.data_directory).free
    except OSError as error:
        return error.strerror or str(error)
    # A failed write frees its space again, so the probe can succeed while every blob fails.
    if free_bytes < (blob_bytes := node.state.failed_blob_bytes):
        return f"{free_bytes} bytes are free, but a blob needs {blob_bytes}"
    node.state.failed_blob_bytes = 0
    return ""
