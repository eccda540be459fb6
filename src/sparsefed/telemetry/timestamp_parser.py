"""Converts table cells to Unix times. The device has no date library, only the standard one."""

import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta, timezone, tzinfo
from functools import lru_cache
from itertools import islice, pairwise
from typing import get_args

import numpy as np
from numpy.typing import NDArray

from sparsefed.errors import InputError
from sparsefed.telemetry import numeric_timestamps
from sparsefed.telemetry.read_options import DateOrder, ReadOptions

_MINIMUM_UNIX_SECONDS = -86_400  # An unset clock starts at 1970 in local time.
_MAXIMUM_UNIX_SECONDS = 1e11  # In the year 5138.
_PLAIN_UNIX_SECONDS = (1e8, 1e10)  # No finer unit, and no spreadsheet's day number.
_SAMPLED_CELL_COUNT = 100
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")

_NUMBER = re.compile(r"\d+(?:[.,]\d*)?(?:[eE]\+?\d+)?")
# `fromisoformat` alone is too lenient: it reads the time 08.30 as 08:00:00.3.
_ISO_TIMESTAMP = re.compile(
    r"""\d{4}-?\d\d-?\d\d
    (?:[T\ ](?:[01]\d|2[0-3])(?::?\d\d(?::?\d\d(?:[.,]\d+)?)?)?(?:Z|[-+]\d\d(?::?\d\d)?)?)?""",
    re.VERBOSE,
)
_TIME = re.compile(
    r"""(?:[\s,_]+|T)(?:at\s)?(?P<hour>\d\d?):(?P<minute>\d\d)(?::(?P<second>\d\d(?:[.,]\d+)?))?
    (?:\s*(?P<meridiem>[ap])\.?m\.?)?
    (?:\s*(?P<utc>z|utc|gmt))?
    (?:\s*(?P<sign>[-+])(?P<offset_hours>\d\d?)(?::?(?P<offset_minutes>\d\d))?\b(?:\sutc)?)?""",
    re.IGNORECASE | re.VERBOSE,
)
_WEEKDAY = re.compile(r"^(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,?\s+")
_ORDINAL_SUFFIX = re.compile(r"(?<=\d)(?:st|nd|rd|th)\b")
_DATE_SEPARATOR = re.compile(r"[-/.,\s]+")


class TimestampParser:
    """Parses the batches of one file, which has one date order and one numeric format."""

    def __init__(self, options: ReadOptions) -> None:
        self.date_order = options.date_order
        self.timestamp_format = options.timestamp_format
        self.has_local_times = False
        """Whether a timestamp had no offset, so that `ReadOptions.time_zone` applied."""
        self._time_zone = options.load_time_zone()
        self._previous_local_time = -np.inf
        self._has_text_times = False
        self._sampled_line_numbers: dict[str, int] = {}
        """The first distinct numeric cells, unless `ReadOptions.timestamp_format` is set."""

    @property
    def is_unit_assumed(self) -> bool:
        """Whether the first number is so small that it is taken for seconds of an unset clock."""
        first_cell = next(iter(self._sampled_line_numbers), None)
        if self.timestamp_format or first_cell is None:
            return False
        return numeric_timestamps.parse_number(first_cell) < _PLAIN_UNIX_SECONDS[0]

    def parse_cells(self, cells: Sequence[str], line_numbers: Sequence[int]) -> NDArray[np.float64]:
        """Return Unix times for ISO 8601, spelled dates, or numeric timestamps."""
        if self.timestamp_format is None:
            self._sample_numbers(cells, line_numbers)
        with suppress(ValueError):
            times = np.array(self._parse_uniform_cells(cells))
            if ((times >= _PLAIN_UNIX_SECONDS[0]) & (times < _PLAIN_UNIX_SECONDS[1])).all():
                return times.round(3)

        if self.date_order is None:
            self.date_order = _infer_date_order(cells, line_numbers)
        times = np.empty(len(cells))
        for row, cell in enumerate(cells):
            try:
                times[row] = time = self._parse_cell(cell)
                if not _MINIMUM_UNIX_SECONDS <= time < _MAXIMUM_UNIX_SECONDS:
                    raise ValueError("year out of range")
            except (ValueError, OverflowError) as error:
                raise InputError(
                    f"line {line_numbers[row]}: timestamp {cell!r} is invalid ({error}); "
                    "write ISO 8601, such as 2026-01-05T08:00:00Z, or Unix seconds"
                ) from error
        return times.round(3)

    def check_unix_times(self) -> None:
        """Raise `InputError` if the numbers that were read as Unix times may be dates.

        One batch cannot show this: a growing file is read one row at a time.
        """
        if self.timestamp_format or self._has_text_times or not self._sampled_line_numbers:
            return
        if alternative := numeric_timestamps.find_alternative_format(self._sampled_line_numbers):
            cell, line_number = next(iter(self._sampled_line_numbers.items()))
            raise InputError(
                f"line {line_number}: timestamps such as {cell!r} are ambiguous; set "
                f"timestamp_format to {alternative} if they are such dates, or else to their unit, "
                "such as unix_seconds"
            )

    def _sample_numbers(self, cells: Sequence[str], line_numbers: Sequence[int]) -> None:
        """Extend the sample of numeric cells. The first batch that has any can decide a pattern."""
        sample = self._sampled_line_numbers
        is_first_batch = not sample
        for cell, line_number in islice(zip(cells, line_numbers, strict=True), _SAMPLED_CELL_COUNT):
            if len(sample) < _SAMPLED_CELL_COUNT and _NUMBER.fullmatch(cell):
                sample.setdefault(cell, line_number)
        if is_first_batch and sample and not self._has_text_times:
            self.timestamp_format = numeric_timestamps.infer_pattern(sample)

    def _parse_uniform_cells(self, cells: Sequence[str]) -> list[float]:
        """The fast path. Raises `ValueError` unless all cells are numbers, or all are ISO 8601."""
        if _NUMBER.fullmatch(cells[0]):
            if self.timestamp_format not in (None, "unix_seconds"):
                raise ValueError("the numbers are not Unix seconds")
            return list(map(float, cells))
        if not _ISO_TIMESTAMP.fullmatch(cells[0]):
            raise ValueError("the first timestamp is not in ISO 8601")
        if datetime.fromisoformat(cells[0]).tzinfo is None and self._time_zone is UTC:
            self.has_local_times = True
            cells = [cell + "Z" for cell in cells]
        moments = list(map(datetime.fromisoformat, cells))
        if not all(moment.tzinfo for moment in moments):
            raise ValueError("a timestamp is in local time")
        self._has_text_times = True
        return list(map(datetime.timestamp, moments))

    def _parse_cell(self, cell: str) -> float:
        if _NUMBER.fullmatch(cell):
            return self._parse_numeric_cell(cell)
        if _ISO_TIMESTAMP.fullmatch(cell):
            moment = datetime.fromisoformat(cell)
        else:
            moment = _parse_spelled_timestamp(cell, self.date_order)
        self._has_text_times = True
        return moment.timestamp() if moment.tzinfo else self._convert_local_time(moment)

    def _parse_numeric_cell(self, cell: str) -> float:
        number = numeric_timestamps.parse_number(cell)
        if self.timestamp_format is None:
            if self._has_text_times and numeric_timestamps.is_spreadsheet_day(number):
                raise ValueError("it may be a spreadsheet's day number; set timestamp_format")
            return numeric_timestamps.infer_unix_seconds(number)
        if unit_count := numeric_timestamps.UNITS_PER_SECOND.get(self.timestamp_format):
            return number / unit_count
        moment = numeric_timestamps.parse_local_time(cell, self.timestamp_format)
        return self._convert_local_time(moment)

    def _convert_local_time(self, moment: datetime) -> float:
        self.has_local_times = True
        moment = datetime.combine(moment.date(), moment.time(), self._time_zone)
        time = moment.timestamp()
        if time <= self._previous_local_time:
            # The second pass through the hour that the end of daylight saving time repeats.
            time = moment.replace(fold=1).timestamp()
        self._previous_local_time = time
        return time


def _parse_spelled_timestamp(cell: str, date_order: DateOrder | None) -> datetime:
    day = _parse_date(_split_date(cell), date_order)
    midnight = datetime(day.year, day.month, day.day)
    match = _TIME.search(cell)
    if match is None:
        return midnight
    hour = int(match["hour"])
    if match["meridiem"]:
        hour = hour % 12 + 12 * (match["meridiem"].lower() == "p")
    minute, second = int(match["minute"]), float((match["second"] or "0").replace(",", "."))
    elapsed = timedelta(hours=hour, minutes=minute, seconds=second)
    if elapsed > timedelta(days=1) or minute > 59 or second >= 61:  # 24:00 and leap seconds exist.
        raise ValueError("time of day out of range")
    return (midnight + elapsed).replace(tzinfo=_parse_offset(match))


def _parse_offset(match: re.Match[str]) -> tzinfo | None:
    if not match["sign"]:
        return UTC if match["utc"] else None
    offset = timedelta(hours=int(match["offset_hours"]), minutes=int(match["offset_minutes"] or 0))
    return timezone(offset if match["sign"] == "+" else -offset)


def _split_date(cell: str) -> tuple[str, ...]:
    """Return the fields of `cell` that are not its time of day or its weekday."""
    return _split_date_text(_TIME.sub(" ", cell, count=1))


@lru_cache(maxsize=16)  # Consecutive rows have the same date.
def _split_date_text(text: str) -> tuple[str, ...]:
    text = _ORDINAL_SUFFIX.sub("", _WEEKDAY.sub("", text.lower()))
    return tuple(filter(None, _DATE_SEPARATOR.split(text)))


def _needs_date_order(fields: tuple[str, ...]) -> bool:
    return len(fields) == 3 and all(map(str.isdecimal, fields)) and len(fields[0]) <= 2


@lru_cache(maxsize=16)
def _parse_date(fields: tuple[str, ...], date_order: DateOrder | None) -> date:
    if len(fields) != 3:
        raise ValueError("expected a date, then optionally hours:minutes and a numeric offset")
    if len(fields[0]) == 4 and fields[0].isdecimal():
        year, month, day = fields
    elif fields[0].isalpha() or (date_order == "month_first" and fields[1].isdecimal()):
        month, day, year = fields
    elif fields[1].isalpha() or date_order == "day_first":
        day, month, year = fields
    else:
        raise ValueError("the order of day and month is unknown without date_order")
    if not (month.isdecimal() or month[:3] in _MONTHS):
        raise ValueError(f"unknown month {month!r}")
    month_number = int(month) if month.isdecimal() else _MONTHS.index(month[:3]) + 1
    return date(int(year) + 2000 * (len(year) <= 2), month_number, int(day))


def _infer_date_order(cells: Sequence[str], line_numbers: Sequence[int]) -> DateOrder | None:
    """Return the only order that fits all dates in `cells`, or `None` if they need none."""
    if not _needs_date_order(_split_date(cells[0])):
        return None
    distinct_fields = set(filter(_needs_date_order, map(_split_date, cells)))
    days: dict[DateOrder, list[date]] = {}
    for order in get_args(DateOrder):
        try:
            days[order] = [_parse_date(fields, order) for fields in distinct_fields]
        except ValueError:
            continue
    if len(days) == 2 and days["day_first"] == days["month_first"]:
        candidates = []  # A date such as 03/03/2026 says nothing about the following ones.
    elif len(days) == 2:
        # Rows from 01/02 23:55 to 02/02 00:00 are regular in only one of the orders.
        candidates = [order for order in days if _are_consecutive(days[order])]
    else:
        candidates = list(days)
    if len(candidates) == 1:
        return candidates[0]
    if "day_first" in days and re.match(r"\d+\.\s?\d+\.", cells[0]):
        return "day_first"  # No locale writes month.day.year.
    raise InputError(
        f"line {line_numbers[0]}: the order of day and month in {cells[0]!r} is ambiguous; "
        "set date_order to day_first or month_first"
    )


def _are_consecutive(days: list[date]) -> bool:
    return all((later - earlier).days <= 1 for earlier, later in pairwise(sorted(days)))
