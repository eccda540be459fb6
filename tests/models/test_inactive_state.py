"""Only `remove-model` deletes an added model's state on a device, and only it is answered so."""

import dataclasses

import numpy as np
import pytest

from tests.models.test_model_isolation import create_backup, get_added_directory, restore_cluster
from tests.models.test_several_models import list_added_blobs
from tests.support.backups import call_after_request
from tests.support.devices.model_fleet import DriftTrainer, create_manifest
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def read_state(device, name="second"):
    """Return the sequence, the version that the host sees, and the residual."""
    agent = device.trainers[name].agent
    return agent.updates.sequence, agent.model.version, agent.updates.read_residual().copy()


def assert_state_continues(fleet, device, state):
    """The model must be paused, so that no update changes the residual."""
    fleet.run_hours(3)
    sequence, version, residual = read_state(device)
    assert (sequence, version >= state[1]) == (state[0], True)
    assert state[2].any()
    np.testing.assert_array_equal(residual, state[2])
    fleet.read_output("resume", "--model", "second")
    fleet.run_hours(3)
    assert read_state(device)[0] > sequence
    assert read_state(device)[1] > version


def test_tier_that_a_larger_model_excludes_keeps_the_state_until_the_removal(create_fleet):
    fleet = create_fleet()
    device = fleet.add_device(128, second=DriftTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(4)
    fleet.read_output("pause", "--model", "second")
    state, directory = read_state(device), get_added_directory(device)
    manifest = dataclasses.replace(create_manifest(1000), widths=(1.0,))
    (path := fleet.directory / "larger.json").write_text(manifest.to_json())

    output = fleet.read_output("replace-model", "--model", "second", "--manifest", path)
    assert "Devices with less than 256 MB no longer run it" in output
    fleet.run_hours(2)
    device.reboot()
    fleet.run_hours(1)
    assert "second" not in device.trainers
    assert "no longer" not in fleet.read_output("replace-model", "--model", "second", "--undo")
    assert_state_continues(fleet, device, state)

    fleet.read_output("replace-model", "--model", "second", "--undo")
    fleet.run_hours(2)
    assert directory.exists()
    fleet.read_output("remove-model", "second")
    fleet.run_hours(2)
    assert not directory.exists()


def test_state_outlasts_a_restore_without_the_model_and_the_reuse_of_its_id(create_fleet):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    path = create_backup(fleet)
    fleet.add_model("second", 0.5)
    fleet.run_hours(4)
    state = read_state(device)

    restore_cluster(fleet, path)
    fleet.add_model("third", 0.5)
    fleet.read_output("remove-model", "third")
    fleet.run_hours(3)
    device.reboot()
    fleet.add_model("second", 0.5)
    fleet.read_output("pause", "--model", "second")

    assert_state_continues(fleet, device, state)
    assert get_added_directory(device).name == "2-second"


def test_model_that_is_removed_and_added_between_two_contacts_starts_anew(create_fleet):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(3)
    (get_added_directory(device) / "history").touch()

    fleet.read_output("remove-model", "second")
    fleet.add_model("second", 0.5)
    fleet.run_hours(2)

    assert not (get_added_directory(device) / "history").exists()


def test_removal_during_a_backup_fails_it_with_the_cause(create_fleet, monkeypatch):
    fleet = create_fleet()
    fleet.add_device(second=DriftTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(3)

    def remove_model():
        fleet.read_output("remove-model", "second")
        wait_until(lambda: not list_added_blobs(fleet))

    call_after_request(monkeypatch, "/contents/", remove_model)
    path = fleet.directory / "backup"

    assert "removed a model during the backup" in fleet.read_error("backup", "--output", path)
    assert not path.exists()
    fleet.read_output("backup", "--output", path)


def restore_after_a_second_addition(fleet, device, has_model_in_backup):
    """Add, remove and add the model, and restore it with its first ID. Return the earlier state."""
    if has_model_in_backup:
        fleet.add_model("second", 0.5)
    path = create_backup(fleet)
    fleet.add_model("second", 0.5)
    fleet.run_hours(1)
    fleet.read_output("remove-model", "second")
    fleet.add_model("second", 0.5)
    fleet.run_hours(5)
    state = read_state(device)
    restore_cluster(fleet, path)
    fleet.add_model("second", 0.5)
    fleet.read_output("pause", "--model", "second")
    return state


@pytest.mark.parametrize("has_model_in_backup", [False, True])
def test_version_number_outlasts_a_restore_to_an_id_that_was_removed(
    create_fleet, has_model_in_backup
):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    _, version, _ = restore_after_a_second_addition(fleet, device, has_model_in_backup)

    fleet.run_hours(3)
    assert device.trainers["second"].agent.model_id == 1
    assert (restored_version := read_state(device)[1]) > version > 0
    device.reboot()
    fleet.run_hours(1)
    assert read_state(device)[1] == restored_version


def test_residual_continues_in_a_model_that_gets_a_removed_id_after_a_restore(create_fleet):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    state = restore_after_a_second_addition(fleet, device, has_model_in_backup=False)

    assert_state_continues(fleet, device, state)
    assert get_added_directory(device).name == "1-second"


def test_state_that_a_restored_record_would_supersede_stays_until_the_removal(create_fleet):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(4)
    path, parent_directory = create_backup(fleet), get_added_directory(device).parent
    fleet.read_output("remove-model", "second")
    fleet.add_model("second", 0.5)
    fleet.run_hours(2)

    restore_cluster(fleet, path)
    fleet.run_hours(3)
    assert sorted(item.name for item in parent_directory.iterdir()) == ["1-second", "2-second"]

    fleet.read_output("remove-model", "second")
    fleet.run_hours(2)
    assert list(parent_directory.iterdir()) == []
