from pathlib import Path

import pytest

from sparsefed.simulation.scenario.setup import prepare_run
from tests.support.simulations import simulate_scenario

pytestmark = pytest.mark.integration

SCENARIO_PATHS = sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))


def simulate_preset(directory, preset, **changes):
    return simulate_scenario(directory / preset, training={"preset": preset}, **changes)


def test_local_preset_trains_without_traffic(tmp_path):
    report = simulate_preset(tmp_path, "local")
    assert report["budget"]["maximum_wire_bytes"] == report["rounds"]["committed"] == 0
    assert report["quality"][-1]["log_rmse"] < report["baselines"]["persistence"]["log_rmse"]


def test_narrowest_preset_holds_one_shell(tmp_path):
    report = simulate_preset(tmp_path, "narrowest", days=0.25)
    assert report["rounds"]["committed"] > 0
    assert report["version_lag"][-1]["tiers"]["512"]["mean_shell_count"] < 1.5


def test_stc_preset_fits_the_budget(tmp_path):
    report = simulate_preset(tmp_path, "stc", days=0.25)
    assert report["rounds"]["committed"] > 0
    assert report["budget"]["maximum_wire_bytes"] <= report["budget"]["daily_bytes"]


def test_uncompressed_preset_has_no_budget(tmp_path):
    report = simulate_preset(tmp_path, "uncompressed", days=0.1)
    assert report["budget"]["maximum_wire_bytes"] > 2 * report["budget"]["daily_bytes"]


def test_exact_downlink_starves_devices_and_the_default_does_not(tmp_path):
    changes = {"days": 0.75, "fleet": {"device_count": 60}, "rounds": {"cohort_size": 30}}
    default, naive = (simulate_preset(tmp_path, name, **changes) for name in ("default", "naive"))
    assert naive["rounds"]["maximum_delta_bytes"] > 3 * default["rounds"]["maximum_delta_bytes"]
    assert naive["updates"]["applied"] < default["updates"]["applied"]
    lags = [report["version_lag"][-1]["tiers"]["512"] for report in (naive, default)]
    assert lags[0]["mean_shell_count"] < lags[1]["mean_shell_count"]


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_shipped_scenario_has_a_plan_that_can_reach_its_quorum(path):
    plan = prepare_run(path).create_fleet_plan()
    assert 1 <= plan.quorum < plan.cohort_size
