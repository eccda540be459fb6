"""Decides the verdict on an update. These functions do no I/O."""

from msgspec.structs import replace

from sparsefed.aggregation.screening import UpdateScreen
from sparsefed.aggregation.validation import compute_update_norm
from sparsefed.compression.codec import CodecError
from sparsefed.coordinator.devices.records import DeviceRecord, Receipt
from sparsefed.coordinator.gateway import ledger, privacy
from sparsefed.coordinator.gateway.decision import Decision, RequestContext
from sparsefed.coordinator.gateway.quarantine import screen_update
from sparsefed.coordinator.gateway.shares import compute_charge_limit
from sparsefed.coordinator.gateway.sites import find_pause
from sparsefed.protocol.messages import Action, Reason, Reply, UpdateHeader, Verdict


def decide_upload(
    context: RequestContext,
    record: DeviceRecord,
    header: UpdateHeader,
    payload: bytes,
    screen: UpdateScreen,
) -> Decision:
    """Decide on an authenticated, complete upload whose payload has `header.digest`."""
    if decision := _find_recorded_verdict(context, record, header):
        return decision
    if reason := _find_refusal(context, record, header):
        return _record_verdict(context, record, header, Verdict.REFUSED, reason)
    try:
        norm = compute_update_norm(payload, context.manifest.shell_bounds[header.shell_count])
    except CodecError:
        return _record_verdict(context, record, header, Verdict.REFUSED, Reason.INVALID_PAYLOAD)
    norm_bound = context.view.control.plan.shells[header.shell_count - 1].norm_bound
    if norm > norm_bound:
        return _record_verdict(context, record, header, Verdict.REFUSED, Reason.NORM_EXCEEDED)
    if context.view.control.plan.privacy is None:
        record = screen_update(context, screen, record, payload, norm / max(norm_bound, 1))
    elif privacy.is_sample(context, payload):
        record = privacy.count_update(context, record)
    else:
        return _record_verdict(context, record, header, Verdict.REFUSED, Reason.INVALID_PAYLOAD)
    record = ledger.charge_upload(record, header.size)
    record = record.replace_progress(acknowledged_version=header.base_version)
    decision = _record_verdict(context, record, header, Verdict.ACKNOWLEDGED, Reason.NONE)
    return decision._replace(stages_update=True)


def decide_query(
    context: RequestContext,
    record: DeviceRecord,
    header: UpdateHeader,
    has_base_weights: bool = True,
) -> Decision:
    """Return the verdict on a pending update, or ask for its payload if it can still be staged."""
    if decision := _find_recorded_verdict(context, record, header):
        return decision
    reason = _find_refusal(context, record, header)
    if not reason and not has_base_weights:
        reason = Reason.IDENTITY_MISMATCH
    if not reason and record.progress.upload_repeat_count >= ledger.MAXIMUM_REPEAT_COUNT:
        reason = Reason.TOO_MANY_REPEATS
    if reason:
        # Recording the refusal keeps a delayed copy of the upload from being accepted later.
        return _record_verdict(context, record, header, Verdict.REFUSED, reason)
    record = ledger.count_upload_repeat(ledger.charge_upload(record, header.size))
    return Decision(context.create_reply(record, action=Action.UPLOAD), record)


def _find_recorded_verdict(
    context: RequestContext, record: DeviceRecord, header: UpdateHeader
) -> Decision | None:
    receipt = record.progress.receipt
    if header.sequence > receipt.sequence:
        return None
    identity = (header.sequence, header.digest, header.base_version)
    if identity != (receipt.sequence, receipt.digest, receipt.base_version):
        return Decision(context.create_reply(record, verdict=Verdict.SUPERSEDED))
    return Decision(_create_verdict_reply(context, record))


def _find_refusal(context: RequestContext, record: DeviceRecord, header: UpdateHeader) -> Reason:
    head, plan = context.view.head, context.view.control.plan
    if record.enrollment.revoked:
        return Reason.REVOKED
    if head.sealed or header.base_version != head.version:
        return Reason.VERSION_CLOSED
    if record.progress.acknowledged_version == head.version:
        return Reason.ALREADY_CONTRIBUTED
    if record.progress.selected_version != head.version:
        return Reason.NOT_SELECTED
    # A paused cluster keeps its version open, so an assignment would otherwise never expire.
    if reason := find_pause(context, record) or privacy.find_refusal(context, record):
        return reason
    if not 1 <= header.shell_count <= context.get_shell_count(record):
        return Reason.INVALID_PAYLOAD
    if header.size > plan.shells[header.shell_count - 1].upload_bytes:
        return Reason.INVALID_PAYLOAD
    is_paid = header.size <= record.progress.upload_credit
    limit_bytes = plan.daily_bytes if is_paid else compute_charge_limit(context, record)
    if ledger.charge_upload(record, header.size).ledger.charged_bytes > limit_bytes:
        return Reason.OVER_BUDGET
    return Reason.NONE


def _record_verdict(
    context: RequestContext,
    record: DeviceRecord,
    header: UpdateHeader,
    verdict: Verdict,
    reason: Reason,
) -> Decision:
    record = ledger.close_upload(record).replace_progress(
        receipt=Receipt(header.sequence, header.digest, header.base_version, verdict, reason),
        selected_version=None,
    )
    daily_bytes = context.view.control.plan.daily_bytes
    if record.progress.contact and daily_bytes != record.ledger.daily_bytes:
        record = record.replace_progress(
            contact=replace(record.progress.contact, verdict_daily_bytes=daily_bytes)
        )
    return Decision(_create_verdict_reply(context, record), record)


def _create_verdict_reply(context: RequestContext, record: DeviceRecord) -> Reply:
    receipt = record.progress.receipt
    return context.create_reply(record, verdict=receipt.verdict, verdict_reason=receipt.reason)
