"""Compares a run's surge flag with one pooled threshold, and with ranking by the forecast.

    python -m tools.learning.score_surges SCENARIO FORECASTS_CSV

The scenario needs a telemetry directory. The forecasts can be those of any release.
"""

import argparse
import csv
from datetime import datetime
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import numpy as np

from sparsefed.forecasting.surge.onsets import compute_default_margin, compute_onset_thresholds
from sparsefed.simulation.scenario.definition import load_scenario
from sparsefed.simulation.scenario.fleet_telemetry import FleetTelemetry
from sparsefed.units import SECONDS_PER_DAY

RATES = (0.5, 2, 4)


def create_table(fleet, horizon_steps, device_id, records) -> np.ndarray:
    """Return the labels, onset thresholds, forecasts, probabilities and flags of `records`."""
    telemetry = fleet.load_device(fleet.device_ids.index(device_id), site_index=0)
    target = telemetry.get_column(fleet.target_column)
    times = [datetime.fromisoformat(record["timestamp"]).timestamp() for record in records]
    rows = np.array([telemetry.count_rows_until(time) - 1 for time in times])
    margin = compute_default_margin(target[: rows[0]])
    thresholds = compute_onset_thresholds(target, rows - horizon_steps, margin)
    names = "forecast", "surge_probability", "surge"
    outputs = [[float(record.get(name, "nan")) for record in records] for name in names]
    return np.array([target[rows] > thresholds, thresholds, *outputs])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("forecasts", type=Path)
    options = parser.parse_args()
    scenario = load_scenario(options.scenario)
    fleet, horizon_steps = FleetTelemetry(scenario), scenario.telemetry.horizon_steps
    with options.forecasts.open() as file:
        groups = groupby(csv.DictReader(file), itemgetter("device_id"))
        tables = [create_table(fleet, horizon_steps, key, list(group)) for key, group in groups]
    labels, thresholds, forecasts, probabilities, flags = np.hstack(tables)
    is_onset, day_count = labels == 1, len(labels) * fleet.interval_seconds / SECONDS_PER_DAY

    def format_recall(scores, rate) -> str:
        threshold = np.sort(scores[~is_onset])[::-1][int(rate * day_count)]
        return f"{np.mean(scores[is_onset] > threshold):.1%} at {rate:.2f}"

    rankings = {
        "log forecast - log onset threshold": np.log1p(forecasts.clip(0)) - np.log1p(thresholds),
        "forecast / onset threshold": forecasts / (thresholds + 1e-20),
    }
    if not np.isnan(flags).any():
        rankings["surge_probability"], rate = probabilities, flags[~is_onset].sum() / day_count
        print(f"flag: {flags[is_onset].mean():.1%}; pooled: {format_recall(probabilities, rate)}")
    for name, scores in rankings.items():
        print(f"{name}:", ", ".join(format_recall(scores, rate) for rate in RATES))


if __name__ == "__main__":
    main()
