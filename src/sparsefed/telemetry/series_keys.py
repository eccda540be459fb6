"""Finds the columns that divide a file into several series, such as one for each radio."""

import re
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry.time_grid import MINIMUM_DAILY_SECONDS, compute_median
from sparsefed.units import SECONDS_PER_HOUR

LABEL_COLUMN_COUNT = 8
_OTHER_LABEL = 255
_MAXIMUM_NUMBER_COUNT = 32
_MINIMUM_GROUPED_ROW_COUNT = 6
_MINIMUM_GROUPED_SHARE = 0.75
_INTERVAL_TOLERANCE = 1.25
_MAXIMUM_CORRECTION_DELAY_SECONDS = 2 * SECONDS_PER_HOUR
_KEY_NAME = re.compile(
    r"(?:id|index|key|name|item|metric|field|measurement|sensor|host|instance|device"
    r"|interface|iface|port|radio|band|channel|vlan)$"
)
# No reboot changes these columns, so they are never the state of a single series.
_IDENTITY_NAME = re.compile(
    r"(?:(?:ap|access_point|device|host|node|radio)_)?"
    r"(?:ap|access_point|device|host|interface|iface|if|mac|node|radio|serial|b?ssid)"
    r"(?:_?(?:address|id|name|number))?"
)
_RENAMEABLE_NAME = re.compile(r"ssid(?:_?name)?|(?:ap|access_point|device|host|node)_?name|host")

_Times = NDArray[np.float64]
_Labels = NDArray[np.uint8]


class LabelEncoder:
    """Numbers the values of the columns that may name a series: keys, texts and numbers."""

    def __init__(self) -> None:
        self._labels: dict[str, dict[str, int]] = {}
        self._named_columns: set[str] = set()

    def add_columns(self, columns: Sequence[str], text_columns: Sequence[str]) -> None:
        """Add those `columns` of a header that are likeliest to name a series, up to the limit."""
        named_columns = [*filter(_KEY_NAME.search, columns), *text_columns]
        self._named_columns.update(named_columns)
        for name in (*named_columns, *columns):
            if name in columns and len(self._labels) < LABEL_COLUMN_COUNT:
                self._labels.setdefault(name, {})

    def encode_cells(self, columns: Sequence[str], cells: Sequence[Sequence[str]]) -> _Labels:
        """Return `labels[row, column]`. Values are numbered in order of appearance."""
        encoded = np.full((len(cells[0]), LABEL_COLUMN_COUNT), _OTHER_LABEL, np.uint8)
        for index, (name, labels) in enumerate(self._labels.items()):
            if name not in columns or self._is_measurement(name):
                continue
            column = cells[columns.index(name)]
            for cell in list(dict.fromkeys(column))[: _OTHER_LABEL - len(labels)]:
                labels.setdefault(cell, len(labels))
            if not self._is_measurement(name):
                encoded[:, index] = [labels.get(cell, _OTHER_LABEL) for cell in column]
        return encoded

    def list_series_conditions(
        self, times: _Times, encoded: _Labels, allows_renames: bool = False
    ) -> list[str]:
        """Return `COLUMN=VALUE` of the longest series, for each column that separates series.

        With `allows_renames`, a name that an operator can change separates only concurrent rows.
        """
        conditions = []
        for column, (name, labels) in zip(encoded.T, self._labels.items(), strict=False):
            has_label = (column != _OTHER_LABEL) & (column != labels.get("", _OTHER_LABEL))
            counts = np.bincount(column[has_label])
            if self._is_measurement(name) or np.count_nonzero(counts) < 2:
                continue
            is_named, is_key = name in self._named_columns, bool(_KEY_NAME.search(name))
            is_renameable = allows_renames and _RENAMEABLE_NAME.fullmatch(name)
            if (_IDENTITY_NAME.fullmatch(name) and not is_renameable) or _are_concurrent(
                times[has_label], column[has_label], is_named, is_key
            ):
                conditions.append(f"{name}={list(labels)[counts.argmax()]}")
        return conditions

    def _is_measurement(self, name: str) -> bool:
        """A numeric key has few values, and no missing one."""
        labels = self._labels[name]
        return name not in self._named_columns and (
            len(labels) > _MAXIMUM_NUMBER_COUNT or not all(label[-1:].isdigit() for label in labels)
        )


def _are_concurrent(times: _Times, labels: _Labels, is_named: bool, is_key: bool) -> bool:
    """Return whether a row of one label lies within one interval of another label's rows.

    In a single series with a changing state, a row instead replaces one of the other label.
    """
    order = np.lexsort((labels, times))
    order = order[~_mark_late_boot_rows(times, labels)[order]]
    times, labels = times[order], labels[order]
    is_first = (np.diff(times, prepend=-np.inf) > 0) | (labels != np.roll(labels, 1))
    times, labels = times[is_first], labels[is_first]  # Overlapping exports repeat rows.
    label_count = np.count_nonzero(np.bincount(labels))
    if len(times) <= 1.5 * label_count:
        return False
    rows = np.argsort(labels, kind="stable")
    has_same_label = labels[rows[1:]] == labels[rows[:-1]]
    starts, ends = rows[:-1][has_same_label], rows[1:][has_same_label]
    own_gaps, gaps = times[ends] - times[starts], np.sort(np.diff(times))
    interval = float(np.quantile(own_gaps, 0.05, method="lower"))
    enclosed_rows = 1 + starts[(ends > starts + 1) & (own_gaps <= _INTERVAL_TOLERANCE * interval)]
    # A text that recurs at most daily is part of the date, such as a weekday or an hour.
    if not len(enclosed_rows) or (interval >= MINIMUM_DAILY_SECONDS and not is_key):
        return False
    if not is_named:
        return _are_grouped(times, labels, enclosed_rows)
    # Among many labels on one grid, the shortest recurrence is chance, and not their interval.
    can_take_turns = label_count * gaps[len(gaps) // 4] <= _INTERVAL_TOLERANCE * interval
    return bool(can_take_turns or interval < 1.75 * compute_median(gaps))


def _mark_late_boot_rows(times: _Times, labels: _Labels) -> NDArray[np.bool_]:
    """Mark the rows of a new label between a backward clock step and its correction."""
    is_late, steps = np.zeros(len(times), np.bool_), np.diff(times)
    jumps = np.flatnonzero(steps > 1.5 * compute_median(steps))
    changes = np.flatnonzero(labels[1:] != labels[:-1])
    runs = np.column_stack([changes, np.append(changes[1:], len(steps))])
    for row, last_row in runs[(steps[changes] < 0) & (runs[:, 1] > changes + 1)].tolist():
        ends = jumps[jumps.searchsorted(row) : jumps.searchsorted(last_row)]
        ends = ends[times[ends] - times[row + 1] <= _MAXIMUM_CORRECTION_DELAY_SECONDS]
        if len(ends := ends[steps[ends] > -steps[row]]):
            is_late[row + 1 : ends[0] + 1] = True
    return is_late


def _are_grouped(times: _Times, labels: _Labels, rows: NDArray[np.intp]) -> bool:
    """Return whether `rows` have a much closer neighbor on one side, and are most of a label.

    That tells a numeric key from a periodic number, such as the minute, and from a measurement.
    """
    gaps = np.diff(times)
    near_gaps, far_gaps = np.sort([gaps[rows - 1], gaps[rows]], axis=0)
    counts = np.bincount(labels[rows[3 * near_gaps < far_gaps]], minlength=_OTHER_LABEL)
    minimum_counts = _MINIMUM_GROUPED_SHARE * np.bincount(labels, minlength=_OTHER_LABEL)
    return bool((counts >= minimum_counts.clip(min=_MINIMUM_GROUPED_ROW_COUNT)).any())
