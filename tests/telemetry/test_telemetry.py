import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, invert_log_scale

TELEMETRY = Telemetry(1000.0, 60.0, ("a", "b"), np.arange(8, dtype=np.float32).reshape(4, 2))


@pytest.mark.parametrize(("time", "row_count"), [(0, 0), (999, 0), (1000, 1), (1119, 2), (1e9, 4)])
def test_select_rows_until_hides_later_rows(time, row_count):
    assert TELEMETRY.select_rows_until(time).row_count == row_count


def test_select_columns_reorders_and_names_a_missing_column():
    assert TELEMETRY.select_columns(["b", "a"]).values[0].tolist() == [1, 0]
    with pytest.raises(InputError, match="no column 'c'; it has a, b"):
        TELEMETRY.select_columns(["c"])


def test_log_scale_is_signed_and_invertible():
    values = np.array([-95.0, 0.0, 0.5, 1e12])
    assert apply_log_scale(values)[0] == pytest.approx(-np.log(96))
    assert invert_log_scale(apply_log_scale(values)) == pytest.approx(values, rel=1e-5)
