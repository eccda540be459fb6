"""The manifest of a PyTorch module."""

import math
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace

import torch
from torch import nn

from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.torch.scaled_axes import SHAPE_ERRORS, Inputs, find_scaled_axes, list_outputs
from sparsefed.torch.slices import CONVOLUTIONS, copy_module, list_tensors

_INDEX_LIMIT = 127
_LATTICE_STEP = 2.0**-6
_BATCH_SIZE = 2
_MAXIMUM_INPUT_LENGTH = 512


def create_manifest(
    module: nn.Module,
    example_inputs: torch.Tensor | Inputs | None = None,
    widths: Sequence[float] = Manifest.widths,
    seed: int = 0,
) -> Manifest:
    """Describe `module`, and check that it runs at each width. Raises InputError.

    Buffers and frozen parameters are local. Version 0 has the mean and the deviation of each
    tensor. A width that would add no parameter is omitted.

    Args:
        example_inputs: One batch, or a tuple of arguments. By default, a single tensor is tried
            in the shapes that the first layer accepts.
    """
    if not isinstance(module, nn.Module):
        raise InputError(f"module must be an instance of torch.nn.Module, not {module!r:.100}")
    if any(map(nn.parameter.is_lazy, module.parameters())):
        raise InputError("module has a lazy layer without a shape; run it once first")
    if any(isinstance(layer, torch.jit.ScriptModule) for layer in module.modules()):
        raise InputError("module has TorchScript, whose copies cannot train; pass the original")
    specs = [_describe_tensor(name, tensor) for name, tensor in list_tensors(module).items()]
    if all(spec.local for spec in specs):
        raise InputError("module has no parameter that requires a gradient")
    if not widths or widths[-1] != 1 or sorted(widths) != list(widths) or widths[0] <= 0:
        raise InputError(f"widths {tuple(widths)} must be positive, ascending, and end with 1")
    if len(widths) > 1:
        with torch.no_grad(), torch.random.fork_rng(devices=[]):
            module = copy_module(module).eval()
            inputs = _choose_inputs(module, example_inputs)
            specs = find_scaled_axes(module, specs, inputs, widths[:-1])
    sizes = {
        sum(math.prod(spec.get_shape(width)) for spec in specs if not spec.local): width
        for width in widths
    }
    if len(sizes) == 1:
        specs = [replace(spec, scaled_axes=(), block_counts=()) for spec in specs]
    # The attribute selects the planner's defaults for this lattice.
    attributes = {"torch_module": type(module).__name__}
    return Manifest(tuple(specs), tuple(sizes.values()), seed, _INDEX_LIMIT, attributes)


def _describe_tensor(name: str, tensor: torch.Tensor) -> TensorSpec:
    shape = tuple(tensor.shape)
    if not tensor.requires_grad:
        return TensorSpec(name, shape, local=True)
    if tensor.is_complex():
        raise InputError(f"parameter {name!r} is complex; use two real parameters")
    deviation, mean = map(float, torch.std_mean(tensor.detach().double(), correction=0))
    # The mean of random values around 0 is noise.
    mean = mean if abs(mean) > deviation else 0.0
    return TensorSpec(
        name,
        shape,
        initial_scale=float(f"{deviation:.2g}"),
        initial_value=float(f"{mean:.2g}"),
        lattice_step=_LATTICE_STEP,
    )


def _choose_inputs(module: nn.Module, example_inputs: torch.Tensor | Inputs | None) -> Inputs:
    if example_inputs is None:
        for tensor in _generate_inputs(module):
            with suppress(*SHAPE_ERRORS, TypeError):
                if _is_finite(module(tensor)):
                    return (tensor,)
        raise InputError("module runs on no input shape of its first layer; pass example_inputs")
    inputs = example_inputs if isinstance(example_inputs, tuple) else (example_inputs,)
    if not _is_finite(module(*inputs)):
        raise InputError("module returns no tensor for example_inputs, or one that is not finite")
    return inputs


def _is_finite(output: object) -> bool:
    tensors = list_outputs(output)
    return bool(tensors) and all(tensor.isfinite().all() for tensor in tensors)


def _generate_inputs(module: nn.Module) -> Iterator[torch.Tensor]:
    kinds = (nn.Linear, nn.RNNBase, nn.Embedding, *CONVOLUTIONS)
    layer = next((layer for layer in module.modules() if isinstance(layer, kinds)), None)
    dtype = next(module.parameters()).dtype
    if isinstance(layer, nn.Linear):
        yield torch.rand(_BATCH_SIZE, layer.in_features, dtype=dtype)
    for length in range(2, _MAXIMUM_INPUT_LENGTH + 1) if layer is not None else ():
        shapes: list[tuple[int, ...]] = [(length,)]
        if isinstance(layer, nn.Embedding):
            yield torch.zeros(_BATCH_SIZE, length, dtype=torch.long)
        elif isinstance(layer, nn.Linear | nn.RNNBase):
            size = layer.in_features if isinstance(layer, nn.Linear) else layer.input_size
            shapes.insert(0, (length, size))
        elif isinstance(layer, nn.Conv1d):
            shapes = [(layer.in_channels, length), (length, layer.in_channels), *shapes]
        elif isinstance(layer, nn.Conv2d):
            shapes = [(layer.in_channels, length, length)]
        yield from (torch.rand(_BATCH_SIZE, *shape, dtype=dtype) for shape in shapes)
