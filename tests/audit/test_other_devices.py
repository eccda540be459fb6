"""The audit of a cluster in which a device outside the run has trained."""

import pytest

from sparsefed.audit.checker import audit_histories
from sparsefed.audit.collector import collect_cluster_state
from sparsefed.audit.history import HistoryWriter
from tests.support.scripted_fleet import ScriptedDevice, run_fleet


@pytest.mark.parametrize("has_trained", [False, True])
def test_updates_of_another_device_are_a_gap(tmp_path, has_trained):
    with run_fleet(tmp_path, device_count=3, quorum=1) as fleet:
        (credential,) = fleet.client.enroll_devices([("other", "site", 128)])
        other_writer = HistoryWriter(tmp_path / "other", fleet.writer.description)
        other = ScriptedDevice(credential, other_writer)
        for _ in range(2):
            fleet.finish_round()
            for device in [*fleet.devices, other][has_trained : 3 + has_trained]:
                device.contribute()
        for device in fleet.devices:
            device.record_mass()
        device_ids = [device.credential.device_id for device in fleet.devices]
        collect_cluster_state(fleet.writer, fleet.client, device_ids)
        fleet.writer.close()
        other_writer.close()

    result = audit_histories([tmp_path / "history"])

    assert result.violations == []
    assert any("1 devices outside the run" in gap for gap in result.gaps) == has_trained
    assert bool(result.gaps) == has_trained
