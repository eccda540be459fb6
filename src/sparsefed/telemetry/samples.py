"""The parsed rows of a telemetry file, before they are put on a regular grid."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

MAXIMUM_VALUE_COUNT = 50_000_000
"""Of a file and of its grid."""


@dataclass(frozen=True)
class Samples:
    """Rows at arbitrary times. Values are 64-bit, because counters need the precision."""

    line_numbers: NDArray[np.int64]
    times: NDArray[np.float64]
    values: NDArray[np.float64]

    def __len__(self) -> int:
        return len(self.times)

    def select_rows(self, rows: slice | NDArray[np.bool_] | NDArray[np.intp]) -> "Samples":
        return Samples(self.line_numbers[rows], self.times[rows], self.values[rows])

    def sort_rows(self) -> "Samples":
        """Sort by time. Rows with equal times keep their order."""
        if (np.diff(self.times) >= 0).all():
            return self
        return self.select_rows(np.argsort(self.times, kind="stable"))

    def drop_repeated_rows(self) -> "Samples":
        """Keep the last of the sorted rows that have the same time."""
        is_last = np.diff(self.times, append=np.inf) > 0
        return self if is_last.all() else self.select_rows(is_last)


def concatenate_samples(batches: Sequence[Samples]) -> Samples:
    return Samples(
        np.concatenate([batch.line_numbers for batch in batches]),
        np.concatenate([batch.times for batch in batches]),
        np.concatenate([batch.values for batch in batches]),
    )
