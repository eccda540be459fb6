"""Detects a file that holds several series, such as one for each radio."""

import re
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from sparsefed.units import SECONDS_PER_DAY

LABEL_COLUMN_COUNT = 8
_OTHER_LABEL = 255
_MINIMUM_ROW_COUNT = 3
_MINIMUM_COVERAGE = 0.75
_KEY_NAME = re.compile(
    r"(?:id|index|key|name|item|metric|field|measurement|sensor|host|instance|device"
    r"|interface|iface|port|radio|band|channel|vlan)$"
)

_Times = NDArray[np.float64]


class LabelEncoder:
    """Numbers the values of the columns that may name a series: keys and `other_indices`."""

    def __init__(self, columns: Sequence[str], other_indices: Sequence[int]) -> None:
        key_indices = [index for index, name in enumerate(columns) if _KEY_NAME.search(name)]
        indices = list(dict.fromkeys([*key_indices, *other_indices]))[:LABEL_COLUMN_COUNT]
        self._columns = columns
        self._labels: dict[int, dict[str, int]] = {index: {} for index in indices}

    def encode_cells(self, cells: Sequence[Sequence[str]]) -> NDArray[np.uint8]:
        """Return `labels[row, column]`. Values are numbered in order of appearance."""
        encoded = np.zeros((len(cells[0]), LABEL_COLUMN_COUNT), np.uint8)
        for column, (index, labels) in enumerate(self._labels.items()):
            for cell in list(dict.fromkeys(cells[index]))[: _OTHER_LABEL - len(labels)]:
                labels.setdefault(cell, len(labels))
            if len(labels) > 1:
                encoded[:, column] = [labels.get(cell, _OTHER_LABEL) for cell in cells[index]]
        return encoded

    def find_first_series(
        self, times: _Times, encoded: NDArray[np.uint8]
    ) -> dict[str, NDArray[np.bool_]]:
        """For each column that separates series, map `COLUMN=VALUE` of the first to its rows."""
        series = {}
        for column, (index, labels) in zip(encoded.T, self._labels.items(), strict=False):
            counts = np.bincount(column)[:_OTHER_LABEL]
            if np.sum(counts >= _MINIMUM_ROW_COUNT) < 2:
                continue
            first, second = sorted(np.argsort(-counts, kind="stable")[:2])
            name = self._columns[index]
            # A text that recurs at most daily is part of the date, such as a weekday or an hour.
            interval_limit = np.inf if _KEY_NAME.search(name) else 0.9 * SECONDS_PER_DAY
            if _are_concurrent(times[column == first], times[column == second], interval_limit):
                series[f"{name}={list(labels)[first]}"] = column == first
        return series


def _are_concurrent(first: _Times, second: _Times, interval_limit: float) -> bool:
    """Return whether each of two series covers their common period at its own interval."""
    start, end = max(first.min(), second.min()), min(first.max(), second.max())
    merged_gaps = np.diff(np.sort(np.concatenate([first, second]).clip(start, end)))
    coverages, intervals = [], []
    for times in (first, second):
        gaps = np.diff(np.sort(times.clip(start, end)))
        if len(gaps := np.sort(gaps[gaps > 0])) < _MINIMUM_ROW_COUNT - 1:
            return False
        intervals.append(gaps[len(gaps) // 2])
        coverages.append(gaps[np.abs(gaps / intervals[-1] - 1) <= 0.25].sum())
    period = merged_gaps[merged_gaps <= 1.25 * max(intervals)].sum()  # Without shared outages.
    return bool(min(coverages) >= _MINIMUM_COVERAGE * period and min(intervals) < interval_limit)
