import pytest

from tests.support.simulations import simulate_scenario

pytestmark = pytest.mark.integration


def test_simulated_devices_report_the_day_that_has_ended(tmp_path):
    report = simulate_scenario(
        tmp_path,
        fleet={"device_count": 9, "site_count": 1, "availability": 1.0, "late_join_share": 0.0},
        model={"parameter_count": 15_000},
        training={"control_share": 0.6, "daily_bytes": 1_000_000},
        rounds={"round_seconds": 3_600},
        telemetry={"history_days": 3.6, "test_share": 0.02},
        evaluation={"interval_hours": 24},
    )
    impact = report["impact"]
    assert all(group["device_days"] > 0.3 for group in impact["groups"].values())
    assert impact["groups"]["fleet"]["error_ratio"]["lower"] is None  # One site has no interval.
    exact = impact["exact_differences"]
    assert exact["reactive"]["error_ratio"] == 0
    assert exact["reactive"]["wide_share"] >= 0 >= exact["reactive"]["congested_minutes"]
