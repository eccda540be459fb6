"""Checks the sites' budgets against every plan that the leader may choose by itself."""

import contextlib
from collections.abc import Mapping

from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.sites import SiteSettings, check_site_budgets, compute_minimum_site_bytes
from sparsefed.coordinator.state.records import Control
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.manifest_transfer import compress_manifest
from sparsefed.protocol.tiers import TIERS

# The minimum grows with the fleet. It is computed for this size too, so that no enrollment up to it
# has to be refused halfway through an inventory.
_REFERENCE_DEVICE_COUNT = 50_000
_TOLERATED_GROWTH_FACTOR = 1.1


def find_minimum_site_bytes(manifest: Manifest, control: Control) -> int:
    """Return the smallest site budget that suffices now, at later paces and in a larger fleet."""
    plans = [control.plan]
    paces = {*list(Pace)[list(Pace).index(control.progress.pace) :], Pace.NORMAL}
    reference_counts = {min(TIERS): _REFERENCE_DEVICE_COUNT}
    # Settings of an earlier release that cannot be planned keep their plan.
    with contextlib.suppress(InputError):
        for counts in control.device_counts, reference_counts:
            plans += [create_plan(manifest, control.settings, counts, pace=p) for p in paces]
    manifest_bytes = count_manifest_bytes(manifest, control)
    return max(compute_minimum_site_bytes(manifest, plan, manifest_bytes) for plan in plans)


def count_manifest_bytes(manifest: Manifest, control: Control) -> int:
    """Return what each new device downloads first. It is enrolled with the default model's."""
    return len(compress_manifest(manifest)) if control.model_id else 0


def check_sites(sites: Mapping[str, SiteSettings], manifest: Manifest, control: Control) -> None:
    """Raise InputError if the budget of one of `sites` is too small for `control`."""
    if _has_budgets(sites):
        check_site_budgets(sites, find_minimum_site_bytes(manifest, control))


def check_sites_after_change(
    sites: Mapping[str, SiteSettings], manifest: Manifest, previous: Control, control: Control
) -> None:
    """Like `check_sites`, for a change from `previous`.

    A budget of an earlier release may already be too small. It blocks only a much higher minimum.
    """
    if not _has_budgets(sites):
        return
    previous_bytes, minimum_bytes = (
        find_minimum_site_bytes(manifest, item) for item in (previous, control)
    )
    if minimum_bytes <= _TOLERATED_GROWTH_FACTOR * previous_bytes:
        sites = {n: site for n, site in sites.items() if (site.daily_bytes or 0) >= previous_bytes}
    check_site_budgets(sites, minimum_bytes)


def _has_budgets(sites: Mapping[str, SiteSettings]) -> bool:
    return any(site.daily_bytes is not None for site in sites.values())
