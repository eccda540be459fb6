"""The federated part of the surge classifier: one narrow layer.

It shares no weight with the forecast, and is the same in every slice.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from sparsefed.forecasting.features import Floats
from sparsefed.forecasting.surge.examples import Examples
from sparsefed.model.manifest import TensorSpec

PRIOR_LOGIT = -4.5
"""The logit of an onset before anything is known: about 1% of rows."""
SURGE_UNIT_COUNT = 12
SURGE_INPUT_NOISE = 0.3
SURGE_STEP = 0.05
"""The kernel's lattice step, after `_WEIGHT_GAIN`."""
SURGE_RATE_FACTOR = 0.5
"""On the forecast's learning rate. It sets the kernel's share of an update's top-k entries."""

_KERNEL_NAME = "surge.kernel"
_WIDE_PARAMETER_COUNT = 100_000  # A smaller model's budget has no bytes for twice the units.
_WEIGHT_GAIN = 4.0
_LOGIT_LIMIT = 10.0
_SAMPLE_COUNTS = (192, 64)  # Of rows without and with an onset.


def create_surge_tensors(
    examples: Examples, parameter_count: int, lattice_factor: int
) -> list[TensorSpec]:
    input_count = len(examples.gather_inputs(examples.recent_rows))
    kernel = TensorSpec(
        _KERNEL_NAME,
        (SURGE_UNIT_COUNT, input_count),
        initial_scale=0.5 / math.sqrt(input_count) / _WEIGHT_GAIN,
        lattice_step=SURGE_STEP / _WEIGHT_GAIN / lattice_factor,
    )
    if examples.series.design.has_surge_anomalies:
        unit_count = SURGE_UNIT_COUNT * (2 if parameter_count >= _WIDE_PARAMETER_COUNT else 1)
        # With many columns, fewer units leave the forecast at least half of `parameter_count`.
        unit_count = min(unit_count, 2 * (parameter_count // (4 * input_count)))
        return [replace(kernel, shape=(unit_count, input_count))]
    # Only agents of release 0.2.0 train and read this weight.
    return [kernel, TensorSpec("surge.onset_rate", (1,), lattice_step=0.004 / lattice_factor)]


def apply_sigmoid(logits: Floats) -> Floats:
    probabilities: Floats = 1 / (1 + np.exp(-logits.clip(-30, 30)))
    return probabilities


class SurgeBatch(NamedTuple):
    inputs: Floats
    label: int
    sample_weight: float


def draw_surge_batches(examples: Examples, seed: int) -> list[SurgeBatch]:
    """Onsets are rare, so each class is sampled by itself."""
    generator, rows, batches = np.random.default_rng(seed), examples.recent_rows, []
    for label, sample_count in enumerate(_SAMPLE_COUNTS):
        if len(class_rows := rows[examples.is_onset[rows] == label]):
            inputs = examples.gather_inputs(generator.choice(class_rows, sample_count))
            inputs += SURGE_INPUT_NOISE * generator.standard_normal(inputs.shape, np.float32)
            batches.append(SurgeBatch(inputs, label, len(class_rows) / len(rows) / sample_count))
    return batches


@dataclass(frozen=True)
class SurgeNetwork:
    """A view of a slice's surge tensors, which `apply_gradient` changes in place."""

    kernel: Floats  # [unit, input]

    @classmethod
    def from_tensors(cls, tensors: Mapping[str, Floats]) -> "SurgeNetwork | None":
        """Return None if the forecaster's format has no surge tensors."""
        return cls(tensors[_KERNEL_NAME]) if _KERNEL_NAME in tensors else None

    def compute_outputs(self, inputs: Floats) -> Floats:
        """Return each sample's logit minus `PRIOR_LOGIT`."""
        outputs = self._create_head() @ np.maximum(self.kernel @ inputs, 0)
        limited: Floats = np.nan_to_num(outputs).clip(-_LOGIT_LIMIT, _LOGIT_LIMIT)
        return limited

    def apply_gradient(self, examples: Examples, learning_rate: float, seed: int) -> None:
        """Take one SGD step on the log loss."""
        self.apply_step(self.compute_gradients(examples, seed), learning_rate)

    def compute_gradients(self, examples: Examples, seed: int) -> Floats:
        """Return the gradient of the log loss for each weight of `kernel`."""
        return self.compute_batch_gradients(draw_surge_batches(examples, seed))

    def compute_batch_gradients(self, batches: list[SurgeBatch]) -> Floats:
        gradient = np.zeros_like(self.kernel)
        for inputs, label, weight in batches:
            errors = apply_sigmoid(self.compute_outputs(inputs) + PRIOR_LOGIT) - label
            errors *= weight
            gradient += (
                np.outer(self._create_head(), errors) * (self.kernel @ inputs > 0)
            ) @ inputs.T
        return gradient

    def apply_step(self, gradients: Floats, learning_rate: float) -> None:
        # More units must not take a larger share of the update's norm.
        factor = SURGE_RATE_FACTOR * math.sqrt(min(SURGE_UNIT_COUNT / len(self.kernel), 1))
        self.kernel[:] -= learning_rate * factor * gradients

    def _create_head(self) -> Floats:
        """Return the constant output weights: half of the units raise the logit."""
        return np.resize(np.array([0.5, -0.5], np.float32) * _WEIGHT_GAIN, len(self.kernel))
