"""Decides what stored data is still needed, and retires the rest."""

import asyncio

from sparsefed.budget.capacity import count_download_versions
from sparsefed.budget.plan import MAXIMUM_RETAINED_VERSION_COUNT, RETAINED_VERSION_COUNT
from sparsefed.coordinator.downloads.differences import SNAPSHOT_INTERVAL
from sparsefed.coordinator.leader.master import MasterModel
from sparsefed.coordinator.models.blob_holds import apply_holds
from sparsefed.coordinator.models.live_blobs import CHECKPOINT_KIND, SEGMENT_KIND, SNAPSHOT_KIND
from sparsefed.coordinator.models.records import (
    Checkpoint,
    Head,
    Snapshot,
)
from sparsefed.coordinator.models.versions import write_payloads
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import (
    run_queries,
    run_query,
)
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.model.manifest import Manifest
from sparsefed.storage.blobs import BlobData

# These bound the time that a new standby or leader needs for its replay.
_CHECKPOINT_INTERVAL = 16
_MAXIMUM_REPLAY_BYTES_PER_PARAMETER = 64  # About 7 times the checkpoint's size.


async def write_snapshot(context: CoordinatorContext, model: MasterModel) -> Snapshot | None:
    """Write the blob of the snapshot that is published with the model's version, if one is due."""
    if model.version % SNAPSHOT_INTERVAL:
        return None
    payloads = await asyncio.to_thread(model.encode_snapshot)
    lattice = await write_payloads(context, SNAPSHOT_KIND, model.version, payloads)
    return Snapshot(model.version, lattice)


async def find_oldest_version(context: CoordinatorContext, view: ClusterView) -> int:
    """Return the start of the retention window after the next version: a snapshot's version.

    The window covers a first download on the smallest budget, and the last good version.
    """
    store, head, plan = context.model, view.head, view.control.plan
    budgets = {plan.daily_bytes, *filter(None, (site.daily_bytes for site in view.sites.values()))}
    version_count = count_download_versions(context.manifest, plan, min(budgets))
    oldest_version = head.version + 1 - max(version_count, RETAINED_VERSION_COUNT)
    if oldest_version < head.oldest_version + SNAPSHOT_INTERVAL:
        return head.oldest_version
    health = await run_query(store.metadata, store.health)
    good_version = health.last_good_version if health else 0
    # Version 0 needs no stored data.
    if good_version >= max(1, head.oldest_version, head.version - MAXIMUM_RETAINED_VERSION_COUNT):
        oldest_version = min(oldest_version, good_version)
    return oldest_version // SNAPSHOT_INTERVAL * SNAPSHOT_INTERVAL


def is_version_expiring(head: Head, version: int) -> bool:
    """Return whether `version` is in the older half of the retention window."""
    return head.oldest_version <= version <= head.version - RETAINED_VERSION_COUNT // 2


def is_checkpoint_due(model: MasterModel, manifest: Manifest) -> bool:
    limit_bytes = _MAXIMUM_REPLAY_BYTES_PER_PARAMETER * manifest.parameter_count
    version_count = model.version - model.checkpoint_version
    return version_count >= _CHECKPOINT_INTERVAL or model.replay_bytes >= limit_bytes


async def save_checkpoint(context: CoordinatorContext, version: int, data: BlobData) -> bool:
    """Store the state of a published version, and drop the segments that it contains."""
    store, blob = context.model, await context.write_blob(CHECKPOINT_KIND, version, data)
    results = await run_queries(context.metadata, [store.checkpoint])
    if (stored := results.get_result(store.checkpoint)) and stored.version >= version:
        return True
    kind, revision = store.get_blob_kind(SEGMENT_KIND), results.get_revision(store.checkpoint)
    held = await apply_holds(store, {kind: version}, version)
    return await store.write_checkpoint(Checkpoint(version, blob), revision, held[kind])
