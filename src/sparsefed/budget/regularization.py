"""Keeps a small fleet, which has few rows, from overfitting them."""

from msgspec.structs import replace

from sparsefed.budget.recipe import Recipe
from sparsefed.model.manifest import Manifest

_FLEET_WEIGHT_DECAY = 0.15
_FULL_NOISE_FLEET_SIZE = 100
_NOISE_EXPONENT = 0.6
_MINIMUM_INPUT_NOISE = 0.15
_MAXIMUM_INPUT_NOISE = 2.0
# The forecaster's local rate rises as the noise falls, to at most 1.8.
_SMALL_FLEET_LEARNING_RATE = 0.5
_LEARNING_RATE_EXPONENT = -0.67
# At the default rate, examples/pytorch learned less in a day than with release 0.2.0.
_OWN_MODEL_SERVER_RATE = 1.5
_TUNED_FORECASTER_FORMATS = (2, 3)
_FORECASTER_NORM_BOUND = 0.6  # Far above the limit that these formats put on their change.


def regularize_recipe(recipe: Recipe, manifest: Manifest, fleet_size: int) -> Recipe:
    """Return `recipe` with the values that suit the fleet and the model in place of defaults."""
    noise = compute_input_noise(fleet_size)
    changes = {"weight_decay": _FLEET_WEIGHT_DECAY * max(noise, 1) ** 2 / max(fleet_size, 10)}
    if manifest.attributes.get("forecaster_format") in _TUNED_FORECASTER_FORMATS:
        rate = _SMALL_FLEET_LEARNING_RATE * min(noise, 1) ** _LEARNING_RATE_EXPONENT
        changes |= {"learning_rate": rate, "norm_bound": _FORECASTER_NORM_BOUND}
    elif "forecaster" not in manifest.attributes:
        changes["server_rate"] = _OWN_MODEL_SERVER_RATE
    names = [name for name in changes if not recipe.is_set(name)]
    return replace(recipe, **{name: changes[name] for name in names})


def compute_input_noise(fleet_size: int) -> float:
    noise: float = (_FULL_NOISE_FLEET_SIZE / max(fleet_size, 1)) ** _NOISE_EXPONENT
    return min(max(noise, _MINIMUM_INPUT_NOISE), _MAXIMUM_INPUT_NOISE)
