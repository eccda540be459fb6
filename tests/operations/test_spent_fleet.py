"""Under local privacy, a fleet that has spent all of its allowances is healthy."""

import numpy as np
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from sparsefed.cli.main import main
from sparsefed.compression.update import compress_update
from sparsefed.device.privacy.randomizer import randomize_change
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.messages import Verdict
from sparsefed.protocol.privacy import compute_sample_magnitude
from sparsefed.units import SECONDS_PER_HOUR
from tests.operations.test_privacy_commands import list_alerts
from tests.support.operated_cluster import MANIFEST, SETTINGS, START_TIME, OperatedCluster

DESCRIPTION = "local, epsilon 8; a device has one update in its life"


def create_sample(assignment, seed):
    count, norm_bound = assignment.nonzero_count, assignment.norm_bound
    change = np.ones(MANIFEST.shell_bounds[1], np.float32)
    magnitude = compute_sample_magnitude(norm_bound, count)
    randomize_change(change, 8.0, count, magnitude, np.random.default_rng(seed).bytes)
    values = change.astype(np.int32)
    return compress_update(values, MANIFEST, assignment.compression, count, norm_bound)


def read_samples(cluster, name):
    authorization = f"Bearer {cluster.config.load_operator_token()}"
    text = cluster.send_request("GET", "/metrics", authorization)[2].decode()
    return next(f.samples for f in text_string_to_metric_families(text) if f.name == name)


@pytest.mark.integration
def test_spent_fleet_raises_no_alert(tmp_path):
    settings = replace(SETTINGS, privacy_epsilon=8.0)
    local = LocalCluster.create(tmp_path, 1, MANIFEST, settings, simulated_start_time=START_TIME)
    with local, local.create_operator_client() as client:
        cluster = OperatedCluster(local, client)
        devices = cluster.enroll([(f"ap{index}", f"site{index}", 128) for index in range(4)])
        due_times = [START_TIME] * len(devices)
        for hour in range(60):
            cluster.start_next_round()
            if hour % 20 == 0:
                cluster.read_output("backup", "--output", tmp_path / f"backup{hour}")
            for index, device in enumerate(devices):
                if START_TIME + hour * SECONDS_PER_HOUR < due_times[index]:
                    continue
                reply = device.check_in(
                    epsilon_thousandths=8_000, is_allowance_spent=device.sequence > 0
                )
                due_times[index] = reply.next_check_in
                if assignment := reply.assignment:
                    sample = create_sample(assignment, index)
                    assert device.upload(assignment, sample).verdict is Verdict.ACKNOWLEDGED
            assert list_alerts(cluster) == []

        assert client.get_device("ap0").last_reason == "allowance_spent"
        assert sum(record.update_counts[0] for record in client.list_versions()) == 4
        output = cluster.read_output("status")
        assert DESCRIPTION in output
        assert "4 of 4" in output
        assert read_samples(cluster, "sparsefed_spent_devices")[0].value == 4
        conditions = [sample.labels for sample in read_samples(cluster, "sparsefed_condition")]
        assert {(labels["severity"], labels["alert"]) for labels in conditions} == {("notice", "")}


def test_plan_shows_the_setting_and_the_spent_devices(tmp_path, capsys):
    (tmp_path / "scenario.toml").write_text("[privacy]\nepsilon = 8\n")
    assert main(["plan", str(tmp_path / "scenario.toml")]) == 0
    output = capsys.readouterr().out
    assert f"Privacy: {DESCRIPTION}" in output
    assert "devices are spent after" in output
