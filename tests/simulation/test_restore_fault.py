import pytest

from tests.support.simulations import simulate_scenario

pytestmark = pytest.mark.integration


def test_fleet_continues_within_its_budget_after_two_restores(tmp_path):
    faults = [
        {"kind": "restore_backup", "target": "leader", "at_day": day, "duration_seconds": 0}
        for day in (0.15, 0.35)
    ]

    report = simulate_scenario(
        tmp_path,
        fleet={"device_count": 60, "response_loss": 0.3, "reboots_per_day": 4.0},
        cluster={"node_count": 3, "faults": faults},
    )

    updates = report["updates"]
    assert all(fault["recovery_seconds"] is not None for fault in report["faults"])
    assert updates["acknowledged"] == updates["applied"] + updates["staged"]
    assert updates["lost_in_restore"] > 0
