import pytest

from tests.support.simulations import simulate_scenario, simulate_training

pytestmark = pytest.mark.integration


def test_retries_apply_and_charge_once(tmp_path):
    fleet = {
        "response_loss": 0.4,
        "request_loss": 0.05,
        "transfer_cut": 0.05,
        "reboots_per_day": 8,
        "clock_skew_seconds": 6 * 3600,
    }
    report = simulate_training(tmp_path, days=1.5, fleet=fleet)
    updates = report["updates"]
    assert updates["duplicate_requests"] > updates["acknowledged"] / 3 > 10
    assert updates["acknowledged"] == updates["applied"] + updates["staged"]
    assert report["devices"]["reboots"] > 100
    assert report["budget"]["maximum_wire_bytes"] <= report["budget"]["daily_bytes"]


def test_fleet_recovers_from_an_outage_a_reboot_and_a_wipe(tmp_path):
    events = [
        {"at_day": 0.1, "kind": "outage", "duration_days": 0.2},
        {"at_day": 0.5, "kind": "reboot"},
        {"at_day": 0.75, "kind": "wipe"},
    ]
    fleet = {"events": events, "reboots_per_day": 0, "late_join_share": 0}
    report = simulate_training(tmp_path, days=2.0, fleet=fleet)
    lag = {round(point["day"] * 24): point for point in report["version_lag"]}
    assert lag[7]["head_version"] == lag[4]["head_version"] < lag[17]["head_version"]
    assert report["rounds"]["aborted"] > 0
    assert report["devices"]["reboots"] == 60
    assert report["mass"]["lost_with_disk_device_count"] > 20
    assert lag[19]["median_lag"] == lag[19]["head_version"]
    assert lag[48]["median_lag"] < lag[48]["head_version"] - lag[19]["head_version"]


def test_faulty_devices_barely_change_the_error(tmp_path):
    honest, faulty = (
        simulate_scenario(
            tmp_path / str(share),
            fleet={"device_count": 120, "faulty_share": share},
            evaluation={"interval_hours": 24},  # Only the final error is compared.
        )
        for share in (0.0, 0.05)
    )
    assert faulty["devices"]["faulty_count"] == 6
    assert faulty["updates"]["refused"] > honest["updates"]["refused"]
    expected = honest["quality"][-1]["log_rmse"]
    assert faulty["quality"][-1]["log_rmse"] == pytest.approx(expected, rel=0.05)


def test_device_without_enough_telemetry_gets_no_assignment(tmp_path):
    report = simulate_scenario(tmp_path, days=0.05, telemetry={"history_days": 0})
    assert report["budget"]["maximum_wire_bytes"] > 0
    assert report["budget"]["maximum_charged_bytes"] == report["updates"]["acknowledged"] == 0


def test_slow_devices_are_not_starved(tmp_path):
    fleet = {"device_count": 100, "bandwidth_kbit_per_second": 2, "late_join_share": 0}
    report = simulate_training(tmp_path, fleet=fleet)
    participation = report["participation"]
    slowest = participation["by_bandwidth"][0]
    assert slowest["maximum_kbit_per_second"] < 1
    assert slowest["updates_per_day"] >= participation["median_updates_per_day"] / 2 > 0


@pytest.mark.parametrize("kind", ["sign_flip", "constant"])
def test_devices_that_work_against_the_fleet_are_quarantined(tmp_path, kind):
    fleet = {
        "device_count": 30,
        "late_join_share": 0,
        "faulty_share": 0.2,
        "faulty_kind": kind,
        "faulty_start_day": 0.2,
    }
    report = simulate_scenario(tmp_path, days=1.0, fleet=fleet, model={"parameter_count": 100_000})
    assert report["devices"]["quarantined_faulty_count"] == report["devices"]["faulty_count"] == 6
    assert report["devices"]["quarantined_healthy_count"] == 0
