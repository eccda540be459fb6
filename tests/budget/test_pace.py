import numpy as np
import pytest

from sparsefed.budget.breakdown import compute_breakdown
from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.progress import Progress, advance_progress
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings, apply_changes
from sparsefed.device.state.parity_frames import BLOCK_BYTES
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.tiers import TIERS
from sparsefed.units import SECONDS_PER_DAY
from tests.device.test_state import create_agent, train

FLEET = {128: 40, 256: 35, 512: 25}
SMALL_MANIFEST = create_manifest(ForecasterConfig(162_500))
LARGE_MANIFEST = create_manifest(ForecasterConfig(16_250_000))


def compute_daily_rates(manifest, settings, pace, tier):
    plan = create_plan(manifest, settings, FLEET, pace=pace)
    breakdown = compute_breakdown(manifest, plan, tier)
    return np.array([breakdown.daily_contacts, plan.daily_bytes - breakdown.daily_reserve_bytes])


def list_paces(mean_percents, device_count=400, is_budget_limited=False):
    generator, progress, paces = np.random.default_rng(1), Progress(), []
    for mean_percent in mean_percents:
        percents = generator.normal(mean_percent, 15, device_count).astype(int)
        progress = advance_progress(progress, percents, is_budget_limited)
        paces.append(progress.pace)
    return paces


@pytest.mark.parametrize("tier", TIERS)
@pytest.mark.parametrize(
    ("manifest", "daily_bytes"),
    [(SMALL_MANIFEST, size) for size in (100_000, 200_000, 400_000)]
    + [(LARGE_MANIFEST, size) for size in (1_000_000, 4_000_000, 10_000_000)],
)
def test_day_with_the_fast_pace_fits_the_budget(tier, manifest, daily_bytes):
    settings = Settings(daily_bytes=daily_bytes)
    share = create_plan(manifest, settings, FLEET).fast_seconds / SECONDS_PER_DAY
    fast, reduced, normal = (
        compute_daily_rates(manifest, settings, pace, tier)
        for pace in (Pace.FAST, Pace.REDUCED, Pace.NORMAL)
    )
    contact_count, byte_count = share * fast + (1 - share) * reduced
    assert contact_count <= 48
    assert byte_count < 0.95 * daily_bytes
    assert fast[0] >= 4 * normal[0]


@pytest.mark.parametrize("tier", TIERS)
@pytest.mark.parametrize("manifest", [SMALL_MANIFEST, LARGE_MANIFEST])
def test_slow_pace_spends_a_quarter(manifest, tier):
    normal = compute_daily_rates(manifest, Settings(), Pace.NORMAL, tier)
    assert compute_daily_rates(manifest, Settings(), Pace.SLOW, tier) == pytest.approx(normal / 4)


@pytest.mark.parametrize("pace", Pace)
@pytest.mark.parametrize(
    "settings", [Settings(round_seconds=600), Settings(recipe=Recipe(maximum_daily_contacts=20))]
)
def test_pace_of_the_operator_is_constant_and_always_at_full_width(settings, pace):
    plan = create_plan(LARGE_MANIFEST, settings, FLEET, pace=pace)
    assert plan == create_plan(LARGE_MANIFEST, settings, FLEET)
    assert {plan.count_trained_shells(version) for version in range(20)} == {3}


@pytest.mark.parametrize("pace", [Pace.FAST, Pace.REDUCED])
@pytest.mark.parametrize(
    ("changes", "expected_count"),
    [
        ({}, 1_625),
        ({"daily_bytes": 10_000_000}, 1_625),
        ({"daily_bytes": 30_000}, 500),
        ({"recipe": {"uplink_density": 0.01}}, 0),
    ],
)
def test_every_tier_sends_one_percent_of_the_model_on_the_first_day(pace, changes, expected_count):
    settings = apply_changes(Settings(), changes)
    first, normal = (
        create_plan(SMALL_MANIFEST, settings, FLEET, pace=p) for p in (pace, Pace.NORMAL)
    )
    expected = [max(shell.nonzero_count, expected_count) for shell in normal.shells]
    assert [shell.nonzero_count for shell in first.shells] == expected


@pytest.mark.parametrize("parameter_count", [300_000, 1_625_000, 5_000_000, 16_250_000])
def test_first_day_update_is_a_small_part_of_what_a_device_stores(parameter_count):
    manifest = create_manifest(ForecasterConfig(parameter_count))
    first_count, normal_count = (
        create_plan(manifest, Settings(), FLEET, pace=pace).shells[0].nonzero_count
        for pace in (Pace.FAST, Pace.NORMAL)
    )
    assert first_count <= max(normal_count, min(15_000, manifest.shell_bounds[1] // 15))


@pytest.mark.parametrize("parameter_count", [300_000, 1_625_000, 5_000_000, 16_250_000])
def test_first_day_enlarges_what_a_device_stores_only_by_its_update(parameter_count):
    manifest, sizes = create_manifest(ForecasterConfig(parameter_count)), []
    for pace in (Pace.FAST, Pace.NORMAL):
        count = create_plan(manifest, Settings(), FLEET, pace=pace).shells[0].nonzero_count
        agent = create_agent(manifest=manifest)
        train(agent, 1e-4, shell_count=1, nonzero_count=count)
        sizes.append((agent.storage.written_bytes["update"], len(agent.updates.read_payload())))
    stored_growth, payload_growth = np.subtract(*sizes)
    assert stored_growth < payload_growth + BLOCK_BYTES


@pytest.mark.parametrize("daily_bytes", [40_000, 60_000, 100_000])
def test_rest_of_the_first_day_keeps_five_contacts(daily_bytes):
    settings = Settings(daily_bytes=daily_bytes)
    assert compute_daily_rates(SMALL_MANIFEST, settings, Pace.REDUCED, 128)[0] >= 5


@pytest.mark.parametrize("period", [1, 2, 3, 4, 5, 8, 12, 15])
def test_device_with_any_period_trains_outer_shells_in_a_quarter_of_its_rounds(period):
    plan = create_plan(LARGE_MANIFEST, Settings(), FLEET)
    counts = [plan.count_trained_shells(1 + period * turn) for turn in range(200)]
    assert counts.count(3) == pytest.approx(50, abs=8)


def test_outer_shells_keep_their_mean_move_limit():
    plan = create_plan(LARGE_MANIFEST, Settings(), FLEET)
    limits = [plan.compute_move_limit(2, version) for version in range(1000, 2000)]
    assert np.mean(limits) == pytest.approx(plan.shells[2].move_limit, rel=0.02)


def test_pace_is_normal_while_the_error_falls():
    paces = list_paces([*np.linspace(100, 80, 20), *[80] * 12])
    assert set(paces[:20]) == {Pace.NORMAL}
    assert paces[-1] == Pace.SLOW


@pytest.mark.parametrize("device_count", [24, 400, 40_000])
def test_noise_keeps_the_slow_pace_and_a_shift_ends_it(device_count):
    paces = list_paces([80] * 40 + [92] * 20, device_count)
    assert set(paces[12:40]) == {Pace.SLOW}
    assert (paces[43], paces[-1]) == (Pace.NORMAL, Pace.SLOW)


def test_budget_limited_fleet_keeps_its_pace_for_five_days():
    assert list_paces([80] * 24, is_budget_limited=True).index(Pace.SLOW) == 19


@pytest.mark.parametrize(
    ("percents", "expected_pace"),
    [([80] * 97 + [1000] * 3, Pace.SLOW), ([80] * 200, Pace.NORMAL), ([], Pace.NORMAL)],
)
def test_slow_pace_ignores_outliers_but_not_new_devices(percents, expected_pace):
    progress = Progress()
    for _ in range(8):
        progress = advance_progress(progress, [80] * 100, is_budget_limited=False)
    assert advance_progress(progress, percents, is_budget_limited=False).pace == expected_pace


def test_regularization_follows_the_fleet_and_not_the_budget():
    def get_strengths(device_count, daily_bytes):
        plan = create_plan(SMALL_MANIFEST, Settings(daily_bytes=daily_bytes), {128: device_count})
        return np.array([plan.input_noise, plan.recipe.weight_decay])

    assert (get_strengths(100, 100_000) == get_strengths(100, 10_000_000)).all()
    assert (get_strengths(100, 100_000) > 5 * get_strengths(4_000, 100_000)).all()
