"""The codec of stored values, and the records of the nodes and their credentials.

A value is its record's `FORMAT_VERSION` (one byte) and a MessagePack array of the fields. New
fields go last and have defaults, so stored records stay readable. Any other change needs the next
`FORMAT_VERSION`, and a conversion in `coordinator.migration`.
"""

from typing import ClassVar, Literal, TypeVar

import msgspec

from sparsefed.budget.participation import ParticipationPeak
from sparsefed.budget.plan import Plan
from sparsefed.budget.progress import Progress
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.fleet.registry import ModelRegistry
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.storage.blobs import MEMBERSHIP_KEY as MEMBERSHIP_KEY
from sparsefed.storage.blobs import BlobPointer, get_incarnation_key

TOKENS_KEY = "tokens"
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
CHANGE_KIND = "change"
"""Of `Change.blob`."""
INCARNATION_PREFIX = get_incarnation_key("")
"""A node's incarnation is the revision of its key. The value names its metadata format."""


class Record(msgspec.Struct, frozen=True, array_like=True):
    """The base of all stored values."""

    FORMAT_VERSION: ClassVar[bytes] = b"\x01"


RecordT = TypeVar("RecordT", bound=Record)
Role = Literal["viewer", "operator", "backup"]


class Change(Record, frozen=True):
    """An entry of the log that orders the operator's requests."""

    previous_id: str
    value_hashes: dict[int, int]
    """The XXH3-64 of each value that the request has set, by that of its subject."""
    group: str | None
    """Changes of one group are independent of each other if they share no subject."""
    blob: BlobPointer | None = None
    """Holds the `value_hashes` of a large request. It is not repaired: its loss fails a request."""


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
    follows_clock: bool = False
    """`expiry_time` is from this cluster's `Clock`, so it moves with each step of `utc_offset`."""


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


class Control(Record, frozen=True):
    """The settings, the device counts, the leader's observations, and the plan that follows.

    Each of the four is stored as a record of its own. `control_parts` converts in both directions.
    """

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
    """Of the stored `Sites`, which is large and is read only after a change."""
    participation_peak: ParticipationPeak = msgspec.field(default_factory=ParticipationPeak)
    alarm_curve: tuple[float, ...] = ()
    """From `surges.AlarmSums.compute_curve`. Empty while too few devices report."""
    alarm_limit: float = 1.0
    """The `surges.AlarmSums.device_limit` with which `alarm_curve` was computed."""
    interval_seconds: int = 0
    """The median of the devices' row intervals. 0: none has reported one."""
    unused_release: int = 0
    """Keeps the array's positions, which the operator API shares with 0.3.1."""
    models: ModelRegistry = ModelRegistry()
    model_id: int = DEFAULT_MODEL_ID
    """Of the model that `settings`, `plan` and the observations belong to."""
    fleet_settings: Settings | None = None
    """For an added model: the stored settings, which are also the default model's."""


def get_change_key(change_number: int) -> str:
    return f"{CHANGE_PREFIX}{change_number:012}"


def encode_value(record: Record) -> bytes:
    return record.FORMAT_VERSION + msgspec.msgpack.encode(record)


def decode_value(record_type: type[RecordT], value: bytes) -> RecordT:
    if value[:1] != record_type.FORMAT_VERSION:
        raise ValueError(f"{record_type.__name__} has the unsupported format {value[:1].hex()}")
    return msgspec.msgpack.decode(value[1:], type=record_type)
