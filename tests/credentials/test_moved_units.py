"""A unit that gets no new files deletes its rows after a move, and keeps them after a rename."""

import contextlib

import pytest

from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.ownership import EnrollmentChanged
from tests.support.devices.credential_agents import RenewingAgent
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

FACTORY_KEY = "a" * 32
ROW_FILE_NAMES = {"history", "impact", "surges"}


@pytest.fixture
def cluster(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as running_cluster:
        yield running_cluster


@pytest.fixture
def agent(cluster, tmp_path):
    cluster.read_output("provision", "--image-directory", directory := tmp_path / "ap")
    (directory / "factory.key").write_text(FACTORY_KEY)
    provision_at_site(cluster, "Oslo")
    (trained_agent := RenewingAgent(directory)).train_once()
    store_rows(trained_agent)
    return trained_agent


def provision_at_site(cluster, site, *options):
    """Return the command's standard error."""
    path = cluster.config.directory.with_name("units.csv")
    path.write_text(f"device_id,site,tier,factory_key\nap,{site},128,{FACTORY_KEY}")
    status, _, errors = cluster.run_command("provision", "--inventory", path, *options)
    assert status == 0, errors
    return errors


def store_rows(agent):
    for name in ROW_FILE_NAMES:
        (agent.directory / "state" / name).touch()


def list_row_files(agent):
    return ROW_FILE_NAMES & {path.name for path in (agent.directory / "state").iterdir()}


@pytest.mark.parametrize("sites", [["Lima"], ["Lima", "Oslo"]])
def test_moved_unit_deletes_its_rows_once_and_keeps_its_residual(cluster, agent, tmp_path, sites):
    for site in sites:
        assert "moved to another site: 1" in provision_at_site(cluster, site)

    with pytest.raises(EnrollmentChanged):
        agent.run_until("saved")
    store_rows(agent)  # A host saves its rows as it stops.
    agent.train_once()
    assert list_row_files(agent) == set()

    store_rows(agent)
    assert provision_at_site(cluster, sites[-1]) == ""
    options = "--device=ap", f"--site={sites[-1]}", "--tier=128"
    agent.train_once()
    cluster.read_output("enroll", *options, "--output-directory", agent.directory)
    agent.train_once()
    assert list_row_files(agent) == ROW_FILE_NAMES


def test_rows_of_a_site_without_sharing_are_not_reported_after_a_move(cluster, agent, monkeypatch):
    def finish_transfer(self, reply, original=Agent.finish_transfer):
        if len(agent.check_ins) == 2:
            provision_at_site(cluster, "Lima")
        elif len(agent.check_ins) == 3:
            raise ConnectionResetError("the download of the reply with the move was cut")
        original(self, reply)

    cluster.read_output("configure", "--site", "Oslo", "--sharing", "none")
    monkeypatch.setattr(Agent, "finish_transfer", finish_transfer)
    with pytest.raises(EnrollmentChanged):
        agent.run_until("saved")
    assert {check_in.shares_nothing for check_in in agent.check_ins[1:]} == {True}

    monkeypatch.undo()
    agent.train_once()
    assert list_row_files(agent) == set()


def test_renamed_site_keeps_the_rows_also_after_a_reuse_of_the_unit(cluster, agent):
    assert provision_at_site(cluster, "Oslo HQ", "--rename-sites") == ""
    agent.train_once()
    assert cluster.client.get_device("ap").site == "Oslo HQ"

    cluster.read_output("revoke", "--device=ap")
    key_path = agent.directory / "factory.key"
    cluster.read_output("replace-device", "--device=ap", "--factory-key-file", key_path)
    with pytest.raises(EnrollmentChanged):
        agent.run_until("saved")
    RenewingAgent(agent.directory).train_once()

    assert list_row_files(agent) == ROW_FILE_NAMES


@pytest.mark.parametrize("site", ["Oslo", "Lima"])
def test_unit_without_a_recorded_location_deletes_its_rows_only_after_a_move(
    cluster, tmp_path, site
):
    command = "enroll", "--device=ap", "--tier=128", "--output-directory", tmp_path / "ap"
    cluster.read_output(*command, "--site=Oslo")
    (tmp_path / "ap" / "location").unlink()  # As in an enrollment before 0.3.0.
    (agent := RenewingAgent(tmp_path / "ap")).train_once()
    store_rows(agent)

    cluster.read_output(*command, f"--site={site}")
    with contextlib.suppress(EnrollmentChanged):
        agent.run_until("saved")
    agent.train_once()
    assert list_row_files(agent) == (ROW_FILE_NAMES if site == "Oslo" else set())

    store_rows(agent)
    agent.train_once()
    assert list_row_files(agent) == ROW_FILE_NAMES
