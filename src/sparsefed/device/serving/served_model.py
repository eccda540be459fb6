"""The weights that a device forecasts with.

Theory of operation: until a first assignment, they are those of the head, and nothing is stored.
A `ServingAssignment` is saved before the parts of its reply, so that each shell keeps a copy of
the versions that it names. After the reply, `activate` selects the first of these that is held:

1. The candidate, if the assignment uses it.
2. The assigned version. Without an assignment: the local head, if the last reply has named it.
3. The version in use.
4. Version 0.

No other version is selected, because a rollback may have undone it since a reply named it.

The selection and its number are saved before the first forecast, and unused copies are deleted
after that. The number increases with each change, also with one to earlier weights (P4).
"""

from collections.abc import Container
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.local_model import LocalModel
from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.device.state.storage import StateStorage
from sparsefed.model.weights import WeightStream
from sparsefed.protocol.serving import ServingAssignment

_FILE_NAME = "serving"


@dataclass(frozen=True, slots=True)
class _ServingRecord:
    assignment: ServingAssignment | None = None
    served_version: int | None = None
    """None: the head, with its own number."""
    number: int = 0
    unused_fallback_version: int | None = None
    """Files of release 0.4.0 have a value at this position."""


class ServedModel:
    def __init__(self, head: LocalModel, storage: StateStorage, observer: Observer) -> None:
        self._head, self._storage, self._observer = head, storage, observer
        self._record, self._has_read_record = _ServingRecord(), False
        self._is_file_missing = False
        self._head_versions: Container[int] = ()
        self._reported_slice: tuple[int, int] | None = None

    def load(self) -> None:
        """Read the file, unless that has succeeded."""
        if not self._has_read_record:
            record = load_record(self._storage, _FILE_NAME, _ServingRecord, self._observer)
            self._adopt_record(record or self._record)
            self._has_read_record, self._is_file_missing = True, record is None

    def record_reached_selection(self, number: int, version: int | None) -> None:
        """Take an earlier boot's `stored_number` and `stored_version`, if the file lacks them."""
        is_lost = self._is_file_missing and version is not None
        if is_lost or (number > self._record.number and number >= self.version):
            version = self.published_version if version is None else version
            number = max(number, self.version) + 1
            self._adopt_record(replace(self._record, served_version=version, number=number))

    @property
    def stored_number(self) -> int:
        """`version`, or 0 if that is the head's."""
        return self._record.number

    @property
    def stored_version(self) -> int | None:
        """`published_version`, or None if that follows the head."""
        return self._record.served_version

    @property
    def is_loaded(self) -> bool:
        """False while a state file is unreadable. The version and the weights are then unknown."""
        return self._has_read_record and self._head.is_loaded

    @property
    def assignment(self) -> ServingAssignment | None:
        return self._record.assignment

    @property
    def reported_version(self) -> int | None:
        """`CheckIn.serving_version`."""
        is_head = self.assignment is None and self.published_version == self._head.published_version
        return None if is_head else self.published_version

    @property
    def is_change_pending(self) -> bool:
        """Whether other weights forecast than those that the last reply asks for."""
        return self.reported_version != (self.assignment and self.assignment.serving_version)

    @property
    def version(self) -> int:
        """The number of the weights. It only increases, even with a return to earlier ones."""
        return self._head.version if self._record.served_version is None else self._record.number

    @property
    def published_version(self) -> int:
        """The cluster's number for the weights."""
        version = self._record.served_version
        return self._head.published_version if version is None else version

    @property
    def shell_count(self) -> int:
        return self._head.count_shells(self.published_version)

    @property
    def is_usable(self) -> bool:
        """Whether the weights are the cluster's, and are not those of a seeded version 0."""
        return self.is_loaded and self._head.can_use_version(self.published_version)

    @property
    def is_trained(self) -> bool:
        """Like `is_usable`, but False for a later version that has the seeded weights."""
        return self.is_usable and not self._head.is_seeded(self.published_version)

    @property
    def is_training(self) -> bool:
        return self._head.is_training

    @property
    def training_slice(self) -> tuple[NDArray[np.float32], int] | None:
        """While the device trains these weights: their present values, and their shell count."""
        is_head = self.published_version == self._head.published_version
        return self._head.training_slice if is_head else None

    def get_weights(self) -> NDArray[np.float32]:
        """Return a new array with the flat weights of `shell_count` shells."""
        return self._head.get_weights(self.published_version)

    def stream_weights(self) -> WeightStream:
        """Like `get_weights`, without the memory of the array."""
        return self._head.stream_weights(self.published_version)

    def receive_assignment(
        self, assignment: ServingAssignment | None, head_versions: Container[int] = ()
    ) -> None:
        """Save the assignment of a reply, before any of its parts moves a shell.

        `head_versions` are the reply's head, and those to which its parts move the first shell.
        """
        record = replace(self._record, assignment=assignment)
        if assignment is not None and record.served_version is None:
            if self._head.is_outdated:  # Those weights do not forecast, and must not start to.
                record = _ServingRecord(assignment, 0, self.version + 1)
            else:
                record = _ServingRecord(assignment, self.published_version, self.version)
        self._save_record(record)
        self._head_versions = head_versions

    def activate(self) -> None:
        """Switch to the weights that the assignment asks for, as far as they are held."""
        if not self.is_loaded:
            return
        was_assigned = self._record.served_version is not None
        if was_assigned:
            self._save_record(self._select_weights())
        served_slice = self.version, self.shell_count
        if was_assigned and self._reported_slice != served_slice and not self._head.is_outdated:
            version, self._reported_slice = self.published_version, served_slice
            lattice = self._head.get_lattice(version)
            self._observer.record_serving(self.version, version, self.shell_count, lattice)
        self._head.discard_unrequired_copies()

    def _select_weights(self) -> _ServingRecord:
        head, assignment = self._head, self._record.assignment
        if assignment is not None:
            named_versions = [assignment.serving_version, assignment.version]
        else:
            is_head_named = head.published_version in self._head_versions
            named_versions = [head.published_version] if is_head_named else []
        version = self._find_held(*named_versions, self.published_version)
        is_changed = version != self.published_version
        number = max(self.version + is_changed, version + head.version_offset)
        if assignment is None and version == head.published_version and number <= head.version:
            return _ServingRecord()
        return _ServingRecord(assignment, version, number)

    def _find_held(self, *versions: int) -> int:
        return next((version for version in versions if self._head.count_shells(version)), 0)

    def _save_record(self, record: _ServingRecord) -> None:
        if record != self._record:
            overwrite_record(self._storage, _FILE_NAME, record)
            self._adopt_record(record)

    def _adopt_record(self, record: _ServingRecord) -> None:
        self._record, versions = record, {record.served_version}
        if assignment := record.assignment:
            versions |= {assignment.version, assignment.candidate_version}
        self._head.require_copies({version for version in versions if version is not None})
