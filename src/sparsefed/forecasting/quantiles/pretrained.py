"""The frozen network of the quantile branch: a residual perceptron that `tools.pretraining` builds.

A cluster's correction depends on these weights, so other weights need a new `forecaster_format`.
The file has each layer's `[output, input]` matrix as little-endian int16 in `WEIGHT_UNIT`, with the
bias as the last input. It is read at each call, because the smallest tier has no room to keep it.
NumPy converts float16 ten times more slowly.
"""

from pathlib import Path

import numpy as np

from sparsefed.forecasting.features import Floats
from sparsefed.forecasting.quantiles.outputs import OUTPUT_COUNT

FEATURE_COUNT = 96
BLOCK_COUNT = 2
WEIGHT_UNIT = 2.0**-13
WEIGHTS_PATH = Path(__file__).with_name("pretrained.bin")
_BATCH_SIZE = 64  # Larger products touch more of the buffers of BLAS, which then stay resident.


def apply_pretrained_network(inputs: Floats) -> tuple[Floats, Floats]:
    """Return the outputs and the last layer's features for `inputs[input, row]`."""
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

        states = apply_next_layer(inputs, FEATURE_COUNT)
        for _ in range(BLOCK_COUNT):
            hidden = apply_next_layer(_normalize_states(states), 4 * FEATURE_COUNT)
            states += apply_next_layer(np.maximum(hidden, 0, out=hidden), FEATURE_COUNT)
        features = _normalize_states(states)
        return apply_next_layer(features, OUTPUT_COUNT), features


def _normalize_states(states: Floats) -> Floats:
    squares = np.add.reduce(np.square(states)) / len(states)
    normalized: Floats = states / np.sqrt(squares + np.float32(1e-6))
    return normalized
