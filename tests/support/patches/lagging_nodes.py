"""Patches for `inject_patch` that act on the node whose data directory has a marker file."""

import asyncio

from sparsefed.coordinator.devices import log_pages
from sparsefed.coordinator.devices.log import RecordLog
from sparsefed.etcd import catch_up
from tests.support.patches.node_patches import ignore_anomalies

HOLD_FILE_NAME, STALL_FILE_NAME, RESTART_FILE_NAME = "hold-replay", "stall-catch-up", "restarted"


def hold_replay(read_limit):
    """Apply no entries that are followed by more, while `HOLD_FILE_NAME` exists."""
    ignore_anomalies()
    log_pages._READ_LIMIT = read_limit
    apply_entries = RecordLog._apply_entries

    async def apply_after_hold(log, *arguments):
        while log._backlog.is_pending and log._lock_path.with_name(HOLD_FILE_NAME).exists():
            await asyncio.sleep(0.05)
        return await apply_entries(log, *arguments)

    RecordLog._apply_entries = apply_after_hold


def stall_catch_up():
    """Report one stalled catch-up after `STALL_FILE_NAME` has been created.

    `RESTART_FILE_NAME` is created when the member runs again from its own log.
    """

    async def wait_for_marker(watch, restart, *_):
        if restart:
            watch._directory.with_name(RESTART_FILE_NAME).touch()
        while not (path := watch._directory.with_name(STALL_FILE_NAME)).exists():
            await asyncio.sleep(0.05)
        path.unlink()
        raise catch_up.StalledCatchUpError

    catch_up.CatchUpWatch.run = wait_for_marker
