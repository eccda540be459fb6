"""Converts the one control record of releases before 0.4.0, in a cluster and in a backup alike."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import asdict, replace

from sparsefed.budget.participation import ParticipationPeak
from sparsefed.budget.plan import Plan
from sparsefed.budget.progress import Progress
from sparsefed.budget.recipe import upgrade_recipe
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.fleet.store import FleetStore
from sparsefed.coordinator.migration.formats import EARLIER_CLOCK_KEY
from sparsefed.coordinator.state.records import Control, Record, decode_value
from sparsefed.coordinator.state.schema import encode_control

CONTROL_KEY = "control"
"""Its absence keeps a node of an earlier release from serving, so no later record has this key."""


class EarlierControl(Record, frozen=True):
    settings: Settings
    device_counts: dict[int, int]
    plan: Plan
    schedule_origin: float
    participant_counts: dict[int, int] | None = None
    progress: Progress = msgspec.field(default_factory=Progress)
    sites_digest: bytes = b""
    participation_peak: ParticipationPeak = msgspec.field(default_factory=ParticipationPeak)
    alarm_curve: tuple[float, ...] = ()
    alarm_limit: float = 1.0
    interval_seconds: int = 0
    release: int = 0
    """0 if `settings` and `plan` have the default recipe of release 0.2.0."""


def convert_control(value: bytes) -> dict[str, bytes]:
    """Return the values, by key, that replace the stored control record `value`."""
    fields = asdict(earlier := decode_value(EarlierControl, value))
    if not fields.pop("release"):
        recipe = earlier.settings.recipe and upgrade_recipe(earlier.settings.recipe)
        fields["settings"] = replace(earlier.settings, recipe=recipe)
        # A plan needs the manifest, which a backup does not have, so the leader makes the new one.
        fields["plan"] = replace(earlier.plan, is_outdated=True)
    return encode_control(Control(**fields))


def convert_header_values(values: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the values of a backup's header of any release in the current format."""
    converted = dict(values)
    if control := converted.pop(CONTROL_KEY, None):
        converted |= convert_control(control)
    if clock := converted.pop(EARLIER_CLOCK_KEY, None):
        converted[FleetStore.clock.key] = clock
    return converted
