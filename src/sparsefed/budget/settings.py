"""What an operator chooses. The planner derives everything that is left out."""

import re
from collections.abc import Mapping
from typing import Any

import msgspec

from sparsefed.budget.recipe import PRESETS, Preset, Recipe, change_recipe
from sparsefed.errors import InputError
from sparsefed.protocol.addresses import ADDRESS_PATTERN, MAXIMUM_ANNOUNCED_COUNT, parse_address
from sparsefed.protocol.privacy import MAXIMUM_EPSILON, MINIMUM_EPSILON
from sparsefed.protocol.widening import Widening
from sparsefed.units import SECONDS_PER_DAY

MAXIMUM_DAILY_BYTES = 2**40
MAXIMUM_CONTROL_SHARE = 0.9


class Mode(msgspec.Struct, frozen=True):
    """What a baseline omits. It is outside `Recipe`, so that no override can lift the budget."""

    has_budget: bool = True
    is_federated: bool = True


_MODES: dict[Preset, Mode] = {
    "local": Mode(is_federated=False),
    "uncompressed": Mode(has_budget=False),
}


def get_mode(preset: Preset) -> Mode:
    return _MODES.get(preset, Mode())


class Settings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Training settings. `None` leaves a value to the planner."""

    preset: Preset = "default"
    daily_bytes: int | None = None
    cohort_size: int | None = None
    quorum: int | None = None
    round_seconds: float | None = None
    paused: bool = False
    recipe: Recipe | None = None
    """Replaces the preset's hyperparameters."""
    device_addresses: tuple[str, ...] | None = None
    """Announced to the devices, which prefer them to the addresses in their credentials."""
    widening: Widening | None = None
    """For the sites without their own. `None` is `DEFAULT_WIDENING`."""
    privacy_epsilon: float | None = None
    """Of the local differential privacy of each update. `None`: updates are not randomized."""
    is_privacy_yearly: bool = False
    """Whether a device has one randomized update a year, instead of one in its life."""
    minimum_update_count: int | None = None
    """No version with fewer updates is served or exported."""
    budget_share: float | None = None
    """The model's guaranteed part of `daily_bytes`. The default model has what the others leave."""
    minimum_tier: int | None = None
    """Devices of smaller tiers do not get the model. Only an added model has one."""
    control_share: float | None = None
    """Of the devices, which are in the two control groups. `None`: no device reports its impact."""

    def get_recipe(self) -> Recipe:
        return self.recipe or PRESETS[self.preset]

    def check_ranges(self) -> None:
        """Raise InputError for a value that no fleet could use."""
        limits = {
            "daily_bytes": (self.daily_bytes, MAXIMUM_DAILY_BYTES),
            "cohort_size": (self.cohort_size, 10**9),
            "quorum": (self.quorum, 10**9),
            "minimum_update_count": (self.minimum_update_count, 10**9),
            "round_seconds": (self.round_seconds, SECONDS_PER_DAY),
            "shortest_round_seconds": (self.get_recipe().shortest_round_seconds, SECONDS_PER_DAY),
            "maximum_daily_contacts": (self.get_recipe().maximum_daily_contacts, 10**9),
        }
        for name, (value, maximum) in limits.items():
            if value is not None and not 1 <= value <= maximum:
                raise InputError(f"{name} must be between 1 and {maximum:,}, not {value}")
        if self.budget_share is not None and not 0 < self.budget_share <= 1:
            raise InputError(f"budget_share must be between 0 and 1, not {self.budget_share}")
        if len(addresses := self.device_addresses or ()) > MAXIMUM_ANNOUNCED_COUNT:
            raise InputError(f"at most {MAXIMUM_ANNOUNCED_COUNT} device addresses can be announced")
        for address in addresses:
            if not re.match(ADDRESS_PATTERN, address):
                raise InputError(f"the device address {address!r} is not a valid HOST:PORT")
            parse_address(address)
        if not 0 <= (self.control_share or 0) <= MAXIMUM_CONTROL_SHARE:
            raise InputError(
                f"control_share must be between 0 and {MAXIMUM_CONTROL_SHARE}, "
                f"not {self.control_share}"
            )
        self._check_privacy()

    def _check_privacy(self) -> None:
        if (epsilon := self.privacy_epsilon) is None:
            if self.is_privacy_yearly:
                raise InputError("a yearly privacy allowance needs an epsilon")
        elif not MINIMUM_EPSILON <= epsilon <= MAXIMUM_EPSILON:
            raise InputError(
                f"the privacy epsilon must be between {MINIMUM_EPSILON} and {MAXIMUM_EPSILON:g}, "
                f"not {epsilon}"
            )
        elif self.preset != "default":
            raise InputError(f"a privacy epsilon needs the preset default, not {self.preset}")


def apply_changes(settings: Settings, changes: Mapping[str, Any]) -> Settings:
    """Return the settings of a running cluster after `changes`. A recipe changes single values."""
    fields = msgspec.to_builtins(settings) | changes
    if isinstance(changes.get("recipe"), dict):
        fields["recipe"] = change_recipe(settings.get_recipe(), changes["recipe"])
    changed = msgspec.convert(fields, Settings)
    # The manifest's lattice steps were chosen for these.
    fixed_values = {
        "preset": (settings.preset, changed.preset),
        "downlink": (settings.get_recipe().downlink, changed.get_recipe().downlink),
        # The enrollments have these.
        "privacy_epsilon": (settings.privacy_epsilon, changed.privacy_epsilon),
        "is_privacy_yearly": (settings.is_privacy_yearly, changed.is_privacy_yearly),
    }
    for name, (current, requested) in fixed_values.items():
        if current != requested:
            raise InputError(
                f"{name} is {current}; only a new cluster can change it to {requested}"
            )
    return changed


def get_default_daily_bytes(parameter_count: int) -> int:
    """Return the budget that is to the model as 10 MB a day is to 65 MB of float32 weights."""
    return parameter_count * 4 * 10 // 65
