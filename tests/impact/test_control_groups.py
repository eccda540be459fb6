"""Control groups and `status --impact` on a running cluster, through the documented commands."""

import json

import msgspec
import pytest

from sparsefed.budget.settings import Settings
from sparsefed.coordinator.impact.groups import find_group
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.operations.changes.requests import replace_model
from sparsefed.protocol.impact import ImpactCounts, ImpactGroup
from sparsefed.protocol.serving import ServingAssignment
from sparsefed.protocol.widening import decode_widening
from sparsefed.units import SECONDS_PER_DAY
from sparsefed.version import VERSION_CODE
from tests.support import operated_cluster
from tests.support.backups import lose_all_disks
from tests.support.dashboard import open_dashboard
from tests.support.operated_cluster import START_TIME, OperatedCluster, run_operated_cluster

pytestmark = pytest.mark.integration

MANIFEST = create_manifest(ForecasterConfig(15_000))
SETTINGS = Settings(daily_bytes=10**7, round_seconds=SECONDS_PER_DAY / 2, quorum=100)
FIRST_DAY = int(START_TIME // SECONDS_PER_DAY)
CONGESTED_MINUTES = {
    ImpactGroup.FLEET: 10,
    ImpactGroup.WITHOUT_VERSION: 12,
    ImpactGroup.REACTIVE: 20,
}


@pytest.fixture
def cluster(tmp_path):
    nodes = LocalCluster.create(
        tmp_path / "cluster", 1, MANIFEST, SETTINGS, simulated_start_time=START_TIME
    )
    with nodes, nodes.create_operator_client() as client:
        yield OperatedCluster(nodes, client)


def enroll_devices(cluster):
    devices = cluster.enroll([(f"ap{index}", f"site{index % 6}", 128) for index in range(24)])
    cluster.start_next_round()
    return devices


def check_in(device, **fields):
    return device.check_in(**{"agent_version": VERSION_CODE, "can_train": False} | fields)


def test_control_devices_are_told_what_to_omit(cluster):
    devices = enroll_devices(cluster)
    assert check_in(devices[0]).impact_group == 0
    assert "control_share = 0.5" in cluster.read_output("configure", "--control-share", 0.5)
    cluster.read_output("configure", "--site", "site0", "--widening", "off")
    cluster.read_output("configure", "--site", "site1", "--pin-version", 0)
    cluster.read_output("configure", "--site", "site2", "--sharing", "none")
    for device in devices:
        site = int(device.credential.device_id[2:]) % 6
        group = 0 if site in (1, 2) else find_group(device.credential.device_number, 0.5)
        reply = check_in(device)
        assert reply.impact_group == group
        has_no_version = group is ImpactGroup.WITHOUT_VERSION or site == 1
        assert reply.serving == (ServingAssignment(0) if has_no_version else None)
        widening = "reactive" if group is ImpactGroup.REACTIVE else "forecast"
        assert decode_widening(reply.widening) == ("off" if site == 0 else widening)
        earlier_agent = check_in(device, agent_version=301)
        assert (earlier_agent.impact_group, earlier_agent.serving) == (0, None)
    cluster.read_output("configure", "--control-share", "auto")
    assert not any(check_in(device).impact_group for device in devices)
    assert "--control-share" in cluster.read_output("status", "--impact")
    assert "whole fleet" in cluster.read_error("configure", "--site", "a", "--control-share", 0.1)
    assert "366" in cluster.read_error("status", "--impact", "--days", 367)


def test_own_model_has_no_control_groups(tmp_path):
    with run_operated_cluster(tmp_path) as cluster:
        assert "built-in forecaster" in cluster.read_error("configure", "--control-share", 0.1)


def test_replacement_by_an_own_model_ends_the_control_groups(cluster):
    devices = enroll_devices(cluster)
    cluster.read_output("configure", "--control-share", 0.9)
    replace_model(cluster.client, operated_cluster.MANIFEST, None, {}, True)
    cluster.cluster.wait_until_ready()  # The gateway restarts with the new model.
    replies = [check_in(device) for device in devices]
    assert {(reply.identity, reply.serving, reply.impact_group) for reply in replies} == {
        (None, None, 0)
    }


def test_days_outlast_the_records_and_a_restore_and_reach_the_dashboard(cluster, tmp_path):
    devices = enroll_devices(cluster)
    cluster.read_output("configure", "--control-share", 0.5)
    for day in range(FIRST_DAY, FIRST_DAY + 6):
        while cluster.client.get_status().day <= day:
            cluster.start_next_round()
        for index, device in enumerate(devices):
            group = find_group(device.credential.device_number, 0.5)
            counts = ImpactCounts(day, group, 1440, 90, 144, CONGESTED_MINUTES[group] + index % 2)
            for _ in range(2):  # As after a lost reply.
                check_in(device, impact_counts=(counts,), day=day, spent_bytes=5_000)
    impact = json.loads(cluster.read_output("status", "--impact", "--json"))
    assert sum(group["device_days"] for group in impact["groups"].values()) == 6 * 24
    assert impact["groups"]["fleet"]["daily_bytes"]["value"] == 5_000
    difference = impact["differences"]["reactive"]["congested_minutes"]
    assert -13 < difference["lower"] < -10 < difference["upper"] < -7
    recent = cluster.client.get_impact(2)
    assert sum(group.device_days for group in recent.groups.values()) == 2 * 24
    with open_dashboard(cluster, 1280) as page:
        text = page.locator("#impact").inner_text()
    assert f"{difference['value']:+.1f} ({difference['lower']:+.1f} to" in text

    cluster.read_output("backup", "--output", tmp_path / "backup")
    lose_all_disks(cluster)
    cluster.read_output("restore", tmp_path / "backup")
    assert msgspec.to_builtins(cluster.client.get_impact()) == impact
