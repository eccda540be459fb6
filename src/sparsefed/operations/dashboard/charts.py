"""Chart geometry for the dashboard's inline SVG. Coordinates are percentages of the plot area.

Matplotlib would block the controller's event loop, which the leader shares, for each page.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

_TICK_INTERVAL_COUNT = 4


@dataclass(frozen=True)
class Axis:
    low: float
    high: float
    step: float

    def get_position(self, value: float) -> float:
        return round(100 * (value - self.low) / (self.high - self.low), 2)

    @property
    def ticks(self) -> list[tuple[float, str]]:
        """The position and label of each grid line."""
        count = round((self.high - self.low) / self.step)
        values = [self.low + index * self.step for index in range(count + 1)]
        return [(self.get_position(value), f"{value:,.10g}") for value in values]


@dataclass(frozen=True)
class LineChart:
    x_axis: Axis
    y_axis: Axis
    series: Mapping[str, Sequence[tuple[float, float]]]


@dataclass(frozen=True)
class BarChart:
    y_axis: Axis
    bars: Sequence[tuple[str, int]]


def create_axis(low: float, high: float, minimum_step: float) -> Axis:
    """Return an axis that covers the range in steps of 1, 2 or 5 times a power of ten."""
    exact_step = max((high - low) / _TICK_INTERVAL_COUNT, minimum_step)
    power = 10 ** math.floor(math.log10(exact_step))
    step = next(factor * power for factor in (1, 2, 5, 10) if factor * power >= exact_step)
    first = math.floor(low / step)
    return Axis(first * step, max(math.ceil(high / step), first + 1) * step, step)


def create_line_chart(
    series: Mapping[str, Sequence[tuple[float, float]]], reference: float
) -> LineChart | None:
    """Return a chart whose y axis includes `reference`, or None if there are no points."""
    points = [point for line in series.values() for point in line]
    if not points:
        return None
    x_values, y_values = zip(*points, strict=True)
    x_axis = create_axis(min(x_values), max(x_values), minimum_step=1)
    y_axis = create_axis(min(reference, *y_values), max(reference, *y_values), minimum_step=0.05)
    return LineChart(x_axis, y_axis, series)


def create_bar_chart(bars: Sequence[tuple[str, int]]) -> BarChart | None:
    """Return a chart of (label, count) pairs, or None if every count is 0."""
    maximum = max((count for _, count in bars), default=0)
    return BarChart(create_axis(0, maximum, minimum_step=1), bars) if maximum else None
