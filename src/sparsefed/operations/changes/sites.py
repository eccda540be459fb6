"""Changes one site's settings. No device record is read or written."""

import math

import msgspec
from msgspec.structs import asdict, replace

from sparsefed.budget.costs import PAYLOAD_EXPANSION
from sparsefed.budget.plan import Plan
from sparsefed.budget.settings import MAXIMUM_DAILY_BYTES
from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS, SiteSettings
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import CONTROL_KEY, SITES_KEY, Sites, encode_value
from sparsefed.coordinator.state.view import read_view
from sparsefed.errors import InputError
from sparsefed.operations.changes.messages import SiteRequest
from sparsefed.protocol.messages import compute_digest

_MAXIMUM_SITE_COUNT = 25_000
# Beside its overhead and its upload, a contact needs bytes for its download.
_MINIMUM_CONTACT_FACTOR = 1.5


async def change_site(context: CoordinatorContext, request: SiteRequest) -> SiteSettings | None:
    """Return the site's new settings, or None if `request.observed_revision` is out of date."""
    view = await read_view(context)
    fields = asdict(view.sites.get(request.site, DEFAULT_SITE_SETTINGS)) | request.changes
    settings = msgspec.convert(fields, SiteSettings)
    settings.check_hours()
    if "daily_bytes" in request.changes and settings.daily_bytes is not None:
        check_site_budget(request.site, settings.daily_bytes, view.control.plan)
    sites = {**view.sites, request.site: settings}
    if settings == DEFAULT_SITE_SETTINGS:
        del sites[request.site]
    if len(sites) > _MAXIMUM_SITE_COUNT:
        raise InputError(f"at most {_MAXIMUM_SITE_COUNT:,} sites can have their own settings")
    value = encode_value(Sites(sites))
    control = replace(view.control, sites_digest=compute_digest(value))
    puts = {SITES_KEY: value, CONTROL_KEY: encode_value(control)}
    is_committed = await context.metadata.transact({CONTROL_KEY: request.observed_revision}, puts)
    return settings if is_committed else None


def check_site_budget(site: str, daily_bytes: int, plan: Plan) -> None:
    """Raise InputError unless `daily_bytes` pays for one contact of `plan` a day."""
    contact_bytes = plan.contact_overhead_bytes + PAYLOAD_EXPANSION * plan.shells[0].upload_bytes
    minimum_bytes = min(math.ceil(_MINIMUM_CONTACT_FACTOR * contact_bytes), plan.daily_bytes)
    if not minimum_bytes <= daily_bytes <= MAXIMUM_DAILY_BYTES:
        raise InputError(
            f"daily_bytes of the site {site!r} must be between {minimum_bytes:,}, which pays for "
            f"one contact, and {MAXIMUM_DAILY_BYTES:,}, not {daily_bytes:,}"
        )
