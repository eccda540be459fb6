"""Follows every reference in a backup, and repairs those that separate reads can break."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NoReturn

from msgspec.structs import replace

from sparsefed.coordinator.devices.keys import DEVICE_PREFIX, LOOKUP_PREFIX
from sparsefed.coordinator.devices.lookup import create_page_puts
from sparsefed.coordinator.devices.records import (
    encode_record,
)
from sparsefed.coordinator.devices.revocations import PAGE_PREFIX, ContestedExchange, Revocation
from sparsefed.coordinator.fleet.keys import SITES_KEY
from sparsefed.coordinator.migration.devices import convert_record
from sparsefed.coordinator.migration.metadata import OBSOLETE_PREFIXES
from sparsefed.coordinator.models.head_transitions import cancel_rollback
from sparsefed.coordinator.models.keys import EPOCH_KEY, HEAD_KEY, MODEL_KEY, get_version_key
from sparsefed.coordinator.models.live_blobs import (
    MOVES_KIND,
    SEGMENT_KIND,
    compute_watermarks,
    list_required_blobs,
)
from sparsefed.coordinator.models.records import Epoch, StoredModel
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.schema import (
    BackupPolicy,
    encode_control,
    find_schema,
    list_pointers,
    select_values,
)
from sparsefed.errors import InputError
from sparsefed.operations.backup.messages import BackupHeader, BackupPart, BlobBatch, EntryBatch
from sparsefed.operations.backup.restore import count_devices, decode_view
from sparsefed.operations.backup.revocation_history import RevocationHistory
from sparsefed.operations.backup.snapshot import find_incomplete_version, list_updates
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.blobs import BlobPointer, is_intact


class BackupIndex:
    """What a backup holds, without its blobs and device records. `name` is used in errors."""

    def __init__(
        self, name: str, header: BackupHeader, revocations: Iterable[Revocation] = ()
    ) -> None:
        self.header = header
        self.values = dict(header.values)
        self.device_numbers: dict[str, int] = {}
        """The current number of each device ID."""
        self.repairs: list[str] = []
        """A sentence for each change that was made to `header` or `values`."""
        epoch = decode_value(Epoch, header.values[EPOCH_KEY])
        self.revocation_history = RevocationHistory(revocations, epoch.epoch_id)
        self._name = name
        self._blob_sizes: dict[str, int] = {}
        self._record_count = self._page_count = 0

    def verify_parts(self, parts: Iterable[BackupPart]) -> Iterator[BackupPart]:
        """Yield `parts`. Then raise InputError unless a cluster could run on them."""
        for part in parts:
            if isinstance(part, BlobBatch):
                intact = {
                    key: len(data) for key, data in part.blobs.items() if is_intact(key, data)
                }
                self._blob_sizes |= intact
            elif isinstance(part, EntryBatch):
                for key, value in part.values.items():
                    self._add_entry(key, value)
            yield part
        self._repair_header()
        self._check_references()

    def prepare_entries(
        self,
        batch: EntryBatch,
        revoked_ids: Collection[str],
        exchanges: Mapping[int, list[ContestedExchange]],
    ) -> dict[str, bytes]:
        """Return the values of `batch` as a restore writes them. Call it once per batch."""
        values = select_values(batch.values, BackupPolicy.COPIED, BackupPolicy.PAGED)
        if MODEL_KEY in values:
            values[MODEL_KEY] = self.values[MODEL_KEY]  # It may be repaired.
        devices = {}
        for key, value in batch.values.items():
            if key.startswith(DEVICE_PREFIX):
                number = int(key.removeprefix(DEVICE_PREFIX))
                record = devices[number] = convert_record(value)
                # A record may have been read before the transaction that replaced its device.
                is_replaced = number != self.device_numbers[record.enrollment.device_id]
                if self.revocation_history.decide_revocation(
                    Revocation.from_record(number, record),
                    was_revoked=record.enrollment.revoked or is_replaced,
                    is_named=record.enrollment.device_id in revoked_ids,
                ):
                    record = record.replace_enrollment(revoked=True)
                for exchange in exchanges.get(number, ()):
                    record = exchange.apply_to_record(record)
                values[key] = encode_record(record)
        if devices:
            values |= create_page_puts(self._page_count, devices)
            self._page_count += 1
        return values

    def _add_entry(self, key: str, value: bytes) -> None:
        if key.startswith((*OBSOLETE_PREFIXES, LOOKUP_PREFIX)):
            return
        if find_schema(key) is None:
            raise InputError(f"{self._name} was written by a later release: it has the key {key!r}")
        if key.startswith(DEVICE_PREFIX):
            self._record_count += 1
            number = int(key.removeprefix(DEVICE_PREFIX))
            record = convert_record(value)
            self.revocation_history.add_record(number, record)
            # The replacement of a revoked device has the same ID and a higher number.
            device_id = record.enrollment.device_id
            self.device_numbers[device_id] = max(number, self.device_numbers.get(device_id, 0))
        elif key.startswith(PAGE_PREFIX):
            self.revocation_history.add_page(value)
        else:
            self.values[key] = value

    def _repair_header(self) -> None:
        """0.2.0 read the sites after the head, and omitted the blobs that the head points to."""
        view, values = decode_view(self.header), self.values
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
        view, watermarks = decode_view(self.header), compute_watermarks(self.values)
        versions = range(max(watermarks[MOVES_KIND], 1), view.head.version + 1)
        keys = set(map(get_version_key, versions))
        if view.control.sites_digest:
            keys.add(SITES_KEY)
        if view.head.model_version:
            keys.add(MODEL_KEY)
        if missing_keys := keys - self.values.keys():
            self._refuse_backup(f"the record {min(missing_keys)!r}")
        if self._record_count != (device_count := count_devices(view)):
            self._refuse_backup(f"{device_count - self._record_count:,} device records")
        if blob_key := self._find_missing_blob(list_required_blobs(self.values, watermarks)):
            self._refuse_backup(f"the blob {blob_key}")
        updates = list_updates(self.values, watermarks[SEGMENT_KIND], view.head.version)
        if (version := find_incomplete_version(self.values, updates)) is not None:
            self._refuse_backup(f"updates of version {version}")

    def _find_missing_blob(self, pointers: Iterable[BlobPointer]) -> str | None:
        keys = (item.key for item in pointers if self._blob_sizes.get(item.key) != item.size)
        return next(keys, None)

    def _refuse_backup(self, missing: str) -> NoReturn:
        raise InputError(f"{self._name} cannot be restored: it lacks {missing}")
