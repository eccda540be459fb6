"""Scores a candidate and the assigned version on the same rows, for a rollout's evidence."""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

from sparsefed.device.local_model import LocalModel
from sparsefed.protocol.messages import MAXIMUM_ERROR_PERCENT
from sparsefed.protocol.serving import (
    MAXIMUM_ERROR_LEVEL,
    MINIMUM_COMPARED_ROW_COUNT,
    USUAL_ERROR_LEVEL,
    Comparison,
    ServingAssignment,
)
from sparsefed.units import SECONDS_PER_DAY

WeightsLoader = Callable[[], NDArray[np.float32]]
"""Returns a new array. The smallest tier has room for only one at a time."""


class PairedSums(NamedTuple):
    """The counts are those of `Comparison`."""

    row_count: int = 0
    squared_error: float = 0.0
    candidate_squared_error: float = 0.0
    added_congested_rows: int = 0
    removed_congested_rows: int = 0
    added_false_alarms: int = 0
    removed_false_alarms: int = 0
    usual_squared_error: float = 0.0
    """That of persistence on as many rows of an average day, or 0 if it is unknown."""


class Scorer(Protocol):
    def score_pair(
        self, load_weights: WeightsLoader, load_candidate: WeightsLoader, shell_count: int
    ) -> PairedSums:
        """Return the sums over the rows that have arrived since this object was created."""

    def score_previous_day(
        self, load_weights: WeightsLoader, load_candidate: WeightsLoader, shell_count: int
    ) -> PairedSums:
        """Return the sums over rows from all hours of the day before `score_pair`'s rows."""


class TrainerScorer:
    """Scores with the trainer's optional `measure_squared_errors`."""

    def __init__(
        self,
        measure_squared_errors: Callable[[NDArray[np.float32], int, float], ArrayLike],
        start_time: float,
    ) -> None:
        self._measure_squared_errors, self._start_time = measure_squared_errors, start_time

    def score_pair(
        self, load_weights: WeightsLoader, load_candidate: WeightsLoader, shell_count: int
    ) -> PairedSums:
        return self._score_rows(self._start_time, shell_count, load_weights, load_candidate)

    def score_previous_day(
        self, load_weights: WeightsLoader, load_candidate: WeightsLoader, shell_count: int
    ) -> PairedSums:
        """The method has no end time, so these sums include the new rows."""
        start_time = self._start_time - SECONDS_PER_DAY
        return self._score_rows(start_time, shell_count, load_weights, load_candidate)

    def _score_rows(
        self, start_time: float, shell_count: int, *loaders: WeightsLoader
    ) -> PairedSums:
        errors, candidate_errors = (
            np.array(self._measure_squared_errors(load(), shell_count, start_time), float)
            for load in loaders
        )
        if errors.ndim != 1 or candidate_errors.ndim != 1:
            raise ValueError(
                "measure_squared_errors must return one value for each row, not the shape "
                f"{errors.shape}"
            )
        row_count = min(len(errors), len(candidate_errors))  # A row can arrive between the calls.
        errors, candidate_errors = errors[:row_count], candidate_errors[:row_count]
        # Where both are NaN, the outcome is missing. Where one is, those weights have diverged.
        is_known = ~(np.isnan(errors) & np.isnan(candidate_errors))
        return PairedSums(
            int(is_known.sum()),
            float(errors[is_known].sum()),
            float(candidate_errors[is_known].sum()),
        )


class CandidateComparison:
    """Uses one scorer for each pair of versions. A reboot starts it again.

    That scorer dates from the reply before the assignment. No update of this device has used the
    rows since then, so a candidate can be scored in the contact that delivers it.
    """

    def __init__(self, head: LocalModel, create_scorer: Callable[[], Scorer | None]) -> None:
        self._head, self._create_scorer = head, create_scorer
        self._versions: tuple[int, int] | None = None
        self._scorer: Scorer | None = None
        self._next_scorer: Scorer | None = None
        self._day_sums: PairedSums | None = None
        self._has_failed = self._has_scored = False

    def follow_assignment(self, assignment: ServingAssignment | None) -> None:
        versions = None
        if assignment and assignment.scores_candidate and assignment.candidate_version is not None:
            versions = assignment.version, assignment.candidate_version
        if versions != self._versions:
            self._scorer = (self._next_scorer or self._create_scorer()) if versions else None
            self._versions, self._next_scorer, self._day_sums = versions, None, None
            self._has_scored = False

    def receive_assignment(self, assignment: ServingAssignment | None) -> None:
        """Follow the assignment of a reply, after which the device may train on all of its rows."""
        self.follow_assignment(assignment)
        self._next_scorer = self._create_scorer() if assignment else None

    @property
    def is_unscored(self) -> bool:
        """Whether the assignment asks for a comparison that has not been attempted."""
        return self._scorer is not None and not self._has_scored

    def compare_versions(self) -> Comparison | None:
        """Return None until both versions are held, and have been scored on enough rows."""
        # An error of the scorer ends the contact. The next one must be able to get an abort.
        has_failed, self._has_failed = self._has_failed, False
        if has_failed or not (self._versions and self._scorer and self._head.is_usable):
            return None
        head, (version, candidate_version) = self._head, self._versions
        shell_count = min(head.count_shells(version), head.shell_count)
        if not 0 < shell_count <= head.count_shells(candidate_version):
            return None
        load_weights, load_candidate = (
            partial(head.get_weights, each, shell_count) for each in self._versions
        )
        self._has_failed = self._has_scored = True
        sums = self._scorer.score_pair(load_weights, load_candidate, shell_count)
        if self._day_sums is None and sums.row_count >= MINIMUM_COMPARED_ROW_COUNT:
            self._day_sums = self._scorer.score_previous_day(
                load_weights, load_candidate, shell_count
            )
        self._has_failed = False
        return create_comparison(version, candidate_version, sums, self._day_sums or PairedSums())


def create_comparison(
    version: int, candidate_version: int, sums: PairedSums, day_sums: PairedSums
) -> Comparison | None:
    """Return None if `sums`, which are those of the new rows, give no error ratio."""
    if (percent := _compute_error_percent(sums)) is None:
        return None
    return Comparison(
        version,
        candidate_version,
        sums.row_count + day_sums.row_count,
        percent,
        sums.added_congested_rows + day_sums.added_congested_rows,
        sums.removed_congested_rows + day_sums.removed_congested_rows,
        sums.added_false_alarms + day_sums.added_false_alarms,
        sums.removed_false_alarms + day_sums.removed_false_alarms,
        _compute_error_level(sums),
        _compute_error_percent(day_sums),
        _compute_error_level(day_sums),
    )


def _compute_error_level(sums: PairedSums) -> int:
    """Return `Comparison.error_level`."""
    squared_error = (sums.squared_error + sums.candidate_squared_error) / 2
    if not (0 < squared_error < math.inf and sums.usual_squared_error > 0):
        return USUAL_ERROR_LEVEL
    level = USUAL_ERROR_LEVEL + round(math.log2(squared_error / sums.usual_squared_error))
    return min(max(level, 0), MAXIMUM_ERROR_LEVEL)


def _compute_error_percent(sums: PairedSums) -> int | None:
    squared_error, candidate_squared_error = sums.squared_error, sums.candidate_squared_error
    if sums.row_count < MINIMUM_COMPARED_ROW_COUNT:
        return None
    if not math.isfinite(candidate_squared_error):
        return MAXIMUM_ERROR_PERCENT if math.isfinite(squared_error) else None
    if not math.isfinite(squared_error):
        return 0
    if squared_error <= 0 or candidate_squared_error < 0:
        return None
    ratio = math.sqrt(candidate_squared_error / squared_error)
    return round(min(100 * ratio, MAXIMUM_ERROR_PERCENT))
