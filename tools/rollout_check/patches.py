"""Changes to every process of a run. `install_patch` applies them through `sitecustomize`."""

import os
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np

JUMP_FILE_NAME = "jump.npy"
_EVALUATED_DEVICE_COUNT = 4
_HEAD_OFFSET_DAYS = 1e-4


def install_patch(directory: Path, function: Callable[..., None], *arguments: object) -> None:
    text = f"from {__name__} import {function.__name__} as patch\npatch(*{arguments!r})\n"
    (directory / "sitecustomize.py").write_text(text)
    os.environ["PYTHONPATH"] = os.pathsep.join([str(directory), str(Path(__file__).parents[2])])


def evaluate_heads() -> None:
    """Precede each evaluation by one of the devices' heads."""
    from sparsefed.simulation.devices.federated_device import FederatedDevice
    from sparsefed.simulation.scenario.setup import RunSetup

    list_days, get_state = RunSetup.list_evaluation_days, FederatedDevice.get_model_state

    def list_day_pairs(setup):
        return [each for day in list_days(setup) for each in (day - _HEAD_OFFSET_DAYS, day)]

    def get_head_or_served_state(device, time):
        setup, head, state = device._context.setup, device._agent.head, get_state(device, time)
        if time in map(setup.get_time, list_days(setup)) or not head.is_usable:
            return state
        return state._replace(model=(head.get_weights(), head.shell_count))

    RunSetup.list_evaluation_days = list_day_pairs
    FederatedDevice.get_model_state = get_head_or_served_state


def apply_patches(directory: str, training_share: float, shuffles_targets: bool) -> None:
    if "node" in sys.orig_argv:
        _publish_jumps(Path(directory) / JUMP_FILE_NAME)
    elif "--multiprocessing-fork" in sys.orig_argv:
        _patch_devices(training_share, shuffles_targets)


def _publish_jumps(path: Path) -> None:
    """Make the leader publish the lattice in `path` as if training had led to it."""
    from sparsefed.coordinator.leader.master import MasterModel

    apply_version = MasterModel.apply_version

    def apply_or_jump(model, merge, plan):
        if not path.exists():
            return apply_version(model, merge, plan)
        lattice = np.load(path)
        path.unlink()
        return model.roll_back(lattice)

    MasterModel.apply_version = apply_or_jump


def _patch_devices(training_share: float, shuffles_targets: bool) -> None:
    """Skip most evaluations and training, which take nine tenths of the time."""
    from sparsefed.forecasting import training
    from sparsefed.forecasting.forecaster import Forecaster
    from sparsefed.simulation.run import shard

    train, compute_corrections = Forecaster.train, training.compute_corrections

    def train_sometimes(forecaster, weights, shell_count, step_count, rate, seed, should_continue):
        is_skipped = np.random.default_rng(seed).random() >= training_share
        return is_skipped or train(
            forecaster, weights, shell_count, step_count, rate, seed, should_continue
        )

    def shuffle_corrections(data):
        corrections, weights = compute_corrections(data)
        return np.random.default_rng(len(corrections)).permutation(corrections), weights

    shard.select_evaluated_devices = lambda _: range(_EVALUATED_DEVICE_COUNT)
    Forecaster.train = train_sometimes
    if shuffles_targets:
        training.compute_corrections = shuffle_corrections
