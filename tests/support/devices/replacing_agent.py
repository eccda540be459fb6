"""A real agent that follows `sparsefed replace-model`, and the checks of its record."""

import contextlib
import dataclasses

import numpy as np
import pytest
import safetensors.numpy

import sparsefed
from sparsefed.compression.codec import add_payload
from sparsefed.device.enrollment.model_replacement import ModelReplaced, UnusableModelError
from sparsefed.device.state.epochs import IdentityError
from sparsefed.model.layout import flatten_slice
from sparsefed.model.manifest import Manifest, TensorSpec
from tests.support.devices.device_processes import (
    enroll_device,
)
from tests.support.devices.recording_agent import PowerLoss, RecordingAgent
from tests.support.operated_cluster import MANIFEST
from tests.support.polling import wait_until

LARGER = Manifest((TensorSpec("hidden", (96, 96), scaled_axes=(0, 1), initial_scale=0.1),))
SAME_SIZE = dataclasses.replace(MANIFEST, seed=7)


class AnyModelHost(sparsefed.Host):
    def check_model(self, manifest):
        pass


class ReplacingAgent(RecordingAgent):
    """Restarts with each new model, and checks that the old one's mass reconciles."""

    retirement_count = 0

    def __init__(self, cluster, name):
        super().__init__(enroll_device(cluster, cluster.config.directory.with_name(name), 512))
        self.earlier_sequences = set()

    def run_until(self, stop_event):
        self._stop_event, self._new_sequence = stop_event, None
        self.contacts_without_training, self._is_assigned = 0, False
        with contextlib.suppress(PowerLoss):
            while True:
                with (
                    contextlib.suppress(ModelReplaced),
                    sparsefed.open_agent(self.directory, self) as self._agent,
                ):
                    sparsefed.run_agent(self._agent, self, AnyModelHost())

    def train_once(self):
        self.run_until("saved")
        self.check_mass()

    def record_failure(self, message, error):
        if isinstance(error, UnusableModelError | IdentityError):
            raise PowerLoss

    def record_retirement(self, residual, acknowledged_update):
        if acknowledged_update:
            payload = self._agent.updates.read_payload()
            self.acknowledged_payloads[acknowledged_update.sequence] = payload
        mass = residual.copy()
        for payload in self.acknowledged_payloads.values():
            add_payload(mass, payload)
        for change in self._changes:
            mass[: len(change)] -= change
        if mass.any():
            pytest.fail("produced mass is not retired plus acknowledged mass")
        if not residual.any():
            pytest.fail(f"the residual is empty after {len(self._changes)} local changes")
        self.earlier_sequences |= self.acknowledged_payloads.keys()
        self.acknowledged_payloads, self._changes = {}, []
        self.retirement_count += 1

    def check_export(self, cluster):
        path = self.directory.with_suffix(".safetensors")
        with sparsefed.open_agent(self.directory) as agent:
            cluster.run_cli("export", "--version", agent.model.published_version, "--output", path)
            weights = flatten_slice(agent.manifest, safetensors.numpy.load_file(path), 3)
            assert np.array_equal(weights, agent.model.get_weights())


def replace_manifest(cluster, manifest, *options):
    path = cluster.config.directory.with_name("next_manifest.json")
    path.write_text(manifest.to_json())
    return cluster.run_cli("replace-model", "--manifest", path, *options)


def list_versions(cluster):
    with cluster.cluster.create_operator_client() as client:
        wait_until(lambda: not client.list_staged_updates())
        return client.list_versions()


def check_applied_once(cluster, agents):
    assert sum(record.update_counts[0] for record in list_versions(cluster)) == sum(
        len(agent.earlier_sequences) + len(agent.acknowledged_payloads) for agent in agents
    )
