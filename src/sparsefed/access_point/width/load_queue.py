"""The loads that wait for the forecasts of their rows, in at most six entries for each row."""

import numpy as np

from sparsefed.samples.row_log import Doubles


class LoadQueue:
    def __init__(self, values: tuple[float, ...] = ()) -> None:
        self.loads: Doubles = np.reshape(values, (-1, 2))
        """The time and the value of each, in the order of their arrival."""

    def append_loads(
        self, loads: Doubles, row_times: Doubles, interval: float, overload_threshold: float
    ) -> None:
        """Keep those of `loads` that can change the width at one of `row_times`, or later.

        Within one row and one `interval`, the first load can end a timeout, the last one decides
        the next timeout, and the last one above `overload_threshold` decides the hold.
        """
        times = loads[:, 0]
        row_indices = np.maximum.accumulate(row_times).searchsorted(times)
        is_kept = np.ones(len(loads), np.bool_)
        is_boundary = (np.diff(row_indices) != 0) | (np.diff(times // interval) != 0)
        is_kept[1:-1] = is_boundary[:-1] | is_boundary[1:]
        overloads = np.flatnonzero(loads[:, 1] > overload_threshold)
        groups = np.append(0, is_boundary.cumsum())[overloads]
        is_kept[overloads[np.diff(groups, append=-1) != 0]] = True
        self.loads = np.concatenate([self.loads, loads[is_kept]])

    def list_newest_loads(self, count: int, overload_threshold: float) -> tuple[float, ...]:
        """Return the last `count` loads and `count` overloads before them, for the constructor."""
        earlier = self.loads[:-count]
        overloads = earlier[np.flatnonzero(earlier[:, 1] > overload_threshold)[-count:]]
        return tuple(np.append(overloads, self.loads[-count:]).tolist())

    def pop_loads(self, end_time: float) -> Doubles:
        """Remove and return the loads before the first one after `end_time`."""
        count = int(np.append(self.loads[:, 0] > end_time, True).argmax())
        loads, self.loads = self.loads[:count], self.loads[count:]
        return loads
