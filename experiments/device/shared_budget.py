"""Hours until a model has 80% of the gain of three days alone on its share, beside a second one.

Real agents and a real cluster on the simulated clock. The task is a noisy quadratic, not a
forecast. Run `python -m experiments.device.shared_budget SEED...`. See journal/several-models.md.
"""

import logging
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from unittest import mock

import numpy as np

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from tests.support.devices import model_fleet

DAILY_BYTES, SHARE, SIDE, DEVICE_COUNT = 120_000, 0.5, 200, 2
HOUR_COUNT = 72


def measure_gains(case, seed):
    generator = np.random.default_rng(seed)
    offset = np.zeros(SIDE * SIDE, np.float32)
    offset[generator.choice(len(offset), 100, replace=False)] = generator.normal(0, 0.03, 100)

    class QuadraticTrainer(model_fleet.DriftTrainer):
        def train(self, weights, *_):
            noise = generator.normal(0, 0.001, len(weights))
            weights += 0.1 * (target[: len(weights)] - weights + noise)
            return True

    daily_bytes = int(SHARE * DAILY_BYTES) if case == "alone" else DAILY_BYTES
    recipe = Recipe(server_rate=4.0, weight_decay=0.0)
    settings = Settings(daily_bytes=daily_bytes, quorum=1, recipe=recipe)
    second_type = model_fleet.DriftTrainer
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stack.enter_context(mock.patch.object(model_fleet, "DriftTrainer", QuadraticTrainer))
        fleet = model_fleet.ModelFleet(stack, directory, settings, SIDE)
        devices = [fleet.add_device(second=second_type) for _ in range(DEVICE_COUNT)]
        head = devices[0].trainers["default"].agent.head
        target = head.get_weights() + offset
        if case != "alone":
            fleet.add_model("second", 1 - SHARE, side=1500 if case == "large" else SIDE)
        gains = []
        for hour in range(HOUR_COUNT):
            fleet.run_hours(1)
            if case == "failing" and hour == 1:
                for device in devices:
                    device.failing_model_ids.add(1)
            weights = head.get_weights()
            error = np.sum((weights - target[: len(weights)]) ** 2)
            gains.append(1 - (error + np.sum(offset[len(weights) :] ** 2)) / np.sum(offset**2))
    return np.array(gains), dict(devices[0].daily_bytes[1])


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    for seed in map(int, sys.argv[1:]):
        results = {case: measure_gains(case, seed) for case in ("alone", "large", "failing")}
        target_gain = 0.8 * results["alone"][0][-1]
        for case, (gains, daily_bytes) in results.items():
            hours = np.flatnonzero(gains >= target_gain)[:1] + 1
            print(
                f"seed {seed}, {case}: {hours} h, gain {gains[-1]:.3f}, {daily_bytes}", flush=True
            )
