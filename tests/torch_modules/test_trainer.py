import json
import sys
from collections import deque
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

from sparsefed import InputError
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
module = nn.Sequential(nn.Linear(4, 32), nn.ReLU(), nn.Linear(32, 1))
with sparsefed.open_agent(pathlib.Path(sys.argv[1])) as agent:
    sparsefed.run_agent(agent, ModuleTrainer(module, get_batch))
"""


@pytest.fixture(autouse=True)
def use_one_seeded_thread():
    torch.set_num_threads(1)
    torch.manual_seed(0)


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
