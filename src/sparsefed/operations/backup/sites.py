"""Decides the sites' settings with which a restored cluster starts to serve."""

from collections.abc import Iterable, Mapping
from typing import Any

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS, SiteSettings
from sparsefed.operations.changes.sites import apply_site_changes


def restore_sites(
    sites: Mapping[str, SiteSettings],
    changes: Mapping[str, Mapping[str, Any]],
    recorded_budgets: Iterable[Mapping[str, int]],
    fleet_bytes: int,
    unshared_sites: Iterable[str],
) -> dict[str, SiteSettings]:
    """Return the backup's `sites` with no budget above a recorded one, and then with `changes`.

    A record may be older than the backup, so it never raises a budget. A site that it does not
    name had the fleet's budget. Likewise, it only adds `unshared_sites`.
    """
    restored = dict(sites)
    for budgets in recorded_budgets:
        for name in restored.keys() | budgets.keys():
            site_bytes = restored.get(name, DEFAULT_SITE_SETTINGS).daily_bytes or fleet_bytes
            if budgets.get(name, fleet_bytes) < site_bytes:
                apply_site_changes(restored, name, {"daily_bytes": budgets.get(name)})
    for name in unshared_sites:
        apply_site_changes(restored, name, {"sharing": "none"})
    for name, site_changes in changes.items():
        apply_site_changes(restored, name, site_changes)
    return restored
