"""The budget ledger: charges each logical transfer once, before its first payload byte moves."""

from msgspec.structs import replace

from sparsefed.coordinator.state.records import Ledger, Transfer
from sparsefed.protocol.messages import Part

MAXIMUM_REPEAT_COUNT = 8
"""Free repeats of one transfer. The limit stops a device in a crash loop."""


def advance_day(ledger: Ledger, day: int) -> Ledger:
    """Return the ledger of `day`. Charges, credit and the transfer expire with their day."""
    if day <= ledger.day:
        return ledger
    return Ledger(day, transfer=Transfer(ledger.transfer.number))


def is_repeat(ledger: Ledger, transfer_number: int) -> bool:
    return transfer_number == ledger.transfer.number and ledger.transfer_day == ledger.day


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
