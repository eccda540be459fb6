"""Updates that were pending at a restore. A refusal of one holds only for the history that gave it.

A backup that is restored later can hold such an update as acknowledged, after its mass has returned
to the residual. The file `provisional` keeps the payload, so that the mass can be subtracted again.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import read_state, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.protocol.binary import DecodeError

_FILE_NAME = "provisional"


@dataclass(frozen=True, slots=True)
class ProvisionalUpdate:
    sequence: int
    payload: bytes
    correction_sequence: int = 0
    """Once it is acknowledged after a refusal: the first update whose residual is without it."""


@dataclass(frozen=True, slots=True)
class _ProvisionalRecord:
    updates: tuple[ProvisionalUpdate, ...]


class ProvisionalFile:
    def __init__(self, storage: StateStorage, observer: Observer) -> None:
        self._storage = storage
        self._observer = observer
        self._updates: tuple[ProvisionalUpdate, ...] | None = None

    def read_updates(self) -> dict[int, ProvisionalUpdate]:
        """Return the updates by their sequence. The file is read again only after a write."""
        if self._updates is None:
            self._updates = self._load_updates()
        return {update.sequence: update for update in self._updates}

    def _load_updates(self) -> tuple[ProvisionalUpdate, ...]:
        try:
            record = read_state(self._storage, _FILE_NAME, _ProvisionalRecord)[0]
        except DecodeError as error:
            self._observer.record_state_loss(_FILE_NAME, str(error))
            self._storage.delete(_FILE_NAME)
            return ()
        return record.updates if record else ()

    def save_update(self, update: ProvisionalUpdate) -> None:
        self._write_updates((self.read_updates() | {update.sequence: update}).values())

    def delete_updates(self, is_obsolete: Callable[[ProvisionalUpdate], bool]) -> None:
        updates = self.read_updates().values()
        if any(map(is_obsolete, updates)):
            self._write_updates(update for update in updates if not is_obsolete(update))

    def _write_updates(self, updates: Iterable[ProvisionalUpdate]) -> None:
        self._updates = None  # The write may happen before an error.
        if (record := _ProvisionalRecord(tuple(updates))).updates:
            write_state(self._storage, _FILE_NAME, record)
        else:
            self._storage.delete(_FILE_NAME)
