"""The control loop that every node runs. The node that holds the lease drives rounds and time."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping

import structlog

from sparsefed.coordinator.clock.simulated_clock import ShardBarrier, create_next_clock
from sparsefed.coordinator.clock.wall_clock import synchronize_clock
from sparsefed.coordinator.leader.lease import RENEWAL_SECONDS, LeaderLease
from sparsefed.coordinator.leader.master import ReplayError
from sparsefed.coordinator.leader.merge import compile_merge
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.leader.rounds import advance_round
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import CLOCK_KEY, Clock, encode_value
from sparsefed.coordinator.state.segments import count_updates
from sparsefed.coordinator.state.view import ClusterView, read_view
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.metadata import MetadataUnavailableError

_ROUND_POLL_SECONDS = 0.2
# A poll reads every staged update's entry, so a large round is polled less often.
_POLL_SECONDS_PER_UPDATE = 1e-5
_CLOCK_POLL_SECONDS = 1.0
_RETRY_SECONDS = 0.2

NodeTimeReader = Callable[[], Awaitable[Mapping[str, float | None]]]

_logger = structlog.get_logger()


class Leader:
    def __init__(self, context: CoordinatorContext, read_node_times: NodeTimeReader) -> None:
        self.simulation = ShardBarrier()
        self.is_leading = False
        self._context = context
        self._read_node_times = read_node_times
        self._lease = LeaderLease(context.metadata, context.node_name)

    async def run(self) -> None:
        """Compete for the lease and lead while holding it, until cancelled."""
        asyncio.get_running_loop().run_in_executor(None, compile_merge, self._context.manifest)
        while True:
            await self._wait_for_lease(is_held=True)
            _logger.info("leadership_acquired")
            self.is_leading = True
            try:
                await self._lead()
            finally:
                self.is_leading = False
                self.simulation.set_window(None)
            _logger.info("leadership_lost")

    async def _lead(self) -> None:
        publisher = Publisher(self._context)
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(_repeat_step(lambda: self._drive_round(publisher))),
                group.create_task(_repeat_step(self._drive_wall_clock)),
            ]
            await self._wait_for_lease(is_held=False)
            for task in tasks:
                task.cancel()

    async def _wait_for_lease(self, is_held: bool) -> None:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                if await self._lease.acquire() == is_held:
                    return
            await asyncio.sleep(RENEWAL_SECONDS)

    async def _drive_round(self, publisher: Publisher) -> None:
        self.simulation.completed.clear()
        view = await read_view(self._context)
        window = view.clock.window
        self.simulation.set_window(window)
        is_finished = self.simulation.is_finished()
        if window is not None and window.index < 0 and not is_finished:
            await self._wait_for_work()  # The plan changes while the shards enroll their devices.
            return
        now = window.end if window is not None and is_finished else view.time
        if await advance_round(self._context, publisher, view, now):
            return
        if window is not None and is_finished and view.head.deadline is not None:
            clock = create_next_clock(window, view.head.deadline)
            if await self._write_clock(view, clock):
                self.simulation.set_window(clock.window)
        await self._wait_for_work(count_updates(publisher.segments))

    async def _drive_wall_clock(self) -> None:
        view = await read_view(self._context)
        if view.clock.window is None:
            clock = synchronize_clock(view.clock, await self._read_node_times())
            if clock != view.clock:
                await self._write_clock(view, clock)
        await asyncio.sleep(_CLOCK_POLL_SECONDS)

    async def _write_clock(self, view: ClusterView, clock: Clock) -> bool:
        comparisons, puts = view.get_comparisons(CLOCK_KEY), {CLOCK_KEY: encode_value(clock)}
        return await self._context.metadata.transact(comparisons, puts) is not None

    async def _wait_for_work(self, staged_count: int = 0) -> None:
        seconds = _ROUND_POLL_SECONDS + staged_count * _POLL_SECONDS_PER_UPDATE
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.simulation.completed.wait(), seconds)


async def _repeat_step(step: Callable[[], Awaitable[None]]) -> None:
    while True:
        try:
            await step()
        except (MetadataUnavailableError, BlobUnavailableError, ReplayError) as error:
            _logger.warning("leader_step_failed", error=str(error))
            await asyncio.sleep(_RETRY_SECONDS)
