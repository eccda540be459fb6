"""The records that all models share."""

import msgspec

from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.fleet.registry import ModelRegistry
from sparsefed.coordinator.state.records import Record


class StoredSettings(Record, frozen=True):
    """What the operator has chosen. No gateway commits a decision after a change of this record."""

    settings: Settings
    sites_digest: bytes = b""
    models: ModelRegistry = ModelRegistry()


class Restore(Record, frozen=True):
    """The cluster's last restore. It is in progress while the control record is absent."""

    backup_id: str
    restore_id: str


class Sites(Record, frozen=True):
    settings: dict[str, SiteSettings]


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
    offsets: dict[str, float] = msgspec.field(default_factory=dict)
    """Unused. It keeps the positions of the later fields."""
    window: Window | None = None
    """Set if, and only if, the cluster was created with a simulated clock."""
    boots: dict[str, Boot] = msgspec.field(default_factory=dict)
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
    restore_time: float | None = None
    """Of the last restore, which has lost the devices' contacts since its backup."""


class Lease(Record, frozen=True):
    node_name: str
    standby_name: str = ""
