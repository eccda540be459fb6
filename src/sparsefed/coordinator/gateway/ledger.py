"""The budget ledger: charges each logical transfer once, before its first payload byte moves."""

from msgspec.structs import replace

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES
from sparsefed.coordinator.state.records import Ledger, Transfer
from sparsefed.protocol.messages import CheckIn, Part

MAXIMUM_REPEAT_COUNT = 8
"""Free repeats of one transfer. The limit stops a device in a crash loop."""


def advance_day(ledger: Ledger, day: int) -> Ledger:
    """Return the ledger of `day`. Charges, credit and the transfer expire with their day."""
    if day <= ledger.day:
        return ledger
    return Ledger(day, transfer=Transfer(ledger.transfer.number))


def is_repeat(ledger: Ledger, transfer_number: int) -> bool:
    return transfer_number == ledger.transfer.number and ledger.transfer_day == ledger.day


def is_expired(ledger: Ledger, transfer_number: int) -> bool:
    """Return whether the transfer was charged on an earlier day."""
    return transfer_number == ledger.transfer.number and ledger.transfer_day != ledger.day


def get_spent_bytes(ledger: Ledger, check_in: CheckIn) -> int:
    """Return the wire meter's count for the ledger's day."""
    return check_in.carried_bytes if check_in.day < ledger.day else check_in.spent_bytes


def record_meter(ledger: Ledger, check_in: CheckIn, daily_bytes: int) -> Ledger:
    """Keep the meter's count, and what it has forgotten if the device's state has gone back."""
    spent_bytes = get_spent_bytes(ledger, check_in)
    is_lost = check_in.carried_bytes >= daily_bytes
    spent_bytes = 0 if is_lost else spent_bytes
    # An intact meter grows with every exchange. A client without a meter reports 0.
    has_decreased = 0 < spent_bytes <= ledger.metered_bytes
    if is_lost or (has_decreased and check_in.transfer_number <= ledger.transfer.number):
        forgotten_bytes = ledger.metered_bytes - spent_bytes + CONTACT_OVERHEAD_BYTES
        ledger = replace(ledger, unmetered_bytes=ledger.unmetered_bytes + forgotten_bytes)
    return replace(ledger, metered_bytes=spent_bytes)


def charge_download(ledger: Ledger, transfer_number: int, parts: tuple[Part, ...]) -> Ledger:
    return replace(
        ledger,
        charged_bytes=ledger.charged_bytes + sum(part.length for part in parts),
        transfer_day=ledger.day,
        transfer=Transfer(transfer_number, parts),
    )


def charge_upload(ledger: Ledger, size: int) -> Ledger:
    """Charge the part of an upload of `size` bytes that an earlier attempt has not paid for."""
    charge = max(0, size - ledger.upload_credit)
    return replace(
        ledger,
        charged_bytes=ledger.charged_bytes + charge,
        upload_credit=ledger.upload_credit + charge,
    )


def close_upload(ledger: Ledger) -> Ledger:
    return replace(ledger, upload_credit=0, upload_repeat_count=0)


def count_download_repeat(ledger: Ledger) -> Ledger:
    transfer = replace(ledger.transfer, repeat_count=ledger.transfer.repeat_count + 1)
    return replace(ledger, transfer=transfer)


def count_upload_repeat(ledger: Ledger) -> Ledger:
    return replace(ledger, upload_repeat_count=ledger.upload_repeat_count + 1)
