"""Excludes a second agent from an enrollment directory, for as long as the first one can run.

A forked process closes its copy of a lock, because a trainer's worker can outlive a killed agent.
If it runs the agent itself, as a daemon does, it takes the lock again, even beside its parent.
That fails if another process has changed the meter: every contact saves it first, so the state in
memory may be outdated.

The processes of one agent therefore hold a shared `flock`, and every agent, also one of an earlier
release, needs an exclusive one to start. A forked process recognizes another agent by a read lock
on one byte, whose offset is random for each agent. That is an open file description lock: a POSIX
one would end whenever the process closes any descriptor of the path.
"""

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from sparsefed.device.meter import METER_FILE_NAME
from sparsefed.errors import InputError
from sparsefed.protocol.credentials import STATE_DIRECTORY_NAME

# `struct flock` with 64-bit offsets: type, whence, start, length and process ID.
_FLOCK = struct.Struct("hhqqi0q")
_OFFSET_BYTES = 7


class _PathLock:
    def __init__(self, directory: Path, name: str) -> None:
        self.directory = directory
        self.has_forked = False
        self._name = name
        self._offset = 1 + int.from_bytes(os.urandom(_OFFSET_BYTES))
        self._descriptor: int | None = None
        self._known_meter: bytes | None = None

    def acquire(self, operation: int) -> None:
        """`operation` is LOCK_EX for a new agent, and LOCK_SH for a forked process of one."""
        if self._descriptor is not None:
            return
        self._descriptor = descriptor = os.open(self.directory / self._name, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
            _control_range(descriptor, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, self._offset, 1)
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
            has_other_agent = any(
                _control_range(descriptor, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, start, length)
                != fcntl.F_UNLCK
                for start, length in ((0, self._offset), (self._offset + 1, 0))
            )
        except BlockingIOError:
            has_other_agent = True
        if has_other_agent:
            self.release()
            raise InputError(f"another agent is running on {self.directory}")

    def check_meter(self) -> None:
        # Without a fork, a difference is a storage fault, which the runner handles.
        if self.has_forked and self._read_meter() != self._known_meter:
            self.release()
            raise InputError(
                f"another process has run an agent on {self.directory} since this one was loaded; "
                "call open_agent in the process that calls run_agent"
            )

    def record_meter(self) -> None:
        self._known_meter, self.has_forked = self._read_meter(), False

    def release(self) -> None:
        """Unlock explicitly, because a new forked process may not have closed its copy yet."""
        if self._descriptor is not None:
            _control_range(self._descriptor, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, self._offset, 1)
            fcntl.flock(self._descriptor, fcntl.LOCK_UN)
        self.close_descriptor()

    def close_descriptor(self) -> None:
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            os.close(descriptor)

    def _read_meter(self) -> bytes | None:
        with suppress(OSError):
            return (self.directory / STATE_DIRECTORY_NAME / METER_FILE_NAME).read_bytes()
        return None


_locks: list[_PathLock] = []


@contextmanager
def lock_path(directory: Path, name: str = "") -> Iterator[None]:
    """Lock `directory`, or its file `name`. Raise InputError if another agent has locked it."""
    _locks.append(lock := _PathLock(directory, name))
    try:
        lock.acquire(fcntl.LOCK_EX)
        yield
    finally:
        lock.release()
        _locks.remove(lock)


def reacquire_locks(directory: Path) -> None:
    """Take the locks of `directory` that a fork has closed, or raise InputError."""
    for lock in tuple(_locks):
        if lock.directory == directory:
            lock.acquire(fcntl.LOCK_SH)
            lock.check_meter()


def record_current_state(directory: Path) -> None:
    """Declare that the agent in this process's memory matches the state in `directory`."""
    for lock in tuple(_locks):
        if lock.directory == directory:
            lock.record_meter()


def _control_range(descriptor: int, command: int, lock_type: int, start: int, length: int) -> int:
    """Return the lock type that `command` reports. A `length` of 0 means an unbounded range."""
    result = fcntl.fcntl(descriptor, command, _FLOCK.pack(lock_type, os.SEEK_SET, start, length, 0))
    return int(_FLOCK.unpack(result)[0])


def _record_fork() -> None:
    for lock in tuple(_locks):
        lock.has_forked = True


def _close_inherited_descriptors() -> None:
    for lock in _locks:
        lock.close_descriptor()


os.register_at_fork(before=_record_fork, after_in_child=_close_inherited_descriptors)
