"""A process's copies of the table's files that only grow: the name hashes and the outcomes."""

from array import array
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.table.files import Contents, TableFile

_NUMBER_MASK = 2**32 - 1
_RUN_GROWTH_FACTOR = 8


class Outcome(NamedTuple):
    revision: int
    lost_numbers: list[int]


def encode_names(hashes: NDArray[np.uint32], numbers: NDArray[np.uint64]) -> bytes:
    items = hashes.astype(np.uint64) << np.uint64(32) | numbers
    return bytes(items[hashes != 0].astype("<u8").data)


def encode_outcomes(outcomes: Mapping[int, Outcome]) -> bytes:
    words = array("q")
    for batch_id, (revision, lost_numbers) in outcomes.items():
        words.extend([batch_id, revision, len(lost_numbers), *lost_numbers])
    return words.tobytes()


class NameIndex:
    """Sorted runs of a hash and a number each: 8 bytes per name, from the first search on."""

    def __init__(self) -> None:
        self._contents = Contents()
        self._runs: list[NDArray[np.uint64]] = []

    def update(self, file: TableFile, contents: Contents) -> None:
        if contents.size <= self._contents.size:
            return
        run = np.sort(np.frombuffer(file.read_appended(self._contents, contents), "<u8"))
        # Each name is merged a logarithmic number of times, however small the batches are.
        while self._runs and len(self._runs[-1]) < _RUN_GROWTH_FACTOR * len(run):
            run = np.concatenate([self._runs.pop(), run])
            run.sort(kind="stable")  # It merges two sorted runs in linear time.
        self._runs.append(run)
        self._contents = contents

    def find_matches(self, hashes: Iterable[int]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return pairs of an index into `hashes` and a number that has or had this hash."""
        keys = np.fromiter(hashes, np.uint64) << 32
        indices, numbers = [np.empty(0, np.intp)], [np.empty(0, np.intp)]
        for run in self._runs:
            starts = run.searchsorted(keys)
            counts = run.searchsorted(keys | _NUMBER_MASK, "right") - starts
            offsets = np.repeat(starts - np.cumsum(counts) + counts, counts)
            indices.append(np.repeat(np.arange(len(keys)), counts))
            numbers.append((run[offsets + np.arange(len(offsets))] & _NUMBER_MASK).astype(np.intp))
        return np.concatenate(indices), np.concatenate(numbers)


class OutcomeIndex:
    def __init__(self, prune_count: int = 0) -> None:
        self.prune_count = prune_count
        self.by_batch_id: dict[int, Outcome] = {}
        self._contents = Contents()

    def update(self, file: TableFile, contents: Contents) -> None:
        if contents.size <= self._contents.size:
            return
        words, index = array("q", file.read_appended(self._contents, contents)).tolist(), 0
        while index < len(words):
            batch_id, revision, count = words[index : index + 3]
            index += 3 + count
            self.by_batch_id[batch_id] = Outcome(revision, words[index - count : index])
        self._contents = contents
