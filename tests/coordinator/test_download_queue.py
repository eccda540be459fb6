"""Downloads take turns on a saturated link, and none waits for long."""

import asyncio
import math
from functools import partial
from types import SimpleNamespace

import pytest

from sparsefed.coordinator.gateway import download_queue
from sparsefed.coordinator.gateway.download_queue import (
    CONCURRENT_DOWNLOAD_COUNT,
    QUEUE_TIMEOUT_SECONDS,
    SLOT_TIMEOUT_SECONDS,
    DownloadQueue,
)

SLOT_COUNT = CONCURRENT_DOWNLOAD_COUNT


class Connection:
    def __init__(self):
        self.is_delivered = False

    def is_transmitting(self, _minimum_bytes):
        return not self.is_delivered


class Downloads:
    """A queue whose clock advances only when a test sets `time`."""

    def __init__(self):
        self.time, self.is_saturated = 0.0, True
        self.queue = DownloadQueue(lambda: self.is_saturated)
        self.submitted, self.started = [], []

    def submit_downloads(self, count, byte_count=100_000):
        for connection in [Connection() for _ in range(count)]:
            self.submitted.append(connection)
            start_download = partial(self.started.append, connection)
            self.queue.submit_download(connection, byte_count, start_download)

    async def count_started(self):
        await asyncio.sleep(5 * download_queue._POLL_SECONDS)  # Timers fire in their order.
        return len(self.started)


@pytest.fixture
def downloads(monkeypatch):
    downloads = Downloads()
    monkeypatch.setattr(download_queue, "time", SimpleNamespace(monotonic=lambda: downloads.time))
    return downloads


async def test_each_delivered_download_starts_the_oldest_waiting_one(downloads):
    downloads.submit_downloads(3 * SLOT_COUNT)
    assert await downloads.count_started() == SLOT_COUNT
    downloads.started[3].is_delivered = True
    assert await downloads.count_started() == SLOT_COUNT + 1
    assert downloads.started == downloads.submitted[: SLOT_COUNT + 1]


@pytest.mark.parametrize(("is_saturated", "byte_count"), [(False, 100_000), (True, 1_000)])
async def test_only_large_downloads_on_saturated_links_wait(downloads, is_saturated, byte_count):
    downloads.submit_downloads(2 * SLOT_COUNT)
    assert await downloads.count_started() == SLOT_COUNT
    downloads.is_saturated = is_saturated
    downloads.submit_downloads(5, byte_count)
    assert downloads.started[SLOT_COUNT:] == downloads.submitted[-5:]


async def test_limit_doubles_only_while_the_link_is_idle_at_each_poll(downloads):
    downloads.submit_downloads(10 * SLOT_COUNT)
    await downloads.count_started()
    for connection in downloads.started:
        connection.is_delivered = True
    assert await downloads.count_started() == 3 * SLOT_COUNT
    downloads.started[-1].is_delivered = True
    assert await downloads.count_started() == 3 * SLOT_COUNT


async def test_slow_devices_delay_no_download_beyond_the_timeout(downloads):
    downloads.submit_downloads(50 * SLOT_COUNT)
    await downloads.count_started()
    downloads.time = SLOT_TIMEOUT_SECONDS
    assert SLOT_COUNT < await downloads.count_started() < len(downloads.submitted)
    downloads.time = math.nextafter(QUEUE_TIMEOUT_SECONDS, math.inf)
    assert await downloads.count_started() == len(downloads.submitted)


async def test_cancelled_download_is_not_sent(downloads):
    downloads.submit_downloads(2)
    downloads.queue.cancel_download(downloads.submitted[0])
    await downloads.count_started()
    assert downloads.started == downloads.submitted[1:]
