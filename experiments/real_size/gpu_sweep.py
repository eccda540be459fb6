"""`tools.learning.sweep` with the network, top-k and the optimizer in PyTorch, for wide models.

    echo 'parameter_count=16250000 days=0.1' | python -m experiments.real_size.gpu_sweep

It supports the default preset's compression, optimizer and downlink. It keeps residuals in float32,
clips a step by whole tensors and counts no bytes, so use it to tune and not to report.
"""

import math
import multiprocessing
from functools import partial
from itertools import pairwise

import numpy as np
import torch

from sparsefed.aggregation import optimizer
from sparsefed.forecasting import architecture, forecaster, network
from sparsefed.forecasting.surge.shared_network import SurgeNetwork
from sparsefed.forecasting.training import train_network
from sparsefed.model.weights import compute_weights
from tools.learning import federated, sweep

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
to_tensor = partial(torch.as_tensor, dtype=torch.float32, device=DEVICE)


def subtract_clipped(weights, change) -> None:
    factor = network.STEP_NORM_LIMIT / change.norm().clamp(min=network.STEP_NORM_LIMIT)
    weights.addcmul_(change, factor, value=-1)


class TorchNetwork:
    """`Network` on the flat tensor `weights`."""

    def __init__(self, manifest, weights, shell_count, multipliers) -> None:
        tensors = {
            span.tensor.name: weights[span.start : span.stop].view(span.tensor.shape)
            for span in manifest.spans
            if span.shell < shell_count
        }
        self.layers = network.Network(tensors, shell_count, multipliers)._layers

    def compute_outputs(self, batch) -> np.ndarray:
        return self.run_forward(to_tensor(batch.windows), to_tensor(batch.context))[1].cpu().numpy()

    def run_forward(self, windows, context):
        activations, newest = [windows], np.s_[-context.shape[1] :]
        sums = context.new_zeros(len(self.layers[0]), context.shape[1])
        for blocks, kernel_size in zip(self.layers, architecture.KERNEL_SIZES, strict=True):
            patches = activations[-1].view(len(activations[-1]) * kernel_size, -1)
            outputs = patches.new_empty(blocks[-1].outputs.stop, patches.shape[1])
            for block in blocks:
                part = outputs[block.outputs]
                inputs = patches[: block.kernel.shape[1]]
                part.addmm_(block.kernel, inputs, beta=0, alpha=block.kernel_gain)
                if block.context_kernel is not None:
                    part[:, newest].addmm_(block.context_kernel, context, alpha=block.kernel_gain)
            activations.append(outputs.relu_())
            for block in blocks:
                part = outputs[block.outputs, newest]
                sums[block.shell].addmv_(part.T, block.head, alpha=block.head_gain)
        return activations, sums.cumsum(0)

    def apply_gradient(self, windows, context, targets, rates) -> None:
        activations, forecasts = self.run_forward(windows, context)
        errors = (forecasts - targets).clamp(-network.ERROR_LIMIT, network.ERROR_LIMIT)
        shell_steps, newest = errors * (rates / len(targets)), np.s_[-len(targets) :]
        steps = torch.zeros_like(activations[-1])
        for layer, blocks in reversed(list(enumerate(self.layers))):
            inputs, outputs = activations[layer : layer + 2]
            for block in blocks:
                head_steps = block.head_gain * shell_steps[block.shell]
                steps[block.outputs, newest].addr_(block.head, head_steps)
                subtract_clipped(block.head, outputs[block.outputs, newest] @ head_steps)
            steps *= outputs > 0
            patches = inputs.view(-1, steps.shape[1])
            input_steps, start = torch.empty_like(patches), 0
            for block in blocks:
                part, fan_in = steps[block.outputs], block.kernel.shape[1]
                if layer == 0:
                    part *= block.kernel_gain
                    subtract_clipped(block.context_kernel, part[:, newest] @ context.T)
                else:
                    torch.mm(block.kernel[:, start:fan_in].T, part, out=input_steps[start:fan_in])
                    start = fan_in
                subtract_clipped(block.kernel, part @ patches[:fan_in].T)
            steps = input_steps.view(inputs.shape)


class Session:
    """Collects the batches of `train_network`, and replays all steps as one CUDA graph."""

    def __init__(self, manifest, shell_count, multipliers) -> None:
        self.weights = torch.zeros(manifest.shell_bounds[shell_count], device=DEVICE)
        self.network = TorchNetwork(manifest, self.weights, shell_count, multipliers)
        self.batches, self.buffers, self.graph = [], None, None

    def apply_gradient(self, batch, targets, rates) -> None:
        self.batches.append((batch.windows, batch.context, targets, rates))

    def compute_change(self, published, full_step_count):
        batches, self.batches = self.batches, []
        batches += [tuple(map(np.zeros_like, batches[0]))] * (full_step_count - len(batches))
        arrays = [to_tensor(np.array(values)) for values in zip(*batches, strict=True)]
        if self.buffers is None:
            self.buffers = [array.clone() for array in arrays]
            if DEVICE == "cuda":
                self.run_steps()  # cuBLAS cannot initialize during a capture.
                self.graph = torch.cuda.CUDAGraph()
                with torch.cuda.graph(self.graph):
                    self.run_steps()
        for buffer, array in zip(self.buffers, arrays, strict=True):
            buffer.copy_(array)
        self.weights.copy_(published)
        (self.graph.replay if self.graph else self.run_steps)()
        return self.weights - published

    def run_steps(self) -> None:
        for batch in zip(*self.buffers, strict=True):
            self.network.apply_gradient(*batch)


class TorchFederation(federated.Federation):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        manifest = self.manifest
        sizes = [span.stop - span.start for span in manifest.spans]
        self.span_indices = to_tensor(np.repeat(np.arange(len(sizes), dtype="i1"), sizes)).long()
        steps = to_tensor([span.tensor.lattice_step for span in manifest.spans])
        self.lattice_steps = steps[self.span_indices]
        self.initial_weights = to_tensor(compute_weights(manifest, self.state.lattice))
        self.master, self.moment, self.lattice, self.sums = self.initial_weights.new_zeros(
            4, manifest.parameter_count
        )
        self.lattices = {0: self.lattice.char()}
        self.surge_spans = [s for s in manifest.spans if s.tensor.name.startswith("surge")]
        self.sessions = [
            Session(manifest, shell + 1, self.multipliers) for shell in range(manifest.shell_count)
        ]

    def create_network(self, tier, version):
        weights = self._compute_weights(version)
        return TorchNetwork(self.manifest, weights, self._get_shell_count(tier), self.multipliers)

    def _compute_weights(self, version):
        return self.initial_weights + self.lattice_steps * self.lattices[version]

    def _compute_tensors(self, tier, version):
        return self._copy_surge_tensors(self._compute_weights(version))

    def _copy_surge_tensors(self, weights):
        return {
            s.tensor.name: weights[s.start : s.stop].view(s.tensor.shape).cpu().numpy().copy()
            for s in self.surge_spans
        }

    def _run_contact(self, tier, rank, published) -> None:
        recipe, shell_count = self.plan.recipe, self._count_trained_shells(tier)
        session = self.sessions[shell_count - 1]
        published = published[: len(session.weights)]
        index, step_count, rate, seed = self._draw_assignment(tier, rank)
        data = self.dataset.training_sets[index]
        train_network(session, data, step_count, rate, seed, lambda: True)
        tensors = self._copy_surge_tensors(published)
        surge_network = SurgeNetwork.from_tensors(tensors)
        surge_network.apply_gradient(self.examples[index], rate * step_count, seed)
        surge_weights = to_tensor(np.concatenate([values.ravel() for values in tensors.values()]))
        change = session.compute_change(published, recipe.step_count)
        part = slice(self.surge_spans[0].start, self.surge_spans[-1].stop)
        change[part] = surge_weights - published[part]
        if (tier, rank) not in self.residuals:
            self.residuals[tier, rank] = change.new_zeros(self._get_size(tier))
        residual = self.residuals[tier, rank][: len(change)].add_(change)
        self._send_update(residual, self.plan.shells[shell_count - 1])
        for shell in range(shell_count):
            self.update_counts[shell] += 1
        self.held_versions[tier][rank] = self.version

    def _send_update(self, residual, shell_plan) -> None:
        magnitudes, indices = residual.abs().topk(shell_plan.nonzero_count, sorted=False)
        groups = self.span_indices[indices]
        is_member = groups == torch.arange(len(self.manifest.spans), device=DEVICE)[:, None]
        is_member &= magnitudes > 0
        means = (is_member * magnitudes).sum(1) / is_member.sum(1).clamp(min=1)
        values = means[groups] * residual[indices].sign()
        bound = self.plan.recipe.norm_bound
        values *= bound / values.norm().clamp(min=bound)
        residual.index_add_(0, indices, values, alpha=-1)
        self.sums.index_add_(0, indices, values)

    def _apply_sums(self):
        recipe = self.plan.recipe
        for shell, bounds in enumerate(pairwise(self.manifest.shell_bounds)):
            part = slice(*bounds)
            if self.update_counts[shell]:
                self._apply_rms_step(shell, part)
            gaps = self.master[part] - self.lattice[part]
            move_count = min(self.plan.compute_move_limit(shell, self.version), len(gaps))
            magnitudes, indices = gaps.abs().topk(move_count, sorted=False)
            self.lattice[part][indices] += gaps[indices].sign() * (magnitudes > recipe.dead_zone)
        return self.lattice.char()

    def _apply_rms_step(self, shell, part) -> None:
        recipe, update_count = self.plan.recipe, self.update_counts[shell]
        rate = optimizer.compute_rate(recipe, self.version, update_count)
        means = self.sums[part] / max(update_count, optimizer._MINIMUM_DIVISOR)
        roots = self.moment[part].lerp_(means.square(), 1 - recipe.second_moment_decay).sqrt()
        self.state.step_counts[shell] += 1
        correction = math.sqrt(1 - recipe.second_moment_decay ** self.state.step_counts[shell])
        steps = rate * correction * means / (roots + recipe.damping * roots.mean() + 1e-15)
        master, limit = self.master[part], self.manifest.index_limit
        master.mul_(1 - recipe.weight_decay * rate / recipe.server_rate)
        master.add_(steps).clamp_(-limit, limit)


torch.set_num_threads(1)
torch.set_float32_matmul_precision("high")
forecaster.BATCH_SIZE = 4096
sweep.Federation = TorchFederation

if __name__ == "__main__":
    multiprocessing.set_start_method("spawn")  # CUDA does not survive a fork.
    sweep.main()
