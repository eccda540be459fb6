"""The nested strided convolutional network: forward pass and in-place gradient step.

A layer's activations are `[channel, position * sample]`. Positions are stored in digit-reversed
order, so each convolution is one matrix product on a reshaped view, and the newest position is
last. Channels of a shell read only their own and narrower shells, so one pass gives the output of
every width. There are no biases: the mask of observed rows is the constant input. The context
is added to the first layer at its newest position.
"""

import math
import threading
from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np

from sparsefed.forecasting import architecture
from sparsefed.forecasting.architecture import (
    Multipliers,
    compute_head_gain,
    compute_kernel_gain,
    get_context_name,
    get_head_name,
    get_kernel_name,
)
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.quantiles.correction import Correction
from sparsefed.process.threads import process_parts

GRADIENT_CHUNK_SIZE = 1 << 17
"""The most elements of a gradient that are clipped together, or exist at a time in shell 0."""
ERROR_LIMIT = 4.0
"""The error, in scales of its row, above which the loss is linear."""
STEP_NORM_LIMIT = 0.1
"""The largest change of one tensor in one step. Without it, outliers make SGD diverge."""
_MINIMUM_PRODUCT_ROW_COUNT = 100  # BLAS copies the right factor for each part of a product.
_LARGE_PRODUCT_ROW_COUNT = 320  # With as many columns. More would leave threads without a part.
_MAXIMUM_COPIED_SHARE = 0.25  # Of a kernel's rows. It bounds the memory of their copy.
_MINIMUM_SKIPPED_SHARE = 0.3  # With fewer, copying the other rows costs more than their product.


@dataclass(frozen=True)
class _Block:
    """The output channels that one shell adds to one layer."""

    shell: int
    outputs: slice
    kernel: Floats  # [output, input channel * tap]
    kernel_gain: float
    head: Floats
    head_gain: float
    context_kernel: Floats | None  # [output, context input]


@dataclass(frozen=True)
class Batch:
    """The network's input for some samples."""

    windows: Floats  # [channel, position * sample]
    context: Floats  # [context input, sample]


def gather_windows(channels: Floats, origin_rows: Rows) -> Floats:
    """Return the network's input for the windows that end at `origin_rows`.

    Rows before the first repeat the first.
    """
    kernel_sizes = architecture.KERNEL_SIZES
    offsets = np.arange(1 - math.prod(kernel_sizes), 1).reshape(kernel_sizes[::-1]).T
    return channels.take((offsets.reshape(-1, 1) + origin_rows).ravel(), axis=1, mode="clip")


class Network:
    """A view of one slice's tensors, which `apply_gradient` changes in place."""

    def __init__(
        self, tensors: Mapping[str, Floats], shell_count: int, multipliers: Multipliers
    ) -> None:
        self.correction = Correction.from_tensors(tensors)
        self.step_tolerance = 0.0
        """A step may omit a smaller change of a weight in an outer shell's large kernel."""
        self._shell_count = shell_count
        self._layers = [
            _create_blocks(tensors, layer, shell_count, multipliers)
            for layer in range(len(architecture.KERNEL_SIZES))
        ]

    def list_small_tensors(self) -> tuple[list[Floats], list[Floats]]:
        """Return views of shell 0: its first layer's kernels, and its heads and small kernels."""
        first, *later = (blocks[0] for blocks in self._layers)
        inputs = [kernel for kernel in (first.kernel, first.context_kernel) if kernel is not None]
        kernels = [block.kernel for block in later if block.kernel.size <= GRADIENT_CHUNK_SIZE]
        return inputs, [block.head for block in (first, *later)] + kernels

    def compute_outputs(self, batch: Batch) -> Floats:
        """Return `outputs[shell, sample]`: the output of the slice that ends with each shell."""
        layers = _prune_layers(self._layers)
        return self._apply_heads(layers, _compute_activations(layers, batch))

    def apply_gradient(self, batch: Batch, targets: Floats, rates: Floats) -> None:
        """Take one SGD step on the Huber loss, with a learning rate for each sample.

        Each shell descends the loss of the slice that it completes. Narrower shells get no
        gradient from it, so wide devices cannot make the narrow slice worse.
        """
        activations = _compute_activations(self._layers, batch)
        errors = self._apply_heads(self._layers, activations) - targets
        errors = np.clip(errors, -ERROR_LIMIT, ERROR_LIMIT)
        shell_steps = errors * (rates / len(targets))
        steps = np.zeros_like(activations[-1])
        for layer in reversed(range(len(self._layers))):
            outputs = activations[layer + 1]
            newest = np.s_[-len(targets) :]
            for block in self._layers[layer]:
                head_steps = block.head_gain * shell_steps[block.shell]
                steps[block.outputs, newest] += block.head[:, None] * head_steps
                _subtract_clipped(block.head, outputs[block.outputs, newest] @ head_steps, 1.0)
            steps *= outputs > 0
            steps = self._update_kernels(layer, activations[layer], batch.context, steps)

    def _apply_heads(self, layers: list[list[_Block]], activations: list[Floats]) -> Floats:
        """Sum the heads, each of which reads the newest position of its layer."""
        sample_count = activations[-1].shape[1]
        shell_sums = np.zeros((self._shell_count, sample_count), activations[0].dtype)
        for blocks, outputs in zip(layers, activations[1:], strict=True):
            for block in blocks:
                newest = outputs[block.outputs, -sample_count:]
                shell_sums[block.shell] += block.head_gain * (block.head @ newest)
        return np.cumsum(shell_sums, axis=0)

    def _update_kernels(
        self, layer: int, inputs: Floats, context: Floats, output_steps: Floats
    ) -> Floats:
        """Update one layer's kernels, and return the scaled gradient of its inputs.

        Each shell's inputs get their gradient from that shell's kernel only.
        """
        patches = inputs.reshape(-1, output_steps.shape[1])
        input_steps, own_start = np.empty_like(patches), 0
        for block in self._layers[layer]:
            steps, fan_in = output_steps[block.outputs], block.kernel.shape[1]
            if block.kernel_gain != 1:
                steps *= block.kernel_gain
            if block.context_kernel is not None:
                change = steps[:, -context.shape[1] :] @ context.T
                _subtract_clipped(block.context_kernel, change, 1.0)
            if layer > 0:
                own = slice(own_start, fan_in)
                _multiply_matrices(block.kernel[:, own].T, steps, input_steps[own])
                own_start = fan_in
            rows = None
            if block.shell and block.kernel.size > GRADIENT_CHUNK_SIZE:
                rows = _select_changed_rows(steps, patches[:fan_in], self.step_tolerance)
            _update_kernel(block.kernel, steps, patches[:fan_in], rows)
        return input_steps.reshape(inputs.shape)


def _prune_layers(layers: list[list[_Block]]) -> list[list[_Block]]:
    """Omit outer channels that no nonzero head reads. Outer heads start at 0, and move slowly."""
    used_shells = (block.shell for blocks in layers for block in blocks if block.head.any())
    stop = max(used_shells, default=0) + 1
    last_blocks = layers[-1][:1]
    for block in layers[-1][1:stop]:
        kernel, head, start = block.kernel, block.head, last_blocks[-1].outputs.stop
        if len(rows := np.flatnonzero(head)) <= _MAXIMUM_COPIED_SHARE * len(head):
            kernel, head = kernel[rows], head[rows]
        outputs = slice(start, start + len(head))
        last_blocks.append(replace(block, outputs=outputs, kernel=kernel, head=head))
    return [*(blocks[:stop] for blocks in layers[:-1]), last_blocks]


def _compute_activations(layers: list[list[_Block]], batch: Batch) -> list[Floats]:
    activations = [batch.windows]
    for blocks, kernel_size in zip(layers, architecture.KERNEL_SIZES, strict=True):
        patches = activations[-1].reshape(len(activations[-1]) * kernel_size, -1)
        outputs = np.empty((blocks[-1].outputs.stop, patches.shape[1]), patches.dtype)
        for block in blocks:
            block_outputs = outputs[block.outputs]
            _multiply_matrices(block.kernel, patches[: block.kernel.shape[1]], block_outputs)
            if block.context_kernel is not None:
                newest = np.s_[-batch.context.shape[1] :]
                block_outputs[:, newest] += block.context_kernel @ batch.context
            if block.kernel_gain != 1:
                block_outputs *= block.kernel_gain
        activations.append(np.maximum(outputs, 0, out=outputs))
    return activations


def _list_row_chunks(matrix: Floats, minimum_row_count: int) -> list[slice]:
    row_count = max(GRADIENT_CHUNK_SIZE // matrix.shape[1], minimum_row_count)
    return [slice(start, start + row_count) for start in range(0, len(matrix), row_count)]


def _multiply_matrices(left: Floats, right: Floats, product: Floats) -> None:
    if left.size <= GRADIENT_CHUNK_SIZE:
        np.matmul(left, right, out=product)
    else:
        row_count = min(max(right.shape[1], _MINIMUM_PRODUCT_ROW_COUNT), _LARGE_PRODUCT_ROW_COUNT)
        process_parts(
            lambda rows: np.matmul(left[rows], right, out=product[rows]),
            _list_row_chunks(left, row_count),
        )


def _select_changed_rows(steps: Floats, inputs: Floats, tolerance: float) -> Rows | None:
    """Return the rows of `steps @ inputs.T` that may reach `tolerance`, or None if most may."""
    is_skipped = np.abs(steps) @ np.abs(inputs).max(axis=0) < tolerance
    return np.flatnonzero(~is_skipped) if is_skipped.mean() >= _MINIMUM_SKIPPED_SHARE else None


def _update_kernel(
    kernel: Floats, output_steps: Floats, inputs: Floats, selected_rows: Rows | None
) -> None:
    clipped_count = _list_row_chunks(kernel, 1)[0].stop
    part_length = math.ceil(_MINIMUM_PRODUCT_ROW_COUNT / clipped_count) * clipped_count
    # In the smallest tier, a new array for each part would be mapped, and cost its page faults.
    thread_state = threading.local()

    def update_rows(part: slice) -> None:
        if not hasattr(thread_state, "buffer"):
            shape, dtype = kernel[:part_length].shape, np.result_type(output_steps, inputs)
            thread_state.buffer = np.empty(shape, dtype)
        rows = part if selected_rows is None else selected_rows[part]
        weights = kernel[rows]
        changes = np.matmul(output_steps[rows], inputs.T, out=thread_state.buffer[: len(weights)])
        for start in range(0, len(changes), clipped_count):
            change = changes[start : start + clipped_count]
            _subtract_clipped(weights[start:][: len(change)], change, len(change) / len(kernel))
        if selected_rows is not None:
            kernel[rows] = weights

    starts = range(0, len(kernel if selected_rows is None else selected_rows), part_length)
    process_parts(update_rows, [slice(start, start + part_length) for start in starts])


def _subtract_clipped(weights: Floats, change: Floats, tensor_share: float) -> None:
    """Subtract `change` from `weights`, which are `tensor_share` of a tensor's elements."""
    squared_limit = STEP_NORM_LIMIT**2 * tensor_share
    squared_norm = float(np.vdot(change, change))
    if squared_norm > squared_limit:
        change *= math.sqrt(squared_limit / squared_norm)
    weights -= change


def _create_blocks(
    tensors: Mapping[str, Floats], layer: int, shell_count: int, multipliers: Multipliers
) -> list[_Block]:
    blocks, start = [], 0
    for shell in range(shell_count):
        kernel = tensors[get_kernel_name(layer, shell)]
        output_count = len(kernel)
        blocks.append(
            _Block(
                shell=shell,
                outputs=slice(start, start + output_count),
                kernel=kernel.reshape(output_count, -1),
                kernel_gain=compute_kernel_gain(layer, output_count, multipliers),
                head=tensors[get_head_name(layer, shell)],
                head_gain=compute_head_gain(shell, output_count, multipliers),
                context_kernel=None if layer else tensors.get(get_context_name(shell)),
            )
        )
        start += output_count
    return blocks
