"""The forecasts that a guard mixes, and the rows on which it compares them."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows, Scaling
from sparsefed.forecasting.guard import (
    LOCAL_CANDIDATE_COUNT,
    SHORT_TERM_RANGE_ROW_COUNT,
    ErrorStatistics,
    Guard,
    fit_branch_trusts,
    fit_cold_start_guard,
    fit_guards,
)
from sparsefed.forecasting.network import Batch, Network
from sparsefed.forecasting.quantiles.branch import BranchInputs
from sparsefed.forecasting.quantiles.statistics import TargetScales
from sparsefed.forecasting.series import Series, select_holdout
from sparsefed.forecasting.training import BATCH_SIZE, gather_batch

GUARD_ROW_COUNT = 384
BRANCH_SAMPLE_COUNT = 256
OUTPUT_LIMIT = 20.0
"""In scales. A diverged model must not give the firmware an arbitrary value."""


@dataclass(frozen=True)
class CandidateInputs:
    """What the candidates need of a series for some origin rows, which are the last axis."""

    scaling: Scaling
    local_candidates: Floats
    """The standardized forecasts of persistence and the regression."""
    network_terms: Floats
    """The base, the scale and the floor of the model's forecast. Without a model, the floor."""
    windows: Floats  # [channel, position, row]
    context: Floats

    @classmethod
    def from_series(cls, series: Series, rows: Rows, has_model: bool = True) -> "CandidateInputs":
        floors, inputs = series.floors[rows], series.cold_start or series
        local = np.maximum([series.latest_values[rows], series.linear_forecasts[rows]], floors)
        if not has_model:
            return cls(series.scaling, local, floors[None], local[:0], local[:0])
        batch, indices = gather_batch(inputs, rows), rows - inputs.input_offset
        terms = np.array([inputs.bases[indices], inputs.scales[indices], floors])
        windows = batch.windows.reshape(len(batch.windows), -1, len(rows))
        return cls(series.scaling, local, terms, windows, batch.context)

    @property
    def row_count(self) -> int:
        return len(self.local_candidates[0])

    @property
    def has_model(self) -> bool:
        return len(self.windows) > 0

    def select_rows(self, indices: slice | Rows) -> "CandidateInputs":
        arrays = self.local_candidates, self.network_terms, self.windows, self.context
        return CandidateInputs(self.scaling, *(array[..., indices] for array in arrays))

    def compute_candidates(self, network: Network | None, batch_size: int = BATCH_SIZE) -> Floats:
        """Return the standardized forecasts of persistence, the regression and each width."""
        if network is None:
            return self.local_candidates
        batches = (
            Batch(self.windows[..., part].reshape(len(self.windows), -1), self.context[:, part])
            for part in list_batches(self.row_count, batch_size)
        )
        outputs = np.hstack([network.compute_outputs(batch) for batch in batches])
        outputs = np.nan_to_num(outputs, nan=OUTPUT_LIMIT).clip(-OUTPUT_LIMIT, OUTPUT_LIMIT)
        bases, scales, floors = self.network_terms
        widths = bases + scales * outputs
        # The floor would hide from the guard how far a diverged model is off.
        widths = np.where(outputs > -OUTPUT_LIMIT, np.maximum(widths, floors), widths)
        return np.vstack([self.local_candidates, widths])

    def compute_branch_means(
        self, branch: BranchInputs, network: Network | None, correction_shares: Floats | float = 1.0
    ) -> Floats:
        """Return the standardized forecasts of `branch`, which has the same rows."""
        logs = branch.compute_means(network.correction if network else None, correction_shares)
        means = (logs - self.scaling.means[0]) / self.scaling.deviations[0]
        return np.asarray(np.maximum(means, self.network_terms[-1]), np.float32)


class SampleForecasts(NamedTuple):
    """The standardized forecasts from the ascending origin `rows`, which are the last axis."""

    rows: Rows
    candidates: Floats
    branch_means: Floats
    """Without and with the correction, for as many of the newest rows as a guard has needed."""


@dataclass(frozen=True)
class GuardInputs:
    """The samples of several guards, each of which knows the outcomes up to another row."""

    rows: Rows
    targets: Floats
    ages: NDArray[np.float32]
    """`[guard, sample]`, in rows. It is infinite for a sample that a guard omits."""
    branch_ages: NDArray[np.float32]
    """The same for the newest samples, on which guards judge the quantile branch."""
    history: ErrorStatistics
    cold_start_holdouts: NDArray[np.bool_] | None
    known: SampleForecasts | None
    """Of an earlier guard, with the same weights."""
    candidates: CandidateInputs
    """Of the samples after those of `known`."""
    branch: BranchInputs | None
    """Of the newest of those."""

    def fit_guards(self, candidates: Floats, network: Network | None = None) -> list[Guard]:
        """`candidates` is the result of `self.candidates.compute_candidates(network)`."""
        return self.fit_to_forecasts(self.collect_forecasts(candidates, network))

    def collect_forecasts(self, candidates: Floats, network: Network | None) -> SampleForecasts:
        """Return the forecasts of all samples. The arguments are those of `fit_guards`."""
        means = np.empty((2, 0), np.float32)
        if branch := self.branch:
            samples = self.candidates.select_rows(np.s_[-branch.pretrained_outputs.shape[1] :])
            means = np.array([samples.compute_branch_means(branch, x) for x in (None, network)])
        if known := self.known:
            indices = known.rows.searchsorted(self.rows[: len(self.rows) - candidates.shape[1]])
            count = min(len(candidates), len(known.candidates))
            candidates = np.hstack([known.candidates[:count, indices], candidates[:count]])
            indices -= len(known.rows) - known.branch_means.shape[1]
            means = np.hstack([known.branch_means[:, indices[indices >= 0]], means])
        return SampleForecasts(self.rows, candidates, means)

    def fit_to_forecasts(self, forecasts: SampleForecasts) -> list[Guard]:
        errors = forecasts.candidates - self.targets
        guards = [
            guard.limit_short_term(self.targets[ages < SHORT_TERM_RANGE_ROW_COUNT])
            for guard, ages in zip(self._fit_shares(errors), self.ages, strict=True)
        ]
        if self.branch_ages.size == 0 or self.history.mean_square == 0:
            return guards
        newest, ages = np.s_[..., -self.branch_ages.shape[1] :], self.branch_ages.astype(np.float64)
        branch_errors = forecasts.branch_means[newest] - self.targets[newest]
        share = self.history.trained_share if self.cold_start_holdouts is None else 1.0
        return fit_branch_trusts(guards, errors[newest], branch_errors, ages, share)

    def _fit_shares(self, errors: Floats) -> list[Guard]:
        holdouts = self.cold_start_holdouts
        if holdouts is None or len(errors) == LOCAL_CANDIDATE_COUNT:
            return fit_guards(errors, self.ages.astype(np.float64), self.history)
        return [
            fit_cold_start_guard(errors[:, is_used], is_held_out[is_used])
            for is_used, is_held_out in zip(np.isfinite(self.ages), holdouts, strict=True)
        ]


def gather_guard_inputs(
    series: Series,
    rows: Rows,
    known_counts: Sequence[int],
    history: ErrorStatistics,
    has_model: bool,
    sample_count: int = GUARD_ROW_COUNT,
    has_branch: bool = False,
    known: SampleForecasts | None = None,
) -> GuardInputs:
    """Return the inputs of guards that know the outcomes of the first `known_counts` of `rows`.

    With a model, the samples are the newest `sample_count` rows that it was not trained on. A new
    device has had little influence on the model, so it uses all of its rows.
    """
    is_cold = series.cold_start is not None
    ages = np.full((len(known_counts), len(rows)), np.inf, np.float32)
    holdouts = np.zeros(ages.shape, np.bool_)
    for index, count in enumerate(known_counts):
        samples: slice | Rows = slice(count)  # Without a model, fewer could be one idle weekend.
        if has_model:
            holdouts[index, :count] = select_holdout(series.telemetry, rows[:count])
            samples = (np.arange(count) if is_cold else np.flatnonzero(holdouts[index]))[
                -sample_count:
            ]
        ages[index, samples] = rows[count - 1] - rows[samples]
    is_used = np.isfinite(ages).any(axis=0)
    rows, ages = rows[is_used], ages.compress(is_used, axis=1)
    later_counts = np.cumsum(np.isfinite(ages[:, ::-1]), axis=1)[:, ::-1]
    branch_ages = np.where(later_counts <= BRANCH_SAMPLE_COUNT, ages, np.float32(np.inf))
    start = int(np.isfinite(branch_ages).any(axis=0).argmax()) if has_branch else len(rows)
    # An older row never becomes a sample again. The newest one is always gathered.
    known_count = int(rows[:-1].searchsorted(known.rows[-1], "right")) if known else 0
    return GuardInputs(
        rows,
        series.latest_values[rows + series.horizon_steps],
        ages,
        branch_ages[:, start:],
        history,
        holdouts[:, is_used] if is_cold else None,
        known,
        CandidateInputs.from_series(series, rows[known_count:], has_model),
        gather_branch_inputs(series, rows[max(start, known_count) :]) if has_branch else None,
    )


def get_target_scales(series: Series) -> TargetScales:
    return TargetScales(float(series.scaling.units[0, 0]), series.scaling.default_target_scale)


def gather_branch_inputs(series: Series, rows: Rows) -> BranchInputs:
    scales = get_target_scales(series)
    return BranchInputs.from_telemetry(series.telemetry, rows, series.horizon_steps, scales)


def measure_local_errors(series: Series, rows: Rows) -> ErrorStatistics:
    candidates = CandidateInputs.from_series(series, rows, has_model=False).local_candidates
    return ErrorStatistics.from_errors(
        candidates - series.latest_values[rows + series.horizon_steps]
    )


def list_batches(row_count: int, batch_size: int = BATCH_SIZE) -> list[slice]:
    """Return parts that are, by default, small enough for the memory of a device."""
    return [slice(start, start + batch_size) for start in range(0, row_count, batch_size)]
