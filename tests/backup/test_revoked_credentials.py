"""A restore revives no credential that the backup or a configuration directory has revoked."""

import secrets
import shutil
from types import SimpleNamespace

import pytest

from sparsefed.coordinator.fleet.keys import CLOCK_KEY
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.gateway.credentials import DeviceCredentials, SignedMessage
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.cluster_secrets import rotate_secret
from sparsefed.files import write_atomically
from sparsefed.operations.access.messages import OPERATOR_TOKEN_PATH
from sparsefed.operations.access.tokens import (
    derive_metrics_token,
    generate_next_token,
    get_issue_time,
)
from sparsefed.protocol.credentials import get_enrollment_id
from sparsefed.protocol.messages import RENEWAL_KEY_BYTES, SecretExchange, compute_digest
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.support.backups import lose_all_disks, restart_nodes
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.devices.credential_agents import exchange_secret
from tests.support.etcd import wait_for_reason
from tests.support.polling import wait_until
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

RENEWAL_KEY = bytes(RENEWAL_KEY_BYTES)


def enroll_with_renewal_key(cluster):
    """Without a key, a restore would refuse the device's exchange in any overlap."""
    (device,) = cluster.enroll([("ap", "Oslo", 128)])
    assert device.check_in(renewal_key_digest=compute_digest(RENEWAL_KEY)).has_renewal_key
    return device


def get_http_status(cluster, token, path="/v1/status", node_index=0):
    return cluster.send_request("GET", path, f"Bearer {token}", node_index=node_index)[0]


def copy_configuration(source, target):
    """Replace the files of `target`, apart from a node's data and logs."""
    shutil.rmtree(target / "device_authorities", ignore_errors=True)
    ignore = shutil.ignore_patterns("data", "logs")
    return shutil.copytree(source, target, ignore=ignore, dirs_exist_ok=True)


def restart_with_configuration(cluster, directory):
    cluster.cluster.stop()
    copy_configuration(directory, cluster.config.directory)
    lose_all_disks(cluster)


def list_changes(cluster):
    with cluster.create_client(0) as client:
        return client.get_status().changes_since_backup


def test_nodes_that_missed_rotations_revive_neither_the_token_nor_an_overlap(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        device = enroll_with_renewal_key(cluster)
        old_token = cluster.config.load_operator_token()
        cluster.read_output("rotate", "cluster-secret")
        cluster.read_output("backup", "--output", tmp_path / "backup")
        old_directory = copy_configuration(cluster.config.directory, tmp_path / "old")
        cluster.read_output("rotate", "operator-token")
        cluster.read_output("rotate", "cluster-secret", "--overlap-only", "--overlap-days=0")
        cluster.wait_for_saved_secrets()
        cluster.cluster.stop()
        for name in ("node0", "node1"):
            copy_configuration(old_directory, tmp_path / name)

        cluster.cluster.nodes["node0"].start()
        wait_until(lambda: "refused" not in cluster.cluster.get_unready_reason("node0"))
        status_without_quorum = get_http_status(
            cluster, derive_metrics_token(old_token), "/metrics"
        )
        lose_all_disks(cluster)

        assert cluster.list_statuses(old_token) == [401] * 3
        cluster.read_output("restore", tmp_path / "backup")
        assert cluster.list_statuses(cluster.config.load_operator_token()) == [200] * 3
        cluster.cluster.wait_until_ready()
        assert exchange_secret(device, RENEWAL_KEY) == 401
        assert status_without_quorum == 503
        cluster.wait_for_saved_secrets()


def test_majority_decides_between_tokens_without_an_issue_time(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        old_token, token = cluster.config.load_operator_token(), secrets.token_hex(32)
        cluster.cluster.nodes["node0"].kill()
        cluster.client.request("PUT", OPERATOR_TOKEN_PATH, token, object)
        paths = [tmp_path / name / "operator.token" for name in ("node1", "node2")]
        wait_until(lambda: all(path.read_text() == token for path in paths))

        lose_all_disks(cluster)

        assert cluster.list_statuses(old_token) == [401] * 3
        assert cluster.list_statuses(token) == [200] * 3

        cluster.cluster.stop()
        for path in paths:
            path.write_text(secrets.token_hex(32))
        restart_nodes(cluster, wipes_disks=True)
        logs = [node.log_path for node in cluster.cluster.nodes.values()]
        wait_until(lambda: any("copy the current one" in log.read_text() for log in logs))


def test_token_of_another_cluster_does_not_win_on_empty_disks(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        other_token = generate_next_token("", "another_cluster")
        cluster.cluster.stop()
        (tmp_path / "node2" / "operator.token").write_text(other_token)

        lose_all_disks(cluster)

        assert cluster.list_statuses(other_token) == [401] * 3
        assert cluster.list_statuses(cluster.config.load_operator_token()) == [200] * 3


def test_later_token_of_an_unknown_cluster_in_one_file_needs_the_operator(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        token = f"{get_issue_time(generate_next_token('')):020x}{'ab' * 22}"  # As of 0.3.0.
        cluster.cluster.stop()
        (tmp_path / "node2" / "operator.token").write_text(token)
        for node in cluster.cluster.nodes.values():
            node.wipe_disk()
        cluster.cluster.start()

        for name in cluster.cluster.nodes:
            wait_for_reason(cluster.cluster, name, "operator.token files differ")
        write_atomically(tmp_path / "node1" / "operator.token", [token.encode()])
        cluster.cluster.wait_until_ready()

        assert cluster.list_statuses(token) == [200] * 3


def test_later_token_in_the_files_needs_a_majority_of_the_voters(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        first_token, later_token = cluster.config.load_operator_token(), generate_next_token("")
        for names, token in [(["node0"], first_token), (cluster.cluster.nodes, later_token)]:
            cluster.wait_for_saved_secrets()
            cluster.cluster.stop()
            for name in names:
                (tmp_path / name / "operator.token").write_text(later_token)
            cluster.cluster.start()
            cluster.cluster.wait_until_ready()
            assert cluster.list_statuses(token) == [200] * 3


def test_backup_or_the_operator_directory_alone_ends_an_overlap(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        device = enroll_with_renewal_key(cluster)
        for name, options in [("open", []), ("ended", ["--overlap-only", "--overlap-days=0"])]:
            cluster.read_output("rotate", "cluster-secret", *options)
            cluster.read_output("backup", "--output", tmp_path / f"{name}.backup")
            copy_configuration(cluster.config.directory, tmp_path / name)

        for backup_name, directory_name, expected_status in [
            ("ended", "open", 401),
            ("open", "ended", 401),
            ("open", "open", 200),
        ]:
            cluster.cluster.stop()
            copy_configuration(tmp_path / "open", tmp_path / "node0")
            restart_with_configuration(cluster, tmp_path / directory_name)
            cluster.read_output("restore", tmp_path / f"{backup_name}.backup")
            assert exchange_secret(device, RENEWAL_KEY) == expected_status


async def test_overlap_is_not_judged_by_the_clock_of_the_backup(tmp_path):
    harness = await CoordinatorHarness.create(tmp_path)
    context = harness.context
    await rotate_secret(context, b"next secret", overlap_seconds=1)
    await context.metadata.transact({}, {CLOCK_KEY: records.encode_value(Clock(day=1))})
    prefix = SimpleNamespace(device_number=0, enrollment_id=get_enrollment_id(harness.secrets[0]))
    signed = SignedMessage(prefix, SecretExchange(b"nonce"), generation=0, is_retired=True)

    with pytest.raises(MetadataUnavailableError, match="whether the overlap has ended"):
        await DeviceCredentials(context).exchange_secret(signed, signed.message)
    await context.metadata.close()


def test_named_tokens_must_be_created_again(cluster, path):
    token = cluster.read_output("token", "create", "--name=otto", "--role=operator").strip()
    cluster.read_output("backup", "--output", path)
    cluster.read_output("token", "revoke", "--name=otto")
    lose_all_disks(cluster)

    output = cluster.read_output("restore", path)

    assert get_http_status(cluster, token) == 401
    assert "sparsefed token create" in output


def test_old_disk_of_a_single_node_keeps_the_rotated_token(cluster):
    node, old_token = cluster.cluster.nodes["node0"], cluster.config.load_operator_token()
    node.snapshot_disk()
    cluster.read_output("rotate", "operator-token")
    token = cluster.config.load_operator_token()

    node.restore_disk()
    node.start()
    cluster.cluster.wait_until_ready()

    assert [get_http_status(cluster, item) for item in (old_token, token)] == [401, 200]


def test_rotation_needs_a_new_backup_that_refuses_the_earlier_directory(cluster, path, tmp_path):
    errors = {
        "certificates": "from before a rotation",
        "cluster secret": "from before a rotation",
        "operator token": "operator.token was replaced before the backup",
    }
    for name in errors:
        copy_configuration(cluster.config.directory, tmp_path / name)
        cluster.read_output("rotate", name.replace(" ", "-"))
        assert list_changes(cluster) == (name,)
        cluster.read_output("backup", "--output", tmp_path / f"{name}.backup")
        assert list_changes(cluster) == ()
    lose_all_disks(cluster)
    cluster.read_output("restore", path)
    assert list_changes(cluster) == tuple(errors)

    for name, expected in errors.items():
        restart_with_configuration(cluster, tmp_path / name)
        assert expected in cluster.read_error("restore", tmp_path / f"{name}.backup")
        assert cluster.cluster.get_unready_reason("node0") is None

    cluster.read_output("rotate", "operator-token")
    cluster.read_output("restore", tmp_path / "operator token.backup")


def test_restore_names_the_devices_that_an_outdated_directory_locks_out(cluster, path):
    lose_all_disks(cluster)

    output = cluster.read_output("restore", path)

    assert "continue by themselves" not in output
    assert "certificates: all that have connected or enrolled since" in output
