"""One device's measurements on a regular time grid."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta

import numpy as np
from numpy.typing import ArrayLike, NDArray

from sparsefed.errors import InputError
from sparsefed.telemetry.time_grid import round_to_rows


@dataclass(frozen=True, eq=False)
class Telemetry:
    """`values[row, column]` was measured at Unix time `start_time + row * interval_seconds`.

    NaN marks a missing value. Column names are in lower case.
    """

    start_time: float
    interval_seconds: float
    columns: tuple[str, ...]
    values: NDArray[np.float32]
    recorded_ranges: tuple[tuple[str, float, float], ...] = ()
    """Each column whose unit was converted, with the lowest and highest value before that."""

    @property
    def row_count(self) -> int:
        return len(self.values)

    @property
    def end_time(self) -> float:
        """The timestamp of the last row."""
        return self.start_time + (self.row_count - 1) * self.interval_seconds

    @property
    def timestamps(self) -> NDArray[np.float64]:
        return self.start_time + self.interval_seconds * np.arange(self.row_count, dtype=np.float64)

    def count_rows_until(self, time: float) -> int:
        """Return the number of rows whose timestamp is at most `time`."""
        # The tolerance keeps a row's own timestamp inclusive with a fractional interval.
        last_row = math.floor((time - self.start_time + 1e-6) / self.interval_seconds)
        return min(max(last_row + 1, 0), self.row_count)

    def find_nearest_rows(self, times: ArrayLike) -> NDArray[np.int64]:
        """Return the nearest grid row of each of `times`, also before or after the rows."""
        return round_to_rows(np.asarray(times) - self.start_time, self.interval_seconds)

    def select_rows_until(self, time: float) -> "Telemetry":
        """Return a view of the rows whose timestamp is at most `time`."""
        return replace(self, values=self.values[: self.count_rows_until(time)])

    def select_newest_rows(self, row_count: int) -> "Telemetry":
        """Return a view of the last `row_count` rows."""
        start = max(self.row_count - row_count, 0)
        start_time = self.start_time + start * self.interval_seconds
        return replace(self, start_time=start_time, values=self.values[start:])

    def get_column(self, name: str) -> NDArray[np.float32]:
        """Return a view of one column."""
        return self.values[:, self._find_column(name)]

    def select_columns(self, names: Sequence[str]) -> "Telemetry":
        """Return the columns `names` in that order, without a copy if nothing changes."""
        if tuple(names) == self.columns:
            return self
        indices = [self._find_column(name) for name in names]
        return replace(self, columns=tuple(names), values=self.values[:, indices])

    def _find_column(self, name: str) -> int:
        if name not in self.columns:
            raise InputError(f"telemetry has no column {name!r}; it has {', '.join(self.columns)}")
        return self.columns.index(name)


def list_origin_rows(target: NDArray[np.floating], horizon_steps: int) -> NDArray[np.intp]:
    """Return the rows at which both the target and the target `horizon_steps` later exist."""
    is_observed = np.isfinite(target)
    return np.flatnonzero(is_observed[:-horizon_steps] & is_observed[horizon_steps:])


def apply_log_scale(
    values: NDArray[np.floating], scale: float | NDArray[np.floating] = 1.0
) -> NDArray[np.float32]:
    """Return `log1p(values / scale)`, extended to negative values as an odd function."""
    with np.errstate(over="ignore"):
        ratios = np.minimum(np.abs(values) / scale, np.finfo(np.float32).max)
    return np.asarray(np.copysign(np.log1p(ratios), values), np.float32)


def invert_log_scale(values: NDArray[np.floating]) -> NDArray[np.float64]:
    """Return the values, in their original unit, for the result of `apply_log_scale`."""
    return np.asarray(np.copysign(np.expm1(np.abs(values), dtype=np.float64), values))


def convert_to_datetime(time: float) -> datetime:
    """Unlike `datetime.fromtimestamp`, this works after 2038 on a system with a 32-bit time."""
    return datetime(1970, 1, 1, tzinfo=UTC) + timedelta(seconds=float(time))


def format_timestamp(time: float) -> str:
    """Return the Unix time `time` in ISO 8601, in UTC."""
    return convert_to_datetime(time).isoformat().replace("+00:00", "Z")
