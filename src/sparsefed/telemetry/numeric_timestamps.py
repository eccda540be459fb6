"""Timestamps that are numbers: Unix times, dates without separators and spreadsheet days."""

import re
from collections.abc import Collection
from contextlib import suppress
from datetime import datetime, timedelta
from functools import cache
from itertools import pairwise

UNITS_PER_SECOND = {
    "unix_seconds": 1,
    "unix_milliseconds": 10**3,
    "unix_microseconds": 10**6,
    "unix_nanoseconds": 10**9,
}
SPREADSHEET_DAYS = "spreadsheet_days"
NAMED_FORMATS = (*UNITS_PER_SECOND, SPREADSHEET_DAYS)

_CURRENT_UNIX_SECONDS = (1e9, 1.97e9)  # The years 2001 to 2032.
_MAXIMUM_INFERRED_SECONDS = 1e10  # In the year 2286.
_FINE_UNIT_SECONDS = (946_684_800, 4_102_444_800)  # The years 2000 to 2099.
_SPREADSHEET_RANGE = (36_526, 54_789)  # The years 2000 to 2049.
_SPREADSHEET_EPOCH = datetime(1899, 12, 30)
_LIKELY_YEARS = frozenset({1970, *range(2000, 2050)})  # An unset clock starts in 1970.
_FIELD_WIDTHS = {"Y": 4, "y": 2, "m": 2, "d": 2, "j": 3, "H": 2, "M": 2, "S": 2}
_PATTERN = re.compile(r"(?:%[Yy](?:%m%d|%j)|(?:%d%m|%m%d)%[Yy])(?:%H(?:%M(?:%S)?)?)?")
_TIME_PATTERNS = ("", "%H", "%H%M", "%H%M%S")
_ISO_PATTERNS = tuple("%Y%m%d" + time for time in _TIME_PATTERNS)
_OTHER_PATTERNS = tuple(
    date + time for date in ("%y%m%d", "%d%m%Y", "%m%d%Y", "%Y%j") for time in _TIME_PATTERNS
)
_MAXIMUM_INVALID_SHARE = 0.1  # A few invalid dates must not turn a file into Unix times.
_CONCLUSIVE_CELL_COUNT = 70  # At most 60 consecutive Unix times fit a pattern.


def is_valid_format(timestamp_format: str) -> bool:
    return timestamp_format in NAMED_FORMATS or bool(_PATTERN.fullmatch(timestamp_format))


def parse_number(cell: str) -> float:
    return float(cell.replace(",", "."))


def infer_unix_seconds(number: float) -> float:
    """Convert a Unix time of unknown unit. The units' ranges do not overlap."""
    if number < _MAXIMUM_INFERRED_SECONDS:
        return number
    for unit_count in UNITS_PER_SECOND.values():
        if _FINE_UNIT_SECONDS[0] <= number / unit_count < _FINE_UNIT_SECONDS[1]:
            return number / unit_count
    raise ValueError("it is not a Unix time from 2000 to 2099 in any unit; set timestamp_format")


def is_spreadsheet_day(number: float) -> bool:
    return _SPREADSHEET_RANGE[0] <= number < _SPREADSHEET_RANGE[1]


def parse_local_time(cell: str, timestamp_format: str) -> datetime:
    """Parse `cell` as `SPREADSHEET_DAYS` or by a pattern such as `%Y%m%d%H`."""
    if timestamp_format == SPREADSHEET_DAYS:
        # Exports round the day's fraction, so it is not exact to the millisecond.
        elapsed = timedelta(days=parse_number(cell))
        return _SPREADSHEET_EPOCH + timedelta(seconds=round(elapsed.total_seconds()))
    match = _compile_pattern(timestamp_format).fullmatch(cell)
    if match is None:
        raise ValueError(f"it does not fit the timestamp_format {timestamp_format}")
    fields = {name: int(digits) for name, digits in match.groupdict("0").items()}
    year = fields["Y"] if "Y" in fields else 2000 + fields["y"]
    moment = datetime(year, fields.get("m", 1), fields.get("d", 1))
    moment += timedelta(days=fields.get("j", 1) - 1)
    if moment.year != year:
        raise ValueError("day of the year out of range")
    moment = moment.replace(
        hour=fields.get("H", 0), minute=fields.get("M", 0), second=fields.get("S", 0)
    )
    return moment + timedelta(seconds=float("0." + (match.groupdict().get("fraction") or "")))


def infer_pattern(cells: Collection[str]) -> str | None:
    """Return the ISO 8601 pattern of the distinct `cells`, unless they can be Unix times."""
    for pattern in _ISO_PATTERNS:
        # Only 10 digits are also a likely Unix time.
        is_conclusive = pattern != "%Y%m%d%H" or len(cells) >= _CONCLUSIVE_CELL_COUNT
        if is_conclusive and _parse_likely_times(cells, pattern):
            return pattern
    return None


def find_alternative_format(cells: Collection[str]) -> str | None:
    """Return a format other than Unix time that is likely for the distinct `cells`."""
    is_conclusive = len(cells) >= _CONCLUSIVE_CELL_COUNT
    is_current = all(
        _CURRENT_UNIX_SECONDS[0] <= parse_number(cell) < _CURRENT_UNIX_SECONDS[1] for cell in cells
    )
    if is_current and not is_conclusive:
        return None
    for pattern in (*_ISO_PATTERNS, *_OTHER_PATTERNS):
        moments = _parse_likely_times(cells, pattern)
        if moments and (is_conclusive or _has_likely_interval(moments)):
            return pattern
    if _has_likely_interval(_parse_likely_times(cells, SPREADSHEET_DAYS)):
        return SPREADSHEET_DAYS
    return None


@cache
def _compile_pattern(pattern: str) -> re.Pattern[str]:
    groups = [rf"(?P<{name}>\d{{{_FIELD_WIDTHS[name]}}})" for name in pattern[1::2]]
    if pattern[1] in "dm":
        groups[0] = rf"(?P<{pattern[1]}>\d\d?)"  # A spreadsheet drops the leading zero.
    # Seconds can have decimals, or three digits of milliseconds without a separator.
    suffix = r"[.,]?(?P<fraction>(?<=[.,])\d+|\d{3})?" if pattern[-1] == "S" else r"(?:[.,]0*)?"
    return re.compile("".join(groups) + suffix)


def _parse_likely_times(cells: Collection[str], timestamp_format: str) -> list[datetime]:
    """Return the times of `cells` in `timestamp_format`, or none if too few of them fit it."""
    moments: list[datetime] = []
    for cell_count, cell in enumerate(cells, start=1):
        if timestamp_format != SPREADSHEET_DAYS or is_spreadsheet_day(parse_number(cell)):
            with suppress(ValueError, OverflowError):
                moment = parse_local_time(cell, timestamp_format)
                if moment.year in _LIKELY_YEARS:
                    moments.append(moment)
        if cell_count - len(moments) > _MAXIMUM_INVALID_SHARE * len(cells):
            return []
    return moments


def _has_likely_interval(moments: list[datetime]) -> bool:
    """Return whether the shortest gap is at most a day, or a week."""
    gaps = [later - earlier for earlier, later in pairwise(sorted(moments))]
    return bool(gaps) and (min(gaps) <= timedelta(days=1) or min(gaps) == timedelta(weeks=1))
