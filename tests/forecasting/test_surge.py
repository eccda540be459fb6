import numpy as np
import pytest

from sparsefed.forecasting import surge
from sparsefed.telemetry.measurements import apply_log_scale

HORIZON_STEPS = 3
INTERVAL_SECONDS = 300
ROWS_PER_DAY = 288


def calibrate_and_predict(target, forecasts, history_row_count):
    history = target[:history_row_count]
    rows = surge.select_calibration_rows(history, HORIZON_STEPS)
    calibration = surge.calibrate_surges(
        history, rows, forecasts[rows], HORIZON_STEPS, INTERVAL_SECONDS
    )
    test_rows = np.arange(history_row_count, len(forecasts))
    return test_rows, *surge.predict_surges(calibration, target, test_rows, forecasts[test_rows])


def test_onset_threshold_uses_the_last_three_observed_rows():
    target = np.array([np.nan, 9, 1, np.nan, np.nan, 2, 3, 100], np.float32)
    thresholds = surge.compute_onset_thresholds(target, np.array([0, 1, 4, 5, 6]), margin=0.5)
    np.testing.assert_array_equal(thresholds, [np.nan, 18.5, 18.5, 18.5, 6.5])


def test_flag_detects_onsets_that_the_forecast_underestimates():
    target = np.full(6000, 1.0, np.float32)
    target[100::100] = 50
    forecasts = apply_log_scale(np.minimum(target[HORIZON_STEPS:], 2))
    rows, _, flags = calibrate_and_predict(target, forecasts, 4000)
    np.testing.assert_array_equal(flags, target[rows + HORIZON_STEPS] == 50)


def test_device_without_onsets_raises_no_alarm():
    generator = np.random.default_rng(0)
    target = generator.uniform(10, 12, 6000).astype(np.float32)
    forecasts = np.log1p(generator.uniform(10, 12, 5000))
    _, _, flags = calibrate_and_predict(target, forecasts, 4000)
    assert not flags.any()


def test_uninformative_forecast_stays_near_the_false_alarm_limit():
    generator = np.random.default_rng(0)
    target = generator.lognormal(0, 2, 24_003).astype(np.float32)
    forecasts = generator.normal(3, 2, 24_000)
    rows, upper_forecasts, flags = calibrate_and_predict(target, forecasts, 4000)
    assert flags.mean() * ROWS_PER_DAY < 2 * surge.MAXIMUM_FALSE_ALARMS_PER_DAY
    assert (upper_forecasts >= forecasts[rows]).all()


def test_upper_forecast_covers_its_quantile():
    target = np.random.default_rng(0).lognormal(3, 0.5, 10_003).astype(np.float32)
    rows, upper_forecasts, _ = calibrate_and_predict(target, np.full(10_000, 3.0), 4000)
    is_covered = apply_log_scale(target[rows + HORIZON_STEPS]) <= upper_forecasts
    assert is_covered.mean() == pytest.approx(surge.UPPER_QUANTILE, abs=0.03)


@pytest.mark.parametrize("history_row_count", [0, 1, 10])
def test_device_without_history_flags_only_a_forecast_onset(history_row_count):
    target = np.ones(history_row_count + 2, np.float32)
    forecasts = np.log1p([*target[:-1], 10])
    rows, upper_forecasts, flags = calibrate_and_predict(target, forecasts, history_row_count)
    assert flags.tolist() == [False, True]
    assert (upper_forecasts > forecasts[rows]).all()
