"""Turns a sealed version into the next published one. Any leader can do so, even two at once."""

import asyncio
from collections.abc import Callable

import structlog
from msgspec.structs import replace

from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.leader import retention
from sparsefed.coordinator.leader.distributed_merge import DistributedMerge
from sparsefed.coordinator.leader.master import MasterModel, ReplayError, load_master
from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.leader.published_sums import write_published_sum
from sparsefed.coordinator.leader.replacement import publish_replacement
from sparsefed.coordinator.leader.round_events import RoundEvent
from sparsefed.coordinator.models import head_transitions
from sparsefed.coordinator.models.live_blobs import MOVES_KIND
from sparsefed.coordinator.models.records import Head, VersionRecord
from sparsefed.coordinator.models.segments import Segments, count_updates
from sparsefed.coordinator.models.version_archive import archive_versions
from sparsefed.coordinator.models.versions import write_payloads
from sparsefed.coordinator.rollouts.transitions import roll_back
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import Control
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.coordinator.state.view import ClusterView, read_view, write_head
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.metadata import MetadataUnavailableError

STEP_ERRORS = (MetadataUnavailableError, BlobUnavailableError, ReplayError, OSError)
"""After these, a `Publisher` is consistent, and a retry may succeed."""

# A large cohort checks in during the first half of a round, which a checkpoint would slow down.
_CHECKPOINT_DELAY_SECONDS_PER_UPDATE = 0.002

_logger = structlog.get_logger()


class Publisher:
    """Holds the master model and the sum of the staged updates. Both are only caches."""

    def __init__(self, context: CoordinatorContext) -> None:
        self.segments: Segments = {}
        """The result of the last call of `read_segments`."""
        self.has_standby: Callable[[], bool] = bool
        self._context = context
        self._segments_version = 0
        self._model: MasterModel | None = None
        self._merge = DistributedMerge(context)
        self._checkpoint_task: asyncio.Task[None] | None = None

    async def read_segments(self, version: int, needs_witness: bool = False) -> Segments:
        known = {} if needs_witness else self.segments
        self.segments = await self._context.model.read_segments(version, known, needs_witness)
        self._segments_version = version
        return self.segments

    def get_segments(self, version: int) -> Segments:
        """Return those segments of `version` that have been read."""
        return self.segments if version == self._segments_version else {}

    def is_prepared(self, base_version: int) -> bool:
        """Return whether `prepare_version` has nothing to wait for."""
        return self._model is not None and self._model.version == base_version

    async def follow_version(self, version: int, leader_name: str = "") -> MasterModel:
        """Advance the model to `version`, or to a later one that another node has published."""
        model, self._model = self._model, None  # A failed replay leaves it inconsistent.
        self._model = await load_master(self._context, version, model, leader_name)
        return self._model

    async def prepare_version(
        self, base_version: int, segments: Segments, is_sealing: bool = False
    ) -> None:
        """Do the work that need not wait for the seal of `base_version`."""
        await self._load_model(base_version)
        await self._merge.add_early(segments, is_sealing)

    async def roll_forward(self, view: ClusterView) -> None:
        """Try to publish the successor of the sealed head in `view`."""
        head = view.head
        model = await self._load_model(head.version)
        if model.version != head.version:
            return
        self.segments = {}  # If the witness disagrees, they must not be reused.
        segments = await self.read_segments(head.version, needs_witness=True)
        update_count = count_updates(segments)
        if _lacks_quorum(head, update_count, view.control):
            await write_head(self._context, view, head_transitions.cancel_rollback(head))
            return
        if head.replacement and update_count == 0:
            await publish_replacement(self._context, view, head.replacement, model)
            return
        merge = await self._merge.compute_sum(segments)
        # From here until the commit is known to have succeeded, the model is ahead of the cluster.
        self._model = None
        sum_digests = asyncio.create_task(asyncio.to_thread(merge.compute_digests))
        if head.rollback and update_count == 0:
            target_version = head.rollback.target_version
            lattice = await DifferenceStore(self._context).read_lattice(target_version)
            moves = await asyncio.to_thread(model.roll_back, lattice)
        else:
            target_version = None
            moves = await asyncio.to_thread(model.apply_version, merge, view.control.plan)
        _logger.info(RoundEvent.MERGED, version=model.version, update_count=update_count)
        if await self._publish(view, model, merge, await sum_digests, moves, target_version):
            _logger.info(RoundEvent.PUBLISHED, version=model.version, update_count=update_count)
            self._model = model
            self._start_checkpoint(model, view)
            if self.has_standby():
                await write_published_sum(self._context, model.version, merge)

    async def _publish(
        self,
        view: ClusterView,
        model: MasterModel,
        merge: Merge,
        sum_digests: list[bytes],
        moves: list[bytes],
        rollback_target: int | None,
    ) -> bool:
        version, context = model.version, self._context
        stored_moves, snapshot, checksums = await asyncio.gather(
            write_payloads(context, MOVES_KIND, version, moves),
            retention.write_snapshot(context, model),
            asyncio.to_thread(model.compute_checksums),
        )
        update_counts = merge.count_shell_updates()
        record = VersionRecord(
            version=version,
            time=view.time,
            update_counts=update_counts,
            sum_digests=sum_digests,
            checksums=checksums,
            moves=stored_moves,
            recipe=view.control.plan.recipe,
            quorum=0 if view.head.rollback else view.head.sealed_quorum,
            rollback_target=rollback_target,
            is_withheld=0 < update_counts[0] < view.control.plan.minimum_update_count,
        )
        oldest_version = await retention.find_oldest_version(context, view)
        head, transaction = _create_next_head(view.head, record, oldest_version), Transaction()
        if rollback_target is not None and head.rollouts_digest:
            rollouts = roll_back(view.rollouts, rollback_target, version, view.time)
            head = context.model.set_rollouts(transaction, head, rollouts)
        context.model.set_head(transaction, head, view.revisions.head)
        context.model.add_version(transaction, record, snapshot, head.oldest_version)
        if await _commit_version(context, view, transaction, record.update_counts[0]):
            return True
        # If an earlier attempt or leader has published the same result, no replay is needed.
        stored = next(iter(await context.model.read_versions(version, version)), None)
        return bool(stored and stored == replace(record, time=stored.time, moves=stored.moves))

    async def _load_model(self, version: int) -> MasterModel:
        """Return the model of `version`, or of a later one that another leader has published."""
        if self._model is not None and self._model.version == version:
            return self._model
        await self._merge.add_early(await self.read_segments(version))
        model = await self.follow_version(version)
        _logger.info("model_loaded", version=model.version)
        return model

    def _start_checkpoint(self, model: MasterModel, view: ClusterView) -> None:
        is_saving = self._checkpoint_task is not None and not self._checkpoint_task.done()
        if retention.is_checkpoint_due(model, self._context.manifest) and not is_saving:
            self._checkpoint_task = asyncio.create_task(
                self._save_checkpoint(model, model.encode_checkpoint(), view)
            )

    async def _save_checkpoint(
        self, model: MasterModel, data: memoryview, sealed_view: ClusterView
    ) -> None:
        replay_bytes, version = model.replay_bytes, sealed_view.head.version + 1
        if sealed_view.clock.window is None:
            seconds = _CHECKPOINT_DELAY_SECONDS_PER_UPDATE * count_updates(self.segments)
            await asyncio.sleep(min(seconds, sealed_view.control.plan.round_seconds / 2))
        try:
            if await retention.save_checkpoint(self._context, version, data):
                model.checkpoint_version = version
                model.replay_bytes -= replay_bytes
                await archive_versions(self._context, sealed_view.head.oldest_version)
        except (BlobUnavailableError, MetadataUnavailableError) as error:
            _logger.warning("checkpoint_failed", version=version, error=str(error))


def _lacks_quorum(head: Head, update_count: int, control: Control) -> bool:
    """Return whether a rollback or replacement would commit too few updates without consent."""
    needs_quorum = head.rollback is not None and not head.rollback.allow_below_quorum
    return needs_quorum and 0 < update_count < control.plan.quorum


async def _commit_version(
    context: CoordinatorContext, view: ClusterView, transaction: Transaction, update_count: int
) -> bool:
    """Commit under the recipe of `view`. Another change of the settings must not cost a replay."""
    recipe, minimum_count = view.control.settings.recipe, view.control.plan.minimum_update_count
    while True:
        transaction.compare_revision(context.fleet.settings, view.revisions.settings)
        if view.head.rollback:  # Otherwise the seal has checked the quorum.
            transaction.compare_revision(context.model.plan, view.revisions.plan)
        if await transaction.commit_across_failovers(context.metadata):
            return True
        old, view = view.revisions, await read_view(context)
        if (
            view.revisions.head != old.head
            or (view.revisions.settings, view.revisions.plan) == (old.settings, old.plan)
            or view.control.settings.recipe != recipe
            or view.control.plan.minimum_update_count != minimum_count
            or _lacks_quorum(view.head, update_count, view.control)
        ):
            return False


def _create_next_head(head: Head, record: VersionRecord, oldest_version: int) -> Head:
    if record.rollback_target is None:
        return head_transitions.publish_merge(head, oldest_version)
    return head_transitions.publish_rollback(head, oldest_version)
