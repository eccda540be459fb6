"""Decides the reply to a check-in: the pending verdict, the download and the assignment."""

import dataclasses
from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from sparsefed.coordinator.devices.records import (
    AgentReport,
    Contact,
    DeviceRecord,
    ErrorReport,
    LossReport,
)
from sparsefed.coordinator.devices.totals.activity import has_missed_update
from sparsefed.coordinator.downloads.catch_up import (
    DifferenceReader,
    count_leading_shells,
    is_valid_step,
    plan_download,
    resume_download,
)
from sparsefed.coordinator.gateway import allowance, ledger, privacy, selection
from sparsefed.coordinator.gateway.credentials import KEY_SERIAL_BYTES
from sparsefed.coordinator.gateway.decision import Decision, RequestContext
from sparsefed.coordinator.gateway.model_announcements import describe_models
from sparsefed.coordinator.gateway.verdicts import decide_query
from sparsefed.coordinator.impact.reports import (
    NO_MEMBERSHIP,
    Membership,
    find_membership,
    update_impact_report,
)
from sparsefed.coordinator.rollouts.assignment import (
    find_assignment,
    list_held_versions,
    update_serving_report,
)
from sparsefed.coordinator.state.surges import compute_threshold, update_surge_report
from sparsefed.protocol.addresses import compute_address_checksum
from sparsefed.protocol.faults import DeviceFault, is_other_interval
from sparsefed.protocol.impact import ImpactGroup
from sparsefed.protocol.manifest_transfer import MAXIMUM_COMPRESSED_BYTES, compress_manifest
from sparsefed.protocol.messages import (
    DIGEST_BYTES,
    MAXIMUM_ERROR_PERCENT,
    MOVE_TAG_BYTES,
    Action,
    CheckIn,
    Identity,
    ModelOffer,
    Part,
    Reason,
    Reply,
    UpdateHeader,
    Verdict,
)
from sparsefed.protocol.serving import ServingAssignment
from sparsefed.protocol.widening import WIDENINGS


async def decide_check_in(
    context: RequestContext,
    device_number: int,
    record: DeviceRecord,
    check_in: CheckIn,
    read_difference: DifferenceReader,
) -> Decision:
    """Decide on an authenticated check-in that names at least one shell."""
    record, check_in = privacy.receive_check_in(context, record, check_in)
    if is_other_interval(check_in.interval_seconds, context.view.control.interval_seconds):
        faults = check_in.faults | DeviceFault.OTHER_INTERVAL.value
        check_in = dataclasses.replace(check_in, can_train=False, faults=faults)
    serving = find_assignment(
        context.view.rollouts, device_number, record.enrollment, check_in.agent_version
    )
    membership = find_membership(context.manifest, context.view, device_number, record, check_in)
    if membership.group is ImpactGroup.WITHOUT_VERSION:
        serving = ServingAssignment(0)
        check_in = dataclasses.replace(check_in, cannot_compare=True)  # It gets no candidate.
    impact_report = record.progress.impact_report
    if membership.is_sampled:
        impact_report = update_impact_report(
            impact_report, check_in, membership.reporting_group, context.view.clock.day
        )
    metered = replace(record, ledger=ledger.record_meter(record, check_in, context.view))
    report = update_surge_report(
        record.progress.surge_report, check_in.surge_counts, context.view.clock.day
    )
    metered = metered.replace_progress(surge_report=report, impact_report=impact_report)
    metered = selection.rebook_turn(context, metered)
    if 0 < record.ledger.daily_bytes < metered.ledger.daily_bytes:
        # The lower budget may have deferred the device to the next day.
        metered = selection.cancel_deferral(context, metered)
    if ledger.has_outdated_reserve(record.ledger, metered.ledger, check_in):
        # The reply carries the budget, so the next check-in has the matching reserve.
        # The new budget may not pay for that check-in, so this one counts as a contact.
        reply = context.create_reply(metered, action=Action.CHECK_IN)
        reply = _add_announcements(context, metered, check_in, reply, serving, membership)
        contact = _create_contact(context, metered, check_in, reply)
        return Decision(reply, _record_contact(metered, check_in, contact))
    decision = await _decide_reply(context, metered, check_in, serving, read_difference)
    reply = _add_announcements(context, metered, check_in, decision.reply, serving, membership)
    decision = decision._replace(reply=reply)
    has_lost_meter = metered.ledger.unmetered_bytes > record.ledger.unmetered_bytes
    has_lost_meter |= metered.ledger.may_reset_meter and not record.ledger.may_reset_meter
    has_report = (report, impact_report) != (
        record.progress.surge_report,
        record.progress.impact_report,
    )
    if decision.record is None and (has_lost_meter or has_report):
        decision = decision._replace(record=metered)
    return decision


def register_renewal_key(
    decision: Decision, record: DeviceRecord, digest: bytes | None, time: float
) -> Decision:
    """Add the key of a check-in to any decision, also for a device that cannot train."""
    if digest is None or len(digest) != DIGEST_BYTES:
        return decision
    if digest != record.enrollment.renewal_key_digest:
        serial = max(record.enrollment.renewal_key_serial + 1, int(time))
        record = (decision.record or record).replace_enrollment(
            renewal_key_digest=digest,
            renewal_key_serial=serial,
            has_replaced_key=record.enrollment.renewal_key_digest is not None,
        )
        decision = decision._replace(record=record)
    # `add_renewal_key_tag` signs the serial.
    tag = record.enrollment.renewal_key_serial.to_bytes(KEY_SERIAL_BYTES)
    reply = dataclasses.replace(
        decision.reply, has_renewal_key=True, renewal_key_tag=tag, unit_id=record.enrollment.unit_id
    )
    return decision._replace(reply=reply)


def _add_announcements(
    context: RequestContext,
    record: DeviceRecord,
    check_in: CheckIn,
    reply: Reply,
    serving: ServingAssignment | None = None,
    membership: Membership = NO_MEMBERSHIP,
) -> Reply:
    """Add the settings that every check-in gets."""
    control, fields = context.view.control, dict[str, Any]()
    if serving:
        fields["serving"] = serving
    if record.enrollment.has_moved:
        fields["move_tag"] = record.enrollment.get_location_digest()[:MOVE_TAG_BYTES]
    addresses = control.settings.device_addresses or ()
    if check_in.address_checksum != compute_address_checksum(addresses):
        fields["addresses"] = addresses
    if not record.model_id:
        fields |= describe_models(control.models, record.enrollment.tier, check_in)
    if threshold := compute_threshold(
        control.alarm_curve, control.alarm_limit, record.progress.surge_report
    ):
        fields["surge_threshold"] = threshold
    if membership.reporting_group:
        fields["impact_group"] = membership.reporting_group
    widening = context.get_widening(record)
    if membership.group is ImpactGroup.REACTIVE and widening != "off":
        widening = "reactive"
    if widening:
        fields["widening"] = WIDENINGS.index(widening)
    if privacy.is_unshared(context, record):
        fields["site_shares_nothing"] = True
    return dataclasses.replace(reply, **fields) if fields else reply


async def _decide_reply(
    context: RequestContext,
    record: DeviceRecord,
    check_in: CheckIn,
    serving: ServingAssignment | None,
    read_difference: DifferenceReader,
) -> Decision:
    if check_in.is_comparison_only:
        rollouts = context.view.rollouts
        report = update_serving_report(record.progress.serving_report, check_in, rollouts)
        record = record.replace_progress(serving_report=report)
        # P4: a device that is behind the head gets a catch-up or a reason.
        return Decision(context.create_reply(record, reason=Reason.NOT_SELECTED), record)
    if check_in.pending is None:
        is_superseded = check_in.sequence < record.progress.receipt.sequence
        verdict = Verdict.SUPERSEDED if is_superseded else None
        verdict_reason, queried_record = Reason.NONE, None
    else:
        has_base = _has_base_weights(check_in, check_in.pending)
        query = decide_query(context, record, check_in.pending, has_base)
        record = query.record or record
        # The device has just synchronized, unless its verdict has waited for a whole period.
        is_repeat = ledger.is_repeat(record, check_in.transfer_number)
        lacks_change = _lacks_serving_change(context, check_in, serving)
        needs_transfer = is_repeat or lacks_change or selection.is_due(context, record)
        if query.reply.action == Action.UPLOAD or not needs_transfer:
            return query
        verdict, verdict_reason = query.reply.verdict, query.reply.verdict_reason
        queried_record = query.record
    decision = await _decide_transfer(context, record, check_in, serving, read_difference)
    download_bytes = sum(part.length for part in decision.reply.parts)
    if allowance.exceeds_previous_day(context, record, check_in, download_bytes):
        # The reply carries the day, so the next check-in can get the download.
        decision = Decision(context.create_reply(record, action=Action.CHECK_IN), record)
    reply = decision.reply
    if verdict is not None:
        reply = dataclasses.replace(reply, verdict=verdict, verdict_reason=verdict_reason)
    changed_record = decision.record or queried_record
    if changed_record is None:
        return Decision(reply)
    contact = _create_contact(context, record, check_in, reply)
    error_report = record.progress.error_report
    if check_in.error_percent is not None and 0 <= check_in.error_percent <= MAXIMUM_ERROR_PERCENT:
        is_valid = 0 <= (check_in.regression_percent or 0) <= MAXIMUM_ERROR_PERCENT
        regression_percent = check_in.regression_percent if is_valid else None
        error_report = ErrorReport(
            contact.version, check_in.error_percent, regression_percent, check_in.cannot_compare
        )
    agent = AgentReport(check_in.agent_version, check_in.faults, check_in.interval_seconds)
    report = update_serving_report(record.progress.serving_report, check_in, context.view.rollouts)
    progress = replace(
        changed_record.progress, contact=contact, error_report=error_report, serving_report=report
    )
    if check_in.loss is not None:
        progress = replace(progress, loss_report=LossReport(contact.version, check_in.loss))
    return Decision(reply, replace(changed_record, agent=agent, progress=progress))


def _lacks_serving_change(
    context: RequestContext,
    check_in: CheckIn,
    serving: ServingAssignment | None,
    parts: Sequence[Part] = (),
) -> bool:
    """Return whether, after `parts`, a pin, rollout, rollback or new model needs a download."""
    head, shell = context.view.head, check_in.shells[0]
    versions = {shell.version, *(part.to_version for part in parts if part.shell == 0)}
    if max(versions) < max(context.rejected.last_rollback_version, head.model_version):
        return True
    if serving is None:
        return check_in.serving_version is not None and head.version not in versions
    return serving.serving_version not in {0, *versions, *shell.copy_versions}


def _has_base_weights(check_in: CheckIn, pending: UpdateHeader) -> bool:
    """Return whether this history's `pending.base_version` is known to be the one that was trained.

    A device downloads nothing while an update is pending, so it has that version unless it has
    dropped it as another history's. The fingerprint has confirmed the checksums of what it has.
    """
    shell_count = count_leading_shells(check_in.shells, pending.base_version)
    return check_in.fingerprint is None or shell_count >= pending.shell_count


def refuse_identity(
    context: RequestContext,
    record: DeviceRecord,
    message: CheckIn | UpdateHeader,
    identity: Identity,
) -> Decision:
    """Answer a request that has another fingerprint than `identity`: no verdict and no charge."""
    reply = context.create_reply(
        record,
        action=Action.CHECK_IN,
        reason=Reason.REVOKED if record.enrollment.revoked else Reason.IDENTITY_MISMATCH,
        identity=identity,
        is_sequence_acknowledged=record.progress.receipt.verdict is Verdict.ACKNOWLEDGED,
    )
    if isinstance(message, UpdateHeader):
        return Decision(reply)
    record, message = privacy.receive_check_in(context, record, message)
    reply = _add_announcements(context, record, message, reply)
    contact = replace(_create_contact(context, record, message, reply), version=0)
    if identity.epoch_id and not record.enrollment.revoked:  # A restore can change the model too.
        reply = dataclasses.replace(reply, model_offer=_create_offer(context, record, message))
    return Decision(reply, _record_contact(record, message, contact))


def _record_contact(record: DeviceRecord, check_in: CheckIn, contact: Contact) -> DeviceRecord:
    agent = replace(record.agent, agent_version=check_in.agent_version, faults=check_in.faults)
    return replace(record, agent=agent, progress=replace(record.progress, contact=contact))


def _create_offer(
    context: RequestContext, record: DeviceRecord, check_in: CheckIn
) -> ModelOffer | None:
    if len(manifest := compress_manifest(context.manifest)) > MAXIMUM_COMPRESSED_BYTES:
        return None  # Only a cluster's first model can be this large.
    if len(manifest) > allowance.compute_offer_limit(context, record, check_in):
        manifest = b""  # With no offer at all, the device would stop using the model that it has.
    pending = check_in.pending
    verdict = pending and decide_query(context, record, pending).reply.verdict
    return ModelOffer(manifest, verdict is Verdict.ACKNOWLEDGED)


def _create_contact(
    context: RequestContext, record: DeviceRecord, check_in: CheckIn, reply: Reply
) -> Contact:
    return Contact(
        time=context.time,
        version=check_in.shells[0].version,
        shell_count=count_leading_shells(check_in.shells, check_in.shells[0].version),
        spent_bytes=ledger.get_spent_bytes(record.ledger, check_in),
        reason=reply.reason,
        next_check_in=reply.next_check_in - context.view.clock.utc_offset,
        round_seconds=round(reply.round_seconds),
        has_missed_update=has_missed_update(record, context.view.schedule, context.time),
    )


async def _decide_transfer(
    context: RequestContext,
    record: DeviceRecord,
    check_in: CheckIn,
    serving: ServingAssignment | None,
    read_difference: DifferenceReader,
) -> Decision:
    if record.enrollment.revoked:
        record = selection.advance_due_time(context, record, context.day_end)
        return Decision(context.create_reply(record, reason=Reason.REVOKED), record)
    if check_in.transfer_number < record.progress.transfer.number:
        reason = Reason.STALE_TRANSFER
        return Decision(context.create_reply(record, action=Action.CHECK_IN, reason=reason))
    if ledger.is_expired(record, check_in.transfer_number):
        # Only the device knows whether it still needs the transfer. If so, it uses a new number.
        return Decision(context.create_reply(record, action=Action.CHECK_IN))
    exclusion = selection.find_exclusion(context, record, check_in)
    if ledger.is_repeat(record, check_in.transfer_number):
        return _repeat_transfer(context, record, check_in, serving, exclusion)
    if exclusion != Reason.ROUND_CLOSING:
        return await _start_transfer(context, record, check_in, serving, exclusion, read_difference)
    if _lacks_serving_change(context, check_in, serving):
        started = await _start_transfer(
            context, record, check_in, serving, exclusion, read_difference
        )
        if started.reply.reason != exclusion:  # The budget defers the device to the next day.
            return started
        parts = started.reply.parts
    else:
        parts = ()  # Any other download would be out of date in the next round.
    # The device stays due. Even an empty transfer keeps a delayed duplicate from being charged.
    record = ledger.charge_download(record, check_in.transfer_number, parts)
    record = record.replace_progress(due_time=context.time, is_download_only=False)
    reply = context.create_reply(record, reason=exclusion, parts=parts)
    if retry_time := selection.find_retry_time(context):
        reply = dataclasses.replace(reply, next_check_in=context.view.convert_to_utc(retry_time))
    return Decision(reply, record)


async def _start_transfer(
    context: RequestContext,
    record: DeviceRecord,
    check_in: CheckIn,
    serving: ServingAssignment | None,
    exclusion: Reason,
    read_difference: DifferenceReader,
) -> Decision:
    head, plan = context.view.head, context.view.control.plan
    shells, due_record = check_in.shells[: context.get_shell_count(record)], record
    held_versions = list_held_versions(serving, shells[0].version)
    record = selection.advance_due_time(
        context, record, selection.find_backoff_time(context, record, exclusion)
    )
    payload_limits = allowance.compute_payload_limits(context, record, check_in, len(shells))
    response_limit = allowance.compute_download_limit(context, record, check_in)
    download_limits = [
        min(limit - (0 if exclusion else shell.upload_bytes), response_limit)
        for limit, shell in zip(payload_limits, plan.shells, strict=False)
    ]
    period_slots = plan.get_contact_slots(record.enrollment.tier)
    parts, current_count = await plan_download(
        head,
        context.rejected,
        shells,
        period_slots,
        download_limits,
        read_difference,
        held_versions,
    )
    download_bytes = sum(part.length for part in parts)
    if parts and download_bytes > (
        size := allowance.compute_piece_limit(context, record, check_in)
    ):
        # The device stays due, and its next check-in reports what this piece has cost.
        parts = resume_download(head, context.rejected, shells, parts, size, held_versions).parts
        record = ledger.charge_download(due_record, check_in.transfer_number, parts)
        return Decision(context.create_reply(record, action=Action.CHECK_IN, parts=parts), record)
    record = ledger.charge_download(record, check_in.transfer_number, parts)
    shell_count = sum(download_bytes <= limit for limit in download_limits[:current_count])
    if shell_count == 0:
        record = selection.advance_due_time(context, record, context.day_end)
        exclusion = Reason.CATCHING_UP if parts else Reason.OVER_BUDGET
    if exclusion:
        return Decision(context.create_reply(record, reason=exclusion, parts=parts), record)
    assignment = selection.create_assignment(context, shell_count)
    record = ledger.charge_upload(record, assignment.upload_bytes)
    record = record.replace_progress(selected_version=head.version)
    reply = context.create_reply(record, action=Action.TRAIN, parts=parts, assignment=assignment)
    return Decision(reply, record)


def _repeat_transfer(
    context: RequestContext,
    record: DeviceRecord,
    check_in: CheckIn,
    serving: ServingAssignment | None,
    exclusion: Reason,
) -> Decision:
    """Serve the rest of a charged transfer, and its assignment if that is still valid."""
    head, plan = context.view.head, context.view.control.plan
    transfer = record.progress.transfer
    if transfer.repeat_count >= ledger.MAXIMUM_REPEAT_COUNT:
        return Decision(context.create_reply(record, reason=Reason.TOO_MANY_REPEATS), record)
    shells = check_in.shells[: context.get_shell_count(record)]
    # A repeat is free in the ledger, but the failed attempts have cost the device wire bytes.
    wire_limit = allowance.compute_wire_limit(context, record, check_in)
    response_limit = max(allowance.compute_download_limit(context, record, check_in), 0)
    rejected, held_versions = context.rejected, list_held_versions(serving, shells[0].version)
    charged_parts = transfer.list_parts()
    piece_limit = allowance.compute_piece_limit(context, record, check_in)
    parts, current_count = resume_download(
        head, rejected, shells, charged_parts, min(response_limit, piece_limit), held_versions
    )
    if parts:
        record = ledger.count_download_repeat(record)
    if (
        parts
        != resume_download(
            head, rejected, shells, charged_parts, plan.daily_bytes, held_versions
        ).parts
    ):
        action = Action.CHECK_IN if parts and piece_limit < response_limit else Action.WAIT
        if action is Action.WAIT:
            record = selection.advance_due_time(context, record, context.day_end)
        reply = context.create_reply(record, action=action, reason=Reason.OVER_BUDGET, parts=parts)
        return Decision(reply, record)
    if not all(
        is_valid_step(head, rejected, p.from_version, p.to_version, held_versions)
        for p in transfer.parts
    ):
        # Charged parts are withheld, so the device needs a new transfer, even if it is excluded.
        reason = Reason.VERSION_CLOSED
        reply = context.create_reply(record, action=Action.CHECK_IN, reason=reason, parts=parts)
        return Decision(reply, record)
    upload_limit = min(record.progress.upload_credit, wire_limit - sum(p.length for p in parts))
    shell_count = sum(shell.upload_bytes <= upload_limit for shell in plan.shells[:current_count])
    # The parts were chosen before any later serving change, which an excluded device needs too.
    needs_transfer = _lacks_serving_change(context, check_in, serving, parts)
    needs_transfer |= serving is None and not current_count
    is_selected = record.progress.selected_version == head.version
    if not exclusion and shell_count and is_selected and not needs_transfer:
        assignment = selection.create_assignment(context, shell_count)
        reply = context.create_reply(
            record, action=Action.TRAIN, parts=parts, assignment=assignment
        )
    else:
        action = Action.WAIT if exclusion and not needs_transfer else Action.CHECK_IN
        reply = context.create_reply(record, action=action, reason=exclusion, parts=parts)
    return Decision(reply, record)
