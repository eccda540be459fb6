"""A device gives up a running model only for one that its program can run."""

import shutil
import weakref

import numpy as np
import pytest

import sparsefed
from sparsefed.device.enrollment.model_replacement import ModelReplaced
from sparsefed.device.models.added_model import open_added_agent
from sparsefed.device.observer import Observer
from sparsefed.protocol.models import AnnouncedModel
from tests.support.access_point import CREDENTIAL
from tests.support.devices.model_fleet import DriftTrainer, create_manifest

pytestmark = pytest.mark.integration


class FixedSizeTrainer(DriftTrainer):
    def set_manifest(self, manifest):
        if manifest.parameter_count != 48 * 48:
            raise sparsefed.InputError("the manifest has another size")


def replace_model(fleet, manifest, *options):
    (path := fleet.directory / "next.json").write_text(manifest.to_json())
    fleet.read_output("replace-model", "--manifest", path, *options)


def wait_for_restart(fleet, device):
    with pytest.raises(ModelReplaced):
        fleet.run_hours(6)
    device.reboot()


def test_undo_to_the_enrolled_model_needs_the_consent_of_the_host(create_fleet):
    fleet = create_fleet()
    device, refused_manifests = fleet.add_device(), []

    def refuse_manifest(manifest):
        refused_manifests.append(manifest)
        raise sparsefed.InputError("a column is missing")

    device.check_model = lambda _: None
    replace_model(fleet, create_manifest(80))
    wait_for_restart(fleet, device)
    fleet.run_hours(3)
    device.check_model = refuse_manifest
    fleet.read_output("replace-model", "--undo")
    fleet.run_hours(2)
    assert set(refused_manifests) == {create_manifest(64)}
    assert device.trainers["default"].agent.model.is_trained

    del device.check_model  # A program without the method follows its model files.
    wait_for_restart(fleet, device)
    assert device.trainers["default"].agent.manifest == create_manifest(64)


def test_added_model_moves_only_to_a_manifest_that_its_trainer_accepts(create_fleet):
    fleet = create_fleet()
    device = fleet.add_device(second=FixedSizeTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(4)
    agent = device.trainers["second"].agent
    replace_model(fleet, create_manifest(80), "--model", "second")
    fleet.run_hours(2)
    assert device.trainers["second"].agent is agent
    assert agent.model.is_trained
    assert agent.updates.read_residual().any()

    replace_model(fleet, manifest := create_manifest(48, seed=1), "--model", "second")
    fleet.run_hours(6)
    assert device.trainers["second"].agent.manifest == manifest
    assert device.trainers["second"].call_count > 0


def test_trainer_with_an_exclusive_resource_moves_to_an_accepted_manifest(create_fleet):
    holders, agents = weakref.WeakSet(), []

    class ExclusiveTrainer(FixedSizeTrainer):
        def __init__(self, agent):
            if holders:
                raise OSError("address already in use")
            super().__init__(agent)
            holders.add(self)
            agents.append(agent)

    def create_trainer(agent):
        device.trainers.pop("second", None)  # The program keeps no reference to its trainer.
        return ExclusiveTrainer(agent)

    fleet = create_fleet()
    device = fleet.add_device(second=create_trainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(4)
    replace_model(fleet, create_manifest(80), "--model", "second")
    fleet.run_hours(2)
    assert agents[-1].model.is_trained

    replace_model(fleet, manifest := create_manifest(48, seed=1), "--model", "second")
    fleet.run_hours(4)
    assert agents[-1].manifest == manifest


def test_factory_may_support_only_the_new_manifest(create_fleet):
    """It reads a module file, which the operator replaces while the program runs."""
    module_sides, trained_manifests = [48], []

    class ModuleFileTrainer(DriftTrainer):
        def set_manifest(self, manifest):
            if manifest.parameter_count != module_sides[-1] ** 2:
                raise sparsefed.InputError("the manifest has another size")

        def train(self, *arguments):
            trained_manifests.append(self.agent.manifest)
            return super().train(*arguments)

    fleet = create_fleet()
    fleet.add_device(second=ModuleFileTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(4)
    module_sides.append(80)  # The factory now fails for the old and for the offered manifest.
    replace_model(fleet, create_manifest(56), "--model", "second")
    fleet.run_hours(2)
    module_sides.append(48)
    trained_manifests.clear()
    fleet.read_output("replace-model", "--undo", "--model", "second")
    fleet.run_hours(4)
    assert set(trained_manifests) == {create_manifest(48)}

    module_sides.append(80)
    replace_model(fleet, manifest := create_manifest(80), "--model", "second")
    fleet.run_hours(6)
    assert trained_manifests[-1] == manifest


def test_initial_weights_of_an_added_model_need_a_confirmed_digest(tmp_path):
    manifest, model = create_manifest(16), AnnouncedModel(1, "second", 1)
    (directory := tmp_path / "models" / "second").mkdir(parents=True)
    (tmp_path / "state").mkdir()
    (directory / "manifest.json").write_text(manifest.to_json())
    np.save(directory / "initial_weights.npy", np.ones(manifest.parameter_count, np.float32))
    with open_added_agent(model, tmp_path, CREDENTIAL, Observer()) as agent:
        assert not agent.model.is_trained
        agent.head.confirm_digest()
        assert agent.model.is_trained


def test_initial_weights_without_an_enrolled_digest_are_not_trained(create_fleet):
    """The state of a provisioned image has no digest either."""
    fleet = create_fleet()
    device = fleet.add_device()
    device.shut_down()
    shutil.rmtree(device.directory / "state")
    np.save(device.directory / "initial_weights.npy", np.ones(64 * 64, np.float32))
    device.reboot()
    assert not device.trainers["default"].agent.model.is_trained
