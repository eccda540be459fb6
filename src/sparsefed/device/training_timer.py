"""Fits local training between the busy signal and a round's deadline."""

from collections.abc import Callable

from sparsefed.device.host import Host

BUSY_POLL_SECONDS = 1.0


class TrainingTimer:
    """Stops training early enough for an upload of `upload_seconds` to end before `deadline`."""

    def __init__(
        self,
        host: Host,
        deadline: float,
        upload_seconds: float,
        must_stop: Callable[[], bool] = lambda: False,
    ) -> None:
        self._host = host
        self._must_stop = must_stop
        self._deadline = deadline
        # The estimate is rough, so it never takes most of the time away from training.
        self._stop_uptime = deadline - min(upload_seconds, (deadline - host.get_uptime()) / 2)
        self._step_start: float | None = None

    def has_time(self) -> bool:
        return self._host.get_uptime() < self._deadline

    def should_continue(self) -> bool:
        """Wait while the host is busy, and return whether another step fits."""
        host = self._host
        step_seconds = 0.0 if self._step_start is None else host.get_uptime() - self._step_start
        host.poll()
        # Compressing and saving the update takes about as long as one more step.
        while host.get_uptime() + 2 * step_seconds < self._stop_uptime and not self._must_stop():
            if not host.is_busy():
                self._step_start = host.get_uptime()
                return True
            host.sleep(BUSY_POLL_SECONDS)
            host.poll()
        return False
