"""Stores the operator's choice of widening, so that it also applies before a boot's first reply."""

from contextlib import suppress
from dataclasses import dataclass

from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.protocol.widening import DEFAULT_WIDENING, WIDENINGS, Widening, decode_widening

_FILE_NAME = "widening"


@dataclass(frozen=True, slots=True)
class _WideningRecord:
    code: int


class WideningFile:
    """After an I/O error, the next call tries again."""

    def __init__(self, storage: StateStorage, observer: Observer) -> None:
        self._storage, self._observer = storage, observer
        self._stored_widening: Widening | None = None
        self._received_widening: Widening | None = None

    def get_widening(self) -> Widening:
        return self._received_widening or self._load_widening() or DEFAULT_WIDENING

    def save_widening(self, widening: Widening) -> None:
        """Raise OSError if `widening` only applies until the next start."""
        self._received_widening = widening
        if widening != self._load_widening():
            write_state(self._storage, _FILE_NAME, _WideningRecord(WIDENINGS.index(widening)))
            self._stored_widening = widening

    def retry_write(self) -> None:
        """Store the received widening, if `save_widening` has failed to. Raises OSError."""
        if self._received_widening is not None:
            self.save_widening(self._received_widening)

    def _load_widening(self) -> Widening | None:
        if self._stored_widening is None:
            with suppress(OSError):
                record = load_record(self._storage, _FILE_NAME, _WideningRecord, self._observer)
                self._stored_widening = decode_widening(record.code) if record else DEFAULT_WIDENING
        return self._stored_widening
