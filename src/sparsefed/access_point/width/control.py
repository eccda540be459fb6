"""Connects the width decision to the agent's rows, its forecasts and the hook.

Theory of operation. The decision runs on the source's `LoadClock`. It gets each load and each row
with the time of its measurement. A row's line has the width at that time, and the link has the
present width. So the loads wait in a queue until their rows have their forecasts, and the link
follows a copy of the decision that has all of them. The source's checkpoint carries the decision
and the end of the queue across a restart.
"""

import math
import weakref
import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from sparsefed.access_point.forecast_stream import Forecast
from sparsefed.access_point.row_feed import RowFeed
from sparsefed.access_point.width.decision import (
    OVERLOAD_SHARE,
    START_TIMEOUT_SECONDS,
    DecisionState,
    Width,
    WidthDecision,
    WidthPolicy,
    compute_probability_threshold,
    is_congestion_expected,
)
from sparsefed.access_point.width.hook import HookRunner
from sparsefed.access_point.width.load_queue import LoadQueue
from sparsefed.access_point.width.replay import record_warnings
from sparsefed.forecasting.cleaning.runs import OVERFLOW_RATIO
from sparsefed.protocol.binary import decode_record, encode_record
from sparsefed.protocol.widening import Widening
from sparsefed.samples.load_clock import UNKNOWN_TIME
from sparsefed.samples.row_log import Doubles
from sparsefed.samples.row_source import RowSource
from sparsefed.telemetry.counters import INTEGER_LIMITS
from sparsefed.telemetry.measurements import format_timestamp

_SHORT_BACKLOG_SECONDS = 5.0
_MAXIMUM_BACKLOG_SECONDS = 600.0
_MAXIMUM_REPLAYED_LOAD_COUNT = 1_024  # The forecasts before more loads are not for the present.
_STORED_LOAD_COUNT = 64  # And as many overloads. The rows stand for earlier ones.


@dataclass(frozen=True, slots=True)
class _StoredDecision:
    policy_checksum: int
    state: DecisionState
    queued_loads: tuple[float, ...] = ()
    """The time and the value of each."""


class WidthControl:
    """One for the process, so that a new enrollment or model does not change the width."""

    def __init__(
        self, policy: WidthPolicy, hook: HookRunner | None, get_uptime: Callable[[], float]
    ) -> None:
        self.policy, self._hook, self._get_uptime = policy, hook, get_uptime
        self._policy_checksum = zlib.crc32(ascii(policy).encode())
        self._start_uptime = get_uptime()
        self._decision = WidthDecision(policy, self._start_uptime)
        self._link_decision, self._queue = WidthDecision(policy, self._start_uptime), LoadQueue()
        self._source: weakref.ref[RowSource] | None = None
        self._clock_offset = 0.0  # From the uptime to the clock of that source.
        self._row_time = UNKNOWN_TIME  # Of the newest row with a forecast.
        self._is_live = self._has_earlier_width = False
        self._link_width: Width | None = None
        self._current_uptime: float | None = None  # Of the last poll without a backlog.

    def set_widening(self, widening: Widening) -> None:
        self._decision.widening = self._link_decision.widening = widening

    def record_rows(
        self, feed: RowFeed, forecasts: Sequence[Forecast], horizon_steps: int
    ) -> list[Width]:
        """Record the due rows of `feed` and its loads. Return the width for each forecast.

        A due row without a forecast still counts with its load.
        """
        self._follow_clock(feed)
        self._queue_loads(feed.row_source)
        source, telemetry, target = feed.row_source, feed.get_telemetry(), feed.get_whole_target()
        interval, capacity = source.interval_seconds, self.policy.capacity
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
        clock_times = feed.due_clock_times.tolist()
        for date, time, row in zip(feed.due_times, clock_times, rows, strict=True):
            origin, self._row_time = format_timestamp(date), time
            load = float(telemetry.values[row, 0]) if 0 <= row < telemetry.row_count else math.nan
            # The row's last sample is newer than its mean.
            self._record_loads(source, math.nextafter(time, -math.inf))
            if source.log.pending_count:
                self._decision.record_load(time, load, interval)
            self._record_loads(source, time)
            loads = target[: max(len(target) - telemetry.row_count + row + 1, 0)]
            warned_steps = horizon_steps if origin in warned_origins else None
            record_warnings(self._decision, time, interval, loads, capacity, warned_steps)
            if source.log.pending_count:  # A repeated line has the present width.
                widths[origin] = self._decision.get_width(time)
        if warned_origins and not len(rows):  # A new version has forecast the last row again.
            self._decision.record_expected_congestion(self._row_time, interval, horizon_steps)
        if not feed.has_later_rows:
            self._record_loads(source, math.inf)
        if len(self._queue.loads) <= _MAXIMUM_REPLAYED_LOAD_COUNT:
            self._rebuild_link_decision(interval)
        self._store_decision(source)
        width = self._link_decision.get_width(source.clock.get_time()) or self.policy.default_width
        return [widths.get(each.origin_timestamp) or width for each in forecasts]

    def record_present_load(self, feed: RowFeed) -> None:
        """Give the link the new loads, before the finished rows have their forecasts."""
        self._follow_clock(feed)
        self._queue_loads(source := feed.row_source)
        if not source.log.pending_count:
            self._record_loads(source, math.inf)
        self._store_decision(source)

    def poll_hook(self, has_backlog: bool, has_unread_input: bool = False) -> str | None:
        """Move the link toward the decided width. Return the hook's error, if it has one.

        `has_backlog` means that forecasts are pending, or `has_unread_input`.
        """
        uptime = self._get_uptime()
        if not has_backlog or self._current_uptime is None:
            self._current_uptime = uptime
        if self._hook is None:
            return None
        backlog_seconds = uptime - self._current_uptime if has_backlog else None
        width = self._select_width(uptime, backlog_seconds, has_unread_input)
        self._link_width = width or self._link_width
        if self._link_width:
            self._has_earlier_width = True
            self._hook.poll(self._link_width)
        return self._hook.error

    def close(self) -> str | None:
        """Leave the link at the default width. Return the hook's error, if it has one."""
        # An agent that has never started, such as a second one, must not change the link.
        if self._hook is None or self._current_uptime is None:
            return None
        self._hook.close(self.policy.default_width)
        return self._hook.error

    def _select_width(
        self, uptime: float, backlog_seconds: float | None, has_unread_input: bool
    ) -> Width | None:
        """Return None to leave the link as it is, while newer loads or forecasts are expected."""
        decision, time = self._link_decision, uptime + self._clock_offset
        if decision.widening == "off":
            return self.policy.default_width
        has_present_load = time < decision.state.default_time
        width = decision.get_width(time)
        if backlog_seconds is None:
            is_starting = uptime < self._start_uptime + START_TIMEOUT_SECONDS
            return None if is_starting and not has_present_load else width
        if backlog_seconds <= _SHORT_BACKLOG_SECONDS:
            # A pending forecast can be a reason to widen, but never to narrow.
            is_needed = has_present_load and not has_unread_input and width is Width.WIDE
            return width if is_needed else None
        if not has_unread_input or (has_present_load and self._is_live):  # It may never pause.
            return width
        is_kept = self._has_earlier_width and backlog_seconds < _MAXIMUM_BACKLOG_SECONDS
        return None if is_kept else self.policy.default_width

    def _follow_clock(self, feed: RowFeed) -> None:
        source = feed.row_source
        offset = source.clock.get_time() - self._get_uptime()
        if self._source is None or self._source() is not source:
            self._decision.state, self._queue = self._link_decision.state, LoadQueue()
            self._decision.state.shift_times(offset - self._clock_offset)
            self._source, self._row_time = weakref.ref(source), UNKNOWN_TIME
            self._has_earlier_width |= feed.has_earlier_run
            if source.decision_state:
                stored = decode_record(_StoredDecision, source.decision_state)
                if stored.policy_checksum == self._policy_checksum:
                    self._decision.state, self._queue = stored.state, LoadQueue(stored.queued_loads)
            self._rebuild_link_decision(source.interval_seconds)
        self._clock_offset, self._is_live = offset, source.clock.state.is_live

    def _queue_loads(self, source: RowSource) -> None:
        """An error code is no load. The first line of a file waits for the interval."""
        if not (interval := source.interval_seconds) or not len(loads := source.pop_loads()):
            return
        is_valid = loads[:, 1] < OVERFLOW_RATIO * self.policy.capacity
        for limit in INTEGER_LIMITS:
            is_valid &= np.abs(loads[:, 1] - float(limit)) > max(1, 1e-9 * limit)
        start, row_times = len(self._queue.loads), source.list_row_times(source.log.pending_count)
        threshold = OVERLOAD_SHARE * self.policy.capacity
        self._queue.append_loads(loads[is_valid], row_times, interval, threshold)
        _apply_loads(self._link_decision, self._queue.loads[start:], interval)

    def _record_loads(self, source: RowSource, end_time: float) -> None:
        _apply_loads(self._decision, self._queue.pop_loads(end_time), source.interval_seconds)

    def _rebuild_link_decision(self, interval: float) -> None:
        self._link_decision.state = replace(self._decision.state)
        _apply_loads(self._link_decision, self._queue.loads, interval)

    def _store_decision(self, source: RowSource) -> None:
        if self._link_decision.state.load_time is not None:
            threshold = OVERLOAD_SHARE * self.policy.capacity
            loads = self._queue.list_newest_loads(_STORED_LOAD_COUNT, threshold)
            stored = _StoredDecision(self._policy_checksum, self._decision.state, loads)
            if (state := encode_record(stored)) != source.decision_state:
                source.store_decision_state(state)


def _apply_loads(decision: WidthDecision, loads: Doubles, interval: float) -> None:
    for time, load in zip(loads[:, 0], loads[:, 1], strict=True):
        decision.record_load(float(time), float(load), interval)
