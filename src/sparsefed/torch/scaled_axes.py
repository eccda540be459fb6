"""Finds the axes of a module that scale with its width.

A narrow slice drops the trailing output channels of its hidden layers. To learn which inputs of the
other layers then disappear, the full module runs with NaN in those channels. Each layer records
which of its inputs are NaN, and replaces them by 0. That follows any sum, concatenation, pooling
or reshape in between. A choice of hidden layers is valid if the module runs at each width.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import replace
from functools import partial
from itertools import groupby
from typing import Any

import torch
from torch import nn

from sparsefed.model.manifest import TensorSpec
from sparsefed.torch.slices import (
    CONVOLUTIONS,
    STATISTICS_LAYERS,
    copy_module,
    create_slice,
    is_depthwise,
    list_tensors,
)

Inputs = tuple[Any, ...]
# PyTorch's layers raise these for a wrong shape.
SHAPE_ERRORS = (AssertionError, IndexError, RuntimeError, ValueError)


def find_scaled_axes(
    module: nn.Module, specs: Sequence[TensorSpec], inputs: Inputs, widths: Sequence[float]
) -> list[TensorSpec]:
    """Return `specs` with `scaled_axes` and `block_counts`. `module` is in evaluation mode."""
    sizes = {name: _count_outputs(layer) for name, layer in module.named_modules()}
    hidden_names = [
        name
        for name in sorted(sizes, key=sizes.__getitem__, reverse=True)
        if sizes[name] > 1 and _trace_channels(module, inputs, [name], widths[0]) is not None
    ]
    scale_layers = partial(_scale_layers, module, specs, inputs, widths)
    if result := scale_layers(hidden_names):
        return result
    # Layers whose outputs are added have the same size, and scale together or not at all.
    result, scaled_names = list(specs), list[str]()
    groups = [list(names) for _, names in groupby(hidden_names, sizes.__getitem__)]
    for names in [*groups, *([name] for name in hidden_names)]:
        if names[0] not in scaled_names and (scaled := scale_layers(scaled_names + names)):
            result, scaled_names = scaled, scaled_names + names
    return result


def list_outputs(output: Any) -> list[torch.Tensor]:
    """Return the tensors in the result of a module."""
    if isinstance(output, dict | list | tuple):
        parts = output.values() if isinstance(output, dict) else output
        return [tensor for part in parts for tensor in list_outputs(part)]
    return [output] if isinstance(output, torch.Tensor) else []


def _scale_layers(
    module: nn.Module,
    specs: Sequence[TensorSpec],
    inputs: Inputs,
    widths: Sequence[float],
    names: Collection[str],
) -> list[TensorSpec] | None:
    """Return the specs with which the outputs of the layers `names` scale, if all widths run."""
    traces = [_trace_channels(module, inputs, names, width) or {} for width in widths]
    tensor_names = {tensor: name for name, tensor in list_tensors(module).items()}
    result = {spec.name: spec for spec in specs}
    for name, layer in module.named_modules():
        masks = [trace[name] for trace in traces if name in trace]
        if (input_count := _count_blocks(masks, widths)) is None:
            return None
        for local_name, tensor in list_tensors(layer).items():
            if counts := _assign_axes(layer, local_name, tensor, input_count, name in names):
                spec = result[tensor_names[tensor]]
                blocks = tuple(counts.get(axis, 1) for axis in range(tensor.dim()))
                result[spec.name] = replace(
                    spec, scaled_axes=tuple(counts), block_counts=blocks * (max(blocks) > 1)
                )
    expected_shapes = [tensor.shape for tensor in list_outputs(module(*inputs))]
    for width in widths:
        try:
            outputs = list_outputs(create_slice(module, result.values(), width)(*inputs))
        except SHAPE_ERRORS:
            return None
        if [tensor.shape for tensor in outputs] != expected_shapes:
            return None
    return list(result.values())


def _assign_axes(
    layer: nn.Module, name: str, tensor: torch.Tensor, input_count: int, scales_outputs: bool
) -> dict[int, int]:
    """Return the block count of each scaled axis. `input_count` is 0 for unscaled inputs."""
    counts = [int(scales_outputs), input_count]
    if _is_channelwise(layer):
        counts = [input_count]
    elif isinstance(layer, nn.Embedding):
        counts = [0, scales_outputs]
    elif isinstance(layer, nn.RNNBase):
        counts[0] *= len(tensor) // layer.hidden_size  # The gates.
        if "_hh_" in name or "_hr_" in name:
            counts[1] = int(scales_outputs)
        elif "_l0" not in name:
            counts[1] = scales_outputs * (1 + layer.bidirectional)
    # The magnitude of `weight_norm` has length 1 on the other axes.
    pairs = enumerate(zip(counts, tensor.shape, strict=False))
    return {axis: int(count) for axis, (count, length) in pairs if count and length > 1}


def _trace_channels(
    module: nn.Module, inputs: Inputs, names: Collection[str], width: float
) -> dict[str, torch.Tensor] | None:
    """Return, by layer, the mask of the dropped inputs. None if an output would be dropped."""
    module, masks = copy_module(module), dict[str, torch.Tensor]()

    def record_inputs(name: str, layer: nn.Module, arguments: Inputs) -> Inputs:
        values = arguments[0].movedim(_get_channel_axis(layer), -1)
        masks[name] = values.isnan().reshape(-1, values.shape[-1]).all(0)
        return arguments[0].nan_to_num(), *arguments[1:]

    def drop_outputs(name: str, layer: nn.Module, _: Inputs, output: Any) -> None:
        for tensor in list_outputs(output):
            values = tensor.movedim(_get_channel_axis(layer), -1)
            if _is_channelwise(layer):
                values[..., masks[name]] = math.nan
            elif name in names:
                size = _count_outputs(layer)
                values[..., _create_mask(values.shape[-1] // size, size, width)] = math.nan

    for name, layer in module.named_modules():
        if _count_outputs(layer) or _is_channelwise(layer):
            layer.register_forward_pre_hook(partial(record_inputs, name))
            layer.register_forward_hook(partial(drop_outputs, name))
    try:
        outputs = list_outputs(module(*inputs))
    except (*SHAPE_ERRORS, AttributeError):  # A layer's first argument may be no tensor.
        return None
    is_valid = set(names) <= masks.keys() and not any(tensor.isnan().any() for tensor in outputs)
    return masks if is_valid else None


def _count_blocks(masks: Sequence[torch.Tensor], widths: Sequence[float]) -> int | None:
    """Return the number of equal blocks whose ends `masks` drop, 0 for none, or None."""
    if not any(mask.any() for mask in masks):
        return 0
    size = len(masks[0])
    for count in range(1, size):
        expected = (_create_mask(count, size // count, width) for width in widths)
        if size % count == 0 and all(map(torch.equal, masks, expected)):
            return count
    return None


def _create_mask(block_count: int, block_length: int, width: float) -> torch.Tensor:
    return (torch.arange(block_length) >= math.ceil(block_length * width)).repeat(block_count)


def _count_outputs(layer: nn.Module) -> int:
    """Return 0 unless `layer` mixes its inputs into channels whose number can change."""
    if isinstance(layer, nn.Linear):
        return layer.out_features
    if isinstance(layer, CONVOLUTIONS) and layer.groups == 1:
        return layer.out_channels
    if isinstance(layer, nn.RNNBase) and not layer.proj_size:
        return layer.hidden_size
    return layer.embedding_dim if isinstance(layer, nn.Embedding) else 0


def _is_channelwise(layer: nn.Module) -> bool:
    """Return whether `layer` has one output for each input channel."""
    if isinstance(layer, nn.LayerNorm | nn.RMSNorm):
        return len(layer.normalized_shape) == 1
    return isinstance(layer, (*STATISTICS_LAYERS, nn.GroupNorm, nn.PReLU)) or is_depthwise(layer)


def _get_channel_axis(layer: nn.Module) -> int:
    if isinstance(layer, CONVOLUTIONS):
        return -1 - len(layer.kernel_size)
    return 1 if isinstance(layer, (*STATISTICS_LAYERS, nn.GroupNorm, nn.PReLU)) else -1
