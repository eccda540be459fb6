"""Real agents that must keep reaching the cluster after changes of their enrollment or storage."""

import contextlib
import os
import secrets
from pathlib import Path

import numpy as np
import pytest

import sparsefed
from sparsefed.device.enrollment.ownership import EnrollmentChanged
from sparsefed.protocol.credentials import load_credential
from sparsefed.protocol.messages import CheckIn, Reason
from tests.support.devices.credential_agents import RenewingAgent
from tests.support.devices.device_doubles import ManualHost, NoiseTrainer
from tests.support.devices.device_processes import enroll_device
from tests.support.devices.recording_agent import PowerLoss
from tests.support.devices.replacing_agent import LARGER, AnyModelHost, replace_manifest
from tests.support.relays import Relay
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


class ContactLimit(sparsefed.Observer):
    """Ends the run at the first request or failure after `limit` replies and failures."""

    def __init__(self, limit):
        self.limit, self.replies, self.failures = limit, [], []

    def record_request(self, message, payload):
        self._check_limit()

    def record_reply(self, message, reply):
        if isinstance(message, CheckIn):
            self.replies.append(reply)

    def record_failure(self, message, error):
        self.failures.append(error)
        self._check_limit()

    def _check_limit(self):
        if len(self.replies) + len(self.failures) >= self.limit:
            raise PowerLoss


class IdleHost(ManualHost, AnyModelHost):
    """Has no training data, and skips every wait."""

    def has_training_data(self):
        return False


@pytest.fixture
def cluster(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        yield cluster


def run_contacts(directory, limit, host=None):
    """Return the observer, and whether the agent had to be reopened."""
    (directory / "state" / "schedule").unlink(missing_ok=True)
    observer, host, is_reopened = ContactLimit(limit), host or IdleHost(), False
    with contextlib.suppress(PowerLoss):
        while True:
            with (
                contextlib.suppress(EnrollmentChanged),
                sparsefed.open_agent(directory, observer) as agent,
            ):
                sparsefed.run_agent(agent, NoiseTrainer(), host)
            is_reopened = True
    return observer, is_reopened


def create_unit(cluster, directory):
    cluster.read_output("provision", "--image-directory", directory)
    (directory / "factory.key").write_text(secrets.token_hex(16))
    cluster.provision_unit(directory)
    return directory


def rebuild_cluster(cluster):
    cluster.cluster.stop()
    for node in cluster.cluster.nodes.values():
        node.wipe_disk()
    cluster.cluster.start()
    cluster.cluster.wait_until_ready()


@pytest.mark.parametrize(
    ("device_id", "has_new_model"), [("ap", False), ("moved", False), ("moved", True)]
)
def test_revoked_unit_enrolls_once_its_key_is_registered_again(
    cluster, tmp_path, device_id, has_new_model
):
    unit = create_unit(cluster, tmp_path / "ap")
    RenewingAgent(unit).train_once()
    (history_path := unit / "state" / "history").write_bytes(b"")
    cluster.read_output("revoke", "--device", "ap")
    observer, is_reopened = run_contacts(unit, 2)
    assert [reply.reason for reply in observer.replies] == [Reason.REVOKED] * 2
    assert not is_reopened

    if has_new_model:
        replace_manifest(cluster, LARGER, "--allow-below-quorum")
    if device_id == "ap":
        key_path = unit / "factory.key"
        cluster.read_output("replace-device", "--device", "ap", "--factory-key-file", key_path)
    else:
        path = unit.with_suffix(".csv")
        path.write_text(path.read_text().replace("\nap,site,", "\nmoved,other,"))
        cluster.read_output("provision", "--inventory", path)
    observer, _ = run_contacts(unit, 3)

    credential = load_credential(unit)
    assert (credential.device_id, credential.device_number) == (device_id, 1)
    assert observer.replies[-1].reason is not Reason.REVOKED
    assert history_path.exists() == (device_id == "ap")


def test_unit_that_left_epoch_0_trains_in_a_rebuilt_cluster(cluster, tmp_path):
    unit = create_unit(cluster, tmp_path / "ap")
    RenewingAgent(unit).train_once()
    replace_manifest(cluster, LARGER, "--allow-below-quorum")
    assert run_contacts(unit, 2)[1]
    (history_path := unit / "state" / "history").write_bytes(b"")
    rebuild_cluster(cluster)
    cluster.provision_unit(unit)

    observer, _ = run_contacts(unit, 3)

    assert [error.status for error in observer.failures if hasattr(error, "status")] == [401]
    assert len(observer.failures) == 1
    assert history_path.exists()


@pytest.mark.parametrize("create_key", [Path.touch, Path.mkdir])
def test_unusable_factory_key_does_not_block_the_secret(cluster, tmp_path, create_key):
    cluster.enroll([("other", "site", 128)])
    cluster.run_cli("backup", "--output", tmp_path / "older")
    directory = enroll_device(cluster, tmp_path / "ap", 512)
    create_key(directory / "factory.key")
    cluster.run_cli("backup", "--output", tmp_path / "newer")
    cluster.restore_to_empty_disks(tmp_path / "older")
    assert run_contacts(directory, 2)[0].failures[0].status == 401
    cluster.restore_to_empty_disks(tmp_path / "newer")
    assert run_contacts(directory, 2)[0].replies


def test_busy_unit_enrolls_after_two_rounds(cluster, tmp_path):
    class BusyHost(ManualHost):
        def is_busy(self):
            if self.time > 600:
                raise PowerLoss
            return True

    unit = create_unit(cluster, tmp_path / "ap")
    with (
        contextlib.suppress(PowerLoss),
        sparsefed.open_agent(unit, create_host=lambda _: BusyHost()),
    ):
        pass
    assert (unit / "credential.json").exists()


def test_unit_without_a_meter_enrolls_although_it_keeps_rebooting(cluster, tmp_path):
    class RebootingHost(ManualHost):
        def poll(self):
            if self.get_uptime() > 600:
                raise PowerLoss

    cluster.read_output("configure", "--daily-bytes=10000000", "--round-seconds=3600")
    unit = create_unit(cluster, tmp_path / "ap")
    (unit / "started").touch()  # The missing meter then counts as lost.
    for _ in range(10):  # The exchange needs 38 minutes of saved uptime.
        with (
            contextlib.suppress(PowerLoss),
            sparsefed.open_agent(unit, create_host=lambda _: RebootingHost()),
        ):
            pass
    assert (unit / "credential.json").exists()


@pytest.mark.parametrize("host_type", [ManualHost, IdleHost])
def test_device_that_waits_for_a_model_learns_the_announced_address(cluster, tmp_path, host_type):
    directory = enroll_device(cluster, tmp_path / "ap", 512)
    if host_type is IdleHost:
        (directory / "manifest.json").write_text(LARGER.to_json())  # No offer repairs this.
    else:
        replace_manifest(cluster, LARGER, "--allow-below-quorum")
    with Relay(cluster.config.nodes[0].device_address) as relay:
        cluster.read_output("configure", "--device-address", relay.address)
        observer, _ = run_contacts(directory, 1, host_type())
        assert not observer.replies
        assert relay.connection_count == 0
        run_contacts(directory, 1, host_type())
        assert relay.connection_count == 1


@pytest.mark.parametrize("is_read_only_first", [False, True])
def test_announced_address_survives_a_remount(cluster, tmp_path, monkeypatch, is_read_only_first):
    directory, check_access = enroll_device(cluster, tmp_path / "ap", 512), os.access
    run_contacts(directory, 1)
    with Relay(cluster.config.nodes[0].device_address) as relay:
        cluster.read_output("configure", "--device-address", relay.address)
        for is_read_only in (is_read_only_first, not is_read_only_first):
            with monkeypatch.context() as patch:
                if is_read_only:  # Permissions do not apply to root.
                    patch.setattr(os, "access", lambda p, m: p != directory and check_access(p, m))
                observer, _ = run_contacts(directory, 2)
    assert [reply.addresses for reply in observer.replies] == [None, None]


def test_replacement_with_seeded_weights_is_not_trained(cluster, tmp_path):
    directory = enroll_device(cluster, tmp_path / "ap", 512)
    replace_manifest(cluster, LARGER, "--allow-below-quorum")
    run_contacts(directory, 3)
    with sparsefed.open_agent(directory) as agent:
        assert agent.manifest == LARGER
        assert agent.model.published_version > 0
        assert not agent.model.is_trained


def test_host_may_return_numpy_scalars(cluster, tmp_path):
    class NumpyHost(ManualHost):
        def has_training_data(self):
            return np.False_

        def get_faults(self):
            return np.uint8(128)

        def get_interval_seconds(self):
            return np.float32(300)

    observer, _ = run_contacts(enroll_device(cluster, tmp_path / "ap", 512), 1, NumpyHost())
    assert (len(observer.replies), observer.failures) == (1, [])
