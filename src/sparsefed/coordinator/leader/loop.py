"""The control loop that every node runs. The node that holds the lease drives rounds and time."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from functools import partial

import structlog

from sparsefed.aggregation.curvature import compile_decomposition
from sparsefed.coordinator.clock.driver import ClockDriver, RoundTime
from sparsefed.coordinator.devices.log_checkpoints import maintain_checkpoints
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.impact.history import ImpactArchiver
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
from sparsefed.coordinator.state.model_contexts import load_context, run_for_added_models
from sparsefed.coordinator.state.view import ClusterView, read_view
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.storage.watches import Watch, watch_keys

_ROUND_POLL_SECONDS = 0.2
# A poll reads every staged update's entry, so a large round is polled less often.
_POLL_SECONDS_PER_UPDATE = 1e-5
_RETRY_SECONDS = 0.2
# A step may fail for this many renewals of the lease. Unlike seconds, they do not pass without a
# metadata quorum, when no other node could lead either.
_TOLERATED_RENEWAL_COUNT = 10

_logger = structlog.get_logger()


def _compile_kernels(manifest: Manifest) -> None:
    compile_merge(manifest)
    compile_decomposition(manifest)


class _ModelRounds:
    """What the leader does for one model, and remembers about it across its terms."""

    def __init__(self, context: CoordinatorContext, scanner: FleetScanner) -> None:
        self.context = context
        self._scanner = scanner
        self._participation = ParticipationMonitor(context, scanner)

    async def take_step(self, publisher: Publisher, view: ClusterView, time: RoundTime) -> bool:
        """Return False if nothing is left to do at `time`."""
        return (
            await self._participation.update_plan(view, publisher, time.now)
            or await update_pace(self.context, self._scanner, view, time.now)
            or await update_fleet_values(self.context, view, self._scanner)
            or await advance_round(self.context, publisher, view, *time)
            or await advance_rollouts(self.context, view, time.now)
        )


class Leader:
    def __init__(self, context: CoordinatorContext, clock: ClockDriver) -> None:
        self.is_leading = False
        self._context = context
        self._scanners: dict[int, FleetScanner] = {}
        self._standbys: set[Standby] = set()
        self.fleet = self.get_scanner(context)
        self._clock = clock
        self._rounds = _ModelRounds(context, self.fleet)
        self._simulated_models: dict[int, tuple[_ModelRounds, Publisher]] = {}
        self._impact = ImpactArchiver(context)
        self._lease = LeaderLease(context, clock.list_standby_candidates)

    def get_scanner(self, context: CoordinatorContext) -> FleetScanner:
        """Return the one that the leader and the operator API share for this model."""
        model_ids = {context.model_id, *self._context.added_contexts, DEFAULT_MODEL_ID}
        self._scanners = {key: item for key, item in self._scanners.items() if key in model_ids}
        scanner = self._scanners.get(context.model_id)
        if scanner is None or scanner.context is not context:
            scanner = self._scanners[context.model_id] = FleetScanner(context)
        return scanner

    async def run(self) -> None:
        """Compete for the lease and lead while holding it, until cancelled."""
        asyncio.get_running_loop().run_in_executor(None, _compile_kernels, self._context.manifest)
        while True:
            try:
                await self._run_term()
            finally:
                self.is_leading = False
                self._simulated_models = {}
                self._clock.stop_driving()
            _logger.info("leadership_lost")

    async def _run_term(self) -> None:
        """Stand by until this node has the lease, and then lead until it has lost it."""
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(self._run_rounds(self._rounds)),
                group.create_task(run_for_added_models(self._context, self._run_added_model)),
            ]
            await self._lease.acquire()
            _logger.info("leadership_acquired")
            self.is_leading = True
            for standby in self._standbys:
                standby.stop()
            tasks.append(group.create_task(self._repeat_step(self._clock.synchronize_clock)))
            tasks.append(group.create_task(maintain_checkpoints(self._context)))
            await self._lease.renew_until_lost()
            for task in tasks:
                task.cancel()

    async def _run_added_model(self, context: CoordinatorContext) -> None:
        await asyncio.to_thread(_compile_kernels, context.manifest)
        if (await read_view(context)).clock.window is None:
            await self._run_rounds(_ModelRounds(context, self.get_scanner(context)))
        else:
            await asyncio.Event().wait()

    async def _run_rounds(self, rounds: _ModelRounds) -> None:
        context = rounds.context
        self._standbys.add(standby := Standby(context, self._lease))
        try:
            if self.is_leading:
                standby.stop()
            publisher = await standby.run()
        finally:
            self._standbys.remove(standby)
        publisher.has_standby = lambda: bool(self._lease.standby_name)
        fleet, model = context.fleet, context.model
        keys = model.head.key, model.plan.key, fleet.settings.key, fleet.clock.key
        async with watch_keys(context.metadata, keys, [model.segment_prefix]) as watch:
            step = partial(self._drive_round, rounds, publisher, watch)
            # The failure of an added model must not cost the default one its leader.
            await self._repeat_step(step, may_release=context is self._context)

    async def _drive_round(self, rounds: _ModelRounds, publisher: Publisher, watch: Watch) -> None:
        view = await read_view(rounds.context)
        time = self._clock.get_round_time(view)
        if time is not None and await rounds.take_step(publisher, view, time):
            return
        if time is not None and view.clock.window and view.control.models.added:
            view = await self._drive_simulated_models(view, time)
        await self._impact.poll(view)
        seconds = _ROUND_POLL_SECONDS + count_updates(publisher.segments) * _POLL_SECONDS_PER_UPDATE
        await self._clock.wait_for_time(view, watch, seconds)

    async def _drive_simulated_models(self, view: ClusterView, time: RoundTime) -> ClusterView:
        """A simulated clock waits for every model. Return the view whose round ends first."""
        views, earlier = [view], self._simulated_models
        self._simulated_models = {}
        for model in view.control.models.added:
            context = await load_context(self._context, model.model_id)
            state = earlier.get(model.model_id)
            if state is None or state[0].context is not context:
                state = _ModelRounds(context, self.get_scanner(context)), Publisher(context)
            rounds, publisher = self._simulated_models[model.model_id] = state
            while await rounds.take_step(publisher, added_view := await read_view(context), time):
                pass
            views.append(added_view)
        return min(views, key=lambda item: item.schedule.get_deadline(time.now))

    async def _repeat_step(
        self, step: Callable[[], Awaitable[None]], may_release: bool = True
    ) -> None:
        release_count = math.inf
        while True:
            try:
                await step()
                release_count = math.inf
            except STEP_ERRORS as error:
                _logger.warning("leader_step_failed", error=str(error))
                renewal_count = self._lease.renewal_count
                release_count = min(release_count, renewal_count + _TOLERATED_RENEWAL_COUNT)
                if may_release and renewal_count >= release_count:
                    _logger.error("leader_makes_no_progress", error=str(error))
                    self._lease.request_release()
                    release_count = math.inf
                await asyncio.sleep(_RETRY_SECONDS)
