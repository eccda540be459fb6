"""A confirmed restriction outlasts every restore, and follows the device."""

import dataclasses
import shutil

import pytest

from sparsefed.budget.settings import get_default_daily_bytes
from sparsefed.budget.sites import SiteSettings
from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.config.revocation_files import load_pages
from sparsefed.coordinator.fleet.keys import SITES_KEY
from sparsefed.coordinator.fleet.records import Sites
from sparsefed.coordinator.state.records import encode_value
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.backup.archive import read_archive, write_archive
from sparsefed.operations.backup.messages import EntryBatch
from sparsefed.operations.changes.requests import replace_model, update_site
from sparsefed.protocol.widening import WIDENINGS
from tests.support.backups import lose_all_disks
from tests.support.devices.replacing_agent import LARGER
from tests.support.operated_cluster import MANIFEST
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

FLEET_BYTES, LOWER_BYTES = 10_000_000, 5_000_000
STRICT_OPTIONS = "--sharing=none", f"--daily-bytes={LOWER_BYTES}", "--widening=off"
STRICT_FIELDS = {"sharing": "none", "daily_bytes": LOWER_BYTES, "widening": "off"}
STRICT, OPEN = (True, LOWER_BYTES, False), (False, FLEET_BYTES, True)


def list_served_settings(cluster):
    """Return for each device whether it shares nothing, its budget, and whether it may widen."""
    replies = [device.check_in() for device in cluster.devices]
    off_code = WIDENINGS.index("off")
    return [(r.site_shares_nothing, r.daily_bytes, r.widening != off_code) for r in replies]


def create_backup(cluster, path):
    cluster.read_output("backup", "--output", path)
    return path


def wait_for_node_directory(cluster):
    pages = set(cluster.client.list_revocation_pages())
    wait_until(lambda: pages <= set(load_pages(cluster.config)))


def restore_backup(cluster, path, *options):
    wait_for_node_directory(cluster)
    lose_all_disks(cluster)
    return cluster.read_output("restore", path, *options)


def copy_directory(cluster, path):
    return shutil.copytree(cluster.config.directory, path, ignore=shutil.ignore_patterns("data"))


def delete_node_pages(cluster):
    cluster.cluster.stop()
    shutil.rmtree(cluster.config.directory / "revocations")


def test_moved_directory_has_the_restrictions(cluster, path, tmp_path):
    own, moved = copy_directory(cluster, tmp_path / "own"), tmp_path / "moved"
    assert main(["configure", "--site=Oslo", *STRICT_OPTIONS, f"--config={own}"]) == 0
    assert main(["init", str(moved), f"--from={own}", "--node=solo=localhost"]) == 0
    wait_for_node_directory(cluster)
    delete_node_pages(cluster)
    shutil.copytree(moved / "revocations", cluster.config.directory / "revocations")
    lose_all_disks(cluster)

    cluster.read_output("restore", path)

    assert list_served_settings(cluster) == [STRICT, OPEN]


def test_earlier_directory_that_is_copied_over_a_node_lifts_nothing(cluster, path, tmp_path):
    cluster.read_output("configure", "--site=Oslo", "--daily-bytes=9000000", "--sharing=updates")
    own = copy_directory(cluster, tmp_path / "own")
    update_site(cluster.client, "Oslo", **STRICT_FIELDS)
    wait_for_node_directory(cluster)
    cluster.cluster.stop()
    shutil.copytree(own, cluster.config.directory, dirs_exist_ok=True)
    lose_all_disks(cluster)

    assert main(["restore", str(path), f"--config={own}"]) == 0

    assert list_served_settings(cluster) == [STRICT, OPEN]


def test_restrictions_of_the_fleet_outlast_a_restore(cluster, tmp_path):
    update_site(cluster.client, "Oslo", widening="forecast", daily_bytes=8_000_000)
    path, own = create_backup(cluster, tmp_path / "backup"), copy_directory(cluster, tmp_path / "o")
    update_site(cluster.client, "Oslo", widening=None, daily_bytes=None)
    assert main(["configure", *STRICT_OPTIONS[1:], f"--config={own}"]) == 0
    delete_node_pages(cluster)
    lose_all_disks(cluster)

    assert main(["restore", str(path), f"--config={own}"]) == 0

    assert list_served_settings(cluster) == [(False, LOWER_BYTES, False)] * 2
    assert "The fleet has widening = off, not auto." in restore_backup(cluster, path)
    for options in [("--widening=auto", f"--daily-bytes={FLEET_BYTES}"), ()]:
        restore_backup(cluster, path, *options)
        assert list_served_settings(cluster) == [(False, 8_000_000, True), OPEN]


def test_lifted_restriction_does_not_return_in_any_order_of_restores(cluster, path, tmp_path):
    update_site(cluster.client, "Oslo", **STRICT_FIELDS)
    strict_path = create_backup(cluster, tmp_path / "strict")
    wait_for_node_directory(cluster)
    stale = copy_directory(cluster, tmp_path / "stale")
    update_site(cluster.client, "Oslo", **dict.fromkeys(STRICT_FIELDS))
    lifted_path = create_backup(cluster, tmp_path / "lifted")

    restore_backup(cluster, strict_path)
    assert list_served_settings(cluster) == [STRICT, OPEN]
    restore_backup(cluster, path)
    assert list_served_settings(cluster) == [OPEN, OPEN]
    delete_node_pages(cluster)
    lose_all_disks(cluster)
    assert main(["restore", str(lifted_path), f"--config={stale}"]) == 0
    assert list_served_settings(cluster) == [OPEN, OPEN]
    assert b"Oslo" not in b"".join(load_pages(load_config(stale)))

    restore_backup(cluster, strict_path)
    update_site(cluster.client, "Oslo", **STRICT_FIELDS)  # It changes no value.
    restore_backup(cluster, lifted_path)
    assert list_served_settings(cluster) == [STRICT, OPEN]


@pytest.mark.parametrize("is_rename", [False, True])
def test_restrictions_follow_a_device_to_its_later_site(cluster, tmp_path, is_rename):
    cluster.client.enroll_devices([("a", "Kyiv", 128)])
    path = create_backup(cluster, tmp_path / "backup")
    update_site(cluster.client, "Clinic", **STRICT_FIELDS)
    cluster.client.enroll_devices([("a", "Clinic", 128)], rename_sites=is_rename)
    cluster.client.enroll_devices([("b", "Lima", 512)], sharing="none")
    expected_tag = cluster.devices[0].check_in().move_tag

    output = restore_backup(cluster, path)

    assert "a later site or sharing than the backup's: 2." in output
    assert list_served_settings(cluster) == [STRICT, (True, *OPEN[1:])]
    assert cluster.client.get_device("a").site == "Clinic"
    # With another tag, the unit would delete its telemetry.
    assert cluster.devices[0].check_in().move_tag == expected_tag != b""


def test_device_that_a_restore_has_lost_keeps_its_sharing_and_its_location(cluster, path):
    cluster.client.enroll_devices([("c", "Oslo", 128), ("d", "Oslo", 128)], sharing="none")
    cluster.client.enroll_devices([("d", "Oslo", 128)], sharing="updates")
    (moved,) = cluster.client.enroll_devices([("c", "Lima", 128)])
    restore_backup(cluster, path)

    first, second = cluster.client.enroll_devices([("c", "Lima", 128), ("d", "Oslo", 128)])

    assert (first.sharing, second.sharing) == ("none", "updates")
    assert first.location_digest == moved.location_digest


def test_erasure_deletes_the_placements_but_not_those_of_a_successor(cluster, tmp_path):
    cluster.client.enroll_devices([("ap-jekyll", "Oslo", 128)])
    cluster.client.enroll_devices([("ap-jekyll", "Cavendish", 128)], sharing="none")
    earlier_path = create_backup(cluster, tmp_path / "earlier")
    cluster.read_output("revoke", "--device=ap-jekyll", "--erase")

    restore_backup(cluster, earlier_path)

    text = repr([*read_archive(create_backup(cluster, tmp_path / "erased"))])
    text += repr(load_pages(cluster.config))
    assert "jekyll" not in text
    assert "Cavendish" not in text
    cluster.client.enroll_devices([("ap-jekyll", "Oslo", 128)], replace_revoked=True)
    path = create_backup(cluster, tmp_path / "successor")
    cluster.client.enroll_devices([("ap-jekyll", "Lima", 128)])
    restore_backup(cluster, path)
    assert cluster.client.get_device("ap-jekyll").site == "Lima"


def test_budget_of_a_model_replacement_supersedes_a_lowered_one(cluster, tmp_path):
    cluster.read_output("configure", f"--daily-bytes={LOWER_BYTES}")
    manifest_path = tmp_path / "manifest.json"
    manifest_path.write_text(dataclasses.replace(MANIFEST, seed=7).to_json())
    cluster.read_output("replace-model", "--manifest", manifest_path, "--daily-bytes=20000000")
    cluster.cluster.wait_until_ready()
    path = create_backup(cluster, tmp_path / "backup")

    restore_backup(cluster, path)
    cluster.cluster.wait_until_ready()

    assert cluster.client.get_status().plan.daily_bytes == 20_000_000


@pytest.mark.parametrize("name", STRICT_FIELDS)
def test_rename_is_refused_until_the_new_site_has_each_restriction(cluster, name):
    update_site(cluster.client, "Oslo", **STRICT_FIELDS)
    update_site(cluster.client, "Christiania", **STRICT_FIELDS | {name: None})
    option = f"--{name.replace('_', '-')} {STRICT_FIELDS[name]}"

    with pytest.raises(InputError, match=f"'sparsefed configure {option} --site'"):
        cluster.client.enroll_devices([("a", "Christiania", 128)], rename_sites=True)

    update_site(cluster.client, "Christiania", **STRICT_FIELDS)
    assert cluster.client.enroll_devices([("a", "Christiania", 128)], rename_sites=True)


def test_setting_that_a_restore_has_dropped_does_not_return(cluster, path, tmp_path):
    lose_all_disks(cluster)
    cluster.read_output("configure", "--site=Oslo", "--pause")
    cluster.read_output("restore", path)

    restore_backup(cluster, later_path := create_backup(cluster, tmp_path / "later"))

    assert cluster.client.get_status().sites == {}
    assert "Oslo" not in repr([p for p in read_archive(later_path) if isinstance(p, EntryBatch)])


def test_dropped_setting_in_a_backup_of_release_0_4_0_does_not_return(cluster, path):
    sites = encode_value(Sites({"Oslo": SiteSettings(paused=True)}))
    write_archive(path, [*read_archive(path), EntryBatch({SITES_KEY: sites})])

    restore_backup(cluster, path)

    assert cluster.client.get_status().sites == {}


def test_file_of_release_0_4_0_applies_until_a_later_change(cluster, path):
    cluster.cluster.stop()
    file_path = cluster.config.directory / "site-budgets.json"
    content = '{"daily_bytes":{"Oslo":5000000},"format_version":1,"unshared_sites":["Lima"]}'
    file_path.write_text(content)
    lose_all_disks(cluster)
    cluster.read_output("restore", path)
    expected = {"Oslo": SiteSettings(daily_bytes=LOWER_BYTES), "Lima": SiteSettings(sharing="none")}
    assert cluster.client.get_status().sites == expected
    assert not file_path.exists()

    cluster.read_output("configure", "--site=Lima", "--sharing=updates")
    cluster.cluster.stop()
    file_path.write_text(content)
    lose_all_disks(cluster)
    cluster.read_output("restore", path)

    assert cluster.client.get_status().sites == {"Oslo": expected["Oslo"]}


def test_erasure_deletes_the_placement_of_a_device_that_a_restore_has_lost(cluster, path, tmp_path):
    cluster.client.enroll_devices([("ap-jekyll", "Cavendish", 128)], sharing="none")
    newer_path = create_backup(cluster, tmp_path / "newer")
    restore_backup(cluster, path)

    cluster.read_output("revoke", "--device=ap-jekyll", "--erase")

    assert b"jekyll" not in b"".join(load_pages(cluster.config))
    assert "stay so: 1." in restore_backup(cluster, newer_path)
    text = repr([*read_archive(create_backup(cluster, tmp_path / "erased"))])
    assert "jekyll" not in text
    assert "Cavendish" not in text


def test_automatic_budget_of_a_later_model_is_recorded_in_bytes(cluster, tmp_path):
    smaller, larger = (
        Manifest((dataclasses.replace(LARGER.tensors[0], shape=(size, size)),))
        for size in (400, 500)
    )
    replace_model(cluster.client, larger, None, {"daily_bytes": None}, True)
    path = create_backup(cluster, tmp_path / "backup")
    replace_model(cluster.client, smaller, None, {"daily_bytes": None}, True)

    restore_backup(cluster, path)
    cluster.cluster.wait_until_ready()

    expected_bytes = get_default_daily_bytes(smaller.parameter_count)
    assert cluster.client.get_status().plan.daily_bytes == expected_bytes
