"""Periodically repairs and verifies a node's blobs, and deletes the expired ones."""

import asyncio
import errno
import time
from contextlib import suppress
from functools import partial

import structlog

from sparsefed.cluster.node.life_cycle import INITIALIZED_PHASES, Event, Phase
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.single_copy import report_corruption, report_read_failure
from sparsefed.cluster.node.stores import ReplicatedStores
from sparsefed.coordinator.devices.log_checkpoints import list_live_log_blobs
from sparsefed.coordinator.devices.log_pages import CHECKPOINT_QUERY
from sparsefed.coordinator.fleet.store import FleetStore
from sparsefed.coordinator.migration.formats import is_migration_pending
from sparsefed.coordinator.migration.metadata import list_migrated_chunks
from sparsefed.coordinator.models.live_blobs import get_final_watermarks, list_live_blobs
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.state.model_contexts import read_registry
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.operations.change_guard import read_change_watermarks
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.blobs import BlobPointer, BlobUnavailableError, CorruptBlobError
from sparsefed.storage.metadata import MetadataStore, MetadataUnavailableError
from sparsefed.storage.repair import repair_blobs
from sparsefed.storage.scrubbing import MINIMUM_INTERVAL_SECONDS
from sparsefed.storage.watches import Watch, watch_keys
from sparsefed.units import SECONDS_PER_HOUR

_REPAIR_INTERVAL_SECONDS = 3.0
_MAXIMUM_SCRUB_INTERVAL_SECONDS = 6 * SECONDS_PER_HOUR
# On average. Together they cost less than 1% of a core.
_SCRUBBED_BYTES_PER_SECOND = 1_000_000
_SCRUBBED_BLOBS_PER_SECOND = 30
_LISTED_BLOBS_PER_SECOND = 100
_LISTED_LOCAL_BLOBS_PER_SECOND = 500  # A single node has no watch that starts a pass earlier.
_RETRY_SECONDS = 0.5
_CATCH_UP_TIMEOUT_SECONDS = 10.0
_MAXIMUM_FAILED_PASS_COUNT = 3
_RESOURCE_ERROR_NUMBERS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)

_logger = structlog.get_logger()


async def list_cluster_blobs(metadata: MetadataStore) -> tuple[dict[str, int], list[BlobPointer]]:
    """A `LiveBlobLister` for all models, the record log and the log of operator changes."""
    registry = await read_registry(metadata)
    watermarks, pointers = dict[str, int](), list[BlobPointer]()
    for model_id in registry.list_ids():
        model_watermarks, model_pointers = await list_live_blobs(ModelStore(metadata, model_id))
        watermarks |= model_watermarks
        pointers += model_pointers
    for model_id in registry.list_removed_ids():
        watermarks |= get_final_watermarks(model_id)
    log_watermarks, log_pointers = await list_live_log_blobs(metadata)
    watermarks |= await read_change_watermarks(metadata)
    return watermarks | log_watermarks, pointers + log_pointers


async def maintain_local_blobs(node: Node, metadata: MetadataStore) -> None:
    """A single node has no replica, so it stops if a blob in use is damaged or stays unreadable."""
    directory = BlobDirectory(node.blob_directory)
    await node.life_cycle.wait_for_phase(*INITIALIZED_PHASES)
    scrub_time, failed_pass_count = time.monotonic(), 0
    while True:
        seconds = _REPAIR_INTERVAL_SECONDS
        try:
            watermarks, pointers = await list_cluster_blobs(metadata)
            # Only this task deletes blobs, so none of `pointers` is gone for a good reason.
            await asyncio.to_thread(_check_blobs_exist, directory, pointers)
            if time.monotonic() >= scrub_time:
                await asyncio.to_thread(_verify_blobs, directory, pointers)
                node.life_cycle.apply_event(Event.BLOBS_CHECKED)
                scrub_time = await asyncio.to_thread(_compute_scrub_time, directory)
            await asyncio.to_thread(directory.delete_garbage, watermarks)
            seconds = max(seconds, len(pointers) / _LISTED_LOCAL_BLOBS_PER_SECOND)
            failed_pass_count = 0
        except CorruptBlobError as error:
            report_corruption(node, error)
        except MetadataUnavailableError as error:
            _logger.warning("blob_check_failed", error=str(error))
        except (BlobUnavailableError, OSError) as error:
            _logger.warning("blob_check_failed", error=str(error))
            failed_pass_count += not _is_resource_error(error)
            if failed_pass_count >= _MAXIMUM_FAILED_PASS_COUNT:
                report_read_failure(node, error)
        await asyncio.sleep(seconds)


def _is_resource_error(error: Exception) -> bool:
    """A lack of file descriptors or memory follows the load, and says nothing about the disk."""
    cause = error.__cause__ if isinstance(error, BlobUnavailableError) else error
    return isinstance(cause, OSError) and cause.errno in _RESOURCE_ERROR_NUMBERS


def _compute_scrub_time(directory: BlobDirectory) -> float:
    """Return the monotonic time at which all blobs are verified next."""
    sizes = [directory.get_path(key).stat().st_size for key in directory.list_keys()]
    seconds = sum(sizes) / _SCRUBBED_BYTES_PER_SECOND + len(sizes) / _SCRUBBED_BLOBS_PER_SECOND
    return time.monotonic() + min(seconds, _MAXIMUM_SCRUB_INTERVAL_SECONDS)


def _check_blobs_exist(directory: BlobDirectory, pointers: list[BlobPointer]) -> None:
    for pointer in pointers:
        if not (path := directory.get_path(pointer.key)).exists():
            raise CorruptBlobError(f"{path} is missing")


def _verify_blobs(directory: BlobDirectory, pointers: list[BlobPointer]) -> None:
    for pointer in pointers:
        directory.verify_blob(pointer.key)


async def maintain_blobs(node: Node, stores: ReplicatedStores, registered: asyncio.Event) -> None:
    # After the registration, every pointer that counts on this node's old disk is committed and
    # is listed below, or can never commit.
    await registered.wait()
    async with asyncio.TaskGroup() as tasks:
        early_repair = tasks.create_task(_repair_during_migration(stores))
        await node.life_cycle.wait_for_phase(*INITIALIZED_PHASES)
        early_repair.cancel()
    model = ModelStore(stores.metadata)
    keys = [model.checkpoint.key, CHECKPOINT_QUERY.key, model.epoch.key, MEMBERSHIP_KEY]
    keys.append(FleetStore.settings.key)  # It changes when a model is removed.
    async with watch_keys(stores.metadata, keys) as watch:
        await _repeat_repair(node, stores, watch)


async def _repair_during_migration(stores: ReplicatedStores) -> None:
    """Otherwise all disks that fail during a migration would count as lost at the same time."""

    async def list_blobs() -> tuple[dict[str, int], list[BlobPointer]]:
        """Without watermarks: a node deletes nothing until its configuration is checked."""
        _, pointers = await list_cluster_blobs(stores.metadata)
        return {}, await list_migrated_chunks(stores.metadata) + pointers

    while True:
        with suppress(MetadataUnavailableError):
            if not await is_migration_pending(stores.metadata):
                return
            directory = stores.local_blobs.directory
            await repair_blobs(stores.blobs, directory, list_blobs, verify_existing=False)
        await asyncio.sleep(_REPAIR_INTERVAL_SECONDS)


async def _repeat_repair(node: Node, stores: ReplicatedStores, watch: Watch) -> None:
    """`watch` also reports the end of a partition, during which this node has missed blobs."""
    directory = stores.local_blobs.directory
    scrub_time = time.monotonic()
    while True:
        membership_revision = node.membership.load().revision
        is_scrub = time.monotonic() >= scrub_time
        try:
            missing_count = await repair_blobs(
                stores.blobs,
                directory,
                partial(list_cluster_blobs, stores.metadata),
                verify_existing=is_scrub,
            )
        except MetadataUnavailableError:
            await asyncio.sleep(_RETRY_SECONDS)
            continue
        node.state.missing_blob_count = missing_count
        node.life_cycle.apply_event(Event.BLOBS_CHECKED)
        if missing_count == 0:
            node.state.repaired_revision = membership_revision
            if is_scrub:
                scrub_time = await asyncio.to_thread(_compute_scrub_time, directory)
        if missing_count == 0 and node.membership.load().revision == membership_revision:
            seconds = len(await asyncio.to_thread(directory.list_keys)) / _LISTED_BLOBS_PER_SECOND
            await watch.wait_for_change(max(seconds, MINIMUM_INTERVAL_SECONDS))
        # A checkpoint is committed at its quorum, when this node may still be receiving it.
        await asyncio.sleep(_REPAIR_INTERVAL_SECONDS)
        await _wait_for_catch_up(node)


async def _wait_for_catch_up(node: Node) -> None:
    """A node that returns needs its link first for what makes it ready: its table and its vote."""
    deadline = time.monotonic() + _CATCH_UP_TIMEOUT_SECONDS
    while time.monotonic() < deadline and (
        node.life_cycle.phase is Phase.LOADING_TABLE or node.is_waiting_for_quorum()
    ):
        await asyncio.sleep(_RETRY_SECONDS)
