"""The model, the planner and the optimizer together, in the offline harness."""

import pytest

from tools.learning.sweep import run_trial

SMALL_FLEET = {"device_count": 100, "parameter_count": 30_000, "days": 2, "evaluation_count": 1}


def get_worst_error(result):
    return 1 - min(result["tier_gains"]) / 100


@pytest.mark.parametrize("source", ["builtin", "campus"])
def test_a_small_fleet_beats_the_reference_regression_and_its_devices_alone(source):
    result = run_trial(SMALL_FLEET | {"source": source, "seed": 1})
    assert get_worst_error(result) < 0.99 * min(1, 1 - result["alone"]["gain"] / 100)


def test_five_percent_faulty_devices_cost_less_than_five_percent():
    healthy, faulty = (run_trial(SMALL_FLEET | {"faulty_share": share}) for share in (0, 0.05))
    assert get_worst_error(faulty) < 1.05 * get_worst_error(healthy)
