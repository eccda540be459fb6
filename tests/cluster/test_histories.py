"""A disk or a cluster.toml from before a restore never wins against the current ones."""

import asyncio

import pytest
from msgspec.structs import replace

from sparsefed.campaign.recording.probes import send_request
from sparsefed.cluster.config.cluster_config import PeerService, load_config, save_config
from sparsefed.cluster.node.peers import create_peer_session
from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd.files.history import read_history
from sparsefed.etcd.start.report_exchange import ReportExchange
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.local_cluster.ports import reserve_port_block
from tests.support.etcd import create_local_cluster, wait_for_reason
from tests.support.injection import inject_patch
from tests.support.patches.node_patches import report_no_history
from tests.support.polling import TIMEOUT_SECONDS, wait_until
from tests.support.separate_nodes import create_config, deploy_node, run_separate_nodes

pytestmark = pytest.mark.integration


def publish_version(cluster):
    with cluster.cluster.create_operator_client() as client:
        return client.rollback(0, force=True)


def restart_nodes(cluster, old_disk_names=()):
    cluster.cluster.stop()
    for name in old_disk_names:
        cluster.cluster.nodes[name].restore_disk()
    cluster.cluster.start()


def check_version(cluster, expected_version):
    cluster.cluster.wait_until_ready()
    with cluster.cluster.create_operator_client() as client:
        assert client.get_status().version == expected_version


def restart_gracefully(cluster, name):
    cluster.cluster.nodes[name].drain()
    cluster.cluster.start()
    cluster.cluster.wait_until_ready()


def snapshot_disks(cluster):
    """Each cold start raises the term, so that the snapshots outrank a young history."""
    restart_nodes(cluster)
    cluster.cluster.wait_until_ready()
    for node in cluster.cluster.nodes.values():
        node.snapshot_disk()


def restore_new_backup(cluster, path):
    cluster.read_output("backup", "--output", path)
    cluster.restore_to_empty_disks(path)


@pytest.mark.parametrize("voter_count", [3, 5])
def test_old_disks_rejoin_as_a_minority_and_stop_the_cluster_as_a_majority(tmp_path, voter_count):
    with run_separate_nodes(create_config(tmp_path, node_count=voter_count)) as cluster:
        names, tolerated_count = list(cluster.cluster.nodes), voter_count // 2
        snapshot_disks(cluster)
        restore_new_backup(cluster, tmp_path / "backup")
        version = publish_version(cluster)

        restart_nodes(cluster, names[:tolerated_count])
        check_version(cluster, version)

        # The only current disks are now among those that have rejoined.
        restart_nodes(cluster, names[tolerated_count:])
        for name in names:
            wait_for_reason(cluster.cluster, name, "is from before a restore, and only node0")


def test_histories_with_one_token_are_told_apart(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, report_no_history, "node0")
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        cluster.read_output("backup", "--output", tmp_path / "backup")
        restart_gracefully(cluster, "node1")
        for is_repeat in (False, True):  # The second old disk is from a restore of the same backup.
            snapshot_disks(cluster)
            if is_repeat:
                inject_patch(monkeypatch, tmp_path / "node0", report_no_history, "node0")
            cluster.restore_to_empty_disks(tmp_path / "backup")
            version = publish_version(cluster)

            monkeypatch.undo()
            restart_nodes(cluster, ["node0"])

            check_version(cluster, version)

        # A young member's database has no records yet.
        directory = cluster.cluster.nodes["node1"].data_directory / "etcd"
        wait_until(lambda: "epoch@02 revision" in read_history(directory).identifiers)
        cluster.cluster.stop()
        expected = read_history(directory).identifiers["epoch@02"]
        (directory / "member/snap/db").unlink()
        assert read_history(directory).identifiers["epoch@02"] == expected


@pytest.mark.parametrize("is_restored", [False, True])
def test_disk_of_a_non_voter_stops_voters_whose_disks_are_all_old(tmp_path, is_restored):
    with run_separate_nodes(create_config(tmp_path, node_count=4)) as cluster:
        *voters, witness = cluster.cluster.nodes.values()
        for node in voters:
            node.snapshot_disk()
        if is_restored:
            restore_new_backup(cluster, tmp_path / "backup")
        version = publish_version(cluster)
        for _ in range(2):  # The first write may have an earlier report.
            (path := witness.data_directory / "witness.json").unlink(missing_ok=True)
            wait_until(path.exists)
        cluster.cluster.stop()
        witness.start()
        address = cluster.config.get_node("node3").get_peer_address(PeerService.COLD_START)
        identity_path = cluster.config.get_identity_path("node0", "peer")
        wait_until(
            lambda: send_request(address, "/v1/witness", identity_path=identity_path)[0] == 200
        )
        for node in voters:
            node.snapshot_disk("current")
            node.restore_disk()
        cluster.cluster.start()
        wait_for_reason(cluster.cluster, "node0", "node3 has seen later data")

        for node in voters:
            node.restore_disk("current")
        cluster.cluster.start()
        check_version(cluster, version)


def test_recovery_refuses_old_disks_that_do_not_know_most_voters(tmp_path):
    with run_separate_nodes(config := create_config(tmp_path)) as cluster:
        later_nodes = map(create_local_node, ("node3", "node4"))
        save_config(replace(config, nodes=(*config.nodes, *later_nodes)))
        cluster.cluster.nodes["node2"].kill()

        options = "--missing-node=node2", "--accept-data-loss"
        assert "node2, node3, node4 are a majority" in cluster.read_error(
            "cluster", "recover", *options
        )


def test_restore_after_a_node_replacement_ignores_old_lists_of_nodes(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=4)) as cluster:
        nodes, old_config = cluster.cluster.nodes, cluster.config
        cluster.read_output("cluster", "add-node", f"spare=127.0.0.1:{reserve_port_block()}")
        nodes["spare"] = deploy_node(load_config(old_config.directory), "spare")
        cluster.cluster.start()
        cluster.read_output("cluster", "wait")
        for name in ("node0", "node3"):  # Their revision of the membership exceeds the later one.
            nodes[name].snapshot_disk()
        cluster.read_output("cluster", "remove-node", "node2", "--keep-credentials")
        nodes.pop("node2").kill()
        cluster.config = cluster.cluster.config = load_config(old_config.directory)
        wait_until(
            lambda: {load_config(tmp_path / name).nodes for name in nodes} == {cluster.config.nodes}
        )

        cluster.read_output("backup", "--output", tmp_path / "backup")
        cluster.cluster.stop()
        save_config(replace(old_config, directory=tmp_path / "node1"))
        cluster.restore_to_empty_disks(tmp_path / "backup")
        version = publish_version(cluster)
        restart_nodes(cluster, ["node0", "node3"])

        check_version(cluster, version)
        for node in nodes.values():
            assert "node2" not in (node.data_directory / "membership.json").read_text()


async def test_record_of_a_non_voter_is_no_conflict_while_voters_run(tmp_path):
    """Their reports still have the logs with which they started."""
    with create_local_cluster(tmp_path, 4) as cluster:
        wait_until((cluster.nodes["node3"].data_directory / "witness.json").exists)
        cluster.nodes["node2"].kill()
        node = Node(cluster.config, "node2", cluster.nodes["node2"].data_directory)
        async with create_peer_session(cluster.config, node.name) as session:
            exchange = ReportExchange(node, session)
            exchange.publish_log(None)

            async with asyncio.timeout(TIMEOUT_SECONDS):
                while not exchange.report.seen_report_ids:
                    assert await exchange.poll_agreement() is None
