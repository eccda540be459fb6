"""Sharing, the minimum update count and erasure, through the commands on a real cluster."""

import json
import ssl

import numpy as np
import pytest

from sparsefed.coordinator.devices.erasure import compute_pseudonym
from sparsefed.errors import InputError
from sparsefed.operations.backup.archive import read_archive
from sparsefed.protocol.credentials import load_bootstrap, load_credential
from sparsefed.protocol.messages import Reason, Verdict
from sparsefed.protocol.serving import Comparison
from sparsefed.protocol.surges import SurgeCounts
from sparsefed.version import VERSION_CODE
from tests.support.backups import lose_all_disks, train_rounds
from tests.support.operated_cluster import send_request
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

NAME, SITE = "ap-of-dr-jekyll", "Cavendish-Square"
REPORTS = {"error_percent": 85, "faults": 1, "surge_counts": SurgeCounts(20_000, 900, 9, 5, 3)}


def read_dashboard(cluster, query=""):
    token = cluster.config.operator_token_path.read_text().strip()
    context = ssl.create_default_context(cafile=cluster.config.get_authority_path("operator"))
    address, headers = (
        cluster.config.nodes[0].operator_address,
        {"Authorization": f"Bearer {token}"},
    )
    status, _, body = send_request(address, context, "GET", f"/{query}", None, headers)
    assert status == 200
    return body.decode()


def list_alerts(cluster):
    findings = cluster.read_status()["findings"]
    return [item["cause"] for item in findings if item["severity"] != "notice"]


def list_files_with(directory, text):
    def has_text(path):
        try:
            return path.suffix != ".log" and text.encode() in path.read_bytes()
        except OSError:
            return False

    return sorted(path.name for path in filter(has_text, directory.rglob("*")))


def test_enrollment_keeps_its_sharing_until_it_is_named(cluster, tmp_path):
    def enroll(name, *options):
        options = ["--device", "a", "--site", "Oslo", "--tier", 128, *options]
        cluster.read_output("enroll", *options, "--output-directory", tmp_path / name)
        return load_credential(tmp_path / name).sharing

    assert enroll("first") == "updates"
    assert "sharing" not in (tmp_path / "first" / "credential.json").read_text()
    assert enroll("second", "--sharing", "none") == enroll("third") == "none"
    assert enroll("fourth", "--sharing", "updates") == "updates"
    cluster.read_output("provision", "--image-directory", tmp_path / "image", "--sharing", "none")
    assert load_bootstrap(tmp_path / "image").sharing == "none"
    (tmp_path / "image" / "bootstrap.json").rename(tmp_path / "first" / "bootstrap.json")
    assert load_credential(tmp_path / "first").sharing == "none"


def test_repeated_commands_keep_the_sharing_of_existing_files(cluster, tmp_path):
    inventory_path, image = tmp_path / "inventory.csv", tmp_path / "image"
    inventory_path.write_text("device_id,site,tier\na,Oslo,128\n")
    commands = [
        ["enroll", "--inventory", inventory_path, "--output-directory", tmp_path / "units"],
        ["enroll", "--device=b", "--site=Oslo", "--tier=128", "--output-directory", tmp_path / "b"],
        ["provision", "--image-directory", image],
    ]

    def run_commands(*options):
        for command in commands:
            cluster.read_output(*command, *options)
        credentials = map(load_credential, [tmp_path / "units" / "a", tmp_path / "b"])
        return [item.sharing for item in (*credentials, load_bootstrap(image))]

    run_commands()
    cluster.read_output("backup", "--output", tmp_path / "file")
    assert run_commands("--sharing", "none") == ["none"] * 3
    lose_all_disks(cluster)
    cluster.read_output("restore", tmp_path / "file")
    assert run_commands() == ["none"] * 3
    assert run_commands("--sharing", "updates") == ["updates"] * 3


def test_later_sharing_none_reaches_a_unit_without_new_files(cluster, devices, tmp_path):
    path = tmp_path / "inventory.csv"
    path.write_text(f"device_id,site,tier,factory_key\na,Oslo,128,{'k' * 16}\n")
    for sharing in ("none", "updates"):
        cluster.read_output("provision", "--inventory", path, "--sharing", sharing)
        assert devices[0].check_in(shares_nothing=True).site_shares_nothing == (sharing == "none")


def test_erasure_does_not_end_the_sharing_none_of_a_site(cluster, devices):
    cluster.read_output("configure", "--site", "Oslo", "--sharing", "none")
    assert devices[0].check_in().site_shares_nothing
    cluster.read_output("revoke", "--device", "a", "--erase")
    # The segment size is that of a site with a low budget, so the first reply has no reason.
    replies = [devices[0].check_in(segment_bytes=256), devices[0].check_in()]
    assert [(reply.reason, reply.site_shares_nothing) for reply in replies] == [
        (Reason.NONE, True),
        (Reason.REVOKED, True),
    ]


def test_site_without_sharing_stores_no_report_and_refuses_updates(cluster, devices):
    assignment = devices[0].check_in(**REPORTS).assignment
    assert "sharing = none" in cluster.read_output(
        "configure", "--site", "Oslo", "--sharing", "none"
    )
    assert devices[0].upload(assignment).verdict_reason is Reason.NOT_SHARING
    cluster.start_next_round()
    for device in devices[:2]:
        reply = device.check_in(**REPORTS)
        assert (reply.reason, reply.site_shares_nothing) == (Reason.NOT_SHARING, True)
    for record in cluster.client.get_device_records([0, 1, 2]):
        assert (record.error_report, record.surge_report, record.faults) == (None, None, 0)
    [credential] = cluster.client.enroll_devices([("d", "Oslo", 128)])
    assert (credential.sharing, credential.site_sharing) == ("updates", "none")
    with pytest.raises(InputError, match="Before the rename"):
        cluster.client.enroll_devices([("d", "Christiania", 128)], rename_sites=True)
    cluster.read_output("revoke", "--device", "d")
    with pytest.raises(InputError, match="Before the rename"):
        cluster.client.enroll_devices([("d", "Christiania", 128)], True, rename_sites=True)


def test_restore_keeps_a_later_sharing_none(cluster, devices, tmp_path):
    cluster.read_output("backup", "--output", tmp_path / "file")
    cluster.read_output("configure", "--site", "Oslo", "--sharing", "none")
    lose_all_disks(cluster)
    assert "'Oslo' has sharing = none" in cluster.read_output("restore", tmp_path / "file")
    assert devices[0].check_in().site_shares_nothing


def test_plan_and_health_expect_nothing_from_devices_without_sharing(cluster):
    cluster.read_output("configure", "--quorum", "auto")
    devices = cluster.enroll([(f"ap{index}", f"site{index % 5}", 128) for index in range(20)])
    cluster.start_next_round()
    for round_index in range(8):
        if round_index == 3:  # The remaining fifth is no remnant of an absent fleet.
            for index in range(1, 5):
                cluster.read_output("configure", "--site", f"site{index}", "--sharing", "none")
        for device in devices:
            if assignment := device.check_in().assignment:
                device.upload(assignment)
        cluster.start_next_round()
    status = cluster.read_status()
    assert (status["version"], status["participant_count"], list_alerts(cluster)) == (8, 4, [])
    assert "16 of 20 devices" in cluster.read_output("status")
    assert "16 of 20 devices" in read_dashboard(cluster)


def test_version_below_the_minimum_reveals_nothing(cluster, devices, tmp_path):
    cluster.devices = devices
    output = cluster.read_output("configure", "--minimum-update-count", 3)
    assert "minimum_update_count = 3" in output
    assert "quorum = 3" in output
    train_rounds(cluster, 2)
    first, second = cluster.client.list_versions()
    # Fewer than three devices hold the outer shells.
    assert [size > 0 for size in second.moves.sizes] == [True, False, False]
    assert devices[0].contribute().verdict is Verdict.ACKNOWLEDGED
    cluster.start_next_round()
    assert cluster.client.get_status().version == 2

    cluster.read_output("rollback", 1, "--allow-below-quorum")
    cluster.read_output("configure", "--minimum-update-count", "auto")

    withheld, rollback = cluster.client.list_versions(3)
    assert (withheld.update_counts[0], withheld.checksums) == (1, second.checksums)
    assert rollback.checksums == first.checksums
    for command in (
        ["export", "--version", 3, "--output", tmp_path / "file"],
        ["rollback", 3],
        ["tag", 3, "--name", "stable"],
        ["configure", "--site", "Oslo", "--pin-version", 3],
        ["rollout", "start", 3],
    ):
        assert "below minimum_update_count" in cluster.read_error(*command)
    assert np.array_equal(*map(cluster.client.download_lattice, (1, 4)))


def test_minimum_above_the_fleet_is_reported(cluster, devices):
    cluster.read_output("configure", "--minimum-update-count", 4)
    for device in devices:
        device.contribute()
    assert list_alerts(cluster) == ["A version needs 4 updates, but fewer devices send any."]


@pytest.fixture
def erased(cluster, tmp_path):
    """A device with an earlier revoked record, reports, a staged update and an earlier backup."""
    [other] = cluster.enroll([("other", "Lima", 128)])
    cluster.enroll([(NAME, SITE, 128)])
    cluster.read_output("revoke", "--device", NAME)
    [credential] = cluster.client.enroll_devices([(NAME, SITE, 128)], replace_revoked=True)
    cluster.devices = [other, device := type(other)(credential)]
    cluster.start_next_round()
    assert device.contribute(**REPORTS).verdict is Verdict.ACKNOWLEDGED
    cluster.read_output("backup", "--output", tmp_path / "earlier")
    assert NAME in read_dashboard(cluster, "?search=jekyll")
    for _ in range(2):
        assert "erased: 1" in cluster.read_output("revoke", "--device", NAME, "--erase")
    return device


def assert_is_erased(cluster, device, tmp_path):
    assert device.check_in(**REPORTS).reason in (Reason.REVOKED, Reason.IDENTITY_MISMATCH)
    assert cluster.client.enroll_devices([(NAME, SITE, 128)]) == []
    [record] = cluster.client.get_device_records([device.credential.device_number])
    assert (record.device_id, record.revoked) == (compute_pseudonym(NAME), True)
    assert record.receipt.verdict is Verdict.ACKNOWLEDGED
    assert {record.contact, record.error_report, record.surge_report, record.screening} == {None}
    cluster.read_output("backup", "--output", tmp_path / "later")
    replies = [
        json.dumps(cluster.read_status()),
        cluster.read_output("status", "--sites"),
        read_dashboard(cluster),
        read_dashboard(cluster, "?search=ap"),
        repr(list(cluster.client.list_devices())),
        repr(cluster.client.get_device_records(range(3))),
        repr(cluster.client.list_revocation_pages()),
        repr(list(read_archive(tmp_path / "later"))),
    ]
    assert not [text for text in replies if NAME in text or SITE in text]
    assert "is not enrolled" in cluster.read_error("status", "--device", NAME)
    wait_until(lambda: not list_files_with(cluster.config.directory / "revocations", NAME))


def test_erased_device_is_in_no_reply_and_no_later_backup(cluster, erased, tmp_path):
    assert_is_erased(cluster, erased, tmp_path)
    cluster.devices[0].contribute()
    cluster.start_next_round()
    assert cluster.client.list_versions()[0].update_counts[0] == 2
    assert "is not enrolled" in cluster.read_error("revoke", "--device", "unknown", "--erase")
    assert cluster.client.enroll_devices([(NAME, "Oslo", 128)], replace_revoked=True)


def test_restore_of_an_earlier_backup_erases_again(cluster, erased, tmp_path):
    lose_all_disks(cluster)
    cluster.read_output("restore", tmp_path / "earlier")
    assert_is_erased(cluster, erased, tmp_path)


def test_restore_accepts_the_revocation_of_an_id_that_its_backup_has_erased(
    cluster, erased, tmp_path
):
    cluster.read_output("backup", "--output", tmp_path / "erased")
    lose_all_disks(cluster)
    cluster.read_output("restore", tmp_path / "erased", "--revoke", NAME)
    assert_is_erased(cluster, erased, tmp_path)


def test_revoked_id_can_be_erased_after_a_restore_has_lost_its_record(cluster, devices, tmp_path):
    cluster.read_output("backup", "--output", tmp_path / "earlier")
    cluster.enroll([(NAME, SITE, 128)])
    cluster.read_output("revoke", "--device", NAME)
    lose_all_disks(cluster)
    cluster.read_output("restore", tmp_path / "earlier")
    for _ in range(2):
        cluster.read_output("revoke", "--device", NAME, "--erase")
    cluster.read_output("backup", "--output", tmp_path / "later")
    assert NAME not in repr(list(read_archive(tmp_path / "later")))
    assert cluster.client.enroll_devices([(NAME, SITE, 128)]) == []
    wait_until(lambda: not list_files_with(cluster.config.directory / "revocations", NAME))


def test_erased_site_leaves_the_history_of_rollouts(cluster, tmp_path):
    rows = [(f"ap{i}", f"site{i // 2}" if i > 1 else SITE, 128) for i in range(60)]
    devices = cluster.enroll(rows)
    cluster.start_next_round()
    for _ in range(2):
        for device in devices[:2]:
            device.contribute()
        cluster.start_next_round()
    cluster.read_output("rollout", "start", 1, "--steps", "5,100", "--step-hours", 1)
    for index, device in enumerate(devices):
        percent = {0: 130, 1: 125}.get(index // 2, 95)
        fields = {"serving_version": 2, "comparison": Comparison(2, 1, 12, percent)}
        device.check_in(agent_version=VERSION_CODE, can_train=False, **fields)
    cluster.start_next_round()
    assert f"at 2 sites, such as {SITE}" in cluster.read_output("status")
    cluster.read_output("backup", "--output", tmp_path / "earlier")

    cluster.read_output("revoke", "--device", "ap0", "--erase")
    cluster.read_output("revoke", "--device", "ap1", "--erase")

    for is_restored in (False, True):
        if is_restored:
            lose_all_disks(cluster)
            cluster.read_output("restore", tmp_path / "earlier")
        output = cluster.read_output("rollout", "status")
        assert "at 2 sites, such as site1" in output
        cluster.read_output("backup", "--output", tmp_path / "later")
        backup = repr(list(read_archive(tmp_path / "later")))
        assert SITE not in output + json.dumps(cluster.read_status()) + backup


def test_erased_names_leave_the_log_and_the_table(cluster, erased, tmp_path):
    def has_only_metadata_files():
        for _ in range(20):
            cluster.devices[0].check_in()
        names = [
            name for text in (NAME, SITE) for name in list_files_with(tmp_path / "cluster", text)
        ]
        return not [name for name in names if ".sqlite" not in name]

    wait_until(has_only_metadata_files)


def test_erased_unit_with_a_factory_key_is_not_provisioned_again(cluster, tmp_path):
    path = tmp_path / "inventory.csv"
    path.write_text(f"device_id,site,tier,factory_key\n{NAME},{SITE},128,{'k' * 16}\n")
    cluster.read_output("provision", "--inventory", path)
    cluster.read_output("revoke", "--inventory", path, "--erase")
    status, output, errors = cluster.run_command("provision", "--inventory", path)
    assert (status, errors) == (0, "Erased devices skipped: 1.\n")
    assert "provisioned: 0" in output
    assert cluster.client.get_status().device_count == 1
