"""Refuses a new model whose manifest misdescribes a standard PyTorch layer.

Loading a manifest never applies these checks: a running cluster's model must keep its meaning.
"""

import re
from itertools import pairwise

from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest, TensorSpec

_RECURRENT_TENSOR = re.compile(r"(?:weight|bias)_[ih]h(?=_|$)")
_ATTENTION_TENSOR = re.compile(
    r"(?:in_proj_|(?:qkv|c_attn|query_key_value)(?:_proj)?\.)(?:weight|bias)$"
)
_NORMALIZATION_LAYER = re.compile(
    r"(?:norm(?!al(?!i[sz]))|(?<![a-z])[bgl]n(?![a-z]))[^.]*$", re.IGNORECASE
)
# The magnitude and the direction of PyTorch's two implementations of `weight_norm`.
_WEIGHT_NORM_FACTOR = re.compile(r"(?:parametrizations\.[^.]+\.original[01]|weight\w*_[gv])$")
_INTEGER_BUFFERS = ("num_batches_tracked", "position_ids")


def check_new_manifest(manifest: Manifest, *, has_initial_weights: bool) -> None:
    """Raise `InputError` for a tensor that would be sliced, initialized or trained wrongly."""
    shapes = {tensor.name: tensor.shape for tensor in manifest.tensors}
    for tensor in manifest.tensors:
        if tensor.local:
            continue
        # Some libraries store a projection transposed.
        is_transposed = len(tensor.shape) == 2 and tensor.shape[1] == 3 * tensor.shape[0]
        axis = int(is_transposed and bool(_ATTENTION_TENSOR.search(tensor.name)))
        is_sliced = axis in tensor.scaled_axes and manifest.widths[tensor.first_shell] < 1
        is_zero = not has_initial_weights and tensor.initial_value is None
        if is_sliced and not tensor.block_counts and (count := _count_blocks(tensor, shapes)) > 1:
            block_counts = [count if index == axis else 1 for index in range(len(tensor.shape))]
            cause = (
                f"stacks {count} gates or projections, and a narrow slice would hold only the "
                f"first; set block_counts to {block_counts}"
            )
        elif is_zero and _is_normalization_scale(tensor, shapes):
            cause = "is a scale that would start at 0; set initial_value to 1, or explicitly to 0"
        elif is_zero and not tensor.initial_scale and _WEIGHT_NORM_FACTOR.search(tensor.name):
            cause = (
                "is a factor of weight_norm that would start at 0, so that the layer cannot learn; "
                "set initial_value or initial_scale"
            )
        elif tensor.name.endswith(_INTEGER_BUFFERS):
            cause = "is an integer buffer, which cannot be trained; set local to true"
        else:
            continue
        raise InputError(f"manifest: tensor {tensor.name!r} {cause}")
    if not has_initial_weights:
        _check_matrix_products(manifest)


def _check_matrix_products(manifest: Manifest) -> None:
    """In a product of two matrices, as in LoRA or an MLP, each one scales the other's gradient."""
    matrices = [tensor for tensor in manifest.tensors if len(tensor.shape) > 1 and not tensor.local]
    products = [
        (first, second)
        for first, second in pairwise(matrices)
        if first.shape[0] == second.shape[1] or first.shape[1] == second.shape[0]
    ]
    # A reshape hides a product from the shapes, but a model of only zeros has no other factor.
    if len(matrices) > 1 and all(map(_is_zero_by_default, matrices)):
        products.append((matrices[0], matrices[-1]))
    for first, second in products:
        is_sum = _RECURRENT_TENSOR.search(second.name)  # A recurrent layer adds its two products.
        if not is_sum and _is_zero_by_default(first) and _is_zero_by_default(second):
            raise InputError(
                f"manifest: tensors {first.name!r} and {second.name!r} would both start at 0, so "
                "their product has no gradient; set initial_scale for the first, or "
                "initial_value explicitly to 0 if they are not multiplied"
            )


def _is_zero_by_default(tensor: TensorSpec) -> bool:
    return not tensor.initial_scale and tensor.initial_value is None


def _count_blocks(tensor: TensorSpec, shapes: dict[str, tuple[int, ...]]) -> int:
    if _RECURRENT_TENSOR.search(tensor.name):
        shape = shapes.get(_RECURRENT_TENSOR.sub("weight_hh", tensor.name), ())
        # With `proj_size`, only the projection has an axis of the hidden size.
        hidden_shape = shapes.get(_RECURRENT_TENSOR.sub("weight_hr", tensor.name), shape)
        return shape[0] // hidden_shape[1] if len(shape) == len(hidden_shape) == 2 else 1
    return 3 if _ATTENTION_TENSOR.search(tensor.name) else 1


def _is_normalization_scale(tensor: TensorSpec, shapes: dict[str, tuple[int, ...]]) -> bool:
    """In other layers, the weight has several axes, and more than the bias."""
    prefix, _, name = tensor.name.rpartition(".")
    sibling_shapes = [shapes.get(f"{prefix}.{sibling}") for sibling in ("bias", "running_var")]
    is_vector = bool(prefix) and len(tensor.shape) == 1
    # A vector with random values can also be a projection to one output.
    is_scale = is_vector and (not tensor.initial_scale or bool(_NORMALIZATION_LAYER.search(prefix)))
    return name == "weight" and (is_scale or tensor.shape in sibling_shapes)
