"""The unfinished download of one shell. Its file is a log of the received bytes."""

from dataclasses import dataclass

from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import append_frame, read_state, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import Part, PartialDownload


@dataclass(frozen=True, slots=True)
class _DownloadRecord:
    from_version: int
    to_version: int


class Download:
    """`progress` describes the stored bytes, and is None without any."""

    def __init__(self, file_name: str, storage: StateStorage, observer: Observer) -> None:
        self.file_name = file_name
        self.progress: PartialDownload | None = None
        self._storage = storage
        self._observer = observer
        # False while the file may end in a torn frame, after a power loss or a failed write.
        self._can_append = False

    def load(self) -> None:
        self.progress = self._read_file()[0]

    def is_continued_by(self, part: Part) -> bool:
        return self.progress == PartialDownload(part.from_version, part.to_version, part.offset)

    def read_bytes(self, size: int) -> bytes:
        """Return the first `size` stored bytes, or fewer if the file is damaged."""
        return self._read_file()[1][:size] if size else b""

    def store(self, part: Part, data: bytes) -> None:
        """Store `data` at `part.offset`, which is 0 or continues the download."""
        can_append, self._can_append = self._can_append, False
        if part.offset and can_append:
            append_frame(self._storage, self.file_name, data)
        else:
            record = _DownloadRecord(part.from_version, part.to_version)
            content = self.read_bytes(part.offset) + data
            write_state(self._storage, self.file_name, record, [content])
        self._can_append = True
        self.progress = PartialDownload(part.from_version, part.to_version, part.offset + len(data))

    def discard(self) -> None:
        if self.progress is not None:
            self.progress = None
            self._storage.delete(self.file_name)

    def _read_file(self) -> tuple[PartialDownload | None, bytes]:
        """Return what the file holds before its first damaged frame."""
        record, chunks = None, []
        try:
            record, frames = read_state(self._storage, self.file_name, _DownloadRecord)
            for frame in frames:
                chunks.append(frame)
        except DecodeError as error:
            if not chunks:  # A power loss can tear any later frame, and the download resumes there.
                self._observer.record_state_loss(self.file_name, str(error))
        if record is None:
            return None, b""
        content = b"".join(chunks)
        return PartialDownload(record.from_version, record.to_version, len(content)), content
