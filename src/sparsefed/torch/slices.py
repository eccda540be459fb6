"""Copies of a module whose tensors have the shapes of a narrower slice."""

import copy
from collections.abc import Iterable
from typing import Any

import torch
from torch import nn

from sparsefed.model.manifest import TensorSpec

CONVOLUTIONS = (nn.Conv1d, nn.Conv2d, nn.Conv3d)
STATISTICS_LAYERS = (
    *(nn.BatchNorm1d, nn.BatchNorm2d, nn.BatchNorm3d),
    *(nn.InstanceNorm1d, nn.InstanceNorm2d, nn.InstanceNorm3d),
)


def list_tensors(module: nn.Module) -> dict[str, torch.Tensor]:
    """Return the parameters and buffers. One that several layers share has only its first name."""
    return dict(module.named_parameters()) | dict(module.named_buffers())


def copy_module(module: nn.Module) -> nn.Module:
    # `deepcopy` refuses a computed weight, which `nn.utils.weight_norm` keeps as an attribute.
    computed_weights: dict[int, Any] = {
        id(value): value.detach()
        for layer in module.modules()
        for value in vars(layer).values()
        if isinstance(value, torch.Tensor) and not value.is_leaf
    }
    return copy.deepcopy(module, computed_weights)


def create_slice(module: nn.Module, specs: Iterable[TensorSpec], width: float) -> nn.Module:
    """Return a copy of `module` that has the leading part of each scaled axis."""
    result = copy_module(module)
    tensors = list_tensors(result)
    depthwise_layers = list(filter(is_depthwise, result.modules()))
    for spec in specs:
        tensor = tensors[spec.name]
        for axis, (count, length) in enumerate(spec.get_blocks(width)):
            blocks = torch.unflatten(tensor.data, axis, (count, -1)).narrow(axis + 1, 0, length)
            tensor.data = blocks.flatten(axis, axis + 1).clone()
    for layer in result.modules():
        _update_sizes(layer, layer in depthwise_layers)
    return result


def is_depthwise(layer: nn.Module) -> bool:
    if not isinstance(layer, CONVOLUTIONS):
        return False
    return layer.in_channels == layer.out_channels == layer.groups != 1


def _update_sizes(layer: Any, was_depthwise: bool) -> None:
    """Other layers take their sizes from their tensors."""
    if isinstance(layer, nn.RNNBase):
        layer.input_size = layer.get_parameter("weight_ih_l0").shape[1]
        if not layer.proj_size:
            layer.hidden_size = layer.get_parameter("weight_hh_l0").shape[1]
    elif isinstance(layer, nn.LayerNorm | nn.RMSNorm) and layer.weight is not None:
        layer.normalized_shape = tuple(layer.weight.shape)
    elif isinstance(layer, STATISTICS_LAYERS) and (tensors := list_tensors(layer)):
        layer.num_features = len(next(iter(tensors.values())))
    elif was_depthwise:
        layer.groups = layer.in_channels = layer.out_channels = len(next(layer.parameters()))
