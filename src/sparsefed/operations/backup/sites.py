"""Decides the fleet's and the sites' settings with which a restored cluster starts to serve.

The directories may lack the operator's last change, so a recorded value never loosens the backup's.
"""

from collections.abc import Mapping
from typing import Any

from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS, SiteSettings
from sparsefed.coordinator.devices.restrictions import SettingIndex, SettingValue
from sparsefed.coordinator.state.records import Control
from sparsefed.operations.changes.sites import apply_site_changes


def select_fleet_restrictions(
    settings: Settings, recorded: SettingIndex, automatic_bytes: int
) -> dict[str, SettingValue]:
    """Return the `recorded` values that are stricter than the backup's `settings`."""
    changes = dict[str, SettingValue]()
    budget, widening = (recorded.find_entry(None, name) for name in ("daily_bytes", "widening"))
    if budget and int(budget.value or automatic_bytes) < (settings.daily_bytes or automatic_bytes):
        changes["daily_bytes"] = budget.value
    if widening and widening.value == "off" != settings.widening:
        changes["widening"] = widening.value
    return changes


def restore_sites(
    sites: Mapping[str, SiteSettings],
    changes: Mapping[str, Mapping[str, Any]],
    recorded: SettingIndex,
    saved: Control,
    restored: Control,
) -> dict[str, SiteSettings]:
    """Return the backup's `sites` with the `recorded` restrictions, and then with `changes`."""
    result = dict(sites)
    for name in sorted({*sites, *(entry.site for entry in recorded.list_entries() if entry.site)}):
        site, fields = sites.get(name, DEFAULT_SITE_SETTINGS), dict[str, SettingValue]()
        if entry := recorded.find_entry(name, "daily_bytes"):
            fields["daily_bytes"] = _restrict_budget(site, entry.value, recorded, saved, restored)
        entry = recorded.find_entry(name, "widening")
        if entry and (entry.value or restored.settings.widening) == "off" != site.widening:
            fields["widening"] = entry.value
        if (entry := recorded.find_entry(name, "sharing")) and entry.value == "none":
            fields["sharing"] = entry.value
        apply_site_changes(result, name, fields)
    for name, site_changes in changes.items():
        apply_site_changes(result, name, site_changes)
    return result


def _restrict_budget(
    site: SiteSettings, value: SettingValue, recorded: SettingIndex, saved: Control, final: Control
) -> int | None:
    """Return the own budget of the backup's `site`, whose recorded one is `value`."""
    if value is None:
        return site.daily_bytes if (site.daily_bytes or 0) <= final.plan.daily_bytes else None
    if site.daily_bytes:
        return min(site.daily_bytes, int(value))
    fleet_bytes = max(saved.plan.daily_bytes, final.plan.daily_bytes)
    # A site that is below the fleet's later budget keeps a limit when the operator sets that again.
    fleet_entry = recorded.find_entry(None, "daily_bytes")
    later_bytes = int(fleet_entry.value or 0) if fleet_entry else 0
    return min(int(value), fleet_bytes) if int(value) <= max(fleet_bytes, later_bytes) else None
