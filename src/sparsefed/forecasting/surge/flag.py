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


def flag_surges(
    classifier: SurgeClassifier,
    network: SurgeNetwork | None,
    examples: Examples,
    origin_rows: Rows,
    false_alarms_per_day: float,
    first_row: int | None = None,
) -> Surges:
    """Return the result at each of `origin_rows`, which depends on no later row.

    With the same `first_row`, which no origin precedes, it does not depend on the other origins.
    """
    first_row = int(origin_rows.min()) if first_row is None else first_row
    start = max(first_row - _REPLAY_ROW_COUNT, first_row // 2)
    rows = np.arange(max(start - EXAMPLE_ROW_COUNT, 0), origin_rows.max() + 1)
    logits = classifier.compute_logits(network, examples, rows)
    is_quiet = np.zeros_like(examples.is_onset)
    is_quiet[examples.labelled_rows] = ~examples.is_onset[examples.labelled_rows]
    minimum_logit = _MINIMUM_LOGIT if classifier.onset_rate else _MINIMUM_LOGIT_WITHOUT_ONSETS
    flags = _replay_flags(
        logits, is_quiet[rows], start - int(rows[0]), examples, false_alarms_per_day, minimum_logit
    )
    indices = origin_rows - rows[0]
    return Surges(apply_sigmoid(logits[indices]), flags[indices], classifier.onset_rate)


def _replay_flags(
    logits: Floats,
    is_quiet: Mask,
    start: int,
    examples: Examples,
    daily_budget: float,
    minimum_logit: float,
) -> Mask:
    """Return the flags of consecutive rows. Those before the index `start` are not set."""
    horizon, row_budget = examples.series.horizon_steps, daily_budget / examples.series.rows_per_day
    gain = FEEDBACK_GAIN / (daily_budget + 0.5)  # One alarm says little about a small budget.
    decay = 0.5 ** (1 / (EXCESS_HALF_LIFE_DAYS * examples.series.rows_per_day))
    tail_shares = _estimate_tail_shares(logits, is_quiet, start, examples.series)
    tail_shares[logits[start:] < minimum_logit] = np.inf
    flags, log_factor = np.zeros(len(logits), np.bool_), 0.0
    for index, tail_share in enumerate(tail_shares.tolist(), start):
        is_counted = index >= horizon and is_quiet[index - horizon]  # A gap earns no budget.
        excess = bool(flags[index - horizon]) - row_budget if is_counted else 0.0
        log_factor = min(max(decay * log_factor - gain * excess, -_FEEDBACK_LIMIT), _FEEDBACK_LIMIT)
        flags[index] = tail_share < row_budget * math.exp(log_factor)
    return flags


def _estimate_tail_shares(logits: Floats, is_quiet: Mask, start: int, series: Series) -> Floats:
    """Return the share of the known quiet rows that exceed each logit from the index `start`."""
    shares = np.full(len(logits), np.inf, np.float32)
    # Until the next sort, every row of a new level is flagged. Short histories often meet one.
    interval = min(start // _SORTS_PER_HISTORY + 1, _SORT_INTERVAL_ROW_COUNT)
    for index in range(start, len(logits), interval):
        known_count = max(index - series.horizon_steps + 1, 0)
        known = slice(max(known_count - EXAMPLE_ROW_COUNT, 0), known_count)
        past = np.sort(logits[known][is_quiet[known]])
        if len(past):
            block = slice(index, index + interval)
            ranks = np.interp(logits[block], past, np.arange(len(past), 0, -1))
            # A budget below one of the past rows needs the tail beyond their maximum.
            ranks *= np.exp(np.minimum(past[-1] - logits[block], 0) / _TAIL_SCALE)
            day_count = len(past) / series.rows_per_day
            ranks *= np.interp(day_count, [0, _SHORT_HISTORY_DAYS], [_SHORT_HISTORY_FACTOR, 1])
            shares[block] = ranks / (len(past) + 1)
    return shares[start:]
