"""A node whose device table is blocked, lost or old neither stalls devices nor misleads them."""

import socket

import pytest

from sparsefed.protocol.messages import Reason
from tests.support.injection import inject_patch
from tests.support.patches.held_steps import hold_end_of_rebuild, pause_table_writer
from tests.support.polling import wait_until
from tests.support.scripted_fleet import run_fleet

pytestmark = pytest.mark.integration


def test_process_that_is_paused_with_the_lock_is_restarted(tmp_path, monkeypatch):
    trigger_path = tmp_path / "trigger"
    inject_patch(monkeypatch, tmp_path, pause_table_writer, str(trigger_path))
    with run_fleet(tmp_path, 1, 1) as fleet:
        trigger_path.touch()
        fleet.client.enroll_devices([("later", "site", 128)])
        fleet.devices[0].contribute()

        lines = fleet.cluster.nodes["node0"].log_path.read_text().splitlines()
        assert ["table.lock" in line for line in lines if '"process_hung"' in line] == [True]


def test_node_closes_its_device_port_during_a_long_rebuild(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, hold_end_of_rebuild, str(hold_path := tmp_path / "hold"))
    with run_fleet(tmp_path, 1, 1) as fleet:
        cluster, [config] = fleet.cluster, fleet.cluster.config.nodes

        def is_port_closed():
            with socket.socket() as connection:
                return connection.connect_ex((config.host, config.device_port)) != 0

        hold_path.touch()
        (cluster.nodes["node0"].data_directory / "table" / "header").write_bytes(b"")
        wait_until(is_port_closed)
        assert cluster.get_unready_reason("node0") == "loading the device table"

        hold_path.unlink()
        cluster.wait_until_ready()
        wait_until(lambda: not is_port_closed())
        fleet.devices[0].contribute()


def test_revoked_device_is_refused_after_the_disk_has_dropped_its_revocation(tmp_path):
    with run_fleet(tmp_path, 1, 1) as fleet:
        [device], node = fleet.devices, fleet.cluster.nodes["node0"]
        paths = [node.data_directory / "table" / name for name in ("rows", "slots")]
        device.check_in()
        earlier_contents = [path.read_bytes() for path in paths]
        fleet.client.revoke_devices([device.credential.device_id])
        assert device.check_in().reason == Reason.REVOKED
        for path, content in zip(paths, earlier_contents, strict=True):
            with path.open("r+b") as file:
                file.write(content)

        assert device.check_in().reason == Reason.REVOKED
        assert "device_table_damaged" in node.log_path.read_text()
