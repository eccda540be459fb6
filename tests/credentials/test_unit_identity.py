"""Which state a provisioned unit keeps when its factory key leads to another record."""

import contextlib
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

import sparsefed
from sparsefed.coordinator.devices.flat_records import FlatRecord
from sparsefed.coordinator.devices.records import decode_record
from sparsefed.coordinator.migration.devices import convert_record
from sparsefed.coordinator.state.records import encode_value
from sparsefed.device.enrollment import exchange
from sparsefed.device.enrollment.ownership import EnrollmentChanged, _OwnerRecord, load_unit_id
from sparsefed.device.state.state_files import write_state
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.files import write_atomically
from sparsefed.protocol.credentials import load_credential
from sparsefed.protocol.messages import UNIT_ID_BYTES
from tests.support.devices.credential_agents import RenewingAgent
from tests.support.devices.device_processes import enroll_device
from tests.support.devices.replacing_agent import LARGER, replace_manifest
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

FACTORY_KEY = "a" * 32


@pytest.fixture
def cluster(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as running_cluster:
        running_cluster.read_output("backup", "--output", tmp_path / "empty")
        yield running_cluster


@pytest.fixture
def agent(cluster, tmp_path):
    """Device 0, with a residual."""
    cluster.read_output("provision", "--image-directory", directory := tmp_path / "ap")
    (directory / "factory.key").write_text(FACTORY_KEY)
    cluster.provision_unit(directory)
    (trained_agent := RenewingAgent(directory)).train_once()
    return trained_agent


def provision_as_device_1(cluster, tmp_path, device_id="ap", tier=512):
    cluster.enroll([("device 0", "site", 128)])
    path = tmp_path / "inventory.csv"
    path.write_text(f"device_id,site,tier,factory_key\n{device_id},site,{tier},{FACTORY_KEY}")
    cluster.read_output("provision", "--inventory", path)


def reuse_unit(cluster, agent):
    cluster.read_output("revoke", "--device", "ap")
    key_path = agent.directory / "factory.key"
    cluster.read_output("replace-device", "--device", "ap", "--factory-key-file", key_path)


def enroll_again(agent, expected_number):
    with pytest.raises(EnrollmentChanged):
        agent.run_until("saved")
    assert load_credential(agent.directory).device_number == expected_number


def has_updates(agent):
    with sparsefed.open_agent(agent.directory) as opened:
        return bool(opened.updates.pending or opened.updates.read_residual().any())


def test_mass_is_conserved_if_each_of_two_restores_renumbers_a_unit(cluster, agent, tmp_path):
    agent.run_until("answered")
    cluster.read_output("backup", "--output", tmp_path / "later")
    with sparsefed.open_agent(agent.directory) as opened:
        sequence, payload = opened.updates.pending.sequence, opened.updates.read_payload()

    cluster.restore_to_empty_disks(tmp_path / "empty")
    provision_as_device_1(cluster, tmp_path)
    agent.lose_next_credential()
    enroll_again(agent, 1)
    agent.train_once()
    assert sequence not in agent.acknowledged_payloads

    cluster.restore_to_empty_disks(tmp_path / "later")
    agent.acknowledged_payloads[sequence] = payload
    enroll_again(agent, 0)
    agent.train_once()


def test_residual_survives_a_power_loss_at_each_write_of_the_credential(cluster, agent, tmp_path):
    cluster.restore_to_empty_disks(tmp_path / "empty")
    provision_as_device_1(cluster, tmp_path)
    failing_names = {"location", "credential.json"}

    def write_or_fail(path, chunks):
        if path.name in failing_names:
            failing_names.remove(path.name)
            raise KeyboardInterrupt
        write_atomically(path, chunks)

    with mock.patch.object(exchange, "write_atomically", write_or_fail):
        while failing_names:
            with contextlib.suppress(KeyboardInterrupt):
                agent.run_until("saved")

    enroll_again(agent, 1)
    agent.train_once()


def test_renumbered_unit_keeps_no_state_of_an_enrollment_in_between(cluster, agent, tmp_path):
    cluster.restore_to_empty_disks(tmp_path / "empty")
    provision_as_device_1(cluster, tmp_path)
    enroll_again(agent, 1)
    credential = load_credential(agent.directory)
    (other,) = cluster.enroll([("other", "site", 512)])
    exchange.write_credential(agent.directory, other.credential)
    RenewingAgent(agent.directory).train_once()

    exchange.write_credential(agent.directory, credential)

    assert not has_updates(agent)


@pytest.mark.parametrize(("device_id", "tier"), [("other", 512), ("ap", 128)])
def test_another_id_or_tier_after_a_restore_is_another_enrollment(
    cluster, agent, tmp_path, device_id, tier
):
    (history_path := agent.directory / "state" / "history").touch()
    cluster.restore_to_empty_disks(tmp_path / "empty")
    provision_as_device_1(cluster, tmp_path, device_id, tier)

    enroll_again(agent, 1)

    assert not has_updates(agent)
    assert history_path.exists() == (device_id == "ap")
    with sparsefed.open_agent(agent.directory) as opened:
        assert opened.model.version == (max(agent.active_versions) + 1 if device_id == "ap" else 0)


def test_rebuilt_cluster_after_epoch_0_is_another_enrollment(cluster, agent, tmp_path):
    cluster.cluster.stop()
    for node in cluster.cluster.nodes.values():
        node.wipe_disk()
    cluster.cluster.start()
    cluster.cluster.wait_until_ready()
    provision_as_device_1(cluster, tmp_path)
    replace_manifest(cluster, LARGER, "--allow-below-quorum")

    enroll_again(agent, 1)

    assert not has_updates(agent)


def test_update_that_a_revoked_record_with_the_key_holds_is_not_kept(cluster, agent, tmp_path):
    agent.run_until("answered")
    cluster.enroll([("device 1", "site", 128)])
    cluster.read_output("backup", "--output", tmp_path / "later")
    cluster.restore_to_empty_disks(tmp_path / "empty")
    provision_as_device_1(cluster, tmp_path)
    enroll_again(agent, 1)  # Its requests no longer name the record with the receipt.
    cluster.restore_to_empty_disks(tmp_path / "later")
    reuse_unit(cluster, agent)

    enroll_again(agent, 2)

    assert not has_updates(agent)


def test_update_that_a_revoked_record_without_a_key_holds_is_not_kept(cluster, tmp_path):
    cluster.restore_to_empty_disks(tmp_path / "empty")
    agent = RenewingAgent(enroll_device(cluster, tmp_path / "ap", 512))
    agent.run_until("answered")
    (agent.directory / "factory.key").write_text(FACTORY_KEY)
    reuse_unit(cluster, agent)
    cluster.run_cli("rotate", "cluster-secret", "--overlap-days=0")

    enroll_again(agent, 1)

    assert not has_updates(agent)


@pytest.mark.parametrize("has_unit_id", [True, False])
def test_update_that_a_replaced_record_with_another_key_holds_is_not_kept(
    cluster, agent, tmp_path, has_unit_id
):
    cluster.read_output("backup", "--output", tmp_path / "later")
    cluster.restore_to_empty_disks(tmp_path / "later")
    agent.run_until("answered")
    if not has_unit_id:
        forget_unit_id(agent)
    (key_path := tmp_path / "new.key").write_text("b" * 32)
    cluster.read_output("replace-device", "--device", "ap", "--factory-key-file", key_path)
    cluster.run_cli("rotate", "cluster-secret")

    # The key changes while the agent runs. At a start, it would make the directory a clone.
    agent.record_request = lambda *_: shutil.copy(key_path, agent.directory / "factory.key")
    enroll_again(agent, 1)

    assert not has_updates(agent)


def test_unit_that_was_reused_after_the_backup_keeps_its_new_residual(cluster, agent, tmp_path):
    cluster.read_output("backup", "--output", tmp_path / "later")
    reuse_unit(cluster, agent)
    enroll_again(agent, 1)
    (agent := RenewingAgent(agent.directory)).train_once()
    cluster.restore_to_empty_disks(tmp_path / "later")
    cluster.enroll([("device 1", "site", 128)])
    reuse_unit(cluster, agent)

    enroll_again(agent, 2)

    assert has_updates(agent)
    agent.train_once()


def test_update_that_a_revoked_record_holds_is_not_kept_under_an_equal_number(
    cluster, agent, tmp_path
):
    agent.run_until("answered")
    cluster.read_output("backup", "--output", tmp_path / "later")
    cluster.restore_to_empty_disks(tmp_path / "empty")
    provision_as_device_1(cluster, tmp_path)
    enroll_again(agent, 1)
    cluster.restore_to_empty_disks(tmp_path / "later")
    reuse_unit(cluster, agent)

    enroll_again(agent, 1)

    assert not has_updates(agent)


def test_unit_that_loses_only_its_credential_keeps_its_state(agent):
    for name in ("credential.json", "renewal"):
        (agent.directory / name).unlink()

    agent.train_once()


def forget_unit_id(agent):
    """Write the owner record of release 0.3.1."""
    storage = DirectoryStorage(agent.directory / "state")
    write_state(storage, "owner", _OwnerRecord.from_credential(load_credential(agent.directory)))


@pytest.mark.parametrize("is_reused", [False, True])
def test_state_without_a_unit_id_stays_only_if_no_other_record_was_its_own(
    cluster, agent, tmp_path, is_reused
):
    agent.run_until("answered")
    forget_unit_id(agent)
    cluster.read_output("backup", "--output", tmp_path / "later")
    if is_reused:
        cluster.restore_to_empty_disks(tmp_path / "later")
        reuse_unit(cluster, agent)
        cluster.run_cli("rotate", "cluster-secret")  # No reply then names the unit.
    else:
        cluster.restore_to_empty_disks(tmp_path / "empty")
        provision_as_device_1(cluster, tmp_path)

    enroll_again(agent, 1)

    assert has_updates(agent) != is_reused


def test_renumbered_replacement_without_a_unit_id_keeps_its_state(cluster, tmp_path):
    cluster.enroll([("ap", "site", 512)])
    cluster.read_output("backup", "--output", tmp_path / "later")
    cluster.read_output("provision", "--image-directory", directory := tmp_path / "ap")
    (directory / "factory.key").write_text(FACTORY_KEY)
    reuse_unit(cluster, agent := RenewingAgent(directory))
    agent.train_once()
    forget_unit_id(agent)
    cluster.restore_to_empty_disks(tmp_path / "later")
    cluster.enroll([("device 1", "site", 128)])
    reuse_unit(cluster, agent)

    enroll_again(agent, 2)

    assert has_updates(agent)


def test_state_of_an_earlier_release_gets_its_unit_id_from_the_next_reply(agent):
    storage, observer = DirectoryStorage(agent.directory / "state"), sparsefed.Observer()
    unit_id = load_unit_id(storage, observer)
    forget_unit_id(agent)

    agent.train_once()

    assert load_unit_id(storage, observer) == unit_id != b""


def test_stored_record_gets_the_same_unit_id_in_every_backup():
    def convert_to_unit_id(record, **changes):
        value = convert_record(encode_value(replace(record, **changes)))
        return decode_record(value).enrollment.unit_id

    keyless = FlatRecord("ap", "Oslo", 128, 0, enrollment_id=1)
    keyed = replace(keyless, factory_key_digest=bytes(16))

    assert len(unit_id := convert_to_unit_id(keyed)) == UNIT_ID_BYTES
    assert convert_to_unit_id(keyed, site="Lima", enrollment_id=2, revoked=True) == unit_id
    assert convert_to_unit_id(keyed, rank=1) != unit_id  # The same unit after its reuse.
    assert convert_to_unit_id(keyless) == unit_id  # In a backup from before it got its key.
    assert convert_to_unit_id(keyed, tier=256) != unit_id
    assert convert_to_unit_id(keyed, device_id="other") != unit_id
