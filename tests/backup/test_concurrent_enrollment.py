"""A backup ends, and is consistent, while devices keep being enrolled."""

import itertools

import pytest

from sparsefed.operations.backup.transfer import create_backup, restore_backup
from sparsefed.operations.client import OperatorClient
from tests.support.backups import call_after_request, lose_all_disks, train_rounds

pytestmark = pytest.mark.integration


def test_backup_ends_although_a_device_enrolls_before_each_request(cluster, tmp_path, monkeypatch):
    request_binary, indices, device_ids = OperatorClient.request_binary, itertools.count(), []

    def enroll_and_send(client, method, path, *arguments):
        if "/v1/backups/" in path:
            index = next(indices)
            assert index < 20, "the backup repeats its reads"
            with cluster.create_client(0) as other_client:
                other_client.enroll_devices([(f"device-{index}", "Kyiv", 256)])
        if "/contents/" in path:
            device_ids[:] = ["a", "b", *(f"device-{item}" for item in range(index + 1))]
        return request_binary(client, method, path, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(OperatorClient, "request_binary", enroll_and_send)
        create_backup(cluster.client, tmp_path / "file")
    lose_all_disks(cluster)
    restore_backup(cluster.client, tmp_path / "file")

    assert cluster.client.get_status().device_count == len(device_ids)
    records = cluster.client.get_device_records(range(len(device_ids)))
    assert [record.device_id for record in records] == device_ids


def test_record_that_is_read_after_the_head_has_no_later_verdict(cluster, tmp_path, monkeypatch):
    def enroll_device():
        cluster.devices += cluster.enroll([("c", "Oslo", 256)])
        call_after_request(monkeypatch, "contents", lambda: train_rounds(cluster, 2))

    call_after_request(monkeypatch, "devices", enroll_device)

    assert create_backup(cluster.client, tmp_path / "file").head.version == 3

    assert cluster.client.get_device_records([2])[0].acknowledged_version == 4
    lose_all_disks(cluster)
    restore_backup(cluster.client, tmp_path / "file")
    [record] = cluster.client.get_device_records([2])
    assert (record.device_id, record.acknowledged_version) == ("c", None)
    assert record.receipt.verdict is None
