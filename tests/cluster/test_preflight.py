"""A node refuses to start on ports, keys or a data directory that it cannot use safely."""

import json
import os
import sqlite3
from contextlib import closing

import pytest

from sparsefed.cluster.node.checksummed_json import write_checksummed_json
from sparsefed.cluster.node.disk_identity import DiskIdentity
from tests.support.etcd import create_local_cluster
from tests.support.simulations import run_sparsefed

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path):
    return create_local_cluster(tmp_path / "cluster", node_count=1)


def read_node_error(cluster, *options):
    status, _, errors = run_sparsefed("node", f"--config={cluster.config.directory}", *options)
    assert status == 1
    return errors.splitlines()[-1]


def initialize_data_directory(cluster):
    with cluster:
        return cluster.nodes["node0"].data_directory


def read_files(directory):
    """Skip SQLite's index of its write-ahead log, which every reader rebuilds."""
    paths = [path for path in directory.rglob("*") if path.is_file() and path.stat().st_size]
    return {path: path.read_bytes() for path in paths if not path.name.endswith("-shm")}


def test_second_node_on_the_same_directory_or_ports_is_refused(cluster, tmp_path):
    with cluster:
        assert "another node is using" in read_node_error(cluster)
        error = read_node_error(cluster, f"--data-directory={tmp_path / 'other'}")

    assert "Address already in use" in error
    assert str(cluster.config.nodes[0].device_port) in error


@pytest.mark.parametrize("content", [b"", b"\xff\n\x00"])
@pytest.mark.parametrize(
    "name", ["operator.token", "cluster.secret", "peer_authority.pem", "nodes/node0/device.pem"]
)
def test_corrupt_credential_is_named(cluster, name, content):
    (cluster.config.directory / name).write_bytes(content)

    assert f"{name} is empty or corrupt" in read_node_error(cluster)


def test_readable_private_key_is_refused(cluster):
    cluster.config.get_identity_path("node0", "device").chmod(0o644)

    assert "has mode 644" in read_node_error(cluster)


@pytest.mark.parametrize("mode", [0o440, 0o660])
def test_secrets_may_have_the_modes_that_kubernetes_sets_for_the_group(cluster, mode):
    for path in cluster.config.directory.rglob("*"):
        if path.is_file() and path.stat().st_mode & 0o777 == 0o600:
            path.chmod(mode)

    with cluster:
        assert cluster.config.operator_token_path.stat().st_mode & 0o777 == mode


def test_secret_that_the_group_of_the_node_can_execute_is_refused(cluster):
    cluster.config.secret_path.chmod(0o670)

    assert "has mode 670" in read_node_error(cluster)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another group")
def test_secret_that_another_group_can_read_is_refused(cluster):
    os.chown(cluster.config.secret_path, -1, 54_321)
    cluster.config.secret_path.chmod(0o640)

    assert "has mode 640 and group 54321" in read_node_error(cluster)


def test_database_in_a_readable_directory_is_private(cluster):
    directory = cluster.nodes["node0"].data_directory
    directory.mkdir(parents=True)
    directory.chmod(0o755)

    for _ in range(2):
        with cluster:
            paths = list(directory.glob("metadata.sqlite*"))
            assert [path.stat().st_mode & 0o777 for path in paths] == [0o600] * 3
            cluster.nodes["node0"].kill()
        for path in paths:
            path.chmod(0o644)  # As 0.3.0 left them.


@pytest.mark.parametrize("truncated_pattern", ["no file", "identity.json", "*.json"])
def test_data_directory_of_another_cluster_is_refused(cluster, tmp_path, truncated_pattern):
    owner = create_local_cluster(tmp_path / "owner", node_count=1)
    directory = initialize_data_directory(owner)
    for path in directory.glob(truncated_pattern):
        path.write_bytes(b"")
    expected_files = read_files(directory)

    error = read_node_error(cluster, f"--data-directory={directory}")

    assert f"belongs to node node0 of cluster {owner.config.cluster_id}" in error
    assert read_files(directory) == expected_files


@pytest.mark.parametrize(
    "name",
    [
        "cache/file",
        "etcd/file",
        "etcd.previous/file",
        "identity.json",
        "membership.json",
        "metadata.sqlite",
    ],
)
def test_files_of_another_program_are_kept(cluster, tmp_path, name):
    path = tmp_path / name
    path.parent.mkdir(exist_ok=True)
    path.write_text("{}")

    error = read_node_error(cluster, f"--data-directory={tmp_path}")

    assert "was not created by a sparsefed node" in error
    assert path.read_text() == "{}"


def test_identity_file_without_a_checksum_or_a_marker_is_accepted(cluster):
    directory = cluster.nodes["node0"].data_directory
    (directory / "blobs").mkdir(parents=True)
    fields = {"format_version": 1, "cluster_id": cluster.config.cluster_id, "node_name": "node0"}
    (directory / "identity.json").write_text(json.dumps(fields))

    initialize_data_directory(cluster)

    assert (directory / f"identity@{cluster.config.cluster_id}@node0").exists()


def test_identity_file_of_a_later_release_is_refused(cluster):
    path = initialize_data_directory(cluster) / "identity.json"
    identity = DiskIdentity(
        format_version=2, cluster_id=cluster.config.cluster_id, node_name="node0"
    )
    write_checksummed_json(path, identity)

    assert "incompatible release" in read_node_error(cluster)


@pytest.mark.parametrize(
    ("is_drained", "content", "expected"),
    [(False, b"", "is empty"), (True, b"", "is empty"), (True, b"x" * 4096, "is corrupt")],
    ids=["truncated after a crash", "truncated", "overwritten"],
)
def test_single_node_does_not_replace_its_lost_database(cluster, is_drained, content, expected):
    with cluster, cluster.create_operator_client() as client:
        client.rollback(0, force=True)  # Writes a blob.
        if is_drained:
            cluster.drain()
    directory = cluster.nodes["node0"].data_directory
    (directory / "metadata.sqlite").write_bytes(content)
    expected_files = read_files(directory)

    assert f"metadata.sqlite {expected}" in read_node_error(cluster)
    assert read_files(directory) == expected_files


def test_single_node_starts_after_more_tags_than_versions(cluster):
    with cluster, cluster.create_operator_client() as client:
        client.rollback(0, force=True)
        for version in [1, None] * 3 + [1]:  # Each tag writes a blob with the next serial.
            client.set_tag("stable", version)
        cluster.drain()
        cluster.start()
        cluster.wait_until_ready()
        assert client.get_rollouts().tags == {"stable": 1}


@pytest.mark.parametrize(
    ("is_checkpointed", "expected"),
    [(False, "is empty"), (True, "ends at version 1, but there is a blob of version 3")],
)
def test_single_node_does_not_start_without_its_write_ahead_log(cluster, is_checkpointed, expected):
    directory = cluster.nodes["node0"].data_directory
    with cluster, cluster.create_operator_client() as client:
        client.rollback(0, force=True)
        if is_checkpointed:
            cluster.drain()
            with closing(sqlite3.connect(directory / "metadata.sqlite")) as connection:
                connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            cluster.start()
            cluster.wait_until_ready()
        assert [client.rollback(0, force=True) for _ in range(2)] == [2, 3]
    (directory / "metadata.sqlite-wal").write_bytes(b"")
    expected_files = read_files(directory)

    assert f"metadata.sqlite {expected}" in read_node_error(cluster)
    assert read_files(directory) == expected_files
