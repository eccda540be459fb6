"""The daily sums of each group, for a year.

Theory of operation: a gateway adds a device's counts to its record, under the day of their arrival.
Such a day cannot change once it has ended. Two days later, the leader adds up the sampled records
and creates one key for the day, so two leaders write the same. A reader adds the records' later
days to the stored ones. Sites are hashed to a fixed number of partitions, which are the clusters of
the intervals: a day takes 3 kB in a fleet of any size.
"""

import asyncio
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.summary_row import hash_site
from sparsefed.coordinator.impact.groups import list_sample
from sparsefed.coordinator.impact.records import IMPACT_PREFIX, ImpactDay
from sparsefed.coordinator.impact.reports import OPEN_DAY_COUNT, ImpactSums
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.protocol.impact import ImpactGroup
from sparsefed.storage.metadata import scan_pages

RETAINED_DAY_COUNT = 366
PARTITION_COUNT = 32
SUMS_SHAPE = PARTITION_COUNT, len(ImpactGroup), len(ImpactSums._fields)

_DEVICE_PAGE_SIZE = 512  # It occupies the event loop for about 20 ms.
_DAY_PAGE_SIZE = 128

Sums = NDArray[np.float64]
"""By partition, by group in the order of `ImpactGroup`, and by field of `ImpactSums`."""


async def read_recorded_days(context: CoordinatorContext, view: ClusterView) -> dict[int, Sums]:
    """Return the sums of the sampled device records by day. A stored day may lack some."""
    numbers = await asyncio.to_thread(list_sample, sum(view.control.device_counts.values()))
    cells: defaultdict[tuple[int, int, int], list[tuple[int, ...]]] = defaultdict(list)
    for start in range(0, len(numbers), _DEVICE_PAGE_SIZE):
        page = await context.devices.read_optional(numbers[start : start + _DEVICE_PAGE_SIZE])
        for _, record, _ in filter(None, page):
            if report := record.progress.impact_report:
                partition = hash_site(record.enrollment.site) % PARTITION_COUNT
                for entry in report.entries:
                    cells[entry.day, partition, entry.group].append(entry.sums)
        await asyncio.sleep(0)
    days: defaultdict[int, Sums] = defaultdict(lambda: np.zeros(SUMS_SHAPE))
    for (day, partition, group), rows in cells.items():
        days[day][partition, group - 1] = np.sum(rows, axis=0, dtype=np.float64)
        await asyncio.sleep(0)
    return dict(days)


async def read_stored_days(
    context: CoordinatorContext, first_day: int, today: int
) -> dict[int, Sums]:
    days, key_range = {}, (_get_key(first_day), _get_key(today + 1))
    async for page in scan_pages(context.metadata, key_range, _DAY_PAGE_SIZE):
        for entry in page:
            sums = np.frombuffer(decode_value(ImpactDay, entry.value).sums, "<f4")
            days[int(entry.key.removeprefix(IMPACT_PREFIX))] = sums.reshape(SUMS_SHAPE).astype(
                float
            )
    return days


class ImpactArchiver:
    """The leader's part."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context, self._checked_day = context, -1
        self._task: asyncio.Task[None] | None = None

    async def poll(self, view: ClusterView) -> None:
        """Store the ended days once a day. That takes up to a second, so rounds do not wait."""
        is_due = view.clock.day != self._checked_day
        if self._task is None and is_due and view.control.settings.control_share is not None:
            self._task = asyncio.create_task(self._store_ended_days(view))
        # A simulated clock waits for the leader, and its days can pass in less time.
        if (task := self._task) and (task.done() or view.clock.window):
            self._task = None
            await task

    async def _store_ended_days(self, view: ClusterView) -> None:
        context, today = self._context, view.clock.day
        first_day = today - RETAINED_DAY_COUNT + 1
        recorded = await read_recorded_days(context, view)
        days = [day for day in sorted(recorded) if first_day <= day <= today - OPEN_DAY_COUNT]
        # A silent device keeps its last days, which are stored already, or else are stored now.
        stored = await read_stored_days(context, days[0], today) if days else {}
        for day in (day for day in days if day not in stored):
            value = encode_value(ImpactDay(recorded[day].astype("<f4").tobytes()))
            expired = IMPACT_PREFIX, _get_key(first_day)
            await context.metadata.transact({_get_key(day): 0}, {_get_key(day): value}, [expired])
        self._checked_day = today


def _get_key(day: int) -> str:
    return f"{IMPACT_PREFIX}{max(day, 0):010}"
