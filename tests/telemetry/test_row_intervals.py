"""Loggers whose gaps vary: idle periods and changed intervals."""

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import inspect_telemetry

START_TIME = 1_800_000_000
DAY_GAPS = np.repeat([300, 600, 1_800], [144, 24, 16])
RETURN_GAPS = np.repeat([300, 60, 300], [576, 1_440, 288])
COUNTER = {"counter_columns": ("load",)}


@pytest.fixture
def inspect_samples(tmp_path):
    def inspect(times, loads, **options):
        samples = zip(np.ravel(times), np.ravel(loads), strict=True)
        lines = [f"{START_TIME + time},{load}\n" for time, load in samples]
        (path := tmp_path / "export.csv").write_text("".join(["time,load\n", *lines]))
        return inspect_telemetry(path, options=ReadOptions(**options))

    return inspect


@pytest.mark.parametrize("jitter_seconds", [0, 2])
@pytest.mark.parametrize(
    "gaps",
    [
        DAY_GAPS,
        RETURN_GAPS,
        np.tile(DAY_GAPS, 3),
        *(np.repeat(pair, [200, 13]) for pair in [(60, 300), (300, 60), (600, 900), (300, 240)]),
        np.repeat([900, 600], [200, 400]),
    ],
)
def test_second_interval_needs_the_option(inspect_samples, gaps, jitter_seconds):
    times = gaps.cumsum()
    times[1::3] += jitter_seconds
    with pytest.raises(InputError, match=r"the interval is \d+ s instead of.*--interval-seconds"):
        inspect_samples(times, times % 7)
    telemetry = inspect_samples(times, 10 * times, interval_seconds=1_800, **COUNTER).telemetry
    assert set(telemetry.values[1:, 0]) == {18_000}


@pytest.mark.parametrize("share", [0.1, 0.4, 0.7, 0.95])
def test_missing_rows_are_no_second_interval(inspect_samples, share):
    times = 60 * np.flatnonzero(np.random.default_rng(0).random(30_000) < share)
    loads = inspect_samples(times, 10 * times, **COUNTER).telemetry.values
    assert np.isfinite(loads).sum() == np.sum(np.diff(times) == 60)


def test_logger_that_runs_during_office_hours_has_one_interval(inspect_samples):
    times = 86_400 * np.arange(20)[:, None] + 3_600 * np.arange(8, 18)
    assert inspect_samples(times, times % 7).telemetry.interval_seconds == 3_600


@pytest.mark.parametrize(
    "gaps", [np.repeat([300, 335, 300], [200, 24, 200]), np.tile([300] * 10 + [600], 30)]
)
def test_slow_loop_or_an_hourly_missing_row_is_one_interval(inspect_samples, gaps):
    times = gaps.cumsum()
    assert inspect_samples(times, times % 7).telemetry.interval_seconds == 300
