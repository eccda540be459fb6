"""Keeps a small fleet, which has few rows, from overfitting them."""

import math

from msgspec.structs import replace

from sparsefed.budget.recipe import PRESETS, Recipe
from sparsefed.model.manifest import Manifest

FLEET_WEIGHT_DECAY = 0.6
"""Divided by the number of devices."""

# On this budget, for which the default rates were tuned, the move limits prevent overfitting.
_TUNED_DAILY_BYTES = 100_000
_LARGE_FLEET_SIZE = 800
_MINIMUM_DECAY_FACTOR = 1 / 8
_TUNED_FORECASTER_FORMATS = (2, 3)


def regularize_recipe(
    recipe: Recipe, manifest: Manifest, daily_bytes: int, fleet_size: int
) -> Recipe:
    """Return `recipe` with a weight decay, and with lower rates if a large budget needs them.

    Rates that an operator has chosen stay, and so do those of other models.
    """
    if recipe.weight_decay is None:
        recipe = replace(recipe, weight_decay=FLEET_WEIGHT_DECAY / max(fleet_size, 10))
    is_tuned = manifest.attributes.get("forecaster_format") in _TUNED_FORECASTER_FORMATS
    if not is_tuned or _get_rates(recipe) != _get_rates(PRESETS["default"]):
        return recipe
    factor = max(_TUNED_DAILY_BYTES / daily_bytes, fleet_size / _LARGE_FLEET_SIZE)
    factor = min(max(factor, _MINIMUM_DECAY_FACTOR), 1)
    return replace(
        recipe,
        learning_rate=recipe.learning_rate * math.sqrt(factor),
        rate_decay_versions=recipe.rate_decay_versions * factor,
        rate_floor=recipe.rate_floor * math.sqrt(factor),
    )


def _get_rates(recipe: Recipe) -> tuple[float, ...]:
    return recipe.learning_rate, recipe.server_rate, recipe.rate_decay_versions, recipe.rate_floor
