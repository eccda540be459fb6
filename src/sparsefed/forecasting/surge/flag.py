"""The surge flag: a threshold on the classifier's logit that holds a false alarm rate.

A row's threshold is a quantile of the earlier logits without an onset. Traffic changes faster than
that quantile, so the threshold also follows the excess of false alarms over their budget. The
excess is recomputed from past rows, and therefore survives a restart.
"""

import math
from dataclasses import dataclass

import numpy as np

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.surge.classifier import SurgeClassifier
from sparsefed.forecasting.surge.examples import EXAMPLE_ROW_COUNT, Examples
from sparsefed.forecasting.surge.onsets import Mask
from sparsefed.forecasting.surge.shared_network import PRIOR_LOGIT, SurgeNetwork, apply_sigmoid

DEFAULT_FALSE_ALARMS_PER_DAY = 2.0
MAXIMUM_FALSE_ALARMS_PER_DAY = 100.0
FEEDBACK_GAIN = 0.25
"""The threshold's rise, in logits, for an excess of one day's budget."""
MAXIMUM_CREDIT_DAYS = 4.0

_REPLAY_ROW_COUNT = 2016
_QUANTILE_INTERVAL_ROW_COUNT = 24
_TAIL_SCALE = 0.6
"""The rise of the threshold that divides the false alarms by about e."""
_MINIMUM_LOGIT = -6.0
_MINIMUM_LOGIT_WITHOUT_ONSETS = -1.0


@dataclass(frozen=True)
class Surges:
    """Arrays over origin rows."""

    probabilities: Floats
    flags: Mask

    @classmethod
    def from_prior(cls, row_count: int) -> "Surges":
        """Return the result of a device that has no classifier."""
        logits = np.full(row_count, PRIOR_LOGIT, np.float32)
        return cls(apply_sigmoid(logits), np.zeros(row_count, np.bool_))


def flag_surges(
    classifier: SurgeClassifier,
    network: SurgeNetwork | None,
    examples: Examples,
    origin_rows: Rows,
    false_alarms_per_day: float,
) -> Surges:
    """Return the result at each of `origin_rows`, which depends on no later row."""
    first_row = int(origin_rows.min())
    start = max(first_row - _REPLAY_ROW_COUNT, first_row // 2)
    rows = np.arange(max(start - EXAMPLE_ROW_COUNT, 0), origin_rows.max() + 1)
    logits = classifier.compute_logits(network, examples, rows)
    is_quiet = np.zeros_like(examples.is_onset)
    is_quiet[examples.labelled_rows] = ~examples.is_onset[examples.labelled_rows]
    flags = _replay_flags(
        logits,
        is_quiet[rows],
        start - int(rows[0]),
        examples,
        false_alarms_per_day * classifier.alarm_share,
        _MINIMUM_LOGIT if classifier.has_onsets else _MINIMUM_LOGIT_WITHOUT_ONSETS,
    )
    indices = origin_rows - rows[0]
    return Surges(apply_sigmoid(logits[indices]), flags[indices])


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
    minimum_excess = -MAXIMUM_CREDIT_DAYS * daily_budget
    flags, excess, quantile = np.zeros(len(logits), np.bool_), 0.0, 0.0
    for index, logit in enumerate(logits[start:].tolist(), start):
        known_count = max(index - horizon + 1, 0)
        if known_count and is_quiet[known_count - 1]:
            excess = max(excess + bool(flags[known_count - 1]) - row_budget, minimum_excess)
        if (index - start) % _QUANTILE_INTERVAL_ROW_COUNT == 0:
            known = slice(max(known_count - EXAMPLE_ROW_COUNT, 0), known_count)
            quantile = _estimate_upper_quantile(logits[known][is_quiet[known]], row_budget)
        flags[index] = logit > max(quantile + gain * excess, minimum_logit)
    return flags


def _estimate_upper_quantile(logits: Floats, tail_share: float) -> float:
    """Return the value that `tail_share` of new logits exceed, also beyond the largest one."""
    if len(logits) == 0:
        return 0.0
    expected_rank = max(tail_share * (len(logits) + 1), 1e-9)
    rank = min(math.ceil(expected_rank), len(logits))
    return float(np.partition(logits, -rank)[-rank]) + _TAIL_SCALE * math.log(rank / expected_rank)
