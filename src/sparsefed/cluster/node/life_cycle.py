"""A node's phase, which all its processes share, and the one table by which it changes."""

import asyncio
import ctypes
import fcntl
import mmap
import os
import select
import weakref
from collections.abc import Callable, Collection
from enum import Enum, IntEnum, auto

import structlog

_DETAIL_BYTES = 2000

_logger = structlog.get_logger()


class Phase(IntEnum):
    STARTING = 0
    CHECKING_BLOBS = auto()
    LOADING_TABLE = auto()
    STARTING_GATEWAYS = auto()
    SERVING = auto()
    SLOW = auto()
    RELOADING = auto()
    """The supervisor restarts the processes that depend on the model."""
    RESTARTING = auto()
    STOPPING = auto()
    FAILED = auto()


class Event(Enum):
    CONFIGURATION_CHECKED = auto()
    BLOBS_CHECKED = auto()
    TABLE_LOADED = auto()
    GATEWAY_STARTED = auto()
    TABLE_LOST = auto()
    TABLE_REBUILT = auto()
    LATENCY_HIGH = auto()
    LATENCY_NORMAL = auto()
    MODEL_REPLACED = auto()
    MODEL_PROCESSES_STOPPED = auto()
    CERTIFICATES_CHANGED = auto()
    STOP_REQUESTED = auto()
    FATAL_ERROR = auto()


RECOVERED_PHASES = (Phase.STARTING_GATEWAYS, Phase.SERVING, Phase.SLOW)
INITIALIZED_PHASES = (Phase.CHECKING_BLOBS, Phase.LOADING_TABLE, *RECOVERED_PHASES)
RUNNING_PHASES = (Phase.STARTING, *INITIALIZED_PHASES, Phase.RELOADING)

TRANSITIONS: dict[Event, tuple[Collection[Phase], Phase]] = {
    Event.CONFIGURATION_CHECKED: ([Phase.STARTING], Phase.CHECKING_BLOBS),
    Event.BLOBS_CHECKED: ([Phase.CHECKING_BLOBS], Phase.LOADING_TABLE),
    Event.TABLE_LOADED: ([Phase.LOADING_TABLE], Phase.STARTING_GATEWAYS),
    Event.GATEWAY_STARTED: ([Phase.STARTING_GATEWAYS], Phase.SERVING),
    Event.TABLE_LOST: ([Phase.SERVING, Phase.SLOW], Phase.LOADING_TABLE),
    Event.TABLE_REBUILT: ([Phase.LOADING_TABLE], Phase.SERVING),
    Event.LATENCY_HIGH: ([Phase.SERVING], Phase.SLOW),
    Event.LATENCY_NORMAL: ([Phase.SLOW], Phase.SERVING),
    Event.MODEL_REPLACED: (RUNNING_PHASES, Phase.RELOADING),
    Event.MODEL_PROCESSES_STOPPED: ([Phase.RELOADING], Phase.STARTING),
    Event.CERTIFICATES_CHANGED: (RUNNING_PHASES, Phase.RESTARTING),
    Event.STOP_REQUESTED: ([*RUNNING_PHASES, Phase.RESTARTING], Phase.STOPPING),
    Event.FATAL_ERROR: ([*RUNNING_PHASES, Phase.RESTARTING, Phase.STOPPING], Phase.FAILED),
}
"""Each event's source phases and target phase. In another phase, the event has no effect."""


class _SharedPhase(ctypes.Structure):
    _fields_ = (("phase", ctypes.c_int), ("detail", ctypes.c_char * _DETAIL_BYTES))


class LifeCycle:
    """Must be created before the processes that share it are forked."""

    def __init__(self) -> None:
        self._shared = _SharedPhase.from_buffer(mmap.mmap(-1, ctypes.sizeof(_SharedPhase)))
        # Unlike a semaphore, a POSIX lock is released when its process is killed. Unlike a file,
        # a pipe needs no writable directory, and some builds of Python lack `os.memfd_create`.
        unused_descriptor, self._lock_descriptor = os.pipe()
        os.close(unused_descriptor)
        self._change_descriptor = os.eventfd(0)
        for descriptor in (self._lock_descriptor, self._change_descriptor):
            weakref.finalize(self, os.close, descriptor)

    @property
    def phase(self) -> Phase:
        return Phase(self._shared.phase)

    @property
    def detail(self) -> str:
        """That of the event that began the phase."""
        return str(self._shared.detail, errors="replace")

    def apply_event(self, event: Event, detail: str = "") -> None:
        source_phases, target_phase = TRANSITIONS[event]
        fcntl.lockf(self._lock_descriptor, fcntl.LOCK_EX)
        try:
            if self.phase not in source_phases:
                return
            self._shared.detail = detail.encode(errors="replace")[:_DETAIL_BYTES]
            self._shared.phase = target_phase
            self.wake_waiters()
        finally:
            fcntl.lockf(self._lock_descriptor, fcntl.LOCK_UN)
        _logger.info("node_phase", phase=target_phase.name.lower(), cause=event.name.lower())

    def wake_waiters(self) -> None:
        """Also needed after a process has died, possibly between a change and its notification."""
        os.eventfd_write(self._change_descriptor, 1)

    async def wait_for_phase(self, *phases: Phase) -> None:
        await self.wait_until(lambda: self.phase in phases)

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        """Whoever changes the result of `condition` must call `wake_waiters`."""
        loop, is_changed = asyncio.get_running_loop(), asyncio.Event()
        with select.epoll() as poller:
            # No process reads the eventfd, and each write triggers every waiter's own poller.
            poller.register(self._change_descriptor, select.EPOLLIN | select.EPOLLET)
            loop.add_reader(poller.fileno(), is_changed.set)
            try:
                while not condition():
                    await is_changed.wait()
                    poller.poll(0)
                    is_changed.clear()
            finally:
                loop.remove_reader(poller.fileno())
