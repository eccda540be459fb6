"""Runs the real agent and forecaster, and logs what training produced and what was activated."""

import argparse
import errno
import itertools
import logging
import os
import random
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO
from unittest import mock

import numpy as np
from numpy.typing import NDArray

from sparsefed import open_agent, run_agent
from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.models.added_model import ModelProvider
from sparsefed.device.models.peers import Peers
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.device.trainer import Trainer
from sparsefed.telemetry.read_options import ReadOptions

TELEMETRY_FILE_NAME = "telemetry.csv"
ACTIVATIONS_FILE_NAME = "activations.txt"
SERVINGS_FILE_NAME = "servings.txt"
_FIXED_POINT_SCALE = 2.0**20
_REBOOT_SECONDS = 0.2
_FLASH_ERROR_PROBABILITY = 0.02


def get_log_directory(enrollment_directory: Path, model_id: int) -> Path:
    return enrollment_directory / f"log-{model_id}"


def get_change_path(directory: Path, sequence: int) -> Path:
    """A kill before the update is saved reuses `sequence`, so the last file of a name counts."""
    return directory / f"change-{sequence}.npy"


class _RebootError(Exception):
    pass


class _RecordingHost(ForecastHost):
    """The firmware of the agent, and its trainer."""

    def __init__(self, agent: Agent, directory: Path, is_rebooting: bool) -> None:
        output = Path(os.devnull).open("w")  # noqa: SIM115
        super().__init__(agent, directory / TELEMETRY_FILE_NAME, ReadOptions(), output)
        self._agent = agent
        self._directory = get_log_directory(directory, agent.model_id)
        self._directory.mkdir(exist_ok=True)
        self._is_rebooting = is_rebooting
        self._last_lines: dict[str, str] = {}

    def poll(self) -> None:
        head, served = self._agent.head, self._agent.model
        if head.is_loaded:
            checksum = zlib.crc32(head.get_lattice().data)
            self._log_values(ACTIVATIONS_FILE_NAME, head.version, head.shell_count, checksum)
        if served.is_usable:
            with suppress(OSError):  # A copy is read from the flash.
                checksum = zlib.crc32(head.get_lattice(served.published_version).data)
                values = served.version, served.published_version, served.shell_count, checksum
                self._log_values(SERVINGS_FILE_NAME, *values)
        super().poll()

    def _log_values(self, file_name: str, *values: int) -> None:
        if (line := " ".join(map(str, values))) != self._last_lines.get(file_name):
            self._last_lines[file_name] = line
            with (self._directory / file_name).open("a") as file:
                file.write(f"{line}\n")

    def sleep(self, seconds: float) -> None:
        if self._is_rebooting:
            raise _RebootError
        super().sleep(seconds)

    def train(
        self,
        weights: NDArray[np.float32],
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        base_weights = weights.copy()
        has_data = self.forecaster.train(
            weights, shell_count, step_count, learning_rate, seed, should_continue
        )
        change = np.rint((weights - base_weights).astype(np.float64) * _FIXED_POINT_SCALE)
        path = get_change_path(self._directory, self._agent.updates.sequence + 1)
        np.save(path, change.astype(np.int32))
        return has_data

    def measure_error_ratio(self, weights: NDArray[np.float32], shell_count: int) -> float | None:
        return self.forecaster.measure_error_ratio(weights, shell_count)


class _RecordingProvider(ModelProvider):
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def open_model(self, name: str, agent: Agent, peers: Peers) -> tuple[Trainer, Host]:
        host = _RecordingHost(agent, self._directory, is_rebooting=False)
        return host, host


def _inject_flash_errors() -> None:
    """Fail reads, and writes both before and after their rename."""
    sync_file, open_file = os.fsync, DirectoryStorage.open

    def fail_at_random() -> None:
        if random.random() < _FLASH_ERROR_PROBABILITY:
            raise OSError(errno.EIO, "injected flash error")

    def sync_unreliably(descriptor: int) -> None:
        fail_at_random()
        sync_file(descriptor)

    def open_unreliably(storage: DirectoryStorage, name: str) -> BinaryIO | None:
        fail_at_random()
        return open_file(storage, name)

    mock.patch("os.fdatasync", sync_unreliably).start()
    mock.patch("os.fsync", sync_unreliably).start()
    mock.patch.object(DirectoryStorage, "open", open_unreliably).start()
    mock.patch("sparsefed.device.runner._RETRY_SECONDS", 0.2).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "--rebooting",
        action="store_true",
        help="after each contact, lose the model and the schedule and reboot, to spend the budget",
    )
    parser.add_argument("--flash-errors", action="store_true")
    arguments = parser.parse_args()
    if arguments.flash_errors:
        _inject_flash_errors()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    state_directory = arguments.directory / "state"
    while True:
        with open_agent(arguments.directory) as agent, suppress(_RebootError):
            host = _RecordingHost(agent, arguments.directory, arguments.rebooting)
            run_agent(agent, host, host, models=_RecordingProvider(arguments.directory))
        for path in itertools.chain(*map(state_directory.rglob, ["schedule", "shell-*"])):
            path.unlink()
        time.sleep(_REBOOT_SECONDS)


if __name__ == "__main__":
    main()
