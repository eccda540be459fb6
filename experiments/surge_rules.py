"""Compare rules for the surge flag's threshold on one model (journal/surge-flag.md).

Usage: python experiments/surge_rules.py [SCENARIO]

The model is the narrowest slice, trained without compression by visiting the devices in turn.
"""

import sys
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from sparsefed.forecasting import surge
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.definition import FleetSection, Scenario, load_scenario
from sparsefed.simulation.scenario.fleet_telemetry import FleetTelemetry
from sparsefed.telemetry.measurements import apply_log_scale, list_origin_rows
from sparsefed.units import SECONDS_PER_DAY

VISIT_COUNT = 3000
STEP_COUNT = 4
LEARNING_RATE = 0.05


@dataclass
class Period:
    """One device's calibration or test rows."""

    scores: np.ndarray
    is_onset: np.ndarray
    errors: np.ndarray
    day_count: float


def choose_by_quantile(quantile, period):
    """Flag when the upper forecast exceeds the onset threshold."""
    return -np.quantile(period.errors, quantile)


def choose_by_alarm_rate(alarms_per_day, period):
    """Use up a fixed number of false alarms a day on every device."""
    quiet_scores = np.sort(period.scores[~period.is_onset])[::-1]
    return min(quiet_scores[int(alarms_per_day * period.day_count)], 0)


def choose_by_net_detections(alarms_per_day, period):
    """The product's rule."""
    limit = alarms_per_day * period.day_count
    return surge.choose_score_threshold(period.scores, period.is_onset, limit)


RULES = {
    "upper forecast, quantile 0.9": partial(choose_by_quantile, 0.9),
    "upper forecast, quantile 0.95": partial(choose_by_quantile, 0.95),
    "2 false alarms a day": partial(choose_by_alarm_rate, 2),
    "3 false alarms a day": partial(choose_by_alarm_rate, 3),
    "net detections, no limit": partial(choose_by_net_detections, np.inf),
    "net detections, at most 4 a day": partial(choose_by_net_detections, 4),
}


def train_forecasts(scenario, source, fleet):
    """Return each device's forecast at every row."""
    config = ForecasterConfig(
        scenario.model.parameter_count,
        source.target_column,
        source.feature_columns,
        scenario.telemetry.horizon_steps,
    )
    manifest = create_manifest(config)
    weights = compute_weights(manifest, np.zeros(manifest.shell_bounds[1], manifest.index_dtype))
    forecasters = [
        Forecaster(manifest, partial(telemetry.select_rows_until, source.test_start_time))
        for telemetry in fleet
    ]
    for visit in range(VISIT_COUNT):
        rate = LEARNING_RATE * (1 - visit / VISIT_COUNT)
        forecasters[visit % len(fleet)].train(weights, 1, STEP_COUNT, rate, visit, lambda: True)
    return [
        forecaster.predict(weights, 1, telemetry, np.arange(telemetry.row_count))
        for forecaster, telemetry in zip(forecasters, fleet, strict=True)
    ]


def split_periods(telemetry, forecasts, source, horizon_steps):
    """Return a device's calibration period and test period."""
    target = telemetry.get_column(source.target_column)
    history = target[: telemetry.count_rows_until(source.test_start_time)]
    margin = surge.compute_default_margin(history)
    all_rows = list_origin_rows(target, horizon_steps)
    test_rows = all_rows[all_rows + horizon_steps >= len(history)]
    periods = []
    for rows in (surge.select_calibration_rows(history, horizon_steps), test_rows):
        outcomes = target[rows + horizon_steps]
        thresholds = surge.compute_onset_thresholds(target, rows, margin)
        scores = forecasts[rows] - apply_log_scale(thresholds)
        errors = apply_log_scale(outcomes) - forecasts[rows]
        day_count = len(rows) * telemetry.interval_seconds / SECONDS_PER_DAY
        periods.append(Period(scores, outcomes > thresholds, errors, day_count))
    return periods


def main():
    scenario = Scenario(seed=100, fleet=FleetSection(device_count=128))
    if len(sys.argv) > 1:
        scenario = load_scenario(Path(sys.argv[1]))
    source = FleetTelemetry(scenario)
    indices = range(scenario.fleet.device_count)
    fleet = [source.load_device(index, index % scenario.fleet.site_count) for index in indices]
    devices = [
        split_periods(telemetry, forecasts, source, scenario.telemetry.horizon_steps)
        for telemetry, forecasts in zip(
            fleet, train_forecasts(scenario, source, fleet), strict=True
        )
    ]
    is_onset = np.concatenate([test.is_onset for _, test in devices])
    scores = np.concatenate([test.scores for _, test in devices])
    day_count = sum(test.day_count for _, test in devices)
    print("| Rule | False alarms a day | Recall | One threshold for the fleet |")
    for name, choose in RULES.items():
        flags = np.concatenate([test.scores > choose(history) for history, test in devices])
        false_alarm_count = np.count_nonzero(flags & ~is_onset)
        fleet_threshold = np.sort(scores[~is_onset])[::-1][false_alarm_count]
        print(
            f"| {name} | {false_alarm_count / day_count:.1f} | {flags[is_onset].mean():.3f} "
            f"| {(scores[is_onset] > fleet_threshold).mean():.3f} |"
        )


if __name__ == "__main__":
    main()
