"""Keeps a node's device table current while no request does, and finds damage that none reads."""

import asyncio
from contextlib import suppress
from operator import methodcaller
from typing import NoReturn

import structlog

from sparsefed.cluster.node.life_cycle import RECOVERED_PHASES, Event, Phase
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.stores import Stores
from sparsefed.coordinator.devices.log import RecordLog
from sparsefed.storage.metadata import MetadataUnavailableError
from sparsefed.storage.scrubbing import MINIMUM_INTERVAL_SECONDS

_RETRY_SECONDS = 0.2
# A step delays the other nodes' writes by about 2 ms. A pass over 10,000,000 records takes 80
# minutes, and under 1% of a core.
_SCRUB_STEP_SIZE = 1024
_SCRUB_STEP_SECONDS = 0.5
# Between passes. Otherwise a small table would cost as much as the largest.
_PAUSE_SECONDS_PER_RECORD, _MAXIMUM_PAUSE_SECONDS = 0.005, 600.0

_logger = structlog.get_logger()


def open_log(node: Node, stores: Stores) -> RecordLog:
    return RecordLog(
        stores.metadata,
        stores.blobs,
        node.table_directory,
        report_stale_table=node.report_stale_table,
    )


async def maintain_table(node: Node, log: RecordLog) -> None:
    # After the repair, a rebuild reads its checkpoint from the local disk.
    await node.life_cycle.wait_for_phase(Phase.LOADING_TABLE, *RECOVERED_PHASES)
    await _catch_up(log)
    node.life_cycle.apply_event(Event.TABLE_LOADED)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(log.follow())
        tasks.create_task(_scrub_table(log))
        tasks.create_task(_resume_serving(node, log))


async def _resume_serving(node: Node, log: RecordLog) -> NoReturn:
    """After `Node.report_stale_table`, devices use other nodes until this one has caught up."""
    while True:
        await node.life_cycle.wait_for_phase(Phase.LOADING_TABLE)
        await _catch_up(log)
        node.life_cycle.apply_event(Event.TABLE_REBUILT)


async def _catch_up(log: RecordLog) -> None:
    last_error = ""
    while True:
        try:
            await log.catch_up()
            return
        except MetadataUnavailableError as error:
            if str(error) != last_error:
                _logger.info("device_table_not_current", cause=(last_error := str(error)))
            await asyncio.sleep(_RETRY_SECONDS)


async def _scrub_table(log: RecordLog) -> NoReturn:
    """`RecordLog.read` rebuilds a damaged table."""
    start, pause_seconds = 0, MINIMUM_INTERVAL_SECONDS
    while True:
        await asyncio.sleep(_SCRUB_STEP_SECONDS if start else pause_seconds)
        numbers = range(start, start + _SCRUB_STEP_SIZE)
        with suppress(MetadataUnavailableError, OSError):
            # Damage shows at any position, so the step needs no read of the log.
            position = log.table.get_position()
            batch_id = position.batch_id if position else 0
            await log.read(methodcaller("verify_range", numbers), batch_id)
            start = 0 if log.table.read_rows([numbers.stop]) == [None] else numbers.stop
        pause_seconds = min(numbers.stop * _PAUSE_SECONDS_PER_RECORD, _MAXIMUM_PAUSE_SECONDS)
        pause_seconds = max(pause_seconds, MINIMUM_INTERVAL_SECONDS)
