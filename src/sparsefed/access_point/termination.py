"""Turns the signals that end the agent into SystemExit, which never interrupts a change of state.

Each of them is forwarded as SIGTERM, so only that signal's handler must be replaced to defer all.
"""

import signal
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager

_SIGNAL_EXIT_BASE = 128
_UNHANDLED_SIGNALS = {
    *(signal.SIGKILL, signal.SIGSTOP),
    # These end no process.
    *(signal.SIGCHLD, signal.SIGCONT, signal.SIGURG, signal.SIGWINCH),
    *(signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU),
    # The faulting instruction would be repeated forever, before Python could run a handler.
    *(signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL),
}


def install_termination_handlers() -> None:
    """Exit with status 0 after SIGTERM, and with 128 plus the number of any other signal.

    A signal that the parent ignores, as `nohup` does, stays ignored.
    """
    exit_status = 0

    def forward_signal(number: int, _frame: object) -> None:
        nonlocal exit_status
        exit_status = _SIGNAL_EXIT_BASE + number
        signal.raise_signal(signal.SIGTERM)

    def raise_exit(*_: object) -> None:
        error = sys.exception()
        while error is not None and not isinstance(error, SystemExit):
            error = error.__context__
        if error is None:  # Otherwise the cleanup of an earlier signal is running.
            sys.exit(exit_status)

    for number in signal.valid_signals() - _UNHANDLED_SIGNALS:
        if signal.getsignal(number) in (signal.SIG_DFL, signal.default_int_handler):
            signal.signal(number, forward_signal)
    signal.signal(signal.SIGTERM, raise_exit)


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
