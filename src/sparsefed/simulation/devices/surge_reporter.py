"""The surge counts of a simulated device, which computes a day's flags only when the day ends."""

from collections.abc import Callable

import numpy as np

from sparsefed.access_point.surge_counter import SurgeCounter, get_last_finished_day
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.surge.flag import Surges
from sparsefed.protocol.surges import REPORT_DAY_COUNT, SurgeCounts
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.units import SECONDS_PER_DAY

REPORTING_DEVICE_COUNT = 256
"""Each report needs a fit, so a larger fleet has about this many devices that report."""


class SurgeReporter:
    def __init__(
        self,
        counter: SurgeCounter,
        get_telemetry: Callable[[], Telemetry],
        predict_surges: Callable[[Rows], Surges],
    ) -> None:
        self.fleet_threshold: float | None = None
        self._counter = counter
        self._get_telemetry = get_telemetry
        self._predict_surges = predict_surges
        self._flagged_row_count = get_telemetry().row_count
        self._counts: SurgeCounts | None = None

    def get_counts(self) -> SurgeCounts | None:
        telemetry = self._get_telemetry()
        last_day = get_last_finished_day(telemetry)
        if telemetry.row_count == 0 or (self._counts and self._counts.last_day == last_day):
            return self._counts
        start = telemetry.count_rows_until((last_day - REPORT_DAY_COUNT) * SECONDS_PER_DAY)
        rows = np.arange(start, telemetry.row_count)
        surges, is_new = self._predict_surges(rows), rows >= self._flagged_row_count
        times, flags = telemetry.timestamps[rows], surges.select_flags(self.fleet_threshold)
        pairs = zip(times[is_new].tolist(), flags[is_new].tolist(), strict=True)
        self._counter.record_outputs(telemetry, {time: (flag, None) for time, flag in pairs})
        self._flagged_row_count, scores = telemetry.row_count, surges.compute_scores()

        def get_scores(quiet_rows: Rows) -> Floats | None:
            return None if surges.is_prior else scores.take(quiet_rows - start, mode="clip")

        self._counts = self._counter.create_counts(telemetry, get_scores)
        return self._counts
