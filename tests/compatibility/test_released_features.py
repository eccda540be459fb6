"""A release's rollouts, added models and privacy state open whole, from disks and from backups."""

import shutil
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

import sparsefed
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.device.privacy.allowance import Allowance
from sparsefed.local_cluster.launcher import LocalCluster
from tests.support.devices.device_processes import (
    EXAMPLE_TELEMETRY_PATH,
    SPARSEFED,
    read_line_until,
    run_command,
    start_agent,
    start_process,
)
from tests.support.polling import wait_until
from tests.support.release_fixtures import extract_fixture, move_to_free_ports

pytestmark = pytest.mark.integration


def select_like(actual, expected):
    """Omit the keys and the last fields of stored records that a later release has added."""
    if isinstance(actual, dict) and isinstance(expected, dict) and expected:
        return {key: select_like(actual.get(key), value) for key, value in expected.items()}
    if isinstance(actual, list) and isinstance(expected, list) and expected:
        return list(map(select_like, actual, expected))
    return actual


def list_records(client):
    records = client.get_device_records(range(client.get_status().device_count))
    return [[x.device_id, x.site, x.tier, x.revoked, x.receipt.sequence] for x in records]


@contextmanager
def open_cluster(directory, expected, source):
    """Yield a client once the cluster's replies are the release's."""
    if source == "backup":
        shutil.rmtree(directory / "cluster" / "data")
    move_to_free_ports(directory)
    config = load_config(directory / "cluster")
    with LocalCluster(config) as cluster, cluster.create_operator_client() as client:
        if source == "backup":
            run_command(*SPARSEFED, "restore", directory / "backup", "--config", config.directory)
        for path, reply in expected["replies"].items():
            assert select_like(client.request("GET", path, None, object), reply) == reply, path
        assert list_records(client) == expected["records"]
        yield client


@pytest.mark.parametrize("source", ["disk", "backup"])
def test_rollouts_and_models_open_whole_and_continue_training(tmp_path, source):
    expected = extract_fixture("0.4.0/rollouts_and_models", tmp_path)

    with open_cluster(tmp_path, expected, source) as client, ExitStack() as stack:
        models = client.list_models()
        run_command(*SPARSEFED, "resume", "--config", tmp_path / "cluster")
        for device_id in ("pinned", "free"):
            stack.enter_context(start_agent(tmp_path / device_id))
        for model in models:
            model_client = client.select_model(model.name)
            wait_until(lambda x=model_client, first=model.version + 2: x.list_versions(first))

        serving_version = expected["replies"]["/v1/rollouts"]["serving_version"]
        for device_id, version in (("pinned", 2), ("free", serving_version)):
            wait_until(lambda x=device_id, y=version: client.get_device(x).serving_version == y)
        assert client.get_rollouts().running.candidate_version == 6


@pytest.mark.parametrize("source", ["disk", "backup"])
def test_estimates_of_a_finished_rollout_open_whole(tmp_path, source):
    expected = extract_fixture("0.4.0/rollout_evidence", tmp_path)
    [finished] = expected["rollouts"]["history"]
    evidence = finished["rollout"]["evidence"]

    with open_cluster(tmp_path, expected, source) as client:
        [actual] = client.request("GET", "/v1/rollouts", None, object)["history"]

    assert evidence["estimates"]
    assert select_like(actual["rollout"]["evidence"], evidence) == evidence


@pytest.mark.parametrize("device_id", ["pinned", "unshared"])
def test_device_forecasts_with_its_stored_versions_of_both_models(tmp_path, device_id):
    expected = extract_fixture("0.4.0/rollouts_and_models", tmp_path)["forecasts"][device_id]
    move_to_free_ports(tmp_path)
    options = ["--telemetry", EXAMPLE_TELEMETRY_PATH, "--all-models"]

    with start_process(
        *SPARSEFED, "device", tmp_path / device_id, *options, stdout=subprocess.PIPE
    ) as agent:
        lines = {}
        while len(lines) < len(expected):
            line = read_line_until(agent)
            lines[line["model"]] = line

    assert select_like(lines, expected) == expected
    with sparsefed.open_agent(tmp_path / device_id) as agent:
        assert (agent.credential.sharing == "none") == (device_id == "unshared")


@pytest.mark.parametrize("source", ["disk", "backup"])
def test_only_the_unspent_allowance_gives_another_update(tmp_path, source):
    expected = extract_fixture("0.4.0/local_privacy", tmp_path)
    for device_id, sample_count in (("spent", 1), ("unspent", 0)):
        with sparsefed.open_agent(tmp_path / device_id) as agent:
            allowance = Allowance(agent.storage, agent.observer, lambda: 0.0, is_yearly=True)
            assert allowance.record.sample_count == sample_count

    with open_cluster(tmp_path, expected, source) as client:
        client.update_settings(paused=False)
        with start_agent(tmp_path / "spent"), start_agent(tmp_path / "unspent"):
            wait_until(
                lambda: [x.version for x in client.get_devices(["spent", "unspent"])] == [2, 2]
            )

        assert [record.update_counts[0] for record in client.list_versions()] == [1, 1]
        assert [record[-1] for record in list_records(client)] == [1, 1]
