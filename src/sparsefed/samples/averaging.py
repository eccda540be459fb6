"""Turns the counters of every source into rates, and averages samples into rows."""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from sparsefed.samples.row_log import Doubles
from sparsefed.telemetry import counters

MAXIMUM_GAP_INTERVAL_COUNT = 1.5
"""From this gap on, a counter's increase is missing."""

_WINDOW_SAMPLE_COUNT = 13  # The neighbors that tell a counter's wrap from its reset.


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
    is_discontinuous: NDArray[np.bool_]
    """The time since the previous sample is unknown, as after a reboot."""
    allows_wraps: bool = False
    """Otherwise every decrease of a counter is a reset."""
    is_wall_clock: bool = False
    """A step can then shorten a gap of `seconds`."""


class RowAverager:
    def __init__(self, is_counter: NDArray[np.bool_], state: AveragerState) -> None:
        self._is_counter = is_counter
        self._window = np.frombuffer(state.window, "<f8").reshape(-1, 1 + is_counter.sum())
        self._totals = np.frombuffer(state.totals, "<f8").reshape(-1, 2, len(is_counter))

    def get_state(self) -> AveragerState:
        return AveragerState(*(x.astype("<f8").tobytes() for x in (self._window, self._totals)))

    def compute_rates(self, batch: SampleBatch, interval: float) -> tuple[Doubles, Doubles]:
        """Return the values with each counter as its increase per second, and their weights.

        A rate's weight is its duration, and a gauge's is 1.
        """
        values, weights = batch.values.copy(), np.ones_like(batch.values)
        if self._is_counter.any():
            bounds = sorted({0, *np.flatnonzero(batch.is_discontinuous).tolist(), len(values)})
            for run in (slice(*pair) for pair in pairwise(bounds)):
                window = self._window[:0] if batch.is_discontinuous[run.start] else self._window
                samples = np.column_stack([batch.seconds[run], values[run, self._is_counter]])
                samples = np.concatenate([window, samples])
                increases, seconds = _compute_increases(samples, interval, batch)
                values[run, self._is_counter] = (increases / seconds)[len(window) :]
                weights[run, self._is_counter] = seconds[len(window) :]
                self._window = samples[-_WINDOW_SAMPLE_COUNT:].copy()
        return values, weights

    def scale_weights(self, factor: float) -> None:
        """Multiply the weights of the newest row's samples by `factor`."""
        self._totals = self._totals * factor

    def add_samples(
        self, values: Doubles, weights: Doubles, starts_row: NDArray[np.bool_]
    ) -> Doubles:
        """Return the means of the previous newest row, and then of each row that starts here."""
        rows, is_known = starts_row.cumsum(), ~np.isnan(values)
        totals = np.zeros((rows[-1] + 1, 2, values.shape[1]))
        totals[: len(self._totals)] = self._totals
        np.add.at(totals[:, 0], rows, np.where(is_known, values * weights, 0))
        np.add.at(totals[:, 1], rows, np.where(is_known, weights, 0))
        self._totals = totals[-1:].copy()
        return totals[:, 0] / np.where(totals[:, 1], totals[:, 1], np.nan)


def _compute_increases(
    samples: Doubles, interval: float, batch: SampleBatch
) -> tuple[Doubles, Doubles]:
    """Return each counter's increase since its previous sample or NaN, and the seconds between."""
    increases, seconds = np.full((2, len(samples), samples.shape[1] - 1), np.nan)
    is_restart = np.full(len(samples), not batch.allows_wraps)
    for column in samples.T[1:] if batch.allows_wraps else ():
        is_restart |= counters.find_resets(samples[:, 0], column)
    for index, column in enumerate(samples.T[1:]):
        rows = np.flatnonzero(~np.isnan(column))
        times = samples[rows, 0]
        steps, gaps = (
            counters.compute_increases(times, column[rows], is_restart[rows]),
            np.diff(times),
        )
        if batch.is_wall_clock:
            steps[counters.find_shortened_gaps(times, interval)] = np.nan
        steps[gaps >= MAXIMUM_GAP_INTERVAL_COUNT * interval] = np.nan
        increases[rows[1:], index], seconds[rows[1:], index] = steps, gaps
    return increases, seconds
