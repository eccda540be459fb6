import stat
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.enrollment_directory import CHUNK_SIZE
from sparsefed.protocol.credentials import load_credential
from sparsefed.protocol.messages import Action, Reason
from tests.support.operated_cluster import MANIFEST, ScriptedDevice, run_operated_cluster
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def enroll_one(cluster, directory, *options):
    device_options = ["--device", "ap", "--site", "Oslo", "--tier", "256"]
    return cluster.run_command("enroll", *device_options, "--output-directory", directory, *options)


def test_inventory_enrollment_is_idempotent_and_private(cluster, tmp_path):
    inventory, output_directory = tmp_path / "inventory.csv", tmp_path / "devices"
    inventory.write_text("device_id,site,tier\nap-1,Oslo,128\n../floor/2,Lima,512\n")
    arguments = ["enroll", "--inventory", inventory, "--output-directory", output_directory]
    cluster.read_output(*arguments)
    files = read_files(output_directory)
    cluster.read_output(*arguments)

    assert read_files(output_directory) == files
    assert cluster.client.get_status().device_count == 2
    directory = output_directory / "%2E.%2Ffloor%2F2"
    assert Manifest.from_json((directory / "manifest.json").read_text()) == MANIFEST
    for path in [output_directory, *output_directory.rglob("*")]:
        assert not path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)
    cluster.start_next_round()
    assert ScriptedDevice(load_credential(directory)).check_in().action == Action.TRAIN


def test_inventory_of_several_chunks_gets_a_directory_per_device(cluster, tmp_path):
    device_ids = {f"ap-{index}" for index in range(2 * CHUNK_SIZE + 1)}
    inventory, output_directory = tmp_path / "inventory.csv", tmp_path / "devices"
    rows = [f"{device_id},Oslo,128\n" for device_id in device_ids]
    inventory.write_text("device_id,site,tier\n" + "".join(rows))

    cluster.read_output("enroll", "--inventory", inventory, "--output-directory", output_directory)

    owners = {path.name: load_credential(path).device_id for path in output_directory.iterdir()}
    assert owners == {device_id: device_id for device_id in device_ids}


def test_pretrained_weights_reach_every_directory(tmp_path):
    weights = np.linspace(-1, 1, MANIFEST.parameter_count, dtype=np.float32)
    inventory = tmp_path / "inventory.csv"
    inventory.write_text("device_id,site,tier\nap-1,Oslo,128\n")
    with run_operated_cluster(tmp_path / "cluster", initial_weights=weights) as cluster:
        cluster.read_output("enroll", "--inventory", inventory, "--output-directory", tmp_path)
        enroll_one(cluster, tmp_path / "ap")
    for name in ("ap", "ap-1"):
        assert np.array_equal(np.load(tmp_path / name / "initial_weights.npy"), weights)


def test_repeated_enrollment_does_not_renew_the_wire_meter(cluster, tmp_path):
    enroll_one(cluster, tmp_path / "ap")
    meter_path = tmp_path / "ap" / "state" / "meter"
    meter_path.unlink()
    assert enroll_one(cluster, tmp_path / "ap")[0] == 0
    assert not meter_path.exists()


def test_existing_readable_credential_file_becomes_private(cluster, tmp_path):
    enroll_one(cluster, tmp_path / "ap")
    path = tmp_path / "ap" / "credential.json"
    path.chmod(0o644)

    assert enroll_one(cluster, tmp_path / "ap")[0] == 0

    assert path.stat().st_mode & 0o777 == 0o600


def test_directory_of_another_device_is_not_overwritten(cluster, tmp_path):
    enroll_one(cluster, tmp_path / "ap")
    files = read_files(tmp_path / "ap")
    assert "device 'ap'" in enroll_one(cluster, tmp_path / "ap", "--device", "other")[2]
    assert read_files(tmp_path / "ap") == files
    assert cluster.client.get_status().device_count == 1


def test_site_can_change_but_tier_cannot(cluster):
    (credential,) = cluster.client.enroll_devices([("ap", "Oslo", 128)])
    assert cluster.client.enroll_devices([("ap", "Lima", 128)]) == [credential]
    assert cluster.client.get_device("ap").site == "Lima"
    with pytest.raises(InputError, match="tier 128, not 256"):
        cluster.client.enroll_devices([("other", "Lima", 128), ("ap", "Lima", 256)])
    assert cluster.client.get_status().device_count == 1


def test_revoked_credential_stays_revoked_after_a_replacement(cluster, tmp_path):
    enroll_one(cluster, tmp_path / "old")
    cluster.read_output("revoke", "--device", "ap")
    cluster.read_output("revoke", "--device", "ap")
    assert "is revoked" in enroll_one(cluster, tmp_path / "new")[2]
    for _ in range(2):
        assert enroll_one(cluster, tmp_path / "new", "--replace-revoked")[0] == 0

    assert cluster.client.get_status().device_count == 2
    cluster.start_next_round()
    old, new = (ScriptedDevice(load_credential(tmp_path / name)) for name in ("old", "new"))
    reply = old.check_in()
    assert (reply.reason, reply.parts, reply.assignment) == (Reason.REVOKED, (), None)
    assert new.check_in().action == Action.TRAIN


def test_unknown_id_in_a_later_batch_revokes_nothing(cluster):
    device_ids = [f"ap-{index}" for index in range(1001)]
    cluster.client.enroll_devices((device_id, "Oslo", 128) for device_id in device_ids)
    with pytest.raises(InputError, match="'typo' is not enrolled"):
        cluster.client.revoke_devices([*device_ids, "typo"])
    assert {device.state for device in cluster.client.list_devices()} == {"never_seen"}
    cluster.client.revoke_devices(device_ids)
    assert {device.state for device in cluster.client.list_devices()} == {"revoked"}


def test_concurrent_enrollment_through_all_nodes_survives_a_node_loss(tmp_path):
    rows = [(f"ap-{index}", f"site-{index % 7}", 128 << index % 3) for index in range(4500)]
    with run_operated_cluster(tmp_path / "cluster", node_count=3) as cluster:

        def enroll_through(node_index):
            with cluster.create_client(first_node_index=node_index) as client:
                return client.enroll_devices(rows[:: -1 if node_index else 1])

        with ThreadPoolExecutor(3) as executor:
            results = executor.map(enroll_through, range(3))
            wait_until(lambda: cluster.client.get_status().device_count)
            cluster.cluster.nodes["node0"].kill()
            first, second, third = map(set, results)

        assert first == second == third
        assert sorted(credential.device_number for credential in first) == list(range(len(rows)))
        assert len(list(cluster.client.list_devices())) == len(rows)
        records = cluster.client.get_device_records(range(len(rows)))
        assert {(record.tier, record.rank) for record in records} == {
            (tier, rank) for tier in (128, 256, 512) for rank in range(1500)
        }
