"""Parses the fields of a date, and finds their order if a file's rows allow only one."""

import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import date, timedelta
from functools import lru_cache
from typing import get_args

from sparsefed.telemetry.faults import AmbiguityError
from sparsefed.telemetry.read_options import DateOrder
from sparsefed.units import HOURS_PER_DAY

WrittenDate = tuple[tuple[str, ...], int | None]
"""The fields of a row's date, and its hour if it has a time of day."""
_Reading = list[tuple[date, int | None]]

_MAXIMUM_MIDNIGHT_GAP_HOURS = 4
_MAXIMUM_CORRUPT_ROW_COUNT = 1
_MAXIMUM_CORRUPT_SHARE = 0.25
# Short, because a firmware's date with day and year exchanged can be near by chance.
_MAXIMUM_KNOWN_DISTANCE = timedelta(days=7)
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")


def needs_date_order(fields: tuple[str, ...]) -> bool:
    if len(fields) != 3 or len(fields[0]) > 2 or not (fields[0] + fields[2]).isdecimal():
        return False
    return fields[1].isdecimal() or len(fields[2]) <= 2


@lru_cache(maxsize=16)
def parse_date(fields: tuple[str, ...], date_order: DateOrder | None) -> date:
    if len(fields) != 3:
        raise ValueError("expected a date, then optionally hours:minutes and a numeric offset")
    is_year_first = date_order == "year_first" and len(fields[2]) <= 2
    if fields[0].isdecimal() and (len(fields[0]) == 4 or is_year_first):
        year, month, day = fields
    elif fields[0].isalpha() or (date_order == "month_first" and fields[1].isdecimal()):
        month, day, year = fields
    elif fields[1].isalpha() or date_order == "day_first":
        day, month, year = fields
    else:
        raise ValueError("the order of day and month is unknown without date_order")
    if not (month.isdecimal() or month[:3] in _MONTHS):
        raise ValueError(f"unknown month {month!r}")
    if len(year) == 1:
        raise ValueError("the year has one digit")
    month_number = int(month) if month.isdecimal() else _MONTHS.index(month[:3]) + 1
    return date(int(year) + 2000 * (len(year) <= 2), month_number, int(day))


def infer_date_orders(
    written_dates: Sequence[WrittenDate], example: str, known_date: date | None = None
) -> list[DateOrder]:
    """Return the orders that fit `written_dates` best, or raise `AmbiguityError` if they differ.

    The evidence is, by priority: rows that continue through midnight, dates that another order
    cannot read, dates that another order puts whole years apart, and `known_date`, which is
    that of a device's newest stored row: its year, and then the date itself or the next. The result
    is empty if no order fits, and has several orders if they give the same dates.
    """
    rows = [row for row in written_dates if needs_date_order(row[0])]
    readings = {order: _parse_valid_dates(rows, order) for order in get_args(DateOrder)}
    if re.match(r"\d+\.\s?\d+\.", example) or all(fields[1].isalpha() for fields, _ in rows):
        del readings["month_first"]  # No locale writes month.day.year.
    if not (readings := {order: days for order, days in readings.items() if days}):
        return []
    midnight_counts = {order: _count_midnights(days) for order, days in readings.items()}
    orders = [each for each in readings if midnight_counts[each] == max(midnight_counts.values())]
    corrupt_count = min(_MAXIMUM_CORRUPT_ROW_COUNT, _MAXIMUM_CORRUPT_SHARE * len(rows))
    minimum_count = max(len(readings[order]) for order in orders) - corrupt_count
    orders = [order for order in orders if len(readings[order]) >= minimum_count]
    if "year_first" in orders:
        orders = _exclude_anniversaries(orders, readings)
        if known_date:
            orders = _select_year_position(orders, readings, known_date)
    if known_date:
        next_dates = {known_date, known_date + timedelta(days=1)}
        orders = [x for x in orders if any(day in next_dates for day, _ in readings[x])] or orders
    if all(readings[order] == readings[orders[0]] for order in orders):
        return orders
    subject = "day, month and year" if "year_first" in orders else "day and month"
    raise AmbiguityError(
        f"the order of {subject} in {example!r} is ambiguous; "
        f"set date_order to {' or '.join(orders)}"
    )


def _parse_valid_dates(rows: Sequence[WrittenDate], order: DateOrder) -> _Reading:
    days = []
    for fields, hour in rows:
        if order != "year_first" or len(fields[2]) <= 2:
            with suppress(ValueError, OverflowError):
                days.append((parse_date(fields, order), hour))
    return days


def _count_midnights(reading: _Reading) -> int:
    """Count the days that have rows shortly before their end, and shortly after it."""
    first_hours: dict[date, int] = {}
    last_hours: dict[date, int] = {}
    for day, hour in sorted({(day, hour) for day, hour in reading if hour is not None}):
        first_hours.setdefault(day, hour)
        last_hours[day] = hour
    return sum(
        HOURS_PER_DAY - last_hours.get(day - timedelta(days=1), 0) + hour
        <= _MAXIMUM_MIDNIGHT_GAP_HOURS
        for day, hour in first_hours.items()
    )


def _exclude_anniversaries(
    orders: list[DateOrder], readings: dict[DateOrder, _Reading]
) -> list[DateOrder]:
    """With day and year exchanged, the days of one month become one day of several years."""
    dates = {order: {day for day, _ in readings[order]} for order in orders}
    if all(len({(day.month, day.day) for day in days}) == len(days) for days in dates.values()):
        return orders
    sorted_orders = [order for order in orders if _is_sorted(readings[order])] or orders
    return [
        order for order in sorted_orders if (max(dates[order]) - min(dates[order])).days < 365
    ] or orders


def _select_year_position(
    orders: list[DateOrder], readings: dict[DateOrder, _Reading], known_date: date
) -> list[DateOrder]:
    """Keep the `orders` that have the year in the same field as one near `known_date`."""
    positions = {
        order == "year_first"
        for order in orders
        if any(abs(day - known_date) <= _MAXIMUM_KNOWN_DISTANCE for day, _ in readings[order])
    }
    return [order for order in orders if (order == "year_first") in positions] or orders


def _is_sorted(reading: _Reading) -> bool:
    days = [day for day, _ in reading]
    return sorted(days) in (days, days[::-1])
