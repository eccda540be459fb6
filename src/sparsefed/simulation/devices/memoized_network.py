"""Spares an evaluation the forward passes that it would repeat.

In each block, the guards' samples include most of the forecasts' and the calibration's rows.
"""

import numpy as np

from sparsefed.forecasting.features import Floats
from sparsefed.forecasting.network import Batch, Network


class MemoizedNetwork(Network):
    """Computes each distinct input once. The weights of `network` must not change."""

    def __init__(self, network: Network) -> None:
        self.correction = network.correction
        self._network = network
        self._outputs: dict[bytes, Floats] = {}

    def compute_outputs(self, batch: Batch) -> Floats:
        sample_count = batch.context.shape[1]
        inputs = np.vstack([batch.windows.reshape(-1, sample_count), batch.context])
        keys = [sample.tobytes() for sample in np.ascontiguousarray(inputs.T)]
        missing = {key: index for index, key in enumerate(keys) if key not in self._outputs}
        if missing:
            windows, context = np.split(
                inputs[:, list(missing.values())], [len(inputs) - len(batch.context)]
            )
            batch = Batch(windows.reshape(len(batch.windows), -1), context)
            self._outputs.update(zip(missing, self._network.compute_outputs(batch).T, strict=True))
        return np.array([self._outputs[key] for key in keys]).T
