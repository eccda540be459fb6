"""Runs the firmware's program that sets the width, without ever waiting for it.

Theory of operation. At most one call runs. `poll` reaps it, or kills its process group at the
timeout, and then starts a call if the requested width has changed. Only the newest request counts,
so a slow program skips widths.

The runner cannot read the link's width, and anything can reset it. So it repeats the last call:
after a failure with the delays `_RETRY_DELAYS_SECONDS`, of which the last recurs without a limit;
after a success every `REPEAT_INTERVAL_SECONDS`; and at once when the radio has restarted.
"""

import errno
import logging
import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress

from sparsefed.access_point.width.decision import Width

DEFAULT_TIMEOUT_SECONDS = 10.0
REPEAT_INTERVAL_SECONDS = 45.0

_RETRY_DELAYS_SECONDS = (1.0, 4.0, 16.0)
_KILL_WAIT_SECONDS = 1.0
_WAIT_STEP_SECONDS = 0.02
_SCRIPT_HINT = ". A script needs a first line such as #!/bin/sh, and no Windows line endings"
# Standard input can be the samples, and standard output has only forecasts.
_FILE_ACTIONS = ((os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0), (os.POSIX_SPAWN_DUP2, 2, 1))

_logger = logging.getLogger(__name__)


class HookRunner:
    def __init__(
        self,
        program: str,
        get_uptime: Callable[[], float],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        detect_restart: Callable[[], bool] = lambda: False,
    ) -> None:
        self.error: str | None = None
        """Why the last call has failed, until one succeeds."""
        self._program, self._get_uptime, self._timeout_seconds = (
            program,
            get_uptime,
            timeout_seconds,
        )
        self._detect_restart = detect_restart
        # A parent that ignores SIGCHLD passes that on, and the kernel would discard exit statuses.
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        self._process_id: int | None = None
        self._width: Width | None = None  # Of the last call.
        self._logged_width: Width | None = None
        self._failure_count = 0
        self._deadline = 0.0  # The timeout of the running call, or the time of the next one.

    def poll(self, width: Width) -> None:
        """Move the link toward `width`."""
        if self._process_id is not None:
            if not _wait_for_exit(self._process_id, 0) and self._get_uptime() < self._deadline:
                return
            self._finish_call(self._process_id, 0)
        if has_restarted := self._detect_restart():
            self._failure_count = 0  # hostapd needs a moment until it accepts a switch.
        if has_restarted or width != self._width or self._get_uptime() >= self._deadline:
            self._start_call(width)

    def close(self, width: Width) -> None:
        """Set `width` before the agent exits, with one attempt.

        A running call gets its whole timeout: a kill would not cancel a switch that it has begun.
        """
        is_running_for_width = self._process_id is not None and width == self._width
        if self._process_id is not None:
            self._finish_call(self._process_id, self._deadline - self._get_uptime())
        if not is_running_for_width or self.error is not None:
            self._start_call(width)
        if self._process_id is not None:
            self._finish_call(self._process_id, self._timeout_seconds)

    def _start_call(self, width: Width) -> None:
        if width != self._width:
            self._width, self._failure_count = width, 0
        self._deadline = self._get_uptime() + self._timeout_seconds
        try:
            # Importing `subprocess` would take 0.2 MB of the smallest tier.
            self._process_id = os.posix_spawnp(
                self._program,
                [self._program, width],
                os.environ,
                file_actions=_FILE_ACTIONS,
                setpgroup=0,
                setsigdef=(signal.SIGPIPE, signal.SIGXFSZ),  # Python ignores these.
            )
        except OSError as error:
            # A missing interpreter gives the same error as a missing program.
            hint = _SCRIPT_HINT if error.errno in (errno.ENOENT, errno.ENOEXEC) else ""
            self._record_failure(f"cannot be started: {error.strerror}{hint}")

    def _finish_call(self, process_id: int, wait_seconds: float) -> None:
        self._process_id = None
        if not _wait_for_exit(process_id, wait_seconds):
            with suppress(OSError):
                os.killpg(process_id, signal.SIGKILL)
            if _wait_for_exit(process_id, _KILL_WAIT_SECONDS):  # It can be stuck in a driver.
                os.waitpid(process_id, 0)
            self._record_failure(
                f"did not exit in time ({self._timeout_seconds:g} s), and was killed"
            )
        elif status := os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]):
            self._record_failure(
                f"exited with status {status}" if status > 0 else f"got signal {-status}"
            )
        else:
            if self.error is not None or self._width != self._logged_width:
                _logger.info("width %s", self._width)
            self.error, self._failure_count, self._logged_width = None, 0, self._width
            self._deadline = self._get_uptime() + REPEAT_INTERVAL_SECONDS

    def _record_failure(self, cause: str) -> None:
        self.error = f"{self._program} {self._width} {cause}"
        delay_index = min(self._failure_count, len(_RETRY_DELAYS_SECONDS) - 1)
        self._deadline = self._get_uptime() + _RETRY_DELAYS_SECONDS[delay_index]
        self._failure_count += 1


def _wait_for_exit(process_id: int, timeout_seconds: float) -> bool:
    """Return whether the child has exited. It is not reaped, so its group ID stays reserved."""
    deadline = time.monotonic() + timeout_seconds
    while os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
        if time.monotonic() >= deadline:
            return False
        time.sleep(_WAIT_STEP_SECONDS)
    return True
