"""What `replace-model` keeps, and commands that overlap it."""

import dataclasses
from functools import partial

import numpy as np
import pytest
from safetensors import safe_open

from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.backup.transfer import create_backup
from sparsefed.operations.changes.messages import MODEL_PATH, UNDO_PATH, ModelRequest, UndoRequest
from sparsefed.operations.changes.requests import replace_model
from tests.support.backups import lose_all_disks
from tests.support.devices.replacing_agent import LARGER, SAME_SIZE
from tests.support.held_requests import hold_request
from tests.support.injection import inject_patch
from tests.support.operated_cluster import MANIFEST, run_operated_cluster
from tests.support.patches.held_publication import hold_publication
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """It publishes nothing while `hold_path` exists."""
    inject_patch(monkeypatch, tmp_path, hold_publication, str(tmp_path / "hold"))
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        cluster.hold_path = tmp_path / "hold"
        cluster.enroll([("a", "Oslo", 128)])
        yield cluster


def seal_replacement(cluster, manifest, **changes):
    cluster.hold_path.touch()
    model_version = cluster.client.get_status().model_version
    request = ModelRequest(manifest.to_json(), None, changes, True, model_version)
    assert cluster.client.request_binary("PUT", MODEL_PATH, request, bool)


def publish_replacement(cluster):
    cluster.hold_path.unlink()
    wait_until(lambda: not cluster.client.get_status().is_sealed)
    return cluster.client.get_status()


def write_manifest(directory, manifest):
    (path := directory / "next_manifest.json").write_text(manifest.to_json())
    return path


def test_pending_replacement_keeps_the_settings_of_later_commands(cluster, tmp_path):
    seal_replacement(cluster, SAME_SIZE, daily_bytes=9_000_000, quorum=1)
    create_backup(cluster.client, tmp_path / "backup")
    cluster.read_output("configure", "--daily-bytes=5000000")
    status = publish_replacement(cluster)
    assert (status.model_version, status.plan.daily_bytes, status.plan.quorum) == (1, 5_000_000, 1)

    lose_all_disks(cluster)
    cluster.read_output("restore", tmp_path / "backup", "--daily-bytes=4000000")
    wait_until(lambda: cluster.client.get_status().model_version)
    assert cluster.client.get_status().plan.daily_bytes == 4_000_000


@pytest.mark.parametrize("later_bytes", [None, 8_000_000])
def test_restored_pending_replacement_keeps_a_later_lower_budget(cluster, tmp_path, later_bytes):
    cluster.read_output("configure", "--daily-bytes=5000000")
    seal_replacement(cluster, SAME_SIZE, daily_bytes=9_000_000)
    create_backup(cluster.client, tmp_path / "backup")
    if later_bytes:
        cluster.read_output("configure", f"--daily-bytes={later_bytes}")
    lose_all_disks(cluster)

    cluster.read_output("restore", tmp_path / "backup")

    status = publish_replacement(cluster)
    assert (status.model_version, status.plan.daily_bytes) == (1, later_bytes or 9_000_000)


def test_command_applies_its_settings_if_another_one_publishes_its_model(cluster):
    seal_replacement(cluster, SAME_SIZE)
    with cluster.create_client(0) as client:
        with hold_request(f"PUT {MODEL_PATH}", partial(publish_replacement, cluster)):
            replace_model(client, SAME_SIZE, None, {"daily_bytes": 3_000_000}, True)
        assert client.get_status().plan.daily_bytes == 3_000_000


def test_replacement_is_not_taken_for_an_undo_or_a_rollback_to_version_0(cluster):
    replace_model(cluster.client, SAME_SIZE, None, {}, True)
    seal_replacement(cluster, LARGER)
    publish_replacement(cluster)
    with pytest.raises(InputError, match="has replaced the model"):
        cluster.client.request("PUT", UNDO_PATH, UndoRequest(0, {}, True, 1), bool)
    body = {"target_version": 0, "observed_version": 1}
    with pytest.raises(InputError, match="has replaced the model"):
        cluster.client.request("POST", "/v1/rollback", body, int)


def test_automatic_budget_does_not_follow_the_model(cluster, tmp_path):
    large, huge = (
        Manifest((dataclasses.replace(LARGER.tensors[0], shape=(size, size)),))
        for size in (400, 800)
    )
    replace_model(cluster.client, large, None, {"daily_bytes": None}, True)
    daily_bytes = cluster.client.get_status().plan.daily_bytes

    cluster.read_output("replace-model", "--manifest", write_manifest(tmp_path, huge))
    assert cluster.client.get_status().plan.daily_bytes == daily_bytes
    cluster.read_output("replace-model", "--undo")
    assert cluster.client.get_status().plan.daily_bytes == daily_bytes
    cluster.read_output("replace-model", "--undo")
    assert cluster.client.get_status().plan.daily_bytes == daily_bytes


def test_pretrained_weights_stay_until_the_seed_or_the_tensors_change(cluster, tmp_path):
    weights = np.linspace(-1, 1, MANIFEST.parameter_count, dtype=np.float32)
    replace_model(cluster.client, MANIFEST, weights, {}, True)

    def replace_manifest(manifest):
        path = write_manifest(tmp_path, manifest)
        status, output, errors = cluster.run_command("replace-model", "--manifest", path)
        assert status == 0, errors
        return output + errors

    assert "already trains" in replace_manifest(MANIFEST)
    assert "now trains" in replace_manifest(dataclasses.replace(MANIFEST, attributes={"a": "b"}))
    assert np.array_equal(cluster.client.get_initial_weights(), weights)
    assert "starts from random weights" in replace_manifest(LARGER)
    cluster.read_output("replace-model", "--undo")
    replace_manifest(SAME_SIZE)
    assert cluster.client.get_initial_weights() is None


def test_export_and_enrollment_read_one_model(cluster, tmp_path):
    path, weights = tmp_path / "export", np.full(MANIFEST.parameter_count, 0.5, np.float32)
    with hold_request(
        "GET /v1/status", partial(replace_model, cluster.client, SAME_SIZE, None, {}, True)
    ):
        cluster.read_output("export", "--output", path)
    with safe_open(path, "numpy") as file:
        assert file.metadata()["version"] == "1"
        assert Manifest.from_json(file.metadata()["manifest"]) == SAME_SIZE

    options = "--device=b", "--site=Oslo", "--tier=128", "--output-directory", tmp_path / "b"
    with hold_request(
        "GET /v1/initial-weights",
        partial(replace_model, cluster.client, MANIFEST, weights, {}, True),
    ):
        cluster.read_output("enroll", *options)
    assert Manifest.from_json((tmp_path / "b" / "manifest.json").read_text()) == MANIFEST


@pytest.mark.parametrize(("manifest", "model_version"), [(MANIFEST, 0), (LARGER, 1)])
def test_later_command_cancels_a_pending_replacement(cluster, manifest, model_version):
    seal_replacement(cluster, SAME_SIZE)
    request = ModelRequest(manifest.to_json(), None, {}, True, 0)
    cluster.client.request_binary("PUT", MODEL_PATH, request, bool)
    assert publish_replacement(cluster).model_version == model_version
    assert cluster.client.get_manifest() == manifest
