"""Runs the firmware's program that sets the width, without ever waiting for it.

Theory of operation. At most one call runs. `poll` reaps it, or kills its process group at the
timeout, and then starts a call if the link does not have the requested width. Only the newest
request counts, so a slow program skips widths. After a failed call the link's width is unknown.
The call is repeated after each of `_RETRY_DELAYS_SECONDS`, and then only for another width.
"""

import logging
import os
import signal
import subprocess
from collections.abc import Callable
from contextlib import suppress

from sparsefed.access_point.width.decision import Width

DEFAULT_TIMEOUT_SECONDS = 10.0

_RETRY_DELAYS_SECONDS = (1.0, 4.0, 16.0)
_FINAL_WAIT_SECONDS = 1.0
_STANDARD_ERROR = 2

_logger = logging.getLogger(__name__)


class HookRunner:
    def __init__(
        self,
        program: str,
        get_uptime: Callable[[], float],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        self.error: str | None = None
        """Why the last call has failed, until one succeeds."""
        self._program, self._get_uptime, self._timeout_seconds = (
            program,
            get_uptime,
            timeout_seconds,
        )
        self._process: subprocess.Popen[bytes] | None = None
        self._width: Width | None = None  # Of the last call.
        self._failure_count = 0
        self._deadline = 0.0  # The timeout of the running call, or the time of the next retry.

    def poll(self, width: Width) -> None:
        """Move the link toward `width`."""
        if self._process is not None:
            if self._process.poll() is None and self._get_uptime() < self._deadline:
                return
            self._finish_call(self._process, 0)
        has_retry = self.error is not None and self._failure_count <= len(_RETRY_DELAYS_SECONDS)
        if width != self._width or (has_retry and self._get_uptime() >= self._deadline):
            self._start_call(width)

    def close(self, width: Width) -> None:
        """Set `width` before the agent exits, with one attempt."""
        if self._process is not None:
            seconds = self._timeout_seconds if width == self._width else _FINAL_WAIT_SECONDS
            self._finish_call(self._process, min(seconds, self._deadline - self._get_uptime()))
        if width != self._width or self.error is not None:
            self._start_call(width)
        if self._process is not None:
            self._finish_call(self._process, self._timeout_seconds)

    def _start_call(self, width: Width) -> None:
        if width != self._width:
            self._width, self._failure_count = width, 0
        self._deadline = self._get_uptime() + self._timeout_seconds
        try:
            # Standard input can be the samples, and standard output has only forecasts.
            self._process = subprocess.Popen(
                [self._program, width],
                stdin=subprocess.DEVNULL,
                stdout=_STANDARD_ERROR,
                process_group=0,
            )
        except OSError as error:
            self._record_failure(f"cannot be started: {error.strerror}")

    def _finish_call(self, process: subprocess.Popen[bytes], wait_seconds: float) -> None:
        try:
            status = process.wait(max(wait_seconds, 0))
        except subprocess.TimeoutExpired:
            with suppress(OSError):
                os.killpg(process.pid, signal.SIGKILL)
            with suppress(subprocess.TimeoutExpired):  # A process can be stuck in a driver.
                process.wait(_FINAL_WAIT_SECONDS)
            self._record_failure(
                f"did not exit in time ({self._timeout_seconds:g} s), and was killed"
            )
        else:
            if status == 0:
                self.error = None
                _logger.info("width %s", self._width)
            else:
                cause = f"exited with status {status}" if status > 0 else f"got signal {-status}"
                self._record_failure(cause)
        self._process = None

    def _record_failure(self, cause: str) -> None:
        self.error = f"{self._program} {self._width} {cause}"
        delay_index = min(self._failure_count, len(_RETRY_DELAYS_SECONDS) - 1)
        self._deadline = self._get_uptime() + _RETRY_DELAYS_SECONDS[delay_index]
        self._failure_count += 1
