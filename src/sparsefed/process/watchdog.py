"""Kills a child process that hangs, so that its parent restarts it."""

import asyncio
import ctypes
import mmap
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import psutil
import structlog

HEARTBEAT_SECONDS = 5.0
# Long, because other nodes take over meanwhile, and killing a busy process only adds work.
HANG_TIMEOUT_SECONDS = 60.0
_MAXIMUM_PAUSED_CHECK_COUNT = 20

_logger = structlog.get_logger()


class Heartbeat:
    """A counter in shared memory. It must be created before the child is forked."""

    def __init__(self) -> None:
        self._counter = ctypes.c_int64.from_buffer(mmap.mmap(-1, ctypes.sizeof(ctypes.c_int64)))

    def get_count(self) -> int:
        return self._counter.value

    async def increment_periodically(self) -> NoReturn:
        while True:
            self._counter.value += 1
            await asyncio.sleep(HEARTBEAT_SECONDS)


class Watchdog:
    """The process hangs if the result of `get_progress` is constant for `HANG_TIMEOUT_SECONDS`."""

    def __init__(self, role: str, process_id: int, get_progress: Callable[[], object]) -> None:
        self._role = role
        self._process = psutil.Process(process_id)
        self._get_progress = get_progress
        self._progress: object = None
        self._check_time = time.monotonic()
        self._stalled_seconds = 0.0
        self._paused_check_count = 0

    def kill_if_hung(self) -> None:
        """Call this at least every `HEARTBEAT_SECONDS`."""
        now, progress = time.monotonic(), self._get_progress()
        # After a longer interval the caller was paused too, as with the whole machine.
        self._stalled_seconds += min(now - self._check_time, HEARTBEAT_SECONDS)
        self._check_time = now
        if progress != self._progress:
            self._progress, self._stalled_seconds = progress, 0.0
        elif self._stalled_seconds >= HANG_TIMEOUT_SECONDS:
            self._stalled_seconds = 0.0
            # A new process would wait for the same disk.
            if self._process.status() != psutil.STATUS_DISK_SLEEP:
                _logger.error("process_hung", role=self._role, timeout_seconds=HANG_TIMEOUT_SECONDS)
                self._process.kill()

    def kill_if_paused_with(self, lock_path: Path) -> None:
        """Kill the caller's child if a signal has stopped it while it has `lock_path` open.

        It would block the other processes. Calls are counted instead of seconds, so a pause of the
        caller too does not count.
        """
        flags = os.WSTOPPED | os.WNOHANG | os.WNOWAIT
        with suppress(psutil.NoSuchProcess, ChildProcessError):
            is_paused = os.waitid(os.P_PID, self._process.pid, flags) is not None
            self._paused_check_count = self._paused_check_count + 1 if is_paused else 0
            if self._paused_check_count != _MAXIMUM_PAUSED_CHECK_COUNT:
                return
            if str(lock_path.resolve()) in (file.path for file in self._process.open_files()):
                _logger.error("process_hung", role=self._role, lock_path=str(lock_path))
                self._process.kill()


async def watch_cpu_time(role: str, process_id: int) -> None:
    """Watch a program that has no `Heartbeat`, but whose timers use CPU time even if it is idle."""
    with suppress(psutil.NoSuchProcess):
        watchdog = Watchdog(role, process_id, psutil.Process(process_id).cpu_times)
        while True:
            watchdog.kill_if_hung()
            await asyncio.sleep(HEARTBEAT_SECONDS)
