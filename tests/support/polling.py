"""Waits for a condition that another process makes true."""

import selectors
import time

TIMEOUT_SECONDS = 120


def wait_until(condition, timeout_seconds=TIMEOUT_SECONDS):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.05)


def select_readable(files, timeout_seconds=None):
    """Like `select.select`, which refuses the descriptors from 1,024 that a worker can reach."""
    with selectors.PollSelector() as selector:
        for file in files:
            selector.register(file, selectors.EVENT_READ)
        return [key.fileobj for key, _ in selector.select(timeout_seconds)]
