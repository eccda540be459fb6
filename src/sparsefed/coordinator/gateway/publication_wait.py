"""One watch of a sealed head, for all the check-ins that wait for the next version."""

import asyncio
import contextlib
import time

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.storage.metadata import MetadataUnavailableError
from sparsefed.storage.watches import watch_keys

# Waiting for the next version is cheaper for a device than another contact. A version that takes
# longer needs a new leader, and check-ins that wait for it would keep others from being accepted.
_TIMEOUT_SECONDS = 1.2
# From the start of a round. A device that comes later may have lost 1.2 s to the failed leader.
_LATEST_SECONDS = 1.8
_POLL_SECONDS = 0.5


class PublicationWait:
    def __init__(self, context: CoordinatorContext) -> None:
        self._metadata, self._head_key = context.metadata, context.model.head.key
        self._task: asyncio.Task[None] | None = None
        self._waiting_count = self._sealed_revision = 0
        self._deadline = 0.0

    async def wait_for_new_head(self, view: ClusterView) -> bool:
        """Return True once the sealed `view.head` may have changed, or False after the timeout."""
        head, sealed_revision = view.head, view.revisions.head
        if sealed_revision != self._sealed_revision:
            self._sealed_revision = sealed_revision
            seconds = _TIMEOUT_SECONDS
            if head.deadline and head.rollback is None and view.clock.window is None:
                start_time = head.deadline - view.control.plan.round_seconds
                seconds = min(seconds, start_time + _LATEST_SECONDS - view.time)
            self._deadline = time.monotonic() + seconds
        if (timeout_seconds := self._deadline - time.monotonic()) <= 0:
            return False
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._watch_head(sealed_revision))
        self._waiting_count += 1
        try:
            done, _ = await asyncio.wait([self._task], timeout=timeout_seconds)
            return bool(done)
        finally:
            self._waiting_count -= 1
            if not self._waiting_count:
                self._task.cancel()
                self._task = None

    async def _watch_head(self, sealed_revision: int) -> None:
        with contextlib.suppress(MetadataUnavailableError):
            async with watch_keys(self._metadata, [self._head_key]) as watch:
                while True:
                    [entry] = await self._metadata.read([self._head_key])
                    if entry is None or entry.revision != sealed_revision:
                        return
                    await watch.wait_for_change(_POLL_SECONDS)
