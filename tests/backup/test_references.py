"""A backup that overlaps another operation restores, or is refused before any write."""

import dataclasses
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

from sparsefed.coordinator.fleet.keys import SITES_KEY
from sparsefed.coordinator.models.keys import get_segment_prefix, get_version_key
from sparsefed.errors import InputError
from sparsefed.operations.backup.archive import read_archive, write_archive
from sparsefed.operations.backup.messages import BackupHeader, BlobBatch, EntryBatch, RecordBatch
from sparsefed.operations.backup.transfer import create_backup, restore_backup
from sparsefed.operations.changes.requests import replace_model, update_site
from sparsefed.protocol.messages import compute_digest
from tests.support.backups import call_after_request, lose_all_disks, restart_nodes
from tests.support.injection import inject_patch
from tests.support.operated_cluster import MANIFEST, run_operated_cluster
from tests.support.patches.held_publication import hold_publication
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

OTHER_MANIFEST = dataclasses.replace(MANIFEST, seed=7)


def read_backup(path):
    """Return the header, the blobs and the entries. The key "records" has the device records."""
    blobs, values = {}, {"records": []}
    for part in read_archive(path):
        match part:
            case BackupHeader():
                header = part
            case BlobBatch():
                blobs |= part.blobs
            case EntryBatch():
                values |= part.values
            case RecordBatch():
                values["records"].append(part)
    return header, blobs, values


def write_backup(path, header, blobs, values):
    entries = EntryBatch(omit_prefix(values, "records"))
    write_archive(path, [*values["records"], header, BlobBatch(blobs), entries])
    return path


def omit_prefix(items, prefix):
    return {key: value for key, value in items.items() if not key.startswith(prefix)}


def test_sites_are_of_the_same_snapshot_as_the_control_record(cluster, path):
    stop_event = threading.Event()
    update_site(cluster.client, "Oslo", paused=True)

    def change_sites():
        with cluster.create_client(0) as client:
            for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
                update_site(client, "Lima", daily_bytes=5_000_000 + index)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(change_sites)
        try:
            for _ in range(40):
                view = create_backup(cluster.client, path)
                _, _, values = read_backup(path)
                assert view.control.sites_digest == compute_digest(values[SITES_KEY])
        finally:
            stop_event.set()
        future.result()


def test_backup_with_later_sites_than_its_header_is_repaired(cluster, path):
    update_site(cluster.client, "Oslo", paused=True)
    create_backup(cluster.client, path)
    header, _, _ = read_backup(path)
    update_site(cluster.client, "Kyiv", paused=True)
    create_backup(cluster.client, path)
    write_backup(path, header, *read_backup(path)[1:])
    lose_all_disks(cluster)

    output = cluster.read_output("restore", path)

    assert cluster.client.get_status().sites.keys() == {"Oslo", "Kyiv"}
    assert "A site changed during the backup" in output
    cluster.devices[1].contribute()
    assert cluster.client.rollback(2) == 5


def test_backup_during_a_replacement_restores_with_or_without_its_weights(tmp_path, monkeypatch):
    path, hold_path = tmp_path / "backup", tmp_path / "hold"
    weights = np.full(MANIFEST.parameter_count, 0.07, np.float32)
    inject_patch(monkeypatch, tmp_path, hold_publication, str(hold_path))
    hold_path.touch()

    def interrupt_restore():
        raise InterruptedError

    with ThreadPoolExecutor(1) as executor, run_operated_cluster(tmp_path / "cluster") as cluster:
        cluster.enroll([("a", "Oslo", 128)])
        with cluster.create_client(0) as client:
            future = executor.submit(replace_model, client, OTHER_MANIFEST, weights, {}, True)
            wait_until(lambda: create_backup(cluster.client, path).head.sealed)
            hold_path.unlink()
            future.result()
        lose_all_disks(cluster)
        with monkeypatch.context() as patch:
            call_after_request(patch, "begin", interrupt_restore)
            with pytest.raises(InterruptedError):
                restore_backup(cluster.client, path)
        restart_nodes(cluster, wipes_disks=False)  # Its head points to a blob that is not written.
        wait_until(lambda: "sparsefed restore" in cluster.cluster.get_unready_reason("node0"))

        cluster.read_output("restore", path)

        wait_until(lambda: cluster.client.get_status().model_version == 1)
        assert (cluster.client.get_initial_weights() == weights).all()
        assert restore_backup(cluster.client, path).was_complete

        header, blobs, values = read_backup(path)
        write_backup(path, header, omit_prefix(blobs, "initial_weights/"), values)
        lose_all_disks(cluster)
        assert "Repeat 'sparsefed replace-model'" in cluster.read_output("restore", path)
        status = cluster.client.get_status()
        assert (status.model_version, status.is_sealed, status.device_count) == (0, False, 1)


def test_backup_that_lacks_a_referenced_item_is_refused(cluster, path):
    update_site(cluster.client, "Oslo", paused=True)
    create_backup(cluster.client, path)
    header, blobs, values = read_backup(path)
    records = values["records"][0].values
    lose_all_disks(cluster)

    for parts, expected in [
        ((omit_prefix(blobs, "moves/2/"), values), "lacks the blob moves/2/"),
        ((omit_prefix(blobs, "segment/3/"), values), "lacks the blob segment/3/"),
        ((blobs, omit_prefix(values, get_version_key(2))), "lacks the record 'version/"),
        ((blobs, omit_prefix(values, SITES_KEY)), "lacks the record 'sites'"),
        ((blobs, omit_prefix(values, get_segment_prefix(1))), "updates of version 1"),
        ((blobs, values | {"records": [RecordBatch(0, records[:1])]}), "lacks 1 device records"),
        ((blobs, values | {"records": [RecordBatch(1, records[1:])]}), "record of device 0"),
        ((blobs, values | {"unknown": b""}), "written by a later release"),
    ]:
        write_backup(path, header, *parts)
        assert expected in cluster.read_error("restore", path, "--verify-only")
        assert expected in cluster.read_error("restore", path)

    assert cluster.client.get_status().device_count == 0


def test_device_that_is_replaced_during_a_backup_stays_revoked(cluster, path, monkeypatch):
    def replace_device():
        cluster.client.revoke_devices(["a"])
        cluster.client.enroll_devices([("a", "Oslo", 256)], replace_revoked=True)

    call_after_request(monkeypatch, "devices", replace_device)
    create_backup(cluster.client, path)
    lose_all_disks(cluster)

    restore_backup(cluster.client, path)

    revocations = [record.revoked for record in cluster.client.get_device_records(range(3))]
    assert revocations == [True, False, False]


def test_backup_does_not_continue_in_a_restored_cluster(cluster, path, monkeypatch):
    def restore_cluster():
        lose_all_disks(cluster)
        restore_backup(cluster.client, path)

    cluster.devices[1].contribute()  # The restored cluster lacks the update of this record.
    call_after_request(monkeypatch, "devices", restore_cluster)

    with pytest.raises(InputError, match="restored meanwhile"):
        create_backup(cluster.client, path)


def test_backup_of_a_later_format_is_refused(cluster, path):
    content = path.read_bytes()
    assert content.startswith(b"sparsefed backup\x08")  # 0.4.0 refuses this format.
    path.write_bytes(content.replace(b"\x08", b"\x0b", 1))
    lose_all_disks(cluster)

    assert "written by a later release" in cluster.read_error("restore", path)
    assert cluster.client.get_status().device_count == 0


def test_settings_are_checked_against_a_replaced_model_before_any_write(cluster, path):
    replace_model(cluster.client, OTHER_MANIFEST, None, {}, True)
    create_backup(cluster.client, path)
    lose_all_disks(cluster)

    assert "does not pay" in cluster.read_error("restore", path, "--daily-bytes", 10)

    assert cluster.cluster.get_unready_reason("node0") is None
    cluster.read_output("restore", path, "--daily-bytes", 5_000_000)
    assert cluster.client.get_status().plan.daily_bytes == 5_000_000


def test_backup_of_0_2_without_the_previous_model_restores_without_an_undo(cluster, path):
    replace_model(cluster.client, OTHER_MANIFEST, None, {}, True)
    create_backup(cluster.client, path)
    header, blobs, values = read_backup(path)
    header = replace(header, required_release=0)
    write_backup(path, header, omit_prefix(blobs, "previous_checkpoint/"), values)
    lose_all_disks(cluster)

    assert "--undo' is not available" in cluster.read_output("restore", path)

    assert cluster.client.get_manifest() == OTHER_MANIFEST
    assert cluster.client.get_status().previous_model_version is None
    create_backup(cluster.client, path)
