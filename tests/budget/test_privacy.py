"""The plan of a fleet with local differential privacy."""

import numpy as np
import pytest

from sparsefed.budget.planner import check_upload_budget, create_plan
from sparsefed.budget.privacy import VERSION_COUNT
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.privacy import YEAR_DAY_COUNT
from sparsefed.units import SECONDS_PER_DAY

MANIFEST = create_manifest(ForecasterConfig())


def create_private_plan(device_count, manifest=MANIFEST, **fields):
    return create_plan(manifest, Settings(privacy_epsilon=8, **fields), {128: device_count})


@pytest.mark.parametrize("parameter_count", [30_000, 162_500, 16_250_000])
def test_default_budget_pays_for_the_fleet_in_equal_cohorts(parameter_count):
    plan = create_private_plan(40_000, create_manifest(ForecasterConfig(parameter_count)))
    check_upload_budget(plan, is_new_cluster=True)
    assert plan.cohort_size == pytest.approx(40_000 / VERSION_COUNT)
    assert plan.maximum_shell_count == 1


def test_each_device_of_a_large_fleet_has_one_turn_before_any_has_two():
    plan = create_private_plan(10_000_000)
    slots = [Schedule(plan, 0.0).find_next_slot(128, rank, 0) for rank in range(0, 10**7, 9_973)]
    assert plan.contacts_per_turn > 1
    assert max(slots) <= 1.001 * plan.tiers[128].period_slots


@pytest.mark.parametrize("device_count", [40_000, 10_000_000])
def test_yearly_windows_open_evenly_and_hold_a_turn(device_count):
    plan = create_private_plan(device_count, is_privacy_yearly=True)
    ranks, days = range(1_000), range(YEAR_DAY_COUNT + 1)
    is_open = np.array(
        [[plan.privacy.is_in_window(rank, day * SECONDS_PER_DAY) for day in days] for rank in ranks]
    )
    monthly_shares = (is_open[:, 1:] > is_open[:, :-1])[:, :360].reshape(-1, 12, 30).any(2).mean(0)
    expected_share = 30 * plan.privacy.count_daily_updates(device_count) / device_count
    assert monthly_shares == pytest.approx(expected_share, rel=0.25)
    assert is_open.all(axis=1).mean() == pytest.approx(plan.privacy.initial_share, abs=0.02)
    period_days = plan.tiers[128].period_slots / plan.rounds_per_day
    assert is_open.sum(axis=1).min() > 3 * period_days


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"privacy_epsilon": 0.0}, "between 0.01 and 32"),
        ({"privacy_epsilon": float("nan")}, "between 0.01 and 32"),
        ({"is_privacy_yearly": True}, "needs an epsilon"),
        ({"privacy_epsilon": 8, "preset": "stc"}, "preset default"),
    ],
)
def test_invalid_settings_are_refused(fields, message):
    with pytest.raises(InputError, match=message):
        create_plan(MANIFEST, Settings(**fields), {})
