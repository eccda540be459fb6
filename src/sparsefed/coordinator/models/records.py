"""The records of one model."""

from typing import Any

import msgspec

from sparsefed.budget.participation import ParticipationPeak
from sparsefed.budget.plan import Plan
from sparsefed.budget.progress import Progress
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.state.records import Record
from sparsefed.storage.blobs import BlobPointer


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


class BlobHold(Record, frozen=True):
    """Keeps the blobs of a running backup."""

    version: int
    """The head at the last renewal."""
    watermarks: dict[str, int]
    start_version: int = 0
    """The backup has the receipts from this base version on. It never changes."""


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
    rollouts_digest: bytes = b""
    """Of the stored `Rollouts`, which is large and is read only after a change."""

    @property
    def model_age(self) -> int:
        """The number of versions for which the current model has trained."""
        return self.version - self.model_version + self.resumed_age

    @property
    def replacement(self) -> Replacement | None:
        """The model that is published after the staged updates."""
        return self.rollback.replacement if self.rollback else None


class StagedUpdate(Record, frozen=True):
    """An update and the position of its payload in a segment."""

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
    batch_id: int = 0
    """Unless it is 0, an update counts only if its write in this batch of the record log has taken
    effect. `segments.select_accepted` removes the others."""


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
    is_withheld: bool = False
    """It has fewer updates than the minimum, so its published weights are its predecessor's."""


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

    device_numbers: dict[int, list[int]] = msgspec.field(default_factory=dict)
    """By tier, the counted devices whose latest report may still be on this version."""
    pruned_counts: dict[int, int] = msgspec.field(default_factory=dict)
    """By tier, the counted devices that have been removed from `device_numbers`."""


class ModelHealth(Record, frozen=True):
    """How the shared model compares with the devices' own regressions, by their newest reports."""

    version: int
    """The newest version in those reports."""
    is_worse: bool
    last_good_version: int
    good_untrained_version: int | None = None
    """A version with the initial weights that was good: a `last_good_version` of 0 may be none."""


class Observations(Record, frozen=True):
    """What the leader has measured. Only the leader writes it. `Control` describes the fields."""

    participant_counts: dict[int, int] | None
    progress: Progress
    participation_peak: ParticipationPeak
    alarm_curve: tuple[float, ...]
    alarm_limit: float
    interval_seconds: int


class StoredPlan(Record, frozen=True):
    """It follows from the settings, the device counts and the observations."""

    plan: Plan
    schedule_origin: float
    device_count: int = 0
    """The enrolled devices. An enrollment plans again only for the default model."""
