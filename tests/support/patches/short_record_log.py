"""Gives a small fleet's record log the blobs, checkpoints and trims of a large one."""

from sparsefed.coordinator.devices import log, log_checkpoints


def shorten_record_log():
    log._INLINE_BYTES = 0
    log_checkpoints._MINIMUM_ENTRY_COUNT = 1
    log_checkpoints._CHECK_INTERVAL_SECONDS = 0.5
