"""The federated part of the quantile branch. It is the same in every slice.

One hidden layer and a linear term give `TERM_COUNT` terms: an addition to the pretrained mean, and
for each set of quantiles three that shift the logits of their levels. The pretrained quantiles
themselves stay, so a sharp forecast of an idle link stays sharp. See journal/quantile-branch.md.

The *mix* holds the branch's share of the forecast, and how far the levels follow the other
forecast's *lead* over the branch's mean. It trains only on held-out rows.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from sparsefed.forecasting.features import Floats
from sparsefed.forecasting.quantiles.outputs import (
    ERROR_LIMIT,
    LEVEL_LOGITS,
    LEVELS,
    PINBALL_WEIGHTS,
)
from sparsefed.forecasting.quantiles.pretrained import FEATURE_COUNT
from sparsefed.forecasting.quantiles.statistics import list_distinct_inputs
from sparsefed.forecasting.surge.shared_network import apply_sigmoid
from sparsefed.model.manifest import TensorSpec

MAXIMUM_BRANCH_SHARE = 0.5
"""Also the share in version 0. Held-out rows of a small fleet overrate the branch."""
CORRECTION_UNIT_COUNT = 24
KERNEL_STEP, HEAD_STEP, LINEAR_STEP, MIX_STEP = 0.25, 0.04, 0.003, 0.1
"""Lattice steps after the gains. That of the kernel is times the square root of its fan-in."""
KERNEL_GAIN, LINEAR_GAIN, LOGIT_GAIN = 2.0, 0.3, 3.0
QUANTILE_WEIGHTS = np.array([[2], [1]], np.float32)
"""Of the loss at the horizon and for the next row, relative to that of the mean."""
IDLE_LEVEL_WEIGHT, BUSY_LEVEL_WEIGHT = 0.2, 4.0
_IDLE_LOG, _BUSY_LOG = 0.7, 1.4  # On the own scale: a quarter and three quarters of the busy load.
CORRECTION_NORM_LIMIT = 0.07
"""The correction's part of `CHANGE_NORM_LIMIT`."""

_NAMES = tuple(f"quantiles.{layer}.kernel" for layer in ("hidden", "head", "linear", "mix"))
TERM_COUNT = 7
_TERM_LIMIT = 20.0
_SHIFT_LIMIT = 6.0
_POSITIONS = LEVEL_LOGITS / np.float32(2.7)
_LEVEL_BASIS = np.array([_POSITIONS**0, _POSITIONS, (_POSITIONS**2 - 1) / 1.5]).T


class Samples(NamedTuple):
    """Training rows, which are the last axis of each array."""

    inputs: Floats
    pretrained_outputs: Floats
    labels: Floats
    weights: Floats
    """For the loss of the mean, and for that of the quantiles."""
    own_logs: Floats
    """The level and the spread of the quantiles."""

    def compute_level_weights(self) -> Floats:
        """Return `[2, level, row]`. A capacity is near the busy load, unlike most quantiles."""
        levels, spreads = self.own_logs
        logs = levels + spreads * np.sinh(self.pretrained_outputs[1:].clip(-10, 10))
        weights = np.interp(logs, [_IDLE_LOG, _BUSY_LOG], [IDLE_LEVEL_WEIGHT, BUSY_LEVEL_WEIGHT])
        return np.asarray(weights, np.float32).reshape(2, len(LEVELS), -1)


def create_correction_tensors(
    column_count: int, parameter_count: int, lattice_factor: int
) -> list[TensorSpec]:
    """Return tensors with about `parameter_count` weights, or fewer if that is plenty."""
    input_count = FEATURE_COUNT + len(list_distinct_inputs(column_count))
    feature_count = min(FEATURE_COUNT, parameter_count // (2 * TERM_COUNT))
    unit_count = (parameter_count - TERM_COUNT * feature_count) // input_count
    unit_count = min(max(unit_count, 1), CORRECTION_UNIT_COUNT)
    deviation = input_count**-0.5 / KERNEL_GAIN
    specs = (
        ((unit_count, input_count), 0.5 * deviation, KERNEL_STEP * deviation),
        ((TERM_COUNT, unit_count), 0.05, HEAD_STEP),
        ((TERM_COUNT, feature_count), 0.0, LINEAR_STEP / LINEAR_GAIN),
        ((TERM_COUNT,), 0.0, MIX_STEP),
    )
    return [
        TensorSpec(name, shape, initial_scale=scale, lattice_step=step / lattice_factor)
        for name, (shape, scale, step) in zip(_NAMES, specs, strict=True)
    ]


def compute_level_logits(terms: Floats) -> Floats:
    """Return `[2, level, row]`: the logit of an outcome below each pretrained quantile."""
    shifts = LOGIT_GAIN * _LEVEL_BASIS @ terms[1:].reshape(2, 3, -1)
    return np.asarray(LEVEL_LOGITS[:, None] - shifts.clip(-_SHIFT_LIMIT, _SHIFT_LIMIT))


@dataclass(frozen=True)
class Correction:
    """A view of a slice's tensors, which `apply_step` changes in place."""

    kernel: Floats  # [unit, input]
    head: Floats  # [term, unit]
    linear: Floats  # [term, feature]
    mix: Floats  # [term]

    @classmethod
    def from_tensors(cls, tensors: Mapping[str, Floats]) -> "Correction | None":
        """Return None if the forecaster's format has no quantile branch."""
        return cls(*(tensors[name] for name in _NAMES)) if _NAMES[0] in tensors else None

    @property
    def branch_share(self) -> float:
        share = np.nan_to_num(MAXIMUM_BRANCH_SHARE - self.mix[0])
        return float(np.clip(share, 0, MAXIMUM_BRANCH_SHARE))

    def compute_terms(self, inputs: Floats) -> Floats:
        """Return `[term, row]`. Those of diverged weights are large, but finite."""
        with np.errstate(over="ignore", invalid="ignore"):
            terms = self.head @ self._compute_activations(inputs)
            terms += LINEAR_GAIN * (self.linear @ inputs[: self.linear.shape[1]])
        return np.asarray(np.nan_to_num(terms, nan=_TERM_LIMIT).clip(-_TERM_LIMIT, _TERM_LIMIT))

    def get_lead_factors(self) -> Floats:
        """Return each term's factor on `expand_leads`."""
        factors: Floats = np.nan_to_num(self.mix).clip(-1, 1)
        factors[0] = 1 - self.branch_share
        return factors

    def compute_gradients(
        self, samples: Samples, held_out: Samples, other_means: Floats
    ) -> list[Floats]:
        """Return each tensor's gradient. `other_means` are in the unit of `held_out.labels`."""
        inputs, activations = samples.inputs, self._compute_activations(samples.inputs)
        errors = _compute_errors(samples, self.compute_terms(inputs))
        terms = self.compute_terms(held_out.inputs)
        leads = expand_leads(other_means - held_out.pretrained_outputs[0] - terms[0])
        terms += self.get_lead_factors()[:, None] * leads
        mix = (_compute_errors(held_out, terms) * leads).sum(axis=1)
        # Beyond a limit of the share, the weight would drift without any effect.
        if self.branch_share == (MAXIMUM_BRANCH_SHARE if mix[0] > 0 else 0):
            mix[0] = 0
        return [
            KERNEL_GAIN * ((self.head.T @ errors) * (activations > 0)) @ inputs.T,
            errors @ activations.T,
            LINEAR_GAIN * errors @ inputs[: self.linear.shape[1]].T,
            mix,
        ]

    def apply_step(self, gradients: list[Floats], learning_rate: float) -> float:
        """Take one SGD step, and return its norm."""
        norm = float(np.linalg.norm([np.linalg.norm(gradient) for gradient in gradients]))
        rate = min(learning_rate, CORRECTION_NORM_LIMIT / (norm + 1e-30))
        for tensor, gradient in zip(vars(self).values(), gradients, strict=True):
            tensor -= rate * gradient
        return rate * norm

    def _compute_activations(self, inputs: Floats) -> Floats:
        activations: Floats = np.maximum(KERNEL_GAIN * (self.kernel @ inputs), 0)
        return activations


def expand_leads(leads: Floats) -> Floats:
    """Return `[term, row]` for another forecast that is `leads` spreads above the mean."""
    leads = leads.clip(-_TERM_LIMIT, _TERM_LIMIT)
    return np.array([leads, *[np.arcsinh(leads)] * (TERM_COUNT - 1)], np.float32)


def _compute_errors(samples: Samples, terms: Floats) -> Floats:
    """Return the gradient for `terms` of the mean's Huber loss and of the levels' log loss."""
    outputs, labels, (mean_weights, weights) = samples[1:-1]
    mean_errors = (outputs[0] + terms[0] - labels[0]).clip(-ERROR_LIMIT, ERROR_LIMIT)
    is_below = labels[1:, None] < outputs[1:].reshape(2, len(LEVELS), -1)
    errors = (is_below - apply_sigmoid(compute_level_logits(terms))) * PINBALL_WEIGHTS[:, None]
    errors *= (QUANTILE_WEIGHTS * weights * np.isfinite(labels[1:]))[:, None]
    errors *= samples.compute_level_weights()
    gradients = np.vstack([mean_errors * mean_weights, *(_LEVEL_BASIS.T @ errors)])
    return np.asarray(gradients / len(weights), np.float32)
