"""The surge flag: a threshold on the classifier's logit that holds a false alarm rate.

Without the fleet's threshold, a device uses its own: a quantile of its earlier logits without an
onset. Traffic changes faster than that distribution, so the quantile also follows the excess of
false alarms over their budget. The excess is recomputed from past rows, so it survives a restart.
"""

import math
from dataclasses import dataclass

import numpy as np

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.series import Series
from sparsefed.forecasting.surge.classifier import SurgeClassifier
from sparsefed.forecasting.surge.examples import EXAMPLE_ROW_COUNT, Examples
from sparsefed.forecasting.surge.onsets import Mask
from sparsefed.forecasting.surge.shared_network import PRIOR_LOGIT, SurgeNetwork, apply_sigmoid

DEFAULT_FALSE_ALARMS_PER_DAY = 2.0
MAXIMUM_FALSE_ALARMS_PER_DAY = 100.0
FEEDBACK_GAIN = 0.35
"""The fall of the logarithm of the flagged share, for an excess of one day's budget."""
EXCESS_HALF_LIFE_DAYS = 5.0

_REPLAY_ROW_COUNT = 2016
_SORT_INTERVAL_ROW_COUNT = 24
_SORTS_PER_HISTORY = 48
_NEIGHBOR_OFFSETS = np.array([[-1], [0]])
_FEEDBACK_LIMIT = math.log(3)
"""A burst of false alarms must not silence the next days, nor a quiet period flood them. A factor
of 2 no longer holds the rate on real traffic. See journal/surge-flag.md."""
_SHORT_HISTORY_DAYS, _SHORT_HISTORY_FACTOR = 2.0, 1.8
"""A short history lacks part of the daily cycle: new rows exceed its tail by up to this factor."""
_TAIL_SCALE = 0.6
"""The rise of the threshold that divides the false alarms by about e."""
_MINIMUM_LOGIT = -7.0
_MINIMUM_LOGIT_WITHOUT_ONSETS = -1.0
_EXCEPTIONAL_LIFT = 30.0
"""Above this multiple of its onset rate, a device keeps its own flag. The ridge penalty holds the
probability of an irregular job below a busy fleet's threshold. See journal/fleet-threshold.md."""


@dataclass(frozen=True)
class Surges:
    """Arrays over origin rows."""

    probabilities: Floats
    flags: Mask
    """With the device's own threshold."""
    onset_rate: Floats | float = 0.0
    """The share of the device's past rows with an onset."""
    is_prior: bool = False
    """If True, no classifier has scored the rows."""
    is_expected: Mask | bool = False
    """The rows with a due job, which keep their flag under any fleet threshold."""

    @classmethod
    def from_prior(cls, row_count: int) -> "Surges":
        """Return the result of a device that has no classifier."""
        logits = np.full(row_count, PRIOR_LOGIT, np.float32)
        return cls(apply_sigmoid(logits), np.zeros(row_count, np.bool_), is_prior=True)

    def add_onsets(self, is_expected: Mask, probability: float) -> "Surges":
        """Return a copy with a flag, and at least `probability`, where `is_expected` is set."""
        probabilities = np.maximum(self.probabilities, np.float32(probability) * is_expected)
        return Surges(probabilities, self.flags | is_expected, self.onset_rate, False, is_expected)

    def compute_scores(self) -> Floats:
        """Return what the fleet's threshold applies to: 1 is always a flag, and 0 never."""
        is_exceptional = self.flags & (self.probabilities > _EXCEPTIONAL_LIFT * self.onset_rate)
        is_exceptional |= self.is_expected
        return np.where(is_exceptional, np.float32(1), self.probabilities * (self.onset_rate > 0))

    def select_flags(self, fleet_threshold: float | None) -> Mask:
        return self.flags if fleet_threshold is None else self.compute_scores() > fleet_threshold


class SurgeFlagger:
    """Flags origins from `first_row` on. A result depends on no later row and no other origin.

    It keeps its results, so a change of a row needs `forget_rows`.
    """

    def __init__(self, classifier: SurgeClassifier, daily_budget: float, first_row: int) -> None:
        self.classifier, self.first_row, self._daily_budget = classifier, first_row, daily_budget
        replay_row = max(first_row - _REPLAY_ROW_COUNT, first_row // 2)
        self._offset = max(replay_row - EXAMPLE_ROW_COUNT, 0)  # The row of the index 0.
        self._start = replay_row - self._offset
        # Until the next sort, every row of a new level is flagged. Short histories often meet one.
        self._sort_interval = min(self._start // _SORTS_PER_HISTORY + 1, _SORT_INTERVAL_ROW_COUNT)
        self._logits, self._flags = np.empty(0, np.float32), np.zeros(self._start, np.bool_)
        self._log_factors = {self._start: 0.0}
        """The feedback before each index at which the past logits are sorted."""

    @property
    def first_input_row(self) -> int:
        """The first row whose inputs `flag_rows` reads."""
        return self._offset + len(self._logits)

    def forget_rows(self, start: int) -> None:
        """Drop the results that depend on the row `start`, which must be after `first_row`."""
        self._logits = self._logits[: start - self._offset]
        self._flags = self._flags[: start - self._offset]

    def flag_rows(self, network: SurgeNetwork | None, examples: Examples, rows: Rows) -> Surges:
        new_rows = np.arange(self.first_input_row, rows.max() + 1)
        logits = self.classifier.compute_logits(network, examples, new_rows)
        self._logits = np.append(self._logits, logits)
        is_quiet = np.zeros_like(examples.is_onset)
        is_quiet[examples.labelled_rows] = ~examples.is_onset[examples.labelled_rows]
        self._extend_flags(is_quiet[self._offset :], examples.series)
        indices = rows - self._offset
        probabilities = apply_sigmoid(self._logits[indices])
        return Surges(probabilities, self._flags[indices], self.classifier.onset_rate)

    def _extend_flags(self, is_quiet: Mask, series: Series) -> None:
        """Compute the flags from the last sort of the past logits on."""
        horizon, row_budget = series.horizon_steps, self._daily_budget / series.rows_per_day
        # One alarm says little about a small budget.
        gain = FEEDBACK_GAIN / (self._daily_budget + 0.5)
        decay = 0.5 ** (1 / (EXCESS_HALF_LIFE_DAYS * series.rows_per_day))
        start = max(len(self._flags) - 1, self._start)
        start -= (start - self._start) % self._sort_interval
        logits, log_factor = self._logits, self._log_factors[start]
        tail_shares = _estimate_tail_shares(logits, is_quiet, start, self._sort_interval, series)
        minimum_logit = (
            _MINIMUM_LOGIT if self.classifier.onset_rate else _MINIMUM_LOGIT_WITHOUT_ONSETS
        )
        tail_shares[logits[start:] < minimum_logit] = np.inf
        # From `horizon` rows before `start` on. Lists are several times faster in this loop.
        padding, known_row = [False] * max(horizon - start, 0), max(start - horizon, 0)
        flags = padding + self._flags[known_row:start].tolist()
        is_counted = padding + is_quiet[known_row : len(logits)].tolist()  # A gap earns no budget.
        for index, tail_share in enumerate(tail_shares.tolist()):
            if index % self._sort_interval == 0:
                self._log_factors[start + index] = log_factor
            excess = flags[index] - row_budget if is_counted[index] else 0.0
            log_factor = decay * log_factor - gain * excess
            if abs(log_factor) > _FEEDBACK_LIMIT:
                log_factor = math.copysign(_FEEDBACK_LIMIT, log_factor)
            flags.append(tail_share < row_budget * math.exp(log_factor))
        self._flags = np.append(self._flags[:start], np.array(flags[horizon:], np.bool_))


def flag_surges(
    classifier: SurgeClassifier,
    network: SurgeNetwork | None,
    examples: Examples,
    origin_rows: Rows,
    false_alarms_per_day: float,
    first_row: int | None = None,
) -> Surges:
    """Return the result of a new `SurgeFlagger`, by default from the first of `origin_rows` on."""
    first_row = int(origin_rows.min()) if first_row is None else first_row
    flagger = SurgeFlagger(classifier, false_alarms_per_day, first_row)
    return flagger.flag_rows(network, examples, origin_rows)


def _estimate_tail_shares(
    logits: Floats, is_quiet: Mask, start: int, interval: int, series: Series
) -> Floats:
    """Return the share of the known quiet rows that exceed each logit from the index `start`."""
    quiet_indices, values = np.flatnonzero(is_quiet[: len(logits)]), logits[start:]
    quiet_logits, offsets = logits[quiet_indices], np.arange(0, len(values), interval)
    stops = offsets + start - series.horizon_steps + 1
    bounds = quiet_indices.searchsorted([stops - EXAMPLE_ROW_COUNT, stops])
    # For each value: the number of past logits up to it, and the nearest one on each side.
    lower_counts, neighbors = np.zeros(len(values), np.intp), np.zeros((2, len(values)))
    for offset, first, stop in zip(offsets.tolist(), *bounds.tolist(), strict=True):
        if first < stop:
            past, block = np.sort(quiet_logits[first:stop]), slice(offset, offset + interval)
            lower_counts[block] = indices = past.searchsorted(values[block], "right")
            neighbors[:, block] = past.take(indices + _NEIGHBOR_OFFSETS, mode="clip")
    counts = (bounds[1] - bounds[0]).repeat(interval)[: len(values)]
    lower, upper = neighbors
    fractions = np.divide(values - lower, upper - lower, np.zeros_like(lower), where=upper > lower)
    ranks = counts + 1 - np.maximum(lower_counts, 1) - fractions
    # A budget below one of the past rows needs the tail beyond their maximum.
    ranks *= np.exp(np.minimum(upper - values, 0) / _TAIL_SCALE)
    day_counts = counts / series.rows_per_day
    ranks *= np.interp(day_counts, [0, _SHORT_HISTORY_DAYS], [_SHORT_HISTORY_FACTOR, 1])
    return np.where(counts > 0, ranks / (counts + 1), np.inf).astype(np.float32)
