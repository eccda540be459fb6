import json
import sys
from collections import deque
from dataclasses import replace
from functools import partial
from itertools import cycle

import numpy as np
import pytest
import torch
from torch import nn

from sparsefed import Host, InputError, open_agent, run_agent, unflatten_slice
from sparsefed.budget.recipe import Recipe
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.torch import ModuleTrainer, create_manifest
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    SPARSEFED,
    enroll_device,
    run_command,
    start_process,
)
from tests.support.polling import wait_until
from tools.learning import modules

DEVICE_PROGRAM = """
import pathlib, sys, torch, sparsefed
from torch import nn
from sparsefed.torch import ModuleTrainer

def get_batch():
    inputs = torch.randn(64, 4)
    return inputs, inputs.sum(1, keepdim=True)

torch.set_num_threads(1)
torch.manual_seed(0)
module = nn.Sequential(nn.Linear(4, 32), nn.ReLU(), nn.Linear(32, 1))
with sparsefed.open_agent(pathlib.Path(sys.argv[1])) as agent:
    sparsefed.run_agent(agent, ModuleTrainer(module, get_batch))
"""


def create_module(hidden_size=32):
    return nn.Sequential(nn.Linear(4, hidden_size), nn.ReLU(), nn.Linear(hidden_size, 1))


@pytest.mark.integration
def test_status_shows_the_falling_loss_of_a_real_agent(tmp_path):
    manifest = create_manifest(create_module())
    # Larger steps shorten the test.
    manifest = replace(manifest, tensors=[replace(t, lattice_step=2**-4) for t in manifest.tensors])
    with LocalCluster.create(tmp_path / "cluster", 1, manifest, EVERY_SECOND) as cluster:
        directory = enroll_device(cluster, tmp_path / "ap", 512)
        read_status = partial(
            run_command, *SPARSEFED, "status", "--config", cluster.config.directory
        )
        with (
            start_process(sys.executable, "-c", DEVICE_PROGRAM, directory),
            cluster.create_operator_client() as client,
        ):
            # The targets have a variance of 4.
            wait_until(lambda: (loss := client.get_fleet().loss) and loss.median < 1, 300)
        assert "the loss of one device" in read_status()
        assert json.loads(read_status("--json"))["loss"] < 2


@pytest.mark.integration
def test_first_poll_can_load_the_module(tmp_path):
    manifest = create_manifest(create_module(), widths=(0.3, 0.6, 1.0))
    with LocalCluster.create(tmp_path / "cluster", 1, manifest, EVERY_SECOND) as cluster:
        directory = enroll_device(cluster, tmp_path / "ap", 512)
    trainer = ModuleTrainer(create_module(), lambda: None)
    weights = np.arange(manifest.parameter_count, dtype=np.float32)

    class InferenceHost(Host):
        def poll(self):
            raise SystemExit(trainer.load_module(weights, 3))

    with open_agent(directory) as agent, pytest.raises(SystemExit) as result:
        run_agent(agent, trainer, InferenceHost())

    expected = unflatten_slice(manifest, weights, 3)["2.weight"]
    assert result.value.code[2].weight.tolist() == expected.tolist()


def test_default_recipe_trains_an_lstm_to_the_noise_of_its_targets():
    inputs, targets = modules.create_samples("map", 0, 0)
    module = modules.create_module("lstm")
    manifest = create_manifest(module, inputs[:2])
    trainer = ModuleTrainer(module, partial(modules.draw_batch, inputs[1024:], targets[1024:]))
    trainer.set_manifest(manifest)

    [(_, weights)] = deque(modules.train_fleet(manifest, [trainer], [512], Recipe(), 150), 1)

    # The noise has a variance of 0.04, and the targets one of 0.5.
    test_set = inputs[:1024], targets[:1024]
    assert modules.measure_loss(trainer.load_module(weights, 3), test_set) < 0.07


def test_batches_without_usable_data_change_nothing():
    batches = iter([(torch.full((2, 4), torch.nan), torch.ones(2, 1))])
    trainer = ModuleTrainer(create_module(), lambda: next(batches, None))
    weights = np.ones(create_manifest(create_module()).parameter_count, np.float32)

    assert not trainer.train(weights, 3, 5, 0.35, 0, lambda: True)
    assert (weights == 1).all()
    assert trainer.measure_loss(weights, 3) is None


def test_manifest_of_another_module_is_refused():
    trainer = ModuleTrainer(create_module(), lambda: None)

    with pytest.raises(InputError, match=r"'0.weight' has the shape \(32, 4\) in the module"):
        trainer.set_manifest(create_manifest(create_module(16)))


def create_trainer(module, get_batch, *arguments):
    manifest = create_manifest(module, torch.randn(2, 4), widths=(1.0,))
    trainer = ModuleTrainer(module, get_batch, *arguments)
    trainer.set_manifest(manifest)
    generator = np.random.default_rng(0)
    return trainer, generator.normal(0, 0.3, manifest.parameter_count).astype(np.float32)


@pytest.mark.parametrize(
    ("batch", "loss", "cause"),
    [
        (torch.ones(2, 4), torch.nn.MSELoss(), r"get_batch must return \(inputs, targets\)"),
        ((torch.ones(2, 4), torch.ones(2, 1)), torch.nn.MSELoss(reduction="none"), "one value"),
    ],
)
def test_batch_without_targets_and_loss_without_a_reduction_are_refused(batch, loss, cause):
    trainer, weights = create_trainer(create_module(), lambda: batch, loss)

    with pytest.raises(InputError, match=cause):
        trainer.train(weights, 1, 1, 0.35, 0, lambda: True)


def test_missing_input_does_not_reach_the_normalization_statistics():
    inputs, targets = torch.randn(16, 4), torch.zeros(16, 1)
    incomplete_inputs = inputs.clone()
    incomplete_inputs[0, 0] = torch.nan
    batches = cycle([(inputs, targets), (incomplete_inputs, targets)])
    module = nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8), nn.Linear(8, 1))
    trainer, weights = create_trainer(module, partial(next, batches))
    reference, _ = create_trainer(module, lambda: (inputs, targets))

    expected = reference.load_module(weights, 1)(inputs)
    torch.testing.assert_close(trainer.load_module(weights, 1)(inputs), expected)


def test_finite_loss_with_a_missing_target_keeps_the_other_batches():
    inputs = torch.randn(2, 4)
    batches = cycle([(inputs, torch.ones(2, 1)), (inputs, torch.tensor([[1.0], [torch.nan]]))])
    trainer, weights = create_trainer(
        create_module(), partial(next, batches), lambda x, y: (x - y).square().nanmean()
    )
    earlier_weights = weights.copy()

    assert trainer.train(weights, 1, 4, 0.35, 0, lambda: True)
    assert 0 < np.linalg.norm(weights - earlier_weights) < 1


@pytest.mark.parametrize(
    "normalize", [nn.utils.spectral_norm, nn.utils.parametrizations.spectral_norm]
)
def test_spectral_norm_is_that_of_the_loaded_weights(normalize):
    module = nn.Sequential(normalize(nn.Linear(4, 32)), nn.Linear(32, 1))
    trainer, weights = create_trainer(module, lambda: (torch.randn(2, 4), torch.ones(2, 1)))

    (loaded := trainer.load_module(weights, 1))(torch.randn(2, 4))

    assert torch.linalg.matrix_norm(loaded[0].weight, 2).item() == pytest.approx(1, abs=0.1)
    assert not any(layer.training for layer in loaded.modules())


def test_weights_of_other_widths_need_their_manifest():
    _, weights = create_trainer(create_module(), lambda: None)

    with pytest.raises(InputError, match=r"set_manifest\(agent.manifest\)"):
        ModuleTrainer(create_module(), lambda: None).load_module(weights, 1)
