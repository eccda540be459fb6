"""State files of the first release, and of a later one."""

import json
from pathlib import Path

import pytest

from sparsefed.device.agent import Agent
from sparsefed.device.runner import Runner
from sparsefed.device.state import state_files
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import Transport
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import ShellProgress
from tests.support.devices.device_doubles import (
    ManualHost,
    MassObserver,
    NoiseTrainer,
    create_square_manifest,
)

CREDENTIAL = Credential("device", 0, 512, b"", ("127.0.0.1:1",), "", 0, 10_000_000)
MANIFEST = create_square_manifest(32)
# The files that the first release wrote, and the values that it read from them.
FORMAT_1 = json.loads(Path(__file__).with_name("format_1_state.json").read_text())


@pytest.fixture
def storage():
    storage = MemoryStorage()
    storage.files = {name: bytes.fromhex(text) for name, text in FORMAT_1["files"].items()}
    return storage


def load_state(storage):
    agent = Agent(CREDENTIAL, MANIFEST, storage, MassObserver(MANIFEST.parameter_count))
    agent.load_state()
    return agent, Runner(agent, Transport(CREDENTIAL.addresses, None), NoiseTrainer(), ManualHost())


def test_format_1_opens_whole(storage):
    agent, runner = load_state(storage)
    assert agent.observer.lost_names == []
    assert {
        "files": FORMAT_1["files"],
        "version": agent.model.version,
        "lattice": agent.head.get_lattice().tobytes().hex(),
        "residual": agent.updates.read_residual().tobytes().hex(),
        "payload": agent.updates.read_payload().hex(),
        "sequence": agent.updates.pending.sequence,
        "transfer_number": agent.create_check_in(0, 0, 0).transfer_number,
        "spent_bytes": runner.meter.get_spent_bytes(),
    } == FORMAT_1


@pytest.mark.parametrize("name", [*FORMAT_1["files"], "download-0", "epoch"])
def test_newer_format_stops_training_and_changes_no_file(storage, monkeypatch, name):
    with monkeypatch.context() as later_release:
        later_release.setattr(state_files, "_FORMAT_VERSION", 200)
        state_files.write_state(storage, name, ShellProgress(1), [b"unknown"])
    files = dict(storage.files)
    with pytest.raises(state_files.NewerFormatError, match=f"{name}' has format version 200"):
        load_state(storage)
    assert storage.files == files
