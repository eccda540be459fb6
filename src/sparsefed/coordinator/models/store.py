"""The store of one model. Stores of different models share no key and no blob.

The head orders everything else. A gateway stages a segment only under the open head that it has
read, and a leader adds a version only in the transaction that advances the sealed head. Segments
and versions never change, so they can be read after the head, without a snapshot.

An attribute that is a `RecordQuery` can be read in one snapshot with those of other stores. A
method that takes a `Transaction` adds its writes to it, and the caller commits them.
"""

from collections.abc import Sequence

from sparsefed.coordinator.devices.log import RecordLog
from sparsefed.coordinator.models import keys
from sparsefed.coordinator.models.head_transitions import change_rollouts
from sparsefed.coordinator.models.records import (
    Checkpoint,
    Epoch,
    Head,
    ModelHealth,
    Observations,
    Segment,
    Snapshot,
    StoredModel,
    StoredPlan,
    StoredQuality,
    VersionRecord,
)
from sparsefed.coordinator.models.segments import Segments, select_accepted
from sparsefed.coordinator.rollouts.records import Rollouts
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.transactions import (
    RecordQuery,
    Transaction,
    query_record,
    run_query,
)
from sparsefed.errors import InputError
from sparsefed.protocol.messages import DEFAULT_MODEL_ID, compute_digest
from sparsefed.storage.blobs import BlobPointer
from sparsefed.storage.metadata import (
    Entry,
    MetadataStore,
    MetadataUnavailableError,
    get_prefix_end,
    scan_prefix,
)

VERSION_PAGE_SIZE = 1024
"""The records of one range read, and of one archive. The stored archives depend on it."""

_QUALITY_TRANSACTION_BYTES = 1 << 20


class ModelStore:
    def __init__(
        self,
        metadata: MetadataStore,
        model_id: int = DEFAULT_MODEL_ID,
        log: RecordLog | None = None,
    ) -> None:
        """Only the reading of segments needs `log`."""
        self._log = log
        self.metadata = metadata
        self.model_id = model_id
        self.key_prefix = prefix = keys.get_model_prefix(model_id)
        self.segment_prefix = prefix + keys.SEGMENT_PREFIX
        self.head = query_record(prefix + keys.HEAD_KEY, Head)
        self.plan = query_record(prefix + keys.PLAN_KEY, StoredPlan)
        self.observations = query_record(prefix + keys.OBSERVATIONS_KEY, Observations)
        self.epoch = RecordQuery(prefix + keys.EPOCH_KEY, _decode_epoch)
        self.stored_model = query_record(prefix + keys.MODEL_KEY, StoredModel)
        self.checkpoint = query_record(prefix + keys.CHECKPOINT_KEY, Checkpoint)
        self.health = query_record(prefix + keys.MODEL_HEALTH_KEY, ModelHealth)
        self.rollouts = query_record(prefix + keys.ROLLOUTS_KEY, Rollouts)

    def get_blob_kind(self, kind: str) -> str:
        """Return the first part of this model's blob keys. Each such part has its own watermark."""
        return keys.get_blob_kind(self.model_id, kind)

    async def read_head(self) -> Head | None:
        return await run_query(self.metadata, self.head)

    async def read_epoch(self) -> Epoch:
        return await run_query(self.metadata, self.epoch)

    async def read_stored_model(self) -> StoredModel | None:
        """Return None unless the first model has been replaced."""
        return await run_query(self.metadata, self.stored_model)

    async def register_model(self, model_digest: bytes) -> None:
        """Start the first epoch, unless there is one. Raise InputError for an unknown model."""
        key = self.epoch.key
        await self.metadata.transact({key: 0}, {key: encode_value(Epoch(0, model_digest))})
        if model_digest not in (epoch := await self.read_epoch()).list_model_digests():
            raise InputError(
                "manifest.json and initial_weights.npy have the model digest "
                f"{model_digest.hex()}, but the cluster trains {epoch.model_digest.hex()}: one of "
                "them is changed, damaged or missing. Copy both from another node or from an "
                "enrollment directory"
            )

    def create_model(self, transaction: Transaction, model: StoredModel, epoch: Epoch) -> None:
        """Start an added model at version 0. `transaction` must also register it."""
        self.set_head(transaction, Head(), revision=0)
        transaction.puts[self.stored_model.key] = encode_value(model)
        transaction.puts[self.epoch.key] = encode_value(epoch)

    def delete_model(self, transaction: Transaction) -> None:
        """Delete every key of an added model. `transaction` must also unregister it."""
        assert self.key_prefix
        transaction.delete_ranges.append((self.key_prefix, get_prefix_end(self.key_prefix)))

    async def commit_unless_removed(self, transaction: Transaction) -> bool:
        """For writes that compare neither the settings nor the head. Return False on a conflict.

        Revision 0 also matches a deleted key, so they could otherwise outlast a model's removal.
        """
        if self.key_prefix:
            (entry,) = await self.metadata.read([self.epoch.key])
            if entry is None:
                return False
            transaction.compare_revision(self.epoch, entry.revision)
        return await transaction.commit(self.metadata)

    def set_head(self, transaction: Transaction, head: Head, revision: int) -> None:
        """`head` must result from the head at `revision` by one of `head_transitions`."""
        transaction.compare_revision(self.head, revision)
        transaction.puts[self.head.key] = encode_value(head)

    def set_rollouts(self, transaction: Transaction, head: Head, record: Rollouts) -> Head:
        """Return the open `head` with the digest of `record`. `transaction` must store it."""
        value = transaction.puts[self.rollouts.key] = encode_value(record)
        return change_rollouts(head, compute_digest(value))

    def set_plan(self, transaction: Transaction, plan: StoredPlan) -> None:
        transaction.puts[self.plan.key] = encode_value(plan)

    def set_observations(self, transaction: Transaction, observations: Observations) -> None:
        transaction.puts[self.observations.key] = encode_value(observations)

    def add_segment(self, transaction: Transaction, base_version: int, segment: Segment) -> None:
        """`transaction` must compare the open head of `base_version`, and append the batch."""
        key = f"{self._get_segment_prefix(base_version)}{segment.batch_id:x}"
        transaction.compare_replicas(segment.blob)
        transaction.puts[key] = encode_value(segment)

    async def read_segments(
        self, base_version: int, decoded: Segments | None = None, needs_witness: bool = False
    ) -> Segments:
        """Return the acknowledged updates, reusing the segments in `decoded`, an earlier result.

        Only a sealed version's are complete. With `needs_witness`, a second node confirms the rest.
        """
        if self._log is None:
            raise ValueError("this ModelStore has no record log")
        known, stored, decoded = Segments(), Segments(), decoded or {}
        async for entry in scan_prefix(self.metadata, self._get_segment_prefix(base_version)):
            if entry.key in decoded:
                known[entry.key] = decoded[entry.key]
            else:
                stored[entry.key] = decode_value(Segment, entry.value)
        return known | await select_accepted(self._log, stored, needs_witness)

    async def list_batch_ids(self, last_revision: int) -> list[int]:
        """Return the batches up to `last_revision` whose outcome a reader of segments needs."""
        entries = scan_prefix(self.metadata, self.segment_prefix)
        return [
            batch_id
            async for entry in entries
            if entry.revision <= last_revision
            and (batch_id := decode_value(Segment, entry.value).batch_id)
        ]

    def add_version(
        self,
        transaction: Transaction,
        record: VersionRecord,
        snapshot: Snapshot | None,
        oldest_version: int,
    ) -> None:
        """Also delete the snapshots below `oldest_version`. `transaction` must advance the head."""
        prefix = self.key_prefix
        transaction.compare_replicas(record.moves.blob)
        transaction.puts[self._get_version_key(record.version)] = encode_value(record)
        if snapshot is not None:
            transaction.compare_replicas(snapshot.lattice.blob)
            key = prefix + keys.get_snapshot_key(snapshot.version)
            transaction.puts[key] = encode_value(snapshot)
        end_key = prefix + keys.get_snapshot_key(oldest_version)
        transaction.delete_ranges.append((prefix + keys.SNAPSHOT_PREFIX, end_key))

    def start_model(
        self, transaction: Transaction, model: StoredModel, epoch: Epoch, checkpoint: BlobPointer
    ) -> None:
        """Replace the model. `transaction` must publish `model.version`."""
        health = ModelHealth(model.version, is_worse=False, last_good_version=0)
        transaction.compare_replicas(checkpoint)
        transaction.puts |= {
            self.stored_model.key: encode_value(model),
            self.epoch.key: encode_value(epoch),
            self.checkpoint.key: encode_value(Checkpoint(model.version, checkpoint)),
            self.health.key: encode_value(health),
        }

    def query_version(self, version: int) -> RecordQuery[Entry | None]:
        """The result's revision tells whether old data directories have replaced the record."""
        return RecordQuery(self._get_version_key(version), lambda entry: entry)

    async def read_versions(self, first: int, last: int) -> list[VersionRecord]:
        """Return the records of versions `first` to `last`, inclusive, that are not archived."""
        records = []
        for start in range(max(first, 1), last + 1, VERSION_PAGE_SIZE):
            stop = min(start + VERSION_PAGE_SIZE, last + 1)
            start_key, end_key = map(self._get_version_key, (start, stop))
            entries = await self.metadata.read_range(start_key, end_key)
            records += [decode_value(VersionRecord, entry.value) for entry in entries]
        return records

    async def read_snapshots(self) -> list[Snapshot]:
        """Return the retained snapshots, oldest first."""
        entries = scan_prefix(self.metadata, self.key_prefix + keys.SNAPSHOT_PREFIX)
        return [decode_value(Snapshot, entry.value) async for entry in entries]

    async def write_checkpoint(
        self, checkpoint: Checkpoint, revision: int, first_segment_version: int
    ) -> bool:
        """Replace the checkpoint at `revision`, and delete the segments of earlier versions."""
        key = self.checkpoint.key
        transaction = Transaction({key: revision}, {key: encode_value(checkpoint)})
        transaction.compare_replicas(checkpoint.blob)
        end_key = self._get_segment_prefix(first_segment_version)
        transaction.delete_ranges.append((self.segment_prefix, end_key))
        return await self.commit_unless_removed(transaction)

    async def write_health(self, health: ModelHealth, revision: int) -> bool:
        key = self.health.key
        transaction = Transaction({key: revision}, {key: encode_value(health)})
        return await self.commit_unless_removed(transaction)

    async def read_quality(self, versions: Sequence[int]) -> list[tuple[StoredQuality, int]]:
        """Return each version's record and its revision, or an empty record and 0."""
        entries = await self.metadata.read(list(map(self._get_quality_key, versions)))
        return [
            _decode_quality(entry) if entry else (StoredQuality(version, {}), 0)
            for version, entry in zip(versions, entries, strict=True)
        ]

    async def read_quality_range(self, versions: range) -> list[tuple[StoredQuality, int]]:
        """Return the records that exist, each with its revision."""
        start_key, end_key = map(self._get_quality_key, (versions.start, versions.stop))
        return list(map(_decode_quality, await self.metadata.read_range(start_key, end_key)))

    async def write_quality(self, changes: Sequence[tuple[StoredQuality, int]]) -> None:
        """Write each record over the given revision. After a conflict, some are not written."""
        transaction, size = Transaction(), 0
        for count, (record, revision) in enumerate(changes, 1):
            key, value = self._get_quality_key(record.version), encode_value(record)
            transaction.comparisons[key], transaction.puts[key] = revision, value
            size += len(value)
            if size >= _QUALITY_TRANSACTION_BYTES or count == len(changes):
                await self.commit_unless_removed(transaction)
                transaction, size = Transaction(), 0

    def _get_segment_prefix(self, base_version: int) -> str:
        return self.key_prefix + keys.get_segment_prefix(base_version)

    def _get_version_key(self, version: int) -> str:
        return self.key_prefix + keys.get_version_key(version)

    def _get_quality_key(self, version: int) -> str:
        return self.key_prefix + keys.get_quality_key(version)


def _decode_epoch(entry: Entry | None) -> Epoch:
    if entry is None:
        raise MetadataUnavailableError("the cluster has no epoch yet")
    return decode_value(Epoch, entry.value)


def _decode_quality(entry: Entry) -> tuple[StoredQuality, int]:
    return decode_value(StoredQuality, entry.value), entry.revision
