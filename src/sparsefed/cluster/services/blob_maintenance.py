"""Periodically repairs and verifies a node's blobs, and deletes the expired ones."""

import asyncio
import time
from contextlib import suppress
from functools import partial

import structlog

from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.stores import ReplicatedStores
from sparsefed.coordinator.leader.retention import list_live_blobs
from sparsefed.process.processes import wait_until
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.metadata import MetadataStore, MetadataUnavailableError
from sparsefed.storage.repair import repair_blobs
from sparsefed.units import SECONDS_PER_HOUR

_REPAIR_INTERVAL_SECONDS = 3.0
_SCRUB_INTERVAL_SECONDS = 6 * SECONDS_PER_HOUR
_RETRY_SECONDS = 0.5

_logger = structlog.get_logger()


async def collect_garbage(node: Node, metadata: MetadataStore) -> None:
    """A single node has no replica to repair from."""
    directory = BlobDirectory(node.blob_directory)
    node.state.has_checked_blobs = True
    await wait_until(lambda: node.state.is_initialized)
    while True:
        with suppress(MetadataUnavailableError):
            watermarks, _ = await list_live_blobs(metadata)
            directory.delete_garbage(watermarks)
        await asyncio.sleep(_REPAIR_INTERVAL_SECONDS)


async def maintain_blobs(node: Node, stores: ReplicatedStores) -> None:
    # After the registration, every pointer that counts on this node's old disk is committed and
    # is listed below, or can never commit.
    await wait_until(lambda: node.state.incarnation and node.state.is_initialized)
    scrub_time = time.monotonic()
    while True:
        membership_revision = node.membership.load().revision
        is_scrub = time.monotonic() >= scrub_time
        try:
            missing_count = await repair_blobs(
                stores.blobs,
                stores.local_blobs.directory,
                partial(list_live_blobs, stores.metadata),
                verify_existing=is_scrub,
            )
        except MetadataUnavailableError:
            await asyncio.sleep(_RETRY_SECONDS)
            continue
        node.state.missing_blob_count = missing_count
        node.state.has_checked_blobs = True
        if missing_count == 0:
            node.state.repaired_revision = membership_revision
            if is_scrub:
                _logger.info("blobs_verified")
                scrub_time = time.monotonic() + _SCRUB_INTERVAL_SECONDS
        await asyncio.sleep(_REPAIR_INTERVAL_SECONDS)
