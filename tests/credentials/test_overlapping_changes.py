"""Rotations and membership changes that overlap, are interrupted or use an old directory."""

import shutil
from contextlib import aclosing
from functools import partial
from pathlib import Path
from unittest.mock import Mock, patch

import msgspec
import pytest
from msgspec.structs import replace

from sparsefed.cli.operations import rotate
from sparsefed.cluster.administration import lock_current_config
from sparsefed.cluster.config.cluster_config import PeerService, load_config
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.rotation import shared_secrets
from sparsefed.cluster.rotation.certificates import rotate_certificates
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.storage.etcd_store import EtcdStore
from tests.support.etcd import wait_for_reason
from tests.support.operated_cluster import run_operated_cluster
from tests.support.peer_requests import is_answered
from tests.support.separate_nodes import create_config, deploy_node, run_separate_nodes
from tests.support.simulations import run_sparsefed

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=4)) as running_cluster:
        yield running_cluster


def copy_configuration(source, target):
    ignore = shutil.ignore_patterns("data", "logs")
    return load_config(shutil.copytree(source, target, ignore=ignore, dirs_exist_ok=True))


def patch_progress(expected_line, callback):
    """Return a context in which a rotation calls `callback` whenever it reports that line."""

    def rotate_with_callback(config, _report_progress, *options):
        rotate_certificates(config, lambda line: line == expected_line and callback(), *options)

    return patch.object(rotate, "rotate_certificates", rotate_with_callback)


def run_until_progress(cluster, last_line, *arguments):
    with patch_progress(last_line, Mock(side_effect=TimeoutError("interrupted"))):
        assert "interrupted" in cluster.read_error(*arguments)


def read_gateway_keys(config):
    paths = map(config.get_gateway_identity_path, config.list_device_generations())
    return [path.read_bytes() for path in paths]


def test_interrupted_removal_after_a_preparation_revokes_all_files_of_the_node(cluster, tmp_path):
    original = copy_configuration(cluster.config.directory, tmp_path / "original")
    cluster.read_output("rotate", "certificates", "--prepare")
    prepared_authorities = cluster.config.load_authority("operator")
    removed, node = load_config(tmp_path / "node3"), cluster.cluster.nodes["node0"]
    removal = "cluster", "remove-node", "node3"
    run_until_progress(cluster, "node0 uses its new certificates.", *removal)
    copy_unfinished = partial(copy_configuration, tmp_path / "node0", tmp_path / "unfinished")

    with patch_progress("node0 uses its new certificates.", copy_unfinished):
        cluster.read_output(*removal)

    cluster.config = load_config(cluster.config.directory)
    assert "already removed" in cluster.read_output(*removal)
    assert "has no node" in cluster.read_error("cluster", "remove-node", "node33")
    assert read_gateway_keys(load_config(tmp_path / "node0"))[-1] not in read_gateway_keys(removed)
    assert cluster.list_statuses(removed.load_operator_token()) == [401] * 3
    assert cluster.config.load_authority("operator") == prepared_authorities

    shutil.copy(cluster.config.operator_token_path, original.operator_token_path)
    for command in (["rotate", "certificates"], ["cluster", "add-node"]):
        _, _, errors = run_sparsefed(*command, "--config", original.directory)
        assert "lacks the certificates of generation 2" in errors

    node.kill()
    copy_configuration(original.directory, tmp_path / "node0")
    node.start()
    wait_for_reason(cluster.cluster, "node0", "certificates of node0 are from before a rotation")

    node.kill()
    copy_configuration(tmp_path / "unfinished", tmp_path / "node0")
    node.start()
    cluster.cluster.wait_until_ready(names=["node0"])
    for service in PeerService:
        assert not is_answered(cluster.config, service, removed.get_identity_path("node3", "peer"))


async def test_rotation_refuses_at_once_while_a_removal_is_unfinished(cluster, tmp_path):
    # A request could also finish the removal, so this writes its first step directly.
    node = Node(cluster.config, "node0", tmp_path)
    async with aclosing(node.create_etcd_client()) as client:
        metadata = EtcdStore(client)
        membership = replace(await node.membership.refresh(metadata), leaving_names={"node0"})
        await metadata.transact({}, {MEMBERSHIP_KEY: msgspec.json.encode(membership)})

    error = cluster.read_error("rotate", "certificates")

    assert "run 'sparsefed cluster remove-node node0' first" in error
    assert "The removal of node0 is unfinished" in cluster.read_output("status")
    assert read_gateway_keys(load_config(tmp_path / "node0")) == []


def test_node_that_is_added_during_a_rotation_joins(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        last_line = "node0 trusts only the new authorities."
        run_until_progress(cluster, last_line, "rotate", "certificates")

        cluster.read_output("cluster", "add-node", f"spare=127.0.0.1:{reserve_port_block()}")
        cluster.cluster.config = load_config(cluster.config.directory)
        cluster.cluster.nodes["spare"] = deploy_node(cluster.cluster.config, "spare")
        cluster.cluster.start()
        cluster.cluster.wait_until_ready()

        output = cluster.read_output("rotate", "certificates")
        resumed, following = output.split("The interrupted rotation is finished.")
        assert "spare trusts only the new authorities" in resumed
        assert "the old and the new" not in resumed
        assert "spare trusts only the new authorities" in following


def test_health_check_of_the_shipped_load_balancer_needs_no_authority():
    text = (Path(__file__).parents[2] / "deploy" / "haproxy.cfg").read_text()

    assert "check-ssl verify none" in text
    assert "ca-file" not in text


def test_repeated_rotation_repairs_a_node_that_has_lost_the_new_authority(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=4)) as cluster:
        original = copy_configuration(tmp_path / "node3", tmp_path / "original")
        run_until_progress(cluster, "node0 uses its new certificates.", "rotate", "certificates")
        cluster.cluster.nodes["node3"].kill()
        copy_configuration(original.directory, tmp_path / "node3")
        cluster.cluster.start()
        cluster.cluster.wait_until_ready()

        assert "node3 trusts only the new" in cluster.read_output("rotate", "certificates")


def test_deferred_rotation_of_a_removal_needs_no_file_of_the_node(cluster):
    removal, old_token = ("cluster", "remove-node", "node3"), cluster.config.load_operator_token()
    shutil.rmtree(cluster.config.get_identity_path("node3", "peer").parent)
    cluster.read_output(*removal, "--keep-credentials")

    assert "already removed" not in cluster.read_output(*removal)

    cluster.config = load_config(cluster.config.directory)
    assert cluster.list_statuses(old_token) == [401] * 3
    assert "already removed" in cluster.read_output(*removal)


def test_removal_continues_after_an_interruption_of_its_token_rotation(cluster):
    removal, old_secret = ("cluster", "remove-node", "node3"), cluster.config.load_secret()
    for path in cluster.config.directory.glob("nodes/node3/*.pem"):
        path.unlink()
    with patch.object(shared_secrets, "write_output", side_effect=TimeoutError("interrupted")):
        assert "interrupted" in cluster.read_error(*removal)

    cluster.read_output(*removal)

    cluster.config = load_config(cluster.config.directory)
    assert cluster.config.load_secret() != old_secret
    assert cluster.list_statuses(cluster.config.load_operator_token()) == [200] * 3


def test_token_that_the_cluster_has_not_accepted_is_not_saved(tmp_path):
    with run_operated_cluster(tmp_path) as cluster:
        token = cluster.config.load_operator_token()
        (cluster.config.directory / "operator.token.next").write_text("0" * 64)
        with lock_current_config(cluster.config.directory, print) as config:
            assert config.load_operator_token() == token
