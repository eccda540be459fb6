"""Error feedback. At all times, produced mass = residual + pending update + acknowledged mass.

The file `update` holds the last update and the residual from which it was subtracted, so one atomic
write moves mass between them. The small file `verdict` says what became of that update: a verdict
never rewrites the residual, and a refused update is added back when the next one is created.
"""

from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.change import is_logged
from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import compress_selection
from sparsefed.device.allocation import allocate_weights
from sparsefed.device.observer import Observer
from sparsefed.device.state.provisional import ProvisionalFile, ProvisionalUpdate
from sparsefed.device.state.residual_bounds import ResidualBounds
from sparsefed.device.state.residual_frames import find_peak, list_chunks
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.device.state.storage import StateStorage
from sparsefed.device.state.update_file import UPDATE_FILE_NAME, UpdateFile, UpdateRecord
from sparsefed.device.state.update_log import Commit, UpdateLog
from sparsefed.model.fixed_point import SCALE, to_fixed_point
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import Assignment, UpdateHeader, Verdict, compute_digest

_VERDICT_FILE_NAME = "verdict"
_MAXIMUM_RESIDUAL = 1 << 30
# Honest training never moves one weight by this multiple of the bound on a whole update's norm.
_MAXIMUM_CHANGE_FACTOR = 64
_CACHE_BYTES = 4 << 20  # The narrowest slice at real size has 3 MB as int16.


@dataclass(frozen=True, slots=True)
class _VerdictRecord:
    sequence: int
    verdict: Verdict


class UpdateStore:
    """The residual and the pending update. Only their files are authoritative."""

    def __init__(self, manifest: Manifest, storage: StateStorage, observer: Observer) -> None:
        self.has_spare_memory = False
        """Whether parts of the residual may stay in memory between updates."""
        self._manifest = manifest
        self._storage = storage
        self._observer = observer
        self._last_verdict = _VerdictRecord(0, Verdict.ACKNOWLEDGED)
        self._file: UpdateFile | UpdateLog = UpdateFile(storage)
        self._provisional = ProvisionalFile(storage, observer)
        self._is_loaded = False

    def load(self) -> None:
        """Read the files, unless that has succeeded. Nothing else is valid until it has."""
        if self._is_loaded:
            return
        # Without this record the last update is pending again, and gets its original verdict.
        record = load_record(self._storage, _VERDICT_FILE_NAME, _VerdictRecord, self._observer)
        self._last_verdict = record or self._last_verdict
        self._file = self._load_file()
        self._provisional.read_updates()
        self._is_loaded = True

    @property
    def sequence(self) -> int:
        """The highest sequence that the device has used, or 0."""
        return self.pending.sequence if self.pending else self._last_verdict.sequence

    @property
    def pending(self) -> UpdateHeader | None:
        record = self._file.record
        if record and record.header.sequence > self._last_verdict.sequence:
            return record.header
        return None

    def read_payload(self) -> bytes:
        """Return the payload of the last update."""
        return self._file.read_payload()

    def read_residual(self) -> NDArray[np.int32]:
        """Return the residual, without the pending update, at the widest width trained so far."""
        residual = np.zeros(self._get_residual_size(), np.int32)
        self._add_residual(residual, self._list_corrections())
        return residual

    def allocate_workspace(self, assignment: Assignment) -> NDArray[np.float32]:
        """Return zeros for the slice's local change, and for the residual if it is rewritten."""
        size = self._manifest.shell_bounds[assignment.shell_count]
        return allocate_weights(size, max(self._get_residual_size() - size, 0))

    def create_update(
        self, workspace: NDArray[np.float32], base_version: int, assignment: Assignment
    ) -> None:
        """Add the local change in `workspace` to the residual, and make its top k pending.

        The workspace is overwritten: at real size, another array would not fit into memory.
        """
        if self.pending is not None:
            raise RuntimeError(f"update {self.pending.sequence} is still pending")
        if self._file.record is None:  # Their mass was lost or retired with the residual.
            self._provisional.delete_updates(lambda _: True)
        size = self._manifest.shell_bounds[assignment.shell_count]
        is_usable = self._check_change(workspace[:size], assignment.norm_bound)
        residual = workspace.view(np.int32)
        for chunk in list_chunks(size):
            residual[chunk] = to_fixed_point(workspace[chunk]) if is_usable else 0
        trained_part = residual[:size]
        entry, corrections = None, self._list_corrections()
        if isinstance(self._file, UpdateLog) and not corrections:
            entry = self._file.encode_entry(trained_part)
        if entry is not None:
            residual = trained_part
        sequence = self.sequence + 1
        self._observer.record_change(sequence, residual)
        if entry is None:  # A rewrite needs every chunk.
            self._add_residual(residual, corrections)
        indices, bounds = self._select_top_k(trained_part, assignment.nonzero_count, entry is None)
        payload = compress_selection(
            trained_part, indices, self._manifest, assignment.compression, assignment.norm_bound
        )
        del indices
        # Without a change, an update only drains the residual. An empty one would dilute the mean.
        if payload or is_usable:
            digest = compute_digest(payload)
            header = UpdateHeader(
                sequence, base_version, assignment.shell_count, len(payload), digest
            )
            self._save_update(header, payload, entry, residual)
            if isinstance(self._file, UpdateLog):
                self._file.bounds = bounds

    def record_verdict(self, verdict: Verdict, sequence: int) -> None:
        """Settle the pending update. `sequence` is that of the coordinator's record."""
        if verdict is Verdict.SUPERSEDED:
            self._observer.record_state_loss(UPDATE_FILE_NAME, f"sequence {sequence} supersedes it")
            sequence = max(sequence, self.sequence)
        elif self.pending is None or sequence != self.pending.sequence:
            return
        elif verdict is Verdict.ACKNOWLEDGED:
            self._provisional.delete_updates(
                lambda item: item.sequence == sequence or 0 < item.correction_sequence <= sequence
            )
        record = _VerdictRecord(sequence, verdict)
        overwrite_record(self._storage, _VERDICT_FILE_NAME, record)
        self._last_verdict = record
        if verdict is Verdict.SUPERSEDED:
            self._file = UpdateFile(self._storage)

    def enter_history(self, acknowledged_sequence: int | None) -> None:
        """Prepare for verdicts from a restored cluster, which holds `acknowledged_sequence`.

        Call it before the device joins the epoch. Afterwards, a new verdict replaces that receipt.
        """
        if (record := self._file.record) is None:
            return
        updates, sequence = self._provisional.read_updates(), record.header.sequence
        is_disputed = self._is_last_refused() and sequence == acknowledged_sequence
        if (self.pending or is_disputed) and sequence not in updates:
            updates[sequence] = ProvisionalUpdate(sequence, self.read_payload())
            self._provisional.save_update(updates[sequence])
        if self.pending and sequence == acknowledged_sequence:
            return  # The next check-in gets its verdict.
        if (update := updates.get(acknowledged_sequence or 0)) and not update.correction_sequence:
            self._observer.record_late_acknowledgement(update.sequence)
            self._provisional.save_update(replace(update, correction_sequence=self.sequence + 1))

    def has_refused_mass(self) -> bool:
        """Return whether the last update has returned to the residual, and is still in it."""
        return self._is_last_refused() and bool(self.read_residual().any())

    def discard_residual(self, cause: str) -> None:
        """Report a nonzero residual as lost, and delete it. No update may be pending."""
        if self.read_residual().any():
            self._file = self._discard_file(cause)

    def verify_update(self) -> None:
        """Read the whole update file again, and discard it if it is corrupt."""
        self._is_loaded = False
        self.load()

    def _list_corrections(self) -> list[bytes]:
        """Return the payloads that are acknowledged, but still in the saved residual."""
        if (record := self._file.record) is None:
            return []
        return [
            update.payload
            for update in self._provisional.read_updates().values()
            if update.correction_sequence > record.header.sequence
            # After the loss of the file `verdict`, it is pending again, and not in the residual.
            and not (self.pending and self.pending.sequence == update.sequence)
        ]

    def _add_residual(self, target: NDArray[np.int32], corrections: list[bytes]) -> None:
        self._file.add_residual(target, self._is_last_refused())
        for payload in corrections:
            add_payload(target, payload, sign=-1)

    def _select_top_k(
        self, values: NDArray[np.int32], count: int, has_residual: bool
    ) -> tuple[NDArray[np.int64], ResidualBounds]:
        file, is_refused = self._file, self._is_last_refused()
        cache_bytes = _CACHE_BYTES if self.has_spare_memory else 0
        if has_residual or not isinstance(file, UpdateLog):
            return ResidualBounds().select_top_k(values, count, lambda _: None, b"", cache_bytes)
        add_chunks = partial(file.add_residual, values, is_refused)
        sent_payload = b"" if is_refused else file.read_payload()
        return file.bounds.select_top_k(values, count, add_chunks, sent_payload, cache_bytes)

    def _save_update(
        self,
        header: UpdateHeader,
        payload: bytes,
        entry: bytearray | None,
        mass: NDArray[np.int32],
    ) -> None:
        record, previous = UpdateRecord(header, len(mass), find_peak(mass)), self._file.record
        if previous and previous.residual_size > len(mass):
            record = UpdateRecord(header, previous.residual_size, max(record.peak, previous.peak))
        self._observer.record_update(header, payload)
        commit = Commit(record, payload, len(mass), self._is_last_refused())
        try:
            if entry is not None and isinstance(self._file, UpdateLog):
                self._file.append_entry(entry, commit)
            elif is_logged(len(mass), self._manifest.parameter_count):
                self._file = UpdateLog.write(self._storage, commit, mass)
            else:
                add_payload(mass, payload, sign=-1)
                file = UpdateFile(self._storage)
                file.write_snapshot(record, payload, mass)
                self._file = file
        except OSError:
            self.verify_update()  # The write may have happened before the error.
            raise

    def _check_change(self, change: NDArray[np.float32], norm_bound: int) -> bool:
        peak = float(np.maximum(change.max(), -change.min())) * SCALE
        record = self._file.record
        headroom = _MAXIMUM_RESIDUAL - (record.peak if record else 0)
        limit = min(_MAXIMUM_CHANGE_FACTOR * norm_bound, headroom)
        if peak <= limit:
            return True
        self._observer.record_dropped_change(
            f"its largest magnitude {peak:g} is not within {limit}"
        )
        return False

    def _get_residual_size(self) -> int:
        return self._file.record.residual_size if self._file.record else 0

    def _is_last_refused(self) -> bool:
        record = self._file.record
        sequence = record.header.sequence if record else 0
        return self._last_verdict == _VerdictRecord(sequence, Verdict.REFUSED)

    def _read_file(self) -> UpdateFile | UpdateLog:
        try:
            return UpdateFile.load(self._storage)
        except DecodeError:
            # A log is readable even if its format version is not.
            return UpdateLog(self._storage)

    def _load_file(self) -> UpdateFile | UpdateLog:
        try:
            file = self._read_file()
        except DecodeError as error:
            return self._discard_file(str(error))
        if file.record is None:
            return file
        last, sequence = self._last_verdict, file.record.header.sequence
        if last.verdict is Verdict.SUPERSEDED and sequence <= last.sequence:
            return UpdateFile(self._storage)
        if sequence < last.sequence:
            cause = f"it ends at update {sequence}, before {last.sequence}"
            # Any other missing update may have sent any part of the residual.
            if last != _VerdictRecord(sequence + 1, Verdict.REFUSED):
                return self._discard_file(cause)
            self._observer.record_state_loss(UPDATE_FILE_NAME, f"only its last change: {cause}")
        elif file.has_torn_entry:
            self._observer.record_dropped_change("its write was interrupted, or is damaged")
        if isinstance(file, UpdateLog) and file.has_lost_mass:
            self._observer.record_state_loss(UPDATE_FILE_NAME, "only a part, which is damaged")
        return file

    def _discard_file(self, cause: str) -> UpdateFile:
        self._observer.record_state_loss(UPDATE_FILE_NAME, cause)
        self._storage.delete(UPDATE_FILE_NAME)
        return UpdateFile(self._storage)
