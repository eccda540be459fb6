"""The parts of a backup, as MessagePack in its file and in the requests that move them."""

import hmac
from typing import Any

import msgspec

from sparsefed.coordinator.state import records
from sparsefed.storage.blobs import MAXIMUM_BLOB_BYTES, BlobPointer

BATCH_BYTES = 4 << 20
"""A batch ends with the item that reaches this size. etcd accepts transactions of 10 MiB."""
MAXIMUM_PART_BYTES = MAXIMUM_BLOB_BYTES + 2 * BATCH_BYTES
RECORD_PAGE_SIZE = 2000

HEADER_KEYS = (records.HEAD_KEY, records.CONTROL_KEY, records.CLOCK_KEY, records.EPOCH_KEY)
"""A restore writes these at its start or its end, and not with the other entries."""
# They describe the nodes of one cluster, or work that is in progress on them.
_LOCAL_KEYS = (records.LEASE_KEY, records.RESTORE_KEY)
_LOCAL_PREFIXES = ("cluster/", records.INCARNATION_PREFIX, records.BLOB_HOLD_PREFIX)


class BackupHeader(msgspec.Struct, frozen=True, tag="header"):
    backup_id: str
    time: float
    """On the cluster's clock."""
    credential_digest: bytes
    values: dict[str, bytes]
    """Of `HEADER_KEYS`."""


class BlobBatch(msgspec.Struct, frozen=True, tag="blobs"):
    blobs: dict[str, memoryview]


class EntryBatch(msgspec.Struct, frozen=True, tag="entries"):
    values: dict[str, bytes]


BackupPart = BackupHeader | BlobBatch | EntryBatch


class BackupContents(msgspec.Struct, frozen=True):
    """The metadata at one head, without the device records."""

    header: BackupHeader
    values: dict[str, bytes]
    pointers: list[BlobPointer]
    receipts: dict[int, records.Receipt]
    """Each device's last acknowledgement since the backup began, by device number."""


class RestoreRequest(msgspec.Struct, frozen=True):
    restore_id: str
    """Covers the backup and the operator's changes, so equal IDs write equal values."""
    header: BackupHeader
    setting_changes: dict[str, Any]
    simulated_clock: records.Clock | None
    """Where a simulation continues. A real clock catches up by itself."""


class EntryRequest(msgspec.Struct, frozen=True):
    values: dict[str, bytes]
    incarnations: dict[str, int]
    """The comparisons of all blobs that the restore has written."""


def is_copied_key(key: str) -> bool:
    """Return whether `key` belongs into an `EntryBatch`."""
    return key not in HEADER_KEYS and key not in _LOCAL_KEYS and not key.startswith(_LOCAL_PREFIXES)


def compute_credential_digest(cluster_secret: bytes, device_authority_certificate: str) -> bytes:
    """Identify what the devices' credentials depend on, without revealing the secret."""
    certificate = "".join(device_authority_certificate.split())
    return hmac.digest(cluster_secret, b"backup" + certificate.encode(), "sha256")
