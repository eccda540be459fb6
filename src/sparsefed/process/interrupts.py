"""Ctrl-C, SIGTERM and SIGHUP that end a command even if a library discards their exception."""

import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager

_REPEAT_SECONDS = 1.0


@contextmanager
def repeat_interrupts() -> Iterator[None]:
    """Raise KeyboardInterrupt at each of these signals, and again while none is being handled.

    Python discards an exception in a finalizer, and so do some extension modules.
    """

    def handle_signal(*_: object) -> None:
        signal.signal(signal.SIGALRM, _raise_lost_interrupt)
        signal.setitimer(signal.ITIMER_REAL, _REPEAT_SECONDS, _REPEAT_SECONDS)
        raise KeyboardInterrupt

    numbers = [signal.SIGTERM]
    for number in (signal.SIGINT, signal.SIGHUP):
        if signal.getsignal(number) is not signal.SIG_IGN:  # As in a background job, or with nohup.
            numbers.append(number)
    previous_handlers = {number: signal.signal(number, handle_signal) for number in numbers}
    try:
        yield
    finally:
        if signal.getsignal(signal.SIGALRM) is _raise_lost_interrupt:
            signal.setitimer(signal.ITIMER_REAL, 0)
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)


def _raise_lost_interrupt(*_: object) -> None:
    error = sys.exception()
    while error is not None and not isinstance(error, KeyboardInterrupt):
        error = error.__context__
    if error is None:  # Otherwise the cleanup is running.
        raise KeyboardInterrupt
