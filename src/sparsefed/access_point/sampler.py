"""The thread that reads samples and polls the hook while the agent's main thread is occupied.

Theory of operation. The main thread polls its hosts between its tasks. A task can take many
seconds: a training step on a loaded core, a forecast, the application of a download. Each host
therefore registers a callback, which this thread calls under `lock`. The main thread holds `lock`
while it uses a source, the width decision or the hook, and never while it computes a forecast.
"""

import threading
from collections.abc import Callable
from typing import Self

_PERIOD_SECONDS = 0.25


class Sampler:
    """The thread runs while this context manager is entered."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        """One for all hosts, because they can share a stream of samples."""
        self._callbacks: list[Callable[[], None]] = []
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._run, name="sampler", daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_error: object) -> None:
        self._stop_event.set()
        self._thread.join()

    def add_callback(self, callback: Callable[[], None]) -> None:
        """`callback` must not raise. A repeated call has no effect."""
        with self.lock:
            if callback not in self._callbacks:
                self._callbacks.append(callback)

    def remove_callback(self, callback: Callable[[], None]) -> None:
        with self.lock:
            if callback in self._callbacks:
                self._callbacks.remove(callback)

    def run_callbacks(self) -> None:
        with self.lock:
            for callback in self._callbacks:
                callback()

    def _run(self) -> None:
        while not self._stop_event.wait(_PERIOD_SECONDS):
            self.run_callbacks()
