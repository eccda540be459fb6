"""Earlier versions of one shell, which forecast while training continues at the head.

Theory of operation: each copy is one file `copy-SHELL-SLOT`, which names its version and is written
atomically. No index lists the files, so a power loss cannot leave one behind. A copy takes no
memory between two uses. One that is damaged is dropped, and a gateway then sends it again.
"""

from collections.abc import Container
from dataclasses import dataclass

from sparsefed.device.observer import Observer
from sparsefed.device.state.lattices import Lattice, deflate_lattice
from sparsefed.device.state.state_files import read_state, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.protocol.binary import DecodeError

_SLOT_COUNT = 4  # The assigned version, its candidate, a fallback, and the version in use.


class LostCopyError(OSError):
    """The file of a copy has been damaged or deleted since it was written."""


@dataclass(frozen=True, slots=True)
class _CopyRecord:
    version: int
    byte_count: int
    """Of the inflated lattice."""
    is_zero: bool


class ShellCopies:
    def __init__(
        self, shell_index: int, byte_count: int, storage: StateStorage, observer: Observer
    ) -> None:
        self.required_versions: Container[int] = ()
        """The versions to store when the shell leaves or receives one."""
        self._byte_count, self._storage, self._observer = byte_count, storage, observer
        self._slot_names = [f"copy-{shell_index}-{slot}" for slot in range(_SLOT_COUNT)]
        self._names: dict[int, str] = {}
        """By version."""
        self._zero_names: set[str] = set()

    def load(self) -> None:
        self._names = {}
        for name in self._slot_names:
            if content := self._read_file(name):
                self._add_copy(name, content[0])

    def list_versions(self) -> list[int]:
        return sorted(self._names)

    def read_deflated(self, version: int) -> bytes:
        content = self._read_file(self._names[version])
        if content is None or content[0].version != version:
            del self._names[version]
            raise LostCopyError(f"the copy of version {version} is lost until the next download")
        return content[1]

    def is_zero(self, version: int) -> bool:
        return self._names[version] in self._zero_names

    def is_missing(self, version: int) -> bool:
        return version > 0 and version in self.required_versions and version not in self._names

    def store(self, version: int, lattice: Lattice) -> None:
        self.discard_unrequired()
        name = next(name for name in self._slot_names if name not in self._names.values())
        record = _CopyRecord(version, self._byte_count, not lattice.any())
        write_state(self._storage, name, record, [deflate_lattice(lattice)])
        self._add_copy(name, record)

    def discard_unrequired(self) -> None:
        for version in self.list_versions():
            if version not in self.required_versions:
                self._discard(version)

    def discard_from(self, first_version: int) -> None:
        """Delete the copies of `first_version` and later ones."""
        for version in self.list_versions():
            if version >= first_version:
                self._discard(version)

    def _add_copy(self, name: str, record: _CopyRecord) -> None:
        self._names[record.version] = name
        self._zero_names = (
            self._zero_names | {name} if record.is_zero else self._zero_names - {name}
        )

    def _discard(self, version: int) -> None:
        self._storage.delete(self._names[version])
        del self._names[version]

    def _read_file(self, name: str) -> tuple[_CopyRecord, bytes] | None:
        """Return the record and the deflated lattice, unless they are damaged or foreign."""
        try:
            record, frames = read_state(self._storage, name, _CopyRecord)
            if record is None or record.byte_count != self._byte_count:
                return None
            if data := next(frames, b""):
                return record, data
            raise DecodeError("the lattice is missing")
        except DecodeError as error:
            self._observer.record_state_loss(name, str(error))
            return None
