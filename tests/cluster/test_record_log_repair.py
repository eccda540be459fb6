"""Nodes repair and delete the record log's blobs, and are ready only with a current table."""

import asyncio

import pytest

from sparsefed.coordinator.devices.log_checkpoints import list_live_log_blobs
from sparsefed.coordinator.devices.table import RecordTable
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.etcd_store import EtcdStore
from tests.support.etcd import connect_etcd, create_local_cluster
from tests.support.injection import inject_patch
from tests.support.patches.short_record_log import shorten_record_log
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


async def list_log_keys(cluster):
    async with connect_etcd(cluster) as client:
        _, pointers = await list_live_log_blobs(EtcdStore(client))
    return {pointer.key for pointer in pointers}


def test_wiped_voter_gets_the_log_and_all_delete_old_checkpoints(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, shorten_record_log)
    with create_local_cluster(tmp_path) as cluster, cluster.create_operator_client() as client:
        node, rows = cluster.nodes["node2"], []
        blobs = BlobDirectory(node.data_directory / "blobs")
        client.enroll_devices([("first", "site", 128)])
        [first_key] = asyncio.run(list_log_keys(cluster))

        def is_trimmed_after_enrollment():
            rows.append((f"device-{len(rows)}", "site", 128))
            client.enroll_devices(rows[-1:])
            return first_key not in asyncio.run(list_log_keys(cluster))

        wait_until(is_trimmed_after_enrollment)
        wait_until(lambda: not any(cluster.config.directory.glob("data/*/blobs/table.1.*")))

        node.wipe_disk()
        keys = asyncio.run(list_log_keys(cluster))
        node.start()
        cluster.wait_until_ready()

        stored_keys = blobs.list_keys()
        assert {key.partition("/")[0] for key in keys} == {"records", "table"}
        assert keys & asyncio.run(list_log_keys(cluster)) <= stored_keys
        table = RecordTable(node.data_directory / "table")
        assert None not in table.read_rows(range(len(rows) + 1))
