"""The agent of an enrollment directory, on a file system that fails."""

import dataclasses
import errno
import os
import random
import socket
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.device.service import open_agent, run_agent
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.operations.enrollment_directory import write_enrollment_directory
from sparsefed.protocol.messages import Reason
from sparsefed.units import SECONDS_PER_HOUR
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import (
    ManualHost,
    MassObserver,
    NoiseTrainer,
    create_square_manifest,
)

MANIFEST = create_square_manifest(400)
SETTINGS = Settings(
    daily_bytes=10**8,
    round_seconds=SECONDS_PER_HOUR,
    quorum=1,
    # Differences this small are appended to a shell's log.
    recipe=Recipe(server_rate=64.0, downlink_shares=(1e-4, 1e-4, 1e-4)),
)
MODEL_FILE_NAMES = ("owner", "epoch", "shell-0", "shell-1")
WRITE_METHODS = ("replace", "append", "delete")


class RunFinishedError(Exception):
    pass


class Device(ManualHost):
    """Runs `run_agent` in virtual time, and records the usable version at each poll."""

    def __init__(self, directory, coordinator):
        super().__init__(coordinator.time)
        write_enrollment_directory(directory, coordinator.credentials[0], MANIFEST)
        self.directory, self.coordinator = directory, coordinator
        self.observer = MassObserver(MANIFEST.parameter_count)

    def run(self, hour_count, actions=()):
        """Boot and run. Call each of `actions` after one more `hour_count`, without a reboot."""
        self.reboot()
        self.polled_versions = set()
        self._period_seconds = hour_count * SECONDS_PER_HOUR
        self._period_end, self._actions = self.time + self._period_seconds, list(actions)
        with open_agent(self.directory, self.observer) as self.agent, suppress(RunFinishedError):
            run_agent(self.agent, NoiseTrainer(), self)

    def poll(self):
        model = self.agent.model
        self.polled_versions.add(model.version if model.is_trained else None)

    def sleep(self, seconds):
        self.time += 30
        self.coordinator.set_time(self.time)
        if self.time >= self._period_end:
            if not self._actions:
                raise RunFinishedError
            self._period_end += self._period_seconds
            self._actions.pop(0)()

    def read_state_files(self):
        return {path.name: path.read_bytes() for path in (self.directory / "state").iterdir()}

    def assert_nothing_is_lost(self):
        """Check the state files, through a new agent."""
        with open_agent(self.directory, self.observer) as agent:
            self.observer.assert_mass_reconciles(agent.updates)
            assert agent.model.version == self.agent.model.version
            published = self.coordinator.read_lattice(agent.model.version)
            np.testing.assert_array_equal(agent.head.get_lattice(), published)
        assert self.observer.lost_names == []


@pytest.fixture
def device(tmp_path):
    with ThreadedCoordinator(tmp_path / "cluster", MANIFEST, SETTINGS, [512]) as coordinator:
        yield Device(tmp_path / "device", coordinator)


def inject_errors(monkeypatch, method_names, error_number, should_fail):
    """Make methods of the storage raise whenever `should_fail(file_name)` is true."""

    def wrap_method(method):
        def call_or_fail(storage, name, *arguments):
            if should_fail(name):
                raise OSError(error_number, os.strerror(error_number))
            return method(storage, name, *arguments)

        return call_or_fail

    for name in method_names:
        monkeypatch.setattr(DirectoryStorage, name, wrap_method(getattr(DirectoryStorage, name)))


@pytest.mark.parametrize("error_number", [errno.EROFS, errno.ENOSPC])
def test_boot_without_writes_uses_the_model_despite_a_torn_log(device, monkeypatch, error_number):
    device.run(2.5)
    version, exchange_count = device.agent.model.version, len(device.observer.exchanges)
    DirectoryStorage(device.directory / "state").append("shell-0", b"torn")
    inject_errors(monkeypatch, WRITE_METHODS, error_number, lambda name: True)

    def repair_storage():
        assert device.polled_versions == {version}
        assert len(device.observer.exchanges) == exchange_count
        monkeypatch.undo()

    device.run(2, [repair_storage])
    assert device.agent.model.version > version > 0
    device.assert_nothing_is_lost()


@pytest.mark.parametrize("name", ["shell-0", "shell-1"])
def test_damaged_log_entry_is_reported_and_activates_no_older_version(device, name):
    device.run(3.5)
    version, path = device.agent.model.version, device.directory / "state" / name
    data = bytearray(path.read_bytes())
    data[-1] ^= 1
    path.write_bytes(data)

    with open_agent(device.directory, device.observer) as agent:
        assert (agent.model.version, agent.model.is_trained) == (version, name != "shell-0")
    assert device.observer.lost_names == [name]
    device.run(2)
    versions = [version for version, _ in device.observer.activations]
    assert versions == sorted(versions)
    assert device.agent.model.is_trained
    assert device.agent.model.version == device.agent.model.published_version > version


@pytest.mark.parametrize(
    "name", [*MODEL_FILE_NAMES, "update", "verdict", "transfer", "meter", "schedule"]
)
def test_unreadable_file_is_kept_and_used_once_it_can_be_read(device, monkeypatch, name):
    device.run(2.5)
    version, files = device.agent.model.version, device.read_state_files()
    exchange_count = len(device.observer.exchanges)
    inject_errors(monkeypatch, ["open"], errno.EIO, lambda file_name: file_name == name)

    def repair_storage():
        assert device.polled_versions == {None if name in MODEL_FILE_NAMES else version}
        assert len(device.observer.exchanges) == exchange_count
        assert device.read_state_files() == files
        monkeypatch.undo()

    device.run(2, [repair_storage])
    assert device.agent.model.version > version > 0
    device.assert_nothing_is_lost()


@pytest.mark.parametrize("seed", range(3))
def test_errors_before_and_after_writes_lose_nothing(device, monkeypatch, seed):
    generator = random.Random(seed)

    def should_fail(name):
        return generator.random() < (0.02 if name == "meter" else 0.2)

    def fail_after(method):
        def call_and_fail(storage, name, *arguments):
            method(storage, name, *arguments)
            if should_fail(name):
                raise OSError(errno.EIO, "fsync failed")

        return call_and_fail

    for name in WRITE_METHODS:
        monkeypatch.setattr(DirectoryStorage, name, fail_after(getattr(DirectoryStorage, name)))
    inject_errors(monkeypatch, [*WRITE_METHODS, "open"], errno.EIO, should_fail)

    def repair_storage():
        assert len(device.observer.list_acknowledged_updates()) >= 3
        monkeypatch.undo()

    device.run(12, [repair_storage])
    assert device.agent.model.version >= device.coordinator.view.head.version - 1
    device.assert_nothing_is_lost()


def change_manifest(directory):
    (directory / "manifest.json").write_text(dataclasses.replace(MANIFEST, seed=1).to_json())


def add_initial_weights(directory):
    np.save(directory / "initial_weights.npy", np.ones(MANIFEST.parameter_count, np.float32))


@pytest.mark.parametrize("change_model", [change_manifest, add_initial_weights])
@pytest.mark.parametrize("has_stored_digest", [True, False])
def test_another_model_is_neither_used_nor_trained(device, change_model, has_stored_digest):
    device.run(2.5)
    exchange_count = len(device.observer.exchanges)
    change_model(device.directory)
    if not has_stored_digest:
        (device.directory / "state/epoch").unlink()
        device.run(2)
    device.run(2)
    assert device.polled_versions == {None}
    assert len(device.observer.exchanges) == exchange_count
    assert "model digest" in str(device.observer.failures[-1])
    assert device.coordinator.read_record(0).progress.contact.reason is Reason.IDENTITY_MISMATCH

    (device.directory / "initial_weights.npy").unlink(missing_ok=True)
    (device.directory / "manifest.json").write_text(MANIFEST.to_json())
    device.run(3)
    assert len(device.observer.exchanges) > exchange_count
    device.assert_nothing_is_lost()


def test_short_tcp_info_stops_only_the_training(device, monkeypatch):
    get_option = socket.socket.getsockopt

    def get_truncated_option(self, level, option, *size):
        value = get_option(self, level, option, *size)
        return value[:104] if (level, option) == (socket.IPPROTO_TCP, socket.TCP_INFO) else value

    monkeypatch.setattr(socket.socket, "getsockopt", get_truncated_option)
    device.run(1)
    assert "Linux 5.4" in str(device.observer.failures[-1])
    assert device.coordinator.read_record(0).progress.contact is None


@pytest.mark.parametrize("method_name", ["train", "measure_error_ratio"])
def test_error_in_the_trainer_does_not_end_the_agent(device, monkeypatch, caplog, method_name):
    def exhaust_memory(*_):
        raise MemoryError

    device.run(2.5)
    version = device.agent.model.version
    monkeypatch.setattr(NoiseTrainer, method_name, exhaust_memory)
    device.run(3, [monkeypatch.undo])
    assert "MemoryError" in caplog.text
    assert device.agent.model.version > version + 1
    device.assert_nothing_is_lost()


def test_first_write_makes_the_new_state_directory_durable(tmp_path, monkeypatch):
    synced_paths = []
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced_paths.append(Path(f"/dev/fd/{descriptor}").resolve())
    )
    DirectoryStorage(tmp_path / "state").replace("meter", [b"content"])
    parent, temporary_file, directory = synced_paths
    assert (parent, directory) == (tmp_path, tmp_path / "state")
    assert temporary_file.parent == directory


def test_directory_is_writable_below_a_file_system_without_fsync(tmp_path, monkeypatch):
    """Like squashfs, procfs has no fsync for its directories."""
    monkeypatch.chdir(tmp_path)
    DirectoryStorage(Path("/proc/self/cwd")).replace("addresses", [b"data"])
    assert (tmp_path / "addresses").read_bytes() == b"data"


def test_first_write_removes_the_temporary_file_of_an_interrupted_one(tmp_path):
    (tmp_path / ".update.abc.tmp").touch()
    storage = DirectoryStorage(tmp_path)
    storage.replace("meter", [b"content"])
    assert storage.list_names() == ["meter"]
