"""Finds and counts a scan's devices by site, condition and part of the ID."""

import functools
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.totals import kernel
from sparsefed.coordinator.devices.totals.activity import READY, Activity, DeviceState
from sparsefed.coordinator.devices.totals.classification import ACTIVITIES, STATES
from sparsefed.coordinator.devices.totals.directory import DeviceDirectory, fold_text

WITH_FAULTS = "with_faults"
OVERRUN = "overrun"
USE_ABOVE_BUDGET = "use_above_budget"
ZERO_UPDATE = "zero_update"
_MARKS: dict[str, int] = {
    WITH_FAULTS: kernel.WITH_FAULTS,
    OVERRUN: kernel.OVERRUN,
    USE_ABOVE_BUDGET: kernel.USE_ABOVE_BUDGET,
    ZERO_UPDATE: kernel.ZERO_UPDATE,
    Activity.OVER_BUDGET: kernel.OVER_BUDGET,
}
CONDITIONS = tuple(dict.fromkeys(map(str, (*DeviceState, *Activity, *_MARKS))))
"""One that has the name of both a state and an activity means the state."""

_COLUMNS: dict[str, int] = {
    **{activity: kernel.FIRST_ACTIVITY + index for index, activity in enumerate(ACTIVITIES)},
    **{state: index for index, state in enumerate(STATES)},
    **{name: kernel.FIRST_MARK + mark for name, mark in _MARKS.items()},
}


@dataclass(frozen=True, eq=False)
class SiteCounts:
    """The devices with one condition, by the name of their site."""

    counts: NDArray[np.int64]
    site_indices: dict[str, int]

    def __getitem__(self, name: str) -> int:
        index = self.site_indices.get(name, len(self.counts))
        return int(self.counts[index]) if index < len(self.counts) else 0

    def __eq__(self, other: object) -> bool:
        return isinstance(other, SiteCounts) and np.array_equal(self.counts, other.counts)

    def total(self) -> int:
        return int(self.counts.sum())


@dataclass(frozen=True)
class DeviceIndex:
    directory: DeviceDirectory
    conditions: NDArray[np.uint16]
    """By number, as `kernel` encodes them."""
    site_sums: NDArray[np.int64]

    def __len__(self) -> int:
        return len(self.conditions)

    @property
    def counts(self) -> dict[str, SiteCounts]:
        """The devices by condition and site."""
        counts = {condition: self.site_sums[:, _COLUMNS[condition]] for condition in CONDITIONS}
        quarantined = self.site_sums[:, kernel.FIRST_MARK + kernel.UNREACHABLE_QUARANTINED]
        counts[Activity.UNREACHABLE] = counts[Activity.UNREACHABLE] - quarantined
        return {key: SiteCounts(item, self.directory.site_indices) for key, item in counts.items()}

    def find_numbers(self, site: str, condition: str, text: str) -> NDArray[np.intp]:
        """Return the numbers of the devices that match every argument that is not empty.

        Active devices without another condition come last. `text` is searched only in the IDs that
        the directory has read.
        """
        # 1 for a match, and 2 if it comes last.
        ranks = (_match_condition(condition) * (1 + _match_normal())).astype(np.uint8)
        ranks = ranks[self.conditions]
        if site:
            site_index = self.directory.site_indices.get(site, -1)
            ranks *= self.directory.device_sites[: len(self)] == site_index
        if fold_text(text):  # A lone diacritic folds to nothing.
            matches = self.directory.match_ids(text)[: len(self)]
            ranks = ranks[: len(matches)] * matches
        return np.concatenate([np.flatnonzero(ranks == 1), np.flatnonzero(ranks == 2)])


@functools.cache
def _match_condition(condition: str) -> NDArray[np.bool_]:
    """Return for each encoded condition whether it includes `condition`. "" matches any device."""
    codes, column = np.arange(2**16), _COLUMNS.get(condition)
    if column is None:
        is_match = codes > 0
    elif column < kernel.FIRST_ACTIVITY:
        is_match = codes % 2**kernel.ACTIVITY_SHIFT >> kernel.STATE_SHIFT == column
    elif column < kernel.FIRST_MARK:
        activities = codes % 2**kernel.MARK_SHIFT >> kernel.ACTIVITY_SHIFT
        is_match = activities == column - kernel.FIRST_ACTIVITY
        if condition == Activity.UNREACHABLE:
            is_match &= ~_match_condition(DeviceState.QUARANTINED)
    else:
        is_match = codes >> kernel.MARK_SHIFT + column - kernel.FIRST_MARK & 1 == 1
    return np.asarray(is_match & (codes > 0))


@functools.cache
def _match_normal() -> NDArray[np.bool_]:
    is_ready = np.any([_match_condition(activity) for activity in READY], axis=0)
    has_no_mark = np.arange(2**16) >> kernel.MARK_SHIFT == 0
    return np.asarray(_match_condition(DeviceState.ACTIVE) & is_ready & has_no_mark)
