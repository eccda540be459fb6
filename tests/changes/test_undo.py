"""`sparsefed replace-model --undo`, and other returns to an earlier model."""

import shutil
import subprocess

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from sparsefed.budget.pace import Pace
from sparsefed.budget.settings import Settings
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.model.layout import flatten_slice
from sparsefed.operations.changes.requests import replace_model
from tests.support.dashboard import run_rounds
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    EXAMPLE_TELEMETRY_PATH,
    SPARSEFED,
    enroll_device,
    start_agent,
)
from tests.support.devices.replacing_agent import (
    LARGER,
    SAME_SIZE,
    ReplacingAgent,
    list_versions,
    replace_manifest,
)
from tests.support.injection import inject_patch
from tests.support.operated_cluster import MANIFEST, run_operated_cluster
from tests.support.patches.node_patches import omit_first_model_weights
from tests.support.patches.short_retention import shorten_retention
from tests.support.polling import wait_until
from tests.support.separate_nodes import FAST_ROUNDS, create_config, run_separate_nodes

pytestmark = pytest.mark.integration


def export_weights(cluster):
    list_versions(cluster)  # Waits for the staged updates.
    path = cluster.config.directory.with_name("export.safetensors")
    cluster.read_output("export", "--output", path)
    return flatten_slice(cluster.client.get_manifest(), safetensors.numpy.load_file(path), 3)


def undo_replacement(cluster, *options):
    return cluster.read_output("replace-model", "--undo", *options)


def test_trained_pretrained_model_returns_after_a_long_run_a_restore_and_a_lost_disk(
    tmp_path, monkeypatch
):
    inject_patch(monkeypatch, tmp_path, shorten_retention)
    initial_weights = np.linspace(-1, 1, MANIFEST.parameter_count, dtype=np.float32)
    config = LocalCluster.create(
        tmp_path / "cluster", 3, MANIFEST, FAST_ROUNDS, initial_weights=initial_weights
    ).config
    with run_separate_nodes(config) as cluster:
        client, nodes = cluster.client, cluster.cluster.nodes
        moved, offline = ReplacingAgent(cluster, "moved"), ReplacingAgent(cluster, "offline")
        for agent in (moved, moved, offline):
            agent.train_once()
        first_weights = export_weights(cluster)
        assert not np.array_equal(first_weights, initial_weights)
        replace_manifest(cluster, LARGER)
        moved.train_once()
        second_weights = export_weights(cluster)
        while (status := client.get_status()).oldest_version < 24:
            client.rollback(status.version)
        cluster.read_output("backup", "--output", tmp_path / "backup")
        cluster.restore_to_empty_disks(tmp_path / "backup")
        wait_until(lambda: client.get_status().leader)
        nodes[client.get_status().leader].wipe_disk()

        assert f"weights of version 3, from version {status.version + 1}" in undo_replacement(
            cluster
        )
        assert np.array_equal(export_weights(cluster), first_weights)
        for agent in (moved, offline, ReplacingAgent(cluster, "new")):
            agent.train_once()
            agent.check_export(cluster)
            assert agent.active_versions == sorted(agent.active_versions)
        assert (moved.retirement_count, offline.retirement_count) == (2, 0)
        held_versions = [check_in.shells[0].version for check_in in offline.check_ins]
        assert held_versions == sorted(held_versions)

        undo_replacement(cluster)
        assert np.array_equal(export_weights(cluster), second_weights)


def test_pretrained_model_returns_after_a_replacement_with_mixed_releases(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, omit_first_model_weights)
    weights = np.linspace(-1, 1, MANIFEST.parameter_count, dtype=np.float32)
    config = LocalCluster.create(
        tmp_path / "cluster", 1, MANIFEST, FAST_ROUNDS, initial_weights=weights
    ).config
    with run_separate_nodes(config) as cluster:
        replace_manifest(cluster, LARGER)
        undo_replacement(cluster)
        assert np.array_equal(export_weights(cluster), weights)


def test_undo_reverts_only_the_settings_of_the_replacements(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        client = cluster.client
        assert "never been replaced" in cluster.read_error("replace-model", "--undo")
        ReplacingAgent(cluster, "ap").train_once()
        weights = export_weights(cluster)
        replace_model(client, LARGER, None, {"quorum": 2, "daily_bytes": 10**9}, False)
        client.update_settings(daily_bytes=10**8)
        replace_model(client, SAME_SIZE, None, {"round_seconds": 9}, False)
        assert "excludes --seed" in cluster.read_error("replace-model", "--undo", "--seed=1")

        assert "weights of version 1, from version 4" in undo_replacement(cluster)
        assert np.array_equal(export_weights(cluster), weights)
        assert client.get_status().settings == replace(FAST_ROUNDS, daily_bytes=10**8)
        delayed_request = {
            "previous_model_version": 1,
            "setting_changes": {},
            "allow_below_quorum": False,
            "observed_model_version": 3,
        }
        assert not client.request("PUT", "/v1/model/undo", delayed_request, bool)
        assert (client.get_status().version, client.get_status().is_sealed) == (4, False)


def test_unit_with_a_newer_image_trains_after_a_restore_of_the_first_model(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        ReplacingAgent(cluster, "ap")
        cluster.read_output("backup", "--output", tmp_path / "backup")
        replace_manifest(cluster, LARGER)
        shutil.rmtree(tmp_path / "ap")
        (agent := ReplacingAgent(cluster, "ap")).train_once()
        cluster.restore_to_empty_disks(tmp_path / "backup")

        agent.train_once()
        assert agent.retirement_count == 1
        agent.check_export(cluster)


def test_devices_that_were_enrolled_with_a_misspelled_column_follow_the_undo(tmp_path):
    config = create_config(tmp_path, create_manifest(ForecasterConfig(15_000)), EVERY_SECOND, 1)
    with run_separate_nodes(config) as cluster:
        cluster.read_output("replace-model", "--feature-columns=downlink_mbps,client_cuont")
        enrolled, provisioned = enroll_device(cluster, tmp_path / "a", 128), tmp_path / "b"
        cluster.read_output("provision", "--image-directory", provisioned)
        (provisioned / "factory.key").write_text("b" * 32)
        cluster.provision_unit(provisioned)
        for directory in (enrolled, provisioned):
            command = [*SPARSEFED, "device", directory, "--telemetry", EXAMPLE_TELEMETRY_PATH]
            result = subprocess.run(command, capture_output=True, text=True)
            assert (result.returncode, "client_cuont" in result.stderr) == (1, True)
        undo_replacement(cluster)

        def run_until_update(directory):
            """Return whether the agent has trained, instead of exiting."""

            def has_trained():
                return cluster.client.get_device(directory.name).last_verdict_version

            with start_agent(directory) as process:
                wait_until(lambda: process.poll() is not None or has_trained())
            return has_trained()

        wait_until(lambda: run_until_update(enrolled))
        wait_until(lambda: run_until_update(provisioned))


def test_undo_returns_to_the_trained_weights_of_a_model_that_was_started_again(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        moved, offline = ReplacingAgent(cluster, "moved"), ReplacingAgent(cluster, "offline")
        for agent in (moved, offline, moved):
            agent.train_once()
        weights = export_weights(cluster)
        for manifest in (LARGER, MANIFEST):
            replace_manifest(cluster, manifest)
        for _ in range(2):
            moved.train_once()
        undo_replacement(cluster)

        assert np.array_equal(export_weights(cluster), weights)
        for agent in (moved, offline):
            agent.train_once()
            agent.check_export(cluster)


def test_undo_during_an_outage_does_not_let_the_minority_train(tmp_path):
    with run_operated_cluster(tmp_path / "cluster", 1) as cluster:
        devices = cluster.enroll([(f"ap{index}", "site", 128) for index in range(8)])
        cluster.read_output("configure", "--quorum=auto")
        cluster.start_next_round()
        run_rounds(cluster, devices, 18)

        def run_minority():
            for _ in range(20):
                if assignment := devices[0].check_in().assignment:
                    devices[0].upload(assignment)
                cluster.start_next_round()

        run_minority()
        assert cluster.client.get_status().plan.quorum == 4
        replace_model(cluster.client, SAME_SIZE, None, {}, True)
        cluster.cluster.wait_until_ready()
        devices[0].version = 0
        run_minority()
        undo_replacement(cluster, "--allow-below-quorum")
        cluster.cluster.wait_until_ready()
        devices[0].version = 0
        run_minority()

        status = cluster.client.get_status()
        assert (status.version, status.staged_update_count) == (status.model_version, 1)


def test_pace_follows_the_age_of_the_current_model(tmp_path):
    manifest, settings = create_manifest(ForecasterConfig(15_000)), Settings(daily_bytes=10**7)
    with run_separate_nodes(create_config(tmp_path, manifest, settings, 1)) as cluster:
        client = cluster.client
        cluster.enroll([("ap", "site", 128)])

        def publish_version():
            """Return the pace, which the leader has decided before it published the version."""
            client.rollback(0)
            return client.get_status().plan.pace

        wait_until(lambda: publish_version() is not Pace.FAST)
        cluster.read_output("replace-model", "--seed=1")
        assert [publish_version() for _ in range(3)] == [Pace.FAST] * 3
        undo_replacement(cluster)
        wait_until(lambda: client.get_status().plan.pace is not Pace.FAST)
