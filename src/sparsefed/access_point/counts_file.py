"""A state file of counts, which reach the flash once an hour, and the row log's journal at once."""

import logging
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.device.state.storage import StateStorage
from sparsefed.protocol.binary import decode_record, encode_record
from sparsefed.samples.row_log import SAVE_INTERVAL_SECONDS

_RecordT = TypeVar("_RecordT")

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _JournalEntry:
    file_checksum: int
    """Of the record on flash that this entry supersedes."""
    unsaved_seconds: float
    record: bytes


class CountsFile(Generic[_RecordT]):
    """`journal_entries` is `RowLog.journal_entries`, so one commit has rows and their counts."""

    def __init__(
        self,
        name: str,
        record_type: type[_RecordT],
        storage: StateStorage | None,
        observer: Observer | None,
        journal_entries: dict[str, bytes] | None,
    ) -> None:
        self.unsaved_seconds = 0.0
        """The duration of the counted rows that the flash lacks."""
        self._name, self._record_type, self._storage = name, record_type, storage
        self._observer, self._journal_entries = observer or Observer(), journal_entries
        self._file_checksum = 0

    def load_record(self) -> _RecordT | None:
        """Return the newest record, if there is one, or raise OSError."""
        if not self._storage:
            return None
        record = load_record(self._storage, self._name, self._record_type, self._observer)
        self._file_checksum = zlib.crc32(encode_record(record)) if record else 0
        if data := (self._journal_entries or {}).get(self._name):
            entry = decode_record(_JournalEntry, data)
            if entry.file_checksum == self._file_checksum:
                self.unsaved_seconds = entry.unsaved_seconds
                return decode_record(self._record_type, entry.record)
        return record

    def update_record(self, create_record: Callable[[], _RecordT]) -> None:
        """Store a changed record in the journal, or on flash if that is due."""
        if self.unsaved_seconds >= SAVE_INTERVAL_SECONDS:
            self.save_record(create_record())
        elif self._journal_entries is not None:
            data = encode_record(create_record())
            entry = _JournalEntry(self._file_checksum, self.unsaved_seconds, data)
            self._journal_entries[self._name] = encode_record(entry)

    def save_record(self, record: _RecordT) -> None:
        self.unsaved_seconds = 0.0
        if self._storage:
            try:
                overwrite_record(self._storage, self._name, record)
                self._file_checksum = zlib.crc32(encode_record(record))
            except OSError as error:
                _logger.warning("cannot write the state file %r: %s", self._name, error)
        self.update_record(lambda: record)
