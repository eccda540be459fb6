"""The row log's newest commit, in shared memory, where it survives a kill and wears no flash."""

import logging
import os
import stat
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from sparsefed.device.state.state_files import read_state, write_state
from sparsefed.device.state.storage import DirectoryStorage, MemoryStorage, StateStorage
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import compute_digest

JOURNAL_PARENT_DIRECTORY = Path("/dev/shm")

_FILE_NAME = "journal"

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Commit:
    """Replaces the rows after the first `kept_count` with `rows`."""

    number: int
    kept_count: int
    rows: bytes
    checkpoint: bytes
    pending_count: int
    is_final: bool
    """The agent has shut down, so no later row has had a forecast."""


@dataclass(frozen=True, slots=True)
class _Entry:
    name: str
    data: bytes


@dataclass(frozen=True, slots=True)
class _JournalRecord:
    log_id: bytes
    commit: Commit
    entries: tuple[_Entry, ...] = ()


class Journal:
    """No method raises. Without a journal, a kill has the effect of a power loss."""

    def __init__(self, state: StateStorage) -> None:
        self.entries: dict[str, bytes] = {}
        """By name, what `write` stores with the commit, and `read` restores."""
        self._storage: StateStorage = MemoryStorage()
        self._directory: Path | None = None
        self._has_failed = False
        if isinstance(state, DirectoryStorage):
            digest = compute_digest(os.fsencode(state.directory.absolute())).hex()
            self._directory = JOURNAL_PARENT_DIRECTORY / f"sparsefed-{os.geteuid()}-{digest}"
            self._storage = DirectoryStorage(self._directory)

    def read(self, log_id: bytes) -> Commit | None:
        """Return the commit if it belongs to `log_id`, and otherwise delete it."""
        with suppress(OSError, DecodeError):
            self._check_directory()
            record, _ = read_state(self._storage, _FILE_NAME, _JournalRecord)
            if record and record.log_id == log_id:
                self.entries.update((entry.name, entry.data) for entry in record.entries)
                return record.commit
        self.delete()
        return None

    def write(self, log_id: bytes, commit: Commit) -> None:
        try:
            if self._directory:
                self._directory.mkdir(0o700, exist_ok=True)
            self._check_directory()
            entries = tuple(_Entry(*pair) for pair in self.entries.copy().items())
            write_state(self._storage, _FILE_NAME, _JournalRecord(log_id, commit, entries))
        except OSError as error:
            self.delete()  # An outdated commit would repeat forecasts.
            if not self._has_failed:
                _logger.warning("a kill can lose up to an hour of rows: %s", error)
            self._has_failed = True

    def delete(self) -> None:
        if self._directory:
            with suppress(OSError):
                self._check_directory()
                for path in self._directory.iterdir():
                    path.unlink()
                self._directory.rmdir()

    def _check_directory(self) -> None:
        """Every user may create names in the parent directory."""
        if self._directory:
            status = self._directory.lstat()
            if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.geteuid():
                raise PermissionError(f"{self._directory} is not a directory of this user")
