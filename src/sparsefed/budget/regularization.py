"""Adapts a recipe's defaults to the model, and to the fleet: a small one overfits its few rows."""

import math

from msgspec.structs import replace

from sparsefed.budget.recipe import Recipe
from sparsefed.compression.change import limit_nonzero_count
from sparsefed.model.manifest import Manifest

_FLEET_WEIGHT_DECAY = 0.15
_FULL_NOISE_FLEET_SIZE = 100
_NOISE_EXPONENT = 0.6
_MINIMUM_INPUT_NOISE = 0.15
_MAXIMUM_INPUT_NOISE = 2.0
# The forecaster's local rate rises as the noise falls, to at most 1.8.
_BASE_LEARNING_RATE = 0.5
_LEARNING_RATE_EXPONENT = -0.67
_MINIMUM_LEARNING_RATE = 0.2  # With 0.5, 100 real access points gained 0.3 points less.
# At the default rate, examples/pytorch learned less in a day than with release 0.2.0.
_OWN_MODEL_SERVER_RATE = 1.5
# An own model starts far from its optimum, in all shells. See journal/pytorch-modules.md.
_OWN_MODEL_WEIGHT_DECAY = 0.003
_MODULE_DEFAULTS = {"server_rate": 3.0, "downlink_shares": (0.1, 0.06, 0.06)}
_OWN_MODEL_NONZERO_COUNT = 2_000
_OWN_MODEL_DENSITY = 0.25
_OWN_MODEL_DAILY_BYTES_PER_NONZERO = 1_000
_TUNED_FORECASTER_FORMATS = (2, 3, 4)
_FORECASTER_NORM_BOUND = 0.6  # Far above the limit that these formats put on their change.
_LARGE_FLEET_SIZE = 500
_SMALL_PARAMETER_COUNT = 2_000_000  # Twice its steps are a quarter of the work at full size.
_DAILY_BYTES_PER_NONZERO = 60  # On a smaller budget, more contacts gain more than larger updates.


def regularize_recipe(recipe: Recipe, manifest: Manifest, fleet_size: int) -> Recipe:
    """Return `recipe` with the values that suit the fleet and the model in place of defaults."""
    noise = compute_input_noise(fleet_size)
    weight_decay = _FLEET_WEIGHT_DECAY * max(noise, 1) ** 2 / max(fleet_size, 10)
    changes: dict[str, object] = {"weight_decay": weight_decay}
    if is_tuned_forecaster(manifest):
        rate = _BASE_LEARNING_RATE * min(noise, 1) ** _LEARNING_RATE_EXPONENT
        rate = max(rate * min(fleet_size / _LARGE_FLEET_SIZE, 1), _MINIMUM_LEARNING_RATE)
        changes |= {"learning_rate": rate, "norm_bound": _FORECASTER_NORM_BOUND}
        if has_room_for_more_steps(manifest, fleet_size):
            changes["step_count"] = 2 * recipe.step_count
    elif "forecaster" not in manifest.attributes:
        changes["server_rate"] = _OWN_MODEL_SERVER_RATE
        changes["weight_decay"] = min(weight_decay, _OWN_MODEL_WEIGHT_DECAY)
        if "torch_module" in manifest.attributes:
            changes |= _MODULE_DEFAULTS
    names = [name for name in changes if not recipe.is_set(name)]
    return replace(recipe, **{name: changes[name] for name in names})


def count_first_day_nonzeros(recipe: Recipe, manifest: Manifest, daily_bytes: int) -> int:
    """Return the fewest values that an update has on a model's first day.

    `uplink_density` then counts on the whole model in every tier, as far as flash and budget allow.
    """
    if recipe.is_set("uplink_density") or not is_tuned_forecaster(manifest):
        return 0
    return min(
        math.ceil(recipe.uplink_density * manifest.parameter_count),
        limit_nonzero_count(manifest.shell_bounds[1], manifest.parameter_count),
        daily_bytes // _DAILY_BYTES_PER_NONZERO,
    )


def count_small_model_nonzeros(
    recipe: Recipe, manifest: Manifest, shell_count: int, daily_bytes: int
) -> int:
    """Return the fewest values in an update of an own model.

    1% of a small slice is a few values, whose bytes are negligible beside a contact's overhead.
    """
    if recipe.is_set("uplink_density") or "forecaster" in manifest.attributes:
        return 0
    return min(
        _OWN_MODEL_NONZERO_COUNT,
        math.ceil(_OWN_MODEL_DENSITY * manifest.shell_bounds[shell_count]),
        daily_bytes // _OWN_MODEL_DAILY_BYTES_PER_NONZERO,
    )


def is_tuned_forecaster(manifest: Manifest) -> bool:
    return manifest.attributes.get("forecaster_format") in _TUNED_FORECASTER_FORMATS


def has_room_for_more_steps(manifest: Manifest, fleet_size: int) -> bool:
    return (
        fleet_size >= _LARGE_FLEET_SIZE
        and manifest.parameter_count <= _SMALL_PARAMETER_COUNT
        # Agents of release 0.2.0 can train format 2, and do not limit their change.
        and manifest.attributes["forecaster_format"] != 2
    )


def compute_input_noise(fleet_size: int) -> float:
    noise: float = (_FULL_NOISE_FLEET_SIZE / max(fleet_size, 1)) ** _NOISE_EXPONENT
    return min(max(noise, _MINIMUM_INPUT_NOISE), _MAXIMUM_INPUT_NOISE)
