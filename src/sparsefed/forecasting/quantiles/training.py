"""A device's gradient for the correction: one large batch, because its inputs are costly."""

from dataclasses import dataclass

import numpy as np

from sparsefed.forecasting.candidates import CandidateInputs, get_target_scales
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.network import Network
from sparsefed.forecasting.quantiles.branch import BranchInputs
from sparsefed.forecasting.quantiles.correction import Samples
from sparsefed.forecasting.quantiles.outputs import compute_labels
from sparsefed.forecasting.quantiles.statistics import Doubles, LogTarget
from sparsefed.forecasting.series import TrainingSet

SAMPLE_COUNT, HELD_OUT_SAMPLE_COUNT = 192, 64
CORRECTION_INPUT_NOISE = 1.0
_GUARD_MODEL_SHARE = 0.75  # A typical guard stands in for the device's, which needs a fit.


@dataclass(frozen=True)
class RowSampler:
    """Rows with large changes carry the squared error. They are drawn more often and weigh less."""

    priorities: Doubles
    relative_spreads: Doubles
    """The weight of the mean's loss. Its square would let a few rows dominate."""

    @classmethod
    def from_target(
        cls, target: Floats, rows: Rows, horizon_steps: int, loss_scale: float
    ) -> "RowSampler":
        log_target = LogTarget(target, loss_scale, horizon_steps)
        spreads, overall = log_target.compute_spreads(rows)
        sizes = np.minimum(np.abs(log_target.changes[rows + horizon_steps]) / spreads, 8)
        ratios = spreads / overall
        return cls((sizes + sizes.mean() + 0.05) * np.minimum(ratios, 3), np.minimum(ratios, 5))

    def draw_samples(
        self, row_weights: Floats, count: int, generator: np.random.Generator
    ) -> tuple[Rows, Floats]:
        """Return indices of the rows, and their `Samples.weights`."""
        bounds = np.cumsum(self.priorities * row_weights)
        indices = bounds.searchsorted(generator.random(count) * bounds[-1])
        weights = bounds[-1] / row_weights.sum() / self.priorities[indices]
        return indices, np.array([weights * self.relative_spreads[indices], weights], np.float32)


@dataclass(frozen=True)
class CorrectionBatch:
    trained: Samples
    held_out: Samples
    held_out_branch: BranchInputs
    held_out_candidates: CandidateInputs

    def compute_gradients(self, network: Network) -> list[Floats]:
        assert network.correction is not None
        candidates = self.held_out_candidates.compute_candidates(network)
        others = candidates[1] + _GUARD_MODEL_SHARE * (candidates[-1] - candidates[1])
        loads = self.held_out_candidates.scaling.restore_target(others)
        changes = self.held_out_branch.convert_to_changes(loads)
        return network.correction.compute_gradients(self.trained, self.held_out, changes)


def compute_correction_gradients(
    network: Network, data: TrainingSet, input_noise: float, seed: int
) -> list[Floats]:
    """Return the gradients for `network.correction`, or none if there is no correction."""
    batch = draw_correction_batch(data, input_noise, seed)
    return batch.compute_gradients(network) if batch else []


def draw_correction_batch(
    data: TrainingSet, input_noise: float, seed: int
) -> CorrectionBatch | None:
    if not data.design.has_quantile_branch:
        return None
    generator, series = np.random.default_rng([seed, 1]), data.series
    telemetry, horizon_steps = series.telemetry, series.horizon_steps
    target, scales = telemetry.values[:, 0], get_target_scales(series)
    sampler = RowSampler.from_target(target, data.rows, horizon_steps, scales.loss)
    # After a long gap, an older row's weight can round to 0.
    draws = [
        sampler.draw_samples((data.weights + 1e-20) * mask, count, generator)
        for mask, count in (
            (~data.is_held_out, SAMPLE_COUNT),
            (data.is_held_out, HELD_OUT_SAMPLE_COUNT),
        )
    ]
    indices, weights = (np.hstack(arrays) for arrays in zip(*draws, strict=True))
    rows, trained, held_out = data.rows[indices], np.s_[:SAMPLE_COUNT], np.s_[SAMPLE_COUNT:]
    branch = BranchInputs.from_telemetry(telemetry, rows, horizon_steps, scales)
    labels = compute_labels(branch.statistics, target, rows, horizon_steps)
    inputs = branch.statistics.inputs
    noise = generator.standard_normal((len(inputs), SAMPLE_COUNT), np.float32)
    inputs[:, trained] += CORRECTION_INPUT_NOISE * input_noise * noise
    own_logs = np.array([branch.statistics.levels[1], branch.statistics.spreads[1]], np.float32)
    arrays = inputs, branch.pretrained_outputs, labels, weights, own_logs
    return CorrectionBatch(
        Samples(*(array[:, trained] for array in arrays)),
        Samples(*(array[:, held_out] for array in arrays)),
        branch.select_rows(held_out),
        CandidateInputs.from_series(series, rows[held_out]),
    )
