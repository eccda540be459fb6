"""A change of the unit reaches it at any model's contact, also at one that then fails."""

import itertools
import math

import pytest

from sparsefed.device.enrollment.ownership import EnrollmentChanged
from tests.support.devices.model_fleet import Device, DriftTrainer, create_manifest

pytestmark = pytest.mark.integration


@pytest.fixture
def fleet(create_fleet, monkeypatch):
    monkeypatch.setattr(Device, "has_renewal", True)
    return create_fleet()


@pytest.fixture
def device(fleet):
    trained_device = fleet.add_device(second=DriftTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(4)
    return trained_device


def stop_default_contacts(device):
    device.group._default.steps = itertools.repeat(math.inf)
    device.runner._schedule.next_contact = math.inf


def move_device(fleet, device):
    (path := device.directory / "state" / "history").touch()
    options = "--device", device.directory.name, "--site", "other", "--tier", 512
    fleet.read_output("enroll", *options, "--output-directory", fleet.directory / "unused")
    return path


def test_added_model_renews_the_credential(fleet, device):
    stop_default_contacts(device)
    agent = device.trainers["default"].agent
    secret, version = agent.credential.secret, device.get_version("second")
    fleet.read_output("rotate", "cluster-secret")
    fleet.run_hours(4)
    assert agent.credential.secret != secret
    assert device.get_version("second") >= version + 2


def test_added_model_reports_a_move_before_it_trains(fleet, device):
    stop_default_contacts(device)
    path, call_count = move_device(fleet, device), device.trainers["second"].call_count
    with pytest.raises(EnrollmentChanged):
        fleet.run_hours(2)
    assert device.trainers["second"].call_count == call_count
    device.reboot()
    assert not path.exists()


def test_device_that_keeps_its_model_deletes_its_rows_after_a_move(fleet):
    device = fleet.add_device()
    fleet.run_hours(2)
    (manifest_path := fleet.directory / "larger.json").write_text(create_manifest(80).to_json())
    fleet.read_output("replace-model", "--manifest", manifest_path)
    path = move_device(fleet, device)
    with pytest.raises(EnrollmentChanged):
        fleet.run_hours(2)
    device.reboot()
    assert not path.exists()


@pytest.mark.parametrize("is_running", [True, False])
def test_no_version_decreases_when_a_revoked_unit_gets_its_id_back(fleet, device, is_running):
    versions = {name: item.agent.model.version for name, item in device.trainers.items()}
    assert min(versions.values()) > 0
    (key_path := device.directory / "factory.key").write_text("a" * 32)
    fleet.read_output("revoke", "--device", "ap-0")
    fleet.read_output("replace-device", "--device", "ap-0", "--factory-key-file", key_path)
    if not is_running:
        device._trainer_types = {}
        device.reboot()
    with pytest.raises(EnrollmentChanged):
        fleet.run_hours(2)
    first_versions = {}

    def create_trainer(agent):
        first_versions.setdefault("second", agent.model.version)
        return DriftTrainer(agent)

    device._trainer_types = {"second": create_trainer}
    device.reboot()
    first_versions["default"] = device.trainers["default"].agent.model.version
    fleet.run_hours(3)
    assert all(first_versions[name] > version for name, version in versions.items())
