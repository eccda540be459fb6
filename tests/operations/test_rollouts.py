"""Tags, pins and rollouts through the commands, the metrics and the dashboard of a real cluster."""

import dataclasses
import json
from argparse import Namespace
from unittest.mock import Mock

import numpy as np
import pytest

from sparsefed.cli.site_options import change_pin
from sparsefed.errors import InputError
from sparsefed.operations.changes.requests import replace_model
from sparsefed.protocol.serving import Comparison, ServingAssignment
from sparsefed.version import VERSION_CODE
from tests.support.backups import lose_all_disks
from tests.support.dashboard import PHONE_WIDTH, follow_link, open_dashboard, wait_for_text
from tests.support.injection import inject_patch
from tests.support.operated_cluster import MANIFEST, run_operated_cluster
from tests.support.patches.short_retention import shorten_retention

pytestmark = pytest.mark.integration


def enroll_fleet(cluster):
    cluster.devices = cluster.enroll([(f"ap{i}", f"site{i % 10}", 128) for i in range(20)])
    cluster.start_next_round()
    run_rounds(cluster, 3)


def run_rounds(cluster, round_count, error_percent=None):
    """With `error_percent`, all devices report it for the running rollout."""
    for _ in range(round_count):
        for device in cluster.devices[:2]:
            device.contribute()
        if error_percent and (rollout := cluster.client.get_rollouts().running):
            versions = rollout.baseline_version, rollout.candidate_version
            for device in cluster.devices[2:]:
                comparison = Comparison(*versions, 12, error_percent)
                check_in(device, serving_version=versions[0], comparison=comparison)
        cluster.start_next_round()


def check_in(device, **fields):
    return device.check_in(agent_version=VERSION_CODE, error_percent=90, can_train=False, **fields)


def read_metrics(cluster):
    authorization = f"Bearer {cluster.config.load_operator_token()}"
    return cluster.send_request("GET", "/metrics", authorization)[2].decode()


def test_dashboard_and_metrics_show_the_steps_the_evidence_and_the_abort(cluster):
    enroll_fleet(cluster)
    assert "the head, because too few devices can judge" in cluster.read_output("status")
    cluster.read_output("rollout", "start", 2, "--steps", "5,50,100", "--step-hours", 1)
    with open_dashboard(cluster, PHONE_WIDTH) as page:
        follow_link(page, "header", "Rollouts")
        wait_for_text(page, "[aria-current=step]", "5%: running")
        run_rounds(cluster, 1, error_percent=97)
        wait_for_text(page, "[aria-current=step]", "50%: running")
        wait_for_text(page, "#evidence tr", "-3.04")
        assert "sparsefed_rollout_step_percent 50.0" in read_metrics(cluster)
        run_rounds(cluster, 1, error_percent=110)
        wait_for_text(page, "[aria-current=step]", "50%: aborted")
        wait_for_text(page, "#decisions", "9.5% more error")
        wait_for_text(page, "#health", "The candidate 2 was aborted")
    metrics = read_metrics(cluster)
    assert 'sparsefed_rollouts_total{outcome="aborted"} 1.0' in metrics
    assert 'alert="SparsefedRolloutAborted"' in metrics


def test_rollout_tags_and_pins_survive_expiry_and_a_restore(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, shorten_retention)
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        enroll_fleet(cluster)
        expected = {version: cluster.client.download_lattice(version) for version in (1, 2, 3)}
        cluster.read_output("tag", 1, "--name", "stable")
        output = cluster.read_output("configure", "--site", "site9", "--pin-version", "stable")
        assert "pin_version = 1" in output
        cluster.read_output("rollout", "start", 2, "--steps", "1,100")
        run_rounds(cluster, 9)
        assert cluster.client.get_status().oldest_version == 8
        cluster.read_output("backup", "--output", tmp_path / "backup")
        lose_all_disks(cluster)
        cluster.read_output("restore", tmp_path / "backup")

        for version, lattice in expected.items():
            assert np.array_equal(cluster.client.download_lattice(version), lattice)
        assert check_in(cluster.devices[9]).serving == ServingAssignment(1)
        cluster.start_next_round()
        run_rounds(cluster, 2, error_percent=97)
        status = json.loads(cluster.read_output("rollout", "status", "--json"))
        assert (status["serving_version"], status["promoted_count"]) == (2, 1)
        output = cluster.read_output("export", "--version", "stable", "--output", tmp_path / "file")
        assert "Wrote version 1" in output
        assert "weights of version 1" in cluster.read_output("rollback", "stable")


def test_commands_name_the_cause_of_a_refusal_and_a_new_model_drops_all_names(cluster):
    enroll_fleet(cluster)
    cluster.read_output("tag", 2, "--name", "stable")
    assert "in shadow" in cluster.read_output("rollout", "start", "stable", "--shadow")
    for arguments, cause in [
        (("tag", 9, "--name", "next"), "version 9 is not available"),
        (("tag", 1, "--name", "7up"), "must start with a letter"),
        (("tag", 1), "give VERSION --name NAME"),
        (("rollback", "stabel"), "the tags are: stable"),
        (("rollout", "start", 1, "--steps", "10,5"), "increasing percentages"),
        (("rollout", "start", 1, "--step-hours", 0), "at least 1 second"),
        (("rollout", "start", 1, "--step-hours", "nan"), "must be a finite number"),
        (("tag", 1, "--name", "Z\udcfcrich"), r"b'Z\xfcrich' is not UTF-8"),
        (("configure", "--site", "site1", "--pin-version", 1, "--daily-bytes", 5), "daily_bytes"),
        (("configure", "--site", "site1", "--pin-version", 9, "--pause"), "version 9 is not"),
        (("configure", "--quorum", 7, "--pin-version", 999), "version 999 is not available"),
        (("rollout", "start", 1), "the rollout of version 2 is running"),
        (("configure", "--site", "site1", "--gate", "on"), "applies to the whole fleet"),
    ]:
        assert cause in cluster.read_error(*arguments)
    status = cluster.client.get_status()
    assert (status.rollouts.pins, status.sites, status.plan.quorum) == ({}, {}, 2)
    assert np.array_equal(*map(cluster.client.download_lattice, ("stable", 2)))
    assert "promoted: an operator" in cluster.read_output("rollout", "promote")
    assert "no rollout is running" in cluster.read_error("rollout", "abort")
    assert "pin_version = 1" in cluster.read_output("configure", "--pin-version", 1)

    replace_model(cluster.client, dataclasses.replace(MANIFEST, seed=7), None, {}, True)
    status = cluster.client.get_rollouts()
    assert (status.serving_version, status.tags, status.pins) == (None, {}, {})


def test_pin_that_is_refused_after_its_validation_reports_the_changed_settings():
    client = Mock(**{"set_pin.side_effect": InputError("a rollback has undone version 9")})
    with pytest.raises(InputError, match="the settings have changed, but not the pin: a rollback"):
        change_pin(client, Namespace(site="site1", pin_version=9), has_changes=True)
