import secrets
import shutil
import socket

import msgspec
import pytest

import sparsefed
from sparsefed.budget.settings import Settings
from sparsefed.device.enrollment.first_boot import FirstBoot
from sparsefed.device.enrollment.ownership import EnrollmentChanged
from sparsefed.device.observer import Observer
from sparsefed.device.routing.proxy import Proxy
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.credentials import load_credential
from sparsefed.protocol.messages import Reason
from sparsefed.units import SECONDS_PER_DAY
from tests.support.backups import lose_all_disks
from tests.support.devices.credential_agents import RenewingAgent, send_check_in
from tests.support.devices.device_doubles import ManualHost
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    EXAMPLE_TELEMETRY_PATH,
    SPARSEFED,
    read_line_until,
    start_process,
)
from tests.support.devices.recording_agent import PowerLoss
from tests.support.operated_cluster import ScriptedDevice, run_operated_cluster
from tests.support.polling import wait_until
from tests.support.relays import ConnectProxy
from tests.support.separate_nodes import FAST_ROUNDS, create_config, run_separate_nodes

pytestmark = pytest.mark.integration

KEY_A, KEY_B = "a" * 32, "b" * 32


def manufacture_unit(cluster, directory):
    """Return a directory with the firmware image and a new factory key."""
    image = directory.with_name("image")
    if not image.exists():
        cluster.read_output("provision", "--image-directory", image)
    shutil.copytree(image, directory)
    (directory / "factory.key").write_text(secrets.token_hex(16) + "\n")
    return directory


def test_units_of_one_image_enroll_train_and_are_replaced(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        first, second, spare = (
            RenewingAgent(manufacture_unit(cluster, tmp_path / name)) for name in ("a", "b", "new")
        )
        cluster.provision_unit(first.directory, tier=128)
        cluster.provision_unit(second.directory, tier=512)
        second.lose_next_credential()
        for agent in (first, second):
            agent.train_once()
        assert (first.credential.device_id, first.credential.tier) == ("a", 128)
        assert (second.credential.device_id, second.credential.tier) == ("b", 512)
        assert len(cluster.list_events("factory_key_used")) == 2

        for _ in range(2):
            key_path = spare.directory / "factory.key"
            cluster.run_cli("replace-device", "--device", "b", "--factory-key-file", key_path)
        spare.train_once()

        assert (spare.credential.device_id, spare.credential.tier) == ("b", 512)
        assert cluster.client.get_status().device_count == 3
        assert ScriptedDevice(second.credential).check_in().reason is Reason.REVOKED


@pytest.mark.parametrize(
    "proxy_host",
    [
        "127.0.0.1",
        pytest.param(
            "::1",
            marks=[
                pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="IPv6 is disabled"),
                pytest.mark.xfail(strict=True, raises=AssertionError, reason="76-byte segments"),
            ],
        ),
    ],
)
def test_unit_with_the_smallest_budget_enrolls_through_a_proxy(tmp_path, proxy_host):
    manifest, host = create_manifest(ForecasterConfig(15_000)), ManualHost()
    config = create_config(tmp_path, manifest, Settings(daily_bytes=9_230), 1)
    with run_separate_nodes(config) as cluster, ConnectProxy(host=proxy_host) as proxy:
        cluster.provision_unit(unit := manufacture_unit(cluster, tmp_path / "ap"))
        first_boot = FirstBoot(unit, Observer(), Proxy(f"http://{proxy.address}"))
        for uptime in first_boot.enroll_device(host):
            host.time = max(host.time, uptime)
            assert host.time < 3 * SECONDS_PER_DAY
    assert load_credential(unit).device_id == "ap"


def test_command_forecasts_until_its_inventory_row_arrives_and_then_trains(tmp_path):
    config = create_config(tmp_path, create_manifest(ForecasterConfig(15_000)), EVERY_SECOND, 1)
    with run_separate_nodes(config) as cluster:
        cluster.enroll([("other", "Oslo", 128)])
        unit = manufacture_unit(cluster, tmp_path / "ap")
        command = [*SPARSEFED, "device", unit, "--telemetry", EXAMPLE_TELEMETRY_PATH]
        with start_process(*command) as device:
            assert read_line_until(device)["source"] == "regression"
            wait_until(lambda: cluster.count_rejections("unknown_factory_key"))
            cluster.provision_unit(unit)
            read_line_until(device, lambda line: line["model_version"] >= 1)


class RebootingHost(sparsefed.Host):
    """Loses power after five minutes of virtual uptime."""

    uptime = 0.0

    def get_uptime(self):
        return self.uptime

    def sleep(self, seconds):
        self.uptime += seconds
        if self.uptime > 300:
            raise PowerLoss


class FailureCounter(sparsefed.Observer):
    failure_count = 0

    def record_failure(self, message, error):
        self.failure_count += 1


def test_reboot_loop_with_an_unknown_key_stays_inside_the_budget(tmp_path):
    settings = msgspec.structs.replace(FAST_ROUNDS, daily_bytes=20_000, round_seconds=None)
    with run_separate_nodes(create_config(tmp_path, settings=settings, node_count=1)) as cluster:
        unit, observer = manufacture_unit(cluster, tmp_path / "ap"), FailureCounter()
        for _ in range(50):
            with pytest.raises(PowerLoss):
                sparsefed.open_agent(unit, observer, lambda _: RebootingHost()).__enter__()
    minimum_attempt_bytes = 1_500
    assert 5 <= observer.failure_count <= 20_000 / minimum_attempt_bytes


def test_units_that_enrolled_after_the_backup_continue_after_a_restore(tmp_path):
    with run_separate_nodes(create_config(tmp_path)) as cluster:
        listed, later = (RenewingAgent(manufacture_unit(cluster, tmp_path / n)) for n in "ab")
        cluster.provision_unit(listed.directory)
        cluster.run_cli("backup", "--output", tmp_path / "backup")
        cluster.enroll([("shifts the numbers", "Oslo", 128)])
        cluster.provision_unit(later.directory)
        listed.train_once()
        later.train_once()

        cluster.restore_to_empty_disks(tmp_path / "backup")
        listed.train_once()
        cluster.provision_unit(later.directory)
        with pytest.raises(EnrollmentChanged):
            later.train_once()
        later.train_once()

        assert send_check_in(load_credential(listed.directory)) == 401


@pytest.fixture(scope="module")
def renumbered_agents(tmp_path_factory):
    """The agents of one unit, before and after a restore that gives it another device number."""
    tmp_path = tmp_path_factory.mktemp("renumbered")
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        cluster.run_cli("backup", "--output", tmp_path / "backup")
        cluster.provision_unit(directory := manufacture_unit(cluster, tmp_path / "a"))
        earlier, later = RenewingAgent(directory), RenewingAgent(directory)
        for _ in range(2):
            earlier.train_once()
        cluster.restore_to_empty_disks(tmp_path / "backup")
        cluster.enroll([("shifts the numbers", "Oslo", 128)])
        cluster.provision_unit(directory)

        with pytest.raises(EnrollmentChanged):
            earlier.train_once()
        later.run_until("saved")
        later.check_mass(earlier)
    return earlier, later


def test_version_increases_if_a_restore_renumbers_a_unit(renumbered_agents):
    earlier, later = renumbered_agents
    versions = earlier.active_versions + later.active_versions
    assert versions == sorted(versions)  # It keeps its weights until it joins the new epoch.
    assert later.active_versions[-1] > max(earlier.active_versions) > 0


def test_update_log_stays_if_a_restore_renumbers_a_unit(renumbered_agents):
    earlier, later = renumbered_agents
    assert min(later.acknowledged_payloads) > max(earlier.acknowledged_payloads)


def test_contradicting_factory_keys_are_refused_and_never_shown(tmp_path):
    path = tmp_path / "inventory.csv"
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        path.write_text(f"device_id,site,tier,factory_key\na,Oslo,128,{KEY_A}\n")
        for _ in range(2):
            assert "provisioned: 1." in cluster.read_output("provision", "--inventory", path)
        for rows, expected in [
            (f"a,Oslo,128,{KEY_B}", "'a' has another factory key"),
            (f"b,Oslo,128,{KEY_A}", "belongs to device 'a'"),
            (f"b,Oslo,128,{KEY_B}\nc,Oslo,128,{KEY_B}", "is also that of 'b'"),
            (f"b,Oslo,128,{KEY_B}\nb,Oslo,128,{KEY_A}", "differs from that in an earlier line"),
            ("b,Oslo,128,1.23E+31", "is a spreadsheet's rounded number"),
            ("b,Oslo,128,short", "line 2: the factory_key of 'b' must have 16 to 256"),
        ]:
            path.write_text(f"device_id,site,tier,factory_key\n{rows}\n")
            error = cluster.read_error("provision", "--inventory", path)
            assert expected in error
            assert KEY_A not in error
            assert KEY_B not in error
        assert cluster.client.get_status().device_count == 1
        assert "must not go into" in cluster.read_error("provision", "--image-directory", tmp_path)


@pytest.mark.parametrize("is_revoked_by_restore", [False, True])
def test_skipped_row_of_a_valid_replacement_is_not_called_a_revoked_device(
    tmp_path, is_revoked_by_restore
):
    path = tmp_path / "units.csv"
    path.write_text(f"device_id,site,tier,factory_key\na,Oslo,128,{KEY_A}\nb,Oslo,128,{KEY_B}")
    rows = [("a", "Oslo", 128), ("b", "Oslo", 128)]
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        cluster.enroll(rows)
        if is_revoked_by_restore:
            cluster.read_output("backup", "--output", tmp_path / "backup")
            lose_all_disks(cluster)
            cluster.read_output("restore", tmp_path / "backup", "--revoke=a", "--revoke=b")
        else:
            cluster.read_output("provision", "--inventory", path)
            cluster.client.revoke_devices(["a", "b"])
        cluster.client.enroll_devices(rows[:1], replace_revoked=True)

        status, output, errors = cluster.run_command("provision", "--inventory", path)

        assert [cluster.client.get_device(name).state for name in "ab"] == ["never_seen", "revoked"]
    assert (status, "Devices provisioned: 0." in output) == (0, True)
    assert "Revoked devices skipped: 1." in errors
    assert "Rows of valid devices skipped: 1." in errors
    assert "The first is 'a'" in errors
