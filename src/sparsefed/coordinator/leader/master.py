"""The leader's copy of the model state, and its recovery from a checkpoint and later segments.

Acknowledged segments are already durable, so they serve as a write-ahead log. Publishing a version
therefore writes only its moves, and the large state is checkpointed off the critical path.
"""

import asyncio
from itertools import pairwise

from sparsefed.aggregation.optimizer import ModelState, apply_sums, create_state, reset_optimizer
from sparsefed.aggregation.publication import select_moves
from sparsefed.budget.plan import Plan
from sparsefed.budget.recipe import Recipe
from sparsefed.compression.codec import add_payload, encode_dense
from sparsefed.coordinator.downloads.differences import Lattice
from sparsefed.coordinator.leader.checkpoint_format import CheckpointBuffer, restore_state
from sparsefed.coordinator.leader.distributed_merge import DistributedMerge
from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.leader.published_sums import fetch_published_sum
from sparsefed.coordinator.models.records import Head, VersionRecord
from sparsefed.coordinator.models.versions import read_payloads
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import run_queries, run_query
from sparsefed.coordinator.state.view import check_model_version
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import compute_shell_checksum


class ReplayError(Exception):
    """Replaying a version did not reproduce its record."""


class MasterModel:
    """The methods compute for up to a second at full size, so callers run them in a thread."""

    def __init__(self, manifest: Manifest, model_version: int = 0) -> None:
        """The schedules of the server rate and of the moves start at `model_version`."""
        self.version = self._model_version = model_version
        self.checkpoint_version = 0
        self.replay_bytes = 0
        """The payload that a new leader would have to merge again."""
        self._manifest = manifest
        self._buffer = CheckpointBuffer(create_state(manifest))

    @property
    def _state(self) -> ModelState:
        return self._buffer.state

    def apply_version(self, merge: Merge, plan: Plan) -> list[bytes]:
        """Become the next version by applying `merge`. Return the moves of each shell."""
        self._apply_merge(merge, counts := merge.count_shell_updates(), plan.recipe)
        moves = select_moves(self._state, self._manifest, plan, self.version - self._model_version)
        # Only the master weights get the step of too few updates. A later version mixes it.
        moves = [
            payload if count >= plan.minimum_update_count else b""
            for payload, count in zip(moves, counts, strict=True)
        ]
        self._apply_moves(moves)
        return moves

    def roll_back(self, lattice: Lattice) -> list[bytes]:
        """Become the next version with the weights `lattice`. Return the moves of each shell."""
        moves = [encode_dense(shell) for shell in self._split_shells(lattice - self._state.lattice)]
        self._apply_rollback(moves)
        return moves

    def replay(self, record: VersionRecord, merge: Merge, moves: list[bytes]) -> None:
        """Become the published version `record`. `merge` must have its digests."""
        if record.rollback_target is None:
            self._apply_merge(merge, record.update_counts, record.recipe)
            self._apply_moves(moves)
        else:
            self._apply_rollback(moves)
        if self.compute_checksums() != record.checksums:
            raise ReplayError(f"the moves of version {record.version} differ from its checksums")

    def compute_checksums(self) -> list[int]:
        return [compute_shell_checksum(shell) for shell in self._split_shells(self._state.lattice)]

    def encode_snapshot(self) -> list[bytes]:
        return [encode_dense(shell) for shell in self._split_shells(self._state.lattice)]

    def encode_checkpoint(self) -> memoryview:
        return self._buffer.export_data()

    def restore_checkpoint(self, version: int, data: bytes) -> None:
        restore_state(self._buffer.prepare_write(), data)
        self.version = self.checkpoint_version = version
        self.replay_bytes = 0

    def _apply_merge(self, merge: Merge, counts: list[int], recipe: Recipe) -> None:
        apply_sums(
            self._buffer.prepare_write(),
            self._manifest,
            recipe,
            self.version - self._model_version,
            merge.sums,
            counts,
        )
        self.replay_bytes += merge.byte_count

    def _apply_rollback(self, moves: list[bytes]) -> None:
        self._apply_moves(moves)
        reset_optimizer(self._state)

    def _apply_moves(self, moves: list[bytes]) -> None:
        shells = self._split_shells(self._buffer.prepare_write().lattice)
        for shell, payload in zip(shells, moves, strict=True):
            add_payload(shell, payload)
        self.version += 1

    def _split_shells(self, lattice: Lattice) -> list[Lattice]:
        return [lattice[start:stop] for start, stop in pairwise(self._manifest.shell_bounds)]


async def load_master(
    context: CoordinatorContext,
    version: int,
    model: MasterModel | None = None,
    leader_name: str = "",
) -> MasterModel:
    """Return the model at `version`, or at the checkpoint's version if that is later.

    It continues from `model`, which an exception invalidates. The node `leader_name` may have the
    sum of `version`.
    """
    results = await run_queries(context.metadata, [context.model.head, context.model.checkpoint])
    head = results.get_result(context.model.head) or Head()
    check_model_version(context, head)
    checkpoint = results.get_result(context.model.checkpoint)
    if model is None or model.version > version:
        model = await asyncio.to_thread(
            MasterModel, context.manifest, head.version - head.model_age
        )
    elif leader_name and model.version == version - 1:
        for record in await context.model.read_versions(version, version):
            if merge := await fetch_published_sum(context, leader_name, record):
                await _replay_version(context, model, record, merge)
    if checkpoint and checkpoint.version > model.version:  # The earlier segments are deleted.
        data = await context.blobs.read(checkpoint.blob)
        await asyncio.to_thread(model.restore_checkpoint, checkpoint.version, data)
        del data  # The replay needs as much memory for its sum.
    elif checkpoint and checkpoint.version > model.checkpoint_version:
        model.checkpoint_version, model.replay_bytes = checkpoint.version, 0
    distributed_merge = DistributedMerge(context)
    for record in await context.model.read_versions(model.version + 1, version):
        segments = await context.model.read_segments(model.version)
        merge = await distributed_merge.compute_sum(segments)
        if await asyncio.to_thread(merge.compute_digests) != record.sum_digests:
            if checkpoint != await run_query(context.metadata, context.model.checkpoint):
                # The new checkpoint has deleted segments, and `model` is still consistent.
                del merge, distributed_merge
                return await load_master(context, version, model)
            raise ReplayError(f"the segments of version {record.version} differ from its digests")
        await _replay_version(context, model, record, merge)
    return model


async def _replay_version(
    context: CoordinatorContext, model: MasterModel, record: VersionRecord, merge: Merge
) -> None:
    moves = await read_payloads(context.blobs, record.moves)
    await asyncio.to_thread(model.replay, record, merge, moves)
