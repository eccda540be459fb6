"""Changes to every process of a run. `install_patches` applies them through `sitecustomize`."""

import os
import sys
from pathlib import Path

import numpy as np

JUMP_FILE_NAME = "jump.npy"
_EVALUATED_DEVICE_COUNT = 4


def install_patches(directory: Path, training_share: float, shuffles_targets: bool) -> None:
    arguments = str(directory), training_share, shuffles_targets
    text = f"from {__name__} import apply_patches\napply_patches(*{arguments!r})\n"
    (directory / "sitecustomize.py").write_text(text)
    os.environ["PYTHONPATH"] = os.pathsep.join([str(directory), str(Path(__file__).parents[2])])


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
