"""Follows every reference in a backup, and repairs those that separate reads can break."""

from array import array
from collections.abc import Collection, Iterable, Iterator
from typing import NoReturn

import numpy as np
from msgspec.structs import replace

from sparsefed.coordinator.devices.records import Receipt
from sparsefed.coordinator.devices.restrictions import PlacementIndex
from sparsefed.coordinator.devices.revocations import (
    PAGE_PREFIX,
    Revocation,
    decode_pages,
    list_pseudonyms,
)
from sparsefed.coordinator.fleet.keys import SITES_KEY
from sparsefed.coordinator.models.head_transitions import cancel_rollback
from sparsefed.coordinator.models.keys import (
    EPOCH_KEY,
    HEAD_KEY,
    MODEL_KEY,
    OBSERVATIONS_KEY,
    PLAN_KEY,
    ROLLOUTS_KEY,
    get_model_prefix,
    get_version_key,
    remove_model_prefix,
)
from sparsefed.coordinator.models.live_blobs import (
    MOVES_KIND,
    SEGMENT_KIND,
    compute_watermarks,
    list_required_blobs,
    qualify_watermarks,
)
from sparsefed.coordinator.models.records import Epoch, Head, StoredModel
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.schema import (
    BackupPolicy,
    encode_control,
    find_schema,
    list_pointers,
    select_values,
)
from sparsefed.errors import InputError
from sparsefed.operations.backup.devices import RecordEditor, read_summaries
from sparsefed.operations.backup.messages import (
    BackupHeader,
    BackupPart,
    BlobBatch,
    EntryBatch,
    ReceiptBatch,
    RecordBatch,
)
from sparsefed.operations.backup.restore import count_devices, decode_view
from sparsefed.operations.backup.revocation_history import RevocationHistory
from sparsefed.operations.backup.snapshot import find_incomplete_version, list_updates
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.blobs import BlobPointer, is_intact


class BackupIndex:
    """What a backup holds, without its blobs and device records. `name` is used in errors."""

    header: BackupHeader
    """Set by `verify_parts`."""

    def __init__(self, name: str) -> None:
        self.values: dict[str, bytes] = {}
        self.repairs: list[str] = []
        """A sentence for each change that was made to `header` or `values`."""
        self.head_versions: dict[int, int] = {}
        """By model ID."""
        self.revocation_pages: list[bytes] = []
        self._name = name
        self._blob_sizes: dict[str, int] = {}
        self._receipts: dict[int, dict[int, Receipt]] = {}
        self._id_hashes = array("I")

    def verify_parts(self, parts: Iterable[BackupPart]) -> Iterator[BackupPart]:
        """Yield `parts`. Then raise InputError unless a cluster could run on them."""
        for part in parts:
            match part:
                case BackupHeader():
                    self.header = part
                    self.values |= part.values
                case BlobBatch():
                    intact = (item for item in part.blobs.items() if is_intact(*item))
                    self._blob_sizes |= {key: len(data) for key, data in intact}
                case EntryBatch():
                    for key, value in part.values.items():
                        self._add_entry(key, value)
                case RecordBatch():
                    if part.first_number != len(self._id_hashes):
                        self._refuse_backup(f"the record of device {len(self._id_hashes):,}")
                    self._id_hashes.frombytes(read_summaries(part)["id_hash"].astype("I").tobytes())
                case ReceiptBatch():
                    self._receipts.setdefault(part.model_id, {}).update(part.receipts)
            yield part
        if not hasattr(self, "header"):
            self._refuse_backup("a header")
        self._repair_header()
        self._check_references()

    def create_history(self, revocations: Iterable[Revocation]) -> RevocationHistory:
        """Return the backup's revocations together with the recorded `revocations`."""
        epoch = decode_value(Epoch, self.values[EPOCH_KEY])
        revocations = list(revocations)
        pseudonyms = list_pseudonyms([*revocations, *decode_pages(self.revocation_pages)])
        history = RevocationHistory(revocations, epoch.epoch_id, pseudonyms)
        for page in self.revocation_pages:
            history.add_page(page)
        return history

    def create_editor(
        self, history: RevocationHistory, revoked_ids: Collection[str], pages: Iterable[bytes]
    ) -> RecordEditor:
        """The editor applies the placements of the backup and of `pages`."""
        placements = PlacementIndex([*self.revocation_pages, *pages])
        id_hashes = np.array(self._id_hashes)
        return RecordEditor(history, self._receipts, id_hashes, revoked_ids, placements)

    def prepare_entries(self, batch: EntryBatch) -> dict[str, bytes]:
        """Return the values of `batch` as a restore writes them."""
        values = select_values(batch.values, BackupPolicy.COPIED)
        if MODEL_KEY in values:
            values[MODEL_KEY] = self.values[MODEL_KEY]  # It may be repaired.
        if SITES_KEY not in self.values:
            values.pop(SITES_KEY, None)
        return values

    def _add_entry(self, key: str, value: bytes) -> None:
        if find_schema(key) is None:
            raise InputError(f"{self._name} was written by a later release: it has the key {key!r}")
        if key.startswith(PAGE_PREFIX):
            self.revocation_pages.append(value)
        else:
            self.values[key] = value

    def _repair_header(self) -> None:
        """0.2.0 read the sites after the head, and omitted the blobs that the head points to."""
        view, values = decode_view(self.header), self.values
        if self.header.required_release and not view.control.sites_digest:
            values.pop(SITES_KEY, None)  # A restore by 0.4.0 has left those of the empty cluster.
        sites = values.get(SITES_KEY)
        if sites and (digest := compute_digest(sites)) != view.control.sites_digest:
            values |= encode_control(replace(view.control, sites_digest=digest))
            self.repairs.append("A site changed during the backup. Its later settings apply.")
        if self._find_missing_blob(list_pointers(HEAD_KEY, values[HEAD_KEY])):
            values[HEAD_KEY] = encode_value(cancel_rollback(view.head))
            self.repairs.append(
                "The backup lacks the weights of a model replacement that was in progress. "
                "Repeat 'sparsefed replace-model' after the restore."
            )
        if not self.header.required_release:
            self._repair_previous_model()
        self.header = replace(self.header, values=select_values(values, BackupPolicy.HEADER))

    def _repair_previous_model(self) -> None:
        """0.2.0 omitted the blobs of a model that a leader of 0.3.0 had kept for an undo."""
        if (value := self.values.get(MODEL_KEY)) is None:
            return
        model = decode_value(StoredModel, value)
        if (previous := model.previous) and self._find_missing_blob(
            filter(None, [previous.checkpoint, previous.initial_weights])
        ):
            self.values[MODEL_KEY] = encode_value(replace(model, previous=None))
            self.repairs.append(
                "The backup lacks the previous model, so 'replace-model --undo' is not available."
            )

    def _check_references(self) -> None:
        view = decode_view(self.header)
        if view.control.sites_digest and SITES_KEY not in self.values:
            self._refuse_backup(f"the record {SITES_KEY!r}")
        if missing_count := count_devices(view) - len(self._id_hashes):
            self._refuse_backup(f"{missing_count:,} device records")
        for model_id in view.control.models.list_ids():
            self._check_model(model_id)

    def _check_model(self, model_id: int) -> None:
        prefix = get_model_prefix(model_id)
        values = {
            remove_model_prefix(key): value
            for key, value in self.values.items()
            if key == prefix + remove_model_prefix(key)
        }
        head = decode_value(Head, values[HEAD_KEY]) if HEAD_KEY in values else Head()
        self.head_versions[model_id], watermarks = head.version, compute_watermarks(values)
        keys = {HEAD_KEY, EPOCH_KEY, PLAN_KEY, OBSERVATIONS_KEY}
        keys.update(map(get_version_key, range(max(watermarks[MOVES_KIND], 1), head.version + 1)))
        if head.rollouts_digest:
            keys.add(ROLLOUTS_KEY)
        if head.model_version or model_id:
            keys.add(MODEL_KEY)
        if missing_keys := keys - values.keys():
            self._refuse_backup(f"the record {prefix + min(missing_keys)!r}")
        pointers = list_required_blobs(values, qualify_watermarks(model_id, watermarks))
        if blob_key := self._find_missing_blob(pointers):
            self._refuse_backup(f"the blob {blob_key}")
        updates = list_updates(values, watermarks[SEGMENT_KIND], head.version)
        if (version := find_incomplete_version(values, updates)) is not None:
            self._refuse_backup(f"updates of version {version}")

    def _find_missing_blob(self, pointers: Iterable[BlobPointer]) -> str | None:
        keys = (item.key for item in pointers if self._blob_sizes.get(item.key) != item.size)
        return next(keys, None)

    def _refuse_backup(self, missing: str) -> NoReturn:
        raise InputError(f"{self._name} cannot be restored: it lacks {missing}")
