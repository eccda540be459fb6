"""Train ordinary PyTorch modules with the product's planner, codec and optimizer, without sockets.

    python -m tools.learning.modules lstm:load:1 mlp:map:32 --recipe '{"weight_decay": 0}'

A trial is MODULE:TASK:DEVICE_COUNT. One device has rounds of 1 s and 1 GB a day, as in a first
experiment; a fleet has 10 MB a day and three tiers. Each line has the test loss of every width
that is in use, and that of the module trained on all data with Adam.
"""

import argparse
import json
from collections import Counter
from functools import partial

import numpy as np
import torch
from torch import nn

from sparsefed.aggregation.optimizer import apply_sums, create_state
from sparsefed.aggregation.publication import select_moves
from sparsefed.budget.planner import create_plan
from sparsefed.budget.recipe import Recipe, change_recipe
from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import compress_update
from sparsefed.model.fixed_point import to_fixed_point
from sparsefed.model.weights import compute_weights
from sparsefed.protocol.tiers import TIERS, get_shell_count
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.torch import ModuleTrainer, create_manifest

WINDOW_LENGTH = 24
BATCH_SIZE = 64


class Lstm(nn.Module):
    def __init__(self):
        super().__init__()
        self.lstm = nn.LSTM(2, 64, batch_first=True)
        self.output = nn.Linear(64, 1)

    def forward(self, windows):
        return self.output(self.lstm(windows.mT)[0][:, -1])


def create_module(kind):
    if kind == "lstm":
        return Lstm()
    if kind == "mlp":
        hidden = nn.Linear(2 * WINDOW_LENGTH, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU()
        return nn.Sequential(nn.Flatten(), *hidden, nn.Linear(128, 1))
    return nn.Sequential(
        *(nn.Conv1d(2, 32, 5), nn.BatchNorm1d(32), nn.ReLU()),
        *(nn.Conv1d(32, 32, 3, dilation=2), nn.ReLU(), nn.Flatten()),
        *(nn.Linear(32 * 16, 64), nn.ReLU(), nn.Linear(64, 1)),
    )


def create_samples(task, seed, device_index):
    """`load` forecasts generated traffic; `map` is a nonlinear function with little noise."""
    if task == "load":
        values = generate_telemetry(seed, device_index, 14).values[:, :2]
        windows = torch.tensor(np.log1p(np.nan_to_num(values))).unfold(0, WINDOW_LENGTH + 3, 1)
        windows = windows[torch.randperm(len(windows))].float()
        return windows[:, :, :WINDOW_LENGTH], windows[:, 1, -1:]
    inputs = torch.randn(8192, 2, 1) + 0.3 * torch.randn(8192, 2, WINDOW_LENGTH).cumsum(2)
    targets = inputs[:, 0, -3:].mean(1).sin() + 0.3 * inputs[:, 1, -1].abs() + 2
    return inputs, (targets + 0.2 * torch.randn(8192))[:, None]


def draw_batch(inputs, targets):
    rows = torch.randint(len(targets), (BATCH_SIZE,))
    return inputs[rows], targets[rows]


@torch.no_grad()
def measure_loss(module, test_set):
    return round(float(nn.functional.mse_loss(module.eval()(test_set[0]), test_set[1])), 4)


def train_centrally(module, training_set, test_set, step_count=3000):
    """Return the lowest test loss during a cosine schedule, which favors this baseline."""
    optimizer = torch.optim.Adam(module.parameters(), 2e-3)
    schedule, losses = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, step_count), []
    for step in range(1, step_count + 1):
        inputs, targets = draw_batch(*training_set)
        optimizer.zero_grad()
        nn.functional.mse_loss(module.train()(inputs), targets).backward()
        optimizer.step()
        schedule.step()
        if step % 500 == 0:
            losses.append(measure_loss(module, test_set))
    return min(losses)


def train_fleet(manifest, trainers, tiers, recipe, version_count):
    """Yield the number and the weights of each version."""
    settings = Settings(daily_bytes=10**7, recipe=recipe)
    if len(trainers) == 1:
        settings = Settings(daily_bytes=10**9, round_seconds=1, recipe=recipe)
    plan, state = create_plan(manifest, settings, Counter(tiers)), create_state(manifest)
    bounds, recipe, turn = manifest.shell_bounds, plan.recipe, 0
    residuals = np.zeros((len(trainers), bounds[-1]), np.int32)
    for version in range(version_count):
        sums, counts = np.zeros(bounds[-1], np.int32), np.zeros(manifest.shell_count, int)
        published = compute_weights(manifest, state.lattice)
        for _ in range(round(plan.cohort_size)):
            index, turn = turn % len(trainers), turn + 1
            count = min(get_shell_count(tiers[index], manifest), plan.count_trained_shells(version))
            weights, residual = published[: bounds[count]].copy(), residuals[index, : bounds[count]]
            trainers[index].train(
                weights, count, recipe.step_count, recipe.learning_rate, 0, lambda: True
            )
            residual += to_fixed_point(weights - published[: bounds[count]])
            limits = plan.shells[count - 1].nonzero_count, plan.shells[count - 1].norm_bound
            update = np.zeros_like(residual)
            add_payload(update, compress_update(residual, manifest, recipe.compression, *limits))
            residual -= update
            sums[: len(update)] += update
            counts[:count] += 1
        apply_sums(state, manifest, recipe, version, sums, counts.tolist())
        for shell, moves in enumerate(select_moves(state, manifest, plan, version)):
            change = np.zeros(bounds[shell + 1] - bounds[shell], np.int32)
            add_payload(change, moves)
            state.lattice[bounds[shell] : bounds[shell + 1]] += change.astype(state.lattice.dtype)
        yield version + 1, compute_weights(manifest, state.lattice)


def run_trial(trial, options):
    kind, task, device_count = trial.split(":")
    torch.manual_seed(options.seed)
    samples = [create_samples(task, options.seed, index) for index in range(int(device_count))]
    test_count = 1024 // len(samples) + 256
    training_sets = [[part[test_count:] for part in pair] for pair in samples]
    test_set = [torch.cat([pair[part][:test_count] for pair in samples]) for part in (0, 1)]
    all_data = [torch.cat(parts) for parts in zip(*training_sets, strict=True)]
    module = create_module(kind)
    manifest = create_manifest(module, test_set[0][:2], seed=options.seed)
    trainers = [ModuleTrainer(module, partial(draw_batch, *data)) for data in training_sets]
    evaluator = ModuleTrainer(module, partial(draw_batch, *all_data))
    for trainer in [*trainers, evaluator]:
        trainer.set_manifest(manifest)
    tiers = [TIERS[(index + options.first_tier) % 3] for index in range(len(trainers))]
    recipe = change_recipe(Recipe(), json.loads(options.recipe))
    losses = {}
    for version, weights in train_fleet(manifest, trainers, tiers, recipe, max(options.versions)):
        if version in options.versions:
            counts = sorted({get_shell_count(tier, manifest) for tier in tiers})
            modules = [
                evaluator.load_module(weights[: manifest.shell_bounds[count]], count)
                for count in counts
            ]
            losses[version] = [measure_loss(module, test_set) for module in modules]
    central_loss = None if options.no_central else train_centrally(module, all_data, test_set)
    print(trial, options.recipe, json.dumps(losses), "central", central_loss, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="+")
    parser.add_argument("--recipe", default="{}")
    parser.add_argument("--versions", type=int, nargs="+", default=[30, 100, 300])
    parser.add_argument("--first-tier", type=int, default=2, help="the index of device 0's tier")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--no-central", action="store_true")
    options = parser.parse_args()
    torch.set_num_threads(1)
    for trial in options.trials:
        run_trial(trial, options)


if __name__ == "__main__":
    main()
