"""The messages between a device and a gateway. `framing` puts them into HTTP bodies.

A contact is a `CheckIn`, whose `Reply` carries the download, then local training, then an upload
(`UpdateHeader` and payload), whose `Reply` carries the verdict. Times are the coordinator's Unix
seconds.

Updates. A device has at most one pending update. It uploads it directly after training. After any
other outcome than a verdict (or once the deadline has passed) it names the update in a check-in
instead, and sends the payload again only on `Action.UPLOAD`. Only `Reply.verdict` is a verdict.

Transfers. The ledger charges a transfer once: the `length` of its parts, plus the upload limit of
an assignment unless an unused upload charge of the same day covers it. A device repeats
`transfer_number` until it has received a whole reply to a check-in, payload included, and then
continues with `Reply.transfer_number + 1`. A repeat gets what is left of the same parts, free of
charge. A lower number than the ledger's moves no bytes. A transfer expires with its day.

A download that the wire meter could not pay for twice comes in pieces, with `Action.CHECK_IN`. Each
is a transfer, except that a piece of a repeat has `Reason.OVER_BUDGET`, and keeps its number.
"""

import hashlib
from dataclasses import dataclass, field
from enum import IntEnum

from sparsefed.compression.update import Compression
from sparsefed.protocol.binary import encode_record
from sparsefed.protocol.impact import ImpactCounts
from sparsefed.protocol.models import AnnouncedModel, RemovedModel
from sparsefed.protocol.serving import Comparison, ServingAssignment
from sparsefed.protocol.slack import FULL_SEGMENT_BYTES
from sparsefed.protocol.surges import SurgeCounts

DEFAULT_MODEL_ID = 0
"""Of the model that a cluster is created with, which is named `default`."""
DIGEST_BYTES = 16
RENEWAL_KEY_BYTES = 16
UNIT_ID_BYTES = 8
MOVE_TAG_BYTES = 4
ERROR_PERCENT_STEP = 5
MAXIMUM_ERROR_PERCENT = 200

_FINGERPRINT_BITS = 28


class Verdict(IntEnum):
    ACKNOWLEDGED = 1
    """The update is durable and is applied exactly once, to its base version."""
    REFUSED = 2
    """This history never applies the update. Its mass returns to the residual."""
    SUPERSEDED = 3
    """The device lost or rolled back its state. It drops its pending update and its residual, and
    continues after `Reply.sequence`. A check-in without a pending update can get this too."""


class Reason(IntEnum):
    """Why an update was refused, or why a check-in got no assignment."""

    NONE = 0
    VERSION_CLOSED = 1
    NOT_SELECTED = 2
    ALREADY_CONTRIBUTED = 3
    INVALID_PAYLOAD = 4
    NORM_EXCEEDED = 5
    OVER_BUDGET = 6
    TOO_MANY_REPEATS = 7
    REVOKED = 8
    PAUSED = 9
    CATCHING_UP = 10
    STALE_TRANSFER = 11
    ROUND_CLOSING = 12
    CANNOT_TRAIN = 13
    IDENTITY_MISMATCH = 14
    SITE_PAUSED = 15
    OUTSIDE_TRAINING_HOURS = 16
    NOT_SHARING = 17
    ALLOWANCE_SPENT = 18
    PRIVACY_MISMATCH = 19

    @classmethod
    def _missing_(cls, value: object) -> "Reason | None":
        """Keep the reason of a later release, which this one can only report."""
        if not isinstance(value, int):
            return None
        reason = int.__new__(cls, value)
        reason._name_, reason._value_ = f"UNKNOWN_{value}", value
        return reason


class Action(IntEnum):
    """What the device does after it has handled the verdict and the parts of a reply."""

    WAIT = 0
    """Disconnect until `next_check_in`."""
    TRAIN = 1
    """Train as `assignment` says, and upload."""
    UPLOAD = 2
    """Send the pending update: the coordinator has not seen it, and its version is open."""
    CHECK_IN = 3
    """Check in again now, on the same connection."""


@dataclass(frozen=True, slots=True)
class UpdateHeader:
    """Identifies an update. Sequences start at 1. Indices of the payload span the whole slice."""

    sequence: int
    base_version: int
    shell_count: int
    size: int
    digest: bytes
    fingerprint: int | None = field(default=None, compare=False)
    """In an upload: `compute_fingerprint` of the device's model and epoch, without checksums."""
    model_id: int = DEFAULT_MODEL_ID
    """In an upload. A pending update belongs to the model of its check-in."""


@dataclass(frozen=True, slots=True)
class PartialDownload:
    """The first `received_bytes` of a difference that a device has stored."""

    from_version: int
    to_version: int
    received_bytes: int


@dataclass(frozen=True, slots=True)
class ShellProgress:
    """The version at which a device holds one shell, and its unfinished download for the shell."""

    version: int
    partial: PartialDownload | None = None
    copy_versions: tuple[int, ...] = ()
    """The earlier versions of which the device holds a copy of the shell."""


@dataclass(frozen=True, slots=True)
class CheckIn:
    sequence: int
    """The highest sequence that the device has used, or 0."""
    pending: UpdateHeader | None
    transfer_number: int
    """Starts at 1."""
    day: int
    """The day index of the wire meter."""
    spent_bytes: int
    """Wire bytes of `day` that are not available: those spent so far and the meter's reserve."""
    carried_bytes: int
    """Takes the role of `spent_bytes` if the coordinator's day is later than `day`."""
    shells: tuple[ShellProgress, ...]
    """One for each shell of the device's tier."""
    can_train: bool = True
    """False without enough local data. The device then gets its download, but no assignment."""
    error_percent: int | None = None
    """The active model's recent error in percent of persistence's, from `round_error_percent`."""
    fingerprint: int | None = None
    """`compute_fingerprint` of what the device holds. None for a client that holds no weights."""
    faults: int = 0
    """The bits of `faults.DeviceFault`."""
    regression_percent: int | None = None
    """Like `error_percent`, in percent of the error of the device's own regression."""
    address_checksum: int = 0
    """`compute_address_checksum` of the last `Reply.addresses` that the device has saved."""
    agent_version: int = 0
    """`version.VERSION_CODE`."""
    surge_counts: SurgeCounts | None = None
    """Sent after each change, until a reply arrives."""
    interval_seconds: int = 0
    """Between two telemetry rows. 0: unknown."""
    renewal_key_digest: bytes | None = None
    """Of `SecretExchange.renewal_key`. Sent until a reply has `has_renewal_key`."""
    segment_bytes: int = FULL_SEGMENT_BYTES
    """`slack.compute_segment_bytes` of the budget with which the device has connected."""
    is_day_running: bool = False
    """The device's uptime proves that `day` has not ended, so `spent_bytes` holds on any day."""
    model_id: int = DEFAULT_MODEL_ID
    """The model to which the sequence, the transfer number and the versions belong."""
    serving_version: int | None = None
    """The published version that forecasts. None without an assignment: the head does."""
    comparison: Comparison | None = None
    cannot_compare: bool = False
    """Accompanies `error_percent` if the trainer cannot compute a `Comparison`."""
    shares_nothing: bool = False
    """The device withholds updates and reports, because of its enrollment or its site."""
    epsilon_thousandths: int = 0
    """Of the local differential privacy that the device's enrollment demands. 0: none."""
    is_allowance_spent: bool = False
    """With that privacy: the device may draw no sample, and has none to send again."""
    model_checksum: int = 0
    """For the default model: `compute_model_checksum` of the last `Reply.models` that is saved.
    For an added one: `compute_name_checksum`, because a restore can reassign `model_id`."""
    withheld_bytes: int = 0
    """Wire bytes, beyond `spent_bytes`, that the meter keeps for the device's other models."""
    impact_counts: tuple[ImpactCounts, ...] = ()
    """With an `impact_group`: the finished days, until a reply arrives."""
    loss: float | None = None
    """Of an own model's active version on the device's data, to two significant digits."""
    carried_withheld_bytes: int | None = None
    """Takes the role of `withheld_bytes` whenever `carried_bytes` applies. None: they are equal."""
    is_day_end_unknown: bool = False
    """Even if `day` has ended, `spent_bytes` limit the response until the reply has been read."""
    is_comparison_only: bool = False
    """It follows a finished contact, and starts no transfer."""
    inactive_model_ids: tuple[int, ...] = ()
    """For the default model: the added ones whose state the device keeps without running them."""


@dataclass(frozen=True, slots=True)
class Part:
    """The bytes [offset, offset + length) of the difference between two versions of one shell.

    The parts' bytes follow the reply in order. A complete difference (`size` bytes, possibly 0) is
    a sparse payload with indices relative to the shell. It is added to the shell's lattice, or to
    zeros if `from_version` is 0. The result must have `checksum`; otherwise the device discards the
    download. An `offset` of 0 replaces any partial download of the shell.

    A backward part, whose `to_version` is the lower one, yields a copy and does not move the shell.
    """

    shell: int
    from_version: int
    to_version: int
    offset: int
    length: int
    size: int
    checksum: int


@dataclass(frozen=True, slots=True)
class Assignment:
    """Train `shell_count` shells of `Reply.head_version`, and upload before `deadline`."""

    shell_count: int
    deadline: float
    step_count: int
    learning_rate: float
    compression: Compression
    nonzero_count: int
    norm_bound: int
    """The largest L2 norm of the decoded update, in fixed-point units."""
    upload_bytes: int
    input_noise_percent: int = 100


@dataclass(frozen=True, slots=True)
class Identity:
    """What a device and the coordinator must agree on for a version number to mean the same."""

    model_digest: bytes
    epoch_id: int
    checksums: tuple[int | None, ...] = ()
    """Of each of `CheckIn.shells`: 0 at version 0, and None at a version that is not published."""


@dataclass(frozen=True, slots=True)
class ModelOffer:
    """The model that has replaced the cluster's earlier ones."""

    manifest: bytes
    """From `compress_manifest`, or empty if the rest of the device's budget is too small."""
    is_pending_acknowledged: bool
    """For a pending update of an earlier model, this is final: it can no longer be accepted."""


@dataclass(frozen=True, slots=True)
class Reply:
    """The answer to a check-in or an upload."""

    time: float
    day: int
    """The ledger's day index. It normally advances at the next multiple of 86,400 of `time`."""
    daily_bytes: int
    charged_bytes: int
    """The ledger's total for `day`, this transfer included."""
    head_version: int
    sequence: int
    """The sequence of the last update with a recorded verdict."""
    transfer_number: int
    next_check_in: float
    """The next regular contact. A device that misses it, or cannot finish an assignment, comes back
    at the next time that differs from it by a multiple of `round_seconds`."""
    round_seconds: float
    """In a large fleet, several rounds if the next contact is only a download."""
    action: Action = Action.WAIT
    reason: Reason = Reason.NONE
    verdict: Verdict | None = None
    verdict_reason: Reason = Reason.NONE
    parts: tuple[Part, ...] = ()
    assignment: Assignment | None = None
    day_offset: float = 0.0
    """The start of `day`, minus 86,400 times `day`. Only a jump of the nodes' clocks changes it."""
    identity: Identity | None = None
    """The coordinator's, if the request had the fingerprint of another. Nothing was decided."""
    addresses: tuple[str, ...] | None = None
    """The announced device addresses, if the check-in had the checksum of others."""
    model_offer: ModelOffer | None = None
    """Accompanies `identity` in the reply to a check-in, if the model was ever replaced."""
    surge_threshold: int = 0
    """In the reply to a check-in: the fleet's, in units of `THRESHOLD_RESOLUTION`. 0: none."""
    is_sequence_acknowledged: bool = False
    """Accompanies `identity`: whether that history holds the update `sequence`."""
    has_renewal_key: bool = False
    """The check-in's `renewal_key_digest` is stored."""
    renewal_key_tag: bytes = field(default=b"", repr=False)
    """With `has_renewal_key`: proves the registration to a cluster whose backup predates it."""
    unit_id: bytes = b""
    """With `has_renewal_key`: the unit that owns the record, and so the device's state."""
    move_tag: bytes = b""
    """In the reply to a check-in of a unit that has ever moved: the start of its location digest.
    A device with another one deletes its rows."""
    model_id: int = DEFAULT_MODEL_ID
    """That of the request."""
    widening: int = 0
    """The index in `widening.WIDENINGS`. The reply to an upload has only that of `off`."""
    boot_spread_seconds: int = 0
    """A device that is overdue at its boot makes its contact at a random time within these."""
    serving: ServingAssignment | None = None
    """In the reply to a check-in, unless it has an `identity`. None: the head forecasts."""
    is_next_deferrable: bool = False
    """Whether the next regular contact has the mark of `protocol.priority`."""
    site_shares_nothing: bool = False
    """In the reply to a check-in: the stricter of the site's and the record's settings. It never
    loosens the credential's."""
    models: tuple[AnnouncedModel, ...] | None = None
    """The added models for the device's tier, if the check-in had the checksum of others."""
    impact_group: int = 0
    """In the reply to a check-in: the `ImpactGroup` under which to count. 0: count nothing."""
    removed_models: tuple[RemovedModel, ...] = ()
    """Those with one of `CheckIn.inactive_model_ids`, and the latest ones if `models` replaces a
    list. Only these lose their state on the device."""


@dataclass(frozen=True, slots=True)
class SecretExchange:
    """Asks for the successors of the secret that signs it, and of the gateway authority."""

    nonce: bytes
    renewal_key: bytes = field(default=b"", repr=False)
    """Drawn by the device. No node stores it, and no cluster secret derives it.

    Its `RENEWAL_KEY_BYTES` are followed by the last `Reply.renewal_key_tag`, if there is one.
    """


@dataclass(frozen=True, slots=True)
class FactoryEnrollment:
    """What an agent before 0.4.0 sends in place of a `FactoryProof`."""

    nonce: bytes
    factory_key: str = field(repr=False)


@dataclass(frozen=True, slots=True)
class UnitClaim:
    """The unit that owns a device's state, and the labels under which it has trained."""

    unit_id: bytes
    device_id: str
    tier: int


@dataclass(frozen=True, slots=True)
class FactoryProof:
    """Asks for a new secret, as `factory_proof` describes. It is signed with an empty secret."""

    nonce: bytes
    key_selector: bytes
    masked_key: bytes = field(repr=False)
    claim: UnitClaim | None = None


@dataclass(frozen=True, slots=True)
class IssuedCredential:
    """The whole body of the response to a request for a secret."""

    device_id: str
    device_number: int
    tier: int
    secret: bytes = field(repr=False)
    authority_certificate: str | None = None
    """Set if the connection has used a retired one."""
    location_digest: bytes = b""
    is_first_contact: bool = False
    """For a factory key: the cluster is in epoch 0, and has had no check-in of this device. Any
    state on the device is then of another cluster."""
    is_renumbered: bool = False
    """For a factory key, if the agent knows no `unit_id`: no other record of `device_id` has the
    key or the request's number. The state is then valid if it already has that ID and `tier`."""
    unit_id: bytes = b""
    """The device's state is valid only if it belongs to this unit."""
    shares_nothing: bool = False
    """The enrollment's setting. It never loosens that of the firmware image."""
    site_shares_nothing: bool = False


def compute_fingerprint(identity: Identity) -> int:
    """Return a hash of `identity` that takes 4 bytes in a message."""
    digest = hashlib.sha256(encode_record(identity)).digest()
    return int.from_bytes(digest, "little") % (1 << _FINGERPRINT_BITS)


def round_error_percent(error_ratio: float) -> int:
    """Return a percentage so coarse that it reveals nothing about the load."""
    step_count = round(min(100 * error_ratio, MAXIMUM_ERROR_PERCENT) / ERROR_PERCENT_STEP)
    return ERROR_PERCENT_STEP * step_count


def compute_digest(payload: bytes | memoryview) -> bytes:
    """Return the digest that identifies an update's payload."""
    return hashlib.sha256(payload).digest()[:DIGEST_BYTES]
