"""A device's logistic regression of surge onsets, which corrects the shared network's logit."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import reduce

import numpy as np

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.surge.examples import Examples
from sparsefed.forecasting.surge.onsets import Mask
from sparsefed.forecasting.surge.shared_network import PRIOR_LOGIT, SurgeNetwork, apply_sigmoid

LOCAL_PENALTIES = (25.0,)
CORRECTION_PENALTIES = (1e5, 500.0, 40.0)
"""The ridge penalties with a shared network. The lowest suits a device unlike the fleet."""

_FOLD_COUNT = 5
_FOLD_BLOCK_ROW_COUNT = 36
_INTERCEPT_GAIN = 3.0  # Weakens its penalty.
_SHARED_LOGIT_GAIN = 0.5  # An error in its coefficient moves the highest probabilities most.
_MAXIMUM_ITERATION_COUNT = 12
_MAXIMUM_LOGIT_STEP = 3.0  # A longer Newton step can diverge.
_LOGIT_TOLERANCE = 0.5
_EVENT_ROW_COUNT = 3.0
"""The correlated rows of one surge. The log loss divided by this is that of independent events."""
_TOLERATED_LOG_LOSS = 30.0  # In total, so that a few surprising rows do not discard the network.
_MAXIMUM_KEPT_INPUT_COUNT = 150  # The Hessians of all folds then take at most 450 kB.
_BATCH_SIZE = 192  # Bounds the memory of temporary arrays.


@dataclass(frozen=True)
class SurgeClassifier:
    """Local statistics, which never leave the device."""

    margin: float
    input_means: Floats
    coefficients: Floats
    """`[fold, input]`, each fitted without its fold. Past and new rows then have equally
    distributed logits, so that a threshold from the former holds for the latter."""
    onset_rate: float
    uses_network: bool

    def compute_logits(
        self, network: SurgeNetwork | None, examples: Examples, rows: Rows
    ) -> Floats:
        network = network if self.uses_network else None
        logits = np.empty(len(rows), np.float32)
        for start in range(0, len(rows), _BATCH_SIZE):
            batch = slice(start, start + _BATCH_SIZE)
            inputs, offsets = _gather_design(network, examples, rows[batch])
            inputs -= self.input_means
            folds = _assign_folds(examples, rows[batch])
            logits[batch] = offsets + np.choose(folds, self.coefficients @ inputs)
        return logits


def fit_classifier(network: SurgeNetwork | None, examples: Examples) -> SurgeClassifier:
    """Fit the ridge-penalized log loss on the recent rows, with damped Newton steps."""
    rows = examples.recent_rows
    folds = _assign_folds(examples, rows)
    # One array for each fold keeps the temporary arrays small.
    fold_rows = [rows[folds == fold] for fold in range(_FOLD_COUNT)]
    designs = [_gather_design(network, examples, part) for part in fold_rows]
    is_onset = examples.is_onset[np.hstack(fold_rows)]
    shared_loss = _compute_log_loss(np.hstack([offsets for _, offsets in designs]), is_onset)
    if network and shared_loss > _compute_log_loss(PRIOR_LOGIT, is_onset) + _TOLERATED_LOG_LOSS:
        del designs
        return fit_classifier(None, examples)
    means = np.sum([inputs.sum(axis=1, keepdims=True) for inputs, _ in designs], axis=0) / len(rows)
    means[-1] = 0
    for inputs, _ in designs:
        inputs -= means

    def generate_derivatives(coefficients: Floats) -> Iterator[Floats]:
        """Yield the Hessian of each fold's log loss, with the gradient as one more column."""
        for (inputs, offsets), part in zip(designs, fold_rows, strict=True):
            probabilities = apply_sigmoid(coefficients @ inputs + offsets)
            weighted = inputs * np.sqrt(probabilities * (1 - probabilities))
            gradient = inputs @ (probabilities - examples.is_onset[part])
            yield np.column_stack([weighted @ weighted.T, gradient])

    penalties = CORRECTION_PENALTIES if network else LOCAL_PENALTIES
    keeps_derivatives = len(means) <= _MAXIMUM_KEPT_INPUT_COUNT
    zeros = np.zeros(len(means), np.float32)
    first_derivatives = reduce(np.add, generate_derivatives(zeros))

    def fit_penalty(penalty: float) -> tuple[float, Floats]:
        """Return an estimate of the log loss on new rows, and the coefficients of each fold."""
        coefficients = zeros.copy()
        ridge = penalty * np.eye(len(means), dtype=np.float32)

        def solve_step(derivatives: Floats) -> Floats:
            gradient = derivatives[:, -1] + penalty * coefficients
            return np.linalg.solve(derivatives[:, :-1] + ridge, -gradient).astype(np.float32)

        for iteration in range(_MAXIMUM_ITERATION_COUNT):
            step = solve_step(
                reduce(np.add, generate_derivatives(coefficients))
                if iteration
                else first_derivatives
            )
            change = max(float(np.abs(step @ inputs).max(initial=0)) for inputs, _ in designs)
            coefficients += step * (_MAXIMUM_LOGIT_STEP / max(change, _MAXIMUM_LOGIT_STEP))
            if change < _LOGIT_TOLERANCE:
                break
        # One Newton step from the fit to all rows approximates the fit without a fold.
        parts = list(generate_derivatives(coefficients)) if keeps_derivatives else []
        total = reduce(np.add, parts or generate_derivatives(coefficients))
        steps = np.array(
            [solve_step(total - x) for x in parts or generate_derivatives(coefficients)]
        )
        logits = np.hstack([coefficients @ inputs + offsets for inputs, offsets in designs])
        parameter_count = np.trace(np.linalg.solve(total[:, :-1] + ridge, total[:, :-1]))
        loss = _compute_log_loss(logits, is_onset) / _EVENT_ROW_COUNT + parameter_count
        return loss, coefficients + steps

    losses, fits = zip(*map(fit_penalty, penalties), strict=True)
    akaike_weights = np.exp(np.subtract(min(losses), losses), dtype=np.float32)
    coefficients = np.average(fits, axis=0, weights=akaike_weights)
    return SurgeClassifier(
        examples.margin, means, coefficients, float(is_onset.mean()), bool(network)
    )


def _compute_log_loss(logits: Floats | float, is_onset: Mask) -> float:
    return float(np.logaddexp(0, np.where(is_onset, -logits, logits)).sum())


def _gather_design(
    network: SurgeNetwork | None, examples: Examples, rows: Rows
) -> tuple[Floats, Floats]:
    """Return the regression's inputs, of which the last is the intercept, and its offsets."""
    if network:  # One device has too few onsets to improve on the fleet's use of the other inputs.
        inputs = examples.gather_inputs(rows)
        inputs, outputs = inputs[: len(examples.onset_inputs)], network.compute_outputs(inputs)
    else:
        inputs = examples.gather_inputs(rows, anomaly_gain=1)  # A larger one overfits a device.
        outputs = np.zeros(len(rows), np.float32)
    calibration_inputs = _SHARED_LOGIT_GAIN * outputs, np.full_like(outputs, _INTERCEPT_GAIN)
    return np.vstack([inputs, *calibration_inputs]), outputs + PRIOR_LOGIT


def _assign_folds(examples: Examples, rows: Rows) -> Rows:
    # Blocks are counted from the Unix epoch, so a row stays in its fold while the history moves.
    telemetry = examples.series.telemetry
    cycle_row_count = _FOLD_COUNT * _FOLD_BLOCK_ROW_COUNT
    offset = round(telemetry.start_time / telemetry.interval_seconds) % cycle_row_count
    return (rows + offset) % cycle_row_count // _FOLD_BLOCK_ROW_COUNT
