"""Writes the record of the rollouts, and the blobs of the versions that it names.

The head has the record's digest. A view therefore reads the record only after a change, and one
comparison of the head orders each change with publications, rollbacks and all other changes.

A version that an operator names gets a blob of its own at once. The gate's versions get one only
when half of the retention window has passed.
"""

import asyncio

import numpy as np
from msgspec.structs import replace

from sparsefed.compression.codec import encode_dense
from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.leader.retention import is_version_expiring
from sparsefed.coordinator.models.live_blobs import SAVED_KIND
from sparsefed.coordinator.models.versions import write_payloads
from sparsefed.coordinator.rollouts.records import Rollouts, SavedVersion
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.coordinator.state.view import ClusterView

_MAXIMUM_UNUSED_BLOB_COUNT = 16


async def write_rollouts(
    context: CoordinatorContext, view: ClusterView, record: Rollouts, new_version: int | None = None
) -> bool:
    """Replace the record of `view`, whose head must be open. Return False if that has changed.

    `new_version` is saved with it. Saved versions that `record` no longer names are dropped.
    """
    transaction, named = Transaction(), record.list_named_versions()
    saved = {version: item for version, item in record.saved.items() if version in named}
    if new_version:
        saved[new_version] = await _save_version(context, view, new_version)
        transaction.compare_replicas(saved[new_version].lattice.blob)
    record = replace(record, saved=saved, next_serial=record.next_serial + bool(new_version))
    head = context.model.set_rollouts(transaction, view.head, record)
    context.model.set_head(transaction, head, view.revisions.head)
    return await transaction.commit(context.metadata)


def find_version_to_save(view: ClusterView) -> int | None:
    """Return a version that is about to expire, or whose blob keeps unused ones from deletion."""
    record = view.rollouts
    for version in record.list_named_versions() - record.saved.keys():
        if is_version_expiring(view.head, version):
            return version
    blob_count = record.next_serial - record.saved_watermark
    if blob_count > 2 * len(record.saved) + _MAXIMUM_UNUSED_BLOB_COUNT:
        return min(record.saved, key=lambda version: record.saved[version].serial)
    return None


async def is_version_undone(context: CoordinatorContext, view: ClusterView, version: int) -> bool:
    """`version` must be saved or in the retention window."""
    if saved := view.rollouts.saved.get(version):
        return saved.is_undone
    records = await context.model.read_versions(version + 1, view.head.version) if version else []
    return any(r.rollback_target is not None and r.rollback_target < version for r in records)


async def _save_version(
    context: CoordinatorContext, view: ClusterView, version: int
) -> SavedVersion:
    lattice = await DifferenceStore(context).read_lattice(version)
    shells = np.split(lattice, context.manifest.shell_bounds[1:-1])
    payloads = await asyncio.to_thread(list, map(encode_dense, shells))
    serial = view.rollouts.next_serial
    stored = await write_payloads(context, SAVED_KIND, serial, payloads)
    return SavedVersion(stored, serial, await is_version_undone(context, view, version))
