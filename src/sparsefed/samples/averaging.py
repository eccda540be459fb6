"""Averages samples into rows: a gauge by its samples, and a counter's rate by their durations."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from sparsefed.samples.row_log import Doubles

_WINDOW_SAMPLE_COUNT = 13  # The neighbors that tell a counter's wrap from its reset.
_MAXIMUM_GAP_INTERVAL_COUNT = 1.5

CounterSubtraction = Callable[[Doubles, Doubles, Doubles], Doubles]
"""Takes the times and values of one counter, and all counters there. Returns its increases."""


@dataclass(frozen=True, slots=True)
class AveragerState:
    window: bytes = b""
    """The time and the counters of the newest samples since the last discontinuity."""
    totals: bytes = b""
    """The sums and the weights of the newest row."""


@dataclass(frozen=True)
class SampleBatch:
    """Consecutive samples, as arrays."""

    seconds: Doubles
    """On a clock that increases between discontinuities."""
    values: Doubles
    starts_row: NDArray[np.bool_]
    is_discontinuous: NDArray[np.bool_]
    """The time since the previous sample is unknown, as after a reboot."""


class RowAverager:
    def __init__(self, is_counter: NDArray[np.bool_], state: AveragerState) -> None:
        self.newest_target = np.nan
        """That of the last batch's newest sample with one, in the unit of the means."""
        self._is_counter = is_counter
        self._window = np.frombuffer(state.window, "<f8").reshape(-1, 1 + is_counter.sum())
        self._totals = np.frombuffer(state.totals, "<f8").reshape(-1, 2, len(is_counter))

    def get_state(self) -> AveragerState:
        return AveragerState(*(x.astype("<f8").tobytes() for x in (self._window, self._totals)))

    def add_samples(
        self, batch: SampleBatch, interval: float, subtract_counters: CounterSubtraction
    ) -> Doubles:
        """Return the means of the previous newest row, and then of each row that `batch` starts."""
        sums, weights = batch.values.copy(), np.ones_like(batch.values)
        if self._is_counter.any():
            bounds = sorted({0, *np.flatnonzero(batch.is_discontinuous).tolist(), len(sums)})
            for run in (slice(*pair) for pair in pairwise(bounds)):
                window = self._window[:0] if batch.is_discontinuous[run.start] else self._window
                samples = np.column_stack([batch.seconds[run], sums[run, self._is_counter]])
                samples = np.concatenate([window, samples])
                increases, seconds = _compute_increases(samples, interval, subtract_counters)
                sums[run, self._is_counter] = increases[len(window) :]
                weights[run, self._is_counter] = seconds[len(window) :]
                self._window = samples[-_WINDOW_SAMPLE_COUNT:].copy()
        rows, is_known = batch.starts_row.cumsum(), ~np.isnan(sums)
        known_rows = np.flatnonzero(is_known[:, 0] & (weights[:, 0] > 0))[-1:]
        [self.newest_target] = (sums[known_rows, 0] / weights[known_rows, 0]).tolist() or [np.nan]
        totals = np.zeros((rows[-1] + 1, 2, sums.shape[1]))
        totals[: len(self._totals)] = self._totals
        for index, terms in enumerate((sums, weights)):
            np.add.at(totals[:, index], rows, np.where(is_known, terms, 0))
        self._totals = totals[-1:].copy()
        return totals[:, 0] / np.where(totals[:, 1], totals[:, 1], np.nan)


def _compute_increases(
    samples: Doubles, interval: float, subtract_counters: CounterSubtraction
) -> tuple[Doubles, Doubles]:
    """Return each counter's increase since its previous sample or NaN, and the seconds between."""
    increases, seconds = np.full((2, len(samples), samples.shape[1] - 1), np.nan)
    for index, column in enumerate(samples.T[1:]):
        rows = np.flatnonzero(~np.isnan(column))
        steps = subtract_counters(samples[rows, 0], column[rows], samples[rows, 1:])
        gaps = np.diff(samples[rows, 0])
        steps[gaps >= _MAXIMUM_GAP_INTERVAL_COUNT * interval] = np.nan
        increases[rows[1:], index], seconds[rows[1:], index] = steps, gaps
    return increases, seconds
