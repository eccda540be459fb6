"""A simulated device's cleaned telemetry, without any influence of a later test row."""

from collections.abc import Iterator
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from sparsefed.access_point.row_feed import clean_newest_rows
from sparsefed.forecasting.blocks import History
from sparsefed.forecasting.cleaning.cleaner import (
    CleanedTelemetry,
    clean_telemetry,
    find_suspect_rows,
)
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats, Rows
from sparsefed.protocol.faults import DeviceFault
from sparsefed.samples.row_log import get_history_capacity
from sparsefed.telemetry.measurements import Telemetry

# A real device cleans after each row. That is repeated only in blocks with a sign of a fault.
_BLOCK_ROW_COUNT = 12


class _Replay(NamedTuple):
    revisions: Rows
    """For each origin row, the lowest row count that gives the same view as a device has there."""
    scored_telemetry: Telemetry


class CleanedViews:
    """The rows of `telemetry` after the first `training_row_count` are test rows.

    A fit has at most the newest `row_limit` rows. The first origin of a test row is `lead` rows
    before the test period.
    """

    def __init__(
        self,
        telemetry: Telemetry,
        training_row_count: int,
        row_limit: int = HISTORY_ROW_COUNT,
        lead: int = 1,
    ) -> None:
        self._telemetry = telemetry
        self._first_count = max(training_row_count + 1 - lead, 1)
        self._capacity = get_history_capacity(telemetry.interval_seconds)
        self._row_limit = min(row_limit, self._capacity)
        self._history_row_count, self._history = 0, self._select_rows(0)

    @cached_property
    def origin_rows(self) -> Rows:
        """The observed rows whose outcomes are test rows."""
        rows = np.flatnonzero(~np.isnan(self._telemetry.values[:, 0]))
        return rows[rows >= self._first_count - 1]

    def get_history(self, row_count: int) -> Telemetry:
        """Return the first `row_count` rows, as cleaned by a device that has no others."""
        if row_count != self._history_row_count:
            rows = self._select_rows(row_count).select_newest_rows(self._row_limit)
            self._history_row_count, self._history = row_count, clean_telemetry(rows).telemetry
        return self._history

    def get_device_history(self, row_count: int) -> History:
        """Return `get_history` with the limits of the device's fits."""
        rows = self.get_history(row_count)
        return History(rows, self._row_limit, rows.values[:, 0], self._capacity)

    def get_scored_telemetry(self) -> Telemetry:
        """Return all rows, without the faults that a device has named when it scores each one.

        An outlier that the device only bounds is traffic, so it keeps its value.
        """
        return self._replay.scored_telemetry

    def create_view(self, row_count: int) -> History:
        """Return all rows, with those that a device keeps at `row_count` as it has cleaned them."""
        return self._create_view(row_count, *self._clean_rows(row_count))

    def generate_views(self, origin_rows: Rows) -> Iterator[tuple[History, Rows]]:
        """Yield the ascending `origin_rows` in groups, each with the rows that its device sees."""
        revisions = self._replay.revisions[origin_rows]
        for row_count in np.unique(revisions).tolist():
            yield self.create_view(row_count), origin_rows[revisions == row_count]

    @cached_property
    def _replay(self) -> _Replay:
        telemetry, first_count = self._telemetry, self._first_count
        revisions, view = np.full(telemetry.row_count, first_count), self.create_view(first_count)
        scored_values = telemetry.values.copy()
        first_rows = clean_telemetry(self._select_rows(first_count))
        scored_values[:first_count] = self._remove_faults(first_rows, first_count)
        for row_count in self._generate_row_counts():
            cleaned, target = self._clean_rows(row_count)
            rows = cleaned.telemetry
            if not (
                rows.recorded_ranges == view.telemetry.recorded_ranges
                and _ends_with(view.telemetry.values[:row_count], rows.values)
                and _ends_with(view.whole_target[:row_count], target)
            ):
                view = self._create_view(row_count, cleaned, target)
                revisions[row_count - 1 :] = row_count
            if _has_value_faults(cleaned):  # A device scores a row once the next one has arrived.
                scored_values[:row_count][-2:] = self._remove_faults(cleaned, row_count)[-2:]
        return _Replay(revisions, replace(telemetry, values=scored_values))

    def _generate_row_counts(self) -> Iterator[int]:
        """Yield rising row counts. A count that is omitted leaves all rows as they are."""
        is_suspect, start = find_suspect_rows(self._telemetry), self._first_count
        had_findings = self._has_findings(start)
        while start < self._telemetry.row_count:
            stop = min(start + _BLOCK_ROW_COUNT, self._telemetry.row_count)
            has_findings = self._has_findings(stop)
            has_suspect_row = is_suspect[max(start - _BLOCK_ROW_COUNT, 0) : stop].any()
            if has_suspect_row or had_findings or has_findings:
                yield from range(start + 1, stop + 1)
            start, had_findings = stop, has_findings

    def _has_findings(self, row_count: int) -> bool:
        cleaned, target = self._clean_rows(row_count)
        values = self._telemetry.values[:row_count]
        is_unchanged = np.may_share_memory(cleaned.telemetry.values, values)
        return _has_value_faults(cleaned) or not (is_unchanged and _ends_with(values[:, 0], target))

    def _clean_rows(self, row_count: int) -> tuple[CleanedTelemetry, Floats]:
        rows = self._select_rows(row_count).select_newest_rows(self._capacity)
        # An agent's history starts with an observed target, and the length affects the cleaning.
        start = int(np.isfinite(rows.values[:, 0]).argmax())
        return clean_newest_rows(rows.select_newest_rows(rows.row_count - start), self._row_limit)

    def _remove_faults(self, cleaned: CleanedTelemetry, row_count: int) -> Floats:
        """Return the recorded values, with those of `cleaned` in the span of each fault."""
        rows = cleaned.telemetry
        values = self._select_rows(row_count).select_newest_rows(rows.row_count).values.copy()
        for fault in cleaned.faults:
            first_row, last_row = rows.find_nearest_rows([fault.start_time, fault.end_time])
            cells = slice(first_row, last_row + 1), rows.columns.index(fault.column)
            values[cells] = rows.values[cells]
        return values

    def _select_rows(self, row_count: int) -> Telemetry:
        return replace(self._telemetry, values=self._telemetry.values[:row_count])

    def _create_view(self, row_count: int, cleaned: CleanedTelemetry, target: Floats) -> History:
        rows, values = cleaned.telemetry, self._telemetry.values.copy()
        whole_target, stop = values[:, 0].copy(), min(row_count, len(values))
        values[stop - rows.row_count : stop] = rows.values
        whole_target[stop - len(target) : stop] = target
        view = replace(self._telemetry, values=values, recorded_ranges=rows.recorded_ranges)
        return History(view, self._row_limit, whole_target, self._capacity)


def _ends_with(values: Floats, last_values: Floats) -> bool:
    return np.array_equal(values[len(values) - len(last_values) :], last_values, equal_nan=True)


def _has_value_faults(cleaned: CleanedTelemetry) -> bool:
    return any(fault.kind is not DeviceFault.GAP for fault in cleaned.faults)
