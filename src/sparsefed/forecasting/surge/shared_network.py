"""The federated part of the surge classifier: one narrow layer, and the fleet's onset rate.

It shares no weight with the forecast, and is the same in every slice and at every model size.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from sparsefed.forecasting.features import Floats
from sparsefed.forecasting.surge.examples import Examples
from sparsefed.model.manifest import TensorSpec

PRIOR_LOGIT = -4.5
"""The logit of an onset before anything is known: about 1% of rows."""
MINIMUM_ALARM_SHARE = 0.02
MAXIMUM_ALARM_SHARE = 16.0
SURGE_UNIT_COUNT = 12
SURGE_INPUT_NOISE = 0.3
SURGE_STEP = 0.05
"""The kernel's lattice step, after `_WEIGHT_GAIN`."""
SURGE_RATE_FACTOR = 0.5
"""On the forecast's learning rate. It sets the kernel's share of an update's top-k entries."""
ONSET_RATE_FACTOR = 0.02

_KERNEL_NAME = "surge.kernel"
_ONSET_RATE_NAME = "surge.onset_rate"
_WEIGHT_GAIN = 4.0
_ONSET_RATE_GAIN = 20.0
_ONSET_RATE_STEP = 0.08
_ALARM_SHARE_EXPONENT = 1.5
_DECAY_COMPENSATION = 0.07
"""Offsets the server's weight decay, which would leave the mean alarm share up to 13% from 1."""
_LOGIT_LIMIT = 10.0
_SAMPLE_COUNTS = (192, 64)  # Of rows without and with an onset.


def create_surge_tensors(input_count: int, lattice_factor: int) -> list[TensorSpec]:
    return [
        TensorSpec(
            _KERNEL_NAME,
            (SURGE_UNIT_COUNT, input_count),
            initial_scale=0.5 / math.sqrt(input_count) / _WEIGHT_GAIN,
            lattice_step=SURGE_STEP / _WEIGHT_GAIN / lattice_factor,
        ),
        TensorSpec(
            _ONSET_RATE_NAME,
            (1,),
            lattice_step=_ONSET_RATE_STEP / _ONSET_RATE_GAIN / lattice_factor,
        ),
    ]


def apply_sigmoid(logits: Floats) -> Floats:
    probabilities: Floats = 1 / (1 + np.exp(-logits.clip(-30, 30)))
    return probabilities


@dataclass(frozen=True)
class SurgeNetwork:
    """A view of a slice's surge tensors, which `apply_gradient` changes in place."""

    kernel: Floats  # [unit, input]
    onset_rate: Floats
    """One weight: the scaled logarithm of the onset rate at which the alarm share is 1."""

    @classmethod
    def from_tensors(cls, tensors: Mapping[str, Floats]) -> "SurgeNetwork | None":
        """Return None if the forecaster's format has no surge tensors."""
        if _KERNEL_NAME not in tensors:
            return None
        return cls(tensors[_KERNEL_NAME], tensors[_ONSET_RATE_NAME])

    def compute_outputs(self, inputs: Floats) -> Floats:
        """Return each sample's logit minus `PRIOR_LOGIT`."""
        outputs = self._create_head() @ np.maximum(self.kernel @ inputs, 0)
        limited: Floats = np.nan_to_num(outputs).clip(-_LOGIT_LIMIT, _LOGIT_LIMIT)
        return limited

    def compute_alarm_share(self, examples: Examples) -> float:
        """Return the device's false alarm rate as a multiple of the fleet's mean.

        An alarm detects more where onsets are frequent, so the share follows the onset rate.
        """
        is_onset = examples.is_onset[examples.recent_rows]
        if not is_onset.any():
            return MINIMUM_ALARM_SHARE
        exponent = np.nan_to_num(self.onset_rate[0]).clip(-1, 1) * _ONSET_RATE_GAIN + PRIOR_LOGIT
        ratio = (int(is_onset.sum()) + 1) / (len(is_onset) * math.exp(exponent) + 1)
        ratio = math.pow(ratio, _ALARM_SHARE_EXPONENT)
        share = MAXIMUM_ALARM_SHARE * ratio / (MAXIMUM_ALARM_SHARE - 1 + ratio)
        return max(share, MINIMUM_ALARM_SHARE)

    def apply_gradient(self, examples: Examples, learning_rate: float, seed: int) -> None:
        """Take one SGD step on the log loss, and one toward a mean alarm share of 1."""
        self.apply_step(self.compute_gradients(examples, seed), learning_rate)

    def compute_gradients(self, examples: Examples, seed: int) -> tuple[Floats, Floats]:
        """Return the gradients of `kernel` and `onset_rate`."""
        generator, rows = np.random.default_rng(seed), examples.recent_rows
        gradient = np.zeros_like(self.kernel)
        # Onsets are rare, so each class is sampled by itself.
        for label, sample_count in enumerate(_SAMPLE_COUNTS):
            class_rows = rows[examples.is_onset[rows] == label]
            if len(class_rows) == 0:
                continue
            inputs = examples.gather_inputs(generator.choice(class_rows, sample_count))
            inputs += SURGE_INPUT_NOISE * generator.standard_normal(inputs.shape, np.float32)
            errors = apply_sigmoid(self.compute_outputs(inputs) + PRIOR_LOGIT) - label
            errors *= len(class_rows) / len(rows) / sample_count
            gradient += (
                np.outer(self._create_head(), errors) * (self.kernel @ inputs > 0)
            ) @ inputs.T
        compensation = _DECAY_COMPENSATION * _ONSET_RATE_GAIN * self.onset_rate
        return gradient, -(self.compute_alarm_share(examples) - 1 + compensation)

    def apply_step(self, gradients: tuple[Floats, Floats], learning_rate: float) -> None:
        self.kernel[:] -= learning_rate * SURGE_RATE_FACTOR * gradients[0]
        # A larger step would overshoot.
        step = min(learning_rate * ONSET_RATE_FACTOR, 0.1 / _ONSET_RATE_GAIN)
        self.onset_rate[:] -= step * gradients[1]

    def _create_head(self) -> Floats:
        """Return the constant output weights: half of the units raise the logit."""
        return np.resize(np.array([0.5, -0.5], np.float32) * _WEIGHT_GAIN, len(self.kernel))
