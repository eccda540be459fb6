"""The only directory with a restriction is that of a node which starts after the restore."""

from contextlib import suppress

import pytest

from sparsefed.cluster.config.revocation_files import save_pages
from sparsefed.operations.backup import transfer
from sparsefed.operations.changes.requests import update_site
from sparsefed.operations.connection import ClusterUnavailableError
from tests.backup.test_restrictions import (
    LOWER_BYTES,
    OPEN,
    STRICT,
    STRICT_FIELDS,
    STRICT_OPTIONS,
    create_backup,
    delete_node_pages,
    list_served_settings,
    restore_backup,
    wait_for_node_directory,
)
from tests.credentials.test_revocations import list_valid_devices
from tests.support.backups import call_after_request, lose_all_disks
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def lose_pages(cluster):
    """Empty the cluster. Return a function that restarts its node with the pages from before."""
    wait_for_node_directory(cluster)
    pages = cluster.client.list_revocation_pages()
    delete_node_pages(cluster)
    lose_all_disks(cluster)

    def has_stored_pages():
        with suppress(ClusterUnavailableError):
            return set(pages) <= set(cluster.client.list_revocation_pages())

    def start_late_node(is_ready=True):
        cluster.cluster.stop()
        save_pages(cluster.config, pages)
        cluster.cluster.start()
        if is_ready:
            cluster.cluster.wait_until_ready()
        else:
            wait_until(has_stored_pages)

    return start_late_node


@pytest.mark.parametrize("phase", ["verification", "transfer", "service"])
def test_site_and_revocation_apply(cluster, path, monkeypatch, phase):
    update_site(cluster.client, "Oslo", **STRICT_FIELDS)
    cluster.read_output("revoke", "--device=b")
    start_late_node = lose_pages(cluster)

    def verify_after_start(*arguments):
        monkeypatch.undo()
        start_late_node()
        return transfer.verify_backup(*arguments)

    if phase == "verification":
        monkeypatch.setattr(transfer, "verify_backup", verify_after_start)
    elif phase == "transfer":
        call_after_request(monkeypatch, "/restore/begin", lambda: start_late_node(is_ready=False))

    cluster.read_output("restore", path)
    cluster.cluster.wait_until_ready()
    if phase == "service":
        assert list_served_settings(cluster) == [OPEN, OPEN]
        start_late_node()

    wait_until(lambda: list(list_valid_devices(cluster)) == ["a"])
    assert list_served_settings(cluster)[0] == STRICT


def test_fleet_settings_placement_and_erasure_apply(cluster, path, tmp_path):
    cluster.read_output("configure", *STRICT_OPTIONS[1:])
    options = "--device=a", "--site=Bern", "--tier=128", "--sharing=none", "--output-directory"
    cluster.read_output("enroll", *options, tmp_path / "a")
    cluster.read_output("revoke", "--device=b", "--erase")
    start_late_node = lose_pages(cluster)
    cluster.read_output("restore", path)

    start_late_node()

    wait_until(lambda: cluster.client.get_device_records([0])[0].site == "Bern")
    assert cluster.devices[0].check_in().site_shares_nothing
    (second,) = cluster.client.get_device_records([1])
    assert second.revoked
    assert second.device_id != "b"
    settings = cluster.client.get_status().settings
    assert (settings.daily_bytes, settings.widening) == (LOWER_BYTES, "off")


def test_commands_since_the_restore_stay_in_force(cluster, path):
    update_site(cluster.client, "Oslo", **STRICT_FIELDS)
    cluster.read_output("revoke", "--device=a")
    cluster.read_output("revoke", "--device=b")
    start_late_node = lose_pages(cluster)
    cluster.read_output("restore", path)
    update_site(cluster.client, "Oslo", **dict.fromkeys(STRICT_FIELDS))
    cluster.read_output("revoke", "--device=a")
    cluster.client.enroll_devices([("a", "Oslo", 128)], replace_revoked=True)

    start_late_node()

    wait_until(lambda: "b" not in list_valid_devices(cluster))
    assert list(list_valid_devices(cluster)) == ["a"]
    assert cluster.client.get_status().sites == {}


def test_revocation_from_before_the_backup_spares_the_successor(cluster, path, monkeypatch):
    restore_backup(cluster, path)  # From now on, a revocation also covers its ID in other backups.
    cluster.read_output("revoke", "--device=a")
    cluster.client.enroll_devices([("a", "Oslo", 128)], replace_revoked=True)
    create_backup(cluster, path)
    cluster.client.enroll_devices([("b", "Bern", 512)])  # This page is late in any case.
    start_late_node = lose_pages(cluster)
    call_after_request(monkeypatch, "/restore/begin", lambda: start_late_node(is_ready=False))

    cluster.read_output("restore", path)
    cluster.cluster.wait_until_ready()

    (node,) = cluster.cluster.nodes.values()
    wait_until(lambda: "late_restrictions_applied" in node.log_path.read_text())
    assert sorted(list_valid_devices(cluster)) == ["a", "b"]
