"""The keys and records of the metadata store. `schema.py` needs a row for each key.

A value is its record's `FORMAT_VERSION` (one byte) and a MessagePack array of the fields. New
fields go last and have defaults, so stored records stay readable. Any other change needs the next
`FORMAT_VERSION`, and a conversion in `coordinator.migration`.
"""

from typing import Any, ClassVar, Literal, TypeVar

import msgspec

from sparsefed.budget.participation import ParticipationPeak
from sparsefed.budget.plan import Plan
from sparsefed.budget.progress import Progress
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.storage.blobs import BlobPointer, get_incarnation_key

EPOCH_KEY = "epoch"
HEAD_KEY = "head"
CONTROL_KEY = "control"
CLOCK_KEY = "clock"
LEASE_KEY = "leader"
CHECKPOINT_KEY = "checkpoint"
RESTORE_KEY = "restore"
BLOB_HOLD_PREFIX = "blob_hold/"
MODEL_HEALTH_KEY = "model_health"
MODEL_KEY = "model"
SITES_KEY = "sites"
TOKENS_KEY = "tokens"
DEVICE_PREFIX = "device/"
LOOKUP_PREFIX = "lookup/"
SEGMENT_PREFIX = "segment/"
VERSION_PREFIX = "version/"
ARCHIVE_PREFIX = "archive/"
SNAPSHOT_PREFIX = "snapshot/"
QUALITY_PREFIX = "quality/"
# These describe the nodes, not the training.
FORMAT_KEY = "cluster/format"
"""Holds `migration.metadata.MetadataFormat`."""
MEMBERSHIP_KEY = "cluster/membership"
"""Holds the JSON of `cluster.node.membership.Membership`."""
SECRET_DIGEST_KEY = "cluster/secret-digest"
"""Identifies the first secret of a cluster that 0.2.0 has run."""
SECRETS_KEY = "cluster/secrets"
"""Holds `ClusterSecrets`."""
OPERATOR_TOKEN_KEY = "cluster/operator-token"
"""Holds the token as text."""
LAST_BACKUP_KEY = "cluster/last-backup"
"""Holds the `ConfigurationState` of the last complete backup."""
LAST_CHANGE_KEY = "cluster/last-change"
"""Holds the ID of the operator's last change as text: its number, a hyphen and random digits."""
CHANGE_PREFIX = "cluster/change/"
INCARNATION_PREFIX = get_incarnation_key("")
"""A node's incarnation is the revision of its key. The value names its metadata format."""


class Record(msgspec.Struct, frozen=True, array_like=True):
    """The base of all stored values."""

    FORMAT_VERSION: ClassVar[bytes] = b"\x01"


RecordT = TypeVar("RecordT", bound=Record)
Role = Literal["viewer", "operator"]


class Epoch(Record, frozen=True):
    """One history of versions of one model. A restore or a new model starts another."""

    epoch_id: int
    """0 for a cluster's first epoch, and random for each later one."""
    model_digest: bytes
    first_version: int = 0
    """The head at the start of the epoch."""
    earlier_model_digests: tuple[bytes, ...] = ()
    """Of the replaced models, whose files a configuration directory may still have."""

    def list_model_digests(self) -> tuple[bytes, ...]:
        return (*self.earlier_model_digests, self.model_digest)


class Restore(Record, frozen=True):
    """The cluster's last restore. It is in progress while the control record is absent."""

    backup_id: str
    restore_id: str


class Change(Record, frozen=True):
    """An entry of the log that orders the operator's requests."""

    previous_id: str
    value_hashes: dict[int, int]
    """The XXH3-64 of each value that the request has set, by that of its subject."""
    group: str | None
    """Changes of one group are independent of each other if they share no subject."""


class NamedToken(Record, frozen=True):
    role: Role
    digest: bytes


class NamedTokens(Record, frozen=True):
    tokens: dict[str, NamedToken]


class RetiredSecret(Record, frozen=True):
    secret: bytes
    expiry_time: float
    """The Unix time until which a device can exchange a secret that derives from this one."""
    is_exposed: bool = False
    """A removed node has this secret, so a device that has a key must show it."""
    is_chained: bool = False
    """The previous overlap was open when this one began, so a reset of this one includes it."""
    requires_key: bool = False
    """With `is_exposed`: a device with neither a renewal key nor a factory key is refused."""


class ClusterSecrets(Record, frozen=True):
    current: bytes
    retired: tuple[RetiredSecret, ...] = ()
    """From the oldest on."""
    restored_generation: int = 0
    """A restore may have lost exchanges of earlier secrets, so these count as `is_exposed`."""
    restore_requires_key: bool = False
    """Those secrets also count as `requires_key`, until the operator sets the overlap anew."""

    @property
    def generation(self) -> int:
        return len(self.retired)

    def list_secrets(self) -> list[bytes]:
        """Return the secret of each generation."""
        return [*(item.secret for item in self.retired), self.current]

    def list_expiry_times(self) -> tuple[float, ...]:
        return tuple(item.expiry_time for item in self.retired)


class ConfigurationState(Record, frozen=True):
    """The rotations and the members of a cluster, without any secret."""

    certificate_stage: int
    """Twice the generation of the authorities, minus 1 while the retired ones are still trusted."""
    expiry_times: tuple[float, ...]
    """Of the retired cluster secrets."""
    token_issue_time: int
    token_digest: bytes
    node_addresses: dict[str, str]
    backup_time: float | None = None
    """The cluster time of the backup's snapshot. None if no backup has recorded one."""
    start_time: float | None = None
    """Without a `backup_time`: the cluster time since which backups are known to be missing."""


class BlobHold(Record, frozen=True):
    """Keeps the blobs of a running backup."""

    version: int
    """The head at the last renewal."""
    watermarks: dict[str, int]


class PreviousModel(Record, frozen=True):
    """A replaced model in its last state, which `replace-model --undo` publishes again."""

    version: int
    """Its newest version."""
    age: int
    """Its `Head.model_age` at `version`."""
    digest: bytes
    manifest: bytes
    initial_weights: BlobPointer | None
    checkpoint: BlobPointer
    settings: Settings
    successor_settings: Settings
    """Those with which the current model started. An undo keeps the changes since."""
    participation_peak: ParticipationPeak
    device_count: int = 0
    """The devices that had been enrolled at `version`. 0 before release 0.3.1."""


class StoredModel(Record, frozen=True):
    """The model that replaces the one in the configuration directories."""

    version: int
    """Its `Head.model_version`, once it is published."""
    digest: bytes
    manifest: bytes
    """From `compress_manifest`."""
    initial_weights: BlobPointer | None = None
    """A .npy file."""
    previous: PreviousModel | None = None
    is_undo: bool = False
    """Whether an undo has published it. Always False if a node before 0.3.1 accepted that."""


class Replacement(Record, frozen=True):
    model: StoredModel
    setting_changes: dict[str, Any]
    is_undo: bool = False
    """If True, `model` continues from `StoredModel.previous` of the current one."""
    first_model_weights: BlobPointer | None = None
    """At a cluster's first replacement: initial_weights.npy of its configuration directory."""


class Sites(Record, frozen=True):
    settings: dict[str, SiteSettings]


class Rollback(Record, frozen=True):
    target_version: int
    allow_below_quorum: bool
    replacement: Replacement | None = None
    """Read it as `Head.replacement`."""


class Head(Record, frozen=True):
    """The newest published version, which is the base of the updates being collected."""

    version: int = 0
    sealed: bool = False
    deadline: float | None = None
    aborted_count: int = 0
    oldest_version: int = 0
    """The start of the retention window. It only increases. Version 0 is always available."""
    rollback: Rollback | None = None
    sealed_quorum: int = 0
    """The quorum in force at the last seal."""
    model_version: int = 0
    """The version at which the current model was published."""
    resumed_age: int = 0
    """`model_age` at `model_version`: 0, unless that version undid a replacement."""

    @property
    def model_age(self) -> int:
        """The number of versions for which the current model has trained."""
        return self.version - self.model_version + self.resumed_age

    @property
    def replacement(self) -> Replacement | None:
        """The model that is published after the staged updates."""
        return self.rollback.replacement if self.rollback else None


class Control(Record, frozen=True):
    """The operator's settings and the plan that follows from them and from the fleet."""

    settings: Settings
    device_counts: dict[int, int]
    """Devices ever enrolled, by tier. The next rank of a tier is its count."""
    plan: Plan
    schedule_origin: float
    """The start of slot 0."""
    participant_counts: dict[int, int] | None = None
    """By tier, the devices that `plan` expects updates from. None: all enrolled devices."""
    progress: Progress = msgspec.field(default_factory=Progress)
    sites_digest: bytes = b""
    """Of the value of `SITES_KEY`, which is large and is read only after a change."""
    participation_peak: ParticipationPeak = msgspec.field(default_factory=ParticipationPeak)
    alarm_curve: tuple[float, ...] = ()
    """From `surges.AlarmSums.compute_curve`. Empty while too few devices report."""
    alarm_limit: float = 1.0
    """The `surges.AlarmSums.device_limit` with which `alarm_curve` was computed."""
    interval_seconds: int = 0
    """The median of the devices' row intervals. 0: none has reported one."""
    release: int = 300
    """0 while `settings` and `plan` have the default recipe of release 0.2.0."""


class Window(Record, frozen=True):
    """One tick of the simulated clock. Index -1 lasts until the fleet's shards have joined."""

    index: int
    start: float
    end: float


class Boot(Record, frozen=True):
    """One boot of a node's machine."""

    boot_id: str
    time: float
    """The cluster time at which its uptime was 0."""


class Clock(Record, frozen=True):
    """Every stored time is a cluster time: it follows the nodes' uptimes, and never jumps."""

    day: int
    offsets: dict[str, float] = {}
    """Unused. It keeps the positions of the later fields."""
    window: Window | None = None
    """Set if, and only if, the cluster was created with a simulated clock."""
    boots: dict[str, Boot] = {}
    """By node name."""
    utc_offset: float = 0.0
    """The time of a majority of the wall clocks, minus the cluster time."""
    day_offset: float = 0.0
    """The cluster time at which `day` started, minus 86,400 times `day`."""
    day_seconds: float = 86_400.0
    """The length of `day`. It differs from 24 hours only after the wall clocks have jumped."""
    reached_time: float = 0.0
    """A recent cluster time, and so a lower bound after all machines have rebooted."""
    reboot_utc_offset: float | None = None
    """`utc_offset` when all machines last rebooted, while their downtime may be unknown."""
    outage: tuple[float, float] | None = None
    """The start and the end of the last long period without a leader."""
    recoveries: tuple[tuple[float, float], ...] = ()
    """The start and the end of the most recent periods within `outage` that had a leader."""
    shutdown_utc_time: float = 0.0
    """The earliest start of the downtime, if `reboot_utc_offset` is set."""


class Lease(Record, frozen=True):
    node_name: str


class StagedUpdate(Record, frozen=True):
    """An acknowledged update and the position of its payload in a segment."""

    device_number: int
    sequence: int
    digest: bytes
    shell_count: int
    scheduled_slot: int | None
    """The slot whose cohort the device belongs to, or None if it made up for a missed slot."""
    offset: int
    size: int


class Segment(Record, frozen=True):
    """Only the listed updates count. The blob may hold other payloads too."""

    blob: BlobPointer
    updates: list[StagedUpdate]


class ShellPayloads(Record, frozen=True):
    """A blob that holds one sparse payload per shell."""

    blob: BlobPointer
    sizes: list[int]


class VersionRecord(Record, frozen=True):
    """A published version. The lists have one item per shell."""

    version: int
    time: float
    update_counts: list[int]
    """The updates of base `version - 1` that cover each shell."""
    sum_digests: list[bytes]
    """XXH3-128 of the sum of those updates, as little-endian int64."""
    checksums: list[int]
    """Of the published lattice."""
    moves: ShellPayloads
    """The difference from `version - 1`; for a `Head.model_version`, that from version 0."""
    recipe: Recipe
    quorum: int
    """The quorum in force; 0 for a rollback and for a commit that an operator allowed below it."""
    rollback_target: int | None = None


class VersionArchive(Record, frozen=True):
    """One page of consecutive `VersionRecord`s that have left the metadata. It is never deleted."""

    first_version: int
    blob: BlobPointer


class Snapshot(Record, frozen=True):
    """The difference between version 0 and `version`."""

    version: int
    lattice: ShellPayloads


class Checkpoint(Record, frozen=True):
    """Master weights and optimizer state. Later versions are replayed from their segments."""

    version: int
    blob: BlobPointer


class ErrorReports(msgspec.Struct):
    """Reports of model error in percent of a baseline's error."""

    report_count: int = 0
    percent_sum: int = 0
    percent_counts: dict[int, int] = {}
    """The number of reports of each percentage."""

    def __post_init__(self) -> None:
        if self.report_count and not self.percent_counts:  # Release 0.2.0 stored only the sum.
            self.percent_counts = {round(self.percent_sum / self.report_count): self.report_count}

    def add(self, percent: int, report_count: int = 1) -> None:
        self.report_count += report_count
        self.percent_sum += percent * report_count
        self.percent_counts[percent] = self.percent_counts.get(percent, 0) + report_count

    def merge(self, other: "ErrorReports") -> None:
        for percent, report_count in other.percent_counts.items():
            self.add(percent, report_count)

    @property
    def mean_ratio(self) -> float | None:
        """The interquartile mean. The ratio of a nearly idle device is often an outlier."""
        count = self.report_count
        start = min((count + 3) // 4, (count - 1) // 2)
        stop, rank, total = count - start, 0, 0
        for percent, report_count in sorted(self.percent_counts.items()):
            total += percent * max(min(rank + report_count, stop) - max(rank, start), 0)
            rank += report_count
        return total / (stop - start) / 100 if count else None


class VersionQuality(Record, frozen=True):
    version: int
    tiers: dict[int, ErrorReports]


class StoredQuality(VersionQuality, frozen=True):
    """Also has what is needed to count each report once. The API omits that."""

    device_numbers: dict[int, list[int]] = {}
    """By tier, the counted devices whose latest report may still be on this version."""
    pruned_counts: dict[int, int] = {}
    """By tier, the counted devices that have been removed from `device_numbers`."""


class ModelHealth(Record, frozen=True):
    """How the shared model compares with the devices' own regressions, by their newest reports."""

    version: int
    """The newest version in those reports."""
    is_worse: bool
    last_good_version: int
    good_untrained_version: int | None = None
    """A version with the initial weights that was good: a `last_good_version` of 0 may be none."""


def get_change_key(change_number: int) -> str:
    return f"{CHANGE_PREFIX}{change_number:012}"


def get_device_key(device_number: int) -> str:
    return f"{DEVICE_PREFIX}{device_number:010}"


def get_lookup_key(page_index: int) -> str:
    return f"{LOOKUP_PREFIX}{page_index:010}"


def get_segment_prefix(base_version: int) -> str:
    return f"{SEGMENT_PREFIX}{base_version:010}/"


def get_version_key(version: int) -> str:
    return f"{VERSION_PREFIX}{version:010}"


def get_archive_key(page_start: int) -> str:
    return f"{ARCHIVE_PREFIX}{page_start:010}"


def get_snapshot_key(version: int) -> str:
    return f"{SNAPSHOT_PREFIX}{version:010}"


def get_quality_key(version: int) -> str:
    return f"{QUALITY_PREFIX}{version:010}"


def encode_value(record: Record) -> bytes:
    return record.FORMAT_VERSION + msgspec.msgpack.encode(record)


def decode_value(record_type: type[RecordT], value: bytes) -> RecordT:
    if value[:1] != record_type.FORMAT_VERSION:
        raise ValueError(f"{record_type.__name__} has the unsupported format {value[:1].hex()}")
    return msgspec.msgpack.decode(value[1:], type=record_type)
