"""`status` and the dashboard name the true cause of a device's state, with figures that agree."""

from datetime import UTC, datetime

import pytest

from sparsefed.protocol.faults import DeviceFault
from sparsefed.protocol.messages import Reason
from tests.support.dashboard import follow_link, open_dashboard, run_rounds, search_text
from tests.support.operated_cluster import SETTINGS

pytestmark = pytest.mark.integration

RESERVE_BYTES = 231_072


def list_conditions(cluster):
    return [finding["condition"] for finding in cluster.read_status()["findings"]]


def skip_rounds(cluster, round_count, devices=()):
    for _ in range(round_count):
        for device in devices:
            device.check_in()
        cluster.start_next_round()


def test_overrun_that_the_next_day_reports_needs_attention(cluster, devices):
    overrun, lowered, lost = devices
    for device in devices:
        device.check_in(spent_bytes=RESERVE_BYTES + 500_000, carried_bytes=RESERVE_BYTES)
    lost.check_in(spent_bytes=SETTINGS.daily_bytes, carried_bytes=SETTINGS.daily_bytes)
    cluster.read_output("configure", "--site", "Oslo", "--daily-bytes", 200_000)
    lowered.check_in(spent_bytes=RESERVE_BYTES + 503_000, carried_bytes=RESERVE_BYTES)
    assert "budget_overrun" not in list_conditions(cluster)
    skip_rounds(cluster, 25)
    lowered.check_in(spent_bytes=6_250 + 506_000, carried_bytes=6_250)
    for device in (overrun, lost):
        spent_bytes = RESERVE_BYTES + SETTINGS.daily_bytes + 4_000
        device.check_in(spent_bytes=spent_bytes, carried_bytes=RESERVE_BYTES)

    assert [device.overrun_bytes for device in cluster.client.list_devices()] == [4_000, 0, 0]
    assert "WARNING: The wire meter has exceeded" in cluster.read_output("status")
    with open_dashboard(cluster, 1280) as page:
        follow_link(page, "#conditions", "Overrun 1")
        assert page.locator("#devices td:first-child").all_inner_texts() == ["a overrun"]


def test_meter_above_the_budget_is_an_overrun_on_the_same_day(cluster, devices):
    devices[0].check_in(spent_bytes=11_000_000 + RESERVE_BYTES, carried_bytes=RESERVE_BYTES)
    assert "budget_overrun" in list_conditions(cluster)
    assert cluster.read_status()["fleet"]["maximum_budget_share"] == pytest.approx(1.1)
    assert "by 1,000,000 bytes" in cluster.read_output("status", "--device", "a")


def test_raised_budget_is_not_shown_as_spent(cluster, devices):
    cluster.read_output("configure", "--site", "Oslo", "--daily-bytes", 200_000)
    assert devices[0].check_in(spent_bytes=199_000).reason is Reason.OVER_BUDGET
    assert cluster.read_status("--device", "a")["activity"] == "budget_spent"
    cluster.read_output("configure", "--site", "Oslo", "--daily-bytes", "auto")
    output = cluster.read_output("status")
    assert "1 device waiting under an earlier, lower budget" in output
    assert "packet loss" not in output


def test_stale_telemetry_is_named(cluster, devices):
    devices[0].check_in(can_train=False, faults=DeviceFault.STALE)
    for arguments in ((), ("--device", "a")):
        output = cluster.read_output("status", *arguments)
        assert "program that writes the telemetry file" in output
        assert "check-telemetry" not in output


def test_training_hours_do_not_hide_a_device_that_the_quorum_needs(cluster, devices):
    cluster.read_output("configure", "--quorum", 3)
    run_rounds(cluster, devices, 1)
    hour = datetime.fromtimestamp(cluster.client.get_status().time, UTC).hour
    hours = f"--training-hours={hour + 12:02}:00-24:00"
    cluster.read_output("configure", "--site", "Oslo", "--time-zone=UTC", hours)
    skip_rounds(cluster, 5, devices[:2])
    assert cluster.read_status()["health"] == "Training is not healthy"
    assert list_conditions(cluster)[0] == "stalled_unreachable"


def test_late_version_states_when_enough_devices_are_due(cluster, devices):
    cluster.read_output("configure", "--site", "Oslo", "--pause")
    for _ in range(3):
        replies = [device.check_in() for device in devices[:2]]
        cluster.start_next_round()
    cluster.read_output("configure", "--site", "Oslo", "--resume")
    due_time = datetime.fromtimestamp(max(reply.next_check_in for reply in replies), UTC)
    assert f"Enough devices are due by {due_time:%Y-%m-%d %H:%M}" in cluster.read_output("status")


def test_device_page_has_the_version_of_the_last_download(cluster, devices):
    run_rounds(cluster, devices, 1)
    cluster.read_output("pause")
    assert devices[0].check_in().parts
    assert "1, sent at its last contact (confirmed: 0" in cluster.read_output(
        "status", "--device", "a"
    )
    devices[0].check_in()
    device = cluster.client.get_device("a")
    assert (device.version, device.sent_version) == (1, None)


def test_quarantined_device_does_not_also_count_as_silent(cluster, devices):
    run_rounds(cluster, devices, 1)
    cluster.read_output("quarantine", "--device", "a")
    skip_rounds(cluster, 4, devices[2:])
    assert cluster.read_status()["fleet"]["total"]["states"]["silent"] == 1
    output = cluster.read_output("status")
    assert "1 device silent" in output
    assert "2 devices silent" not in output


def test_replaced_devices_and_revoked_sites_are_not_counted(cluster, devices, tmp_path):
    cluster.client.revoke_devices(["a", "c"])
    options = "--site", "Oslo", "--tier", 128, "--output-directory", tmp_path / "a"
    cluster.read_output("enroll", "--device", "a", "--replace-revoked", *options)
    assert cluster.read_status()["fleet"]["total"]["states"]["revoked"] == 1
    assert [item["device_id"] for item in cluster.read_status("--site", "Oslo")] == ["a", "b"]
    with open_dashboard(cluster, 1280) as page:
        assert "of 2 at 1 site" in page.locator("#summary").inner_text()
        search_text(page, "\N{COMBINING ACUTE ACCENT}")
        assert page.locator("#devices td:first-child").all_inner_texts() == ["b", "c", "a"]


def test_quality_history_counts_a_late_report(cluster):
    early, late = cluster.enroll([("a", "Oslo", 128), ("b", "Oslo", 128)])
    cluster.start_next_round()
    run_rounds(cluster, [early, late], 1)
    early.check_in(error_percent=80)
    cluster.client.get_fleet()
    early.check_in(error_percent=80)
    late.check_in(error_percent=90)
    cluster.client.get_fleet()
    history = cluster.client.list_quality(1)
    assert {item.version: item.tiers[128].report_count for item in history} == {0: 2, 1: 1}
    with open_dashboard(cluster, 1280) as page:
        points = page.locator("#quality polyline").get_attribute("points").split()
    first_y, last_y = (float(points[index].split(",")[1]) for index in (0, -1))
    assert first_y < last_y  # The ratios are 0.85 and 0.8, and y grows downward.
    assert cluster.client.list_quality(1) == history
