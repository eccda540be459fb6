"""The budget ledger: charges each logical transfer once, before its first payload byte moves."""

from msgspec.structs import replace

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES
from sparsefed.coordinator.devices.ledger_counts import get_dated_bytes, get_limit_bytes
from sparsefed.coordinator.devices.records import DeviceRecord, Ledger, ModelProgress, Transfer
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.protocol.messages import CheckIn, Part
from sparsefed.protocol.slack import compute_segment_bytes

MAXIMUM_REPEAT_COUNT = 8
"""Free repeats of one transfer. The limit stops a device in a crash loop."""
# A wire meter reserves at most 11% of the budget that it knows.
_MAXIMUM_RESERVE_SHARE = 0.125
# A handshake and a check-in cost more, and a name lookup after a restart costs less.
_MINIMUM_ATTEMPT_BYTES = 1_000


def advance_day(record: DeviceRecord, day: int) -> DeviceRecord:
    """Return the record of `day`. Charges, and each model's credit and transfer, expire."""
    if day <= (ledger := record.ledger).day:
        return record
    # A device with lost state sets its meter to the budget, and then adds its last exchange.
    is_reliable = not (ledger.is_meter_lost or ledger.unmetered_bytes or ledger.may_reset_meter)
    limit_bytes = get_limit_bytes(ledger) if is_reliable else 0
    return replace(
        record,
        ledger=Ledger(day, daily_bytes=ledger.daily_bytes, previous_limit_bytes=limit_bytes),
        progress=_expire_charges(record.progress),
        other_progress={key: _expire_charges(item) for key, item in record.other_progress.items()},
    )


def _expire_charges(progress: ModelProgress) -> ModelProgress:
    transfer = Transfer(progress.transfer.number)
    return replace(
        progress, transfer=transfer, transfer_day=-1, upload_credit=0, upload_repeat_count=0
    )


def is_repeat(record: DeviceRecord, transfer_number: int) -> bool:
    progress = record.progress
    return (
        transfer_number == progress.transfer.number and progress.transfer_day == record.ledger.day
    )


def is_expired(record: DeviceRecord, transfer_number: int) -> bool:
    """Return whether the transfer was charged on an earlier day."""
    progress = record.progress
    return (
        transfer_number == progress.transfer.number and progress.transfer_day != record.ledger.day
    )


def get_spent_bytes(ledger: Ledger, check_in: CheckIn) -> int:
    """Return the wire meter's count for the ledger's day."""
    return check_in.carried_bytes if _has_day_ended(ledger, check_in) else check_in.spent_bytes


def get_withheld_bytes(ledger: Ledger, check_in: CheckIn) -> int:
    """Return what the wire meter keeps for the other models on the ledger's day."""
    if _has_day_ended(ledger, check_in) and check_in.carried_withheld_bytes is not None:
        return check_in.carried_withheld_bytes
    return check_in.withheld_bytes


def _has_day_ended(ledger: Ledger, check_in: CheckIn) -> bool:
    return check_in.day < ledger.day and not check_in.is_day_running


def record_meter(record: DeviceRecord, check_in: CheckIn, view: ClusterView) -> Ledger:
    """Keep the meter's highest count, and estimate the check-ins that the meter has not counted."""
    ledger, transfer = record.ledger, record.progress.transfer
    daily_bytes = view.control.plan.daily_bytes
    spent_bytes = get_spent_bytes(ledger, check_in)
    is_lost = _is_meter_lost(transfer, check_in, view)
    if get_limit_bytes(ledger) > daily_bytes:
        ledger = replace(ledger, earlier_daily_bytes=get_limit_bytes(ledger))
    if check_in.day < ledger.day and ledger.previous_limit_bytes:
        # A meter above the budget permits no contact, so only the next day's first one reports it.
        excess_bytes = check_in.spent_bytes - check_in.carried_bytes - ledger.previous_limit_bytes
        ledger = replace(ledger, previous_overrun_bytes=max(excess_bytes, 0))
    if _is_replay(record, check_in):
        download_bytes = sum(part.length for part in transfer.parts)
        ledger = replace(ledger, replayed_bytes=ledger.replayed_bytes + download_bytes)
    counted = replace(
        ledger,
        metered_bytes=spent_bytes,
        reserved_bytes=min(check_in.carried_bytes, spent_bytes),
        unmetered_bytes=0,
        daily_bytes=daily_bytes,
        may_reset_meter=check_in.spent_bytes == check_in.carried_bytes > 0
        or check_in.transfer_number < transfer.number,
    )
    # An intact meter grows with every exchange, so growth shows that earlier check-ins without it
    # were duplicates or were reordered. A client without a meter reports 0.
    has_grown = spent_bytes > ledger.metered_bytes or (
        get_dated_bytes(counted) > get_dated_bytes(ledger)
    )
    is_new_transfer = check_in.transfer_number > transfer.number
    if not is_lost and (has_grown or is_new_transfer or spent_bytes == 0):
        return counted
    return replace(
        ledger,
        unmetered_bytes=ledger.unmetered_bytes + CONTACT_OVERHEAD_BYTES,
        is_meter_lost=is_lost or ledger.is_meter_lost,
    )


def _is_replay(record: DeviceRecord, check_in: CheckIn) -> bool:
    """Return whether a transfer is repeated by a meter that has not counted its last attempt.

    A delayed duplicate looks the same, so this limits downloads but is no proof of a lost state.
    """
    ledger = record.ledger
    if not is_repeat(record, check_in.transfer_number) or not ledger.metered_bytes:
        return False
    spent_bytes = get_spent_bytes(ledger, check_in)
    dated_growth = spent_bytes - check_in.carried_bytes - get_dated_bytes(ledger)
    return max(spent_bytes - ledger.metered_bytes, dated_growth) < _MINIMUM_ATTEMPT_BYTES


def has_outdated_reserve(previous: Ledger, metered: Ledger, check_in: CheckIn) -> bool:
    """Return whether the reserve or segment size for another budget hinders the device's own."""
    daily_bytes = metered.daily_bytes
    # Only a counted check-in updates `daily_bytes`.
    if check_in.segment_bytes < compute_segment_bytes(daily_bytes) and not metered.unmetered_bytes:
        return True
    return (
        daily_bytes != previous.daily_bytes
        and metered.reserved_bytes > _MAXIMUM_RESERVE_SHARE * daily_bytes
        and get_dated_bytes(metered) + 2 * CONTACT_OVERHEAD_BYTES < daily_bytes / 2
    )


def _is_meter_lost(transfer: Transfer, check_in: CheckIn, view: ClusterView) -> bool:
    """A lost meter reports the budget of the device's credential as both of its counts."""
    if check_in.spent_bytes != check_in.carried_bytes:
        return False
    daily_bytes = view.control.plan.daily_bytes
    is_budget = check_in.spent_bytes in (daily_bytes, round(daily_bytes / view.budget_share))
    is_stale = check_in.transfer_number < transfer.number
    return is_budget or (is_stale and check_in.spent_bytes > daily_bytes)


def charge_download(
    record: DeviceRecord, transfer_number: int, parts: tuple[Part, ...]
) -> DeviceRecord:
    transfer, size = Transfer.from_parts(transfer_number, parts), sum(p.length for p in parts)
    return _add_charge(record, size, transfer=transfer, transfer_day=record.ledger.day)


def charge_upload(record: DeviceRecord, size: int) -> DeviceRecord:
    """Charge the part of an upload of `size` bytes that an earlier attempt has not paid for."""
    credit = record.progress.upload_credit
    return _add_charge(record, size - credit, upload_credit=size) if size > credit else record


def _add_charge(record: DeviceRecord, size: int, **progress_changes: object) -> DeviceRecord:
    ledger = replace(record.ledger, charged_bytes=record.ledger.charged_bytes + size)
    if model_id := record.model_id:
        charges = ledger.added_charges | {model_id: ledger.added_charges.get(model_id, 0) + size}
        ledger = replace(ledger, added_charges=charges)
    return replace(record, ledger=ledger, progress=replace(record.progress, **progress_changes))


def close_upload(record: DeviceRecord) -> DeviceRecord:
    return record.replace_progress(upload_credit=0, upload_repeat_count=0)


def count_download_repeat(record: DeviceRecord) -> DeviceRecord:
    transfer = record.progress.transfer
    return record.replace_progress(
        transfer=replace(transfer, repeat_count=transfer.repeat_count + 1)
    )


def count_upload_repeat(record: DeviceRecord) -> DeviceRecord:
    return record.replace_progress(upload_repeat_count=record.progress.upload_repeat_count + 1)
