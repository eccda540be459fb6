"""A simulated fleet's telemetry and timeline, from the generator or from a directory of files."""

import math
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from sparsefed.errors import InputError
from sparsefed.forecasting.features import compute_target_scale
from sparsefed.simulation.scenario import telemetry_directory, traffic
from sparsefed.simulation.scenario.definition import Scenario, list_telemetry_files
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.reader import read_rotated_telemetry
from sparsefed.units import SECONDS_PER_DAY

_SCALE_SAMPLE_COUNT = 32


class FleetTelemetry:
    """The run covers `run_start_time` to `test_start_time`. Every later row is a test row.

    `feature_columns` always includes `target_column`. No rows are kept, so that each shard holds
    only those of its own devices.
    """

    device_ids: list[str]
    feature_columns: tuple[str, ...]
    interval_seconds: float
    test_start_time: float

    def __init__(self, scenario: Scenario, paths: Sequence[Path] = ()) -> None:
        """`paths` selects files of the scenario's directory, instead of its first ones."""
        self._scenario = scenario
        self._paths = paths
        self.target_column = scenario.telemetry.target_column
        self.target_scale = scenario.telemetry.target_scale
        if scenario.telemetry.directory is None:
            self._configure_generator()
        else:
            self._read_directory(Path(scenario.telemetry.directory))

    @property
    def run_start_time(self) -> float:
        return self.test_start_time - self._scenario.days * SECONDS_PER_DAY

    def load_device(self, device_index: int, site_index: int) -> Telemetry:
        """Return all rows of one device's `feature_columns`, the test period included."""
        scenario, section = self._scenario, self._scenario.telemetry
        if self._paths:
            path = self._paths[device_index]
            return read_rotated_telemetry(path, self.feature_columns, section.get_read_options())
        change_day = section.pattern_change_day
        return traffic.generate_telemetry(
            scenario.seed,
            device_index,
            site_index,
            day_count=(section.history_days + scenario.days) / (1 - section.test_share),
            pattern_change_day=None if change_day is None else section.history_days + change_day,
            columns=self.feature_columns,
        )

    def compute_gain_scale(self) -> float:
        """Return the unit in which gains are measured, so that they do not depend on the file's.

        Without `target_scale`, it is the power of 1,000 that is nearest to a typical device's.
        """
        if self.target_scale:
            return self.target_scale
        indices = range(0, len(self._paths), math.ceil(len(self._paths) / _SCALE_SAMPLE_COUNT))
        targets = (self.load_device(index, 0).get_column(self.target_column) for index in indices)
        scales = [compute_target_scale(target) for target in targets if np.nansum(target)]
        return float(1000.0 ** round(math.log(np.median(scales or 1), 1000)))

    def _configure_generator(self) -> None:
        scenario, section = self._scenario, self._scenario.telemetry
        self.target_scale = section.target_scale or 1.0  # Its rates are in Mbit/s.
        self.device_ids = [f"ap{index:05}" for index in range(scenario.fleet.device_count)]
        self.feature_columns = self._add_target(section.feature_columns or traffic.DEFAULT_COLUMNS)
        for name in self.feature_columns:
            if name not in traffic.COLUMNS:
                key = "target_column" if name == self.target_column else "feature_columns"
                raise InputError(
                    f"telemetry.{key} names {name!r}, but the built-in generator has only "
                    f"{', '.join(traffic.COLUMNS)}; set telemetry.directory to use your own files"
                )
        self.interval_seconds = traffic.INTERVAL_SECONDS
        day_count = section.history_days + scenario.days
        self.test_start_time = traffic.START_TIME + day_count * SECONDS_PER_DAY

    def _read_directory(self, directory: Path) -> None:
        section = self._scenario.telemetry
        options = section.get_read_options()
        paths = self._paths or list_telemetry_files(directory)[: self._scenario.fleet.device_count]
        self._paths = paths
        self.device_ids = [path.stem for path in paths]
        device_id, file_count = Counter(self.device_ids).most_common(1)[0]
        if file_count > 1:
            raise InputError(f"{directory} has {file_count} files for the device {device_id!r}")
        self.feature_columns = self._add_target(
            section.feature_columns or read_rotated_telemetry(paths[0], None, options).columns
        )
        periods = telemetry_directory.scan_files(
            paths, self.feature_columns, self.target_column, options
        )
        self.interval_seconds = telemetry_directory.get_common_interval(periods)
        self.test_start_time = self._find_test_start_time(periods)
        telemetry_directory.check_overlap(periods, self.run_start_time, self.test_start_time)

    def _add_target(self, columns: Sequence[str]) -> tuple[str, ...]:
        return tuple(dict.fromkeys([*columns, self.target_column]))

    def _find_test_start_time(self, periods: Sequence[telemetry_directory.FilePeriod]) -> float:
        start_time = min(period.start_time for period in periods)
        end_time = max(period.end_time for period in periods)
        training_seconds = (1 - self._scenario.telemetry.test_share) * (end_time - start_time)
        # The last row before the test period also stands for the interval that follows it.
        if self._scenario.days * SECONDS_PER_DAY > training_seconds + self.interval_seconds:
            raise InputError(
                f"days = {self._scenario.days:g} exceeds the "
                f"{training_seconds / SECONDS_PER_DAY:.2f} days of telemetry before the test "
                "period; lower days or telemetry.test_share"
            )
        return start_time + training_seconds
