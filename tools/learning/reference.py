"""Trains the central reference for a scenario, and writes its quality and the target as JSON.

    python -m tools.learning.reference SCENARIO > reference.json

The model is evaluated on the same devices and test rows as `sparsefed simulate` uses.
"""

import argparse
import json
from functools import partial
from pathlib import Path

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.series import create_training_set
from sparsefed.simulation.evaluation.quality import (
    QualityRecorder,
    select_evaluated_devices,
    summarize_quality,
)
from sparsefed.simulation.scenario.fleet import Fleet
from sparsefed.simulation.scenario.setup import RunSetup, prepare_run
from tools.learning.central import train_centrally
from tools.learning.dataset import select_recent_rows


def compute_reference(setup: RunSetup, step_count: int) -> dict:
    scenario, test_start_time = setup.scenario, setup.telemetry.test_start_time
    fleet, config = Fleet(scenario), ForecasterConfig.from_manifest(setup.manifest)

    def load_device(index):
        return setup.telemetry.load_device(index, fleet.get_profile(index).site_index)

    def load_training_set(index):
        history = select_recent_rows(load_device(index).select_rows_until(test_start_time))
        return create_training_set(history.select_columns(config.columns), config.horizon_steps)

    training_sets = list(map(load_training_set, range(scenario.fleet.device_count)))
    weights = train_centrally(setup.manifest, training_sets, step_count)
    recorder = QualityRecorder(scenario, test_start_time)
    for index in select_evaluated_devices(scenario):
        profile, telemetry = fleet.get_profile(index), load_device(index)
        forecaster = Forecaster(
            setup.manifest, partial(telemetry.select_rows_until, test_start_time)
        )
        recorder.add_device(str(index), profile.site, profile.tier, telemetry)
        recorder.record_final(0.0, str(index), partial(forecaster.predict, weights, 1, telemetry))
    summary = summarize_quality([recorder.sums])
    (central,), ridge = summary["quality"], summary["baselines"]["ridge"]
    targets = {
        tier: (errors["log_rmse"] + ridge["tiers"][tier]["log_rmse"]) / 2
        for tier, errors in central["tiers"].items()
    }
    return {"central": central, "ridge": ridge, "targets": targets}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--step-count", type=int, default=60_000)
    arguments = parser.parse_args()
    print(json.dumps(compute_reference(prepare_run(arguments.scenario), arguments.step_count)))


if __name__ == "__main__":
    main()
