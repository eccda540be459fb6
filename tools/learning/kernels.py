"""Compiled equivalents of a device's training and compression of shell 0, for tuning."""

import numba
import numpy as np

compile_kernel = numba.njit(cache=True, fastmath=True, error_model="numpy")
ZERO, ONE = np.float32(0), np.float32(1)


@compile_kernel
def set_seed(seed):
    np.random.seed(seed)  # noqa: NPY002  A Generator argument costs 20 microseconds a call.


@compile_kernel
def _draw_uniforms(count):
    return np.random.random(count)  # noqa: NPY002


@compile_kernel
def _draw_batch(pool, part, shape, deviations, normals):
    """Like `training._generate_batches`. `deviations` are those of the scale and the context."""
    size, window_size, distance_count = shape
    start, stop = pool.offsets[part], pool.offsets[part + 1]
    rows = start + np.searchsorted(pool.bounds[start:stop], _draw_uniforms(size))
    inputs = np.empty((pool.inputs.shape[1], size), np.float32)
    for index in range(len(inputs)):
        for sample in range(size):
            inputs[index, sample] = pool.inputs[rows[sample], index]
    noise = normals[int(_draw_uniforms(1)[0] * (len(normals) - inputs.size)) :]
    factors, context = np.exp(deviations[0] * noise[:size]), inputs[window_size:]
    for distances in context[:distance_count]:
        for sample in range(size):
            power = np.exp(abs(distances[sample]))
            sinh = (power - ONE / power) / (factors[sample] + factors[sample])
            magnitude = np.log(sinh + np.sqrt(sinh * sinh + ONE))
            distances[sample] = np.copysign(magnitude, distances[sample])
    _add_scaled(context.reshape(-1), noise[size:], deviations[1])
    targets, rates = pool.corrections[rows] / factors, pool.rates[rows] * factors
    return inputs[:window_size], context, targets, rates


@compile_kernel
def _add_scaled(target, values, factor):
    for index in range(len(target)):
        target[index] += np.float32(factor) * values[index]


@compile_kernel
def _subtract_clipped(weights, change, norm_limit):
    flat_change = change.reshape(-1)
    factor = norm_limit / max(np.sqrt(flat_change @ flat_change), norm_limit)
    _add_scaled(weights.reshape(-1), flat_change, -factor)


@compile_kernel
def _apply_mask(values, outputs, gain):
    flat_values, flat_outputs = values.reshape(-1), outputs.reshape(-1)
    for index in range(len(flat_values)):
        flat_values[index] *= np.float32(gain) if flat_outputs[index] > 0 else ZERO
    return values


@compile_kernel
def _apply_relu(values, gain):
    flat_values = values.reshape(-1)
    for index in range(len(flat_values)):
        flat_values[index] = np.float32(gain) * max(flat_values[index], ZERO)
    return values


@compile_kernel
def apply_gradient(network, batch):
    """Like `Network.apply_gradient`. `gains` are the heads' and then the first layer's."""
    windows, context, targets, rates = batch
    kernels, context_kernel, heads, gains, (error_limit, norm_limit) = network
    size = len(targets)
    first = kernels[0] @ windows.reshape(kernels[0].shape[1], -1)
    from_context = context_kernel @ context
    for unit in range(len(first)):
        newest = first[unit, -size:]
        for sample in range(size):
            newest[sample] += from_context[unit, sample]
    activations = [windows, _apply_relu(first, gains[-1])]
    for kernel in kernels[1:]:
        activations.append(_apply_relu(kernel @ activations[-1].reshape(kernel.shape[1], -1), 1.0))
    errors = -targets
    for layer, head in enumerate(heads):
        for unit in range(len(head)):
            newest, weight = activations[layer + 1][unit, -size:], gains[layer] * head[unit]
            for sample in range(size):
                errors[sample] += weight * newest[sample]
    for sample in range(size):
        errors[sample] = min(max(errors[sample], -error_limit), error_limit) * rates[sample] / size
    steps = np.zeros_like(activations[-1])
    for layer in range(len(kernels) - 1, -1, -1):
        kernel, head, outputs = kernels[layer], heads[layer], activations[layer + 1]
        head_change = np.empty_like(head)
        for unit in range(len(head)):
            newest, unit_steps = outputs[unit, -size:], steps[unit, -size:]
            weight, total = gains[layer] * head[unit], ZERO
            for sample in range(size):
                unit_steps[sample] += weight * errors[sample]
                total += newest[sample] * errors[sample]
            head_change[unit] = gains[layer] * total
        _subtract_clipped(head, head_change, norm_limit)
        _apply_mask(steps, outputs, 1.0 if layer else gains[-1])
        change = steps @ activations[layer].reshape(kernel.shape[1], -1).T
        if layer:
            steps = (kernel.T @ steps).reshape(activations[layer].shape)
        else:
            _subtract_clipped(context_kernel, steps[:, -size:].copy() @ context.T, norm_limit)
        _subtract_clipped(kernel, change, norm_limit)


@compile_kernel
def apply_steps(network, pool, index, step_counts, rate, shape, deviations, normals):
    """`step_counts` are those with the ordinary inputs, and with those of a new device."""
    for kind in range(2):
        for _ in range(step_counts[kind]):
            batch = _draw_batch(pool, 2 * index + kind, shape, deviations, normals)
            batch[3][:] *= np.float32(rate)
            apply_gradient(network, batch)


@compile_kernel
def compute_surge_gradients(kernel, head, prior, pool, index, counts, input_noise, normals):
    """Like `SurgeNetwork.compute_gradients`."""
    gradients = np.zeros_like(kernel)
    for label, count in enumerate(counts):
        part = 2 * index + label
        rows = pool.surge_inputs[pool.surge_offsets[part] : pool.surge_offsets[part + 1]]
        if len(rows) == 0:
            continue
        size, (row_share, noise_share) = count * kernel.shape[1], _draw_uniforms(2)
        inputs = input_noise * normals[int(noise_share * (len(normals) - size)) :][:size]
        inputs = inputs.reshape(count, -1)
        for sample in range(count):  # The rows are in random order.
            _add_scaled(inputs[sample], rows[(int(row_share * len(rows)) + sample) % len(rows)], 1)
        steps = _apply_relu(inputs @ kernel.T, 1.0)
        errors = 1 / (1 + np.exp(-(steps @ head) - prior)) - label
        for sample, error in enumerate(errors * pool.surge_shares[part] / count):
            for unit in range(len(head)):
                steps[sample, unit] = error * head[unit] * (steps[sample, unit] > 0)
        gradients += steps.T @ inputs
    return gradients


@compile_kernel
def transfer_update(residual, sums, threshold, stops, is_exact, norm_bound):
    """Move the values from `threshold` up to `sums`, with one magnitude until each of `stops`."""
    indices, count = np.empty(len(residual) + 1, np.int32), 0
    for index in range(len(residual)):
        indices[count] = index
        count += abs(residual[index]) >= threshold
    indices = indices[:count]
    magnitudes, start = np.abs(residual[indices]).astype(np.float64), 0
    for stop in np.searchsorted(indices, stops):
        if start < stop and not is_exact:
            magnitudes[start:stop] = np.rint(magnitudes[start:stop].mean())
        start = stop
    factor = norm_bound / max(np.sqrt(np.square(magnitudes).sum()), norm_bound)
    for position, index in enumerate(indices):
        value = int(factor * magnitudes[position]) * np.sign(residual[index])
        residual[index] -= value
        sums[index] += value
