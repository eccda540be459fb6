"""Validates a directory of telemetry files, and finds their common interval and time span."""

from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from sparsefed.errors import InputError
from sparsefed.process.worker_pool import open_parallel_map
from sparsefed.telemetry.importer import describe_negative_target
from sparsefed.telemetry.measurements import format_timestamp
from sparsefed.telemetry.read_options import ReadOptions, format_fault
from sparsefed.telemetry.reader import read_rotated_telemetry

_BYTES_PER_PROCESS = 8 * 2**20  # Parsing this much takes longer than starting a process.


class FilePeriod(NamedTuple):
    start_time: float
    end_time: float
    interval_seconds: float
    path: Path


def scan_files(
    paths: Sequence[Path], columns: Sequence[str], target: str, options: ReadOptions
) -> list[FilePeriod]:
    """Read every file, so that an invalid one stops the run before it starts."""
    scan_file = partial(_scan_file, columns, target, options)
    byte_count = sum(path.stat().st_size for path in paths)
    with open_parallel_map(min(byte_count // _BYTES_PER_PROCESS, len(paths))) as map_function:
        return list(map_function(scan_file, paths))


def get_common_interval(periods: Sequence[FilePeriod]) -> float:
    first = periods[0]
    for period in periods:
        if period.interval_seconds != first.interval_seconds:
            raise InputError(
                f"{period.path} has a row every {period.interval_seconds:g} s, but {first.path} "
                f"every {first.interval_seconds:g} s; set telemetry.interval_seconds to resample"
            )
    return first.interval_seconds


def check_overlap(
    periods: Sequence[FilePeriod], run_start_time: float, test_start_time: float
) -> None:
    """Refuse a time span that a few files with a wrong clock have stretched past the others."""
    end_times = [period.end_time for period in periods if period.start_time <= test_start_time]
    if max(end_times) <= test_start_time:
        cause = "no file has rows both before and in the test period"
    elif 2 * sum(end_time > run_start_time for end_time in end_times) < len(periods):
        cause = "most files have no row in the simulated days"
    else:
        return
    first, last = min(periods), max(periods, key=lambda period: (period.end_time, period))
    spans = (
        f"{period.path} ends at {format_timestamp(period.end_time)} and starts at "
        f"{format_timestamp(period.start_time)}"
        for period in (first, last)
    )
    raise InputError(f"{cause}: {', but '.join(spans)}; correct the timestamps or remove a file")


def _scan_file(columns: Sequence[str], target: str, options: ReadOptions, path: Path) -> FilePeriod:
    telemetry = read_rotated_telemetry(path, columns, options)
    if message := describe_negative_target(target, telemetry.get_column(target), options):
        raise InputError(format_fault(path, message))
    return FilePeriod(telemetry.start_time, telemetry.end_time, telemetry.interval_seconds, path)
