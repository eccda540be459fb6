"""The events of a history. Each is a MessagePack array: its tag, then its fields in order."""

import math
from collections.abc import Iterable, Iterator

import msgspec

from sparsefed.protocol.messages import Action, Reason, Verdict

FORMAT_VERSION = 1


class _Array(msgspec.Struct, array_like=True, gc=False):
    pass


class RunDescription(_Array):
    """What the audit must know without asking the coordinator. It starts every history."""

    shell_bounds: tuple[int, ...]
    daily_bytes: int | None
    """None if the run has no budget."""
    quorum: int | None = None
    """None if the planner chooses it. The audit then uses the quorum in each version record."""
    shard_index: int = 0
    shard_count: int = 1
    upload_limits: tuple[int, ...] = ()
    """The planned `upload_bytes` of an assignment, by its widest shell."""
    first_day_upload_limits: tuple[int, ...] = ()
    privacy_epsilon: float | None = None
    is_privacy_yearly: bool = False


class PayloadRange(_Array):
    """A byte range in the history's payload file, and its CRC-32."""

    offset: int
    size: int
    checksum: int


class UpdateName(msgspec.Struct, array_like=True, frozen=True, gc=False):
    sequence: int
    base_version: int
    shell_count: int
    digest: bytes


class ReceivedPart(_Array):
    shell: int
    to_version: int
    offset: int
    length: int
    size: int
    checksum: int


class DeviceEvent(_Array):
    device_number: int


class CheckInSent(DeviceEvent, tag=1):
    pending: UpdateName | None
    transfer_number: int
    shell_versions: tuple[int, ...]
    error_percent: int | None
    day: int = 0
    spent_bytes: float = math.inf
    carried_bytes: float = math.inf
    regression_percent: int | None = None
    shares_nothing: bool = False
    optional_fields: tuple[str, ...] = ()
    """Under a privacy setting: the names of the fields that differ from their defaults."""
    serving_version: int | None = None
    copy_versions: tuple[int, ...] = ()
    """Of shell 0."""

    def get_spent_bytes(self, ledger_day: int) -> float:
        """Return the wire bytes of `ledger_day` that the device's meter has used or reserved."""
        return self.carried_bytes if self.day < ledger_day else self.spent_bytes


class UploadSent(DeviceEvent, tag=2):
    update: UpdateName
    payload: PayloadRange


class ReplyReceived(DeviceEvent, tag=3):
    """The answer to the device's previous request."""

    day: int
    charged_bytes: int
    head_version: int
    transfer_number: int
    action: Action
    reason: Reason
    verdict: Verdict | None
    parts: tuple[ReceivedPart, ...]
    assigned_shell_count: int
    assigned_upload_bytes: int
    served_version: int | None = None
    """The version that the device is told to forecast with. None: the head."""


class VersionActivated(DeviceEvent, tag=4):
    version: int
    checksums: tuple[int, ...]
    """One for each active shell, computed from the lattice that the device holds."""


class VersionServed(DeviceEvent, tag=14):
    """An assignment, or its end, has changed the weights that forecast."""

    time: float
    model_version: int
    version: int
    checksums: tuple[int, ...]
    """One for each served shell, computed from the lattice that the device holds."""


class WireBytesCounted(DeviceEvent, tag=5):
    day: int
    byte_count: int


class MassMeasured(DeviceEvent, tag=6):
    size: int
    remainder: PayloadRange
    """produced - residual - pending, as a sparse payload. It must equal the acknowledged mass."""
    pending: UpdateName | None


class DiskWiped(DeviceEvent, tag=7):
    day: int


class VerdictClaimed(DeviceEvent, tag=8):
    """The coordinator's record of a verdict that the device has not received."""

    sequence: int
    digest: bytes
    verdict: Verdict


class EpochEntered(DeviceEvent, tag=11):
    """The device's later events belong to this epoch. The first epoch is 0."""

    epoch_id: int


class BackupStarted(DeviceEvent, tag=12):
    """The next restore must keep everything that the device has seen so far."""


class BackupRestored(DeviceEvent, tag=13):
    """The cluster continues from `version` as a new epoch. The device does not know yet."""

    epoch_id: int
    version: int
    staged_digest: bytes | None
    """Of the device's update that the restored cluster has staged on `version`."""


class SampleDrawn(DeviceEvent, tag=20):
    time: float
    epsilon: float


class VersionClaim(_Array):
    """The coordinator's record of a version. The tuples have one item for each shell."""

    version: int
    update_counts: tuple[int, ...]
    sum_digests: tuple[bytes, ...]
    checksums: tuple[int, ...]
    quorum: int


class VersionDownload(_Array):
    version: int
    checksums: tuple[int, ...] | None
    """Computed from the downloaded lattice. None if the download failed."""


class ClusterObserved(_Array, tag=9):
    """The state of the cluster at the end of an epoch, while no device is active."""

    versions: tuple[VersionClaim, ...]
    downloads: tuple[VersionDownload, ...]
    staged_updates: tuple[tuple[int, bytes], ...]
    """The device number and payload digest of each update that waits for the next version."""
    epoch_id: int = 0
    first_version: int = 0
    """The versions up to this one are from the previous epoch."""
    other_device_count: int = 0
    """The devices outside the run that have had an update acknowledged."""


class HistoryClosed(_Array, tag=10):
    pass


Claim = VerdictClaimed | BackupStarted | BackupRestored | ClusterObserved
Event = (
    CheckInSent
    | UploadSent
    | ReplyReceived
    | VersionActivated
    | VersionServed
    | WireBytesCounted
    | MassMeasured
    | DiskWiped
    | VerdictClaimed
    | EpochEntered
    | BackupStarted
    | BackupRestored
    | ClusterObserved
    | HistoryClosed
    | SampleDrawn
)


def pair_exchanges(
    device_events: Iterable[DeviceEvent],
) -> Iterator[tuple[CheckInSent | UploadSent, ReplyReceived | None]]:
    """Yield each request of one device with its reply, or with None if it got none."""
    request = None
    for event in device_events:
        if isinstance(event, CheckInSent | UploadSent):
            if request:
                yield request, None
            request = event
        elif isinstance(event, ReplyReceived) and request:
            yield request, event
            request = None
    if request:
        yield request, None
