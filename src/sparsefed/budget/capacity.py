"""What a model's share of a daily budget pays for, by the arithmetic of the wire meter.

The cluster cannot know how a device connects, so this assumes the most expensive way: through a
load balancer or a proxy, over IPv6.
"""

import math

from sparsefed.budget.costs import (
    CONTACT_OVERHEAD_BYTES,
    compute_contact_bytes,
    compute_payload_expansion,
    compute_split_overhead_bytes,
    estimate_download_bytes,
    get_shell_size,
)
from sparsefed.budget.plan import MAXIMUM_RETAINED_VERSION_COUNT, Plan
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.slack import (
    compute_borrowed_slack_bytes,
    compute_download_slack_bytes,
    compute_ipv6_bytes,
    compute_margin_bytes,
    compute_reset_bytes,
    compute_response_limit,
    compute_upload_copy_bytes,
)

# For the codec's excess over a fixed number of bits per index, and the overhead of split responses.
_DENSE_DOWNLOAD_FACTOR = 1.5
# The target of a download is then the base of the next one, which is shorter.
_RETAINED_DOWNLOAD_COUNT = 2


def compute_download_capacity(daily_bytes: int, share: float) -> float:
    """Return the payload that a model can download in a day's first contact; may be negative."""
    share_bytes = int(share * daily_bytes)
    expansion = compute_payload_expansion(daily_bytes, is_gateway=False)
    size = share_bytes + compute_borrowed_slack_bytes(daily_bytes, share_bytes, is_gateway=False)
    size -= compute_download_slack_bytes(daily_bytes, is_gateway=False)
    size -= CONTACT_OVERHEAD_BYTES + compute_reset_bytes(daily_bytes)
    size -= compute_ipv6_bytes(daily_bytes)
    return (size - compute_split_overhead_bytes(expansion)) / expansion


def compute_manifest_capacity(daily_bytes: int, share: float) -> float:
    """Return the bytes of the largest manifest, which cannot be split over responses."""
    capacity_bytes = compute_download_capacity(daily_bytes, share)
    wire_bytes = int(capacity_bytes * compute_payload_expansion(daily_bytes))
    wire_bytes += compute_download_slack_bytes(daily_bytes)
    return min(capacity_bytes, compute_response_limit(daily_bytes, wire_bytes))


def compute_private_contact_bytes(daily_bytes: int, upload_bytes: int) -> int:
    """Return the room that the meter needs for a randomized update, which cannot be trimmed."""
    expansion = compute_payload_expansion(daily_bytes, is_gateway=False)
    size = math.ceil(compute_contact_bytes(upload_bytes, expansion))
    size += compute_upload_copy_bytes(daily_bytes, upload_bytes) + compute_ipv6_bytes(daily_bytes)
    return size + compute_download_slack_bytes(daily_bytes, is_gateway=False)


def is_contact_affordable(
    plan: Plan, download_bytes: float, manifest_bytes: int, daily_bytes: int
) -> bool:
    """Return whether the share of `daily_bytes` pays for a download and an update.

    On another day it must pay for `manifest_bytes`.
    """
    upload_bytes = plan.shells[0].upload_bytes
    if plan.privacy and compute_private_contact_bytes(daily_bytes, upload_bytes) > daily_bytes:
        return False
    share_bytes = int(plan.budget_share * daily_bytes)
    margin_bytes = compute_margin_bytes(daily_bytes)
    margin_bytes -= compute_borrowed_slack_bytes(daily_bytes, share_bytes, is_gateway=True)
    contact_bytes = compute_contact_bytes(download_bytes + upload_bytes)
    return (
        download_bytes <= compute_download_capacity(daily_bytes, plan.budget_share)
        and manifest_bytes <= compute_manifest_capacity(daily_bytes, plan.budget_share)
        and contact_bytes + max(margin_bytes, 0) <= share_bytes
    )


def estimate_daily_download_bytes(manifest: Manifest, plan: Plan, day_count: int = 1) -> float:
    """Return the payload that brings the narrowest slice forward by `day_count` days."""
    move_limit, version_count = plan.shells[0].move_limit, day_count * plan.rounds_per_day
    return estimate_download_bytes(manifest, plan.recipe.downlink, 0, move_limit, version_count)


def count_download_versions(manifest: Manifest, plan: Plan, daily_bytes: int) -> int:
    """Return how many versions must be retained, so that a first download never starts again.

    Earlier budgets may have moved every weight, so the plan does not bound that download.
    """
    size = get_shell_size(manifest, 0) * math.log2(2 * manifest.index_limit + 1) / 8
    capacity_bytes = max(compute_download_capacity(daily_bytes, plan.budget_share), 1)
    if size <= capacity_bytes:
        return 0
    day_count = math.ceil(_DENSE_DOWNLOAD_FACTOR * size / capacity_bytes)
    version_count = math.ceil(_RETAINED_DOWNLOAD_COUNT * day_count * plan.rounds_per_day)
    return min(version_count, MAXIMUM_RETAINED_VERSION_COUNT)
