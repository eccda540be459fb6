"""A running node notices that a file is deleted, although its open descriptor still works."""

import shutil

import pytest

from sparsefed.storage.blob_directory import BlobDirectory
from tests.support.etcd import connect_etcd, create_local_cluster, read_value, write_value
from tests.support.polling import wait_until
from tests.support.scripted_fleet import run_fleet

pytestmark = pytest.mark.integration


def read_final_error(node):
    wait_until(lambda: not node.is_running)
    assert node.wait() == 1
    return node.log_path.read_text().splitlines()[-1]


@pytest.mark.parametrize("name", ["metadata.sqlite", "."])
def test_single_node_without_its_database_acknowledges_nothing(tmp_path, name):
    with run_fleet(tmp_path, 2, 2, real_round_seconds=3600) as fleet:
        node, device = fleet.cluster.nodes["node0"], fleet.devices[0]
        device.train()
        path = node.data_directory / name

        node.pause()
        node.wait_until_paused()
        shutil.rmtree(path) if path.is_dir() else path.unlink()
        node.resume()

        assert not any(device.try_upload() for _ in range(3))
        assert "metadata.sqlite was deleted" in read_final_error(node)


def test_single_node_keeps_the_updates_of_a_deleted_log(tmp_path):
    with run_fleet(tmp_path, 2, 2) as fleet:
        node, (first_device, second_device) = fleet.cluster.nodes["node0"], fleet.devices
        first_device.contribute()
        second_device.train()

        (node.data_directory / "metadata.sqlite-wal").unlink()

        assert not second_device.try_upload()
        assert "metadata.sqlite-wal was deleted" in read_final_error(node)
        node.start()
        fleet.cluster.wait_until_ready()
        second_device.upload()
        fleet.finish_round()
        assert [version.update_counts[0] for version in fleet.client.list_versions()] == [2]


def test_single_node_finds_a_deleted_segment_between_two_scrubs(tmp_path):
    with run_fleet(tmp_path, 2, 2, real_round_seconds=3600) as fleet:
        node = fleet.cluster.nodes["node0"]
        directory = BlobDirectory(node.data_directory / "blobs")
        node.drain()
        with directory.get_path(f"moves/1/{'0' * 32}").open("wb") as file:
            file.truncate(10**10)  # The interval of the scrub grows with the size of the files.
        node.start()
        fleet.cluster.wait_until_ready()
        wait_until(lambda: fleet.client.get_status().deadline)
        fleet.devices[0].contribute()

        [path] = node.data_directory.glob("blobs/segment*")
        path.unlink()

        assert f"{path} is missing" in read_final_error(node)


@pytest.mark.parametrize("pattern", ["wal/*.wal", "snap/db"])
async def test_voter_replaces_a_deleted_file_of_etcd(tmp_path, pattern):
    """Otherwise the voter stays ready without a durable copy."""
    with create_local_cluster(tmp_path) as cluster:
        directory = cluster.nodes["node0"].data_directory / "etcd/member"
        async with connect_etcd(cluster) as client:
            await write_value(client, "key", b"acknowledged")
            [path] = directory.glob(pattern)

            path.unlink()

            wait_until(lambda: any(directory.glob(pattern)))
            cluster.wait_until_ready()
            assert await read_value(client, "key") == b"acknowledged"
