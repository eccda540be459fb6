"""What a decision about one request is based on, and what it results in."""

import math
from dataclasses import dataclass
from functools import cache, cached_property
from typing import Any, NamedTuple

from sparsefed.budget.costs import (
    compute_contact_bytes,
    compute_payload_expansion,
    estimate_download_bytes,
)
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.downloads.rollbacks import NONE_REJECTED, RejectedVersions
from sparsefed.coordinator.state.cluster_time import get_day_end
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.model.manifest import Manifest
from sparsefed.process.cores import count_usable_cores
from sparsefed.protocol import priority
from sparsefed.protocol.messages import Reply
from sparsefed.protocol.tiers import get_shell_count
from sparsefed.protocol.widening import WIDENINGS, Widening
from sparsefed.units import SECONDS_PER_HOUR

ROLLBACK_SECONDS = 6.0 * SECONDS_PER_HOUR
"""The longest time between two contacts of a device whose budget pays for that."""

# The share of the fleet that one power cut is assumed to affect. Gateways shed a larger storm.
_REGION_SHARE = 0.2
# Contacts per second and core: half of what a node serves. More than 4 cores are not counted on.
_SPARE_CONTACT_RATE = 125
_MAXIMUM_CORE_COUNT = 4
_MINIMUM_BOOT_SPREAD_SECONDS = 15  # An agent's own spread is a quarter of a round.


@cache
def _count_node_cores() -> int:
    return min(count_usable_cores(), _MAXIMUM_CORE_COUNT)


class Decision(NamedTuple):
    """`reply` may be sent only after `record` has been committed."""

    reply: Reply
    record: DeviceRecord | None = None
    """None if nothing changes."""
    stages_update: bool = False


@dataclass(frozen=True)
class RequestContext:
    """The requests of one batch and site share an instance."""

    manifest: Manifest
    view: ClusterView
    time: float
    rejected: RejectedVersions = NONE_REJECTED

    @cached_property
    def day_end(self) -> float:
        return get_day_end(self.view.clock)

    @property
    def is_version_closing(self) -> bool:
        """Whether the head is sealed, or a late leader may seal it at any moment."""
        head = self.view.head
        return head.sealed or (head.deadline is not None and self.time >= head.deadline)

    @cached_property
    def boot_spread_seconds(self) -> int:
        """The time in which the nodes can serve a region that boots at once, or 0 if negligible."""
        clock, device_count = self.view.clock, sum(self.view.control.device_counts.values())
        # A simulation must not depend on its host.
        core_count = _MAXIMUM_CORE_COUNT if clock.window else _count_node_cores()
        seconds = (
            _REGION_SHARE
            * device_count
            / (_SPARE_CONTACT_RATE * core_count * max(len(clock.boots), 1))
        )
        return round(seconds) if seconds >= _MINIMUM_BOOT_SPREAD_SECONDS else 0

    @cached_property
    def narrow_turn_bytes(self) -> float:
        """The wire bytes of a turn at the narrowest slice, `ROLLBACK_SECONDS` after the last."""
        plan = self.view.control.plan
        shell, version_count = plan.shells[0], ROLLBACK_SECONDS / plan.round_seconds
        download_bytes = estimate_download_bytes(
            self.manifest, plan.recipe.downlink, 0, shell.move_limit, version_count
        )
        expansion = compute_payload_expansion(plan.daily_bytes)
        return compute_contact_bytes(download_bytes + shell.upload_bytes, expansion)

    @cached_property
    def _has_priorities(self) -> bool:
        daily_bytes = self.view.control.plan.daily_bytes
        return self.boot_spread_seconds > 0 and daily_bytes >= priority.MINIMUM_DAILY_BYTES

    def get_shell_count(self, record: DeviceRecord) -> int:
        """Return the widest slice that the device may download and train."""
        limit = self.view.control.plan.maximum_shell_count
        return min(get_shell_count(record.enrollment.tier, self.manifest), limit)

    def get_next_check_in(self, record: DeviceRecord) -> float:
        """Return the device's check-in time in the first later round in which it is due."""
        schedule = self.view.schedule
        slot = schedule.get_slot(self.time) + 1
        if record.progress.due_time is not None:
            slot = max(slot, schedule.get_first_slot_from(record.progress.due_time))
        is_download_only = record.progress.is_download_only
        return schedule.get_check_in_time(slot, record.enrollment.rank, is_download_only)

    def get_retry_seconds(self, record: DeviceRecord) -> float:
        """Return the interval at which the device repeats its next contact until that succeeds.

        A download need not be repeated in every round. After a storm, the longer interval also
        spreads the retries of agents that do not know `Reply.boot_spread_seconds`.
        """
        round_seconds = self.view.control.plan.round_seconds
        if not record.progress.is_download_only:
            return round_seconds
        return round_seconds * max(math.ceil(self.boot_spread_seconds / round_seconds), 1)

    def get_widening(self, record: DeviceRecord) -> Widening | None:
        """Return the setting of the device's site, or else that of the fleet."""
        site = self.view.sites.get(record.enrollment.site)
        return (site.widening if site else None) or self.view.control.settings.widening

    def create_reply(self, record: DeviceRecord, **fields: Any) -> Reply:
        plan, clock = self.view.control.plan, self.view.clock
        if self.get_widening(record) == "off":  # The emergency stop cannot wait for a check-in.
            fields["widening"] = WIDENINGS.index("off")
        return Reply(
            time=self.view.convert_to_utc(self.time),
            day=record.ledger.day,
            day_offset=round(clock.day_offset + clock.utc_offset, 3),
            daily_bytes=plan.daily_bytes,
            charged_bytes=record.ledger.charged_bytes,
            head_version=self.view.head.version,
            sequence=record.progress.receipt.sequence,
            transfer_number=record.progress.transfer.number,
            next_check_in=self.view.convert_to_utc(self.get_next_check_in(record)),
            round_seconds=self.get_retry_seconds(record),
            model_id=record.model_id,
            boot_spread_seconds=self.boot_spread_seconds,
            is_next_deferrable=record.progress.is_download_only and self._has_priorities,
            **fields,
        )
