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
