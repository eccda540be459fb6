"""Converts between `Control` and the four records that hold it. Each has one kind of writer.

| Record | Written by | Compared by |
|---|---|---|
| `StoredSettings` | The operator | Every commit of a gateway, seal and publication |
| `DeviceCounts` | An enrollment | Every enrollment |
| `Observations` | The leader | |
| `StoredPlan` | `control.set_plan`, with whichever of those has changed | Every seal |

So an enrollment or a measurement invalidates no decision of a gateway, and no merge.
"""

from typing import NamedTuple

from msgspec.structs import asdict

from sparsefed.coordinator.devices.records import (
    DeviceCounts,
)
from sparsefed.coordinator.fleet.records import (
    StoredSettings,
)
from sparsefed.coordinator.models.records import (
    Observations,
    StoredPlan,
)
from sparsefed.coordinator.state.records import Control


class ControlParts(NamedTuple):
    settings: StoredSettings
    counts: DeviceCounts
    observations: Observations
    plan: StoredPlan


def split_control(control: Control) -> ControlParts:
    return ControlParts(
        StoredSettings(control.settings, control.sites_digest),
        DeviceCounts(control.device_counts),
        Observations(*(getattr(control, name) for name in Observations.__struct_fields__)),
        StoredPlan(control.plan, control.schedule_origin),
    )


def join_control(parts: ControlParts) -> Control:
    return Control(
        settings=parts.settings.settings,
        sites_digest=parts.settings.sites_digest,
        device_counts=parts.counts.by_tier,
        plan=parts.plan.plan,
        schedule_origin=parts.plan.schedule_origin,
        **asdict(parts.observations),
    )
