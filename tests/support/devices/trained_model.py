"""A model whose first download is larger than a small daily budget."""

import dataclasses
import functools
import tempfile
import threading
from pathlib import Path

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.units import SECONDS_PER_DAY
from tests.support.coordinator_harness import START_TIME
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import VirtualDevice, create_square_manifest, run_devices

MANIFEST = dataclasses.replace(create_square_manifest(700), widths=(1.0,))
RECIPE = Recipe(server_rate=64.0, full_rate_update_count=1, weight_decay=0.0, uplink_density=0.03)
SETTINGS = Settings(daily_bytes=100_000_000, round_seconds=3_600, quorum=1, recipe=RECIPE)
TIERS = [512] * 2

_training_lock = threading.Lock()


def train_model(coordinator):
    """Make the download of a new device larger than its budget."""
    trainer = VirtualDevice(coordinator, coordinator.credentials[0])
    run_devices([trainer], START_TIME + 0.6 * SECONDS_PER_DAY)
    trainer.close()


def install_trained_model(coordinator, directory):
    """Give a new `coordinator` in `directory` the result of `train_model`, which runs only once."""
    with _training_lock:
        end_time, values, blobs = _create_trained_state()
    for name, data in blobs.items():
        (directory / "blobs" / name).write_bytes(data)
    coordinator.set_time(end_time)
    _, own_devices = coordinator.copy_metadata()
    coordinator.restore_metadata((values, own_devices), is_new_epoch=False)


@functools.cache
def _create_trained_state():
    with (
        tempfile.TemporaryDirectory() as directory,
        ThreadedCoordinator(Path(directory), MANIFEST, SETTINGS, TIERS) as coordinator,
    ):
        train_model(coordinator)
        coordinator.save_checkpoint()
        values, _ = coordinator.copy_metadata()
        blobs = {path.name: path.read_bytes() for path in Path(directory, "blobs").iterdir()}
        return coordinator.time, values, blobs
