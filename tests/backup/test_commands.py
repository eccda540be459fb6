"""`sparsefed backup` and `sparsefed restore` on real clusters, with scripted devices."""

import itertools
import os
from unittest import mock

import pytest

from sparsefed.cluster.rotation.certificates import rotate_certificates
from sparsefed.coordinator.models.blob_holds import HOLD_VERSION_COUNT
from sparsefed.errors import InputError
from sparsefed.operations.backup.archive import read_archive
from sparsefed.operations.backup.messages import RECORD_PAGE_SIZE, BackupContents, BackupHeader
from sparsefed.operations.backup.transfer import create_backup, restore_backup
from tests.support.backups import call_after_request, lose_all_disks, restart_nodes, train_rounds
from tests.support.operated_cluster import run_operated_cluster
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def assert_cluster_holds(cluster, path):
    def read_parts(path):
        return [part for part in read_archive(path) if not isinstance(part, BackupHeader)]

    copy_path = path.with_name("copy")
    create_backup(cluster.client, copy_path)
    assert read_parts(copy_path) == read_parts(path)


def test_restore_applies_revocations_and_settings_and_says_what_is_lost(cluster, path):
    versions, staged = cluster.client.list_versions(), cluster.client.list_staged_updates()
    lattice = cluster.client.download_lattice(3)
    lose_all_disks(cluster)
    options = [path, "--revoke", "b", "--daily-bytes", 5_000_000, "--pause"]

    assert "Lost: all later updates" in cluster.read_output("restore", *options)

    client = cluster.client
    assert (client.list_versions(), client.list_staged_updates()) == (versions, staged)
    assert (client.download_lattice(3) == lattice).all()
    assert [record.revoked for record in client.get_device_records([0, 1])] == [False, True]
    assert (client.get_status().plan.daily_bytes, client.get_status().phase) == (
        5_000_000,
        "paused",
    )
    client.update_settings(paused=False)
    assert "Nothing was changed" in cluster.read_output("restore", *options)
    assert not client.get_status().settings.paused
    assert "is not empty" in cluster.read_error("restore", path, "--revoke", "a")


def test_refused_restore_changes_nothing(cluster, path, tmp_path):
    assert "is not empty: it has 2 devices" in cluster.read_error("restore", path)
    assert_cluster_holds(cluster, path)
    lose_all_disks(cluster)
    assert "has no devices" in cluster.read_error("backup", "--output", path)
    damaged_path = tmp_path / "damaged"
    damaged_path.write_bytes(path.read_bytes()[:-1])

    assert "is damaged" in cluster.read_error("restore", damaged_path)
    assert "is damaged" in cluster.read_error("restore", damaged_path, "--verify-only")
    assert "is intact" in cluster.read_output("restore", path, "--verify-only")
    assert "'z' is not in the backup" in cluster.read_error("restore", path, "--revoke", "z")
    assert "does not pay" in cluster.read_error("restore", path, "--daily-bytes", 10)
    with run_operated_cluster(tmp_path / "other") as other:
        assert "another cluster.secret" in other.read_error("restore", path)

    status = cluster.client.get_status()
    assert (status.version, status.device_count) == (0, 0)
    assert not any((cluster.config.get_data_directory("node0") / "blobs").iterdir())


@pytest.mark.parametrize("cluster", [1, 3], indirect=True)
def test_interrupted_restore_serves_nothing_and_can_be_repeated(cluster, path, monkeypatch):
    def interrupt_restore():
        raise InterruptedError

    lose_all_disks(cluster)
    for step in ("begin", "blobs", "entries", "records"):
        call_after_request(monkeypatch, step, interrupt_restore)
        with pytest.raises(InterruptedError):
            restore_backup(cluster.client, path, revoked_ids=["a"])
        restart_nodes(cluster, wipes_disks=False)
        wait_until(lambda: "sparsefed restore" in cluster.cluster.get_unready_reason("node0"))

    cluster.read_output("restore", path)

    cluster.cluster.wait_until_ready()
    assert_cluster_holds(cluster, path)


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_restore_does_not_count_on_records_that_a_lost_disk_had(cluster, path, monkeypatch):
    lose_all_disks(cluster)
    call_after_request(monkeypatch, "records", lambda: lose_blobs(cluster))

    with pytest.raises(InputError, match="a node restarted"):
        restore_backup(cluster.client, path)

    restore_backup(cluster.client, path)
    assert_cluster_holds(cluster, path)


def lose_blobs(cluster):
    for node in cluster.cluster.nodes.values():
        node.kill()
        for path in node.data_directory.glob("blobs/table.*"):
            path.unlink()
    cluster.cluster.start()
    for name in cluster.cluster.nodes:
        wait_until(
            lambda name=name: "sparsefed restore" in cluster.cluster.get_unready_reason(name)
        )


def test_records_of_several_pages_are_restored_and_revoked(cluster, path):
    rows = [(f"ap-{number}", "Oslo", 128) for number in range(2, 2 * RECORD_PAGE_SIZE + 5)]
    cluster.client.enroll_devices(rows)
    create_backup(cluster.client, path)
    numbers = range(RECORD_PAGE_SIZE - 1, len(rows) + 2, RECORD_PAGE_SIZE // 4)
    lose_all_disks(cluster)

    restore_backup(cluster.client, path, revoked_ids=[f"ap-{numbers[-1]}"])

    records = cluster.client.get_device_records(numbers)
    assert [(record.device_id, record.revoked) for record in records] == [
        (f"ap-{number}", number == numbers[-1]) for number in numbers
    ]
    assert cluster.client.get_status().device_count == len(rows) + 2


def test_rotation_does_not_wait_for_an_interrupted_restore(cluster, path, monkeypatch):
    def begin_restore(_progress):
        call_after_request(monkeypatch, "begin", mock.Mock(side_effect=InterruptedError))
        with pytest.raises(InterruptedError):
            restore_backup(cluster.client, path)

    lose_all_disks(cluster)
    with pytest.raises(InputError, match=r"repeat 'sparsefed restore'\. Then repeat"):
        rotate_certificates(cluster.config, begin_restore)

    cluster.read_output("restore", path)
    cluster.read_output("rotate", "certificates")
    assert cluster.read_status()["version"] == 3


def test_backup_outlasts_checkpoints_that_retire_its_segments(cluster, tmp_path, monkeypatch):
    blob_directory = cluster.config.get_data_directory("node0") / "blobs"

    def wait_for_garbage_collection():
        # The collector also deletes abandoned temporary files.
        for _ in range(2):
            (marker_path := blob_directory / ".marker.tmp").touch()
            os.utime(marker_path, (0, 0))
            wait_until(lambda: not (blob_directory / ".marker.tmp").exists())

    def pass_checkpoint():
        train_rounds(cluster, 15)
        wait_for_garbage_collection()

    versions, path = cluster.client.list_versions(), tmp_path / "file"
    call_after_request(monkeypatch, "contents", pass_checkpoint)

    assert create_backup(cluster.client, path).head.version == 3

    wait_until(lambda: not any(blob_directory.glob("segment.0.*")))
    lose_all_disks(cluster)
    restore_backup(cluster.client, path)
    assert cluster.client.list_versions() == versions
    assert cluster.client.rollback(2) == 4  # The leader has replayed and verified every segment.


def test_device_records_match_the_updates_that_arrive_during_a_backup(
    cluster, tmp_path, monkeypatch
):
    def continue_training():
        cluster.devices += cluster.enroll([("c", "Oslo", 256)])
        train_rounds(cluster, 1)
        del cluster.devices[0]  # The checkpoint retires the segment with its last update.
        train_rounds(cluster, 16)
        cluster.devices[0].contribute()

    def get_verdicts():
        records = cluster.client.get_device_records(range(3))
        return [(record.receipt, record.acknowledged_version) for record in records]

    call_after_request(monkeypatch, "devices", continue_training)

    assert create_backup(cluster.client, tmp_path / "file").head.version == 20

    verdicts = get_verdicts()
    lose_all_disks(cluster)
    restore_backup(cluster.client, tmp_path / "file")
    assert get_verdicts() == verdicts


def test_replacement_of_a_revoked_device_keeps_its_credential(cluster, tmp_path):
    cluster.client.revoke_devices(["a"])
    (credential,) = cluster.client.enroll_devices([("a", "Oslo", 256)], replace_revoked=True)
    create_backup(cluster.client, tmp_path / "file")
    lose_all_disks(cluster)

    restore_backup(cluster.client, tmp_path / "file")

    assert cluster.client.enroll_devices([("a", "Oslo", 256)]) == [credential]
    assert cluster.client.get_device_records([0])[0].revoked


def test_backup_outlasts_its_hold_if_it_needs_only_retained_versions(
    cluster, tmp_path, monkeypatch
):
    def expire_hold():
        train_rounds(cluster, HOLD_VERSION_COUNT + 1)
        wait_until(lambda: not any(cluster.config.directory.glob("data/*/blobs/segment.0.*")))

    def post_with_stall(client, path, batches, response_type):
        *pointers, last_pointer = itertools.chain(*batches)
        yield client.request_binary("POST", path, pointers, response_type)
        expire_hold()
        yield client.request_binary("POST", path, [last_pointer], response_type)

    monkeypatch.setattr("sparsefed.operations.backup.transfer.post_in_parallel", post_with_stall)

    assert create_backup(cluster.client, tmp_path / "file").head.version == 3
    assert "is intact" in cluster.read_output("restore", tmp_path / "file", "--verify-only")


def test_hold_of_an_abandoned_backup_expires(cluster):
    route, send_request = f"/v1/backups/{0:032}", cluster.client.request_binary
    send_request("PUT", route, None, object)
    pointers = send_request("GET", f"{route}/contents/3", None, BackupContents).pointers

    train_rounds(cluster, HOLD_VERSION_COUNT + 1)

    wait_until(lambda: not any(cluster.config.directory.glob("data/*/blobs/segment.0.*")))
    train_rounds(cluster, 16)
    with pytest.raises(InputError, match="the backup stalled"):
        send_request("GET", f"{route}/contents/3", None, object)
    with pytest.raises(InputError, match="the backup stalled"):
        send_request("POST", f"{route}/blobs", pointers, object)


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_backup_survives_the_loss_of_the_node_that_serves_it(cluster, tmp_path, monkeypatch):
    with cluster.create_client(0) as client:
        call_after_request(monkeypatch, "backups", cluster.cluster.nodes["node0"].kill)
        create_backup(client, tmp_path / "file")

    assert_cluster_holds(cluster, tmp_path / "file")
