"""A revoked device or factory key stays revoked, whatever is repeated or restored."""

import asyncio
import dataclasses
import shutil
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from sparsefed.cli.main import main
from sparsefed.cli.operations import restore
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.config.revocation_files import list_page_paths, load_pages
from sparsefed.cluster.rotation.revocation_sync import maintain_revocation_files
from sparsefed.coordinator.devices.revocations import decode_pages
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow
from sparsefed.protocol.credentials import compute_factory_key_digest
from sparsefed.protocol.messages import FactoryEnrollment
from tests.support.backups import call_after_request, lose_all_disks
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.devices.credential_agents import send_message
from tests.support.held_requests import abandon_request
from tests.support.operated_cluster import run_operated_cluster
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

KEY, SPARE_KEY = "a" * 32, "b" * 32


@pytest.fixture
def cluster(tmp_path):
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        yield cluster


def write_inventory(cluster, rows):
    path = cluster.config.directory.with_name("units.csv")
    lines = ["device_id,site,tier,factory_key", *(",".join(map(str, row)) for row in rows)]
    path.write_text("\n".join(lines))
    return path


def provision_unit(cluster, device_id, key):
    """Return the command's standard error."""
    path = write_inventory(cluster, [(device_id, "Oslo", 128, key)])
    status, _, errors = cluster.run_command("provision", "--inventory", path)
    assert status == 0, errors
    return errors


def replace_unit(cluster, device_id, key):
    (path := cluster.config.directory.with_name("unit.key")).write_text(key)
    options = "--device", device_id, "--factory-key-file", path
    status, _, errors = cluster.run_command("replace-device", *options)
    assert status == 0, errors
    return errors


def list_valid_devices(cluster):
    """Return the unrevoked devices, each with its factory key."""
    keys = {compute_factory_key_digest(key): key for key in (KEY, SPARE_KEY)}
    records = cluster.client.get_device_records(range(cluster.client.get_status().device_count))
    return {r.device_id: keys.get(r.factory_key_digest) for r in records if not r.revoked}


def restore_backup(cluster, path, *options):
    lose_all_disks(cluster)
    return cluster.read_output("restore", path, *options)


def test_only_a_new_id_or_replace_device_revives_a_key(cluster):
    provision_unit(cluster, "a", KEY)
    cluster.read_output("revoke", "--device=a")
    cluster.client.enroll_devices([("a", "Oslo", 128), ("b", "Oslo", 128)], replace_revoked=True)

    for device_id in "ab":
        assert "skipped: 1" in provision_unit(cluster, device_id, KEY)
    assert list_valid_devices(cluster) == {"a": None, "b": None}

    assert "c has the factory key of a revoked unit" in provision_unit(cluster, "c", KEY)
    assert provision_unit(cluster, "c", KEY) == ""
    cluster.read_output("revoke", "--device=c")
    assert "was revoked, and is now valid" in replace_unit(cluster, "a", KEY)
    assert provision_unit(cluster, "a", KEY) == ""
    assert list_valid_devices(cluster) == {"a": KEY, "b": None}


def test_restore_and_repeated_commands_keep_later_revocations(cluster, tmp_path):
    cluster.enroll([(name, "Oslo", 128) for name in ("kept", "revoked", "replaced", "named")])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    replace_unit(cluster, "replaced", SPARE_KEY)
    provision_unit(cluster, "later", KEY)
    cluster.read_output("revoke", "--device=later")
    cluster.client.revoke_devices(["revoked"])  # Only the node saves this one.
    wait_until(lambda: len(decode_pages(load_pages(cluster.config))) == 3)

    assert "and stay so: 2" in restore_backup(cluster, path, "--revoke=named")
    assert "skipped: 1" in provision_unit(cluster, "later", KEY)
    assert list_valid_devices(cluster) == {"kept": None}

    restore_backup(cluster, path)
    replace_unit(cluster, "replaced", SPARE_KEY)
    assert list_valid_devices(cluster) == {"kept": None, "replaced": SPARE_KEY}


def test_replacement_of_a_unit_from_after_the_backup_can_be_repeated(cluster, tmp_path):
    cluster.enroll([("kept", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    provision_unit(cluster, "later", KEY)
    replace_unit(cluster, "later", SPARE_KEY)
    restore_backup(cluster, path)

    for _ in range(2):
        assert "skipped: 1" in provision_unit(cluster, "later", KEY)
    assert list_valid_devices(cluster) == {"kept": None}
    replace_unit(cluster, "later", SPARE_KEY)

    assert list_valid_devices(cluster) == {"kept": None, "later": SPARE_KEY}
    assert cluster.client.get_status().device_count == 3
    assert "other has the factory key of a revoked unit" in provision_unit(cluster, "other", KEY)


def test_key_that_was_revoked_after_the_backup_is_revoked_for_every_id(cluster, tmp_path):
    cluster.enroll([("existing", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    provision_unit(cluster, "later", KEY)
    cluster.read_output("revoke", "--device=later")
    restore_backup(cluster, path)

    assert "skipped: 1" in provision_unit(cluster, "existing", KEY)
    assert list_valid_devices(cluster) == {"existing": None}

    assert "new has the factory key of a revoked unit" in provision_unit(cluster, "new", KEY)
    assert provision_unit(cluster, "new", KEY) == ""
    assert list_valid_devices(cluster) == {"existing": None, "new": KEY}


def test_revocation_does_not_hit_a_device_that_gets_its_number_after_a_restore(cluster, tmp_path):
    cluster.enroll([("a", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    cluster.enroll([("b", "Oslo", 128)])
    cluster.read_output("revoke", "--device=b")
    restore_backup(cluster, path)
    (successor,) = cluster.client.enroll_devices([("b", "Oslo", 128)], replace_revoked=True)
    assert successor.device_number == 1
    cluster.read_output("backup", "--output", path)

    restore_backup(cluster, path)

    assert list_valid_devices(cluster).keys() == {"a", "b"}


@pytest.mark.parametrize("is_restored", [False, True])
def test_skipped_key_of_an_erased_unit_does_not_reach_its_successor(cluster, tmp_path, is_restored):
    cluster.enroll([("a", "Oslo", 128)])
    cluster.read_output("revoke", "--device=a", "--erase")
    assert "Erased devices skipped: 1" in provision_unit(cluster, "a", KEY)
    assert b'"a"' not in b"".join(cluster.client.list_revocation_pages())
    cluster.client.enroll_devices([("a", "Oslo", 128)], replace_revoked=True)
    if is_restored:
        cluster.read_output("backup", "--output", path := tmp_path / "backup")
        restore_backup(cluster, path)

    assert "skipped: 1" in provision_unit(cluster, "a", KEY)

    assert list_valid_devices(cluster) == {"a": None}


def test_revocations_reach_a_restore_from_the_nodes_or_the_operator(cluster, tmp_path):
    cluster.enroll([("a", "Oslo", 128), ("b", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    own = shutil.copytree(
        cluster.config.directory, tmp_path / "own", ignore=shutil.ignore_patterns("data")
    )
    assert main(["revoke", "--device=a", f"--config={own}"]) == 0
    cluster.read_output("revoke", "--device=b")
    (own_path,) = list_page_paths(load_config(own))
    assert main(["init", str(tmp_path / "moved"), f"--from={own}", "--node=solo=localhost"]) == 0
    assert load_pages(load_config(tmp_path / "moved")) == [own_path.read_bytes()]
    cluster.cluster.stop()
    (cluster.config.directory / own_path.relative_to(own)).unlink()
    lose_all_disks(cluster)

    page = own_path.read_bytes()
    own_path.write_bytes(page.replace(b'"a"', b'"c"'))
    assert main(["restore", str(path), f"--config={own}"]) == 1
    own_path.write_bytes(page)
    assert main(["restore", str(path), f"--config={own}"]) == 0

    assert list_valid_devices(cluster) == {}


async def test_devices_that_an_earlier_release_has_revoked_are_recorded(tmp_path):
    harness = await CoordinatorHarness.create(tmp_path)
    await harness.change_record(harness.devices[1], revoked=True)
    config = SimpleNamespace(directory=tmp_path)
    task = asyncio.create_task(maintain_revocation_files(config, harness.context))
    try:
        await asyncio.to_thread(wait_until, lambda: load_pages(config))
    finally:
        task.cancel()
        await harness.context.metadata.close()
    assert [item.device_number for item in decode_pages(load_pages(config))] == [1]


def test_refused_row_of_a_later_batch_changes_nothing(cluster, tmp_path, monkeypatch):
    for module in ("client", "access.provisioning"):
        monkeypatch.setattr(f"sparsefed.operations.{module}.LARGE_BATCH_SIZE", 4)
    rows = [(f"ap{index}", "Oslo", 128, f"{index:032}") for index in range(5)]
    cluster.read_output("provision", "--inventory", write_inventory(cluster, rows))
    *moved_rows, (device_id, site, tier, key) = [(row[0], "Lima", *row[2:]) for row in rows]

    path = write_inventory(cluster, [*moved_rows, (device_id, site, tier, KEY)])
    assert "has another factory key" in cluster.read_error("provision", "--inventory", path)
    path = write_inventory(cluster, [*moved_rows, (device_id, site, 256, key)])
    options = "--inventory", path, "--output-directory", tmp_path / "devices"
    assert "is enrolled in tier 128" in cluster.read_error("enroll", *options)

    assert list(cluster.client.list_devices(site="Lima")) == []


def test_revocation_by_a_restore_reaches_the_nodes_directories(cluster, tmp_path):
    cluster.enroll([("a", "Oslo", 128), ("b", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    own = shutil.copytree(
        cluster.config.directory, tmp_path / "own", ignore=shutil.ignore_patterns("data")
    )
    lose_all_disks(cluster)
    assert main(["restore", str(path), "--revoke=a", f"--config={own}"]) == 0
    revocations = decode_pages(cluster.client.list_revocation_pages())
    assert [item.device_id for item in revocations if not item.has_unknown_key] == ["a"]
    wait_until(lambda: load_pages(cluster.config))

    restore_backup(cluster, path)

    assert list_valid_devices(cluster).keys() == {"b"}


@pytest.mark.parametrize("is_restored", [False, True])
def test_first_key_of_a_device_that_is_already_revoked_is_revoked(cluster, tmp_path, is_restored):
    cluster.enroll([("a", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    cluster.read_output("revoke", "--device=a")
    assert "skipped: 1" in provision_unit(cluster, "a", KEY)
    if is_restored:
        restore_backup(cluster, path)
    cluster.client.enroll_devices([("a", "Oslo", 128)], replace_revoked=True)

    provision_unit(cluster, "a", KEY)

    assert list_valid_devices(cluster) == {"a": None}
    assert "was revoked, and is now valid" in replace_unit(cluster, "a", KEY)
    assert list_valid_devices(cluster) == {"a": KEY}


def test_revoked_key_stays_revoked_under_another_device_number(cluster, tmp_path):
    cluster.enroll([("kept", "Oslo", 128)])
    cluster.read_output("backup", "--output", first_path := tmp_path / "first")
    provision_unit(cluster, "a", KEY)
    cluster.read_output("backup", "--output", second_path := tmp_path / "second")
    restore_backup(cluster, first_path)
    provision_unit(cluster, "b", SPARE_KEY)
    provision_unit(cluster, "a", KEY)
    cluster.read_output("revoke", "--device=a")

    restore_backup(cluster, second_path)

    assert list_valid_devices(cluster) == {"kept": None}


def test_replacement_with_the_number_of_a_revoked_unit_stays_valid(cluster, tmp_path):
    cluster.enroll([("kept", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    provision_unit(cluster, "a", KEY)
    cluster.read_output("revoke", "--device=a")
    restore_backup(cluster, path)
    cluster.client.enroll_devices([("a", "Oslo", 128)], replace_revoked=True)
    cluster.read_output("backup", "--output", path)

    restore_backup(cluster, path)

    assert list_valid_devices(cluster) == {"kept": None, "a": None}


def test_revoked_id_without_a_key_stays_revoked_under_another_device_number(cluster, tmp_path):
    cluster.enroll([("kept", "Oslo", 128)])
    cluster.read_output("backup", "--output", first_path := tmp_path / "first")
    cluster.enroll([("a", "Oslo", 128)])
    cluster.read_output("backup", "--output", second_path := tmp_path / "second")
    restore_backup(cluster, first_path)
    cluster.enroll([("b", "Oslo", 128), ("a", "Oslo", 128)])
    cluster.read_output("revoke", "--device=a")

    restore_backup(cluster, second_path)

    assert list_valid_devices(cluster) == {"kept": None}


def test_reused_key_stays_valid_after_the_restore_of_an_earlier_backup(cluster, tmp_path):
    (device,) = cluster.enroll([("a", "Oslo", 128)])
    cluster.read_output("backup", "--output", keyless_path := tmp_path / "keyless")
    provision_unit(cluster, "a", KEY)
    cluster.read_output("backup", "--output", earlier_path := tmp_path / "earlier")
    unit = dataclasses.replace(device.credential, secret=b"")
    assert send_message(unit, FactoryEnrollment(b"nonce", KEY)) == 200  # A new enrollment ID.
    cluster.read_output("revoke", "--device=a")
    provision_unit(cluster, "c", KEY)
    cluster.read_output("backup", "--output", later_path := tmp_path / "later")

    for path in (keyless_path, earlier_path):
        restore_backup(cluster, path)
        assert list_valid_devices(cluster) == {}
    cluster.read_output("backup", "--output", earlier_path)
    restore_backup(cluster, earlier_path)
    restore_backup(cluster, later_path)

    assert list_valid_devices(cluster) == {"c": KEY}


@pytest.mark.parametrize("is_restored", [False, True])
def test_replacement_during_a_backup_stays_valid(cluster, tmp_path, monkeypatch, is_restored):
    def replace_device():
        cluster.read_output("revoke", "--device=a")
        cluster.client.enroll_devices([("a", "Oslo", 128)], replace_revoked=True)

    cluster.enroll([("a", "Oslo", 128)])
    if is_restored:
        cluster.read_output("backup", "--output", tmp_path / "earlier")
        restore_backup(cluster, tmp_path / "earlier")
    call_after_request(monkeypatch, "/devices$", replace_device)
    cluster.read_output("backup", "--output", path := tmp_path / "backup")

    restore_backup(cluster, path)

    assert [item.revoked for item in cluster.client.get_device_records([0, 1])] == [True, False]


def test_backup_has_the_revocations_that_every_directory_has_lost(cluster, tmp_path):
    cluster.enroll([("kept", "Oslo", 128)])
    provision_unit(cluster, "a", KEY)
    cluster.read_output("revoke", "--device=a")
    revocations = decode_pages(load_pages(cluster.config))
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    cluster.cluster.stop()
    shutil.rmtree(cluster.config.directory / "revocations")

    restore_backup(cluster, path)

    assert decode_pages(load_pages(cluster.config)) == revocations != set()


def test_restore_revokes_a_later_unit_by_its_factory_key(cluster, tmp_path):
    cluster.enroll([("kept", "Oslo", 128), ("keyless", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    provision_unit(cluster, "stolen", KEY)
    lose_all_disks(cluster)
    assert "--revoke-inventory" in cluster.read_error("restore", path, "--revoke=stolen")
    rows = [("stolen", "Oslo", 128, KEY), ("keyless", "Oslo", 128, "")]
    options = "--revoke-inventory", write_inventory(cluster, rows)

    cluster.read_output("restore", path, "--verify-only", *options)
    cluster.read_output("restore", path, *options)

    assert "skipped: 1" in provision_unit(cluster, "stolen", KEY)
    assert list_valid_devices(cluster) == {"kept": None}


def test_restore_revokes_every_key_of_every_inventory(cluster, tmp_path):
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    lose_all_disks(cluster)
    units = [("first", f"{KEY}1"), ("second", f"{KEY}2"), ("second", f"{KEY}3")]
    rows = [(device_id, "Oslo", 128, key) for device_id, key in units]
    first_path = write_inventory(cluster, rows[:1]).rename(tmp_path / "first.csv")
    second_path = write_inventory(cluster, rows[1:])

    cluster.read_output(
        "restore", path, "--revoke-inventory", first_path, "--revoke-inventory", second_path
    )

    for device_id, key in units:
        assert "skipped: 1" in provision_unit(cluster, device_id, key)
    assert list_valid_devices(cluster) == {}


def test_revoke_reads_every_inventory(cluster, tmp_path):
    cluster.enroll([(device_id, "Oslo", 128) for device_id in ("kept", "first", "second")])
    options = []
    for device_id in ("first", "second"):
        (path := tmp_path / f"{device_id}.csv").write_text(f"device_id\n{device_id}\n")
        options += ["--inventory", path]

    cluster.read_output("revoke", *options)

    assert list_valid_devices(cluster) == {"kept": None}


def test_reuse_of_a_key_is_reported_after_a_lost_response(cluster, monkeypatch):
    send_enrollment = OperatorClient.send_enrollment

    def send_twice(client, request):
        send_enrollment(client, request)
        return send_enrollment(client, request)

    provision_unit(cluster, "a", KEY)
    cluster.read_output("revoke", "--device=a")
    monkeypatch.setattr(OperatorClient, "send_enrollment", send_twice)

    assert "c has the factory key of a revoked unit" in provision_unit(cluster, "c", KEY)
    assert provision_unit(cluster, "c", KEY) == ""
    cluster.read_output("revoke", "--device=c")
    assert "was revoked, and is now valid" in replace_unit(cluster, "a", KEY)


@pytest.mark.parametrize("repeats_enroll", [False, True])
def test_revoked_device_without_a_key_that_the_backup_lacks_stays_revoked(
    cluster, tmp_path, repeats_enroll
):
    options = "--device=a", "--site=Oslo", "--tier=128", "--output-directory", tmp_path / "a"
    cluster.enroll([("kept", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    cluster.read_output("enroll", *options)
    cluster.read_output("revoke", "--device=a")
    restore_backup(cluster, path)

    if repeats_enroll:
        assert "add --replace-revoked" in cluster.read_error("enroll", *options)
    assert "skipped: 1" in provision_unit(cluster, "a", KEY)
    assert list_valid_devices(cluster) == {"kept": None}

    cluster.read_output("enroll", *options, "--replace-revoked")
    assert "skipped: 1" in provision_unit(cluster, "a", KEY)
    assert provision_unit(cluster, "a", SPARE_KEY) == ""
    assert list_valid_devices(cluster) == {"kept": None, "a": SPARE_KEY}


def abandon_enrollment(client, device_id, site, key, replace_units=False):
    """Return a function that delivers the request of a command that has timed out."""
    rows = [InventoryRow(device_id, site, 128)]
    digests = {device_id: compute_factory_key_digest(key)}
    request = EnrollmentRequest(rows, replace_units, digests, replace_units)
    return abandon_request("POST /v1/devices/enroll", lambda: client.send_enrollment(request))


def test_row_that_is_already_registered_supersedes_a_delayed_request(cluster):
    provision_unit(cluster, "a", KEY)
    deliver_request = abandon_enrollment(cluster.client, "a", "Lima", KEY)
    provision_unit(cluster, "a", KEY)
    assert deliver_request() == 409

    deliver_request = abandon_enrollment(cluster.client, "a", "Oslo", SPARE_KEY, replace_units=True)
    replace_unit(cluster, "a", KEY)
    assert deliver_request() == 409

    assert cluster.client.get_device("a").site == "Oslo"
    assert list_valid_devices(cluster) == {"a": KEY}


def test_delayed_row_does_not_revive_the_key_of_a_replaced_unit(cluster):
    provision_unit(cluster, "a", KEY)
    deliver_request = abandon_enrollment(cluster.client, "renamed", "Oslo", KEY)
    replace_unit(cluster, "a", SPARE_KEY)

    assert deliver_request() == 412
    assert list_valid_devices(cluster) == {"a": SPARE_KEY}


def test_delayed_row_does_not_revive_the_key_of_a_skipped_row(cluster):
    cluster.enroll([("a", "Oslo", 128)])
    cluster.read_output("revoke", "--device=a")
    deliver_request = abandon_enrollment(cluster.client, "renamed", "Oslo", KEY)
    assert "skipped: 1" in provision_unit(cluster, "a", KEY)

    assert deliver_request() == 412
    assert list_valid_devices(cluster) == {}


def test_unknown_key_of_a_revoked_device_does_not_take_over_its_replacement(cluster, tmp_path):
    options = "--device=a", "--site=Oslo", "--tier=128", "--output-directory", tmp_path / "a"
    cluster.read_output("enroll", *options)
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    provision_unit(cluster, "a", KEY)
    lose_all_disks(cluster)
    cluster.read_output("restore", path, "--revoke=a")
    cluster.read_output("enroll", *options, "--replace-revoked")

    provision_unit(cluster, "a", KEY)

    assert list_valid_devices(cluster) == {"a": None}


@pytest.mark.parametrize("command", ["enroll", "provision"])
def test_second_inventory_is_refused_where_only_one_is_read(command, capsys):
    with pytest.raises(SystemExit):
        main([command, "--inventory=a.csv", "--inventory=b.csv"])
    assert "--inventory: may be given only once" in capsys.readouterr().err


def test_api_does_not_enroll_a_revoked_id_that_the_backup_lacks(cluster, tmp_path):
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    cluster.enroll([("a", "Oslo", 128)])
    cluster.read_output("revoke", "--device=a")
    restore_backup(cluster, path)

    cluster.client.send_enrollment(EnrollmentRequest([InventoryRow("a", "Oslo", 128)]))

    assert list_valid_devices(cluster) == {}


def register_key(cluster, device_id, key):
    """Send a row without the recorded revocations, as the commands of release 0.3.0 do."""
    rows, digest = [InventoryRow(device_id, "Oslo", 128)], compute_factory_key_digest(key)
    return cluster.client.send_enrollment(EnrollmentRequest(rows, False, {device_id: digest}))


def test_api_revives_a_key_that_the_backup_lacks_only_for_a_new_id(cluster, tmp_path):
    cluster.enroll([("existing", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    provision_unit(cluster, "later", KEY)
    cluster.read_output("revoke", "--device=later")
    restore_backup(cluster, path)

    for device_id in ("existing", "later"):
        assert register_key(cluster, device_id, KEY).secrets == {}
    assert register_key(cluster, "new", KEY).reused_key_ids == ["new"]
    assert list_valid_devices(cluster) == {"existing": None, "new": KEY}


def test_api_applies_a_revocation_that_only_the_backup_has(cluster, tmp_path):
    cluster.enroll([("kept", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    cluster.enroll([("a", "Oslo", 128)])
    cluster.read_output("revoke", "--device=a")
    restore_backup(cluster, path)
    cluster.read_output("backup", "--output", path)
    cluster.cluster.stop()
    shutil.rmtree(cluster.config.directory / "revocations")
    lose_all_disks(cluster)
    rows = [InventoryRow("a", "Oslo", 128)]
    cluster.client.send_enrollment(EnrollmentRequest(rows, is_dry_run=True))  # Fills the cache.

    cluster.read_output("restore", path)

    assert cluster.client.send_enrollment(EnrollmentRequest(rows)).secrets == {}


def test_only_replace_device_gives_a_key_to_an_id_whose_revoked_key_is_unknown(cluster, tmp_path):
    provision_unit(cluster, "a", KEY)
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    replace_unit(cluster, "a", SPARE_KEY)
    restore_backup(cluster, path, "--revoke=a")
    cluster.client.enroll_devices([("a", "Oslo", 128)], replace_revoked=True)
    cluster.read_output("backup", "--output", path)
    restore_backup(cluster, path)

    assert "skipped: 1. See replace-device" in provision_unit(cluster, "a", SPARE_KEY)
    assert list_valid_devices(cluster) == {"a": None}

    replace_unit(cluster, "a", SPARE_KEY)
    assert provision_unit(cluster, "a", SPARE_KEY) == ""
    assert list_valid_devices(cluster) == {"a": SPARE_KEY}


def test_device_that_a_restore_has_named_is_revoked_in_a_newer_backup(cluster, tmp_path):
    provision_unit(cluster, "a", KEY)
    cluster.read_output("backup", "--output", first_path := tmp_path / "first")
    replace_unit(cluster, "a", SPARE_KEY)
    cluster.read_output("backup", "--output", second_path := tmp_path / "second")
    restore_backup(cluster, first_path, "--revoke=a")

    restore_backup(cluster, second_path)

    assert list_valid_devices(cluster) == {}


def test_device_that_a_second_restore_has_named_is_revoked_in_a_newer_backup(cluster, tmp_path):
    provision_unit(cluster, "a", KEY)
    cluster.read_output("backup", "--output", first_path := tmp_path / "first")
    restore_backup(cluster, first_path, "--revoke=a")
    replace_unit(cluster, "a", SPARE_KEY)
    cluster.read_output("backup", "--output", second_path := tmp_path / "second")
    restore_backup(cluster, first_path, "--revoke=a")

    restore_backup(cluster, second_path)

    assert list_valid_devices(cluster) == {}


def test_repeated_restore_saves_the_revocations_of_the_interrupted_one(cluster, tmp_path):
    cluster.enroll([("a", "Oslo", 128), ("b", "Oslo", 128)])
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    own = shutil.copytree(
        cluster.config.directory, tmp_path / "own", ignore=shutil.ignore_patterns("data")
    )
    lose_all_disks(cluster)
    command = ["restore", str(path), "--revoke=a", f"--config={own}"]
    with patch.object(restore, "save_revocations", side_effect=TimeoutError("interrupted")):
        assert main(command) == 1

    assert main(command) == 0

    assert {item.device_id for item in decode_pages(load_pages(load_config(own)))} == {"a"}
