"""The parts of a backup, as MessagePack in its file and in the requests that move them."""

import hmac
from typing import Any

import msgspec

from sparsefed.coordinator.devices.records import Receipt
from sparsefed.coordinator.devices.restrictions import SettingEntry
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.state import records
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.storage.blobs import MAXIMUM_BLOB_BYTES, BlobPointer

BATCH_BYTES = 4 << 20
"""A batch ends with the item that reaches this size. etcd accepts transactions of 10 MiB."""
MAXIMUM_PART_BYTES = MAXIMUM_BLOB_BYTES + 2 * BATCH_BYTES
RECORD_PAGE_SIZE = 8192
RELEASE_PATH = "/v1/backups/release"


class BackupHeader(msgspec.Struct, frozen=True, tag="header"):
    backup_id: str
    time: float
    """On the cluster's clock."""
    credential_digest: bytes
    values: dict[str, bytes]
    """Of the keys with `BackupPolicy.HEADER`."""
    configuration: records.ConfigurationState | None = None
    """None in a backup of 0.2.0."""
    required_release: int = 0
    """The `VERSION_CODE` whose formats the backup has. 0 if a node had release 0.2.0."""


class BlobBatch(msgspec.Struct, frozen=True, tag="blobs"):
    blobs: dict[str, memoryview]


class EntryBatch(msgspec.Struct, frozen=True, tag="entries"):
    values: dict[str, bytes]


class RecordBatch(msgspec.Struct, frozen=True, tag="records"):
    """Encoded records of consecutive devices."""

    first_number: int
    values: list[bytes]


class ReceiptBatch(msgspec.Struct, frozen=True, tag="receipts"):
    """One of `BackupContents.receipts`, by device number, which the records before it may lack."""

    receipts: dict[int, Receipt]
    model_id: int = DEFAULT_MODEL_ID


BackupPart = RecordBatch | BackupHeader | ReceiptBatch | BlobBatch | EntryBatch


class BackupContents(msgspec.Struct, frozen=True):
    """The metadata at one head of each model, without the device records."""

    header: BackupHeader
    values: dict[str, bytes]
    pointers: list[BlobPointer]
    receipts: list[ReceiptBatch]
    """For each model, each device's last acknowledgement since the backup began."""


class DirectoryState(msgspec.Struct, frozen=True):
    """The rotations in the operator's directory, which the nodes' may lack."""

    certificate_stage: int
    secrets: records.ClusterSecrets


class RestoreRequest(msgspec.Struct, frozen=True):
    restore_id: str
    """Covers the backup and the operator's changes, so equal IDs write equal values."""
    header: BackupHeader
    setting_changes: dict[str, Any]
    simulated_clock: Clock | None
    """Where a simulation continues. A real clock catches up by itself."""
    model: bytes | None = None
    """The backup's value of `MODEL_KEY`, against which the settings are checked."""
    directory: DirectoryState | None = None
    sites: bytes | None = None
    """The backup's value of `SITES_KEY`, whose budgets the settings must fit."""
    revocation_pages: tuple[bytes, ...] = ()
    """In the first request: the backup's revocations that the cluster lacks. In the last: all
    other revocations and placements that it lacks."""
    site_changes: dict[str, dict[str, Any]] = {}
    """Fields of `SiteSettings`, by site."""
    chunks: tuple[BlobPointer, ...] = ()
    """In the last request: the blobs with the device records, in the order of their numbers."""
    added_models: dict[int, list[bytes]] = {}
    """By model ID, the backup's values of `MODEL_KEY`, `OBSERVATIONS_KEY` and `PLAN_KEY`."""
    recorded_settings: tuple[SettingEntry, ...] = ()
    """Those of the backup and of the operator's directory. The cluster has those of the nodes."""
    saved_budget_serial: int = 0
    """Of the backup's own entry for the fleet's `daily_bytes`."""


class EntryRequest(msgspec.Struct, frozen=True):
    values: dict[str, bytes]
    incarnations: dict[str, int]
    """The comparisons of all blobs that the restore has written."""


def compute_credential_digest(cluster_secret: bytes, device_authority_certificate: str) -> bytes:
    """Identify what the devices' credentials depend on, without revealing the secret."""
    certificate = "".join(device_authority_certificate.split())
    return hmac.digest(cluster_secret, b"backup" + certificate.encode(), "sha256")
