"""Holds a node's process at a step until the test lets it continue."""

import asyncio
import os
import signal
from pathlib import Path

from sparsefed.coordinator.devices.log import RecordLog
from sparsefed.coordinator.devices.table import RecordTable
from sparsefed.coordinator.migration import metadata as migration
from sparsefed.operations import interim_responses
from sparsefed.storage.blob_directory import LocalBlobStore


def hold_end_of_migration(hold_path):
    migration._finish_migration = _hold_function(migration._finish_migration, Path(hold_path))


def hold_end_of_rebuild(hold_path):
    function = RecordLog._read_stored_outcomes
    RecordLog._read_stored_outcomes = _hold_function(function, Path(hold_path))


def hold_blob_writes(hold_path):
    interim_responses._INTERVAL_SECONDS = 0.01
    LocalBlobStore.write = _hold_function(LocalBlobStore.write, Path(hold_path))


def _hold_function(function, hold_path):
    async def call_after_hold(*arguments):
        while hold_path.exists():
            await asyncio.sleep(0.1)
        return await function(*arguments)

    return call_after_hold


def pause_table_writer(trigger_path):
    """The first process that applies a batch after `trigger_path` is created pauses itself."""
    apply_batch = RecordTable.apply_batch

    def pause_and_apply(*arguments):
        if Path(trigger_path).exists():
            Path(trigger_path).unlink()
            os.kill(os.getpid(), signal.SIGSTOP)
        apply_batch(*arguments)

    RecordTable.apply_batch = pause_and_apply
