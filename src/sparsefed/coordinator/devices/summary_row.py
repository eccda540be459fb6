"""The start of each stored record: what lookups and the fleet's totals need, in a fixed layout.

A compiled scan reads 10,000,000 rows in about a second, and decoding their records would take a
minute. A row derives from its record, and is never read back into one. A change to it changes the
stored format. See journal/device-table.md.
"""

import struct
from operator import attrgetter
from typing import TYPE_CHECKING, Annotated, NamedTuple, get_args

import numpy as np
import xxhash

from sparsefed.coordinator.devices.ledger_counts import (
    get_metered_bytes,
    get_overrun_bytes,
    has_lost_state,
)
from sparsefed.coordinator.devices.names import hash_device_id, hash_key_selector
from sparsefed.protocol.factory_proof import compute_key_selector
from sparsefed.protocol.messages import Reason, Verdict, compute_digest

if TYPE_CHECKING:
    from sparsefed.coordinator.devices.records import Contact, DeviceRecord

FORMAT_VERSION = 3
NO_PERCENT = 255

# The bits of `SummaryRow.flags`.
REVOKED = 1 << 0
HAS_CONTACT = 1 << 1
QUARANTINED = 1 << 2
HAS_LOST_STATE = 1 << 3
IS_OF_FIRST_RELEASE = 1 << 4
IS_SELECTED = 1 << 5
HAS_MISSED_UPDATE = 1 << 6
HAS_TRAINED = 1 << 7
HAS_ZERO_UPDATE = 1 << 8
HAS_OVERRUN = 1 << 9
HAS_SURGE_REPORT = 1 << 10
IS_DOWNLOAD_ONLY = 1 << 11
SHARES_NOTHING = 1 << 12
IS_SPENT = 1 << 13

# The codec omits zeros.
_ZERO_UPDATE_DIGEST = compute_digest(b"")
_UNSERVED_REASONS = frozenset(
    {
        Reason.IDENTITY_MISMATCH,
        Reason.OVER_BUDGET,
        Reason.TOO_MANY_REPEATS,
        Reason.STALE_TRANSFER,
        Reason.REVOKED,
    }
)

_U8 = Annotated[int, "B"]
_U16 = Annotated[int, "H"]
_I32 = Annotated[int, "i"]
_ByteCount = Annotated[int, "i", "a result of pack_byte_count"]
_MAXIMUM_I32 = 2**31 - 1


class SummaryRow(NamedTuple):
    """The fields have the names of the record's. Values beyond a field's range are clamped."""

    format_version: _U8
    receipt_reason: _U8
    flags: _U16
    id_hash: Annotated[int, "I"]
    key_hash: Annotated[int, "I"]
    tier: _U16
    secret_generation: _U16
    site_hash: Annotated[int, "Q"]
    day: _U16
    interval_seconds: _U16
    charged_bytes: _ByteCount
    metered_bytes: _ByteCount
    """From `get_metered_bytes`."""
    daily_bytes: _ByteCount
    agent_version: _I32
    acknowledged_version: _I32
    faults: _U16
    reason: _U8
    forecast_percent: _U8
    """`SurgeReport.regression_percent`."""
    time: Annotated[float, "d"]
    next_check_in: Annotated[float, "d"]
    round_seconds: _I32
    held_version: _I32
    known_daily_bytes: _ByteCount
    """The last budget that a reply has told the device, or 0."""
    transfer_bytes: _I32
    report_version: _I32
    report_percent: _U8
    regression_percent: _U8
    surge_day: _U16
    minute_count: _U16
    onset_count: _U16
    flagged_onset_count: _U16
    false_alarm_count: _U16
    contact_version: _I32
    sent_version: _I32
    """From `find_sent_version`, or else `held_version`."""


_get_surge_fields = attrgetter(
    "arrival_day", "minute_count", "onset_count", "flagged_onset_count", "false_alarm_count"
)
_CODES = {name: get_args(hint)[1] for name, hint in SummaryRow.__annotations__.items()}
_STRUCT = struct.Struct("<" + "".join(_CODES.values()))
_MAXIMUMS = [None if code == "d" else int(np.iinfo(code).max) for code in _CODES.values()]
_BYTE_COUNT_INDICES = [
    index for index, hint in enumerate(SummaryRow.__annotations__.values()) if hint == _ByteCount
]

SUMMARY_BYTES = _STRUCT.size
SUMMARY_DTYPE = np.dtype([(name, "<" + code) for name, code in _CODES.items()])


def encode_summary(record: "DeviceRecord") -> bytes:
    """Return the row of `record` for its selected model."""
    enrollment, ledger, agent = record.enrollment, record.ledger, record.agent
    progress = record.progress
    contact, receipt = progress.contact, progress.receipt
    report, surges = progress.error_report, progress.surge_report
    is_zero_update = (
        receipt.digest == _ZERO_UPDATE_DIGEST and receipt.verdict is Verdict.ACKNOWLEDGED
    )
    flags = (
        (enrollment.revoked and REVOKED)
        | (progress.quarantine is not None and QUARANTINED)
        | (has_lost_state(ledger) and HAS_LOST_STATE)
        # Only 0.1.0 issued credentials without an enrollment ID, and reported no agent version.
        | (enrollment.enrollment_id == agent.agent_version == 0 and IS_OF_FIRST_RELEASE)
        | (progress.selected_version is not None and IS_SELECTED)
        | (progress.acknowledged_version is not None and HAS_TRAINED)
        | (is_zero_update and HAS_ZERO_UPDATE)
        | (get_overrun_bytes(ledger) > 0 and HAS_OVERRUN)
        | (surges is not None and HAS_SURGE_REPORT)
        | (progress.is_download_only and IS_DOWNLOAD_ONLY)
        | (enrollment.shares_nothing and SHARES_NOTHING)
    )
    if privacy := record.privacy:
        flags |= (privacy.shares_nothing and SHARES_NOTHING) | (privacy.is_spent and IS_SPENT)
    contact_fields: tuple[float, ...] = (0, 0, 0, 0, 0)
    contact_version = sent_version = reason = transfer_bytes = 0
    if contact is not None:
        flags |= HAS_CONTACT | (contact.has_missed_update and HAS_MISSED_UPDATE)
        contact_version, reason = contact.version, contact.reason
        held_version = get_held_version(record, contact)
        sent_version = find_sent_version(record, contact) or held_version
        known_daily_bytes = contact.verdict_daily_bytes or ledger.daily_bytes
        contact_fields = (
            contact.time,
            contact.next_check_in,
            contact.round_seconds,
            held_version,
            known_daily_bytes,
        )
        for part in progress.transfer.parts:
            transfer_bytes += part.length
    key_digest = enrollment.factory_key_digest
    values = (
        FORMAT_VERSION,
        receipt.reason,
        flags,
        hash_device_id(enrollment.device_id),
        hash_key_selector(compute_key_selector(key_digest)) if key_digest else 0,
        enrollment.tier,
        enrollment.secret_generation,
        hash_site(enrollment.site),
        ledger.day,
        agent.interval_seconds,
        ledger.charged_bytes,
        get_metered_bytes(ledger),
        ledger.daily_bytes,
        agent.agent_version,
        progress.acknowledged_version or (receipt.base_version if is_zero_update else 0),
        agent.faults & 0xFFFF,
        reason,
        _encode_percent(surges.regression_percent) if surges else NO_PERCENT,
        *contact_fields,
        transfer_bytes,
        report.version if report else 0,
        report.percent if report else NO_PERCENT,
        _encode_percent(report.regression_percent) if report else NO_PERCENT,
        *(_get_surge_fields(surges) if surges else (0, 0, 0, 0, 0)),
        contact_version,
        sent_version,
    )
    try:
        return _STRUCT.pack(*values)
    except struct.error:
        clamped = list(map(_clamp_value, values, _MAXIMUMS))
        for index in _BYTE_COUNT_INDICES:
            clamped[index] = pack_byte_count(int(values[index]))
        return _STRUCT.pack(*clamped)


def pack_byte_count(count: int) -> int:
    """Return `count`, or from 2 GiB on its negated number of whole KiB. A budget can be 1 TiB."""
    return count if count <= _MAXIMUM_I32 else -min(count // 1024, _MAXIMUM_I32)


def unpack_byte_count(value: int) -> int:
    return value if value >= 0 else -1024 * value


def summarize_record(record: "DeviceRecord") -> SummaryRow:
    return SummaryRow._make(_STRUCT.unpack(encode_summary(record)))


def hash_site(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode(errors="surrogatepass"))


def get_held_version(record: "DeviceRecord", contact: "Contact") -> int:
    """Return the newest version that the device is known to have activated.

    `contact.version` precedes that contact's download. An update proves its base version.
    """
    was_assigned = contact.reason == Reason.NONE
    return max(contact.version, record.progress.receipt.base_version if was_assigned else 0)


def find_sent_version(record: "DeviceRecord", contact: "Contact") -> int | None:
    """Return the version to which the last contact's download leads, until one confirms it."""
    version = 0
    for part in record.progress.transfer.parts:
        if part.shell == 0 and part.offset + part.length == part.size:
            version = max(version, part.to_version)
    is_sent = contact.reason not in _UNSERVED_REASONS and version > get_held_version(
        record, contact
    )
    return version if is_sent else None


def _encode_percent(percent: int | None) -> int:
    return NO_PERCENT if percent is None else percent


def _clamp_value(value: float, maximum: int | None) -> float:
    return value if maximum is None else min(max(int(value), 0), maximum)
