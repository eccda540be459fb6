"""Days until a model has 80% of its possible gain: alone on its share, and beside a second model.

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
MAXIMUM_HOUR_COUNT = 96


def measure_days(case, seed):
    generator = np.random.default_rng(seed)
    offset = np.zeros(SIDE * SIDE, np.float32)
    offset[generator.choice(len(offset), 100, replace=False)] = generator.normal(0, 0.03, 100)

    class QuadraticTrainer(model_fleet.DriftTrainer):
        def train(self, weights, *_):
            noise = generator.normal(0, 0.001, len(weights))
            weights += 0.1 * (target[: len(weights)] - weights + noise)
            return True

    daily_bytes = int(SHARE * DAILY_BYTES) if case == "alone" else DAILY_BYTES
    settings = Settings(daily_bytes=daily_bytes, quorum=1, recipe=Recipe(server_rate=4.0))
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
        for hour in range(1, MAXIMUM_HOUR_COUNT):
            fleet.run_hours(1)
            if case == "failing" and hour == 2:
                for device in devices:
                    device.failing_model_ids.add(1)
            weights = head.get_weights()
            if len(weights) == len(target):
                share = np.sum((weights - target) ** 2) / np.sum(offset**2)
                if share <= 0.2:
                    return hour / 24, dict(devices[0].daily_bytes[0])
    return None, share


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    for seed in map(int, sys.argv[1:]):
        for case in "alone", "large", "failing":
            print(seed, case, *measure_days(case, seed), flush=True)
