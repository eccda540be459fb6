"""Keeps SIGTERM, whose handler raises SystemExit, from interrupting a change of state."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def defer_termination() -> Iterator[None]:
    """A signal mask would not suffice: Python runs the handler whichever thread gets the signal."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    signal_numbers: list[int] = []
    handler = signal.signal(signal.SIGTERM, lambda number, _: signal_numbers.append(number))
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, handler)
        if signal_numbers:
            signal.raise_signal(signal.SIGTERM)
