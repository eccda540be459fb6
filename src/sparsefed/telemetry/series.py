"""Detects a file that holds several series, such as one for each radio."""

import re
from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry.backward_steps import StepClassifier
from sparsefed.telemetry.time_grid import compute_median
from sparsefed.units import SECONDS_PER_DAY

LABEL_COLUMN_COUNT = 8
_OTHER_LABEL = 255
_MINIMUM_ROW_COUNT = 3
_MINIMUM_COVERAGE = 0.75
_CHANCE_ROW_COUNT = 4
_MAXIMUM_CHANCE_LABEL_COUNT = 8  # More rows of one label are not regular by chance.
_MAXIMUM_OWN_GAP_ROW_COUNT = 12
_MAXIMUM_NUMBER_COUNT = 32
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

_Times = NDArray[np.float64]


class LabelEncoder:
    """Numbers the values of the columns that may name a series: keys, texts and numbers."""

    def __init__(
        self,
        columns: Sequence[str],
        text_indices: Sequence[int],
        value_indices: Sequence[int],
        state_indices: Collection[int | None],
    ) -> None:
        key_indices = [index for index, name in enumerate(columns) if _KEY_NAME.search(name)]
        self._named_indices = [*key_indices, *text_indices]
        all_indices = dict.fromkeys([*self._named_indices, *value_indices])
        indices = [i for i in all_indices if i not in state_indices][:LABEL_COLUMN_COUNT]
        self._columns = columns
        self._labels: dict[int, dict[str, int]] = {index: {} for index in indices}
        self._step_classifiers = {index: StepClassifier() for index in indices}

    def encode_cells(self, cells: Sequence[Sequence[str]]) -> NDArray[np.uint8]:
        """Return `labels[row, column]`. Values are numbered in order of appearance."""
        encoded = np.zeros((len(cells[0]), LABEL_COLUMN_COUNT), np.uint8)
        for column, (index, labels) in enumerate(self._labels.items()):
            if self._is_measurement(index):
                continue
            for cell in list(dict.fromkeys(cells[index]))[: _OTHER_LABEL - len(labels)]:
                labels.setdefault(cell, len(labels))
            if len(labels) > 1:
                encoded[:, column] = [labels.get(cell, _OTHER_LABEL) for cell in cells[index]]
        return encoded

    def find_first_series(
        self, times: _Times, encoded: NDArray[np.uint8], has_history: bool
    ) -> dict[str, NDArray[np.bool_]]:
        """For each column that separates series, map `COLUMN=VALUE` of the first to its rows.

        `has_history` says that a device has already read earlier rows as its own series.
        """
        series = {}
        for column, (index, labels) in zip(encoded.T, self._labels.items(), strict=False):
            if self._is_measurement(index) or not column.any():
                continue
            label = self._find_first_label(index, times, column, has_history)
            self._step_classifiers[index].has_several_series = label is not None
            if label is not None:
                series[f"{self._columns[index]}={list(labels)[label]}"] = column == label
        return series

    def _find_first_label(
        self, index: int, all_times: _Times, all_labels: NDArray[np.uint8], has_history: bool
    ) -> int | None:
        """Return the label of the first series, or None if the column `index` separates none."""
        name, is_named = self._columns[index], index in self._named_indices
        is_identity = bool(_IDENTITY_NAME.fullmatch(name))
        is_stepped, overlapping_runs = self._step_classifiers[index].classify_steps(
            all_times, all_labels, has_history
        )
        is_kept = is_identity | ~is_stepped
        times, labels = _drop_copies(all_times[is_kept], all_labels[is_kept])
        # A text that recurs at most daily is part of the date, such as a weekday or an hour.
        interval_limit = np.inf if _KEY_NAME.search(name) else 0.9 * SECONDS_PER_DAY
        label = _compare_frequent_labels(times, labels, is_named, interval_limit)
        if label is not None or has_history or not is_named:
            return label
        # A reboot can cause the remaining signs too, so they must not stop a working device.
        for earlier_rows, rows in overlapping_runs:
            label = int(all_labels[earlier_rows[0]])
            pair = all_times[earlier_rows], all_times[rows]
            if label != _OTHER_LABEL and _are_concurrent(pair, interval_limit):
                return label
        if is_identity or _KEY_NAME.search(name):
            has_label = labels != self._labels[index].get("", _OTHER_LABEL)
            return _find_interrupted_label(times[has_label], labels[has_label])
        return None

    def _is_measurement(self, index: int) -> bool:
        """A numeric key has few values, and no missing one."""
        labels = self._labels[index]
        return index not in self._named_indices and (
            len(labels) > _MAXIMUM_NUMBER_COUNT or not all(label[-1:].isdigit() for label in labels)
        )


def _compare_frequent_labels(
    times: _Times, labels: NDArray[np.uint8], is_named: bool, interval_limit: float
) -> int | None:
    """Return one of the two most frequent `labels` if they are series of the same period."""
    counts = np.bincount(labels)[:_OTHER_LABEL]
    # A measurement often has the same value twice.
    if np.sum(counts >= _MINIMUM_ROW_COUNT - is_named) < 2:
        return None
    first, second = sorted(np.argsort(-counts, kind="stable")[:2])
    is_rare = min(counts[first], counts[second]) <= _MAXIMUM_CHANCE_LABEL_COUNT
    if is_rare and _has_excess_labels(times, labels):
        return None
    pair = times[labels == first], times[labels == second]
    # A periodic number, such as the minute, also recurs at its own interval.
    if not (is_named or any(_are_grouped(rows, times) for rows in pair)):
        return None
    if not (
        _are_concurrent(pair, interval_limit) or _have_own_grids(times, labels, interval_limit)
    ):
        return None
    # A device continues with this series, so it must not be an intermittent one.
    return int(second if counts[first] < _MINIMUM_COVERAGE * counts[second] else first)


def _find_interrupted_label(times: _Times, labels: NDArray[np.uint8]) -> int | None:
    """Return a label that has an additional row of another label between its regular rows."""
    if len(times) < _MINIMUM_ROW_COUNT:
        return None
    is_enclosed = (labels[:-2] == labels[2:]) & (labels[1:-1] != labels[2:])
    own_gaps = np.diff(times)[labels[1:] == labels[:-1]]
    if not is_enclosed.any() or len(own_gaps) < _MINIMUM_ROW_COUNT:
        return None
    interval = np.sort(own_gaps)[len(own_gaps) // 2]
    if np.mean(np.abs(own_gaps - interval) <= interval / 4) < _MINIMUM_COVERAGE:
        return None
    is_enclosed &= np.abs(times[2:] - times[:-2] - interval) <= interval / 4
    is_enclosed &= labels[2:] != _OTHER_LABEL
    # A frequent state lies between two short gaps by chance.
    is_enclosed &= np.bincount(labels)[labels[1:-1]] <= _MAXIMUM_CHANCE_LABEL_COUNT
    return int(labels[is_enclosed.argmax()]) if is_enclosed.any() else None


def _drop_copies(times: _Times, labels: NDArray[np.uint8]) -> tuple[_Times, NDArray[np.uint8]]:
    """The repeated rows of overlapping exports would look like a group of several series."""
    order = np.lexsort((labels, times))
    times, labels = times[order], labels[order]
    is_first = (np.diff(times, prepend=-np.inf) > 0) | (labels != np.roll(labels, 1))
    return times[is_first], labels[is_first]


def _are_concurrent(pair: tuple[_Times, _Times], interval_limit: float) -> bool:
    """Return whether regular rows of one series lie between consecutive rows of the other.

    In a single series with a changing label, a row instead replaces one of the other label.
    """
    # Without `return_counts`, `np.unique` imports `numpy.ma`.
    distinct = (np.unique(times, return_counts=True)[0] for times in pair)
    rare, frequent = sorted(distinct, key=lambda times: (len(times), -times[0]))
    first, last = rare.searchsorted(frequent[[0, -1]])
    rare = rare[first : last + 1]
    if min(len(rare), len(frequent)) < _MINIMUM_ROW_COUNT:
        return False
    rare_gaps, gaps = np.diff(rare), np.diff(frequent)
    interval, rare_interval = (np.sort(each)[len(each) // 2] for each in (gaps, rare_gaps))
    is_single = np.abs(gaps - interval) <= interval / 4
    is_inside = is_single[frequent.searchsorted(rare[:-1], "right") - 1]
    steps = rare_gaps / rare_interval
    count = np.sum(is_inside & (np.abs(steps - steps.round().clip(min=1)) <= 0.25))
    minimum_count = 0.4 * len(steps) + _CHANCE_ROW_COUNT
    if not _has_repeated_label(pair):
        # A few rows match by chance, so nearly all of a short series must.
        minimum_count = min(minimum_count, _MINIMUM_COVERAGE * len(steps))
    return bool(count >= minimum_count and min(interval, rare_interval) < interval_limit)


def _compute_own_gaps(times: _Times, labels: NDArray[np.uint8]) -> _Times:
    """Return the positive gaps between consecutive rows with the same label."""
    order = np.lexsort((times, labels))
    gaps: _Times = np.diff(times[order])[labels[order][1:] == labels[order][:-1]]
    return gaps[gaps > 0]


def _has_excess_labels(times: _Times, labels: NDArray[np.uint8]) -> bool:
    """Return whether evenly spaced rows have far more labels than could take turns in them."""
    gaps, own_gaps = np.diff(np.sort(times)), _compute_own_gaps(times, labels)
    if not len(own_gaps) or gaps.min() <= 0.6 * (interval := compute_median(gaps)):
        return False
    return bool(np.count_nonzero(np.bincount(labels)) > 2 * own_gaps.min() / interval + 0.5)


def _have_own_grids(times: _Times, labels: NDArray[np.uint8], interval_limit: float) -> bool:
    """Return whether each label keeps one common interval, while others have rows within it.

    Missing rows do not change that. In a single series, a label soon has two adjacent rows.
    """
    counts = np.bincount(labels)
    if labels.max() == _OTHER_LABEL or counts[counts > 1].sum() < _MINIMUM_COVERAGE * len(labels):
        return False  # A measurement with a unit repeats a few values by chance.
    if not len(own_gaps := _compute_own_gaps(times, labels)):
        return False
    interval = compute_median(own_gaps[own_gaps < 1.5 * own_gaps.min()])
    # Distant rows of a label, such as one at each boot, have the same phase by chance.
    maximum_gap = _MAXIMUM_OWN_GAP_ROW_COUNT * interval
    label_gaps = (np.diff(times[labels == label]) for label in np.flatnonzero(counts > 1))
    if sum(each.min() <= maximum_gap for each in label_gaps) < 2:
        return False
    steps = own_gaps / interval
    gaps = np.diff(np.unique(times, return_counts=True)[0])
    if len(short_gaps := gaps[gaps < 0.6 * interval]) < 2 or interval >= interval_limit:
        return False
    # A reboot shortens a gap too, but its new state lasts, while series take turns.
    turn_count = np.count_nonzero(np.diff(labels[np.argsort(times, kind="stable")]))
    label_count = np.count_nonzero(counts)
    if turn_count < min(_MINIMUM_COVERAGE * (len(labels) - counts.max()), 2 * label_count):
        return False
    # Each series needs a phase of its own within the interval.
    has_phases = label_count <= interval / compute_median(short_gaps) + 0.5
    return bool(has_phases and np.all(np.abs(steps - steps.round()) <= 0.2))


def _has_repeated_label(pair: tuple[_Times, _Times]) -> bool:
    """Return whether all rows lie on one grid, and two adjacent ones there have the same label.

    Interleaved series cannot do that: the interval of each is longer than that of their union.
    """
    gaps = np.diff(np.sort(np.concatenate(pair)))
    interval = compute_median(gaps)
    label_gap = min(np.diff(np.sort(times)).min() for times in pair)
    return bool(gaps.min() > 0.75 * interval and label_gap < 1.25 * interval)


def _are_grouped(rows: _Times, times: _Times) -> bool:
    """Return whether most of `rows` have another of `times` much closer on one side."""
    times = np.sort(times)
    indices, gaps = times.searchsorted(rows).clip(1, len(times) - 2), np.diff(times)
    neighbor_gaps = np.sort([gaps[indices - 1], gaps[indices]], axis=0)
    return bool(np.mean(3 * neighbor_gaps[0] < neighbor_gaps[1]) >= _MINIMUM_COVERAGE)
