"""Coordinates a node's processes while its table is more than one read behind the record log.

The criterion is the backlog, not the latency of a request. A writer applies the log up to its own
entry, so the node of the last writer has no backlog, under any load. A pause of all nodes adds no
entry. So the nodes cannot all report a stale table, unless a restore has replaced the log.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from sparsefed.coordinator.devices.table import RecordTable
from sparsefed.storage.file_locks import acquire_lock

# Requests wait for a rebuild or a replay that takes less, and keep their connections.
_STALE_TABLE_SECONDS = 1.0
_REPLAY_PROGRESS_TIMEOUT_SECONDS, _REPLAY_POLL_SECONDS = 2.0, 0.02


class LogBacklog:
    """One process's knowledge of the backlog. `report_stale_table` is called if it lasts."""

    def __init__(
        self, table: RecordTable, lock_path: Path, report_stale_table: Callable[[], object]
    ) -> None:
        self._table = table
        self._lock_path = lock_path
        self._report_stale_table = report_stale_table
        self._timer: asyncio.TimerHandle | None = None

    @property
    def is_pending(self) -> bool:
        return self._timer is not None

    def mark_pending(self) -> None:
        """Record that a read has found the table missing or far behind."""
        loop = asyncio.get_running_loop()
        if self._timer is None or self._timer.when() < loop.time() - _STALE_TABLE_SECONDS:
            self._timer = loop.call_later(_STALE_TABLE_SECONDS, self._report_stale_table)

    def mark_applied(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    @asynccontextmanager
    async def lock_replay(self) -> AsyncIterator[None]:
        """Wait while another process advances the table, so that each entry is transferred once.

        The table has its own lock, so the caller goes on without this one if its holder stalls.
        """
        with self._lock_path.open("ab", buffering=0) as file:
            while True:
                position = self._table.get_position()
                with suppress(TimeoutError):
                    async with asyncio.timeout(_REPLAY_PROGRESS_TIMEOUT_SECONDS):
                        await acquire_lock(file, _REPLAY_POLL_SECONDS)
                    break
                if self._table.get_position() == position:
                    break
            yield
