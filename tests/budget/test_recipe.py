import msgspec
import numpy as np
import pytest

from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings, apply_changes
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.network import Batch
from sparsefed.forecasting.training import augment_batch
from sparsefed.simulation.scenario.definition import TrainingSection

MANIFEST = create_manifest(ForecasterConfig())


def plan_fleet(settings, device_count=4_000):
    return create_plan(MANIFEST, settings, {128: device_count})


@pytest.mark.parametrize(("name", "value"), [("norm_bound", 0.2), ("learning_rate", 0.35)])
def test_planner_keeps_a_set_value_that_equals_the_default(name, value):
    changed = apply_changes(Settings(), {"recipe": {name: value}})
    changed = apply_changes(changed, {"recipe": {"dead_zone": 0.6}})
    stored = msgspec.msgpack.decode(msgspec.msgpack.encode(changed), type=Settings)
    from_scenario = Settings(recipe=TrainingSection(recipe={name: value}).get_recipe())
    assert getattr(plan_fleet(Settings()).recipe, name) != value
    assert getattr(plan_fleet(stored).recipe, name) == value
    assert getattr(plan_fleet(from_scenario).recipe, name) == value


def test_writing_back_a_whole_recipe_sets_no_other_value():
    settings = apply_changes(Settings(), {"recipe": {"dead_zone": 0.6}})
    assert apply_changes(settings, msgspec.to_builtins(settings)) == settings


def test_pilot_gets_more_weight_decay_per_device_and_more_input_noise():
    pilot, fleet = plan_fleet(Settings(), 20), plan_fleet(Settings(), 100)
    assert 20 * pilot.recipe.weight_decay == pytest.approx(4 * 100 * fleet.recipe.weight_decay)
    deviations = []
    for plan in (pilot, fleet):
        batch = Batch(np.zeros(0), np.zeros((2, 1_000), np.float32))
        factors = augment_batch(batch, 1, plan.input_noise, np.random.default_rng(0))
        deviations.append([batch.context.std(), np.log(factors).std()])
    assert np.divide(*deviations) == pytest.approx([2, 2**0.5], rel=1e-3)


@pytest.mark.parametrize(
    ("config", "device_count", "expected_count"),
    [
        (ForecasterConfig(), 100, 12),
        (ForecasterConfig(1_625_000), 4_000, 24),
        (ForecasterConfig(16_250_000), 4_000, 12),
        (ForecasterConfig(forecaster_format=2), 4_000, 12),
    ],
)
def test_only_a_large_fleet_with_a_small_model_takes_more_steps(
    config, device_count, expected_count
):
    manifest = create_manifest(config)
    assert (
        create_plan(manifest, Settings(), {128: device_count}).recipe.step_count == expected_count
    )


def test_local_rate_rises_smoothly_with_the_fleet():
    counts = 20, 100, 300, 499, 500, 4_000
    rates = [plan_fleet(Settings(), count).recipe.learning_rate for count in counts]
    assert rates == pytest.approx([0.2, 0.2, 0.47, 0.95, 0.95, 1.78], abs=0.01)
