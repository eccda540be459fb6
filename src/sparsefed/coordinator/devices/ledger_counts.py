"""The byte counts that follow from a device's `Ledger`."""

from typing import TYPE_CHECKING

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES

if TYPE_CHECKING:
    from sparsefed.coordinator.devices.records import Ledger

# Duplicated and reordered check-ins also look like a meter that has gone back.
_DUPLICATE_CHECK_IN_BYTES = 4 * CONTACT_OVERHEAD_BYTES


def get_limit_bytes(ledger: "Ledger") -> int:
    """Return the largest budget that the device has had on the ledger's day, or 0 if unknown."""
    return max(ledger.daily_bytes, ledger.earlier_daily_bytes)


def get_dated_bytes(ledger: "Ledger") -> int:
    """Return the wire bytes that the device's meter attributes to the ledger's day."""
    return max(ledger.metered_bytes - ledger.reserved_bytes, 0)


def has_lost_state(ledger: "Ledger") -> bool:
    return ledger.is_meter_lost or ledger.unmetered_bytes > _DUPLICATE_CHECK_IN_BYTES


def get_metered_bytes(ledger: "Ledger") -> int:
    return get_dated_bytes(ledger) + (ledger.unmetered_bytes if has_lost_state(ledger) else 0)


def get_overrun_bytes(ledger: "Ledger") -> int:
    """Return the wire meter's excess over every budget of a day, as reported on `ledger.day`."""
    limit_bytes = get_limit_bytes(ledger)
    is_known = limit_bytes and not has_lost_state(ledger)
    excess_bytes = get_dated_bytes(ledger) - limit_bytes if is_known else 0
    return max(excess_bytes, ledger.previous_overrun_bytes)
