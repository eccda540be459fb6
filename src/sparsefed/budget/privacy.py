"""Plans training with local differential privacy, where a device has one update, or one a year.

The devices that train at once are divided into `VERSION_COUNT` cohorts. With a yearly allowance,
that is only a part of the fleet. Each of the others gets its own time of the year, so that versions
keep coming. journal/privacy.md has the measurements.
"""

import math

import msgspec
from msgspec.structs import replace

from sparsefed.budget.regularization import has_room_for_more_steps, is_tuned_forecaster
from sparsefed.budget.settings import Settings
from sparsefed.compression.update import Compression
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.privacy import YEAR_DAY_COUNT, YEAR_SECONDS

VERSION_COUNT = 32
RECOMMENDED_DEVICE_COUNT = 10_000
"""In a smaller fleet, noise takes most of what training could add."""
MAXIMUM_COHORT_SIZE = 5_000
_SMALL_COHORT_SIZE = 8
_DENSITY = 0.5  # Near the optimum for the signs of normal values.
_MAXIMUM_NONZERO_COUNT = 1 << 16  # The smallest tier has no memory to select more.
_INITIAL_DEVICE_COUNT = 40_000
_MAXIMUM_INITIAL_SHARE = 0.5
_WINDOW_SHARE = 1 / 12
"""Of a year. It has several turns of each device, and tolerates downtime in the device's year."""
_DAILY_VERSION_COUNT = 8
_STEP_COUNT = 48  # A device trains only once.
_DEFAULT_RECIPE_VALUES = {
    "norm_bound": 0.02,
    "server_rate": 1.2,
    "rate_decay_versions": 30.0,
    "downlink_shares": (0.4, 0.0, 0.0),
}


class PrivacyPlan(msgspec.Struct, frozen=True, kw_only=True):
    epsilon: float
    is_yearly: bool
    initial_share: float = 1.0
    """Of the devices, which may train at any time of the year."""

    def describe(self) -> str:
        period = "a year" if self.is_yearly else "in its life"
        return f"local, epsilon {self.epsilon:g}; a device has one update {period}"

    def is_in_window(self, rank: int, time: float) -> bool:
        """Return whether a device with an unspent allowance may train at the cluster's `time`."""
        position = rank * math.sqrt(2) % 1
        if position < self.initial_share:
            return True
        start = (position - self.initial_share) / (1 - self.initial_share)
        return (time / YEAR_SECONDS - start) % 1 < _WINDOW_SHARE

    def count_daily_updates(self, device_count: int) -> float:
        """Return the updates a day after the first versions."""
        return (1 - self.initial_share) * device_count / YEAR_DAY_COUNT


def create_privacy_plan(settings: Settings, device_count: int) -> PrivacyPlan | None:
    if settings.privacy_epsilon is None:
        return None
    share = min(_INITIAL_DEVICE_COUNT / max(device_count, 1), _MAXIMUM_INITIAL_SHARE)
    return PrivacyPlan(
        epsilon=settings.privacy_epsilon,
        is_yearly=settings.is_privacy_yearly,
        initial_share=share if settings.is_privacy_yearly else 1.0,
    )


def derive_private_settings(settings: Settings, manifest: Manifest, device_count: int) -> Settings:
    """Return `settings` with the cohort and the recipe that randomized updates need."""
    if settings.privacy_epsilon is None:
        return settings
    recipe = settings.get_recipe()
    defaults = {k: value for k, value in _DEFAULT_RECIPE_VALUES.items() if not recipe.is_set(k)}
    has_room = is_tuned_forecaster(manifest) and has_room_for_more_steps(manifest, device_count)
    if has_room and not recipe.is_set("step_count"):
        defaults["step_count"] = _STEP_COUNT
    recipe = replace(
        recipe,
        maximum_shell_count=1,
        compression=Compression.GLOBAL_TERNARY,
        uplink_density=min(_DENSITY, _MAXIMUM_NONZERO_COUNT / manifest.shell_bounds[1]),
        upload_size_share=1.0,
        **defaults,
    )
    cohort_size = max(device_count / VERSION_COUNT, min(device_count / 4, _SMALL_COHORT_SIZE), 1)
    cohort_size = settings.cohort_size or min(round(cohort_size), MAXIMUM_COHORT_SIZE)
    return replace(settings, recipe=recipe, cohort_size=cohort_size)


def count_version_updates(privacy: PrivacyPlan, cohort_size: float, device_count: int) -> float:
    """Return the number of updates for which a version is planned."""
    first_count = min(cohort_size, privacy.initial_share * device_count / VERSION_COUNT)
    later_count = privacy.count_daily_updates(device_count) / _DAILY_VERSION_COUNT
    count = max(first_count, min(later_count, MAXIMUM_COHORT_SIZE))
    return count if privacy.is_yearly else cohort_size
