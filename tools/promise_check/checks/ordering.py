"""The real-time order of values that may only increase."""

import bisect
from collections.abc import Iterator
from itertools import accumulate

from .timeline import Request


def find_regressions(values: list[tuple[Request, int]]) -> Iterator[tuple[Request, int, int]]:
    """Yield each value that is below one whose request had ended before its own started.

    `values` must be in the order of the requests' ends.
    """
    ends = [request.end for request, _ in values]
    maxima = list(accumulate((value for _, value in values), max))
    for request, value in values:
        if (count := bisect.bisect_left(ends, request.start)) and value < maxima[count - 1]:
            yield request, value, maxima[count - 1]
