"""The scenario file: its keys, their defaults and their limits."""

import math
import re
from collections.abc import Sequence
from dataclasses import fields
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec
from msgspec import Meta, field
from msgspec.structs import replace

from sparsefed.budget.recipe import PRESETS, Preset, Recipe, change_recipe
from sparsefed.budget.settings import MAXIMUM_CONTROL_SHARE
from sparsefed.coordinator.rollouts.records import Gate
from sparsefed.documents import parse_toml, read_text, read_toml
from sparsefed.errors import InputError
from sparsefed.forecasting.surge.flag import (
    DEFAULT_FALSE_ALARMS_PER_DAY,
    MAXIMUM_FALSE_ALARMS_PER_DAY,
)
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.privacy import MAXIMUM_EPSILON, MINIMUM_EPSILON
from sparsefed.protocol.tiers import TIERS
from sparsefed.simulation.scenario.fault_kinds import FaultKind, find_target_problem
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.tables import normalize_name

MAXIMUM_DEVICE_COUNT = 1_000_000
MINIMUM_EVALUATED_DEVICE_COUNT = 256
_MINIMUM_DAYS = 0.0001
_MAXIMUM_DAYS = 400
_ENUMERATED_KEYS = {"kind", "faulty_kind", "target", "phase", "preset", "date_order", "gate"}
_PATH_KEYS = {"telemetry.directory", "model.manifest", "model.module_directory"}

RoundPhase = Literal["collect", "merge", "publish"]

_Share = Annotated[float, Meta(ge=0, le=1)]
_Loss = Annotated[float, Meta(ge=0, lt=1)]
_Positive = Annotated[float, Meta(gt=0, le=1e9)]
_NonNegative = Annotated[float, Meta(ge=0, le=1e9)]
_Day = Annotated[float, Meta(ge=0, le=_MAXIMUM_DAYS)]
_Count = Annotated[int, Meta(ge=1, le=MAXIMUM_DEVICE_COUNT)]


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A TOML table that rejects unknown keys."""


class FleetEvent(_Section, frozen=True):
    """Affects every device of `site_share` of the sites. Only an outage has a duration."""

    at_day: _Day
    kind: Literal["outage", "reboot", "wipe"]
    site_share: _Share = 1.0
    duration_days: _Day = 0.0

    def __post_init__(self) -> None:
        if self.kind == "outage" and self.duration_days == 0:
            raise InputError("an outage needs a positive duration_days")


class FleetSection(_Section, frozen=True):
    device_count: _Count = 400
    site_count: _Count = 20
    site_size_skew: Annotated[float, Meta(ge=0, le=10)] = 1.0
    tier_shares: dict[int, _Share] = field(
        default_factory=lambda: {128: 0.40, 256: 0.35, 512: 0.25}
    )
    availability: Annotated[float, Meta(gt=0, le=1)] = 0.85
    reboots_per_day: Annotated[float, Meta(ge=0, le=1000)] = 0.5
    request_loss: _Loss = 0.02
    response_loss: _Loss = 0.02
    transfer_cut: _Loss = 0.02
    clock_skew_seconds: _NonNegative = 60.0
    late_join_share: _Share = 0.05
    faulty_share: _Share = 0.0
    faulty_kind: Literal["mixed", "sign_flip", "constant"] = "mixed"
    faulty_start_day: _Day = 0.0
    faulty_end_day: _Day | None = None
    """`None`: the defects last until the run's end."""
    bandwidth_kbit_per_second: _Positive = 2000.0
    latency_seconds: _NonNegative = 0.05
    training_seconds: _NonNegative = 120.0
    events: tuple[FleetEvent, ...] = ()

    def __post_init__(self) -> None:
        if unknown_tiers := sorted(self.tier_shares.keys() - set(TIERS)):
            raise InputError(f"tier_shares has the tier {unknown_tiers[0]}; the tiers are {TIERS}")
        share_sum = sum(self.tier_shares.values())
        # The tolerance accepts thirds written as 0.33.
        if not math.isclose(share_sum, 1, abs_tol=0.011):
            raise InputError(f"tier_shares must add up to 1, not {share_sum:g}")
        if self.faulty_end_day is not None and self.faulty_end_day <= self.faulty_start_day:
            raise InputError(
                f"faulty_end_day {self.faulty_end_day:g} is not after "
                f"faulty_start_day {self.faulty_start_day:g}"
            )


class ModelSection(_Section, frozen=True):
    parameter_count: Annotated[int, Meta(ge=15_000, le=16_250_000)] = 162_500
    manifest: str | None = None
    """With `factory`, a user's own model. Its size replaces `parameter_count`."""
    factory: str | None = None
    module_directory: str = "."
    """Where the module of `factory` is, unless it is installed."""

    def __post_init__(self) -> None:
        if (self.manifest is None) != (self.factory is None):
            raise InputError("manifest and factory need each other")
        if self.factory is not None and not re.fullmatch(r"[\w.]+:[\w.]+", self.factory):
            raise InputError(f"factory {self.factory!r} is not of the form module:function")


class RoundsSection(_Section, frozen=True):
    """`None` leaves a value to the planner."""

    cohort_size: _Count | None = None
    quorum: _Count | None = None
    round_seconds: _Positive | None = None

    def __post_init__(self) -> None:
        if self.quorum and self.cohort_size and self.quorum > self.cohort_size:
            raise InputError(f"quorum {self.quorum} exceeds cohort_size {self.cohort_size}")


class TrainingSection(_Section, frozen=True):
    preset: Preset = "default"
    daily_bytes: Annotated[int, Meta(ge=1, le=10_000_000)] | None = None
    """`None`: the budget that is to the model as 10 MB a day is to 65 MB."""
    recipe: dict[str, Any] = {}
    """Replaces single hyperparameters of the preset."""
    control_share: Annotated[float, Meta(ge=0, le=MAXIMUM_CONTROL_SHARE)] | None = None

    def __post_init__(self) -> None:
        self.get_recipe()

    def get_recipe(self) -> Recipe:
        try:
            return change_recipe(PRESETS[self.preset], self.recipe, strict=False)
        except msgspec.ValidationError as error:
            raise InputError(f"training.recipe: {error}") from error


if TYPE_CHECKING:
    _ReadOptionsSection = _Section
else:
    _ReadOptionsSection = msgspec.defstruct(
        "_ReadOptionsSection",
        [(option.name, option.type, option.default) for option in fields(ReadOptions)],
        bases=(_Section,),
    )


class TelemetrySection(_ReadOptionsSection, frozen=True):
    """With `directory`, every field of `ReadOptions` is a key too."""

    directory: str | None = None
    target_column: str = "downlink_mbps"
    feature_columns: Annotated[tuple[str, ...], Meta(min_length=1)] | None = None
    """`None`: the generator's default columns, or every numeric column of the first file."""
    horizon_steps: Annotated[int, Meta(ge=1, le=1000)] = 3
    target_scale: Annotated[float, Meta(ge=1e-30, le=1e30)] | None = None
    """The load, in the target's unit, below which differences hardly matter."""
    test_share: Annotated[float, Meta(gt=0, le=0.9)] = 0.25
    surge_margin: Annotated[float, Meta(ge=0, le=1e30)] | None = None
    """In the target's unit. `None`: each device's mean target before the test period."""
    false_alarms_per_day: Annotated[float, Meta(gt=0, le=MAXIMUM_FALSE_ALARMS_PER_DAY)] = (
        DEFAULT_FALSE_ALARMS_PER_DAY
    )
    """The surge flag's false alarms per device and day, as a mean over the fleet."""
    capacity_quantile: Annotated[float, Meta(gt=0, le=1)] = 0.9
    """A device's capacity is this quantile of its nonzero rows before the test period."""
    full_history: bool = False
    """Whether devices can read all rows before the test period from the run's start."""
    cache_fits: bool = False
    """Gives the same results with half of the CPU time (journal/simulator-speed.md).

    It is off because it needs about 5 MB of memory for each device. Turn it on if that fits.
    """

    # Only for the built-in generator.
    history_days: _Day = 21.0
    pattern_change_day: _Day | None = None

    def __post_init__(self) -> None:
        options = self.get_read_options()
        if self.cache_fits and not self.full_history:
            raise InputError("cache_fits needs full_history")
        if self.directory is not None and self.pattern_change_day is not None:
            raise InputError("pattern_change_day needs the built-in generator; remove directory")
        for option in fields(options):
            if self.directory is None and getattr(options, option.name) != option.default:
                raise InputError(f"{option.name} describes telemetry files and needs directory")

    def get_read_options(self) -> ReadOptions:
        names = [option.name for option in fields(ReadOptions)]
        return ReadOptions(**{name: getattr(self, name) for name in names})


class EvaluationSection(_Section, frozen=True):
    """The fixed sample on which the models and the baselines are evaluated."""

    device_count: Annotated[int, Meta(ge=MINIMUM_EVALUATED_DEVICE_COUNT)] = (
        MINIMUM_EVALUATED_DEVICE_COUNT
    )
    row_count: _Count | None = None
    """Test rows per device. `None`: all of them."""
    interval_hours: Annotated[float, Meta(ge=0.01, le=24 * _MAXIMUM_DAYS)] | None = None
    """`None`: hourly in the first day, and then every 6 hours."""
    interval_share: _Share = 0.0
    """Lengthens the interval, in whole multiples, up to this share of the elapsed time."""
    refit: bool | None = None
    """Has no effect: every score is that of agents, which refit. Older files have the key."""


class ClusterFault(_Section, frozen=True):
    at_day: _Day
    kind: FaultKind
    target: Literal["leader", "follower", "any", "all"] = "any"
    phase: RoundPhase | None = None
    duration_seconds: Annotated[float, Meta(ge=0, le=3600)] = 4.0


class ClusterSection(_Section, frozen=True):
    node_count: Annotated[int, Meta(ge=1, le=15)] = 1
    faults: tuple[ClusterFault, ...] = ()

    def __post_init__(self) -> None:
        for index, fault in enumerate(self.faults):
            if problem := find_target_problem(fault.kind, fault.target, self.node_count):
                raise InputError(f"faults[{index}].{problem}")


class PrivacySection(_Section, frozen=True):
    epsilon: Annotated[float, Meta(ge=MINIMUM_EPSILON, le=MAXIMUM_EPSILON)] | None = None
    yearly: bool = False
    unshared_share: _Share = 0.0
    """Of the devices, which have sharing `none`."""

    def __post_init__(self) -> None:
        if self.yearly and self.epsilon is None:
            raise InputError("yearly needs epsilon")

    def is_unshared(self, device_index: int) -> bool:
        return device_index * math.sqrt(3) % 1 < self.unshared_share


class RolloutsSection(_Section, frozen=True):
    gate: Gate = "auto"


class Scenario(_Section, frozen=True):
    """A simulation's input. Times are simulated and count from the run's start."""

    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 1
    days: Annotated[float, Meta(ge=_MINIMUM_DAYS, le=_MAXIMUM_DAYS)] = 2.0
    fleet: FleetSection = field(default_factory=FleetSection)
    model: ModelSection = field(default_factory=ModelSection)
    rounds: RoundsSection = field(default_factory=RoundsSection)
    training: TrainingSection = field(default_factory=TrainingSection)
    telemetry: TelemetrySection = field(default_factory=TelemetrySection)
    evaluation: EvaluationSection = field(default_factory=EvaluationSection)
    cluster: ClusterSection = field(default_factory=ClusterSection)
    privacy: PrivacySection = field(default_factory=PrivacySection)
    rollouts: RolloutsSection = field(default_factory=RolloutsSection)


def load_scenario(path: Path | None, overrides: Sequence[str] = ()) -> Scenario:
    """Return the validated scenario in the TOML file `path`, or the defaults for `None`.

    Each of `overrides` is a `KEY=VALUE` that replaces the value of a dotted key.
    """
    table = {} if path is None else read_toml(path)
    base_directory = Path.cwd() if path is None else path.resolve().parent
    source = " with ".join(str(part) for part in (path, ", ".join(overrides)) if part)
    try:
        document = _normalize_document(table)
        for override in overrides:
            _apply_override(document, override)
        # Without `strict`, a quoted number is accepted, and so are the tiers as table keys.
        scenario = msgspec.convert(document, Scenario, strict=False)
        scenario = _resolve_telemetry(scenario, base_directory)
        scenario = _resolve_model(scenario, base_directory, set(document.get("model", ())))
        scenario = _resolve_fleet_size(scenario, set(document.get("fleet", ())))
        _check_consistency(scenario)
    except (msgspec.ValidationError, InputError) as error:
        raise InputError(f"{source}: {str(error).replace('`$.', '`')}") from error
    return scenario


def read_own_manifest(path: str) -> Manifest:
    try:
        return Manifest.from_json(read_text(Path(path)))
    except (InputError, OSError) as error:
        raise InputError(f"model.manifest {path}: {error}") from error


def list_telemetry_files(directory: Path, key: str = "telemetry.directory") -> list[Path]:
    """Return the `<device_id>.csv` files of `directory`, sorted by name, without hidden files."""
    if not directory.is_dir():
        raise InputError(f"{key} {directory} is not a directory")
    paths = sorted(
        path
        for path in directory.iterdir()
        if path.suffix.lower() == ".csv" and not path.name.startswith(".")
    )
    if not paths:
        raise InputError(f"{key} {directory} has no <device_id>.csv file")
    return paths


def _normalize_document(value: Any, key: str = "") -> Any:
    """Make keys, enumerated values and column names independent of letter case and hyphens."""
    if isinstance(value, dict):
        table: dict[str, Any] = {}
        for spelling, item in value.items():
            name = normalize_name(spelling)
            if name in table:
                raise InputError(f"the key {spelling!r} repeats {name!r}")
            table[name] = _normalize_document(item, name)
        return table
    if isinstance(value, list):
        return [_normalize_document(item, key) for item in value]
    is_name = key in _ENUMERATED_KEYS or key.endswith(("_column", "_columns"))
    return normalize_name(value) if is_name and isinstance(value, str) else value


def _apply_override(document: dict[str, Any], override: str) -> None:
    """A value that is not TOML is a string. A path is relative to the working directory."""
    if override.encode(errors="replace").decode() != override:
        raise InputError(f"{override!r} is not UTF-8 text")
    key, separator, text = override.partition("=")
    *table_names, name = names = [normalize_name(part) for part in key.split(".")]
    if not (separator and all(names) and text.strip()):
        raise InputError(f"{override!r} is not KEY=VALUE, such as fleet.device_count=100")
    try:
        value = parse_toml(f"value = {text}")["value"]
    except InputError:
        if text.lstrip().startswith(tuple("[{\"'")):
            raise InputError(f"the value of {key} is not valid TOML") from None
        value = text
    if ".".join(names) in _PATH_KEYS:
        value = _resolve_path(key, value if isinstance(value, str) else text, Path.cwd())
    for table_name in table_names:
        document = document.setdefault(table_name, {})
        if not isinstance(document, dict):
            raise InputError(f"{table_name} is not a table, so {key} cannot be set")
    document[name] = _normalize_document(value, name)


def _resolve_telemetry(scenario: Scenario, base_directory: Path) -> Scenario:
    if scenario.telemetry.directory is None:
        return scenario
    directory = _resolve_path("telemetry.directory", scenario.telemetry.directory, base_directory)
    return replace(scenario, telemetry=replace(scenario.telemetry, directory=directory))


def _resolve_model(scenario: Scenario, base_directory: Path, given_keys: set[str]) -> Scenario:
    model = scenario.model
    if model.manifest is None:
        return scenario
    if "parameter_count" in given_keys:
        raise InputError("model.manifest has the model's size; remove model.parameter_count")
    path = _resolve_path("model.manifest", model.manifest, base_directory)
    directory = _resolve_path("model.module_directory", model.module_directory, base_directory)
    count = read_own_manifest(path).parameter_count
    model = replace(model, parameter_count=count, manifest=path, module_directory=directory)
    return replace(scenario, model=model)


def _resolve_path(key: str, path: str, base_directory: Path) -> str:
    try:
        return str(base_directory / Path(path).expanduser())
    except RuntimeError as error:
        raise InputError(f"{key} {path}: {error}") from error


def _resolve_fleet_size(scenario: Scenario, given_keys: set[str]) -> Scenario:
    """Fit the default `device_count` to the telemetry files, and `site_count` to the devices."""
    fleet = scenario.fleet
    if scenario.telemetry.directory is not None:
        file_count = len(list_telemetry_files(Path(scenario.telemetry.directory)))
        if "device_count" not in given_keys:
            fleet = replace(fleet, device_count=file_count)
        elif fleet.device_count > file_count:
            raise InputError(
                f"fleet.device_count {fleet.device_count} exceeds the {file_count} files "
                "in telemetry.directory"
            )
    if "site_count" not in given_keys:
        fleet = replace(fleet, site_count=min(fleet.site_count, fleet.device_count))
    return replace(scenario, fleet=fleet)


def _check_consistency(scenario: Scenario) -> None:
    """Check the limits that relate keys of different tables."""
    if scenario.evaluation.refit and scenario.model.factory:
        raise InputError(
            "evaluation.refit needs the built-in forecaster; remove it or model.factory"
        )
    device_count = scenario.fleet.device_count
    counts = {
        "fleet.site_count": scenario.fleet.site_count,
        "rounds.cohort_size": scenario.rounds.cohort_size,
        "rounds.quorum": scenario.rounds.quorum,
    }
    for key, count in counts.items():
        if count is not None and count > device_count:
            raise InputError(f"{key} {count} exceeds fleet.device_count {device_count}")

    days = {
        "fleet.faulty_start_day": scenario.fleet.faulty_start_day,
        "telemetry.pattern_change_day": scenario.telemetry.pattern_change_day,
    }
    for index, event in enumerate(scenario.fleet.events):
        days[f"fleet.events[{index}].at_day"] = event.at_day
    for index, fault in enumerate(scenario.cluster.faults):
        days[f"cluster.faults[{index}].at_day"] = fault.at_day
    for key, day in days.items():
        if day is not None and day > scenario.days:
            raise InputError(f"{key} {day:g} is after the run's end (days = {scenario.days:g})")
