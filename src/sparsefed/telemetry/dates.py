"""Parses the fields of a date, and infers their order from the rows of a file."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from datetime import date
from functools import lru_cache
from itertools import pairwise
from typing import get_args

from sparsefed.telemetry.faults import AmbiguityError
from sparsefed.telemetry.read_options import DateOrder
from sparsefed.units import SECONDS_PER_DAY

_MAXIMUM_CORRUPT_SHARE = 0.25
_CONFIRMING_ROW_COUNT = 3
_MAXIMUM_KNOWN_DISTANCE_DAYS = 90  # Exchanging day and year moves a date by at least 364 days.
_KNOWN_DISTANCE_RATIO = 4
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
    month_number = int(month) if month.isdecimal() else _MONTHS.index(month[:3]) + 1
    return date(int(year) + 2000 * (len(year) <= 2), month_number, int(day))


def _parse_valid_dates(
    dates: set[tuple[str, ...]], order: DateOrder
) -> dict[tuple[str, ...], date]:
    days = {}
    for fields in dates:
        with suppress(ValueError, OverflowError):
            days[fields] = parse_date(fields, order)
    return days


def _count_consecutive_days(days: Iterable[date]) -> int:
    ordinals = {day.toordinal() for day in days}
    return sum(ordinal + 1 in ordinals for ordinal in ordinals)


def _are_sorted(row_dates: list[tuple[str, ...]], days: dict[tuple[str, ...], date]) -> bool:
    """Return whether the `row_dates` that are in `days` only ascend or only descend."""
    row_days = [days[fields] for fields in row_dates if fields in days]
    return sorted(row_days) in (row_days, row_days[::-1])


def _list_day_steps(
    row_dates: list[tuple[str, ...]], days: dict[tuple[str, ...], date]
) -> list[int]:
    """Return the distance in days at each change of the date."""
    row_days = (days[fields] for fields in row_dates if fields in days)
    return [abs((day - previous).days) for previous, day in pairwise(row_days) if day != previous]


def _find_doubtful_dates(row_dates: list[tuple[str, ...]]) -> set[tuple[str, ...]]:
    """Return the dates that exclude one order of day and month, but may just as well be corrupt."""
    dates, doubtful_dates = set(row_dates), set()
    readings = _parse_valid_dates(dates, "day_first"), _parse_valid_dates(dates, "month_first")
    for days, other_days in (readings, readings[::-1]):
        is_sorted = _are_sorted(row_dates, days)
        if is_sorted and len(days) == len(dates) and not _are_sorted(row_dates, other_days):
            continue
        exclusive_dates = days.keys() - other_days.keys()
        row_count = sum(fields in exclusive_dates for fields in row_dates)
        is_confirmed = row_count + is_sorted >= _CONFIRMING_ROW_COUNT
        # Only the first or the last day of a file can really have so few rows.
        ignored_dates = set() if is_confirmed else exclusive_dates - {row_dates[0], row_dates[-1]}
        count = _count_consecutive_days(days[fields] for fields in days.keys() - ignored_dates)
        is_supported = count + is_confirmed > _count_consecutive_days(other_days.values())
        if not is_supported and row_count <= _MAXIMUM_CORRUPT_SHARE * len(row_dates):
            doubtful_dates |= exclusive_dates
    return doubtful_dates


def _list_plausible_orders(
    best_order: DateOrder,
    readings: dict[DateOrder, dict[tuple[str, ...], date]],
    row_dates: list[tuple[str, ...]],
    has_times_of_day: bool,
) -> list[DateOrder]:
    """Return `best_order`, and each order that explains the rows as well.

    With day and month swapped, dates about a month apart are consecutive by chance.
    """
    days = readings[best_order]
    is_sorted, steps = _are_sorted(row_dates, days), _list_day_steps(row_dates, days)
    months = Counter(days[fields].replace(day=1) for fields in row_dates if fields in days)
    is_one_month = max(months.values()) >= (1 - _MAXIMUM_CORRUPT_SHARE) * months.total()

    def is_plausible(order: DateOrder) -> bool:
        if len(other_days := readings[order]) < len(days):
            return False
        is_swap = "year_first" not in (order, best_order)
        if not _are_sorted(row_dates, other_days):
            return is_swap and not (is_sorted or has_times_of_day)
        if 2 * max(_list_day_steps(row_dates, other_days), default=0) < max(steps, default=0):
            return True
        if is_swap:
            return not (has_times_of_day and is_one_month)
        if len(days) == len(months) == 2:
            return True  # The date of an unset clock can share its day with the true date.
        return not is_sorted and 2 * steps.count(1) < len(steps)

    return [order for order in readings if order == best_order or is_plausible(order)]


def _have_one_digit_days(
    cells: Sequence[str], split_date: Callable[[str], tuple[str, ...]]
) -> bool:
    """Return whether many dates end with a field of one digit, which is a year in no format."""
    # A date without a time of day may be truncated.
    dates = list(filter(needs_date_order, (split_date(cell) for cell in cells if ":" in cell)))
    count = sum(len(fields[2]) == 1 for fields in dates)
    has_years = all(len(fields[0]) == 2 for fields in dates)
    return has_years and count > _MAXIMUM_CORRUPT_SHARE * len(cells)


def _select_year_position(
    orders: list[DateOrder],
    readings: dict[DateOrder, dict[tuple[str, ...], date]],
    known_time: float,
) -> list[DateOrder]:
    """Return the `orders` whose year position gives by far the nearest date to `known_time`."""
    known_ordinal = date(1970, 1, 1).toordinal() + known_time / SECONDS_PER_DAY
    distances = [
        (abs(day.toordinal() - known_ordinal), order == "year_first")
        for order in orders
        for day in readings[order].values()
    ]
    # In the wrong order, the date of an unset clock can be near by chance.
    limit = min(_MAXIMUM_KNOWN_DISTANCE_DAYS, _KNOWN_DISTANCE_RATIO * max(min(distances)[0], 1))
    positions = {is_year_first for distance, is_year_first in distances if distance <= limit}
    return [order for order in orders if (order == "year_first") in positions] or orders


def infer_date_orders(
    cells: Sequence[str],
    split_date: Callable[[str], tuple[str, ...]],
    has_earlier_rows: bool,
    known_time: float,
) -> list[DateOrder]:
    """Return the order with more consecutive days, or else more valid dates or fewer years.

    In a tie, `known_time`, the time of an earlier row, can show which field is the year. The
    result has two orders if they give the same dates, and none if `cells` need or fit none.
    """
    if not any(needs_date_order(split_date(cell)) for cell in cells[:3]):
        return []
    timed_cells = [cell for cell in cells if ":" in cell]
    # Among dates with a time of day, one without may be truncated.
    complete_cells = timed_cells if 2 * len(timed_cells) >= len(cells) else cells
    row_dates = list(filter(needs_date_order, map(split_date, complete_cells)))
    if not has_earlier_rows and _have_one_digit_days(cells, split_date):
        return ["year_first"]
    dates = set(row_dates) - _find_doubtful_dates(row_dates)
    readings = {order: _parse_valid_dates(dates, order) for order in get_args(DateOrder)}
    readings["year_first"] = {
        fields: day
        for fields, day in readings["year_first"].items()
        if len(fields[0]) == 2  # No format writes a year with one digit.
    }
    if all(fields[1].isalpha() for fields in row_dates):
        readings["month_first"] = {}
    scores = {}
    for order, reading in readings.items():
        days = set(reading.values())
        scores[order] = _count_consecutive_days(days), len(days), -len({day.year for day in days})
    # With day and month swapped, dates a month apart are consecutive, but others are invalid.
    valid_count = max(scores["day_first"][1], scores["month_first"][1])
    scores = {
        order: score
        for order, score in scores.items()
        if order == "year_first" or score[1] == valid_count
    }
    best_score = max(scores.values())
    orders: list[DateOrder] = [order for order, score in scores.items() if score == best_score]
    if best_score[1] == 0:
        return []  # Each of these cells is reported as invalid.
    if len(orders) == 1:
        has_times_of_day = len(set(cells)) > len(set(map(split_date, cells)))
        orders = _list_plausible_orders(orders[0], readings, row_dates, has_times_of_day)
    if "day_first" in orders and re.match(r"\d+\.\s?\d+\.", cells[0]):
        # No locale writes month.day.year.
        orders = [order for order in orders if order != "month_first"]
    orders = _select_year_position(orders, readings, known_time)
    is_day_the_year = readings["day_first"] == readings["year_first"]
    if len(orders) == 1 or (is_day_the_year and "month_first" not in orders):
        return orders
    subject = "day, month and year" if "year_first" in orders else "day and month"
    raise AmbiguityError(
        f"the order of {subject} in {cells[0]!r} is ambiguous; "
        f"set date_order to {' or '.join(orders)}"
    )
