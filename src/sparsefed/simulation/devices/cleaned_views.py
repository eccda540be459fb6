"""A simulated device's cleaned telemetry, without any influence of a later test row."""

from collections.abc import Iterator
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from sparsefed.forecasting.cleaning.cleaner import (
    CleanedTelemetry,
    clean_telemetry,
    find_suspect_rows,
)
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats, Rows
from sparsefed.protocol.faults import DeviceFault
from sparsefed.telemetry.measurements import Telemetry

# A real device cleans after each row. That is repeated only in blocks with a sign of a fault.
_BLOCK_ROW_COUNT = 12


class _Replay(NamedTuple):
    revisions: Rows
    """For each origin row, the lowest row count that gives the same view as a device has there."""
    scored_telemetry: Telemetry


class CleanedViews:
    """The rows of `telemetry` after the first `training_row_count` are test rows.

    A history has at most the newest `row_limit` of its rows.
    """

    def __init__(
        self, telemetry: Telemetry, training_row_count: int, row_limit: int = HISTORY_ROW_COUNT
    ) -> None:
        self._telemetry = telemetry
        self._training_row_count = training_row_count
        self._row_limit = row_limit
        self._history_row_count, self._history = 0, self._select_rows(0)

    def get_history(self, row_count: int) -> Telemetry:
        """Return the first `row_count` rows, as cleaned by a device that has no others."""
        if row_count != self._history_row_count:
            rows = self._select_rows(row_count).select_newest_rows(self._row_limit)
            self._history_row_count, self._history = row_count, clean_telemetry(rows).telemetry
        return self._history

    def get_scored_telemetry(self) -> Telemetry:
        """Return all rows, without the faults that a device has named when it scores each one.

        An outlier that the device only bounds is traffic, so it keeps its value.
        """
        return self._replay.scored_telemetry

    def generate_views(
        self, history_row_count: int, origin_rows: Rows
    ) -> Iterator[tuple[NDArray[np.bool_], Telemetry, Telemetry]]:
        """Yield masks that partition `origin_rows`, each with the rows to fit to and all rows."""
        revisions = np.full(len(origin_rows), self._training_row_count)
        if (origin_rows >= self._training_row_count).any():
            revisions = self._replay.revisions[origin_rows]
        for row_count in np.unique(revisions).tolist():
            view = self._create_view(clean_telemetry(self._select_rows(row_count)).telemetry)
            history = replace(view, values=view.values[:history_row_count])
            yield revisions == row_count, history.select_newest_rows(self._row_limit), view

    @cached_property
    def _replay(self) -> _Replay:
        telemetry, first_count = self._telemetry, self._training_row_count
        revisions, scored_values = np.full(telemetry.row_count, first_count), telemetry.values
        row_counts_by_view: dict[object, int] = {}
        for row_count, cleaned in self._generate_cleanings():
            view = self._create_view(cleaned.telemetry)
            key = xxhash.xxh3_128_digest(view.values.tobytes()), view.recorded_ranges
            revision = row_counts_by_view.setdefault(key, row_count)
            revisions[max(row_count - 1, 0) :] = revision
            if _has_value_faults(cleaned):
                if scored_values is telemetry.values:
                    scored_values = scored_values.copy()
                # A device scores a row once the next one has arrived.
                start = 0 if row_count == first_count else max(row_count - 2, 0)
                scored_values[start:row_count] = self._remove_faults(cleaned)[start:]
        return _Replay(revisions, replace(telemetry, values=scored_values))

    def _generate_cleanings(self) -> Iterator[tuple[int, CleanedTelemetry]]:
        """Yield rising row counts, each with its result. An omitted count leaves all rows as is."""
        is_suspect, start = find_suspect_rows(self._telemetry), self._training_row_count
        yield start, clean_telemetry(self._select_rows(start))
        had_findings = self._has_findings(start)
        while start < self._telemetry.row_count:
            stop = min(start + _BLOCK_ROW_COUNT, self._telemetry.row_count)
            has_findings = self._has_findings(stop)
            has_suspect_row = is_suspect[max(start - _BLOCK_ROW_COUNT, 0) : stop].any()
            if has_suspect_row or had_findings or has_findings:
                for row_count in range(start + 1, stop + 1):
                    yield row_count, clean_telemetry(self._select_rows(row_count))
            start, had_findings = stop, has_findings

    def _has_findings(self, row_count: int) -> bool:
        cleaned = clean_telemetry(self._select_rows(row_count).select_newest_rows(self._row_limit))
        is_unchanged = np.may_share_memory(cleaned.telemetry.values, self._telemetry.values)
        return _has_value_faults(cleaned) or not is_unchanged

    def _remove_faults(self, cleaned: CleanedTelemetry) -> Floats:
        """Return the recorded values, with those of `cleaned` in the span of each fault."""
        rows = cleaned.telemetry
        values = self._telemetry.values[: rows.row_count].copy()
        for fault in cleaned.faults:
            first_row, last_row = rows.find_nearest_rows([fault.start_time, fault.end_time])
            cells = slice(first_row, last_row + 1), rows.columns.index(fault.column)
            values[cells] = rows.values[cells]
        return values

    def _select_rows(self, row_count: int) -> Telemetry:
        return replace(self._telemetry, values=self._telemetry.values[:row_count])

    def _create_view(self, history: Telemetry) -> Telemetry:
        """Return `history`, followed by the later rows as they were recorded."""
        parts = [history.values, self._telemetry.values[history.row_count :]]
        return replace(history, values=np.concatenate(parts))


def _has_value_faults(cleaned: CleanedTelemetry) -> bool:
    return any(fault.kind is not DeviceFault.GAP for fault in cleaned.faults)
