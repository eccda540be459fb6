import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file

from sparsefed.cli.main import main
from sparsefed.model.layout import flatten_slice
from sparsefed.model.weights import compute_shell_checksum
from sparsefed.operations.messages import RollbackRequest
from sparsefed.protocol.messages import Action, Reason, Verdict
from tests.support.operated_cluster import MANIFEST, run_operated_cluster

pytestmark = pytest.mark.integration


def train_versions(cluster, devices, version_count):
    for _ in range(version_count):
        for device in devices:
            assert device.contribute().verdict == Verdict.ACKNOWLEDGED
        cluster.start_next_round()


def export_weights(cluster, path, *options):
    cluster.read_output("export", "--output", path, *options)
    with safe_open(path, "numpy") as file:
        return load_file(path), file.metadata()


def test_pause_stops_assignments_until_resume(cluster, devices):
    cluster.read_output("pause")
    assert devices[0].check_in().reason == Reason.PAUSED
    assert cluster.read_status()["phase"] == "paused"
    cluster.read_output("resume")
    cluster.start_next_round()
    assert devices[0].check_in().action == Action.TRAIN


def test_delayed_attempt_does_not_undo_a_later_change(cluster):
    revision = cluster.client.request("GET", "/v1/settings/revision", None, int)
    cluster.read_output("resume")
    cluster.read_output("pause")
    path = f"/v1/settings?revision={revision}"
    assert cluster.client.request("PATCH", path, {"paused": False}, object) is None
    assert cluster.client.get_status().settings.paused


def test_lower_quorum_commits_the_open_version(cluster, devices):
    devices[0].contribute()
    cluster.start_next_round()
    status = cluster.client.get_status()
    assert (status.version, status.aborted_count, status.staged_update_count) == (0, 1, 1)
    assert "quorum = 1 (fixed)" in cluster.read_output("configure", "--quorum", 1)
    cluster.start_next_round()
    assert cluster.client.get_status().version == 1


def test_unreachable_quorum_is_pointed_out(cluster, devices):
    assert "3 devices are enrolled" in cluster.run_command("configure", "--quorum", 4)[2]


def test_pause_works_while_the_fleet_is_too_small_for_its_cohort(cluster):
    cluster.read_output("configure", "--cohort-size", 10, "--round-seconds", 1)
    cluster.enroll([(f"ap-{index}", "Oslo", 128) for index in range(20)])
    assert cluster.client.get_status().plan.cohort_size < 10
    cluster.read_output("pause")
    assert cluster.read_status()["phase"] == "paused"


def test_new_budget_and_deadline_reach_devices(cluster, devices):
    cluster.read_output("configure", "--daily-bytes", 5_000_000, "--round-seconds", 900)
    reply = devices[0].check_in()
    assert (reply.daily_bytes, reply.round_seconds) == (5_000_000, 900)
    cluster.read_output("configure", "--round-seconds", "auto")
    settings = cluster.client.get_status().settings
    assert (settings.daily_bytes, settings.round_seconds) == (5_000_000, None)


def test_budget_that_cannot_fit_changes_nothing(cluster, devices):
    before = cluster.read_output("configure")
    assert "100" in cluster.read_error("configure", "--daily-bytes", 100, "--quorum", 3)
    assert cluster.read_output("configure") == before


@pytest.mark.parametrize("value", ["0", "-5", "nan", "inf", "soon"])
def test_invalid_setting_is_a_usage_error(value, capsys):
    with pytest.raises(SystemExit):
        main(["configure", "--config", "unused", "--round-seconds", value])
    assert f"{value!r} is not a positive number" in capsys.readouterr().err


def test_rollback_publishes_old_weights_once(cluster, devices):
    train_versions(cluster, devices, 3)
    assert "Published version 4" in cluster.read_output("rollback", 1)
    old, newer, restored = map(cluster.client.download_lattice, (1, 3, 4))
    assert np.array_equal(restored, old)
    assert not np.array_equal(newer, old)

    repeated_request = RollbackRequest(target_version=1, observed_version=3)
    assert cluster.client.request("POST", "/v1/rollback", repeated_request, int) == 4
    assert "version 9 is not available" in cluster.read_error("rollback", 9)
    assert cluster.client.get_status().version == 4


def test_rollback_commits_staged_updates_only_with_consent(cluster, devices):
    train_versions(cluster, devices, 1)
    devices[0].contribute()
    assert "--allow-below-quorum" in cluster.read_error("rollback", 0)
    (staged,) = cluster.client.list_staged_updates()
    (record,) = cluster.client.get_device_records([staged.device_number])
    assert (record.device_id, record.receipt.digest) == ("a", staged.digest)

    assert "Published version 3" in cluster.read_output("rollback", 0, "--allow-below-quorum")
    assert [record.update_counts[0] for record in cluster.client.list_versions()] == [3, 1, 0]
    assert not cluster.client.download_lattice(3).any()


def test_export_holds_the_published_weights_of_each_width(tmp_path):
    initial_weights = np.linspace(-1, 1, MANIFEST.parameter_count, dtype=np.float32)
    path = tmp_path / "model.safetensors"
    with run_operated_cluster(tmp_path / "cluster", initial_weights=initial_weights) as cluster:
        devices = cluster.enroll([("a", "Oslo", 512), ("b", "Oslo", 512)])
        cluster.start_next_round()
        train_versions(cluster, devices, 2)
        (record,) = cluster.client.list_versions(2)
        full, metadata = export_weights(cluster, path)
        narrow, _ = export_weights(cluster, path, "--tier", 128)
        initial, _ = export_weights(cluster, path, "--version", 0, "--width", 1)
        assert "must name a file" in cluster.read_error("export", "--output", tmp_path)
        assert "(0.25, 0.5, 1.0)" in cluster.read_error("export", "--output", path, "--width", 0.3)
        assert "version -1 is not" in cluster.read_error(
            "export", "--output", path, "--version", -1
        )

    assert (metadata["version"], metadata["width"]) == ("2", "1.0")
    assert set(full) == {"hidden", "output"}
    assert np.array_equal(narrow["hidden"], full["hidden"][:16, :16])
    assert np.array_equal(flatten_slice(MANIFEST, initial, 3), initial_weights)
    change = flatten_slice(MANIFEST, full, 3) - initial_weights
    lattice = np.rint(change / MANIFEST.tensors[0].lattice_step).astype(np.int8)
    assert lattice.any()
    shells = np.split(lattice, MANIFEST.shell_bounds[1:-1])
    assert list(map(compute_shell_checksum, shells)) == record.checksums


def test_configure_rounds_planned_values_but_not_fixed_ones(cluster):
    cluster.client.enroll_devices((f"ap-{n}", "Oslo", 128) for n in range(997))
    output = cluster.read_output("configure", "--daily-bytes", 30_000, "--round-seconds", 61.25)
    cohort_size = cluster.client.get_status().plan.cohort_size
    assert cohort_size != round(cohort_size, 1)
    assert f"cohort_size = {round(cohort_size)} (auto)" in output
    assert "round_seconds = 61.25 (fixed)" in output
