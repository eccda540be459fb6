"""What remains of an erased unit: a pseudonym, its receipts, and what keeps it revoked.

The pseudonym is a hash of the device ID, so that an inventory or an earlier backup with the ID
still matches the revocation. Whoever guesses the ID can therefore confirm it.
"""

import hashlib
import re

from msgspec.structs import replace

from sparsefed.coordinator.devices.names import hash_device_id
from sparsefed.coordinator.devices.records import DeviceRecord, ModelProgress, Transfer

PSEUDONYM_PREFIX = "erased-"
ERASED_SITE = ""
LAST_ERASURE_KEY = "cluster/last-erasure"
"""Holds, as text, a page of the record log after which no batch has an erased unit's data."""

_PSEUDONYM_PATTERN = re.compile(PSEUDONYM_PREFIX + "([0-9a-f]{8})[0-9a-f]{24}")


def is_pseudonym(device_id: str) -> bool:
    return device_id.startswith(PSEUDONYM_PREFIX) and bool(_PSEUDONYM_PATTERN.fullmatch(device_id))


def compute_pseudonym(device_id: str) -> str:
    if is_pseudonym(device_id):
        return device_id
    digest = hashlib.sha256(b"sparsefed erased " + device_id.encode(errors="surrogatepass"))
    return f"{PSEUDONYM_PREFIX}{hash_device_id(device_id):08x}{digest.hexdigest()[:24]}"


def get_original_hash(device_id: str) -> int:
    """Return `hash_device_id` of the ID, or of the one that a pseudonym stands for."""
    match = _PSEUDONYM_PATTERN.fullmatch(device_id)
    return int(match[1], 16) if match else hash_device_id(device_id)


def is_erased(record: DeviceRecord) -> bool:
    return record.enrollment.revoked and is_pseudonym(record.enrollment.device_id)


def erase_record(record: DeviceRecord) -> DeviceRecord:
    """Keep only the listed parts, so that a report which a later release adds is erased too."""
    enrollment = replace(
        record.enrollment,
        device_id=compute_pseudonym(record.enrollment.device_id),
        site=ERASED_SITE,
        revoked=True,
        location_digest=None,
        has_moved=False,
    )
    return DeviceRecord(
        enrollment,
        record.ledger,
        progress=_erase_progress(record.progress),
        model_id=record.model_id,
        other_progress={key: _erase_progress(item) for key, item in record.other_progress.items()},
    )


def _erase_progress(progress: ModelProgress) -> ModelProgress:
    return ModelProgress(
        due_time=progress.due_time,
        acknowledged_version=progress.acknowledged_version,
        receipt=progress.receipt,
        transfer=Transfer(progress.transfer.number),
    )
