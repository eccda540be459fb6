"""The durable count of a unit's randomized samples, for all of its models.

Only an enrollment, or a first boot, writes a count of 0. A missing, damaged or restored file counts
as a sample that was drawn just now. A sample is counted before it is drawn, so a power loss can
waste one, but never repeat one.

Enrollment files can be installed again at any time, so the agent adopts their count only once. It
moves the count to a file that no enrollment writes, and dates that file with an anchor.

A yearly allowance renews after a year of uptime. The coordinator could name any date, and the wall
clock can be wrong. Uptime that a power loss keeps from being saved only delays the renewal.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace

from sparsefed.device.observer import Observer
from sparsefed.device.state.anchors import (
    ALLOWANCE_ANCHOR_INDEX,
    Anchor,
    is_anchor_current,
    touch_anchor,
)
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import DirectoryStorage, StateStorage
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.privacy import YEAR_SECONDS
from sparsefed.units import SECONDS_PER_HOUR

ALLOWANCE_FILE_NAME = "privacy-count"
"""Written by an enrollment, a first boot or an agent of 0.4.0."""
ADOPTED_FILE_NAME = "privacy-record"
_MARKER_FILE_NAME = "privacy-started"
ALLOWANCE_FILE_NAMES = (ALLOWANCE_FILE_NAME, ADOPTED_FILE_NAME, _MARKER_FILE_NAME)
COPY_CAUSE = "it may be a copy, and counts as spent"

_SAVE_SECONDS = SECONDS_PER_HOUR


@dataclass(frozen=True, slots=True)
class AllowanceRecord:
    sample_count: int
    elapsed_seconds: float = 0.0
    """The uptime since the last sample. Only a yearly allowance counts it."""
    model_id: int = 0
    sequence: int = 0
    """Of the first update of `model_id` that holds the last sample, or 0 if that is unknown."""
    is_ready: bool = False
    """Whether the device has ever had data to train on."""
    anchor: Anchor | None = None
    """Renewed with each sample, which invalidates every copy with a lower count."""


def write_first_allowance(storage: StateStorage, credential: Credential) -> None:
    if credential.privacy_epsilon is not None and not credential.has_checked_in:
        write_state(storage, ALLOWANCE_FILE_NAME, AllowanceRecord(0))


class Allowance:
    """Each change raises OSError if it cannot be saved."""

    def __init__(
        self,
        storage: StateStorage,
        observer: Observer,
        get_uptime: Callable[[], float],
        is_yearly: bool,
        marker_storage: StateStorage | None = None,
    ) -> None:
        """`marker_storage` records the adoption, and should outlast a loss of `storage`."""
        self._storage = storage
        self._marker_storage = marker_storage or storage
        self._get_uptime = get_uptime
        self._is_yearly = is_yearly
        self._counted_uptime = get_uptime()
        self.record = self._load_record(observer) or AllowanceRecord(1)
        with suppress(OSError):  # `count_sample` repeats it, before any sample is drawn.
            if self.record.anchor is None:
                self._save(self.record)
            else:
                self._finish_adoption()

    @property
    def is_available(self) -> bool:
        is_renewed = self._is_yearly and self.record.elapsed_seconds >= YEAR_SECONDS
        return self.record.sample_count == 0 or is_renewed

    def count_uptime(self) -> None:
        now = self._get_uptime()
        seconds = now - self._counted_uptime
        if self._is_yearly and not self.is_available and seconds >= _SAVE_SECONDS:
            self._counted_uptime = now
            self._save(replace(self.record, elapsed_seconds=self.record.elapsed_seconds + seconds))

    def set_ready(self) -> None:
        self._save(replace(self.record, is_ready=True))

    def count_sample(self, model_id: int = 0, sequence: int = 0) -> None:
        """Without arguments, count one that the device may have drawn and forgotten."""
        self._counted_uptime = self._get_uptime()
        count, is_ready = self.record.sample_count + 1, self.record.is_ready
        self._save(AllowanceRecord(count, 0.0, model_id, sequence, is_ready))

    def _load_record(self, observer: Observer) -> AllowanceRecord | None:
        storage = self._storage
        has_marker = _has_file(self._marker_storage, _MARKER_FILE_NAME)
        if not (has_marker or _has_file(storage, ADOPTED_FILE_NAME)):
            return load_record(storage, ALLOWANCE_FILE_NAME, AllowanceRecord, observer)
        record = load_record(storage, ADOPTED_FILE_NAME, AllowanceRecord, observer)
        if (
            record
            and isinstance(storage, DirectoryStorage)
            and not is_anchor_current(storage, record.anchor)
        ):
            observer.record_state_loss(ADOPTED_FILE_NAME, COPY_CAUSE)
            return None
        return record

    def _save(self, record: AllowanceRecord) -> None:
        """A `record` without an anchor gets a new one."""
        self.record = record  # Even a failed write may have reached the disk.
        if record.anchor is None and isinstance(self._storage, DirectoryStorage):
            anchor = touch_anchor(self._storage, ALLOWANCE_ANCHOR_INDEX)
            self.record = replace(record, anchor=anchor)
        write_state(self._storage, ADOPTED_FILE_NAME, self.record)
        self._finish_adoption()

    def _finish_adoption(self) -> None:
        if not _has_file(self._marker_storage, _MARKER_FILE_NAME):
            self._marker_storage.replace(_MARKER_FILE_NAME, [])
        if _has_file(self._storage, ALLOWANCE_FILE_NAME):
            self._storage.delete(ALLOWANCE_FILE_NAME)


def _has_file(storage: StateStorage, name: str) -> bool:
    if file := storage.open(name):
        file.close()
    return file is not None
