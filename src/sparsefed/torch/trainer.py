"""A `sparsefed.Trainer` for a PyTorch module."""

import math
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from sparsefed.errors import InputError
from sparsefed.model.layout import flatten_slice, unflatten_slice
from sparsefed.model.manifest import Manifest
from sparsefed.torch.manifest import create_manifest
from sparsefed.torch.scaled_axes import Inputs
from sparsefed.torch.slices import STATISTICS_LAYERS, create_slice, list_tensors

Batch = tuple[torch.Tensor | Inputs, Any]
OptimizerFactory = Callable[[Iterable[nn.Parameter]], torch.optim.Optimizer]

_DEFAULT_LEARNING_RATE = 0.35  # The recipe's.
_CHANGE_NORM_LIMIT = 0.1
"""Half of the default `norm_bound`. A larger change would wait in the residual, and arrive late."""
_EVALUATION_BATCH_COUNT = 8


class ModuleTrainer:
    """Trains copies of `module` at the device's width. `module` itself does not change.

    Args:
        get_batch: Returns random `(inputs, targets)` of the device's data, or None without any.
        loss: Takes the module's result and the targets.
        create_optimizer: Takes the parameters. The recipe's `learning_rate` scales its rate, by 1
            at the default.
    """

    def __init__(
        self,
        module: nn.Module,
        get_batch: Callable[[], Batch | None],
        loss: Callable[[Any, Any], torch.Tensor] = nn.functional.mse_loss,
        create_optimizer: OptimizerFactory = torch.optim.Adam,
    ) -> None:
        self._module = module
        self._get_batch = get_batch
        self._loss = loss
        self._create_optimizer = create_optimizer
        self._manifest: Manifest | None = None

    def set_manifest(self, manifest: Manifest) -> None:
        """The agent passes the cluster's manifest. Raises InputError if it is another module's."""
        shapes = {name: tuple(tensor.shape) for name, tensor in list_tensors(self._module).items()}
        expected_shapes = {spec.name: spec.shape for spec in manifest.tensors}
        for name in [*expected_shapes, *dict(self._module.named_parameters())]:
            if shapes.get(name) != expected_shapes.get(name):
                raise InputError(
                    f"tensor {name!r} has the shape {shapes.get(name)} in the module, "
                    f"but {expected_shapes.get(name)} in the cluster's manifest"
                )
        self._manifest = manifest

    def load_module(self, weights: NDArray[np.float32], shell_count: int) -> nn.Module:
        """Return a module for inference, with normalization statistics of this device's data."""
        module = self._create_module(weights, shell_count).eval()
        if list(module.buffers()):
            _update_buffers(module, self._list_batches())
        return module

    def train(
        self,
        weights: NDArray[np.float32],
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        module = self._create_module(weights, shell_count).train()
        optimizer = self._create_optimizer(module.parameters())
        for group in optimizer.param_groups:
            group["lr"] *= learning_rate / _DEFAULT_LEARNING_RATE
        has_data = False
        for _ in range(step_count):
            if not should_continue() or (batch := self._read_batch()) is None:
                break
            optimizer.zero_grad()
            loss = self._compute_loss(module, batch)
            if not loss.isfinite():  # One missing value must not discard the other batches.
                continue
            torch.autograd.backward(loss)
            gradients = [value.grad for value in module.parameters() if value.grad is not None]
            if all(value.sum().isfinite() for value in gradients):  # `nanmean` hides one in `loss`.
                optimizer.step()
                has_data = True
        arrays = {name: value.detach().float().numpy() for name, value in module.named_parameters()}
        change = flatten_slice(self._get_manifest(), arrays, shell_count) - weights
        weights += change / max(float(np.linalg.norm(change)) / _CHANGE_NORM_LIMIT, 1)
        return has_data

    def measure_error_ratio(self, weights: NDArray[np.float32], shell_count: int) -> None:
        """A loss has no baseline."""

    @torch.no_grad()
    def measure_loss(self, weights: NDArray[np.float32], shell_count: int) -> float | None:
        module = self.load_module(weights, shell_count)
        losses = [float(self._compute_loss(module, batch)) for batch in self._list_batches()]
        finite_losses = list(filter(math.isfinite, losses))
        return sum(finite_losses) / len(finite_losses) if finite_losses else None

    def _get_manifest(self) -> Manifest:
        self._manifest = self._manifest or create_manifest(self._module)
        return self._manifest

    def _create_module(self, weights: NDArray[np.float32], shell_count: int) -> nn.Module:
        manifest = self._get_manifest()
        if (len(weights),) != tuple(manifest.shell_bounds[shell_count : shell_count + 1]):
            raise InputError(
                f"{len(weights)} weights are not the slice with shell_count {shell_count} of the "
                "trainer's manifest; outside run_agent, call set_manifest(agent.manifest) first"
            )
        module = create_slice(self._module, manifest.tensors, manifest.widths[shell_count - 1])
        tensors = list_tensors(module)
        for name, values in unflatten_slice(manifest, weights, shell_count).items():
            tensors[name].data.copy_(torch.tensor(values))
        return module

    def _compute_loss(self, module: nn.Module, batch: Batch) -> torch.Tensor:
        loss = self._loss(_call_module(module, batch[0]), batch[1])
        if not isinstance(loss, torch.Tensor) or loss.numel() != 1:
            raise InputError(f"loss must return a tensor with one value, not {loss!r:.100}")
        return loss

    def _read_batch(self) -> Batch | None:
        """The first two rows of a single tensor would pass for the inputs and the targets."""
        batch = self._get_batch()
        if batch is not None and not (isinstance(batch, tuple | list) and len(batch) == 2):
            raise InputError(
                f"get_batch must return (inputs, targets) or None, not this {type(batch).__name__}"
            )
        return batch

    def _list_batches(self) -> list[Batch]:
        return list(filter(None, (self._read_batch() for _ in range(_EVALUATION_BATCH_COUNT))))


@torch.no_grad()
def _update_buffers(module: nn.Module, batches: Iterable[Batch]) -> None:
    """Run the layers that have buffers as in training, because those depend on the weights."""
    momenta = {
        layer: layer.momentum for layer in module.modules() if isinstance(layer, STATISTICS_LAYERS)
    }
    for layer in module.modules():
        layer.training = bool(list(layer.buffers(recurse=False)))
    batch_count = 0
    for inputs, _ in batches:
        earlier_buffers = [buffer.clone() for buffer in module.buffers()]
        for statistics_layer in momenta:
            statistics_layer.momentum = 1 / (batch_count + 1)
        _call_module(module, inputs)
        if _count_non_finite(module.buffers()) <= _count_non_finite(earlier_buffers):
            batch_count += 1
            continue
        for buffer, earlier in zip(module.buffers(), earlier_buffers, strict=True):
            buffer.copy_(earlier)  # One missing input would make every forecast NaN.
    for statistics_layer, momentum in momenta.items():
        statistics_layer.momentum = momentum
    module.eval()


def _count_non_finite(tensors: Iterable[torch.Tensor]) -> int:
    return sum(int((~tensor.isfinite()).sum()) for tensor in tensors)


def _call_module(module: nn.Module, inputs: torch.Tensor | Inputs) -> Any:
    return module(*inputs) if isinstance(inputs, tuple) else module(inputs)
