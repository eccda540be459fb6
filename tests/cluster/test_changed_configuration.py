"""A node whose configuration no longer fits the cluster's data exits, and nothing is lost."""

import shutil

import pytest
from msgspec.structs import replace

from sparsefed.cluster.config.cluster_config import load_config, save_config
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.local_cluster.local_node import LocalNode
from tests.support.etcd import create_local_cluster, read_exit_error
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


def publish_version(cluster):
    with cluster, cluster.create_operator_client() as client:
        assert client.rollback(0, force=True) == 1


def check_version_is_kept(cluster):
    with cluster, cluster.create_operator_client() as client:
        assert client.get_status().version == 1


def extend_nodes(nodes):
    return (*nodes, create_local_node("node1"), create_local_node("node2"))


def exchange_voter(nodes):
    return tuple(replace(node, voter=node.name != "node0") for node in nodes)


@pytest.mark.parametrize(
    ("node_count", "edit_nodes", "expected"),
    [
        (1, extend_nodes, "metadata.sqlite holds the data of a single node"),
        (3, lambda nodes: nodes[:1], "etcd holds the data of a cluster of several nodes"),
        (4, exchange_voter, "changes whether node0 is a voter"),
    ],
    ids=["1 to 3", "3 to 1", "voter"],
)
def test_edited_node_list_is_refused(tmp_path, node_count, edit_nodes, expected):
    cluster = create_local_cluster(tmp_path, node_count)
    publish_version(cluster)

    save_config(replace(cluster.config, nodes=edit_nodes(cluster.config.nodes)))
    assert expected in (message := read_exit_error(cluster.nodes["node0"]))
    assert "keep the old one" in message

    save_config(cluster.config)
    check_version_is_kept(cluster)


@pytest.mark.parametrize(
    ("name", "has_data"), [("node0", True), ("node0", False), ("node3", False)]
)
def test_edited_peer_port_is_refused(tmp_path, name, has_data):
    """The node would be ready, although no other node can reach it."""
    with create_local_cluster(tmp_path / "cluster", 4) as cluster:
        node, config = cluster.nodes[name], cluster.config
        node.drain() if has_data else node.wipe_disk()
        copy = tmp_path / "copy"  # The running nodes would rewrite the shared cluster.toml.
        shutil.copytree(config.directory, copy, ignore=shutil.ignore_patterns("data", "logs"))
        (copy / "data").symlink_to(config.directory / "data")
        edited = replace(config.get_node(name), peer_port=create_local_node(name).peer_port)
        nodes = tuple(edited if item.name == name else item for item in config.nodes)
        save_config(replace(config, directory=copy, nodes=nodes))

        node.config_directory = copy
        assert f"changes the host or peer_port of {name}" in read_exit_error(node)

        node.config_directory = config.directory
        node.start()
        cluster.wait_until_ready()


@pytest.mark.parametrize("node_count", [1, 3])
def test_replaced_secret_is_refused(tmp_path, node_count):
    # Running nodes would repair the cluster.secret of a shared directory.
    with run_separate_nodes(create_config(tmp_path, node_count=node_count)) as separate_nodes:
        cluster = separate_nodes.cluster
        node, path = cluster.nodes["node0"], tmp_path / "node0" / "cluster.secret"
        secret = path.read_text()
        node.drain()

        path.write_text("00" * 32)
        assert "cluster.secret differs from the cluster's secret" in read_exit_error(node)

        path.write_text(secret)
        node.start()
        cluster.wait_until_ready()


def test_majority_decides_the_secret_of_a_new_cluster(tmp_path):
    cluster = create_local_cluster(tmp_path / "cluster")
    copy = shutil.copytree(cluster.config.directory, tmp_path / "copy")
    (copy / "cluster.secret").write_text("00" * 32)
    cluster.nodes["node0"] = LocalNode(load_config(copy), "node0")

    try:
        cluster.start()
        assert "cluster.secret differs" in read_exit_error(cluster.nodes["node0"])
        cluster.wait_until_ready(names=["node1", "node2"])
    finally:
        cluster.stop()
