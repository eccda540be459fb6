"""`bench round` has no version to verify if its cohort is smaller than its quorum."""

import pytest
from msgspec.structs import replace

from sparsefed.benchmark.round import COHORT_MARGIN
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.tiers import TIERS


@pytest.mark.parametrize("update_count", [700, 5_000])
def test_every_cohort_has_at_least_the_update_count(update_count):
    settings = Settings(daily_bytes=10_000_000, cohort_size=update_count + COHORT_MARGIN)
    recipe = replace(settings.get_recipe(), maximum_daily_contacts=1)
    plan = create_plan(
        create_manifest(ForecasterConfig(162_500)),
        replace(settings, recipe=recipe, round_seconds=14_400),
        dict.fromkeys(TIERS, 13_333),
    )
    counts = [Schedule(plan, time).count_cohort(slot) for time in range(50) for slot in range(50)]
    assert min(counts) >= update_count
