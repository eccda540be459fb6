"""Where a plan spends one device's daily budget."""

import msgspec

from sparsefed.budget.costs import (
    compute_contact_bytes,
    compute_mean_upload_bytes,
    compute_payload_expansion,
    estimate_download_bytes,
)
from sparsefed.budget.plan import Plan
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.tiers import get_shell_count

OFFLINE_DAYS = 7
MODEL_AGE_DAYS = 30
"""The age of the model that the estimate for a new device assumes."""


class TierBreakdown(msgspec.Struct, frozen=True, kw_only=True):
    """One tier's arithmetic when every version uses its whole move limit."""

    device_count: int
    parameter_count: int
    daily_contacts: float
    daily_updates: float
    nonzero_count: int
    upload_bytes: float
    move_limit: float
    download_bytes: float
    daily_overhead_bytes: float
    daily_uplink_bytes: float
    daily_downlink_bytes: float
    daily_reserve_bytes: float
    offline_catch_up_days: float
    new_device_catch_up_days: float


def compute_breakdown(manifest: Manifest, plan: Plan, tier: int) -> TierBreakdown:
    """Return the byte arithmetic of a device of `tier`."""
    shell_count = min(get_shell_count(tier, manifest), plan.maximum_shell_count)
    shells, period = plan.shells[:shell_count], plan.get_contact_slots(tier)
    contacts = plan.rounds_per_day / period
    upload_bytes = plan.recipe.upload_size_share * compute_mean_upload_bytes(
        shells[0].upload_bytes, shells[-1].upload_bytes, plan.wide_round_share
    )
    download_bytes = period * sum(shell.version_bytes for shell in shells)
    expansion = compute_payload_expansion(plan.daily_bytes)
    payload_bytes = upload_bytes / plan.contacts_per_turn + download_bytes
    scheduled_bytes = contacts * compute_contact_bytes(payload_bytes, expansion)

    # While a device catches up, it keeps training at the narrowest width if it has a wider one.
    narrow_payload = shells[0].upload_bytes / plan.contacts_per_turn
    narrow_payload += period * shells[0].version_bytes
    narrow_bytes = (
        contacts * compute_contact_bytes(narrow_payload, expansion) if shell_count > 1 else 0
    )

    def estimate_catch_up_days(stale_days: float) -> float:
        version_count = stale_days * plan.rounds_per_day
        backlog_bytes = sum(
            estimate_download_bytes(
                manifest, plan.recipe.downlink, index, shell.move_limit, version_count
            )
            for index, shell in enumerate(shells)
        )
        return compute_contact_bytes(backlog_bytes, expansion) / (plan.daily_bytes - narrow_bytes)

    return TierBreakdown(
        device_count=plan.tiers[tier].device_count,
        parameter_count=manifest.shell_bounds[shell_count],
        daily_contacts=contacts,
        daily_updates=contacts / plan.contacts_per_turn,
        nonzero_count=shells[-1].nonzero_count,
        upload_bytes=upload_bytes,
        move_limit=sum(shell.move_limit for shell in shells),
        download_bytes=download_bytes,
        daily_overhead_bytes=scheduled_bytes - contacts * payload_bytes,
        daily_uplink_bytes=contacts * upload_bytes / plan.contacts_per_turn,
        daily_downlink_bytes=contacts * download_bytes,
        daily_reserve_bytes=plan.daily_bytes - scheduled_bytes,
        offline_catch_up_days=estimate_catch_up_days(OFFLINE_DAYS),
        new_device_catch_up_days=estimate_catch_up_days(MODEL_AGE_DAYS),
    )
