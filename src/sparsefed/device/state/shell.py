"""One shell of the published weights on a device.

The file `shell-N` is a snapshot of the lattice followed by a log of differences, so a contact
writes about as many bytes as it downloads.
"""

import mmap
import zlib
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from sparsefed.compression.codec import CodecError, add_payload
from sparsefed.device.observer import Observer
from sparsefed.device.state.download import Download
from sparsefed.device.state.lattices import Lattice, LatticeStream, deflate_lattice
from sparsefed.device.state.shell_copies import ShellCopies
from sparsefed.device.state.state_files import append_frame, read_state, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.model.weights import LatticeIndices, compute_shell_checksum
from sparsefed.protocol.binary import DecodeError, decode_record, encode_record
from sparsefed.protocol.messages import Part, ShellProgress

# Bounds the replay at boot. The log also ends when it is twice the snapshot's size.
_MAXIMUM_LOG_LENGTH = 64
_MAXIMUM_LOG_SHARE = 2
_INFLATED_CHUNK_BYTES = 1 << 16


@dataclass(frozen=True, slots=True)
class _SnapshotRecord:
    version: int
    is_deflated: bool = False


@dataclass(frozen=True, slots=True)
class _LogEntry:
    version: int
    difference: bytes


class Shell:
    """`lattice` is changed in place. Until `release_lattice`, it is a view into the slice's."""

    def __init__(
        self, index: int, lattice: Lattice, storage: StateStorage, observer: Observer
    ) -> None:
        self.version = self.checksum = 0
        self.is_zero = True
        """Whether the weights equal those of version 0, whatever `version` is."""
        self.foreign_version = 0
        """The last version in a file that has the size of another model's shell."""
        self.lattice = lattice
        self._storage = storage
        self._observer = observer
        self._file_name = f"shell-{index}"
        self._download = Download(f"download-{index}", storage, observer)
        self.copies = ShellCopies(index, lattice.nbytes, storage, observer)
        # None unless the file is known to end at `version`. The next write is then a snapshot.
        self._log_sizes: list[int] | None = None
        self.is_loaded = False
        self._dtype, self._byte_count = lattice.dtype, lattice.nbytes
        self._deflated_lattice, self._deflated_checksum = b"", 0

    @cached_property
    def lattice(self) -> Lattice:
        """Inflate into a mapping, whose memory returns to the kernel when it is freed."""
        mapping = mmap.mmap(-1, self._byte_count, mmap.MAP_PRIVATE)
        inflater, data = zlib.decompressobj(), self._deflated_lattice
        with suppress(zlib.error, ValueError):
            while mapping.write(inflater.decompress(data, _INFLATED_CHUNK_BYTES)):
                data = inflater.unconsumed_tail
        self.lattice = np.frombuffer(mapping, self._dtype)
        if not inflater.eof:  # A bit has flipped in memory.
            self.lattice[:], self.is_loaded = 0, False
            self.load()
        return self.lattice

    def stream_lattice(self) -> LatticeIndices:
        """Like `release_lattice`, for one pass in order, which needs no memory for the array."""
        if "lattice" in vars(self) or zlib.crc32(self._deflated_lattice) != self._deflated_checksum:
            return self.release_lattice()
        return LatticeStream(self._deflated_lattice, self._dtype, self._byte_count)

    def release_lattice(self) -> Lattice:
        """Return `lattice`, and keep only a deflated copy. The next use gets a new array."""
        lattice = self.lattice
        if self.is_loaded:
            if not self._deflated_lattice:
                self._deflated_lattice = deflate_lattice(lattice)
                self._deflated_checksum = zlib.crc32(self._deflated_lattice)
            del self.lattice
        return lattice

    def load(self) -> None:
        """Read the files, unless that has succeeded. It works on a read-only file system."""
        if self.is_loaded:
            return
        self._load_lattice()
        self._deflated_lattice = b""
        self.checksum = compute_shell_checksum(self.lattice) if self.version else 0
        self.is_zero = not (self.version and self.lattice.any())
        self._download.load()
        self.copies.load()
        self.is_loaded = True

    def get_progress(self) -> ShellProgress:
        partial = self._download.progress
        # A power loss can leave the download of a difference that has been applied.
        is_usable = partial and self._can_apply(partial.from_version, partial.to_version)
        return ShellProgress(self.version, partial if is_usable else None, self._list_copies())

    def has_version(self, version: int) -> bool:
        return version in (0, self.version) or version in self._list_copies()

    def is_zero_at(self, version: int) -> bool:
        """Return whether the weights of a `version` that the shell has equal those of version 0."""
        if version == self.version:
            return self.is_zero
        return version == 0 or self.copies.is_zero(version)

    def stream_copy(self, version: int) -> LatticeIndices:
        """Return an earlier version that the shell has, for one pass in order."""
        if version == 0:
            return np.broadcast_to(self._dtype.type(0), self._byte_count // self._dtype.itemsize)
        return LatticeStream(self.copies.read_deflated(version), self._dtype, self._byte_count)

    def receive(self, part: Part, data: bytes) -> None:
        """Store the bytes at `part.offset`, and apply the difference if they complete it."""
        if not self._can_apply(part.from_version, part.to_version):
            return
        if part.offset and not self._download.is_continued_by(part):
            self._download.discard()
        elif part.offset + len(data) < part.size:
            self._download.store(part, data)
        else:
            try:
                self._apply_difference(part, self._download.read_bytes(part.offset) + data)
            except (CodecError, DecodeError) as error:
                self._observer.record_state_loss(self._download.file_name, str(error))
                # If the fault is a flipped bit in memory, every later download would fail too.
                self.is_loaded = False
            self._download.discard()
            self.load()

    def report_lost_entries(self) -> None:
        """Report that the file has had a later version: a damaged entry looks like a torn one."""
        if self.version:  # `load` has reported a damaged snapshot.
            cause = f"its log is damaged after version {self.version}"
            self._observer.record_state_loss(self._file_name, cause)

    def discard_download(self) -> None:
        self._download.discard()

    def discard_version(self) -> None:
        """Return to version 0, because the cluster does not have the shell's version."""
        cause = f"the cluster was restored or its model replaced, undoing version {self.version}"
        self._observer.record_state_loss(self._file_name, cause)
        self.is_loaded = False
        self.copies.discard_from(0)
        self._storage.delete(self._file_name)
        self.load()

    def _list_copies(self) -> tuple[int, ...]:
        # The shell's checksum proves the history of earlier versions only.
        return tuple(version for version in self.copies.list_versions() if version < self.version)

    def _can_apply(self, from_version: int, to_version: int) -> bool:
        if to_version < from_version:
            return from_version == self.version and self.copies.is_missing(to_version)
        return to_version > self.version and from_version in (0, self.version)

    def _apply_difference(self, part: Part, difference: bytes) -> None:
        lattice = self.lattice
        # Most versions leave the outer shells as they are, which needs no copy.
        if difference or (not part.from_version and lattice.any()):
            lattice = lattice.copy() if part.from_version else np.zeros_like(lattice)
            add_payload(lattice, difference)
        if (checksum := compute_shell_checksum(lattice)) != part.checksum:
            raise DecodeError(f"the shell's checksum is {checksum}, not {part.checksum}")
        if part.to_version < part.from_version:
            self.copies.store(part.to_version, lattice)
            return
        if self.copies.is_missing(self.version):
            self._copy_lattice()
        self._save_version(part, difference, lattice)
        self.lattice[:], self._deflated_lattice = lattice, b""
        self.version, self.checksum, self.is_zero = part.to_version, checksum, not lattice.any()

    def _copy_lattice(self) -> None:
        # A difference from version 0 would not reveal a bit that has flipped in memory.
        if compute_shell_checksum(self.lattice) == self.checksum:
            self.copies.store(self.version, self.lattice)

    def _save_version(self, part: Part, difference: bytes, lattice: Lattice) -> None:
        log_sizes, self._log_sizes = self._log_sizes, None
        if (
            log_sizes is None
            or part.from_version == 0
            or len(log_sizes) >= _MAXIMUM_LOG_LENGTH
            or sum(log_sizes) + len(difference) > _MAXIMUM_LOG_SHARE * lattice.nbytes
        ):
            record = _SnapshotRecord(part.to_version, is_deflated=True)
            write_state(self._storage, self._file_name, record, [deflate_lattice(lattice)])
            self._log_sizes = []
        else:
            entry = encode_record(_LogEntry(part.to_version, difference))
            append_frame(self._storage, self._file_name, entry)
            self._log_sizes = [*log_sizes, len(difference)]

    def _load_lattice(self) -> None:
        """Load the last version before whatever a power loss tore or the flash damaged."""
        self._log_sizes = None
        try:
            self._log_sizes = self._replay_log()
        except DecodeError as error:
            if self.version == self.foreign_version == 0:  # Other model files leave it intact.
                self._observer.record_state_loss(self._file_name, str(error))

    def _replay_log(self) -> list[int]:
        """Return the size of each difference in the log."""
        if self.version:
            self.version, self.lattice[:] = 0, 0
        record, frames = read_state(self._storage, self._file_name, _SnapshotRecord)
        if record is None:
            return []
        snapshot = next(frames, b"")
        if snapshot and record.is_deflated:
            snapshot = zlib.decompress(snapshot, bufsize=self.lattice.nbytes)
        if len(snapshot) != self.lattice.nbytes:
            self.foreign_version = record.version
            for frame in frames:
                self.foreign_version = decode_record(_LogEntry, frame).version
            raise DecodeError(f"the shell has {len(snapshot)} bytes, not {self.lattice.nbytes}")
        self.lattice[:] = np.frombuffer(snapshot, self.lattice.dtype)
        self.version = record.version
        log_sizes = []
        for frame in frames:
            entry = decode_record(_LogEntry, frame)
            add_payload(self.lattice, entry.difference)
            self.version = entry.version
            log_sizes.append(len(entry.difference))
        return log_sizes
