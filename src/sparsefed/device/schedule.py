"""When a device next contacts the coordinator. The schedule survives reboots."""

import math
import random
from dataclasses import dataclass

from sparsefed.device.host import Host
from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.device.state.storage import StateStorage
from sparsefed.protocol.framing import PROTOCOL_VERSION
from sparsefed.protocol.messages import Action, Reply
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

SCHEDULE_FILE_NAME = "schedule"

_DEFAULT_ROUND_SECONDS = 60.0
_FIRST_BACKOFF_SECONDS = 1.0
# Retries in the same round, after which a device returns only at its time in a later round.
QUICK_RETRY_COUNT = 3
FAILOVER_COUNT = 2
# An overloaded gateway leaves deferrable connections unanswered, and so looks like a paused one.
# After a second such timeout, overload is the likelier cause, and a quick retry would add to it.
_OVERLOAD_BACKOFF_SECONDS = 15.0
# An isolated node, or another one, usually has a quorum within seconds. These retries precede the
# backoff, and together cost at most 2% of the daily budget.
_ISOLATION_RETRY_COUNT = 8
_MAXIMUM_ISOLATION_RETRY_SHARE = 0.02 / _ISOLATION_RETRY_COUNT
_BUSY_ROUND_COUNT = 2
_TOLERATED_ROUND_SHARE = 0.05
_MAXIMUM_EXPONENT = 32
# The backoff stops growing once the retries of a long outage use this share of the budget.
_RETRY_BUDGET_SHARE = 0.1
_MINIMUM_BACKOFF_LIMIT_SECONDS = 900.0
_MAXIMUM_BACKOFF_SECONDS = 4.0 * SECONDS_PER_HOUR
# A later time most likely comes from a wrong clock on a gateway. If not, it costs one check-in.
_MAXIMUM_WAIT_SECONDS = 3.0 * SECONDS_PER_DAY
# Spreads the devices of a site that lost power, or that all wait for a new budget day.
_SPREAD_SECONDS = 120.0


@dataclass(frozen=True, slots=True)
class _ScheduleRecord:
    wall_time: float
    wait_seconds: float
    """From `wall_time` until the next contact."""
    regular_seconds: float
    """From `wall_time` until the regular contact; negative if that was missed."""
    round_seconds: float
    failure_count: int
    protocol_version: int = 1
    boot_spread_seconds: int = 0


def compute_affordable_seconds(budget_share: float) -> float:
    """Return the interval at which retries that each cost `budget_share` may be repeated."""
    return SECONDS_PER_DAY * budget_share / _RETRY_BUDGET_SHARE


def compute_boot_spread(round_seconds: float, announced_seconds: float) -> float:
    """Return the time over which overdue devices spread their first contact after a boot."""
    default_seconds = min(_SPREAD_SECONDS, round_seconds / 4)
    return min(max(default_seconds, announced_seconds), _MAXIMUM_BACKOFF_SECONDS)


class ContactSchedule:
    """All times are uptimes of the host."""

    def __init__(
        self, storage: StateStorage, host: Host, observer: Observer, generator: random.Random
    ) -> None:
        self._storage = storage
        self._host = host
        self._generator = generator
        now = host.get_uptime()
        self.next_contact = self._regular_contact = now
        self._round_seconds = _DEFAULT_ROUND_SECONDS
        self._failure_count = self._isolation_retry_count = self._boot_spread_seconds = 0
        self.was_overdue = False
        """Whether the saved schedule has a contact that was due before this start."""
        self.is_deferrable = False
        """Whether the next check-in may wait for those of devices that have a turn."""
        self._due_wall_time = math.inf
        """Of the contact that was saved before this start, until it is overdue or replaced."""
        if record := load_record(storage, SCHEDULE_FILE_NAME, _ScheduleRecord, observer):
            self._regular_contact = now + record.regular_seconds
            self._round_seconds, self._failure_count = record.round_seconds, record.failure_count
            self._boot_spread_seconds = record.boot_spread_seconds
            self.next_contact = now + record.wait_seconds
            self._due_wall_time = record.wall_time + record.wait_seconds
            self.follow_wall_clock()
            # The upgrade of the agent has most likely removed the cause of its failures.
            if record.failure_count and record.protocol_version != PROTOCOL_VERSION:
                self._spread_contact()

    def follow_wall_clock(self) -> None:
        """Deduct the downtime before this start, which the wall clock may show only once it is set.

        A wall clock that was reset says nothing, and one that jumped costs one early contact.
        """
        now = self._host.get_uptime()
        due_time = now + self._due_wall_time - self._host.get_wall_time()
        downtime_seconds = max(self.next_contact - due_time, 0.0)
        self._regular_contact -= downtime_seconds
        self.next_contact -= downtime_seconds
        if self.next_contact <= now and self._due_wall_time < math.inf:
            self.was_overdue, self.is_deferrable = True, self._boot_spread_seconds > 0
            self._spread_contact()

    @property
    def failure_count(self) -> int:
        """The number of consecutive failed attempts, including those before this start."""
        return self._failure_count

    def adopt_regular_contact(self, reply: Reply) -> None:
        """Adopt the regular contact that `reply`, which has just arrived, names."""
        wait_seconds = min(reply.next_check_in - reply.time, _MAXIMUM_WAIT_SECONDS)
        self._regular_contact = self._host.get_uptime() + wait_seconds
        self._round_seconds = max(reply.round_seconds, _FIRST_BACKOFF_SECONDS)
        self._boot_spread_seconds = reply.boot_spread_seconds
        self.is_deferrable = reply.is_next_deferrable and reply.action is Action.WAIT

    def get_busy_deadline(self) -> float:
        """Return the time at which a device that has stayed busy makes its due contact."""
        return self.next_contact + _BUSY_ROUND_COUNT * self._round_seconds

    def get_latest_contact(self) -> float:
        return self.next_contact + _TOLERATED_ROUND_SHARE * self._round_seconds

    def wait_for_regular_contact(self) -> None:
        self._failure_count = self._isolation_retry_count = 0
        self._wait_for_round(self._regular_contact)

    def wait_for_next_round(self) -> None:
        self._failure_count = self._isolation_retry_count = 0
        self._wait_for_round(self._host.get_uptime())

    def wait_for_budget(self, seconds: float) -> None:
        seconds += self._generator.uniform(0, _SPREAD_SECONDS)
        self._wait_for_round(max(self._host.get_uptime() + seconds, self._regular_contact))

    def back_off(
        self,
        minimum_seconds: float,
        budget_share: float,
        deadline: float,
        is_failover: bool = False,
        is_isolated: bool = False,
        was_deferred: bool = False,
    ) -> None:
        """Wait after a failed attempt that cost `budget_share` of the daily budget.

        `deadline` is that of the pending update, or else infinite. With `is_failover`, the next
        attempt goes to another node, so one of the quick retries starts at once. `is_isolated`
        means that the node has answered that it reaches no quorum. `was_deferred` means that a
        deferrable connection has timed out.
        """
        if was_deferred and self._failure_count:
            minimum_seconds, is_failover = max(minimum_seconds, _OVERLOAD_BACKOFF_SECONDS), False
        minimum_seconds = min(minimum_seconds, _MAXIMUM_BACKOFF_SECONDS)
        self._due_wall_time = math.inf
        now, jitter = self._host.get_uptime(), self._generator.uniform(1, 2)
        if (
            (is_isolated or self._isolation_retry_count)
            and self._isolation_retry_count < _ISOLATION_RETRY_COUNT
            and self._failure_count <= QUICK_RETRY_COUNT
            and budget_share <= _MAXIMUM_ISOLATION_RETRY_SHARE
        ):
            self._isolation_retry_count += 1
            # The gateway has already randomized `minimum_seconds`.
            seconds = max(_FIRST_BACKOFF_SECONDS * jitter, minimum_seconds)
            self.next_contact = now if is_failover else now + seconds
            self.save()
            return
        self._failure_count += 1
        exponent = min(self._failure_count - 1, _MAXIMUM_EXPONENT)
        retry = now + max(_FIRST_BACKOFF_SECONDS * 2**exponent, minimum_seconds) * jitter
        if is_failover and self._failure_count <= FAILOVER_COUNT:
            retry = now
        if deadline <= retry < self._regular_contact:
            # It is too late to send the update again, and its verdict can wait.
            self._wait_for_round(self._regular_contact)
        elif self._failure_count <= QUICK_RETRY_COUNT or retry < deadline < math.inf:
            self.next_contact = retry
            self.save()
        else:
            seconds = min(
                self._round_seconds * (2 ** (exponent - QUICK_RETRY_COUNT) - 1) / 2,
                max(compute_affordable_seconds(budget_share), _MINIMUM_BACKOFF_LIMIT_SECONDS),
                _MAXIMUM_BACKOFF_SECONDS,
            )
            self._wait_for_round(now + max(seconds, minimum_seconds) * jitter)

    def save(self) -> None:
        now = self._host.get_uptime()
        record = _ScheduleRecord(
            self._host.get_wall_time(),
            self.next_contact - now,
            self._regular_contact - now,
            self._round_seconds,
            self._failure_count,
            PROTOCOL_VERSION,
            self._boot_spread_seconds,
        )
        overwrite_record(self._storage, SCHEDULE_FILE_NAME, record)

    def _spread_contact(self) -> None:
        seconds = compute_boot_spread(self._round_seconds, self._boot_spread_seconds)
        self.next_contact = self._host.get_uptime() + self._generator.uniform(0, seconds)
        self._due_wall_time = math.inf

    def _wait_for_round(self, earliest: float) -> None:
        """Choose the first future time from `earliest` on at this device's offset in a round."""
        now = self._host.get_uptime()
        earliest = earliest if earliest > now else now + self._round_seconds / 100
        round_count = math.ceil((earliest - self._regular_contact) / self._round_seconds)
        self.next_contact = self._regular_contact + round_count * self._round_seconds
        self._due_wall_time = math.inf
        self.save()
