"""The cluster time at which a gateway decides on a request."""

import asyncio
import contextlib
import math
from collections.abc import Mapping

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView, read_view
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.framing import SIMULATED_TIME_HEADER
from sparsefed.storage.metadata import MetadataUnavailableError

_TIME_HEADER = SIMULATED_TIME_HEADER.lower().encode("ascii")
# Keeps a request at the very end of a window in that window's round and day.
_WINDOW_MARGIN_SECONDS = 0.001
_POLL_SECONDS = 0.1


class RequestClock:
    """A request's own claim about its time counts only inside a window of the simulated clock."""

    def __init__(self, headers: Mapping[bytes, bytes]) -> None:
        self.has_simulated_time = _TIME_HEADER in headers
        try:
            self._window_seconds = float(headers.get(_TIME_HEADER, 0))
        except ValueError as error:
            raise DecodeError(str(error)) from error
        if not math.isfinite(self._window_seconds):
            raise DecodeError(f"the simulated time is {self._window_seconds}")

    def find_time(self, view: ClusterView) -> float | None:
        """Return None if this node does not know the cluster time."""
        if (window := view.clock.window) is None:
            return view.time if view.has_exact_time else None
        time = min(window.start + self._window_seconds, window.end - _WINDOW_MARGIN_SECONDS)
        return max(window.start, time)


DEFAULT_REQUEST_CLOCK = RequestClock({})


async def wait_for_cluster_time(context: CoordinatorContext) -> None:
    """Return once the leader has registered the boot of this node's machine."""
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            if (await read_view(context)).has_exact_time:
                return
        await asyncio.sleep(_POLL_SECONDS)
