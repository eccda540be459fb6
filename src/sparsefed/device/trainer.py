"""The interface between the agent and a model's local training."""

from collections.abc import Callable
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from sparsefed.model.manifest import Manifest


class Trainer(Protocol):
    """Trains one slice of a model on data that stays on the device.

    A trainer may also have `measure_regression_ratio`, which is like `measure_error_ratio` with the
    best model that the device can fit alone as the baseline. The coordinator alerts when most
    devices report a ratio above 1. And it may have `set_input_noise`, which gets the plan's
    `input_noise` before each `train`; `set_manifest`, which gets the cluster's manifest first; and
    `measure_loss(weights, shell_count)`, whose result `status` shows.

    With `measure_squared_errors(weights, shell_count, start_time)`, the device scores the
    candidates of rollouts. It returns the squared error of each row after that Unix time, in order.

    Work that needs much memory and no weights can go into `prepare_train_call(step_count, seed)`
    and `prepare_error_ratio()`. If they exist, they are called before the weights are allocated.
    With the second, both ratios get the same array, which they must not change.

    If `ignores_seeded_shells` is true, outer shells with the weights of a seeded version 0 do not
    affect the output, and the ratios get the slice without them.
    """

    def train(
        self,
        weights: NDArray[np.float32],
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        """Train the flat slice `weights` in place for at most `step_count` steps.

        Call `should_continue` before each step and stop when it returns False. It blocks while
        the device is busy. Return False if there was no usable data.
        """

    def measure_error_ratio(self, weights: NDArray[np.float32], shell_count: int) -> float | None:
        """Return the recent error of `weights` divided by that of a baseline, if it is known."""


def set_input_noise(trainer: Trainer, input_noise: float) -> None:
    if set_noise := getattr(trainer, "set_input_noise", None):
        set_noise(input_noise)


def pass_manifest(trainer: Trainer, manifest: Manifest) -> None:
    if set_manifest := getattr(trainer, "set_manifest", None):
        set_manifest(manifest)


def prepare_train_call(trainer: Trainer, step_count: int, seed: int) -> None:
    if prepare := getattr(trainer, "prepare_train_call", None):
        prepare(step_count, seed)
