"""The incremental reference regression follows a whole new fit at each row."""

from dataclasses import replace

import numpy as np
import pytest

from sparsefed.simulation.evaluation.baselines import fit_reference_regression
from sparsefed.simulation.evaluation.reference import predict_reference
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import list_origin_rows

COLUMN, HORIZON_STEPS = "downlink_mbps", 3


def fit_each_row(telemetry, rows, scale):
    forecasts = []
    for row in rows:
        known = replace(telemetry, values=telemetry.values[: row + 1])
        predict = fit_reference_regression(known, COLUMN, HORIZON_STEPS, row + 1, scale)
        forecasts.append(predict(np.array([row]))[0])
    return np.array(forecasts)


@pytest.mark.parametrize(
    ("day_count", "stride", "first_factor", "scale"),
    [(1, 1, 1, 1.0), (6, 1, 1, 10.0), (6, 1, 0.001, 1.0), (6, 1, 0, 1.0), (44, 7, 1, 1.0)],
    ids=["first rows", "scale", "nearly idle", "idle", "moving history"],
)
def test_forecasts_equal_those_of_a_fit_at_each_row(day_count, stride, first_factor, scale):
    telemetry = generate_telemetry(1, 2, 2, day_count)
    telemetry.values[:-200] *= first_factor
    telemetry.values[-60:-50] = np.nan
    rows = list_origin_rows(telemetry.values[:, 0], HORIZON_STEPS)[-300::stride]
    expected = fit_each_row(telemetry, rows, scale)
    forecasts = predict_reference(telemetry, COLUMN, HORIZON_STEPS, rows, scale)
    outcomes = np.log1p(telemetry.values[rows + HORIZON_STEPS, 0])
    error = np.linalg.norm(expected - outcomes)
    assert np.linalg.norm(forecasts - expected) < 0.02 * error
    assert np.linalg.norm(forecasts - outcomes) == pytest.approx(error, rel=2e-3)
