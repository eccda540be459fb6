"""Changes one site's settings. No device record is read or written."""

from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import asdict

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS, SiteSettings
from sparsefed.coordinator.devices.restrictions import select_site_values
from sparsefed.coordinator.fleet.records import Sites
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control_parts import split_control
from sparsefed.coordinator.state.model_shares import check_other_models
from sparsefed.coordinator.state.restriction_log import record_settings
from sparsefed.coordinator.state.site_budgets import check_sites
from sparsefed.coordinator.state.view import compare_plan, read_view
from sparsefed.errors import InputError
from sparsefed.operations.changes.messages import SiteRequest
from sparsefed.operations.enrollment import check_name

_MAXIMUM_SITE_COUNT = 25_000


def apply_site_changes(
    sites: dict[str, SiteSettings], name: str, changes: Mapping[str, Any]
) -> SiteSettings:
    """Change one of `sites`, and return its settings. The caller checks the budget."""
    fields = {**asdict(sites.get(name, DEFAULT_SITE_SETTINGS)), **changes}
    settings = sites[name] = msgspec.convert(fields, SiteSettings)
    if changes.keys() & {"training_hours", "time_zone"}:
        settings.check_hours()
    if settings == DEFAULT_SITE_SETTINGS:
        del sites[name]
    else:
        check_name("site", name)
    if len(sites) > _MAXIMUM_SITE_COUNT:
        raise InputError(f"at most {_MAXIMUM_SITE_COUNT:,} sites can have their own settings")
    return settings


async def change_site(context: CoordinatorContext, request: SiteRequest) -> SiteSettings | None:
    """Return the site's new settings, or None if `request.observed_revision` is out of date."""
    view = await read_view(context)
    settings = apply_site_changes(sites := dict(view.sites), request.site, request.changes)
    if "daily_bytes" in request.changes:
        check_sites({request.site: settings}, context.manifest, view.control)
        registry, daily_bytes = view.control.models, view.control.plan.daily_bytes
        await check_other_models(context, registry, daily_bytes, {request.site: settings})
    if view.revisions.settings != request.observed_revision:
        return None
    transaction = compare_plan(context, view)
    context.fleet.set_sites(transaction, split_control(view.control).settings, Sites(sites))
    values = select_site_values(settings, request.changes)
    await record_settings(context.metadata, transaction, {request.site: values})
    # After a change of the plan alone, `request.observed_revision` is still valid.
    is_committed = await transaction.commit(context.metadata)
    return settings if is_committed else await change_site(context, request)
