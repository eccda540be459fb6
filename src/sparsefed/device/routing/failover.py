"""Chooses among equivalent destinations, and avoids those that have failed recently."""

from collections.abc import Hashable, Sequence
from typing import Generic, NamedTuple, TypeVar

from sparsefed.units import SECONDS_PER_DAY

_MINIMUM_COOLDOWN_SECONDS = 20.0
_MAXIMUM_COOLDOWN_SECONDS = float(SECONDS_PER_DAY)

ItemT = TypeVar("ItemT", bound=Hashable)


class _Outage(NamedTuple):
    first_uptime: float
    last_uptime: float

    @property
    def retry_uptime(self) -> float:
        """The cooldown equals the outage so far, so a permanent one costs few bytes."""
        seconds = max(self.last_uptime - self.first_uptime, _MINIMUM_COOLDOWN_SECONDS)
        return self.last_uptime + min(seconds, _MAXIMUM_COOLDOWN_SECONDS)


class Failover(Generic[ItemT]):
    def __init__(self) -> None:
        self._outages: dict[ItemT, _Outage] = {}
        """From the least recently failed item on."""
        self._failed_since_success: set[ItemT] = set()

    def select_item(self, items: Sequence[ItemT], uptime: float) -> ItemT:
        """Return the first available one of `items`, or else the least recently failed one."""
        for item in items:
            if self.is_available(item, uptime):
                return item
        return next(item for item in self._outages if item in items)

    def is_available(self, item: ItemT, uptime: float) -> bool:
        if item in self._failed_since_success:
            return False
        return item not in self._outages or self._outages[item].retry_uptime <= uptime

    def has_failed(self, item: ItemT) -> bool:
        return item in self._outages

    def record_failure(self, item: ItemT, uptime: float) -> None:
        outage = self._outages.pop(item, _Outage(uptime, uptime))
        self._outages[item] = outage._replace(last_uptime=uptime)
        self._failed_since_success.add(item)

    def skip_items(self, items: Sequence[ItemT], attempt_count: int, uptime: float) -> None:
        """Record as failed the items in the last, incomplete cycle of `attempt_count` attempts."""
        distinct_items = list(dict.fromkeys(items))
        for item in distinct_items[: attempt_count % len(distinct_items)]:
            self.record_failure(item, uptime)

    def record_success(self, item: ItemT) -> None:
        if item in self._failed_since_success:
            # All items failed, so the cause was the device's link or the whole cluster.
            self._outages.clear()
        self._outages.pop(item, None)
        self._failed_since_success.clear()
