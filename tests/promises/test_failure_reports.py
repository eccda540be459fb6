"""Failures that users have reported for other federated learning systems.

journal/reported-failures.md lists all reports, also those that tests of single packages cover.
"""

import time

import numpy as np
import psutil
import pytest

from sparsefed.aggregation.optimizer import apply_sums, create_state
from sparsefed.budget.recipe import PRESETS
from sparsefed.coordinator.gateway.handler import MAXIMUM_REQUEST_COUNT
from sparsefed.protocol.messages import Action, Reason, Verdict
from tests.support.injection import inject_patch
from tests.support.patches.node_patches import set_progress_timeout
from tests.support.polling import wait_until
from tests.support.scripted_fleet import (
    MANIFEST,
    ROUND_SECONDS,
    START_TIME,
    decode_response,
    run_fleet,
)

pytestmark = pytest.mark.integration


def assert_audit_passes(fleet, applied_count):
    result = fleet.run_audit()
    assert (result.violations, result.gaps, result.applied_count) == ([], [], applied_count)


def restart_cluster(cluster):
    cluster.stop()
    cluster.start()
    cluster.wait_until_ready()


def train_rounds(directory, restarts):
    """Return the version records and the ledgers after three rounds."""
    with run_fleet(directory, device_count=3, quorum=3) as fleet:
        for round_index in range(3):
            for device_index, device in enumerate(fleet.devices):
                device.contribute()
                if (round_index, device_index) in restarts:
                    restart_cluster(fleet.cluster)
            fleet.finish_round()
        assert_audit_passes(fleet, applied_count=9)
        ledgers = [record.ledger for record in fleet.client.get_device_records(range(3))]
        return [(v.sum_digests, v.checksums) for v in fleet.client.list_versions()], ledgers


def test_killed_server_continues_with_the_same_model_and_ledger(tmp_path):
    """NVFlare 242 and Flower 599: a restart lost the run, or the optimizer's state."""
    expected = train_rounds(tmp_path / "reference", restarts=set())
    assert train_rounds(tmp_path / "restarted", restarts={(1, 0), (2, 2)}) == expected


@pytest.fixture
def fleet(tmp_path):
    with run_fleet(tmp_path, device_count=10, quorum=7) as fleet:
        yield fleet


def test_every_lost_message_is_repeated_without_a_second_effect(fleet):
    """FLIP 684 and MediSwarm 466: one lost message ended or hung a run."""
    for device in fleet.devices:
        device.contribute()
    fleet.finish_round()
    device, *others = fleet.devices

    device.create_check_in()  # The request is lost.
    lost_assignment, _ = decode_response(device.post(device.create_check_in())[1])
    device.train()
    device.create_upload()  # The request is lost.
    assert device.check_in().action is Action.UPLOAD
    lost_verdict, _ = decode_response(device.post(device.create_upload())[1])
    assert decode_response(device.post(device.create_upload())[1])[0] == lost_verdict
    reply = device.check_in()

    assert reply.verdict is lost_verdict.verdict is Verdict.ACKNOWLEDGED
    assert reply.charged_bytes == lost_assignment.charged_bytes
    for other in others:
        other.contribute()
    fleet.finish_round()
    assert_audit_passes(fleet, applied_count=20)


def test_failed_devices_abort_a_round_only_below_the_quorum(fleet):
    """Flower 4346: one failed client stopped training. Flower 775: an idle connection closed.

    A scripted device uploads on another connection than that of its download.
    """
    for device in fleet.devices:
        device.train()
    for device in fleet.devices[:7]:
        device.upload()
    fleet.finish_round()
    assert fleet.client.get_status().version == 1

    for device in fleet.devices[:6]:
        device.contribute()
    fleet.finish_round()
    status = fleet.client.get_status()
    assert (status.version, status.aborted_count, status.staged_update_count) == (1, 1, 6)

    fleet.devices[6].contribute()
    fleet.finish_round()
    assert_audit_passes(fleet, applied_count=14)


def test_deadline_changes_between_rounds_and_a_straggler_keeps_its_mass(fleet):
    """Flower 3234: one fixed timeout did not suit stragglers."""
    round_seconds = ROUND_SECONDS - 600
    fleet.client.update_settings(round_seconds=round_seconds)
    fleet.finish_round()
    straggler, *others = fleet.devices
    assert straggler.train().deadline == START_TIME + 2 * round_seconds
    for device in others:
        device.contribute()
    fleet.finish_round()

    reply = straggler.upload()

    assert (reply.verdict, reply.verdict_reason) == (Verdict.REFUSED, Reason.VERSION_CLOSED)
    assert_audit_passes(fleet, applied_count=9)


def test_slow_upload_completes_and_stalled_one_times_out(tmp_path, monkeypatch):
    """MediSwarm 466: a timeout on the whole transfer had to be raised to hours."""
    timeout_seconds = 3
    inject_patch(monkeypatch, tmp_path, set_progress_timeout, timeout_seconds)
    with run_fleet(tmp_path, device_count=2, quorum=1) as fleet:
        slow, stalled = fleet.devices
        for device in fleet.devices:
            device.train()
        with slow.connect() as slow_connection, stalled.connect() as stalled_connection:
            body = stalled.create_upload()
            stalled_connection.request("POST", "/", body[:-1], {"Content-Length": len(body)})
            body = slow.create_upload()
            slow_connection.request("POST", "/", b"", {"Content-Length": len(body)})
            for byte in body:
                time.sleep(1.5 * timeout_seconds / len(body))
                slow_connection.send(bytes([byte]))
            response = slow_connection.getresponse()

            assert (
                slow.receive_response(response.status, response.read()).verdict
                is Verdict.ACKNOWLEDGED
            )
            assert stalled_connection.getresponse().status == 400
        assert stalled.check_in().action is Action.UPLOAD


def test_abandoned_connections_leave_no_descriptors(fleet):
    """NVFlare 2166: the server's resource use grew with client churn."""
    device, *others = fleet.devices
    others[0].contribute()
    gateway = psutil.Process(fleet.cluster.nodes["node0"].get_process_id("gateway"))
    device.train()
    descriptor_count = gateway.num_fds()
    body = device.create_upload()

    # More requests than a gateway admits at a time, so that leaked capacity would show too.
    for _ in range(MAXIMUM_REQUEST_COUNT + 1):
        with device.connect() as connection:
            connection.request("POST", "/", body[:-1], {"Content-Length": len(body)})

    wait_until(lambda: gateway.num_fds() <= descriptor_count)
    assert device.upload().verdict is Verdict.ACKNOWLEDGED


@pytest.mark.parametrize("preset", ["default", "stc"])
def test_degenerate_sums_keep_the_optimizer_finite(preset):
    """Flower 1060: an adaptive server optimizer turned finite weights into NaN."""
    state, size = create_state(MANIFEST), MANIFEST.parameter_count
    update_count = 1_000_000
    zeros, largest = np.zeros(size, np.int64), np.full(size, update_count * (2**31 - 1))
    one_index = np.eye(1, size, dtype=np.int64)[0]
    for version, sums in enumerate(
        [zeros, one_index, largest, -largest, *[zeros] * 500, one_index]
    ):
        apply_sums(state, MANIFEST, PRESETS[preset], version, sums, [update_count, 1, 1])
        assert all(np.isfinite(array).all() for array in state.get_arrays().values())
