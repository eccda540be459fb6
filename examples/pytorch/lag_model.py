"""A width-scalable PyTorch multilayer perceptron, with its manifest and its trainer."""

import math
from collections.abc import Callable, Mapping

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from sparsefed import Manifest, TensorSpec, flatten_slice, unflatten_slice

LAG_COUNT = 24
HORIZON_STEPS = 3
HIDDEN_SIZE = 256
BATCH_SIZE = 64
RECENT_SAMPLE_COUNT = 512
# The default rate suits the built-in forecaster. At that rate this network oscillates.
LEARNING_RATE_FACTOR = 0.1

MANIFEST = Manifest(
    tensors=(
        TensorSpec("mean", (1,), local=True),
        TensorSpec("deviation", (1,), local=True),
        TensorSpec("input.weight", (HIDDEN_SIZE, LAG_COUNT), (0,), initial_scale=0.2),
        TensorSpec("input.bias", (HIDDEN_SIZE,), (0,)),
        TensorSpec("hidden.weight", (HIDDEN_SIZE, HIDDEN_SIZE), (0, 1), initial_scale=0.08),
        TensorSpec("hidden.bias", (HIDDEN_SIZE,), (0,)),
        # Version 0 of this layer is zero, so training starts from the persistence forecast.
        TensorSpec("output.weight", (1, HIDDEN_SIZE), (1,), lattice_step=2**-6),
    ),
    index_limit=127,
)


class LagNetwork(nn.Module):
    """Forecasts a series from windows of its last LAG_COUNT values."""

    mean: torch.Tensor
    deviation: torch.Tensor

    def __init__(self, tensors: Mapping[str, torch.Tensor], series: torch.Tensor) -> None:
        """Take the shared `tensors` of any width, and the local ones from `series`."""
        super().__init__()
        hidden_size = len(tensors["input.bias"])
        self.input = nn.Linear(LAG_COUNT, hidden_size)
        self.hidden = nn.Linear(hidden_size, hidden_size)
        self.output = nn.Linear(hidden_size, 1, bias=False)
        self.load_state_dict(tensors)
        self.register_buffer("mean", series.mean())
        self.register_buffer("deviation", series.std().clamp(min=1e-3))

    def forward(self, windows: torch.Tensor) -> torch.Tensor:
        latest = windows[:, -1:]
        inputs = torch.cat([windows[:, :-1] - latest, latest - self.mean], dim=1) / self.deviation
        correction: torch.Tensor = self.output(self.hidden(self.input(inputs).relu()).relu())
        return windows[:, -1] + self.deviation * correction[:, 0]


def create_network(
    weights: NDArray[np.float32], shell_count: int, series: torch.Tensor
) -> LagNetwork:
    """Return the network for the agent's flat slice `weights`."""
    arrays = unflatten_slice(MANIFEST, weights, shell_count)
    return LagNetwork({name: torch.tensor(array) for name, array in arrays.items()}, series)


class LagTrainer:
    """Implements `sparsefed.Trainer` on one device's `series`."""

    def __init__(self, series: torch.Tensor) -> None:
        self._series = series
        samples = series.unfold(0, LAG_COUNT + HORIZON_STEPS, 1)
        self._windows, self._targets = samples[:, :LAG_COUNT], samples[:, -1]
        # The imports of the first optimizer take seconds, and would leave a short round no step.
        torch.optim.SGD([torch.zeros(1)])

    def train(
        self,
        weights: NDArray[np.float32],
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        network = create_network(weights, shell_count, self._series)
        optimizer = torch.optim.SGD(network.parameters(), LEARNING_RATE_FACTOR * learning_rate)
        generator = np.random.default_rng(seed)
        for _ in range(step_count):
            if not should_continue():
                break
            rows = torch.from_numpy(generator.integers(len(self._targets), size=BATCH_SIZE))
            errors = (network(self._windows[rows]) - self._targets[rows]) / network.deviation
            optimizer.zero_grad()
            errors.square().mean().backward()
            nn.utils.clip_grad_norm_(network.parameters(), 1.0)
            optimizer.step()
        arrays = {name: tensor.numpy() for name, tensor in network.state_dict().items()}
        weights[:] = flatten_slice(MANIFEST, arrays, shell_count)
        return True

    @torch.no_grad()
    def measure_error_ratio(self, weights: NDArray[np.float32], shell_count: int) -> float | None:
        windows, targets = (
            self._windows[-RECENT_SAMPLE_COUNT:],
            self._targets[-RECENT_SAMPLE_COUNT:],
        )
        forecasts = create_network(weights, shell_count, self._series)(windows)
        ratio = float(torch.dist(forecasts, targets) / torch.dist(windows[:, -1], targets))
        return ratio if math.isfinite(ratio) else None
