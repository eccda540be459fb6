"""A simulated device's cleaned telemetry, without any influence of a later test row."""

from collections.abc import Iterator
from dataclasses import replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.cleaning.cleaner import clean_telemetry
from sparsefed.forecasting.features import Rows
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.units import SECONDS_PER_HOUR

# A real device cleans after each row, which is too slow for a whole test period.
_CLEANING_INTERVAL_SECONDS = 6 * SECONDS_PER_HOUR


class CleanedViews:
    """The rows of `telemetry` after the first `training_row_count` are test rows."""

    def __init__(self, telemetry: Telemetry, training_row_count: int) -> None:
        self._telemetry = telemetry
        self._training_row_count = training_row_count
        self._history = replace(telemetry, values=telemetry.values[:0])

    def get_history(self, row_count: int) -> Telemetry:
        """Return the first `row_count` rows, as cleaned by a device that has no others."""
        if row_count != self._history.row_count:
            rows = replace(self._telemetry, values=self._telemetry.values[:row_count])
            self._history = clean_telemetry(rows).telemetry
        return self._history

    def generate_views(
        self, history_row_count: int, origin_rows: Rows
    ) -> Iterator[tuple[NDArray[np.bool_], Telemetry, Telemetry]]:
        """Yield masks that partition `origin_rows`, each with the rows to fit to and all rows."""
        row_counts = self._revision_row_counts
        revisions = np.searchsorted(row_counts[1:], origin_rows + 1, side="right")
        for revision in np.unique(revisions):
            view = self._create_view(row_counts[revision])
            yield revisions == revision, replace(view, values=view.values[:history_row_count]), view

    @cached_property
    def _revision_row_counts(self) -> list[int]:
        """The row counts at which the cleaning changes a value, after `training_row_count`."""
        step = max(round(_CLEANING_INTERVAL_SECONDS / self._telemetry.interval_seconds), 1)
        row_counts = [self._training_row_count]
        previous_values = self._create_view(self._training_row_count).values
        for row_count in range(self._training_row_count + step, self._telemetry.row_count, step):
            values = self._create_view(row_count).values
            if not np.array_equal(values, previous_values, equal_nan=True):
                row_counts.append(row_count)
                previous_values = values
        return row_counts

    def _create_view(self, row_count: int) -> Telemetry:
        """Return all rows, of which the first `row_count` are cleaned."""
        parts = [self.get_history(row_count).values, self._telemetry.values[row_count:]]
        return replace(self._telemetry, values=np.concatenate(parts))
