"""Timestamps that are numbers: Unix times, dates without separators and spreadsheet days."""

import re
from collections.abc import Collection
from contextlib import suppress
from datetime import datetime, timedelta
from itertools import pairwise

UNITS_PER_SECOND = {
    "unix_seconds": 1,
    "unix_milliseconds": 10**3,
    "unix_microseconds": 10**6,
    "unix_nanoseconds": 10**9,
}
SPREADSHEET_DAYS = "spreadsheet_days"
NAMED_FORMATS = (*UNITS_PER_SECOND, SPREADSHEET_DAYS)
UNIX_TIME = "unix_time"  # In the unit that each number's magnitude implies.

_CURRENT_UNIX_SECONDS = (1e9, 1.97e9)  # The years 2001 to 2032.
_MAXIMUM_INFERRED_SECONDS = 1e10  # In the year 2286.
_FINE_UNIT_SECONDS = (946_684_800, 4_102_444_800)  # The years 2000 to 2099.
_SPREADSHEET_RANGE = (36_526, 54_789)  # The years 2000 to 2049.
_SPREADSHEET_EPOCH = datetime(1899, 12, 30)
_LIKELY_YEARS = frozenset({1970, *range(2000, 2050)})  # An unset clock starts in 1970.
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
    digits, _, fraction = cell.replace(",", ".").partition(".")
    width = len(_SPREADSHEET_EPOCH.strftime(timestamp_format))
    if timestamp_format[1] in "dm":
        digits = digits.zfill(width)  # A spreadsheet drops the leading zero.
    if timestamp_format[-1] == "S" and len(digits) == width + 3:
        digits, fraction = digits[:width], digits[width:]  # Milliseconds.
    if len(digits) != width or (fraction.strip("0") and timestamp_format[-1] != "S"):
        raise ValueError(f"it does not fit the timestamp_format {timestamp_format}")
    return datetime.strptime(digits, timestamp_format) + timedelta(seconds=float(f"0.{fraction}"))


def list_formats(cells: Collection[str]) -> list[str]:
    """Return the likely formats of the distinct `cells`: a date format, `UNIX_TIME`, or both."""
    is_conclusive = len(cells) >= _CONCLUSIVE_CELL_COUNT
    low, high = _CURRENT_UNIX_SECONDS
    if is_conclusive or not all(low <= parse_number(cell) < high for cell in cells):
        for name in (*_ISO_PATTERNS, *_OTHER_PATTERNS, SPREADSHEET_DAYS):
            if not (moments := _parse_likely_times(cells, name)):
                continue
            # Of the ISO 8601 patterns, only the one with 10 digits is also a likely Unix time.
            if name in _ISO_PATTERNS and (is_conclusive or name != "%Y%m%d%H"):
                return [name]
            gap = min((b - a for a, b in pairwise(sorted(moments))), default=timedelta())
            has_likely_interval = gap <= timedelta(days=1) or gap == timedelta(weeks=1)
            if has_likely_interval or (is_conclusive and name != SPREADSHEET_DAYS):
                return [name, UNIX_TIME]
    return [UNIX_TIME]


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
