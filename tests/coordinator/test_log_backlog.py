"""A node whose table is far behind the record log reports that, and reads each entry once."""

import asyncio
import dataclasses
from collections import Counter
from unittest.mock import Mock

import pytest

from sparsefed.coordinator.devices import log_backlog, log_pages
from sparsefed.coordinator.devices.log import RecordLog
from sparsefed.coordinator.devices.log_checkpoints import write_checkpoint
from sparsefed.coordinator.devices.log_pages import PAGE_ENTRY_COUNT
from sparsefed.storage.metadata import MetadataUnavailableError
from sparsefed.storage.store_wrapper import StoreWrapper
from tests.coordinator.test_record_log import (
    LONG_SITE,
    commit_change,
    create_node,
    fill_pages,
    read_all,
)
from tests.support.polling import TIMEOUT_SECONDS

READ_LIMIT = 5 * PAGE_ENTRY_COUNT


class ObservedStore(StoreWrapper):
    """Counts the ranges that it returns, and runs `before_read` before each."""

    def __init__(self, metadata):
        super().__init__(metadata)
        self.key_counts, self.attached_count = Counter(), 0

    async def before_read(self):
        await asyncio.sleep(0)

    async def read_range(self, *arguments):
        await self.before_read()
        entries = await super().read_range(*arguments)
        self.key_counts.update(entry.key for entry in entries)
        return entries

    async def read_with_range(self, keys, request):
        self.attached_count += 1
        return await self.read(keys), await self.read_range(*request)


@pytest.fixture
async def node(harness, monkeypatch):
    """A node with a current table, which reports any backlog at once."""
    store = ObservedStore(harness.context.metadata)
    node = create_node(harness, metadata=store, report_stale_table=Mock())
    await node.log.catch_up()
    node.report_stale_table.reset_mock()
    monkeypatch.setattr(log_pages, "_READ_LIMIT", READ_LIMIT)
    monkeypatch.setattr(log_backlog, "_STALE_TABLE_SECONDS", 0)
    return node


def delay_reads(store):
    store.before_read = lambda: asyncio.sleep(0.01)


@pytest.mark.parametrize("checkpoint_count", [0, 2], ids=["within_the_log", "trimmed"])
async def test_node_that_is_far_behind_reports_a_stale_table(harness, node, checkpoint_count):
    await fill_pages(harness.context, 6)
    for _ in range(checkpoint_count):
        await write_checkpoint(harness.context)
    delay_reads(node.metadata)

    assert await read_all(node) == await read_all(harness.context)

    assert node.report_stale_table.called


async def test_replay_after_a_loaded_checkpoint_counts_as_a_stale_table(harness, node, monkeypatch):
    monkeypatch.setattr(log_backlog, "_STALE_TABLE_SECONDS", 0.2)
    await write_checkpoint(harness.context)
    await fill_pages(harness.context, 6)
    is_reported = asyncio.Event()
    empty = create_node(harness, metadata=node.metadata, report_stale_table=is_reported.set)

    async def hold_replay():
        if empty.log.table.get_position():
            await is_reported.wait()

    node.metadata.before_read = hold_replay
    async with asyncio.timeout(TIMEOUT_SECONDS):
        assert await read_all(empty) == await read_all(harness.context)


async def test_slow_or_failed_read_is_no_stale_table(harness, node):
    """Otherwise an overload, an election or a pause would close the ports of all nodes."""
    await fill_pages(harness.context, 1)
    node.metadata.before_read = Mock(side_effect=MetadataUnavailableError)
    with pytest.raises(MetadataUnavailableError):
        await node.log.catch_up()
    delay_reads(node.metadata)

    assert await read_all(node) == await read_all(harness.context)

    assert not node.report_stale_table.called


async def test_batches_carry_no_entries_until_the_backlog_is_applied(harness, node):
    await fill_pages(harness.context, 6)
    store = node.metadata
    failures = [asyncio.sleep(0), MetadataUnavailableError()]
    store.before_read = Mock(side_effect=failures)
    with pytest.raises(MetadataUnavailableError):
        await node.log.catch_up()
    del store.before_read

    await node.log.run_queries([log_pages.LAST_BATCH_QUERY])
    assert store.attached_count == 0

    await node.log.catch_up()
    await node.log.run_queries([log_pages.LAST_BATCH_QUERY])
    assert store.attached_count == 1


async def test_one_process_of_a_node_replays_the_backlog(harness, node, monkeypatch):
    monkeypatch.setattr(log_backlog, "_REPLAY_PROGRESS_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    await fill_pages(harness.context, 16)
    stores = [ObservedStore(harness.context.metadata) for _ in range(3)]
    processes = [dataclasses.replace(node, metadata=store) for store in stores]

    results = await asyncio.gather(*map(read_all, processes))

    assert results == [await read_all(harness.context)] * 3
    # Each of the others reads once to find the backlog, and once or twice after the replay.
    _, key_count, _ = sorted(store.key_counts.total() for store in stores)
    assert key_count <= 3 * READ_LIMIT


async def test_stalled_replay_blocks_no_other_process(harness, node, monkeypatch):
    monkeypatch.setattr(log_backlog, "_REPLAY_PROGRESS_TIMEOUT_SECONDS", 0.01)
    await fill_pages(harness.context, 6)

    async with dataclasses.replace(node).log._backlog.lock_replay():
        assert await read_all(node) == await read_all(harness.context)


async def test_replay_advances_through_pages_with_more_keys_than_the_limit(
    harness, node, monkeypatch
):
    monkeypatch.setattr(log_pages, "_READ_LIMIT", 3)
    monkeypatch.setattr(RecordLog, "_rebuild_table", Mock(side_effect=AssertionError))
    assert await commit_change(harness.context, 0, site=LONG_SITE)
    await fill_pages(harness.context, 4)

    assert await read_all(node) == await read_all(harness.context)
