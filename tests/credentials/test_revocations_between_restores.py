"""A revocation in a restored cluster, which lacks the replacements of a newer backup."""

import pytest

from sparsefed.cluster.config.revocation_files import load_pages
from tests.credentials.test_revocations import (
    KEY,
    SPARE_KEY,
    list_valid_devices,
    provision_unit,
    replace_unit,
    restore_backup,
)
from tests.support.operated_cluster import run_operated_cluster
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

AMBIGUOUS_REPEAT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a repeat equals a new command: docs/known-issues.md"
)


@pytest.fixture
def cluster(tmp_path):
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        provision_unit(cluster, "a", KEY)
        cluster.read_output("backup", "--output", tmp_path / "older")
        replace_unit(cluster, "a", SPARE_KEY)
        cluster.read_output("backup", "--output", tmp_path / "newer")
        restore_backup(cluster, tmp_path / "older")
        yield cluster


@pytest.mark.parametrize("options", [[], ["--revoke=a"]])
def test_revoked_device_stays_revoked_in_a_newer_backup(cluster, tmp_path, options):
    cluster.read_output("revoke", "--device=a")

    restore_backup(cluster, tmp_path / "newer", *options)

    assert list_valid_devices(cluster) == {}


def test_successor_of_the_revoked_device_stays_valid(cluster, tmp_path):
    cluster.read_output("revoke", "--device=a")
    replace_unit(cluster, "a", SPARE_KEY)
    cluster.read_output("backup", "--output", path := tmp_path / "newest")
    restore_backup(cluster, tmp_path / "older")

    restore_backup(cluster, path)

    assert list_valid_devices(cluster) == {"a": SPARE_KEY}


@pytest.mark.parametrize("is_repeat", [False, True])
def test_replacement_revokes_the_unit_of_a_newer_backup_unless_it_is_a_repeat(
    cluster, tmp_path, is_repeat
):
    replace_unit(cluster, "a", SPARE_KEY if is_repeat else "c" * 32)

    restore_backup(cluster, tmp_path / "newer")

    assert list_valid_devices(cluster) == ({"a": SPARE_KEY} if is_repeat else {})


@AMBIGUOUS_REPEAT
def test_repeated_revocation_keeps_the_successor_in_a_newer_backup(cluster, tmp_path):
    provision_unit(cluster, "b", "c" * 32)
    cluster.read_output("backup", "--output", tmp_path / "before")
    cluster.read_output("revoke", "--device=b")
    replace_unit(cluster, "b", "d" * 32)
    cluster.read_output("backup", "--output", tmp_path / "after")
    restore_backup(cluster, tmp_path / "before")
    cluster.read_output("revoke", "--device=b")

    restore_backup(cluster, tmp_path / "after")

    assert "b" in list_valid_devices(cluster)


def test_replacement_without_a_key_revokes_the_unit_of_a_newer_backup(cluster, tmp_path):
    cluster.client.enroll_devices([("a", "Oslo", 128)], replace_revoked=True)
    pages = set(cluster.client.list_revocation_pages())
    wait_until(lambda: pages <= set(load_pages(cluster.config)))

    restore_backup(cluster, tmp_path / "newer")

    assert list_valid_devices(cluster) == {}


@pytest.mark.parametrize("is_erased", [False, True])
def test_replacement_without_a_record_revokes_the_unit_of_a_newer_backup(
    cluster, tmp_path, is_erased
):
    """The older backup lacks `b`."""
    provision_unit(cluster, "b", "c" * 32)
    device = "--device=a" if is_erased else "--device=b"
    cluster.read_output("revoke", device, *["--erase"][:is_erased])
    options = device, "--site=Oslo", "--tier=128", "--replace-revoked", "--output-directory"
    cluster.read_output("enroll", *options, tmp_path / "first")
    cluster.read_output("backup", "--output", path := tmp_path / "newest")
    restore_backup(cluster, tmp_path / "older")
    cluster.read_output("enroll", *options, tmp_path / "second")
    cluster.read_output("backup", "--output", tmp_path / "last")

    restore_backup(cluster, path)

    assert device[-1] not in list_valid_devices(cluster)
    restore_backup(cluster, tmp_path / "last")
    assert device[-1] in list_valid_devices(cluster)
