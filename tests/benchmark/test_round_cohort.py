"""`bench round` is verified only if its cohort is a quorum, and each device trains its slice."""

import pytest
from msgspec.structs import replace

from sparsefed.benchmark.fleet import ReplayFleet, start_cluster
from sparsefed.benchmark.load import LoadGenerator, LoadOptions
from sparsefed.benchmark.round import COHORT_MARGIN, RoundBenchmark, RoundOptions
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


@pytest.mark.integration
def test_small_budget_pays_for_the_widest_shell_beside_later_contacts():
    """This round starts early in a day, so the gateway reserves bytes for further contacts."""
    with start_cluster(1, 15_000, 1) as cluster, LoadGenerator(LoadOptions(1)) as load:
        fleet = ReplayFleet(cluster.config)
        [result] = RoundBenchmark(fleet, load, RoundOptions(50, 400), cluster=None).run_rounds()
    assert result["verified"]
