"""A patch for `inject_patch` with which a node restarts a hung process sooner."""

from sparsefed.process import watchdog


def shorten_hang_timeout(seconds):
    watchdog.HEARTBEAT_SECONDS *= seconds / watchdog.HANG_TIMEOUT_SECONDS
    watchdog.HANG_TIMEOUT_SECONDS = seconds
