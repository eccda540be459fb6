"""`status`, the dashboard and the alerts' metric give the same true cause and advice."""

from datetime import UTC, datetime

import pytest
from prometheus_client.parser import text_string_to_metric_families

from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.messages import Action
from tests.support.dashboard import (
    follow_link,
    list_row_names,
    open_dashboard,
    run_rounds,
    wait_for_text,
)
from tests.support.devices.replacing_agent import SAME_SIZE
from tests.support.operated_cluster import SETTINGS, OperatedCluster
from tests.support.polling import wait_until
from tests.support.release_fixtures import extract_fixture, move_to_free_ports

pytestmark = pytest.mark.integration

HEALTHY, ATTENTION, UNHEALTHY = (
    f"Training {state}" for state in ("is healthy", "needs attention", "is not healthy")
)
RESERVE_BYTES = 231_072
"""What a wire meter holds back from a budget of 10 MB."""


@pytest.fixture
def page(cluster):
    with open_dashboard(cluster, 1280) as dashboard_page:
        yield dashboard_page


def list_alerts(cluster, label="advice"):
    authorization = f"Bearer {cluster.config.load_operator_token()}"
    text = cluster.send_request("GET", "/metrics", authorization)[2].decode()
    return [
        (sample.labels["alert"], sample.labels[label])
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.labels.get("alert")
    ]


def assert_health(cluster, page, headline, cause, advice, alert=None):
    follow_link(page, "header", "Overview")
    assert page.locator("#health h2").inner_text() == headline
    assert page.title() == f"sparsefed: {headline.lower()}"
    first_finding = page.locator("#health li").first.inner_text()
    assert cause in first_finding
    assert advice in first_finding
    assert "--round-seconds" not in page.locator("#health").inner_text().replace(advice, "")
    lines = cluster.read_output("status").splitlines()
    assert lines[0] == headline
    assert lines[1].endswith(first_finding)
    alerts = list_alerts(cluster)
    assert any(name == alert and advice in text for name, text in alerts) if alert else not alerts


def read_device_page(page, device_id):
    page.goto(f"{page.url.partition('?')[0]}?device={device_id}")
    return page.locator("#device").inner_text()


def check_in_for_rounds(cluster, devices, round_count=3, **fields):
    for _ in range(round_count):
        for device in devices:
            device.check_in(**fields)
        cluster.start_next_round()


def configure_sites(cluster, *options):
    for site in ("Oslo", "Lima"):
        cluster.read_output("configure", "--site", site, *options)


def test_revoked_devices_do_not_count_toward_the_quorum(cluster, devices, page):
    cluster.read_output("configure", "--quorum", 3)
    run_rounds(cluster, devices, 1)
    cluster.read_output("revoke", "--device", "a")
    cause = "The quorum is 3, but the fleet has 2 devices"
    assert_health(cluster, page, UNHEALTHY, cause, "--quorum auto", "SparsefedNoNewVersion")
    cluster.client.revoke_devices(["b", "c"])
    cause = "Every device is revoked"
    assert_health(cluster, page, UNHEALTHY, cause, "--replace-revoked", "SparsefedNeedsAttention")


def test_stall_names_its_cause(cluster, devices, page):
    alert = "SparsefedNoNewVersion"
    run_rounds(cluster, devices, 1)
    hour = datetime.fromtimestamp(cluster.client.get_status().time, UTC).hour
    configure_sites(cluster, "--time-zone=UTC", f"--training-hours={hour + 3:02}:00-24:00")
    check_in_for_rounds(cluster, devices, 2)
    assert_health(cluster, page, HEALTHY, "3 devices outside the training hours", "by itself")
    check_in_for_rounds(cluster, devices, 1)
    assert_health(cluster, page, HEALTHY, "The next version is late", "their turn")

    configure_sites(cluster, "--pause", "--training-hours=auto")
    check_in_for_rounds(cluster, devices)
    assert_health(cluster, page, ATTENTION, "3 devices at paused sites", "--resume", alert)

    configure_sites(cluster, "--resume")
    check_in_for_rounds(cluster, devices, can_train=False)
    advice = "agent's log. With a CSV file, run 'sparsefed check-telemetry'"
    assert_health(cluster, page, UNHEALTHY, "without usable telemetry", advice, alert)

    check_in_for_rounds(cluster, devices)
    for device in devices:
        device.check_in()
    assert_health(cluster, page, UNHEALTHY, "3 devices sent no update", "agent's log", alert)

    check_in_for_rounds(cluster, devices, 1, spent_bytes=SETTINGS.daily_bytes)
    assert_health(cluster, page, ATTENTION, "daily budget spent", "next UTC day", alert)


def test_spent_budget_is_not_exceeded(cluster, devices, page):
    reply = devices[0].check_in(spent_bytes=SETTINGS.daily_bytes, carried_bytes=600_000)
    assert reply.assignment is None
    for device in devices[1:]:
        device.check_in()
    assert "over budget" not in read_device_page(page, "a").lower()
    assert_health(cluster, page, HEALTHY, "1 device with the daily budget spent", "next UTC day")
    assert "94%" in page.locator("#summary strong").all_inner_texts()
    assert page.locator("#conditions a").all_inner_texts() == ["Active 3", "Budget spent 1"]


def test_meter_reservation_above_a_lowered_budget_is_shown_as_spent(cluster, devices, page):
    # After a power loss, a meter counts its reservation of about 200 kB as used.
    devices[0].check_in(spent_bytes=RESERVE_BYTES + 230_000, carried_bytes=RESERVE_BYTES)
    configure_sites(cluster, "--daily-bytes", 200_000)
    status = cluster.read_status("--device", "a")
    assert (status["activity"], status["is_over_budget"]) == ("budget_spent", False)
    assert status["metered_bytes"] == 230_000
    wait_for_text(page, "#conditions", "Budget spent 1")
    assert "Over budget" not in page.locator("#conditions").inner_text()
    assert page.locator("#summary strong.bad").all_inner_texts() == ["115%"]
    follow_link(page, "#summary", "115%")
    assert list_row_names(page, "#devices") == ["a"]
    follow_link(page, "#devices", "Budget spent 1")
    assert page.locator('[data-label="Budget used"]').all_inner_texts() == ["115%"]


def test_lowered_budget_and_reordered_check_ins_leave_the_true_use(cluster, devices, page):
    def check_in(device, used_bytes):
        return device.check_in(spent_bytes=RESERVE_BYTES + used_bytes, carried_bytes=RESERVE_BYTES)

    lowered, _, reordered = devices
    for used_bytes in (3_000, 20_000):
        check_in(lowered, used_bytes)
        check_in(reordered, used_bytes)
    reordered.transfer_number -= 2
    check_in(reordered, 3_000)
    configure_sites(cluster, "--daily-bytes", 200_000)
    assert check_in(lowered, 23_000).daily_bytes == 200_000

    for device_id, used_bytes in (("a", 23_000), ("c", 20_000)):
        text = read_device_page(page, device_id)
        assert f"{used_bytes:,} metered, budget 200,000" in text
        assert "state directory" not in text
        assert "over budget" not in text
    assert lowered.check_in(spent_bytes=32_000, carried_bytes=6_250).assignment
    check_in_for_rounds(cluster, [], 60)
    assert "it is off" in read_device_page(page, "c")


def test_check_in_with_an_outdated_reserve_counts_as_a_contact(cluster, devices):
    configure_sites(cluster, "--daily-bytes", 200_000)
    reply = devices[0].check_in(spent_bytes=RESERVE_BYTES, carried_bytes=RESERVE_BYTES)
    assert reply.action == Action.CHECK_IN
    assert cluster.read_status("--device", "a")["state"] == "active"


def test_lost_meter_is_named_also_after_the_budget_was_lowered(cluster, devices, page):
    devices[0].contribute(spent_bytes=RESERVE_BYTES + 3_000, carried_bytes=RESERVE_BYTES)
    configure_sites(cluster, "--daily-bytes", 200_000)
    devices[0].check_in(spent_bytes=SETTINGS.daily_bytes, carried_bytes=SETTINGS.daily_bytes)
    devices[1].check_in(spent_bytes=RESERVE_BYTES, carried_bytes=RESERVE_BYTES)
    assert "state directory is lost" in read_device_page(page, "a")
    assert "state directory" not in read_device_page(page, "b")


def test_outage_follows_the_check_ins_of_quarantined_devices(cluster, devices, page):
    run_rounds(cluster, devices, 1)
    for device_id in ("a", "c"):
        cluster.read_output("quarantine", "--device", device_id)
    check_in_for_rounds(cluster, devices[:1], 4)
    page.reload()
    assert page.locator("#sites td:first-child").all_inner_texts() == ["Lima outage", "Oslo"]
    assert "quarantined it. It missed its check-in" in read_device_page(page, "c")


def test_longer_rounds_do_not_make_a_silent_device_active(cluster, devices):
    devices[0].check_in()
    check_in_for_rounds(cluster, [], 4)
    cluster.read_output("configure", "--round-seconds", 6 * SETTINGS.round_seconds)
    assert cluster.read_status("--device", "a")["state"] == "silent"


def test_fleet_that_cannot_train_a_new_model_is_not_active(cluster, devices, page, tmp_path):
    run_rounds(cluster, devices, 1)
    (tmp_path / "manifest.json").write_text(SAME_SIZE.to_json())
    cluster.read_output("replace-model", "--manifest", tmp_path / "manifest.json")
    cluster.cluster.wait_until_ready()
    for device in devices:
        assert device.check_in(fingerprint=1).model_offer
    cause, advice = "cannot train the new model: 3 devices", "replace-model --undo"
    assert_health(cluster, page, UNHEALTHY, cause, advice, "SparsefedNeedsAttention")
    total = cluster.read_status()["fleet"]["total"]
    # The commands of 0.2.0, which stay in use during an upgrade, refuse any other key.
    released_states = ("active", "silent", "never_seen", "revoked", "quarantined", "busy")
    assert (total["states"], total["behind_count"]) == (dict.fromkeys(released_states, 0), 3)
    assert cluster.read_status("--device", "a")["state"] == "behind"


def test_rollback_ends_the_advice_to_roll_back(cluster, page):
    devices = cluster.enroll([(f"ap-{n}", "Oslo", 128 << n % 3) for n in range(14)])
    cluster.start_next_round()
    run_rounds(cluster, devices, 3, error_percent=105)
    assert "The model is new" in cluster.read_output("status")
    run_rounds(cluster, devices, 2, error_percent=105, regression_percent=95)
    assert list_alerts(cluster) == []
    run_rounds(cluster, devices, 3, error_percent=120)
    cause, alert = "exceeds that of persistence", "SparsefedModelWorseThanPersistence"
    assert_health(cluster, page, ATTENTION, cause, "sparsefed rollback", alert)
    # The widest tier has 4 devices, which are too few for advice.
    assert list_alerts(cluster, "tier") == [(alert, "128"), (alert, "256")]
    cluster.read_output("rollback", 0)
    assert "sparsefed rollback" not in cluster.read_output("status")
    assert list_alerts(cluster) == []


def test_rotation_needs_a_new_backup(cluster, devices, page, tmp_path):
    run_rounds(cluster, devices, 1)
    cluster.read_output("backup", "--output", tmp_path / "backup")
    cluster.read_output("rotate", "cluster-secret")
    cause, advice = "last backup: cluster secret", "sparsefed backup"
    assert_health(cluster, page, ATTENTION, cause, advice, "SparsefedBackupNeeded")


def test_minority_of_the_fleet_is_not_advised_to_lower_the_quorum(cluster):
    cluster.read_output("configure", "--quorum", "auto")
    devices = cluster.enroll([(f"ap-{n}", f"site-{n}", 128) for n in range(12)])
    cluster.start_next_round()
    run_rounds(cluster, devices, 2)
    check_in_for_rounds(cluster, devices[:2], 4)
    output = cluster.read_output("status")
    assert "protect the model: fewer than 6 of its devices" in output
    assert "--quorum" not in output
    assert any("revoke the missing" in advice for _, advice in list_alerts(cluster))


def test_device_of_the_first_release_needs_an_upgrade(tmp_path):
    extract_fixture("0.1.0/one_node", tmp_path)
    move_to_free_ports(tmp_path)
    cluster = LocalCluster(load_config(tmp_path / "cluster"))
    with cluster, cluster.create_operator_client() as client:
        wait_until(lambda: client.get_device("unsent").state == "silent")
        with open_dashboard(OperatedCluster(cluster, client), 1280) as page:
            text = read_device_page(page, "unsent")
    assert "status 426. Upgrade the agent" in text
    assert "it is off" not in text
