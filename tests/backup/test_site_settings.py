"""No device gets a higher site budget from a restore than the operator has set since the backup."""

import shutil

import pytest

from sparsefed.budget.sites import SiteSettings
from sparsefed.cli.main import main
from sparsefed.cluster.config.revocation_files import load_pages
from sparsefed.operations.changes.requests import update_site
from tests.support.backups import lose_all_disks
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

FLEET_BYTES = 10_000_000


def list_served_budgets(cluster):
    return [device.check_in().daily_bytes for device in cluster.devices]


def create_backup(cluster, path, oslo_bytes):
    update_site(cluster.client, "Oslo", daily_bytes=oslo_bytes, paused=True)
    cluster.read_output("backup", "--output", path)
    return path


@pytest.mark.parametrize(
    ("saved_bytes", "later_bytes", "expected_bytes"),
    [
        (8_000_000, 5_000_000, 5_000_000),
        (None, 5_000_000, 5_000_000),
        (20_000_000, None, FLEET_BYTES),
        (5_000_000, 8_000_000, 5_000_000),
    ],
)
def test_budget_that_a_node_has_recorded_stays_lowered(
    cluster, tmp_path, saved_bytes, later_bytes, expected_bytes
):
    own = shutil.copytree(
        cluster.config.directory, tmp_path / "own", ignore=shutil.ignore_patterns("data")
    )
    path = create_backup(cluster, tmp_path / "backup", saved_bytes)
    update_site(cluster.client, "Oslo", daily_bytes=later_bytes)
    update_site(cluster.client, "Kyiv", daily_bytes=FLEET_BYTES)
    wait_until(lambda: b"Kyiv" in b"".join(load_pages(cluster.config)))
    lose_all_disks(cluster)

    assert main(["restore", str(path), f"--config={own}"]) == 0

    assert list_served_budgets(cluster) == [expected_bytes, FLEET_BYTES]
    assert cluster.client.get_status().sites["Oslo"].paused


def test_budget_that_only_the_operator_has_recorded_stays_lowered(cluster, tmp_path, capsys):
    own = shutil.copytree(
        cluster.config.directory, tmp_path / "own", ignore=shutil.ignore_patterns("data")
    )
    path = create_backup(cluster, tmp_path / "backup", 8_000_000)
    assert main(["configure", "--site=Oslo", "--daily-bytes=5000000", f"--config={own}"]) == 0
    cluster.cluster.stop()
    shutil.rmtree(cluster.config.directory / "revocations", ignore_errors=True)
    lose_all_disks(cluster)

    assert main(["restore", str(path), f"--config={own}"]) == 0

    assert "'Oslo' has daily_bytes = 5000000, not 8000000" in capsys.readouterr().out
    assert list_served_budgets(cluster) == [5_000_000, FLEET_BYTES]


def test_cluster_that_awaits_its_restore_replaces_no_recorded_budget(cluster, tmp_path):
    path = create_backup(cluster, tmp_path / "backup", 8_000_000)
    cluster.read_output("configure", "--site=Oslo", "--daily-bytes=5000000")
    lose_all_disks(cluster)
    cluster.read_output("configure", "--site=Kyiv", "--daily-bytes=6000000")

    cluster.read_output("restore", path)

    assert list_served_budgets(cluster) == [5_000_000, FLEET_BYTES]


def test_restore_takes_site_settings_or_changes_nothing(cluster, tmp_path):
    path = create_backup(cluster, tmp_path / "backup", 8_000_000)
    lose_all_disks(cluster)
    for name, value, expected_error in [
        ("daily-bytes", "100", "must be between"),
        ("daily-bytes", "many", "--site-setting 'Lima' 'daily-bytes' 'many'"),
        ("quorum", "1", "unknown field"),
        ("training-hours", "22:00-06:00", "needs the site's time_zone"),
    ]:
        options = "--site-setting", "Lima", name, value
        assert expected_error in cluster.read_error("restore", path, *options)
    assert cluster.client.get_status().device_count == 0

    cluster.read_output(
        *("restore", path, "--daily-bytes=9000000"),
        *("--site-setting", "Oslo", "daily-bytes", "auto"),
        *("--site-setting", "Oslo", "paused", "false"),
        *("--site-setting", "Lima", "daily-bytes", "5000000"),
        *("--site-setting", "Lima", "training-hours", "22:00-06:00"),
        *("--site-setting", "Lima", "time-zone", "America/Lima"),
    )

    assert list_served_budgets(cluster) == [9_000_000, 5_000_000]
    expected = SiteSettings(
        daily_bytes=5_000_000, training_hours="22:00-06:00", time_zone="America/Lima"
    )
    assert cluster.client.get_status().sites == {"Lima": expected}
