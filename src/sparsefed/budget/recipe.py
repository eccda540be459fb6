"""The hyperparameters of training, compression, publication and pacing, and their presets."""

from collections.abc import Mapping
from enum import StrEnum
from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import asdict, replace

from sparsefed.compression.update import Compression

Preset = Literal["default", "stc", "naive", "narrowest", "local", "uncompressed"]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e9)]
Share = Annotated[float, msgspec.Meta(ge=0, le=1)]


class ServerOptimizer(StrEnum):
    """How the mean update changes the master weights."""

    RMS = "rms"  # Divided by its running root mean square; the rate is in lattice steps.
    KRONECKER = "kronecker"  # Like RMS, but shell 0 steps in its kernels' eigenbases.
    SGD = "sgd"  # Added as it is, times the rate.


class Downlink(StrEnum):
    """How a version's change to the published weights is chosen."""

    LATTICE = "lattice"  # A bounded number of one-step moves.
    TERNARY = "ternary"  # Top-k with one magnitude per tensor.
    EXACT = "exact"  # Every change of the master weights.


class Recipe(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Hyperparameters. The defaults are those of the `default` preset."""

    step_count: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 12
    learning_rate: Positive = 0.35
    compression: Compression = Compression.TENSOR_TERNARY
    uplink_density: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.01
    upload_size_share: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.6
    """An update's expected size as a share of its bound. Indices that cluster take fewer bits."""
    norm_bound: Annotated[float, msgspec.Meta(gt=0, le=1000)] = 0.2
    """The largest Euclidean norm of an update, in the weights' own unit."""

    server_optimizer: ServerOptimizer = ServerOptimizer.KRONECKER
    server_rate: Positive = 0.6
    rate_decay_versions: Positive = 65.0
    """The version at which the server rate has halved."""
    rate_floor: Share = 0.1
    """The share of the server rate that remains, so that the model follows drift."""
    second_moment_decay: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.93
    damping: Positive = 1.3
    """Added to each root mean square, as a multiple of the shell's mean."""
    weight_decay: Share | None = None
    """The share of its distance from version 0 that a weight loses in a full-rate version.

    `None`: the planner chooses. Only the RMS optimizer applies it.
    """
    full_rate_update_count: Positive = 12.0
    """With fewer updates, the mean is noisier and the server rate is lower."""

    downlink: Downlink = Downlink.LATTICE
    downlink_shares: tuple[Share, Share, Share] = (0.21, 0.008, 0.004)
    """The share of the daily budget for each shell's deltas."""
    initial_move_boost: Annotated[float, msgspec.Meta(ge=0, le=100)] = 5.0
    """The first versions may exceed the move limit by this multiple, which fades over hours."""
    dead_zone: Positive = 0.75
    """The distance from the master weight, in lattice steps, at which an index moves."""

    maximum_shell_count: Annotated[int, msgspec.Meta(ge=1, le=3)] = 3
    shortest_round_seconds: Positive = 180.0
    maximum_daily_contacts: Positive | None = None
    """Bounds a device's training time and flash writes. `None`: the pace follows the learning."""
    minimum_cohort_size: Positive = 8.0
    """Rounds get longer until the cohort has this size, or is a quarter of the fleet."""

    fixed_names: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """The fields that were set to their default value, which the planner would else replace."""

    def is_set(self, name: str) -> bool:
        """Return whether a user or a preset has chosen the field `name`."""
        return name in (self.fixed_names or ()) or getattr(self, name) != getattr(Recipe(), name)

    @property
    def needs_fine_lattice(self) -> bool:
        """Whether the downlink publishes real values instead of single steps."""
        return self.downlink != Downlink.LATTICE


_DEFAULTS_0_2 = Recipe(
    server_optimizer=ServerOptimizer.RMS,
    server_rate=0.9,
    rate_decay_versions=130.0,
    second_moment_decay=0.98,
    damping=0.9,
    full_rate_update_count=60.0,
)


def change_recipe(recipe: Recipe, values: Mapping[str, Any], strict: bool = True) -> Recipe:
    """Return `recipe` with a user's `values`. Raises `msgspec.ValidationError`."""
    changed = msgspec.convert(msgspec.to_builtins(recipe) | values, Recipe, strict=strict)
    omitted_values = {value for name, value in asdict(Recipe()).items() if name not in values}
    if "fixed_names" in values or omitted_values <= {None, msgspec.UNSET}:  # A whole recipe.
        return changed
    names = [name for name in values if values[name] is not None and not changed.is_set(name)]
    return replace(changed, fixed_names=(*(changed.fixed_names or ()), *names) or msgspec.UNSET)


def upgrade_recipe(recipe: Recipe) -> Recipe:
    """Return `recipe` with today's default in place of each default of release 0.2.0."""
    is_rms = recipe.server_optimizer == _DEFAULTS_0_2.server_optimizer
    names = [n for n, value in asdict(recipe).items() if value == getattr(_DEFAULTS_0_2, n)]
    values = {name: getattr(Recipe(), name) for name in names if is_rms}
    return replace(recipe, **values | {"fixed_names": msgspec.UNSET})


# Presets with an exact downlink have the default server rate, in steps of their finer lattice.
PRESETS: dict[Preset, Recipe] = {
    "default": Recipe(),
    "stc": Recipe(
        compression=Compression.TENSOR_TERNARY,
        server_optimizer=ServerOptimizer.SGD,
        learning_rate=1.5,
        norm_bound=0.4,
        server_rate=11.0,
        rate_decay_versions=170.0,
        full_rate_update_count=68.0,
        downlink_shares=(0.33, 0.005, 0.003),
        downlink=Downlink.TERNARY,
    ),
    "naive": Recipe(server_rate=150.0, downlink=Downlink.EXACT),
    "narrowest": Recipe(maximum_shell_count=1),
    "local": Recipe(step_count=2, learning_rate=1.0),  # More steps overfit one device.
    "uncompressed": Recipe(
        compression=Compression.EXACT,
        uplink_density=1.0,
        server_rate=150.0,
        downlink=Downlink.EXACT,
    ),
}
