"""A federation for tuning: only shell 0 trains, with compiled kernels and cached inputs.

Every tier sends as many values of shell 0 as an update of that shell alone has. The quantile
branch is not trained.
"""

import math

import numpy as np

from sparsefed.compression.update import Compression
from sparsefed.forecasting import architecture, network, training
from sparsefed.forecasting.surge import shared_network
from sparsefed.model.fixed_point import SCALE
from sparsefed.model.layout import unflatten_slice
from tools.learning import kernels
from tools.learning.federated import Federation

NORMAL_COUNT = 1 << 17  # Noise is read from a table of this size.


def create_kernel_network(tensors: dict, multipliers) -> tuple:
    """Return views of `tensors` and their constants, for `kernels.apply_gradient`."""
    layers = range(len(architecture.KERNEL_SIZES))
    heads = tuple(tensors[architecture.get_head_name(layer, 0)] for layer in layers)
    matrices = [tensors[architecture.get_kernel_name(layer, 0)] for layer in layers]
    gains = [architecture.compute_head_gain(0, len(head), multipliers) for head in heads]
    return (
        tuple(matrix.reshape(len(matrix), -1) for matrix in matrices),
        tensors[architecture.get_context_name(0)],
        heads,
        np.float32([*gains, architecture.compute_kernel_gain(0, len(heads[0]), multipliers)]),
        (network.ERROR_LIMIT, network.STEP_NORM_LIMIT),
    )


class CompiledFederation(Federation):
    def __init__(self, pool, *arguments) -> None:
        super().__init__(*arguments)
        self.pool = pool
        kernels.set_seed(self.generator.integers(2**31))
        self.normals = self.generator.standard_normal(NORMAL_COUNT, np.float32)
        self.weights = np.zeros(self.manifest.shell_bounds[1], np.float32)
        tensors = unflatten_slice(self.manifest, self.weights, 1)
        self.kernel_network = create_kernel_network(tensors, self.multipliers)
        self.network = network.Network(tensors, 1, self.multipliers)
        self.surge_network = shared_network.SurgeNetwork.from_tensors(tensors)
        self.surge_head = self.surge_network._create_head()
        self.stops = np.array([span.stop for span in self.manifest.spans if span.shell == 0])

    def _get_shell_count(self, tier: int) -> int:
        return 1

    def _send_update(self, tier: int, rank: int, residual: np.ndarray, published) -> int:
        shell_plan, compression = self.plan.shells[0], self.plan.recipe.compression
        residual += np.rint(self._train(tier, rank, published) * SCALE).astype(np.int32)
        magnitudes = np.abs(residual)
        magnitudes.partition(-shell_plan.nonzero_count)
        kernels.transfer_update(
            residual,
            self.sums,
            max(int(magnitudes[-shell_plan.nonzero_count]), 1),
            self.stops[-1:] if compression == Compression.GLOBAL_TERNARY else self.stops,
            compression == Compression.EXACT,
            shell_plan.norm_bound,
        )
        return round(self.plan.recipe.upload_size_share * shell_plan.upload_bytes)

    def _train(self, tier: int, rank: int, published: np.ndarray) -> np.ndarray:
        index, step_count, rate, _ = self._draw_assignment(tier, rank)
        self.weights[:] = published
        surge, series = self.surge_network, self.dataset.test_sets[0].series
        gradients = kernels.compute_surge_gradients(
            surge.kernel,
            self.surge_head,
            shared_network.PRIOR_LOGIT,
            self.pool,
            index,
            shared_network._SAMPLE_COUNTS,
            np.float32(shared_network.SURGE_INPUT_NOISE),
            self.normals,
        )
        cold_count = int(training.COLD_START_SHARE * step_count + self.generator.random())
        window_size = len(series.channels) * math.prod(architecture.KERNEL_SIZES)
        kernels.apply_steps(
            self.kernel_network,
            self.pool,
            index,
            (step_count - cold_count, cold_count),
            rate,
            (training.BATCH_SIZE, window_size, series.distance_count),
            np.float32(training.compute_noise_deviations(self.plan.input_noise)),
            self.normals,
        )
        surge.apply_step(gradients, rate * step_count)
        self.weights -= published
        training.scale_change(self.network, surge)
        return self.weights
