"""Divides what is left of a device's daily budget between this contact and the later ones."""

import dataclasses
import functools
import math

from sparsefed.budget.costs import (
    CONTACT_OVERHEAD_BYTES,
    PAYLOAD_EXPANSION,
    compute_mean_upload_bytes,
    compute_payload_expansion,
    compute_split_overhead_bytes,
)
from sparsefed.coordinator.devices.ledger_counts import get_dated_bytes
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.gateway.decision import RequestContext
from sparsefed.coordinator.gateway.ledger import get_spent_bytes, get_withheld_bytes
from sparsefed.coordinator.gateway.shares import compute_charge_limit
from sparsefed.protocol.messages import CheckIn
from sparsefed.protocol.slack import (
    compute_download_slack_bytes,
    compute_margin_bytes,
    compute_reset_bytes,
    compute_response_limit,
    count_retransmissions,
)
from sparsefed.units import SECONDS_PER_DAY

# With the reply around it, this is one segment. The forecaster's manifest has about 850 bytes.
_SMALL_MANIFEST_BYTES = 1_200
_OFFER_FRAMING_BYTES = 350
_OPTIONAL_UPLOAD_SHARE = 0.9


def compute_wire_limit(
    context: RequestContext, record: DeviceRecord, check_in: CheckIn, reserve: float = 0.0
) -> int:
    """Return the payload bytes that the device's wire meter allows in this contact.

    The limit assumes full segments and no slack. A device fits its update to what it has left.
    """
    plan = context.view.control.plan
    spent_bytes = get_spent_bytes(record.ledger, check_in)
    spent_bytes += get_withheld_bytes(record.ledger, check_in)
    wire_bytes = plan.daily_bytes - spent_bytes - plan.contact_overhead_bytes
    return math.floor((wire_bytes - reserve) / PAYLOAD_EXPANSION)


def compute_download_limit(
    context: RequestContext, record: DeviceRecord, check_in: CheckIn, reserve: float = 0.0
) -> int:
    """Return the payload bytes that fit with their headers and retransmissions; may be negative."""
    slack_bytes, payload_share = _compute_download_terms(context.view.control.plan.daily_bytes)
    limit = compute_wire_limit(context, record, check_in, reserve + slack_bytes)
    return math.floor(limit * payload_share) - record.ledger.replayed_bytes


def compute_piece_limit(context: RequestContext, record: DeviceRecord, check_in: CheckIn) -> int:
    """Return the payload bytes of one response that fit even if each segment arrives twice."""
    daily_bytes = context.view.control.plan.daily_bytes
    payload_bytes = compute_wire_limit(context, record, check_in) - record.ledger.replayed_bytes
    wire_bytes = math.floor(payload_bytes * PAYLOAD_EXPANSION) + compute_margin_bytes(daily_bytes)
    return max(compute_response_limit(daily_bytes, wire_bytes), 0)


def exceeds_previous_day(
    context: RequestContext, record: DeviceRecord, check_in: CheckIn, download_bytes: int
) -> bool:
    """Return whether the meter would end the download before it has read the reply's new day."""
    if not (download_bytes and check_in.is_day_end_unknown and check_in.day < record.ledger.day):
        return False
    return download_bytes > _compute_response_limit(context, record, check_in)


def _compute_response_limit(
    context: RequestContext, record: DeviceRecord, check_in: CheckIn
) -> int:
    """Like `compute_download_limit`, for the meter's state before it has read the reply."""
    if check_in.is_day_end_unknown:
        check_in = dataclasses.replace(check_in, is_day_running=True)
    return compute_download_limit(context, record, check_in)


@functools.lru_cache
def _compute_download_terms(daily_bytes: int) -> tuple[float, float]:
    """Return the bytes that a download must leave, and its payload relative to full segments."""
    expansion = compute_payload_expansion(daily_bytes)
    # The check-in has counted the meter's margin.
    slack_bytes = compute_download_slack_bytes(daily_bytes) - compute_margin_bytes(daily_bytes)
    overhead_bytes = compute_split_overhead_bytes(expansion) + compute_reset_bytes(daily_bytes)
    return slack_bytes + overhead_bytes, PAYLOAD_EXPANSION / expansion


def compute_offer_limit(context: RequestContext, record: DeviceRecord, check_in: CheckIn) -> int:
    """Return the bytes that the manifest of a model offer may have.

    A device that has lost its meter reports its budget as spent, but may need the new model to run
    at all. It gets a small manifest if the margin pays for that and for its retransmissions.
    """
    daily_bytes = context.view.control.plan.daily_bytes
    packet_bytes = compute_margin_bytes(daily_bytes) // (count_retransmissions(daily_bytes) + 1)
    small_bytes = min(packet_bytes - _OFFER_FRAMING_BYTES, _SMALL_MANIFEST_BYTES)
    limit = _compute_response_limit(context, record, check_in)
    return max(min(limit, compute_piece_limit(context, record, check_in)), small_bytes, 0)


def compute_payload_limits(
    context: RequestContext, record: DeviceRecord, check_in: CheckIn, shell_count: int
) -> list[int]:
    """Return, by shell, the payload bytes that this contact may use if it goes as far as the shell.

    An outer shell gets only what the inner ones do not need for the rest of the day. A device that
    is widening therefore stays current, and keeps training, at a narrower width.
    """
    plan = context.view.control.plan
    ledger_bytes = compute_charge_limit(context, record) - record.ledger.charged_bytes
    period_seconds = plan.tiers[
        record.enrollment.tier
    ].later_period_seconds or context.view.schedule.get_period_seconds(record.enrollment.tier)
    seconds_left = min(context.day_end - context.get_next_check_in(record), SECONDS_PER_DAY)
    later_contact_count = max(0, math.ceil(seconds_left / period_seconds))
    reserves = [
        later_contact_count * _estimate_contact_bytes(context, record, shell) if shell else 0
        for shell in range(shell_count)
    ]
    limits = [compute_download_limit(context, record, check_in, reserve) for reserve in reserves]
    is_first = not record.ledger.charged_bytes
    is_first &= get_dated_bytes(record.ledger) < CONTACT_OVERHEAD_BYTES
    if is_first or (context.view.control.models.added and record.progress.transfer_day < 0):
        # No later day has more room than this first contact, so the device may omit values.
        limits[0] += math.floor(_OPTIONAL_UPLOAD_SHARE * plan.shells[0].upload_bytes)
    return [min(ledger_bytes, limit) for limit in limits]


def _estimate_contact_bytes(
    context: RequestContext, record: DeviceRecord, shell_count: int
) -> float:
    plan = context.view.control.plan
    shells = plan.shells[:shell_count]
    version_count = plan.get_contact_slots(record.enrollment.tier)
    upload_bytes = compute_mean_upload_bytes(
        shells[0].upload_bytes, shells[-1].upload_bytes, plan.wide_round_share
    )
    payload = version_count * sum(shell.version_bytes for shell in shells) + upload_bytes
    return plan.contact_overhead_bytes + PAYLOAD_EXPANSION * payload
