import json
from functools import cache

import pytest
from hypothesis import given
from hypothesis import strategies as st

from sparsefed.budget.breakdown import compute_breakdown
from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import check_cohort_size, create_plan
from sparsefed.budget.recipe import PRESETS
from sparsefed.budget.settings import Settings
from sparsefed.cli.main import main
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.training import CHANGE_NORM_LIMIT
from sparsefed.model.fixed_point import SCALE
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.protocol.tiers import TIERS

PARAMETER_COUNTS = [15_000, 30_000, 162_500, 16_250_000]


@cache
def get_manifest(parameter_count=162_500, preset="default"):
    return create_manifest(
        ForecasterConfig(parameter_count), has_fine_lattice=PRESETS[preset].needs_fine_lattice
    )


def split_fleet(device_count):
    return {128: device_count * 2 // 5, 256: device_count * 7 // 20, 512: device_count // 4}


@given(
    parameter_count=st.sampled_from(PARAMETER_COUNTS),
    preset=st.sampled_from(["default", "stc", "narrowest"]),
    counts=st.tuples(*[st.integers(0, 30) | st.integers(0, 400_000)] * 3),
    cohort_size=st.none() | st.integers(1, 50_000),
)
def test_every_plan_fits_the_budget_and_publishes(parameter_count, preset, counts, cohort_size):
    manifest = get_manifest(parameter_count, preset)
    settings = Settings(preset=preset, cohort_size=cohort_size)
    plan = create_plan(manifest, settings, dict(zip(TIERS, counts, strict=True)))

    for tier in TIERS:
        assert plan.tiers[tier].period_slots >= 1
        assert compute_breakdown(manifest, plan, tier).daily_reserve_bytes > 0.05 * plan.daily_bytes
    assert 1 <= plan.quorum <= max(plan.cohort_size, 1)
    if cohort_size is not None:
        assert plan.cohort_size == pytest.approx(min(cohort_size, sum(counts)))
    assert all(shell.move_limit > 0 for shell in plan.shells[: plan.maximum_shell_count])


@pytest.mark.parametrize("parameter_count", PARAMETER_COUNTS)
@pytest.mark.parametrize("device_count", [10, 400, 1_000_000])
def test_every_device_trains_daily_with_one_percent(parameter_count, device_count):
    manifest = get_manifest(parameter_count)
    plan = create_plan(manifest, Settings(), split_fleet(device_count))
    for tier in TIERS:
        breakdown = compute_breakdown(manifest, plan, tier)
        assert breakdown.daily_contacts >= 1
        assert breakdown.nonzero_count == pytest.approx(breakdown.parameter_count / 100, abs=1)


def test_a_budget_below_one_contact_is_rejected_with_the_arithmetic():
    with pytest.raises(InputError, match=r"daily_bytes 2,000 .* bytes of overhead \+ .* = \d"):
        create_plan(get_manifest(), Settings(daily_bytes=2_000), split_fleet(400))


def test_a_cohort_and_a_round_length_that_exceed_the_budget_are_rejected():
    settings = Settings(cohort_size=300, round_seconds=60)
    partial_plan = create_plan(get_manifest(), settings, split_fleet(400))
    with pytest.raises(InputError, match=r"cohort_size 300 does not fit round_seconds 60"):
        check_cohort_size(partial_plan, settings)
    check_cohort_size(create_plan(get_manifest(), settings, split_fleet(40_000)), settings)


@pytest.mark.parametrize("name", ["daily_bytes", "cohort_size", "quorum", "round_seconds"])
@pytest.mark.parametrize("value", [0, -1, float("nan"), 10**15])
def test_a_setting_out_of_range_is_named(name, value):
    with pytest.raises(InputError, match=f"{name} must be between"):
        create_plan(get_manifest(), Settings(**{name: value}), split_fleet(400))


def test_a_fixed_round_length_is_limited_only_by_the_budget():
    plan = create_plan(get_manifest(), Settings(round_seconds=1, daily_bytes=10**9), {128: 1})
    assert plan.tiers[128].period_slots == 1


def test_assignments_get_the_norm_bound_of_the_planned_recipe():
    plan = create_plan(get_manifest(), Settings(), split_fleet(400))
    assert plan.shells[0].norm_bound == round(plan.recipe.norm_bound * SCALE)
    assert plan.recipe.norm_bound > 4 * CHANGE_NORM_LIMIT


@pytest.mark.parametrize("pace", Pace)
@pytest.mark.parametrize("device_count", [1_000_000, 10_000_000])
def test_large_fleet_has_a_capped_cohort_and_downloads_every_five_hours(device_count, pace):
    manifest, settings = get_manifest(1_625_000), Settings(daily_bytes=10_000_000)
    plan = create_plan(manifest, settings, split_fleet(device_count), pace=pace)
    assert plan.cohort_size == pytest.approx(2_000)
    dead_zone_factor = 1.25 if pace == Pace.SLOW else 1
    assert plan.recipe.dead_zone == pytest.approx(
        dead_zone_factor * settings.get_recipe().dead_zone
    )
    for tier in TIERS:
        breakdown = compute_breakdown(manifest, plan, tier)
        assert 4 <= 24 / breakdown.daily_contacts <= 5.001
        if pace == Pace.SLOW:
            assert breakdown.daily_downlink_bytes + breakdown.daily_overhead_bytes < 250_000


def test_a_fixed_quorum_enlarges_the_cohort():
    assert create_plan(get_manifest(), Settings(quorum=100), split_fleet(400)).cohort_size > 120


def test_a_model_with_one_width_has_one_shell_in_every_tier():
    manifest = Manifest((TensorSpec("weight", (50_000,)),), widths=(1.0,))
    plan = create_plan(manifest, Settings(), split_fleet(400))
    assert len(plan.shells) == plan.maximum_shell_count == 1
    assert len({tier.period_slots for tier in plan.tiers.values()}) == 1


def test_catch_up_at_real_size_takes_at_most_two_days():
    manifest = get_manifest(16_250_000)
    plan = create_plan(manifest, Settings(), split_fleet(40_000))
    assert compute_breakdown(manifest, plan, 128).new_device_catch_up_days < 1
    assert compute_breakdown(manifest, plan, 512).offline_catch_up_days < 1.5
    assert compute_breakdown(manifest, plan, 512).new_device_catch_up_days < 2


def test_the_plan_command_accounts_for_the_whole_budget(capsys):
    assert main(["plan", "--json"]) == 0
    for tier in json.loads(capsys.readouterr().out)["tiers"].values():
        parts = ("uplink", "downlink", "overhead", "reserve")
        assert sum(tier[f"daily_{part}_bytes"] for part in parts) == pytest.approx(100_000)
    assert main(["plan"]) == 0
    assert "100,000 bytes per device and day" in capsys.readouterr().out


@pytest.mark.parametrize("device_count", [10, 400, 40_000])
def test_the_reserve_pays_for_the_first_versions_extra_moves(device_count):
    manifest = get_manifest()
    plan = create_plan(manifest, Settings(), split_fleet(device_count))
    versions, shell = range(int(plan.rounds_per_day)), plan.shells[0]
    limits = [plan.compute_move_limit(0, version) for version in versions]
    extra_bytes = (sum(limits) / shell.move_limit - len(limits)) * shell.version_bytes
    assert 0 < extra_bytes < compute_breakdown(manifest, plan, 128).daily_reserve_bytes
    assert limits[-1] == pytest.approx(shell.move_limit, abs=1)
