"""What a scenario implies for the cluster and for the timeline of the run."""

from dataclasses import dataclass, replace
from pathlib import Path

from sparsefed.budget.plan import Plan
from sparsefed.budget.planner import check_cohort_size, create_plan
from sparsefed.budget.recipe import Recipe, ServerOptimizer
from sparsefed.budget.settings import Settings, get_default_daily_bytes, get_mode
from sparsefed.forecasting.architecture import SGD_MULTIPLIERS, ForecasterConfig, create_manifest
from sparsefed.model.manifest import Manifest
from sparsefed.simulation.scenario.definition import Scenario, load_scenario, read_own_manifest
from sparsefed.simulation.scenario.fleet import Fleet
from sparsefed.simulation.scenario.fleet_telemetry import FleetTelemetry
from sparsefed.units import HOURS_PER_DAY, SECONDS_PER_DAY

_LATER_EVALUATION_HOURS = 6


@dataclass(frozen=True)
class RunSetup:
    scenario: Scenario
    telemetry: FleetTelemetry
    manifest: Manifest
    settings: Settings

    @property
    def start_time(self) -> float:
        return self.telemetry.run_start_time

    @property
    def end_time(self) -> float:
        return self.get_time(self.scenario.days)

    @property
    def daily_bytes(self) -> int:
        return _get_daily_bytes(self.scenario)

    def get_time(self, day: float) -> float:
        """Return the Unix time that is `day` days after the run's start."""
        return self.start_time + day * SECONDS_PER_DAY

    def get_day(self, time: float) -> float:
        return (time - self.start_time) / SECONDS_PER_DAY

    def create_fleet_plan(self) -> Plan:
        """Return the plan that the cluster derives once the whole fleet is enrolled."""
        plan = create_plan(self.manifest, self.settings, Fleet(self.scenario).count_tiers())
        check_cohort_size(plan, self.settings)
        return plan

    def list_evaluation_days(self) -> list[float]:
        """By default: every hour of the first day, every sixth hour after it, and the run's end."""
        section = self.scenario.evaluation
        step = section.interval_hours or 1
        days, index = [], 1
        while index < round(self.scenario.days * HOURS_PER_DAY / step, 6):
            days.append(index * step / HOURS_PER_DAY)
            is_later = section.interval_hours is None and index >= HOURS_PER_DAY
            stride = _LATER_EVALUATION_HOURS if is_later else 1
            index += max(int(section.interval_share * index), stride)
        return [*days, self.scenario.days]


def create_setup(scenario: Scenario) -> RunSetup:
    telemetry = FleetTelemetry(scenario)
    preset = scenario.training.preset
    settings = Settings(
        preset=preset,
        daily_bytes=_get_daily_bytes(scenario),
        cohort_size=scenario.rounds.cohort_size,
        quorum=scenario.rounds.quorum,
        round_seconds=scenario.rounds.round_seconds,
        paused=not get_mode(preset).is_federated,
        recipe=scenario.training.get_recipe(),
        control_share=scenario.training.control_share,
        privacy_epsilon=scenario.privacy.epsilon,
        is_privacy_yearly=scenario.privacy.yearly,
    )
    manifest = _create_run_manifest(scenario, telemetry, settings.get_recipe())
    return RunSetup(scenario, telemetry, manifest, settings)


def _create_run_manifest(scenario: Scenario, telemetry: FleetTelemetry, recipe: Recipe) -> Manifest:
    if scenario.model.manifest is not None:
        return read_own_manifest(scenario.model.manifest)
    config = ForecasterConfig(
        scenario.model.parameter_count,
        telemetry.target_column,
        telemetry.feature_columns,
        scenario.telemetry.horizon_steps,
        target_scale=telemetry.target_scale,
    )
    return create_recipe_manifest(config, scenario.seed, recipe)


def _get_daily_bytes(scenario: Scenario) -> int:
    return scenario.training.daily_bytes or get_default_daily_bytes(scenario.model.parameter_count)


def create_recipe_manifest(config: ForecasterConfig, seed: int, recipe: Recipe) -> Manifest:
    """Return the forecaster's manifest, with the lattice and the multipliers that suit `recipe`."""
    if recipe.server_optimizer == ServerOptimizer.SGD:
        config = replace(config, multipliers=SGD_MULTIPLIERS)
    return create_manifest(config, seed, recipe.needs_fine_lattice)


def prepare_run(scenario_path: Path | None) -> RunSetup:
    """Return the setup of the scenario file, or of the default scenario for None."""
    return create_setup(load_scenario(scenario_path))
