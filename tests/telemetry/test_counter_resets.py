from contextlib import closing

import numpy as np
import pytest

from sparsefed.telemetry.follower import TelemetryFollower
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import read_telemetry

RESET_ROW = 14  # Here `rx` would have wrapped.


def read_counters(path, columns):
    """Read 32-bit counters that restart at `RESET_ROW`. `rx` really wraps 15 rows later."""
    totals = np.arange(1, 41)[:, None] * [300_000_000, 20_000_000]
    totals[RESET_ROW:] -= totals[RESET_ROW] - 1_000
    lines = [
        f"{1_800_000_000 + 300 * row},{rx % 2**32},{tx}\n" for row, (rx, tx) in enumerate(totals)
    ]
    path.write_text("".join(["time,rx,tx\n", *lines]))
    return read_telemetry(path, columns, ReadOptions(counter_columns=columns)).get_column("rx")


@pytest.mark.parametrize(
    "columns",
    [
        ("rx", "tx"),
        pytest.param(
            ("rx",), marks=pytest.mark.xfail(strict=True, reason="a wrap gives the same rows")
        ),
    ],
)
def test_reset_near_the_limit_is_not_a_wrap(tmp_path, columns):
    expected = np.where(np.isin(range(40), [0, RESET_ROW]), np.nan, 300_000_000)
    np.testing.assert_array_equal(read_counters(tmp_path / "telemetry.csv", columns), expected)


def follow_counter(path, readings):
    """Return the increases of `readings`, which are pairs of seconds and a total."""
    lines = [f"{1_800_000_000 + seconds},{total}\n" for seconds, total in readings]
    path.write_text("".join(["time,rx\n", *lines]))
    with closing(TelemetryFollower(path, ["rx"], ReadOptions(counter_columns=("rx",)))) as follower:
        return follower.poll().get_column("rx")


@pytest.mark.parametrize("period_row_count", [1, 2, 5])
def test_logger_that_often_writes_a_row_again_keeps_its_surge(tmp_path, period_row_count):
    increases = np.where(np.arange(60) == 40, 5_000, 1_000)
    readings = [(300 * row, total) for row, total in enumerate(increases.cumsum())]
    readings += [(seconds, total - 500) for seconds, total in readings[::period_row_count]]
    values = follow_counter(tmp_path / "telemetry.csv", sorted(readings))
    np.testing.assert_array_equal(values[1:], increases[1:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an early sample gives the same file")
def test_backward_clock_step_within_an_interval_invents_no_traffic(tmp_path):
    readings = [(300 * row - 120 * (row >= 40), 1_000 * (row + 1)) for row in range(60)]
    assert np.nanmax(follow_counter(tmp_path / "telemetry.csv", readings)) == 1_000
