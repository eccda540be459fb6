"""Gives the metadata and a node's configuration directory the revocations that either has."""

import asyncio

import numpy as np
import structlog

from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.cluster.config.revocation_files import list_page_paths, load_page, save_pages
from sparsefed.coordinator.devices.revocations import (
    LAST_PAGE_KEY,
    compute_page_name,
    create_page_puts,
    create_revocation_puts,
    read_pages,
    replace_redacted_pages,
)
from sparsefed.coordinator.devices.store import DeviceStore
from sparsefed.coordinator.devices.summary_row import REVOKED
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.errors import InputError
from sparsefed.storage.metadata import Entry, MetadataStore
from sparsefed.storage.watches import repeat_on_change

_SCAN_KEY = "cluster/revocations-scanned"
"""Exists once the devices that releases before 0.3.1 have revoked are recorded."""
_PAGE_SIZE = 8192

_logger = structlog.get_logger()


async def store_saved_revocations(config: ClusterConfig, metadata: MetadataStore) -> None:
    """Call it before the node serves, so that a restore on empty disks finds them."""
    paths = list_page_paths(config)
    stored_names = set(map(compute_page_name, await read_pages(metadata) if paths else []))
    for path in (missing_paths := [path for path in paths if path.stem not in stored_names]):
        try:
            await metadata.transact({}, create_page_puts(load_page(path)))
        except (OSError, InputError) as error:  # Each node and the operator have a copy.
            _logger.error("revocations_not_loaded", error=str(error))
    if missing_paths:  # The node may have missed an erasure, or the cluster may have.
        await replace_redacted_pages(metadata)


async def maintain_revocation_files(config: ClusterConfig, context: CoordinatorContext) -> None:
    """Save each revocation, also one that the node has missed."""
    metadata = context.metadata
    saved_entry: Entry | None = None

    async def save_revocations() -> None:
        nonlocal saved_entry
        last_entry, scan_entry = await metadata.read([LAST_PAGE_KEY, _SCAN_KEY])
        if last_entry != saved_entry:
            try:
                await asyncio.to_thread(save_pages, config, await read_pages(metadata))
                saved_entry = last_entry
            except OSError as error:
                remedy = f"let the node read and write {config.directory}"
                _logger.error("configuration_not_saved", error=str(error), remedy=remedy)
        if scan_entry is None:
            await _record_revoked_devices(metadata, context.devices)

    await repeat_on_change(metadata, [LAST_PAGE_KEY], save_revocations)


async def _record_revoked_devices(metadata: MetadataStore, store: DeviceStore) -> None:
    first_number = 0
    while len(rows := await store.read_summaries(range(first_number, first_number + _PAGE_SIZE))):
        numbers = first_number + np.flatnonzero(rows["flags"] & REVOKED)
        if devices := await store.read_devices(numbers.tolist()):
            records = {device.number: device.record for device in devices}
            await metadata.transact({}, create_revocation_puts(records))
        first_number += _PAGE_SIZE
    await metadata.transact({_SCAN_KEY: 0}, {_SCAN_KEY: b""})
