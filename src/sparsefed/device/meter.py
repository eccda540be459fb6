"""The persistent count of wire bytes, which enforces the daily budget without a network.

The meter never reads the wall clock. It has the coordinator's day index and time from the last
reply, and a persisted uptime that is a lower bound on elapsed time across reboots. Bytes that are
known to belong to the meter's day are *dated*. All others are *undated*: they count toward every
day that they could belong to, until a reply dates them or a full day of uptime has passed.

Wrong clocks on the nodes can end a day early. The uptime is exact until a reboot, so the meter then
*holds* the bytes of that day until the end that its first reply named.

With several models, the meter also counts each added model's bytes, and the rest are the default
model's. It withholds from the selected model what the others have not yet spent of their shares.
"""

import functools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from itertools import combinations
from pathlib import Path

from sparsefed.device.observer import Observer
from sparsefed.device.state.anchors import Anchor, is_anchor_current, touch_anchor
from sparsefed.device.state.budget import BudgetFile
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.device.state.storage import DirectoryStorage, StateStorage
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import DEFAULT_MODEL_ID, Reason, Reply, Verdict
from sparsefed.protocol.slack import compute_borrowed_slack_bytes, compute_margin_bytes
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

METER_FILE_NAME = "meter"

# Covers the drift of the uptime, the age of a reply and the delay of the day index.
_CLOCK_TOLERANCE_SECONDS = 120
# Reserved bytes move within this time: a transfer renews its reservation or times out sooner.
_RESERVATION_SECONDS = 900
_UNDATED_SECONDS = SECONDS_PER_DAY + _CLOCK_TOLERANCE_SECONDS
_MAXIMUM_UNDATED_COUNT = 24
_RECOVERY_EXCHANGE_BYTES = 2_600
_FIRST_SAVE_SECONDS = 60.0
_MAXIMUM_SAVE_SECONDS = float(SECONDS_PER_HOUR)
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class BudgetExhaustedError(Exception):
    """The next step of a transfer does not fit into what is left of the daily budget."""


@dataclass(frozen=True, slots=True)
class _Usage:
    uptime: float
    size: int
    model_id: int = DEFAULT_MODEL_ID

    @property
    def expiry(self) -> float:
        return self.uptime + _UNDATED_SECONDS


@dataclass(frozen=True, slots=True)
class _ModelUsage:
    model_id: int
    size: int


@dataclass(frozen=True, slots=True)
class _BootTime:
    boot_id: str
    host_uptime: float
    reservation_seconds: int = 0
    """By how much `host_uptime` follows the save."""


@dataclass(frozen=True, slots=True)
class MeterState:
    day: int
    daily_bytes: int
    uptime: float = 0.0
    day_end_uptime: float = 0.0
    dated_bytes: int = 0
    undated: tuple[_Usage, ...] = ()
    is_recovering: bool = False
    anchor: Anchor | None = None
    idle_since: _BootTime | None = None
    """The time from which `uptime` advances without a process, until the machine reboots."""
    earliest_end_uptime: float = 0.0
    """Before this uptime, the day cannot have ended. 0 if no reply in this boot has shown that."""
    held: tuple[_Usage, ...] = ()
    added_usages: tuple[_ModelUsage, ...] = ()
    """The added models' parts of `dated_bytes`. The rest is the default model's."""

    @property
    def dated_expiry(self) -> float:
        return max(self.day_end_uptime + _CLOCK_TOLERANCE_SECONDS, self.earliest_end_uptime)

    def count_carried_bytes(self, uptime: float) -> int:
        """Return the bytes that also count toward a later day."""
        return sum(usage.size for usage in self.undated + self.held if usage.expiry > uptime)

    def split_dated_bytes(self) -> Counter[int]:
        """Return `dated_bytes` by model ID."""
        counts = _sum_by_model(self.added_usages)
        counts[DEFAULT_MODEL_ID] = self.dated_bytes - counts.total()
        return counts

    def split_spent_bytes(self, uptime: float) -> Counter[int]:
        """Return `count_spent_bytes` by model ID."""
        counts = _sum_by_model(u for u in self.undated + self.held if u.expiry > uptime)
        return counts + self.split_dated_bytes() if uptime < self.dated_expiry else counts

    def count_spent_bytes(self, uptime: float) -> int:
        dated_bytes = self.dated_bytes if uptime < self.dated_expiry else 0
        return dated_bytes + self.count_carried_bytes(uptime)


def write_first_meter(storage: StateStorage, credential: Credential) -> None:
    """Give a newly enrolled device its empty meter. A device without one treats today as spent."""
    overwrite_record(storage, METER_FILE_NAME, MeterState(credential.day, credential.daily_bytes))


def load_meter_state(storage: StateStorage, observer: Observer) -> MeterState | None:
    return load_record(storage, METER_FILE_NAME, MeterState, observer)


def compute_recovery_bytes(daily_bytes: int) -> int:
    """Return the bytes that only a device without a meter may spend, to ask for the time.

    They are the whole exchanges in 1% of the budget. With none, it waits for a day of uptime.
    """
    return daily_bytes // 100 // _RECOVERY_EXCHANGE_BYTES * _RECOVERY_EXCHANGE_BYTES


def generate_save_intervals() -> Iterator[float]:
    """Yield the seconds between the saves of an idle meter, which double to spare the flash.

    Across a reboot, the saved uptime is the meter's only clock.
    """
    seconds = _FIRST_SAVE_SECONDS
    while True:
        yield seconds
        seconds = min(2 * seconds, _MAXIMUM_SAVE_SECONDS)


class WireMeter:
    """Reserves bytes durably before they can move, and commits them afterwards.

    `budget_storage` should outlast `storage`, which is its default.
    """

    def __init__(
        self,
        storage: StateStorage,
        credential: Credential,
        get_uptime: Callable[[], float],
        observer: Observer,
        budget_storage: StateStorage | None = None,
    ) -> None:
        self._storage = storage
        self.observer = observer
        self._budget = BudgetFile(budget_storage or storage, credential.daily_bytes, observer)
        stored_state = load_meter_state(storage, observer)
        self._state = stored_state or _create_lost_state(
            credential.day, self._budget.daily_bytes, observer
        )
        self._anchor = self._state.anchor
        self._next_anchor: Anchor | None = None
        self._saved_state = self._state
        self._get_host_uptime, host_uptime = get_uptime, get_uptime()
        boot_offset = self._state.uptime - host_uptime
        idle_since, earliest_end = self._state.idle_since, 0.0
        if idle_since and idle_since.boot_id == _read_boot_id():
            idle_seconds = host_uptime - idle_since.host_uptime
            boot_offset += max(idle_seconds, 0.0)
            if idle_seconds > -idle_since.reservation_seconds:
                # The day went on in the time of a reservation, which the uptime does not count.
                uncounted_seconds = idle_since.reservation_seconds + min(idle_seconds, 0.0)
                earliest_end = max(self._state.earliest_end_uptime - uncounted_seconds, 0.0)
        self._state = replace(self._state, earliest_end_uptime=earliest_end)
        self._get_uptime: Callable[[], float] = lambda: get_uptime() + boot_offset
        self._reserved_bytes = self._separate_bytes = 0
        self._model_id = DEFAULT_MODEL_ID
        self._shares: Mapping[int, float] = {}
        self.is_peer_gateway = True
        """Whether the current or last TCP peer is a gateway, which needs less slack."""
        # A reboot hides an unknown time, so only a reply in this boot can date bytes.
        self._is_synchronized = False
        if stored_state is None:
            # Otherwise a process that exits early would start the wait for the time again.
            with suppress(OSError):
                self.save()

    @property
    def day(self) -> int:
        return self._state.day

    @property
    def daily_bytes(self) -> int:
        return self._state.daily_bytes

    def is_day_running(self) -> bool:
        """Return whether the uptime proves that `day` has not ended, whatever a reply says."""
        return self._get_uptime() < self._state.earliest_end_uptime

    def is_day_end_unknown(self) -> bool:
        """Return whether the bytes of `day` still count, although that day may have ended."""
        state, now = self._state, self._get_uptime()
        return state.dated_bytes > 0 and state.earliest_end_uptime <= now < state.dated_expiry

    def select_model(self, model_id: int, shares: Mapping[int, float]) -> None:
        """Count later bytes for `model_id`. `shares` are the guarantees that hold, by model ID."""
        self._model_id, self._shares = model_id, shares

    def get_share_bytes(self) -> int:
        """Return the part of the budget that no other model has a claim to."""
        shares = (share for model_id, share in self._shares.items() if model_id != self._model_id)
        return max(int((1 - sum(shares)) * self.daily_bytes), 1)

    def get_withheld_bytes(self) -> tuple[int, int]:
        """Return what is kept for the other models, beyond each of `get_unavailable_bytes`."""
        now, next_state = self._get_uptime(), replace(self._state, dated_bytes=0, added_usages=())
        size = self._count_withheld_bytes(self._state, now)
        return size, size if self.is_day_running() else self._count_withheld_bytes(next_state, now)

    def get_remaining_seconds(self) -> float:
        """Return an upper bound on the rest of the day, which is infinite if it is unknown."""
        seconds = self._state.day_end_uptime - self._get_uptime()
        return seconds if self._is_synchronized and seconds > 0 else math.inf

    def get_spent_bytes(self) -> int:
        """Return an upper bound on the committed wire bytes of the current day."""
        return self._state.count_spent_bytes(self._get_uptime())

    def get_unavailable_bytes(self, overhead_bytes: int = 0) -> tuple[int, int]:
        """Return what a new exchange cannot use if `day` is current, and if it has ended.

        Both include `overhead_bytes`, except that a lost meter is recognized by exactly its budget.
        """
        now = self._get_uptime()
        if self._is_recovery_due(now):
            return self.daily_bytes, self.daily_bytes
        carried_bytes = self._state.count_carried_bytes(now) + overhead_bytes
        carried_bytes += compute_margin_bytes(self.daily_bytes)
        carried_bytes += compute_recovery_bytes(self.daily_bytes)
        return self._state.dated_bytes + carried_bytes, carried_bytes

    def get_wait_seconds(self, size: int, slack_bytes: int = 0) -> float:
        """Return the time until an exchange of `size` wire bytes may start; 0 if it may now.

        It must leave `slack_bytes`, and at least the margin.
        """
        now = self._get_uptime()
        margin_bytes = self._get_margin_bytes(now)
        required_bytes = size + (max(margin_bytes, slack_bytes) if margin_bytes else 0)
        if (missing_bytes := required_bytes - self._get_available_bytes(now)) <= 0:
            return 0.0
        expiries = [usage.expiry for usage in self._state.undated + self._state.held]
        grant_count = math.ceil(missing_bytes / _RECOVERY_EXCHANGE_BYTES)
        grant_seconds = self._get_grant_seconds()
        expiries.append((now // grant_seconds + grant_count) * grant_seconds)
        for expiry in sorted([*expiries, self._state.dated_expiry]):
            if expiry > now and required_bytes <= self._get_available_bytes(expiry):
                return expiry - now
        return float(SECONDS_PER_DAY)

    def get_remaining_bytes(self) -> int:
        """Return the wire bytes that may still move, with the margin."""
        return max(self._get_available_bytes(self._get_uptime()), 0)

    def require_bytes(self, size: int, slack_bytes: int = 0) -> None:
        """Raise BudgetExhaustedError unless `size` more wire bytes fit.

        They must leave `slack_bytes`, and at least half of the margin.
        """
        now = self._get_uptime()
        available_bytes, margin_bytes = self._get_available_bytes(now), self._get_margin_bytes(now)
        slack_bytes = max(margin_bytes // 2, slack_bytes) if margin_bytes else 0
        if size + slack_bytes > available_bytes:
            raise BudgetExhaustedError(
                f"the transfer needs {size} wire bytes and {max(available_bytes, 0)} are left, "
                f"of which {slack_bytes} are held for retransmissions"
            )

    def reserve(self, required_bytes: int, possible_bytes: int = 0, slack_bytes: int = 0) -> None:
        """Make sure that the saved meter covers the unsettled bytes of a transfer.

        `required_bytes` have moved or are committed, and must fit with `slack_bytes`.
        `possible_bytes` more may arrive; the coordinator limits those to what is available.
        """
        self.require_bytes(required_bytes, slack_bytes)
        now = self._get_uptime()
        available_bytes, margin_bytes = self._get_available_bytes(now), self._get_margin_bytes(now)
        covered_bytes = required_bytes + possible_bytes
        if min(covered_bytes + margin_bytes // 2, available_bytes) > self._reserved_bytes:
            self._save_reservation(min(covered_bytes + margin_bytes, available_bytes))

    @contextmanager
    def reserve_separately(self, size: int) -> Iterator[None]:
        """Keep `size` bytes of one connection reserved, while another one uses the meter.

        Afterwards they are part of the ordinary reservation.
        """
        self._separate_bytes = size
        try:
            self.save()
            yield
            self._reserved_bytes += size
        finally:
            self._separate_bytes = 0

    def commit_bytes(self, size: int, reserved_bytes: int = 0) -> None:
        """Replace the reservation with `size` spent bytes and a new one of `reserved_bytes`."""
        self._state = self._add_usage(size, 0.0)
        self._reserved_bytes = 0
        self._save_reservation(reserved_bytes)

    def synchronize(self, reply: Reply, has_new_state: bool = False) -> None:
        """Adopt the day index of a reply that has just arrived. See `Peers.has_new_state`."""
        now = self._get_uptime()
        self._budget.save_budget(reply.daily_bytes)
        # A restore can lower the day index. The meter follows it once its own day has ended.
        if reply.day < self.day and now < self._state.day_end_uptime:
            return
        elapsed_seconds = reply.time - reply.day_offset - reply.day * SECONDS_PER_DAY
        # The time of a gateway that disagrees with the day index says nothing about that day.
        self._is_synchronized = 0 <= elapsed_seconds < SECONDS_PER_DAY + _CLOCK_TOLERANCE_SECONDS
        if self._is_synchronized:
            day_start, day_end = now - elapsed_seconds, now - elapsed_seconds + SECONDS_PER_DAY
        else:
            day_start, day_end = now - SECONDS_PER_DAY, now + SECONDS_PER_DAY
        overlaps_own_day = (
            reply.day < self.day
            and day_start < self._state.day_end_uptime - _CLOCK_TOLERANCE_SECONDS
        )
        earliest_uptime = day_start - _CLOCK_TOLERANCE_SECONDS
        counts = _sum_by_model(u for u in self._state.undated if u.uptime >= earliest_uptime)
        if reply.day == self.day or overlaps_own_day:
            counts += self._state.split_dated_bytes()
        # A reply that proves a loss of state means that this meter may be an old copy. A meter that
        # is known to be lost covers only the days that had begun when the device booted without it.
        is_lost = proves_state_loss(reply) and not has_new_state
        is_spent = earliest_uptime <= 0 if self._state.is_recovering else is_lost
        counts = Counter({DEFAULT_MODEL_ID: reply.daily_bytes}) if is_spent else counts
        earliest_end = self._state.earliest_end_uptime
        held = [usage for usage in self._state.held if usage.expiry > now]
        if reply.day > self.day and now < earliest_end:
            sizes = _sum_by_model(u for u in self._state.undated if u.uptime < earliest_uptime)
            for model_id, size in (sizes + self._state.split_dated_bytes()).items():
                held.append(_Usage(earliest_end - _UNDATED_SECONDS, size, model_id))
        if reply.day != self.day or not earliest_end:
            earliest_end = day_end - _CLOCK_TOLERANCE_SECONDS if self._is_synchronized else 0.0
        self._state = MeterState(
            reply.day,
            reply.daily_bytes,
            now,
            day_end,
            counts.total(),
            earliest_end_uptime=earliest_end,
            held=tuple(held),
            added_usages=_list_added_usages(counts),
        )
        if is_spent:
            self.save()  # Before the agent acts on the reply, which removes the proof.

    def save(self) -> None:
        """Save the uptime and the usage. After a crash, the reservation counts as spent."""
        self._save_reservation(self._reserved_bytes)

    def _save_reservation(self, size: int) -> None:
        # Reserved bytes are dated at this save, so the time in which they can move must not count.
        total_bytes = size + self._separate_bytes
        seconds, boot_id = _RESERVATION_SECONDS if total_bytes else 0, _read_boot_id()
        host_uptime = self._get_host_uptime() + seconds
        idle_since = _BootTime(boot_id, host_uptime, seconds) if boot_id else None
        state = self._add_usage(total_bytes, _RESERVATION_SECONDS)
        self._write_state(replace(state, idle_since=idle_since))
        self._reserved_bytes = size

    def _write_state(self, state: MeterState) -> None:
        """Save `state`, so that no copy of the file that counts fewer bytes stays valid."""
        storage, now = self._storage, state.uptime
        is_covered = state.count_spent_bytes(now) <= self._saved_state.count_spent_bytes(now)
        if not isinstance(storage, DirectoryStorage) or (
            is_covered and self._next_anchor and is_anchor_current(storage, self._anchor)
        ):
            overwrite_record(storage, METER_FILE_NAME, replace(state, anchor=self._anchor))
        else:
            index = self._anchor.index if self._anchor else 0
            # A failed write may have stored this anchor, so a retry renews it only if it is lost.
            if not is_anchor_current(storage, self._next_anchor):
                self._next_anchor = touch_anchor(storage, 1 - index)
            overwrite_record(storage, METER_FILE_NAME, replace(state, anchor=self._next_anchor))
            self._anchor, self._next_anchor = self._next_anchor, None
            self._next_anchor = touch_anchor(storage, index)
        self._saved_state = state

    def _add_usage(self, size: int, duration_seconds: float) -> MeterState:
        state, now = self._state, self._get_uptime()
        latest_uptime = now + duration_seconds + _CLOCK_TOLERANCE_SECONDS
        if size == 0 or (self._is_synchronized and latest_uptime < state.day_end_uptime):
            if self._model_id:
                counts = _sum_by_model([*state.added_usages, _ModelUsage(self._model_id, size)])
                state = replace(state, added_usages=_list_added_usages(counts))
            return replace(state, uptime=now, dated_bytes=state.dated_bytes + size)
        undated = [usage for usage in state.undated if usage.expiry > now]
        undated.append(_Usage(now, size, self._model_id))
        if len(undated) > _MAXIMUM_UNDATED_COUNT:
            _merge_closest_usages(undated)
        return replace(state, uptime=now, undated=tuple(undated))

    def _is_recovery_due(self, uptime: float) -> bool:
        return self._state.is_recovering and uptime < _UNDATED_SECONDS

    def _get_available_bytes(self, uptime: float) -> int:
        held_bytes = compute_recovery_bytes(self.daily_bytes)
        if self._is_recovery_due(uptime):
            grant_count = math.floor(uptime / self._get_grant_seconds())
            held_bytes = max(held_bytes - grant_count * _RECOVERY_EXCHANGE_BYTES, 0)
        held_bytes += self._separate_bytes + self._count_withheld_bytes(self._state, uptime)
        return self.daily_bytes - held_bytes - self._state.count_spent_bytes(uptime)

    def _count_withheld_bytes(self, state: MeterState, uptime: float) -> int:
        if not self._shares or self._is_recovery_due(uptime):
            return 0
        counts = state.split_spent_bytes(uptime)
        usable_bytes = self.daily_bytes - compute_recovery_bytes(self.daily_bytes)
        size = sum(
            max(int(share * usable_bytes) - counts[model_id], 0)
            for model_id, share in self._shares.items()
            if model_id != self._model_id
        )
        size -= compute_borrowed_slack_bytes(
            self.daily_bytes, self.get_share_bytes(), self.is_peer_gateway
        )
        return max(size, 0)

    def _get_grant_seconds(self) -> float:
        """Return the uptime that pays for one recovery exchange, at the reserve's daily rate.

        All boots of a day together have a day of uptime, however often the meter is lost.
        """
        grant_count = compute_recovery_bytes(self.daily_bytes) // _RECOVERY_EXCHANGE_BYTES
        return math.ceil(SECONDS_PER_DAY / grant_count) if grant_count else _UNDATED_SECONDS

    def _get_margin_bytes(self, uptime: float) -> int:
        # The lost meter kept its margin unplanned, and the recovery exchange has no payload.
        return 0 if self._is_recovery_due(uptime) else compute_margin_bytes(self.daily_bytes)


@functools.cache
def _read_boot_id() -> str | None:
    with suppress(OSError):
        return _BOOT_ID_PATH.read_text().strip()
    return None


def _create_lost_state(day: int, daily_bytes: int, observer: Observer) -> MeterState:
    observer.record_state_loss(METER_FILE_NAME, "without a meter, today counts as spent")
    lost_usage = _Usage(0.0, daily_bytes - compute_recovery_bytes(daily_bytes))
    return MeterState(day, daily_bytes, undated=(lost_usage,), is_recovering=True)


def proves_state_loss(reply: Reply) -> bool:
    return reply.verdict is Verdict.SUPERSEDED or reply.reason is Reason.STALE_TRANSFER


def _sum_by_model(usages: Iterable[_Usage | _ModelUsage]) -> Counter[int]:
    counts = Counter[int]()
    for usage in usages:
        counts[usage.model_id] += usage.size
    return counts


def _list_added_usages(counts: Counter[int]) -> tuple[_ModelUsage, ...]:
    return tuple(_ModelUsage(model_id, size) for model_id, size in counts.items() if model_id)


def _merge_closest_usages(usages: list[_Usage]) -> None:
    """Move the bytes of one usage to a later one, so that they expire later, never sooner."""

    def measure_distance(indices: tuple[int, int]) -> tuple[bool, float]:
        earlier, later = (usages[index] for index in indices)
        return earlier.model_id != later.model_id, later.uptime - earlier.uptime

    first, second = min(combinations(range(len(usages)), 2), key=measure_distance)
    usages[second] = replace(usages[second], size=usages[first].size + usages[second].size)
    del usages[first]
