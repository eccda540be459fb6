import numpy as np
import pytest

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


@pytest.mark.parametrize("columns", [("rx", "tx"), ("rx",)])
def test_reset_near_the_limit_is_not_a_wrap(tmp_path, columns):
    expected = np.where(np.isin(range(40), [0, RESET_ROW]), np.nan, 300_000_000)
    np.testing.assert_array_equal(read_counters(tmp_path / "telemetry.csv", columns), expected)


@pytest.mark.xfail(strict=True, reason="A wrap would give exactly the same file")
def test_reset_of_a_lone_counter_at_the_usual_rate_is_not_a_wrap(tmp_path):
    totals = np.arange(1, 41) * 300_000_000
    totals[RESET_ROW:] -= totals[RESET_ROW] - 200_000_000
    lines = [f"{1_800_000_000 + 300 * row},{x % 2**32}\n" for row, x in enumerate(totals)]
    (path := tmp_path / "telemetry.csv").write_text("".join(["time,rx\n", *lines]))
    telemetry = read_telemetry(path, ["rx"], ReadOptions(counter_columns=("rx",)))
    assert np.isnan(telemetry.get_column("rx")[RESET_ROW])


def read_increases(path, times):
    """Read a counter that rises by 1,000 in each row, which is written at `times`."""
    lines = [f"{1_800_000_000 + time},{1_000 * (row + 1)}\n" for row, time in enumerate(times)]
    path.write_text("".join(["time,rx\n", *lines]))
    return read_telemetry(path, ["rx"], ReadOptions(counter_columns=("rx",))).get_column("rx")


@pytest.mark.parametrize("step_seconds", [20, 120, 280, 3_637, 28_837])
def test_backward_clock_step_invents_no_traffic(tmp_path, step_seconds):
    times = 300 * np.arange(700) - step_seconds * (np.arange(700) >= 500)
    increases = read_increases(tmp_path / "telemetry.csv", times)
    assert np.nanmax(increases) == 1_000
    assert np.isnan(increases).sum() <= 2


def test_jitter_removes_no_increase(tmp_path):
    times = 300 * np.arange(700) + np.random.default_rng(0).integers(-7, 8, 700)
    assert not np.isnan(read_increases(tmp_path / "telemetry.csv", times)[1:]).any()
