"""The epoch and the model that a device's state belongs to."""

import contextlib
import dataclasses
from dataclasses import dataclass

from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import StateStorage

EPOCH_FILE_NAME = "epoch"
# A second copy of the offset and of the state's model digest, which no reply can restore. The files
# of a repeated enrollment replace `epoch`.
_OFFSET_FILE_NAME = "version-offset"
ENROLLED_MODEL_FILE_NAME = "enrolled-model"
"""An `EpochRecord` from a repeated enrollment, in a directory in which an agent has run."""


class IdentityError(Exception):
    """The device cannot train with the coordinator that answered. The message has the remedy."""


@dataclass(frozen=True, slots=True)
class EpochRecord:
    model_digest: bytes | None = None
    """That of the cluster's model, from the enrollment or the last contact."""
    epoch_id: int = 0
    earlier_epoch_ids: tuple[int, ...] = ()
    version_offset: int = 0
    """Added to a published version, so that the host sees no decrease after a restore."""


@dataclass(frozen=True, slots=True)
class _OffsetRecord:
    version_offset: int = 0
    model_digest: bytes | None = None


def write_first_epoch(
    storage: StateStorage, model_digest: bytes, name: str = EPOCH_FILE_NAME
) -> None:
    """Let a newly enrolled device check its model files before its first contact."""
    write_state(storage, name, EpochRecord(model_digest))


class EpochStore:
    def __init__(self, storage: StateStorage, observer: Observer) -> None:
        self.record = EpochRecord()
        self.is_loaded = False
        self._offset_copy = _OffsetRecord()
        self._enrolled_digest: bytes | None = None
        self._storage = storage
        self._observer = observer

    def load(self) -> None:
        """Read the files, unless that has succeeded."""
        if self.is_loaded:
            return
        record = load_record(self._storage, EPOCH_FILE_NAME, EpochRecord, self._observer)
        copy = load_record(self._storage, _OFFSET_FILE_NAME, _OffsetRecord, self._observer)
        record, self._offset_copy = record or self.record, copy or self._offset_copy
        if record == EpochRecord(record.model_digest) and self._offset_copy.model_digest:
            # An enrollment's file names the cluster's model, but the state may be of another one.
            self._enrolled_digest = record.model_digest
            record = EpochRecord(self._offset_copy.model_digest)
        version_offset = max(record.version_offset, self._offset_copy.version_offset)
        self.record = dataclasses.replace(record, version_offset=version_offset)
        self.is_loaded = True
        if self.record.epoch_id:
            self._observer.record_epoch(self.record.epoch_id)

    def is_enrolled_model(self, model_digest: bytes) -> bool:
        """Return whether a repeated enrollment has installed the files with `model_digest`."""
        if model_digest == self._enrolled_digest:
            return True
        with contextlib.suppress(OSError):
            name = ENROLLED_MODEL_FILE_NAME
            record = load_record(self._storage, name, EpochRecord, self._observer)
            return record == EpochRecord(model_digest)
        return False

    def check_epoch(self, epoch_id: int) -> None:
        """Raise IdentityError if the device has left `epoch_id`."""
        record = self.record
        if epoch_id in record.earlier_epoch_ids:
            raise IdentityError(
                f"the gateway is in epoch {epoch_id}, which this device left for epoch "
                f"{record.epoch_id}: its data is from before a restore. Stop that cluster, or "
                "give it a new epoch with 'sparsefed backup' and 'sparsefed restore'"
            )

    def join_epoch(self, epoch_id: int) -> None:
        """Make `epoch_id` the current epoch, or raise IdentityError if the device has left it."""
        self.check_epoch(epoch_id)
        if epoch_id != (record := self.record).epoch_id:
            earlier_ids = (*record.earlier_epoch_ids, record.epoch_id)
            self._save_record(
                dataclasses.replace(record, epoch_id=epoch_id, earlier_epoch_ids=earlier_ids)
            )
            self._observer.record_epoch(epoch_id)

    def set_model_digest(self, model_digest: bytes) -> None:
        if model_digest != self.record.model_digest:
            # It takes effect even if it cannot be saved: every contact repeats it.
            self.record = dataclasses.replace(self.record, model_digest=model_digest)
            self._save_record(self.record)
            self.save_offset_copy()

    def set_version_offset(self, version_offset: int) -> None:
        self._save_record(dataclasses.replace(self.record, version_offset=version_offset))
        self.save_offset_copy()

    def save_offset_copy(self) -> None:
        """Write the second copy of the version offset and the digest, unless it is current."""
        copy = _OffsetRecord(self.record.version_offset, self.record.model_digest)
        if copy != self._offset_copy:
            write_state(self._storage, _OFFSET_FILE_NAME, copy)
            self._offset_copy = copy

    def _save_record(self, record: EpochRecord) -> None:
        write_state(self._storage, EPOCH_FILE_NAME, record)
        self.record = record
