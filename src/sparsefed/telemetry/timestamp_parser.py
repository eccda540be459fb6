"""Converts table cells to Unix times. The device has no date library, only the standard one."""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, date, datetime, timedelta, timezone, tzinfo
from functools import lru_cache
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry import numeric_timestamps
from sparsefed.telemetry.dates import infer_date_orders, needs_date_order, parse_date
from sparsefed.telemetry.faults import AmbiguityError, Diagnostics
from sparsefed.telemetry.numeric_timestamps import UNIX_TIME
from sparsefed.telemetry.read_options import DateOrder, ReadOptions, load_time_zone

_MINIMUM_UNIX_SECONDS = -86_400  # An unset clock starts at 1970 in local time.
_MAXIMUM_UNIX_SECONDS = 1e11  # In the year 5138.
_PLAIN_UNIX_SECONDS = (1e8, 1e10)  # No finer unit, and no spreadsheet's day number.
_SAMPLED_CELL_COUNT = 100
_MAXIMUM_CELL_LENGTH = 100  # Bounds the time of a search with `_TIME`, which is quadratic.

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
_RANGE = re.compile(
    r"(?P<start>\d:\d\d(?: ?[ap]m|z)?) ?(?:[-/\u2013]|to) ?(?P<end>.{0,30}\d:\d\d.*)", re.I
)
_NEGATIVE_OFFSET = re.compile(r"(?:0?\d|1[012]):[03]0(?![:\d]| ?[ap]m).*", re.IGNORECASE)
_WEEKDAY = re.compile(r"^(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,?\s+")
_ORDINAL_SUFFIX = re.compile(r"(?<=\d)(?:st|nd|rd|th)\b")
_DATE_SEPARATOR = re.compile(r"[-/.,\s]+")


class TimestampParser:
    """Parses the batches of one file, which has one date order and one numeric format."""

    def __init__(
        self, options: ReadOptions, diagnostics: Diagnostics, known_date: date | None = None
    ) -> None:
        self._known_date = known_date
        self._date_order, self._numeric_format = options.date_order, options.timestamp_format
        self._time_zone, self._diagnostics = load_time_zone(options.time_zone), diagnostics
        self._is_date_order_final = options.date_order is not None
        self._has_ranges: bool | None = None
        self._has_text_times = False
        self.has_local_times = False
        """Whether a timestamp had no offset, so that `ReadOptions.time_zone` applied."""

    def add_settled_formats(self, options: ReadOptions) -> ReadOptions:
        """Return `options` with the date order and the numeric format that the cells decided."""
        date_order = self._date_order if self._is_date_order_final else None
        numeric_format = None if self._numeric_format == UNIX_TIME else self._numeric_format
        return replace(options, date_order=date_order, timestamp_format=numeric_format)

    def parse_cells(self, cells: Sequence[str], line_numbers: Sequence[int]) -> NDArray[np.float64]:
        """Return Unix times, with NaN for reported, invalid cells."""
        if self._has_ranges is None:
            self._has_ranges = _are_ranges(cells)
        if self._has_ranges:
            self._diagnostics.notes.add("A time range is read as its start.")
            cells = [_RANGE.sub(r"\g<start>", cell) for cell in cells]
        if self._numeric_format is None and not self._has_text_times:
            self._infer_numeric_format(cells[:_SAMPLED_CELL_COUNT])
        with suppress(ValueError):
            times = np.fromiter(self._parse_uniform_cells(cells), np.float64, len(cells))
            if ((times >= _PLAIN_UNIX_SECONDS[0]) & (times < _PLAIN_UNIX_SECONDS[1])).all():
                return times.round(3)

        if not self._is_date_order_final:
            self._infer_date_order(cells)
        times = np.full(len(cells), np.nan)
        for row, cell in enumerate(cells):
            try:
                time = self._parse_cell(cell)
                if not _MINIMUM_UNIX_SECONDS <= time < _MAXIMUM_UNIX_SECONDS:
                    raise ValueError("year out of range")
                times[row] = time
            except (ValueError, OverflowError) as error:
                advice = "write ISO 8601, such as 2026-01-05T08:00:00Z, or Unix seconds"
                if self._date_order and needs_date_order(_split_date(cell)):
                    advice += f", or set date_order if it is not {self._date_order}"
                self._diagnostics.report_fault(
                    f"line {line_numbers[row]}: timestamp {cell[:100]!r} is invalid ({error}); "
                    f"{advice}"
                )
        return times.round(3)

    def _infer_date_order(self, cells: Sequence[str]) -> None:
        if not any(needs_date_order(_split_date(cell)) for cell in cells[:3]):
            return
        written_dates = [(_split_date(cell), _find_hour(cell)) for cell in cells]
        if orders := infer_date_orders(written_dates, cells[0], self._known_date):
            self._date_order, self._is_date_order_final = orders[0], len(orders) == 1
        if self._is_date_order_final:
            self._diagnostics.notes.add(f"Dates are read as {self._date_order} (date_order).")

    def _infer_numeric_format(self, cells: Sequence[str]) -> None:
        numbers = list(filter(_NUMBER.fullmatch, cells))
        if 2 * len(numbers) < len(cells):
            return
        name, *alternatives = numeric_timestamps.list_formats(set(numbers))
        if alternatives:
            raise AmbiguityError(
                f"timestamps such as {numbers[0]!r} are ambiguous; set timestamp_format to {name} "
                "if they are such dates, or else to their unit, such as unix_seconds"
            )
        self._numeric_format = name
        if name != UNIX_TIME:
            self._diagnostics.notes.add(
                f"Numeric timestamps are read as {name} (timestamp_format)."
            )
        elif numeric_timestamps.parse_number(numbers[0]) < _PLAIN_UNIX_SECONDS[0]:
            note = "Small timestamps are taken to be seconds since 1970 (timestamp_format)."
            self._diagnostics.notes.add(note)

    def _parse_uniform_cells(self, cells: Sequence[str]) -> Iterator[float]:
        """The fast path. Raises `ValueError` unless all cells are numbers, or all are ISO 8601."""
        if _NUMBER.fullmatch(cells[0]):
            if self._numeric_format not in (UNIX_TIME, "unix_seconds"):
                raise ValueError("the numbers are not Unix seconds")
            return map(float, cells)
        if not _ISO_TIMESTAMP.fullmatch(cells[0]):
            raise ValueError("the first timestamp is not in ISO 8601")
        if datetime.fromisoformat(cells[0]).tzinfo is None and self._time_zone is UTC:
            self.has_local_times = True
            cells = [cell + "Z" for cell in cells]
        moments = list(map(datetime.fromisoformat, cells))
        if not all(moment.tzinfo for moment in moments):
            raise ValueError("a timestamp is in local time")
        self._has_text_times = True
        return map(datetime.timestamp, moments)

    def _parse_cell(self, cell: str) -> float:
        if _NUMBER.fullmatch(cell):
            number, name = numeric_timestamps.parse_number(cell), self._numeric_format
            if name is None and numeric_timestamps.is_spreadsheet_day(number):
                raise ValueError("it may be a spreadsheet's day number; set timestamp_format")
            if name is None or name == UNIX_TIME:
                return numeric_timestamps.infer_unix_seconds(number)
            if unit_count := numeric_timestamps.UNITS_PER_SECOND.get(name):
                return number / unit_count
            moment = numeric_timestamps.parse_local_time(cell, name)
        else:
            if _ISO_TIMESTAMP.fullmatch(cell):
                moment = datetime.fromisoformat(cell)
            else:
                moment = _parse_spelled_timestamp(cell[:_MAXIMUM_CELL_LENGTH], self._date_order)
            self._has_text_times = True
        if moment.tzinfo is None:
            self.has_local_times = True
            moment = datetime.combine(moment.date(), moment.time(), self._time_zone)
        return moment.timestamp()


def _are_ranges(cells: Sequence[str]) -> bool:
    """Tell `08:00-09:00` from a UTC offset: the end of a range differs in each row."""
    matches = map(_RANGE.search, dict.fromkeys(cells[:_SAMPLED_CELL_COUNT]))
    ends = [match["end"] for match in islice(matches, 3) if match]
    if not all(map(_NEGATIVE_OFFSET.fullmatch, ends)):
        return True
    if len(ends) == 1 and not re.search(r"T|:\d\d:", cells[0]):
        raise AmbiguityError(
            f"{cells[0]!r} may be a time range or have a UTC offset; add rows or write ISO 8601"
        )
    return len(set(ends)) == len(ends) > 1


def _parse_spelled_timestamp(cell: str, date_order: DateOrder | None) -> datetime:
    day = parse_date(_split_date(cell), date_order)
    midnight = datetime(day.year, day.month, day.day)
    match = _TIME.search(cell)
    if match is None:
        return midnight
    hour = _parse_hour(match)
    minute, second = int(match["minute"]), float((match["second"] or "0").replace(",", "."))
    elapsed = timedelta(hours=hour, minutes=minute, seconds=second)
    if elapsed > timedelta(days=1) or minute > 59 or second >= 61:  # 24:00 and leap seconds exist.
        raise ValueError("time of day out of range")
    return (midnight + elapsed).replace(tzinfo=_parse_offset(match))


def _find_hour(cell: str) -> int | None:
    match = _TIME.search(cell[:_MAXIMUM_CELL_LENGTH])
    return _parse_hour(match) if match else None


def _parse_hour(match: re.Match[str]) -> int:
    hour = int(match["hour"])
    return hour % 12 + 12 * (match["meridiem"].lower() == "p") if match["meridiem"] else hour


def _parse_offset(match: re.Match[str]) -> tzinfo | None:
    if not match["sign"]:
        return UTC if match["utc"] else None
    offset = timedelta(hours=int(match["offset_hours"]), minutes=int(match["offset_minutes"] or 0))
    return timezone(offset if match["sign"] == "+" else -offset)


def _split_date(cell: str) -> tuple[str, ...]:
    """Return the fields of `cell` that are not its time of day or its weekday."""
    return _split_date_text(_TIME.sub(" ", cell[:_MAXIMUM_CELL_LENGTH], count=1))


@lru_cache(maxsize=16)  # Consecutive rows have the same date.
def _split_date_text(text: str) -> tuple[str, ...]:
    text = _ORDINAL_SUFFIX.sub("", _WEEKDAY.sub("", text.lower()))
    return tuple(filter(None, _DATE_SEPARATOR.split(text)))
