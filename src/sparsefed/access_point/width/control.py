"""Connects the width decision to the agent's rows, its forecasts and the hook."""

import math
from collections.abc import Callable, Sequence

from sparsefed.access_point.forecast_stream import Forecast
from sparsefed.access_point.row_feed import RowFeed
from sparsefed.access_point.width.decision import (
    Width,
    WidthDecision,
    WidthPolicy,
    compute_probability_threshold,
    is_congestion_expected,
)
from sparsefed.access_point.width.hook import HookRunner
from sparsefed.access_point.width.replay import record_warnings
from sparsefed.device.host import Host
from sparsefed.protocol.widening import Widening
from sparsefed.telemetry.measurements import Telemetry, format_timestamp

_MAXIMUM_BACKLOG_SECONDS = 5.0
_MAXIMUM_AGE_SECONDS = 1_200.0


class WidthControl:
    """One for the process, so that a new enrollment or model does not change the width."""

    def __init__(
        self, policy: WidthPolicy, hook: HookRunner | None, get_uptime: Callable[[], float]
    ) -> None:
        self.policy, self._hook, self._get_uptime = policy, hook, get_uptime
        self._decision = WidthDecision(policy, get_uptime())
        self._last_origin, self._is_starting = "", True
        self._is_replaying = False  # Whether the backlog is of old rows from before the start.
        self._current_uptime: float | None = None  # Of the last poll without a backlog.

    def set_widening(self, widening: Widening) -> None:
        self._decision.widening = widening

    def record_rows(
        self, feed: RowFeed, forecasts: Sequence[Forecast], horizon_steps: int
    ) -> list[Width]:
        """Record the due rows of `feed` and its present load. Return the width for each forecast.

        A due row without a forecast still counts with its load.
        """
        uptime, telemetry = self._get_uptime(), feed.get_telemetry()
        interval, capacity = feed.row_source.interval_seconds, self.policy.capacity
        target = feed.get_whole_target()
        threshold = compute_probability_threshold(target, capacity) if forecasts else 1.0
        warned_origins = {
            each.origin_timestamp
            for each in forecasts
            if is_congestion_expected(
                each.forecast, each.congestion_probability or 0, capacity, threshold
            )
        }
        widths = {}
        rows = telemetry.find_nearest_rows(feed.due_times) if len(feed.due_times) else ()
        for time, row in zip(feed.due_times, rows, strict=True):
            origin = format_timestamp(time)
            load = float(telemetry.values[row, 0]) if 0 <= row < telemetry.row_count else math.nan
            if origin != self._last_origin:  # A row of a file can be forecast after each line.
                self._last_origin = origin
                self._decision.record_new_row(uptime, interval)
            self._decision.record_load(uptime, load, interval)
            loads = target[: max(len(target) - telemetry.row_count + row + 1, 0)]
            warned_steps = horizon_steps if origin in warned_origins else None
            record_warnings(self._decision, uptime, interval, loads, capacity, warned_steps)
            widths[origin] = self._decision.get_width(uptime)
        is_past = self._is_starting and feed.has_backlog and feed.row_source.has_past
        self._is_replaying = is_past and _has_old_rows(telemetry)
        if not feed.has_backlog:  # The newest sample follows every finished row.
            self.record_present_load(feed)
            # The rows that a source has at the start can be of any age.
            if self._is_starting and self._last_origin and _has_old_rows(telemetry):
                self._decision.expire_load(uptime)
            self._is_starting = False
        width = self._decision.get_width(uptime) or self.policy.default_width
        return [widths.get(each.origin_timestamp) or width for each in forecasts]

    def record_present_load(self, feed: RowFeed) -> None:
        """The sampler's thread also calls this, before the finished rows have their forecasts."""
        source = feed.row_source
        load = source.pop_present_load()
        self._decision.record_load(self._get_uptime(), load, source.interval_seconds)

    def poll_hook(self, has_backlog: bool) -> str | None:
        """Move the link toward the decided width. Return the hook's error, if it has one."""
        uptime = self._get_uptime()
        if not has_backlog or self._current_uptime is None:
            self._current_uptime = uptime
        if self._hook is None:
            return None
        # The widths of past rows must not reach the link, unless the backlog never ends.
        is_current = not has_backlog or uptime > self._current_uptime + _MAXIMUM_BACKLOG_SECONDS
        width = (
            self.policy.default_width if self._is_replaying else self._decision.get_width(uptime)
        )
        if is_current and width:
            self._hook.poll(width)
        return self._hook.error

    def close(self) -> str | None:
        """Leave the link at the default width. Return the hook's error, if it has one."""
        # An agent that has never started, such as a second one, must not change the link.
        if self._hook is None or self._current_uptime is None:
            return None
        self._hook.close(self.policy.default_width)
        return self._hook.error


def _has_old_rows(telemetry: Telemetry) -> bool:
    maximum_age = _MAXIMUM_AGE_SECONDS + 2 * telemetry.interval_seconds
    return Host().get_wall_time() - telemetry.end_time > maximum_age
