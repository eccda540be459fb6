"""Ties a process's lifetime to its parent's. As a script, it then executes a command.

`preexec_fn` cannot do this: running Python code after a fork crashes or deadlocks in a process
that uses gRPC.
"""

import ctypes
import os
import signal
import sys
from collections.abc import Sequence

PR_SET_PDEATHSIG = 1  # From linux/prctl.h.


def exit_with_parent(parent_id: int) -> None:
    """Have the kernel kill the calling process when the thread that created it ends."""
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_id:
        os._exit(1)


def wrap_with_parent_death_signal(command: Sequence[str]) -> list[str]:
    """Return a command that runs `command` until the thread that starts it ends."""
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), *command]


if __name__ == "__main__":
    exit_with_parent(int(sys.argv[1]))
    os.execv(sys.argv[2], sys.argv[2:])
