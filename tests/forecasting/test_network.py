import itertools
import math

import numpy as np
import pytest
import torch
from torch.nn import functional

from sparsefed.forecasting import architecture, network
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.network import Batch, Network, gather_windows
from sparsefed.forecasting.series import create_blank_series
from sparsefed.model.layout import unflatten_slice

CONFIG = ForecasterConfig(parameter_count=20_000)
MANIFEST = create_manifest(CONFIG)
ORIGIN_ROWS = np.array([20, 21, 35, 50, 63])
WINDOW_LENGTH = math.prod(architecture.KERNEL_SIZES)
SERIES = create_blank_series(CONFIG.design, len(CONFIG.columns))
CHANNEL_COUNT, CONTEXT_COUNT = len(SERIES.channels), len(SERIES.context)
CONTEXT = np.random.default_rng(0).normal(size=(CONTEXT_COUNT, len(ORIGIN_ROWS)))


def create_inputs(shell_count):
    generator = np.random.default_rng(shell_count)
    weights = generator.normal(0, 0.2, MANIFEST.shell_bounds[shell_count])
    channels = generator.normal(size=(CHANNEL_COUNT, 64))
    return weights, channels, generator.normal(0, 3, len(ORIGIN_ROWS))


def create_network(weights, shell_count):
    return Network(unflatten_slice(MANIFEST, weights, shell_count), shell_count, CONFIG.multipliers)


def compute_torch_output(tensors, shell_count, channels):
    """The same slice as ordinary Conv1d layers on `[sample, channel, time]`."""
    hidden = torch.tensor(
        np.array([channels[:, row + 1 - WINDOW_LENGTH : row + 1] for row in ORIGIN_ROWS])
    )
    output = 0
    for layer, kernel_size in enumerate(architecture.KERNEL_SIZES):
        blocks = []
        for shell in range(shell_count):
            kernel = tensors[architecture.get_kernel_name(layer, shell)]
            kernel = kernel * architecture.compute_kernel_gain(
                layer, len(kernel), CONFIG.multipliers
            )
            block = functional.conv1d(hidden[:, : kernel.shape[1]], kernel, stride=kernel_size)
            if layer == 0:
                context_kernel = tensors[architecture.get_context_name(shell)]
                gain = architecture.compute_kernel_gain(layer, len(kernel), CONFIG.multipliers)
                block[:, :, -1] += gain * (context_kernel @ torch.tensor(CONTEXT)).T
            blocks.append(block.relu())
            head = tensors[architecture.get_head_name(layer, shell)]
            gain = architecture.compute_head_gain(shell, len(head), CONFIG.multipliers)
            output += blocks[-1][:, :, -1] @ head * gain
        hidden = torch.cat(blocks, dim=1)
    return output


def create_torch_tensors(weights, shell_count):
    tensors = unflatten_slice(MANIFEST, weights, shell_count)
    return {name: torch.tensor(values, requires_grad=True) for name, values in tensors.items()}


@pytest.mark.parametrize("shell_count", [1, 2, 3])
def test_one_pass_gives_the_pytorch_output_of_every_width(shell_count):
    weights, channels, _ = create_inputs(shell_count)
    tensors = create_torch_tensors(weights, shell_count)
    batch = Batch(gather_windows(channels, ORIGIN_ROWS), CONTEXT)
    outputs = create_network(weights, shell_count).compute_outputs(batch)
    for shell in range(shell_count):
        expected = compute_torch_output(tensors, shell + 1, channels)
        np.testing.assert_allclose(outputs[shell], expected.detach(), rtol=1e-10)


@pytest.mark.parametrize(
    ("zero_shells", "skipped_shells"), [([1, 2], [1, 2]), ([2], [2]), ([1], [])]
)
def test_forward_pass_skips_outer_shells_whose_heads_are_zero(zero_shells, skipped_shells):
    weights, channels, _ = create_inputs(3)
    tensors = unflatten_slice(MANIFEST, weights, 3)
    for layer, shell in itertools.product(range(3), zero_shells):
        tensors[architecture.get_head_name(layer, shell)][:] = 0
    torch_tensors = create_torch_tensors(weights, 3)
    expected = [compute_torch_output(torch_tensors, n, channels).detach() for n in (1, 2, 3)]
    for shell in skipped_shells:
        tensors[architecture.get_kernel_name(1, shell)][:] = np.nan
    batch = Batch(gather_windows(channels, ORIGIN_ROWS), CONTEXT)
    outputs = create_network(weights, 3).compute_outputs(batch)
    np.testing.assert_allclose(outputs, expected, rtol=1e-10)


@pytest.mark.parametrize("pruned_shell", [1, 2])
@pytest.mark.parametrize("used_rows", [[], [0, 3]])
def test_forward_pass_skips_last_channels_whose_heads_are_zero(pruned_shell, used_rows):
    weights, channels, _ = create_inputs(3)
    tensors = unflatten_slice(MANIFEST, weights, 3)
    head = tensors[architecture.get_head_name(2, pruned_shell)]
    unused_rows = np.delete(np.arange(len(head)), used_rows)
    head[unused_rows] = 0
    torch_tensors = create_torch_tensors(weights, 3)
    expected = [compute_torch_output(torch_tensors, n, channels).detach() for n in (1, 2, 3)]
    tensors[architecture.get_kernel_name(2, pruned_shell)][unused_rows] = np.nan
    batch = Batch(gather_windows(channels, ORIGIN_ROWS), CONTEXT)
    outputs = create_network(weights, 3).compute_outputs(batch)
    np.testing.assert_allclose(outputs, expected, rtol=1e-10)


@pytest.mark.parametrize("shell_count", [1, 2, 3])
@pytest.mark.parametrize("chunk_size", [100, 10**6])
def test_gradients_equal_pytorch(shell_count, chunk_size, monkeypatch):
    monkeypatch.setattr(network, "GRADIENT_CHUNK_SIZE", chunk_size)
    weights, channels, targets = create_inputs(shell_count)
    tensors = create_torch_tensors(weights, shell_count)
    sample_weights = np.linspace(0.5, 1.5, len(targets))
    rate = 1e-5  # Small enough that no step is clipped.

    stepped = weights.copy()
    batch = Batch(gather_windows(channels, ORIGIN_ROWS), CONTEXT)
    create_network(stepped, shell_count).apply_gradient(batch, targets, rate * sample_weights)
    gradients = unflatten_slice(MANIFEST, (weights - stepped) / rate, shell_count)

    for shell in range(shell_count):
        output = compute_torch_output(tensors, shell + 1, channels)
        losses = functional.huber_loss(
            output, torch.tensor(targets), reduction="none", delta=network.ERROR_LIMIT
        )
        names = [name for name in tensors if f".shell{shell}." in name]
        loss = (losses * torch.tensor(sample_weights)).mean()
        expected = torch.autograd.grad(loss, [tensors[name] for name in names])
        for name, expected_gradient in zip(names, expected, strict=True):
            assert expected_gradient.abs().max() > 1e-4
            np.testing.assert_allclose(gradients[name], expected_gradient, atol=1e-9, err_msg=name)


def test_a_step_omits_only_changes_below_its_tolerance(monkeypatch):
    monkeypatch.setattr(network, "GRADIENT_CHUNK_SIZE", 100)
    weights, channels, targets = create_inputs(3)
    for shell in (1, 2):
        unflatten_slice(MANIFEST, weights, 3)[architecture.get_head_name(2, shell)][::2] *= 1e-5
    batch, results = Batch(gather_windows(channels, ORIGIN_ROWS), CONTEXT), []
    for tolerance in (0, 1e-10):
        results.append(weights.copy())
        model = create_network(results[-1], 3)
        model.step_tolerance = tolerance
        model.apply_gradient(batch, targets, np.full(len(targets), 1e-6))
    exact, approximate = results
    assert np.count_nonzero(approximate == weights) > np.count_nonzero(exact == weights) + 100
    np.testing.assert_allclose(approximate, exact, rtol=0, atol=1e-10)


def test_a_step_changes_each_tensor_by_a_bounded_norm(monkeypatch):
    monkeypatch.setattr(network, "GRADIENT_CHUNK_SIZE", 100)
    weights, channels, targets = create_inputs(3)
    stepped = weights.copy()
    rates = np.full(len(targets), 1e6)
    create_network(stepped, 3).apply_gradient(
        Batch(gather_windows(channels, ORIGIN_ROWS), CONTEXT), targets, rates
    )
    norms = list(map(np.linalg.norm, unflatten_slice(MANIFEST, stepped - weights, 3).values()))
    assert max(norms) == pytest.approx(network.STEP_NORM_LIMIT)


def test_a_window_before_the_first_row_repeats_that_row():
    windows = gather_windows(np.array([[7.0, 8.0, 9.0]]), np.array([1]))
    assert sorted(windows[0]) == [7.0] * (WINDOW_LENGTH - 1) + [8.0]
