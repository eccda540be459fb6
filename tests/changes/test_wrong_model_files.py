"""A firmware upgrade installs the files of another model than the one in force."""

import shutil

import pytest

from sparsefed import open_agent
from sparsefed.model.manifest import Manifest, TensorSpec
from tests.support.devices.device_processes import enroll_device
from tests.support.devices.replacing_agent import (
    LARGER,
    SAME_SIZE,
    ReplacingAgent,
    check_applied_once,
    replace_manifest,
)
from tests.support.operated_cluster import MANIFEST
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

SMALLER = Manifest((TensorSpec("hidden", (16, 16), scaled_axes=(0, 1), initial_scale=0.1),))


@pytest.mark.parametrize(
    ("manifest", "last_event"),
    [(MANIFEST, "answered"), (SMALLER, "answered"), (LARGER, "saved")],
    ids=["same size", "smaller", "larger"],
)
def test_residual_survives_the_files_of_another_model(tmp_path, caplog, manifest, last_event):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        replace_manifest(cluster, SAME_SIZE)
        agent = ReplacingAgent(cluster, "ap")
        agent.train_once()
        agent.run_until(last_event)

        (agent.directory / "manifest.json").write_text(manifest.to_json())
        with open_agent(agent.directory):
            assert "not the cluster's" in caplog.text
            assert "lost the state file" not in caplog.text
        agent.train_once()

        assert agent.retirement_count == 0
        assert agent.active_versions == sorted(agent.active_versions)
        agent.check_export(cluster)
        check_applied_once(cluster, [agent])


def test_copied_enrollment_does_not_adopt_the_state_of_the_old_model(tmp_path, caplog):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        agent = ReplacingAgent(cluster, "ap")
        for _ in range(2):
            agent.train_once()
        replace_manifest(cluster, SAME_SIZE)
        directory = enroll_device(cluster, tmp_path / "again" / "ap", 512)
        shutil.copytree(directory, agent.directory, dirs_exist_ok=True, ignore=lambda *_: {"meter"})

        with open_agent(agent.directory) as reopened:
            assert not reopened.model.is_usable
        assert "not the cluster's" not in caplog.text
        agent.train_once()

        assert agent.retirement_count == 1
        assert agent.active_versions == sorted(agent.active_versions)
        agent.check_export(cluster)


def test_device_that_misses_an_undo_continues_when_its_model_starts_again(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        replace_manifest(cluster, SAME_SIZE)
        agents = {name: ReplacingAgent(cluster, name) for name in ("saved", "answered", "sent")}
        for event, agent in agents.items():
            agent.train_once()
            agent.run_until(event)
        cluster.run_cli("replace-model", "--undo")
        replace_manifest(cluster, SAME_SIZE)

        for agent in agents.values():
            agent.train_once()  # It checks that no mass is lost or acknowledged twice.
            agent.check_export(cluster)
            assert agent.active_versions == sorted(agent.active_versions)
        check_applied_once(cluster, agents.values())
