"""Converts between `Control` and the four records that hold it. Each has one kind of writer.

| Record | Written by | Compared by |
|---|---|---|
| `StoredSettings` | The operator | Every commit of a gateway, seal and publication |
| `DeviceCounts` | An enrollment | Every enrollment |
| `Observations` | The leader | |
| `StoredPlan` | `control.set_plan`, with whichever of those has changed | Every seal |

So an enrollment or a measurement invalidates no decision of a gateway, and no merge.

With several models, a change writes only the plan of the model that it names. The others' plans
then read as outdated, and their leaders replace them.
"""

from typing import NamedTuple

from msgspec.structs import asdict, replace

from sparsefed.budget.plan import Plan
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.devices.records import (
    DeviceCounts,
)
from sparsefed.coordinator.fleet.records import (
    StoredSettings,
)
from sparsefed.coordinator.fleet.registry import AddedModel, combine_settings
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
    settings, models = control.settings, control.models
    if control.fleet_settings is not None:
        settings, models = (
            control.fleet_settings,
            models.replace_settings(control.model_id, settings),
        )
    return ControlParts(
        StoredSettings(replace(settings, budget_share=None), control.sites_digest, models),
        DeviceCounts(control.device_counts),
        Observations(*(getattr(control, name) for name in Observations.__struct_fields__)),
        StoredPlan(control.plan, control.schedule_origin, sum(control.device_counts.values())),
    )


def join_control(parts: ControlParts) -> Control:
    """Return the default model's."""
    settings, models, plan = parts.settings.settings, parts.settings.models, parts.plan.plan
    if models.last_id:
        share = models.default_share
        settings = replace(settings, budget_share=share if models.added else None)
        if plan.budget_share != share:
            plan = replace(plan, budget_share=share, is_outdated=True)
    return _create_control(parts, settings, plan)


def join_added_control(parts: ControlParts, model: AddedModel, daily_bytes: int) -> Control:
    """`daily_bytes` is the budget in the default model's plan, which holds for all models."""
    fleet_settings, plan = parts.settings.settings, parts.plan.plan
    settings = replace(combine_settings(fleet_settings, model.settings), daily_bytes=daily_bytes)
    device_count = sum(parts.counts.by_tier.values())
    if (plan.daily_bytes, parts.plan.device_count) != (daily_bytes, device_count):
        plan = replace(plan, daily_bytes=daily_bytes, is_outdated=True)
    control = _create_control(parts, settings, plan)
    return replace(control, model_id=model.model_id, fleet_settings=fleet_settings)


def _create_control(parts: ControlParts, settings: Settings, plan: Plan) -> Control:
    return Control(
        settings=settings,
        models=parts.settings.models,
        sites_digest=parts.settings.sites_digest,
        device_counts=parts.counts.by_tier,
        plan=plan,
        schedule_origin=parts.plan.schedule_origin,
        **asdict(parts.observations),
    )
