"""The control loop that every node runs. The node that holds the lease drives rounds and time."""

import asyncio
import math
from collections.abc import Awaitable, Callable

import structlog

from sparsefed.coordinator.clock.driver import ClockDriver
from sparsefed.coordinator.devices.log_checkpoints import maintain_checkpoints
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.leader.fleet_values import update_fleet_values
from sparsefed.coordinator.leader.lease import LeaderLease
from sparsefed.coordinator.leader.merge import compile_merge
from sparsefed.coordinator.leader.pacing import update_pace
from sparsefed.coordinator.leader.participation import ParticipationMonitor
from sparsefed.coordinator.leader.publisher import STEP_ERRORS, Publisher
from sparsefed.coordinator.leader.rounds import advance_round
from sparsefed.coordinator.leader.standby import Standby
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.rollouts.leader import advance_rollouts
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import read_view
from sparsefed.storage.watches import Watch, watch_keys

_ROUND_POLL_SECONDS = 0.2
# A poll reads every staged update's entry, so a large round is polled less often.
_POLL_SECONDS_PER_UPDATE = 1e-5
_RETRY_SECONDS = 0.2
# A step may fail for this many renewals of the lease. Unlike seconds, they do not pass without a
# metadata quorum, when no other node could lead either.
_TOLERATED_RENEWAL_COUNT = 10

_logger = structlog.get_logger()


class Leader:
    def __init__(self, context: CoordinatorContext, clock: ClockDriver) -> None:
        self.is_leading = False
        self.fleet = FleetScanner(context)
        self._context = context
        self._clock = clock
        self._participation = ParticipationMonitor(context, self.fleet)
        self._lease = LeaderLease(context, clock.list_standby_candidates)

    async def run(self) -> None:
        """Compete for the lease and lead while holding it, until cancelled."""
        asyncio.get_running_loop().run_in_executor(None, compile_merge, self._context.manifest)
        while True:
            try:
                await self._run_term()
            finally:
                self.is_leading = False
                self._clock.stop_driving()
            _logger.info("leadership_lost")

    async def _run_term(self) -> None:
        """Stand by until this node has the lease, and then lead until it has lost it."""
        standby = Standby(self._context, self._lease)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._run_rounds(standby))]
            await self._lease.acquire()
            _logger.info("leadership_acquired")
            self.is_leading = True
            standby.stop()
            tasks.append(group.create_task(self._repeat_step(self._clock.synchronize_clock)))
            tasks.append(group.create_task(maintain_checkpoints(self._context)))
            await self._lease.renew_until_lost()
            for task in tasks:
                task.cancel()

    async def _run_rounds(self, standby: Standby) -> None:
        publisher = await standby.run()
        publisher.has_standby = lambda: bool(self._lease.standby_name)
        fleet, model = self._context.fleet, self._context.model
        keys = model.head.key, model.plan.key, fleet.settings.key, fleet.clock.key
        async with watch_keys(self._context.metadata, keys, [model.segment_prefix]) as watch:
            await self._repeat_step(lambda: self._drive_round(publisher, watch))

    async def _drive_round(self, publisher: Publisher, watch: Watch) -> None:
        view = await read_view(self._context)
        time = self._clock.get_round_time(view)
        if time is not None and (
            await self._participation.update_plan(view, publisher, time.now)
            or await update_pace(self._context, self.fleet, view, time.now)
            or await update_fleet_values(self._context, view, self.fleet)
            or await advance_round(self._context, publisher, view, *time)
            or await advance_rollouts(self._context, view, time.now)
        ):
            return
        seconds = _ROUND_POLL_SECONDS + count_updates(publisher.segments) * _POLL_SECONDS_PER_UPDATE
        await self._clock.wait_for_time(view, watch, seconds)

    async def _repeat_step(self, step: Callable[[], Awaitable[None]]) -> None:
        release_count = math.inf
        while True:
            try:
                await step()
                release_count = math.inf
            except STEP_ERRORS as error:
                _logger.warning("leader_step_failed", error=str(error))
                renewal_count = self._lease.renewal_count
                release_count = min(release_count, renewal_count + _TOLERATED_RENEWAL_COUNT)
                if renewal_count >= release_count:
                    _logger.error("leader_makes_no_progress", error=str(error))
                    self._lease.request_release()
                    release_count = math.inf
                await asyncio.sleep(_RETRY_SECONDS)
