"""Limits how many downloads a gateway starts at once, while the nodes' links are saturated.

TCP does not prevent hundreds of new connections from overflowing the queue of one link. The lost
packets then stall etcd and the blob transfers too, and with them every request. Downloads that
take turns fill the link as well, and the first ones end early. See journal/download-queue.md.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable

from sparsefed.coordinator.gateway.http_connection import HttpConnection
from sparsefed.network.tls_stream import RECORD_BYTES

CONCURRENT_DOWNLOAD_COUNT = 8
# A longer download is limited by the device's own link.
SLOT_TIMEOUT_SECONDS = 0.25
# Distant devices keep their slots without filling the link, so the limit must not bound the rate.
QUEUE_TIMEOUT_SECONDS = 1.0

_POLL_SECONDS = 0.003
# About TCP's initial window. The acknowledgement of a download's last packet may be delayed.
_SMALL_DOWNLOAD_BYTES = RECORD_BYTES


class DownloadQueue:
    """A queued request is still WAITING, so its device gets interim responses."""

    def __init__(self, has_saturated_links: Callable[[], bool]) -> None:
        self._has_saturated_links = has_saturated_links
        # Each has the function that sends its response, and its deadline.
        self._waiting: OrderedDict[HttpConnection, tuple[Callable[[], None], float]] = OrderedDict()
        self._slot_deadlines: dict[HttpConnection, float] = {}
        self._slot_count = CONCURRENT_DOWNLOAD_COUNT
        self._timer: asyncio.Handle | None = None

    def submit_download(
        self, connection: HttpConnection, byte_count: int, send_response: Callable[[], None]
    ) -> None:
        """Call `send_response`, which must not raise, within `QUEUE_TIMEOUT_SECONDS`."""
        if byte_count <= _SMALL_DOWNLOAD_BYTES or not self._has_saturated_links():
            send_response()
            return
        self._waiting[connection] = send_response, time.monotonic() + QUEUE_TIMEOUT_SECONDS
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_soon(self._start_downloads)

    def cancel_download(self, connection: HttpConnection) -> None:
        self._waiting.pop(connection, None)

    def _start_downloads(self, has_backlog: bool = False) -> None:
        now = time.monotonic()
        self._slot_deadlines = {
            connection: deadline
            for connection, deadline in self._slot_deadlines.items()
            if now < deadline and connection.is_transmitting(_SMALL_DOWNLOAD_BYTES)
        }
        # A busy process polls seldom. If all downloads have ended meanwhile, the link was idle.
        was_idle = has_backlog and not self._slot_deadlines
        self._slot_count = 2 * self._slot_count if was_idle else CONCURRENT_DOWNLOAD_COUNT
        self._timer = None
        while self._waiting:
            connection, (send_response, deadline) = next(iter(self._waiting.items()))
            if len(self._slot_deadlines) < self._slot_count:
                self._slot_deadlines[connection] = now + SLOT_TIMEOUT_SECONDS
            elif now < deadline:
                loop = asyncio.get_running_loop()
                self._timer = loop.call_later(_POLL_SECONDS, self._start_downloads, True)
                return
            del self._waiting[connection]
            send_response()
