"""The audit fails for each deliberate defect, and passes the same run without it."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from unittest import mock

import pytest

from sparsefed.cluster.config.cluster_config import create_operator_client
from sparsefed.operations.connection import ClusterUnavailableError
from sparsefed.protocol.messages import Verdict
from tests.support.injection import inject_patch, run_simulate
from tests.support.patches import defects
from tests.support.scripted_fleet import run_fleet

pytestmark = pytest.mark.integration

# Every device is selected in each of 12 rounds, and dozens of replies to uploads are lost.
LOSSY_SCENARIO = """
days = 0.5
model.parameter_count = 400_000
rounds = { cohort_size = 12, quorum = 1, round_seconds = 3600 }
training.recipe = { maximum_shell_count = 1, step_count = 1 }
telemetry.history_days = 2
evaluation.row_count = 8
fleet = { device_count = 12, site_count = 1, availability = 1, response_loss = 0.3 }
"""
# The budget pays for four attempts a day and nearly all fail, so only the meter stops the retries.
RETRY_SCENARIO = """
days = 1
model.parameter_count = 15_000
telemetry.history_days = 2
evaluation.row_count = 8
fleet = { device_count = 18, site_count = 1, availability = 1, response_loss = 0.9 }
"""
# Long enough for two etcd members to elect a leader and serve a read, if they are allowed to.
ELECTION_WAIT_SECONDS = 8
WITH_AND_WITHOUT_DEFECT = pytest.mark.parametrize(
    "has_defect", [False, True], ids=["correct", "defective"]
)


def assert_violation(violations, promise, evidence):
    assert any(p == promise and evidence in message for p, message in violations), violations


def audit_scripted_failures(directory):
    """Audit a run with an abort, a commit, a refusal, a lost reply and a reboot, in this order."""
    with run_fleet(directory, device_count=4, quorum=2, audited_quorum=2) as fleet:
        first, second, third, straggler = fleet.devices
        first.contribute()
        fleet.finish_round()
        for device in (second, third):
            device.contribute()
        straggler.train()
        fleet.finish_round()
        assert straggler.upload().verdict is Verdict.REFUSED
        first.post(first.create_check_in())
        first.contribute()
        first.reboot()
        return fleet.run_audit()


def test_scripted_failures_without_a_defect_pass(tmp_path):
    result = audit_scripted_failures(tmp_path)
    assert (result.violations, result.gaps) == ([], [])
    assert (result.applied_count, result.staged_count, result.refused_count) == (3, 1, 1)


@pytest.mark.parametrize(
    ("defect", "promise", "evidence"),
    [
        (defects.discard_updates_on_abort, "P1", "lacks acknowledged updates"),
        (defects.apply_update_twice, "P1", "but its acknowledged updates sum to"),
        (defects.charge_retry_again, "P2", "more than its distinct transfers cost"),
        (defects.lose_refused_mass, "P3", "produced - residual - pending - acknowledged is not 0"),
        (defects.lose_model_in_reboot, "P4", "activated"),
        (defects.commit_below_quorum, "P5", "below the quorum"),
    ],
)
def test_scripted_failures_expose_a_defect(tmp_path, monkeypatch, defect, promise, evidence):
    inject_patch(monkeypatch, tmp_path, defect)
    try:
        defect()  # The agents run in this process.
        result = audit_scripted_failures(tmp_path)
    finally:
        mock.patch.stopall()
    assert_violation(result.violations, promise, evidence)


def test_simulation_without_a_defect_passes(tmp_path):
    status, report = run_simulate(tmp_path, LOSSY_SCENARIO)
    assert (status, report["violations"], report["audit_gaps"]) == (0, [], [])
    assert report["updates"]["duplicate_requests"] > 0


@pytest.mark.parametrize(
    ("defect", "promise", "evidence"),
    [
        (defects.treat_timeout_as_refusal, "P3", "without a verdict"),
        (defects.disclose_error_ratio, "P6", "error_percent"),
    ],
)
def test_simulation_with_a_defect_fails(tmp_path, monkeypatch, defect, promise, evidence):
    inject_patch(monkeypatch, tmp_path, defect)
    status, report = run_simulate(tmp_path, LOSSY_SCENARIO)
    assert status == 1
    violations = [(item["promise"], item["evidence"]) for item in report["violations"]]
    assert_violation(violations, promise, evidence)


@WITH_AND_WITHOUT_DEFECT
def test_retries_exceed_the_budget_only_with_a_defective_meter(tmp_path, monkeypatch, has_defect):
    if has_defect:
        inject_patch(monkeypatch, tmp_path, defects.forget_failed_exchanges)
    status, report = run_simulate(tmp_path, RETRY_SCENARIO)
    budget = report["budget"]
    assert (budget["maximum_wire_bytes"] > budget["daily_bytes"]) == has_defect
    assert status == int(has_defect)
    assert {item["promise"] for item in report["violations"]} == ({"P2"} if has_defect else set())


def send_duplicate_uploads(fleet):
    """Every gateway gets a copy of each upload at the same time, each in another order.

    Gateways time large batches independently, so small groups are the most likely to race.
    """
    addresses = fleet.devices[0].credential.addresses
    for group_size in (len(fleet.devices), 3, 3, 2, 2):
        for device in fleet.devices:
            device.train()
        for start in range(0, len(fleet.devices), group_size):
            group = fleet.devices[start : start + group_size]
            uploads = [(device, device.create_upload()) for device in group]
            requests = [
                (*uploads[(index + shift) % len(uploads)], address)
                for index in range(len(uploads))
                for shift, address in enumerate(addresses)
            ]
            with ThreadPoolExecutor(len(requests)) as pool:
                responses = [pool.submit(device.post, *request) for device, *request in requests]
            assert {response.result()[0] for response in responses} == {HTTPStatus.OK}
        for device in fleet.devices:
            assert device.upload().verdict is Verdict.ACKNOWLEDGED
        fleet.finish_round()


def wipe_acknowledging_node(fleet):
    device, config = fleet.devices[0], fleet.cluster.config.nodes[0]
    device.address, node = config.device_address, fleet.cluster.nodes[config.name]
    device.train()
    # Otherwise a repair pass could copy the payload between the acknowledgement and the wipe.
    os.kill(node.get_process_id("storage"), signal.SIGSTOP)
    upload_until_acknowledged(fleet, device)
    node.wipe_disk()


def upload_until_acknowledged(fleet, device):
    while (response := device.post(device.create_upload()))[0] != HTTPStatus.OK:
        fleet.client.get_status()  # Returns once etcd has a leader.
    assert device.receive_response(*response).verdict is Verdict.ACKNOWLEDGED


def assert_p1_fails_only_with_a_defect(result, evidence, has_defect):
    assert result.gaps == []
    if has_defect:
        assert_violation(result.violations, "P1", evidence)
    else:
        assert result.violations == []


@WITH_AND_WITHOUT_DEFECT
@pytest.mark.parametrize(
    ("defect", "run_faults", "evidence"),
    [
        (defects.omit_record_comparison, send_duplicate_uploads, "repeated"),
        (defects.acknowledge_before_write_quorum, wipe_acknowledging_node, "nor staged"),
    ],
)
def test_cluster_loses_or_doubles_an_update_only_with_a_defect(
    tmp_path, monkeypatch, defect, run_faults, evidence, has_defect
):
    if has_defect:
        inject_patch(monkeypatch, tmp_path, defect)
    with run_fleet(tmp_path, device_count=12, quorum=12, node_count=3) as fleet:
        run_faults(fleet)
        assert_p1_fails_only_with_a_defect(fleet.run_audit(), evidence, has_defect)
        if has_defect and run_faults is wipe_acknowledging_node:
            client = create_operator_client(fleet.cluster.config, 1)
            with client, pytest.raises(ClusterUnavailableError, match="cannot read blob"):
                client.list_staged_updates()


@WITH_AND_WITHOUT_DEFECT
def test_old_disk_loses_an_update_only_if_it_votes(tmp_path, monkeypatch, has_defect):
    """Two nodes acknowledge an update. One gets an old disk and meets the one that missed it."""
    if has_defect:
        inject_patch(monkeypatch, tmp_path, defects.vote_with_old_disk)
    with run_fleet(tmp_path, device_count=1, quorum=1, node_count=3) as fleet:
        cluster, device = fleet.cluster, fleet.devices[0]
        current, restored, stale = cluster.nodes.values()
        device.address = cluster.config.nodes[0].device_address
        device.train()
        restored.snapshot_disk()
        stale.kill()
        upload_until_acknowledged(fleet, device)
        current.kill()
        restored.restore_disk()
        restored.start()
        stale.start()
        if not has_defect:
            client = create_operator_client(cluster.config, ELECTION_WAIT_SECONDS)
            with client, pytest.raises(ClusterUnavailableError):
                client.get_status()
            current.start()
        cluster.wait_until_ready(names=[restored.name, stale.name])
        assert_p1_fails_only_with_a_defect(fleet.run_audit(), "nor staged", has_defect)
