"""The one clock that dates a source's samples and rows, the width's hold and its timeout.

Theory of operation. The clock is the agent's uptime plus an offset. A source gives the gaps between
its samples, so only the age of the newest one must be found. Its date alone does not give that,
because either wall clock may be wrong.

A source is live once a sample has arrived on time: with the agent's date, or as long after the
previous one as its gap says. From then on the gaps date each sample, so a late one is old. A
lasting delay counts as an error of the source's clock, unless that clock has agreed with the
agent's. Then only as much counts as a drift can explain. Until a source is live, a sample is as old
as its date and its file.

Samples that arrive faster than time passes prove that the earlier ones were older. The offset then
grows, so a backlog has the widths of live rows. The state is valid until a reboot.
"""

import zlib
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np

from sparsefed.device.host import Host
from sparsefed.samples.row_log import Doubles
from sparsefed.units import SECONDS_PER_HOUR

UNKNOWN_TIME = -1e9
"""Long before any time of the clock."""
MAXIMUM_ZONE_SECONDS = 15 * SECONDS_PER_HOUR  # Covers local times that are read as UTC.

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_MAXIMUM_DRIFT_SHARE = 5e-4  # The largest frequency error that NTP corrects.
_TOLERANCE_SECONDS = 2.0  # A timestamp can have whole seconds, and a poll comes once a second.
_PACE_TOLERANCE_SHARE = 0.25


@dataclass(slots=True)
class ClockState:
    boot_checksum: int
    uptime_seconds: float
    """Of the last read with input."""
    offset_seconds: float = 0.0
    sample_time: float = UNKNOWN_TIME
    """Of the newest sample, as are the next two fields."""
    write_uptime: float | None = None
    gap_seconds: float = 0.0
    idle_uptime: float | None = None
    """Of the last read without input. Later input was written after it."""
    is_live: bool = False
    has_agent_dates: bool = False
    """Whether the last sample that arrived on time had the agent's date."""


class LoadClock:
    def __init__(self, host: Host, state: ClockState | None) -> None:
        self._host, self._was_idle = host, True
        boot_checksum, uptime = 0, host.get_uptime()
        with suppress(OSError):
            boot_checksum = zlib.crc32(_BOOT_ID_PATH.read_bytes())
        if state and (state.boot_checksum != boot_checksum or uptime < state.uptime_seconds):
            state = None
        self.is_restored = state is not None
        """Whether the times that an earlier process has stored are valid."""
        self.state = state or ClockState(boot_checksum, uptime)

    def get_time(self) -> float:
        return self._host.get_uptime() + self.state.offset_seconds

    def record_empty_read(self) -> None:
        self.state.idle_uptime, self._was_idle = self._host.get_uptime(), True

    def date_samples(
        self, gaps: Doubles, timestamps: Doubles, write_time: float | None, duration: float = 0.0
    ) -> Doubles:
        """Return the time of each sample of one read.

        `gaps` has the seconds since the previous sample, or NaN if they are unknown. `write_time`
        is the modification time of a file. A timestamp can precede its write by `duration`.
        """
        state, times = self.state, np.empty(len(gaps))
        state.uptime_seconds = self._host.get_uptime()
        date_ages = self._host.get_wall_time() - timestamps
        write_age = self._find_write_age(write_time, float(date_ages[-1]))
        bounds = sorted({0, *np.flatnonzero(np.isnan(gaps)).tolist(), len(gaps)})
        for start, stop in pairwise(bounds):
            date_age, is_last = float(date_ages[stop - 1]), stop == len(gaps)
            is_alone = len(gaps) == 1 and self._was_idle
            times[start:stop] = self._date_run(
                gaps[start:stop], date_age, write_age, duration, is_last, is_alone
            )
        state.write_uptime, self._was_idle = state.uptime_seconds - write_age, False
        return times

    def _find_write_age(self, write_time: float | None, date_age: float) -> float:
        if write_time is None:
            return 0.0
        state, age = self.state, self._host.get_wall_time() - write_time
        if state.idle_uptime is not None:
            return min(max(age, 0), state.uptime_seconds - state.idle_uptime)
        # The file is from an earlier boot, after which the wall clock proves no age.
        if age > state.uptime_seconds or max(age, date_age) < -_TOLERANCE_SECONDS:
            return -UNKNOWN_TIME
        return max(age, 0)

    def _date_run(
        self,
        gaps: Doubles,
        date_age: float,
        write_age: float,
        duration: float,
        is_last: bool,
        is_alone: bool,
    ) -> Doubles:
        """Date samples without a discontinuity. The ages are those of the newest one."""
        state, has_date = self.state, date_age >= -_TOLERANCE_SECONDS
        is_continued = not np.isnan(gaps[0]) and state.write_uptime is not None
        gaps = np.nan_to_num(gaps)
        elapsed_seconds = state.uptime_seconds + state.offset_seconds - state.sample_time
        write_seconds = state.uptime_seconds - write_age - (state.write_uptime or 0)
        is_paced = is_continued and is_last and self._was_idle
        is_paced = is_paced and has_real_pace(float(gaps.sum()), write_seconds)
        if was_live := is_continued and state.is_live:
            age = elapsed_seconds - float(gaps.sum())
            if age < write_age:  # A forward step of the source's clock lengthens one gap.
                index = gaps.argmax()
                gaps[index] = max(
                    gaps[index] + age - write_age, min(gaps[index], state.gap_seconds)
                )
            age -= _MAXIMUM_DRIFT_SHARE * float(gaps.sum())
            if state.has_agent_dates and has_date:
                age = min(age, date_age)
            elif is_paced:
                age = 0.0
        elif is_paced or (is_alone and state.is_live and not state.has_agent_dates):
            age, state.is_live = 0.0, True
        else:
            age = 0.0 if is_last or is_continued else -UNKNOWN_TIME
            age = date_age - duration if has_date else age
            state.is_live = is_last and abs(date_age - write_age) <= _TOLERANCE_SECONDS
        age, span = max(age, write_age), float(gaps.sum())
        if age <= write_age + _TOLERANCE_SECONDS:
            state.has_agent_dates = abs(date_age - write_age) <= _TOLERANCE_SECONDS
        # Jitter must not add up to a clock that is fast.
        if is_continued and not (was_live and has_real_pace(span, elapsed_seconds - age)):
            state.offset_seconds += max(span + age - elapsed_seconds, 0)
        state.sample_time = state.uptime_seconds + state.offset_seconds - age
        state.gap_seconds = float(gaps[-1]) or state.gap_seconds
        return np.asarray(state.sample_time - (span - gaps.cumsum()))


def has_real_pace(gap_seconds: float, elapsed_seconds: float) -> bool:
    """Return whether samples that are `gap_seconds` apart have arrived about that far apart."""
    tolerance = _PACE_TOLERANCE_SHARE * gap_seconds + _TOLERANCE_SECONDS / 2
    return min(gap_seconds, elapsed_seconds) > 0 and abs(gap_seconds - elapsed_seconds) <= tolerance
