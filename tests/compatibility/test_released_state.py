"""State that an earlier release stored opens whole, and training continues from it."""

import hashlib
import json
import shutil
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy
import xxhash

import sparsefed
from sparsefed.cluster.config.cluster_config import create_operator_client, load_config
from sparsefed.compression.codec import add_payload
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.telemetry.reader import read_telemetry
from tests.support.devices.device_processes import (
    EXAMPLE_TELEMETRY_PATH,
    SPARSEFED,
    run_command,
    start_agent,
)
from tests.support.injection import inject_patch
from tests.support.patches.held_steps import hold_end_of_migration
from tests.support.polling import wait_until
from tests.support.release_fixtures import extract_fixture, move_to_free_ports
from tests.support.row_logs import load_telemetry

pytestmark = pytest.mark.integration

BACKED_UP_CLUSTERS = [
    *(
        f"{release}/{name}"
        for release in ("0.2.0", "0.3.0", "0.3.1")
        for name in ("one_node", "three_nodes", "three_changed_nodes")
    ),
    *("0.4.0/one_node", "0.4.0/three_changed_nodes"),
]


def compute_sha256(data):
    return hashlib.sha256(data).hexdigest()


def convert_to_json(value):
    return json.loads(msgspec.json.encode(value))


def assert_contains(actual, expected):
    """Later releases may add keys."""
    assert {key: actual[key] for key in expected} == expected


def read_pending_payload(directory, expected):
    with sparsefed.open_agent(directory) as agent:
        assert expected == {
            "version": agent.model.version,
            "sequence": agent.updates.pending.sequence,
            "lattice": compute_sha256(agent.head.get_lattice()),
            "payload": compute_sha256(agent.updates.read_payload()),
            "residual": compute_sha256(agent.updates.read_residual()),
        }
        return agent.updates.read_payload()


def check_stored_values(client, expected):
    status = convert_to_json(client.get_status())
    assert_contains(status["settings"], expected["settings"])
    for site, settings in expected.get("sites", {}).items():
        assert_contains(status["sites"][site], settings)
    versions = [
        (record.version, record.update_counts, record.sum_digests, record.checksums)
        for record in client.list_versions()
    ]
    assert convert_to_json(versions) == expected["versions"]
    staged_digests = [update.digest.hex() for update in client.list_staged_updates()]
    assert staged_digests == expected["staged_digests"]
    assert expected["records"] == [
        [record.device_id, record.site, record.tier, record.revoked, record.receipt.sequence]
        for record in client.get_device_records(range(len(expected["records"])))
    ]


def check_exports(directory, expected):
    path = directory / "export.safetensors"
    for version, digests in expected["exports"].items():
        options = ["--config", directory / "cluster", "--version", version, "--output", path]
        run_command(*SPARSEFED, "export", *options)
        tensors = safetensors.numpy.load(path.read_bytes())
        assert {name: compute_sha256(tensor) for name, tensor in tensors.items()} == digests


def check_training(directory, client, expected):
    bounds = client.get_manifest().shell_bounds
    sums = np.zeros(bounds[-1], "<i8")
    for device_id, state in expected["devices"].items():
        add_payload(sums, read_pending_payload(directory / device_id, state))

    next_version = len(expected["versions"]) + 1
    with start_agent(directory / "unsent"), start_agent(directory / "unanswered"):
        wait_until(lambda: len(client.list_versions(next_version)) >= 2)
    first, second = client.list_versions(next_version)[:2]

    # Both pending updates are applied once. The quorum is 2, so both devices then trained again.
    digests = [xxhash.xxh3_128_digest(sums[start:stop].data) for start, stop in pairwise(bounds)]
    assert first.sum_digests == digests
    assert first.update_counts[0] == second.update_counts[0] == 2


@pytest.mark.parametrize("name", ["0.1.0/one_node", "0.1.0/three_nodes", *BACKED_UP_CLUSTERS])
def test_cluster_and_devices_open_whole_and_continue_training(tmp_path, name):
    expected = extract_fixture(name, tmp_path)
    move_to_free_ports(tmp_path)
    config = load_config(tmp_path / "cluster")

    with LocalCluster(config) as cluster, cluster.create_operator_client() as client:
        check_stored_values(client, expected)
        check_exports(tmp_path, expected)
        cluster.stop()  # What the first start has migrated must open too.
        cluster.start()
        cluster.wait_until_ready()
        with create_operator_client(config, token=expected.get("token")) as named_client:
            check_stored_values(named_client, expected)
        check_training(tmp_path, client, expected)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="0.1.0 stored no digest")
def test_edited_manifest_of_the_first_release_is_refused(tmp_path):
    extract_fixture("0.1.0/one_node", tmp_path)
    move_to_free_ports(tmp_path)
    path = tmp_path / "cluster" / "manifest.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"seed": 1}))

    with pytest.raises(ChildProcessError), LocalCluster(load_config(tmp_path / "cluster")):
        pass


def test_disks_that_are_lost_in_turn_during_the_migration_lose_nothing(tmp_path, monkeypatch):
    expected = extract_fixture("0.3.1/three_nodes", tmp_path)
    move_to_free_ports(tmp_path)
    (hold_path := tmp_path / "hold").touch()
    inject_patch(monkeypatch, tmp_path, hold_end_of_migration, str(hold_path))
    cluster = LocalCluster(load_config(tmp_path / "cluster"))

    def list_blobs(node, pattern="[!.]*"):
        return {path.name for path in node.data_directory.glob(f"blobs/{pattern}")}

    with ExitStack() as stack:
        stack.callback(cluster.stop)
        cluster.start()
        for node in cluster.nodes.values():
            wait_until(lambda node=node: list_blobs(node, "table.*"))
        for node in list(cluster.nodes.values())[:2]:
            node.wipe_disk()
            node.start()
            wait_until(lambda node=node: list_blobs(node, "table.*"))
            wait_until(lambda node=node: list_blobs(node, "segment.*"))
            wait_until(lambda node=node: "migrating" in cluster.get_unready_reason(node.name))
        hold_path.unlink()
        cluster.wait_until_ready()
        check_stored_values(stack.enter_context(cluster.create_operator_client()), expected)


@pytest.mark.parametrize("name", BACKED_UP_CLUSTERS)
def test_backup_restores_whole_and_training_continues(tmp_path, name):
    expected = extract_fixture(name, tmp_path)
    shutil.rmtree(tmp_path / "cluster" / "data")
    move_to_free_ports(tmp_path)
    config = load_config(tmp_path / "cluster")

    with LocalCluster(config) as cluster, cluster.create_operator_client() as client:
        run_command(*SPARSEFED, "restore", tmp_path / "backup", "--config", config.directory)
        assert client.get_status().backup_time is not None
        check_stored_values(client, expected)
        check_exports(tmp_path, expected)
        check_training(tmp_path, client, expected)


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.3.1", "0.4.0"])
def test_telemetry_history_of_a_device_keeps_its_rows(tmp_path, release):
    extract_fixture(f"{release}/{'one_node' if release == '0.4.0' else 'three_nodes'}", tmp_path)
    telemetry = read_telemetry(EXAMPLE_TELEMETRY_PATH, ("downlink_mbps", "client_count"))

    with sparsefed.open_agent(tmp_path / "unsent") as agent:
        rows = load_telemetry(agent.storage, telemetry.columns)

    np.testing.assert_array_equal(rows.values, telemetry.values)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.3.1", "0.4.0"])
def test_history_and_shard_results_give_the_same_audit_and_report(tmp_path, release):
    expected = extract_fixture(f"{release}/simulation", tmp_path)
    output_directory = tmp_path / "output"

    audit = json.loads(run_command(*SPARSEFED, "audit", output_directory, "--json"))
    run_command(*SPARSEFED, "report", output_directory, "--output-directory", tmp_path)

    assert_contains(audit, expected["audit"])
    assert audit["applied_count"] > 0
    report, released_report = (
        json.loads(Path(directory, "report.json").read_bytes())
        for directory in (tmp_path, output_directory)
    )
    for section in ("updates", "devices"):
        assert_contains(report[section], released_report[section])
    assert [point["log_rmse"] for point in report["quality"]] == pytest.approx(
        [point["log_rmse"] for point in released_report["quality"]]
    )
