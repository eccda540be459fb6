"""The frozen network of the quantile branch: an ensemble of residual perceptrons.

`tools.pretraining` builds it. Its members err differently on real traffic, so their mean gains
more than longer training of one. See journal/pretraining.md.

A cluster's correction depends on these weights, so other weights need a new `forecaster_format`.
For each member, the file has each layer's `[output, input]` matrix. The last input is the bias.
The values are little-endian int16 in `WEIGHT_UNIT`, because NumPy converts float16 slowly. The file
is read at each call, because the smallest tier has no room to keep it.
"""

from pathlib import Path

import numpy as np

from sparsefed.forecasting.features import Floats
from sparsefed.forecasting.quantiles.outputs import OUTPUT_COUNT

FEATURE_COUNT = 96
BLOCK_COUNT = 2
MEMBER_COUNT = 2
WEIGHT_UNIT = 2.0**-13
WEIGHTS_PATH = Path(__file__).with_name("pretrained.bin")
_BATCH_SIZE = 64  # Larger products touch more of the buffers of BLAS, which then stay resident.


def apply_pretrained_network(inputs: Floats) -> tuple[Floats, Floats]:
    """Return the mean outputs and the last member's features for `inputs[input, row]`."""
    with WEIGHTS_PATH.open("rb") as file:

        def apply_next_layer(values: Floats, output_count: int) -> Floats:
            data = file.read(2 * output_count * (len(values) + 1))
            weights = np.frombuffer(data, "<i2").astype(np.float32).reshape(output_count, -1)
            results = np.empty((output_count, values.shape[1]), np.float32)
            for start in range(0, values.shape[1], _BATCH_SIZE):
                batch = np.s_[:, start : start + _BATCH_SIZE]
                results[batch] = weights[:, :-1] @ values[batch] + weights[:, -1:]
            results *= WEIGHT_UNIT
            return results

        outputs = np.zeros((OUTPUT_COUNT, inputs.shape[1]), np.float32)
        for _ in range(MEMBER_COUNT):
            states = apply_next_layer(inputs, FEATURE_COUNT)
            for _ in range(BLOCK_COUNT):
                hidden = apply_next_layer(_normalize_states(states), 4 * FEATURE_COUNT)
                states += apply_next_layer(np.maximum(hidden, 0, out=hidden), FEATURE_COUNT)
                del hidden
            states = _normalize_states(states)
            outputs += apply_next_layer(states, OUTPUT_COUNT) / MEMBER_COUNT
        return outputs, states


def _normalize_states(states: Floats) -> Floats:
    squares = np.add.reduce(np.square(states)) / len(states)
    normalized: Floats = states / np.sqrt(squares + np.float32(1e-6))
    return normalized
