"""Finds devices by site, condition and part of the ID, without another scan of their records."""

import unicodedata
from array import array
from collections import Counter
from collections.abc import Iterable
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.devices.totals.activity import READY, Activity, DeviceState
from sparsefed.protocol.faults import DeviceFault

WITH_FAULTS = "with_faults"
OVERRUN = "overrun"
USE_ABOVE_BUDGET = "use_above_budget"
ZERO_UPDATE = "zero_update"
_MARKS = (WITH_FAULTS, OVERRUN, USE_ABOVE_BUDGET, ZERO_UPDATE)
CONDITIONS = tuple(dict.fromkeys(map(str, (*DeviceState, *Activity, *_MARKS))))

_BITS = {condition: 1 << index for index, condition in enumerate(CONDITIONS)}
# A condition that has the name of both a state and an activity means the state.
_ACTIVITY_BITS = _BITS | dict.fromkeys(DeviceState, 0)
_NORMAL_BITS = sum(_BITS[condition] for condition in (DeviceState.ACTIVE, *READY))
# Unicode has no decomposition for these letters.
_BASE_LETTERS = str.maketrans(
    {"\N{LATIN SMALL LETTER DOTLESS I}": "i", "ø": "o", "ł": "l", "đ": "d", "ð": "d", "ħ": "h"}
    | {"æ": "ae", "œ": "oe", "þ": "th"}
)
_FAULT_MASK = ~int(DeviceFault.BUSY)
_SEPARATOR = b"\xff"  # UTF-8 never has this byte.


class DeviceIndex:
    """One scan's devices in the order of their numbers. Each takes 13 bytes and its ID."""

    def __init__(self) -> None:
        self._site_numbers: dict[str, int] = {}
        self._sites = array("I")
        self._conditions = array("Q")
        self._ids = bytearray()

    def __len__(self) -> int:
        return len(self._sites)

    def add_device(
        self, record: DeviceRecord, state: DeviceState, activity: Activity, marks: Iterable[str]
    ) -> None:
        """`marks` are the device's further `CONDITIONS`."""
        self._sites.append(
            self._site_numbers.setdefault(record.enrollment.site, len(self._site_numbers))
        )
        bits = _BITS[state] | _ACTIVITY_BITS[activity]
        for mark in marks:
            bits |= _BITS[mark]
        if state is DeviceState.QUARANTINED:
            bits &= ~_BITS[Activity.UNREACHABLE]
        if record.agent.faults & _FAULT_MASK and not record.enrollment.revoked:
            bits |= _BITS[WITH_FAULTS]
        self._conditions.append(bits)
        self._ids += _encode_text(record.enrollment.device_id) + _SEPARATOR

    def remove_device(self, number: int) -> None:
        self._conditions[number] = 0

    @cached_property
    def counts(self) -> dict[str, Counter[str]]:
        """The devices by condition and site."""
        return {condition: self._count_by_site(condition) for condition in CONDITIONS}

    def _count_by_site(self, condition: str) -> Counter[str]:
        counts = np.bincount(np.asarray(self._sites)[self._match_condition(condition)])
        return Counter(dict(zip(self._site_numbers, counts.tolist(), strict=False)))

    def find_numbers(self, site: str, condition: str, text: str) -> NDArray[np.intp]:
        """Return the numbers of the devices that match every argument that is not empty.

        Active devices without another condition come last.
        """
        mask = np.asarray(self._conditions) != 0
        if site:
            mask &= np.asarray(self._sites) == self._site_numbers.get(site, -1)
        if condition:
            mask &= self._match_condition(condition)
        if pattern := _encode_text(text):  # A lone diacritic folds to nothing.
            mask &= self._match_text(pattern)
        is_normal = np.asarray(self._conditions) | _NORMAL_BITS == _NORMAL_BITS
        return np.concatenate([np.flatnonzero(mask & ~is_normal), np.flatnonzero(mask & is_normal)])

    def _match_condition(self, condition: str) -> NDArray[np.bool_]:
        return np.asarray(np.asarray(self._conditions) & _BITS[condition], np.bool_)

    def _match_text(self, pattern: bytes) -> NDArray[np.bool_]:
        ids = np.frombuffer(self._ids, np.uint8)
        if len(pattern) >= len(ids):
            return np.zeros(len(self._sites), bool)
        starts = np.append(0, np.flatnonzero(ids[:-1] == _SEPARATOR[0]) + 1)
        is_match = ids == pattern[0]
        for offset in range(1, len(pattern)):
            is_match[:-offset] &= ids[offset:] == pattern[offset]
            if not is_match.any():
                break
        return np.logical_or.reduceat(is_match, starts)


def fold_text(text: str) -> str:
    """Return `text` without letter case and diacritics, so that "zurich" matches "Zürich"."""
    if text.isascii():
        return text.lower()
    letters = unicodedata.normalize("NFKD", text).casefold().translate(_BASE_LETTERS)
    return "".join(letter for letter in letters if not unicodedata.combining(letter))


def _encode_text(text: str) -> bytes:
    return fold_text(text).encode(errors="replace")
