"""Changes one site's settings. No device record is read or written."""

import msgspec
from msgspec.structs import asdict

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS, SiteSettings
from sparsefed.coordinator.fleet.records import Sites
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.site_budgets import check_sites
from sparsefed.coordinator.state.view import compare_plan, read_view
from sparsefed.errors import InputError
from sparsefed.operations.changes.messages import SiteRequest
from sparsefed.operations.enrollment import check_name

_MAXIMUM_SITE_COUNT = 25_000


async def change_site(context: CoordinatorContext, request: SiteRequest) -> SiteSettings | None:
    """Return the site's new settings, or None if `request.observed_revision` is out of date."""
    view = await read_view(context)
    fields = asdict(view.sites.get(request.site, DEFAULT_SITE_SETTINGS)) | request.changes
    settings = msgspec.convert(fields, SiteSettings)
    if request.changes.keys() & {"training_hours", "time_zone"}:
        settings.check_hours()
    if "daily_bytes" in request.changes:
        check_sites({request.site: settings}, context.manifest, view.control)
    sites = {**view.sites, request.site: settings}
    if settings == DEFAULT_SITE_SETTINGS:
        del sites[request.site]
    else:
        check_name("site", request.site)
    if len(sites) > _MAXIMUM_SITE_COUNT:
        raise InputError(f"at most {_MAXIMUM_SITE_COUNT:,} sites can have their own settings")
    if view.revisions.settings != request.observed_revision:
        return None
    transaction = compare_plan(context, view)
    context.fleet.set_sites(transaction, view.control.settings, Sites(sites))
    # After a change of the plan alone, `request.observed_revision` is still valid.
    is_committed = await transaction.commit(context.metadata)
    return settings if is_committed else await change_site(context, request)
