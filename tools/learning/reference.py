"""Trains the anchors of a scenario, and writes their quality and the target gain as JSON.

    python -m tools.learning.reference SCENARIO > reference.json

They are evaluated on the same devices and test rows as `sparsefed simulate` uses.
"""

import argparse
import json
from pathlib import Path
from unittest.mock import patch

import numpy as np

from sparsefed.budget.regularization import compute_input_noise
from sparsefed.forecasting import architecture
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.blocks import History, generate_blocks
from sparsefed.forecasting.features import HISTORY_ROW_COUNT
from sparsefed.forecasting.fitted_history import fit_history
from sparsefed.forecasting.series import TrainingSet, create_updated_series
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.evaluation.device_evaluation import DeviceEvaluation
from sparsefed.simulation.evaluation.quality import (
    QualitySums,
    select_evaluated_devices,
    summarize_quality,
)
from sparsefed.simulation.scenario.fleet import Fleet
from sparsefed.simulation.scenario.setup import RunSetup, prepare_run
from sparsefed.telemetry.measurements import apply_log_scale
from tools.learning import central
from tools.learning.trees import TreeModel

TARGET_SHARE = 0.8
CENTRAL_MODELS = ("central_lightgbm", "central_network")
TRAINING_DEVICE_COUNT = 512
EPOCH_COUNT = 5  # With 20, the network overfits 100 devices.
MAXIMUM_STEP_COUNT = 60_000


class Anchors:
    """The central models, trained on the evaluated devices and a sample of the others."""

    def __init__(self, setup: RunSetup, training_device_count: int) -> None:
        self._setup, self._fleet = setup, Fleet(setup.scenario)
        self._config = ForecasterConfig.from_manifest(setup.manifest)
        others = np.random.default_rng(0).permutation(setup.scenario.fleet.device_count).tolist()
        indices = [*dict.fromkeys([*select_evaluated_devices(setup.scenario), *others])]
        training_sets = [*filter(None, map(self._fit_device, indices[:training_device_count]))]
        row_count = sum(len(data.rows) for data in training_sets)
        step_count = min(EPOCH_COUNT * row_count // central.BATCH_SIZE, MAXIMUM_STEP_COUNT)
        noise = compute_input_noise(len(training_sets))
        # The fleet's initialization costs central training 0.1 points, and would lower the target.
        with patch.object(architecture, "NARROW_SCALES", architecture.Scales()):
            manifest = architecture.create_manifest(self._config, setup.scenario.seed)
        self._network = central.train_centrally(manifest, training_sets, step_count, noise), 1
        self._trees = TreeModel(training_sets)

    def measure_quality(self) -> dict:
        """Return each anchor's quality, with the keys of a baseline in `report.json`."""
        scenario, source, sums = self._setup.scenario, self._setup.telemetry, QualitySums()
        start_time, gain_scale = source.test_start_time, source.compute_gain_scale()
        for index in select_evaluated_devices(scenario):
            profile, (telemetry, history) = self._fleet.get_profile(index), self._load_device(index)
            identity = source.device_ids[index], profile.site, profile.tier
            device = DeviceEvaluation(scenario, start_time, *identity, telemetry, gain_scale)
            for name, values in self._predict_rows(telemetry, history, device.origin_rows).items():
                sums.by_baseline.setdefault(name, []).append(device.measure_errors(values))
        return summarize_quality([sums])["baselines"]

    def _predict_rows(self, telemetry, history, rows: np.ndarray) -> dict[str, np.ndarray]:
        """The local fits follow the test rows, as those of agents and of the reference do."""
        config, setup = self._config, self._setup
        device = BuiltInModel(setup.scenario, setup.manifest, telemetry, history.row_count)
        forecasts = {
            name: device.create_predictor(model, is_final=False).predict(rows)
            for name, model in (("alone", None), ("central_network", self._network))
        }
        data = fit_history(config, history)
        if data is None or len(rows) == 0:
            names = "central_lightgbm", "device_lightgbm"
            return forecasts | dict.fromkeys(names, forecasts["alone"])
        models, parts = (self._trees, TreeModel([data])), []
        target = telemetry.get_column(config.target_column)
        whole_history = History(telemetry, HISTORY_ROW_COUNT, target, HISTORY_ROW_COUNT)
        for block, origins in generate_blocks(config, whole_history, rows):
            if not block.has_fit:
                parts.append([apply_log_scale(block.predict_persistence(origins))] * len(models))
                continue
            series, _ = create_updated_series(
                config.design, block.telemetry, config.horizon_steps, block.first_row + 1, None
            )
            parts.append([model.compute_forecasts(series, origins) for model in models])
        forecasts["central_lightgbm"], forecasts["device_lightgbm"] = np.hstack(parts)
        return forecasts

    def _load_device(self, index: int) -> tuple:
        """Return all rows of a device, and those before the test period."""
        source = self._setup.telemetry
        telemetry = source.load_device(index, self._fleet.get_profile(index).site_index)
        return telemetry, telemetry.select_rows_until(source.test_start_time)

    def _fit_device(self, index: int) -> TrainingSet | None:
        return fit_history(self._config, self._load_device(index)[1])


def compute_target(anchors: dict) -> dict:
    """Return `TARGET_SHARE` of the better central gain, pooled and for each tier."""

    def compute_gain(groups: list[dict]) -> dict:
        return {"gain": TARGET_SHARE * max(group["gain"] for group in groups)}

    models = [anchors[name] for name in CENTRAL_MODELS]
    tiers = {
        tier: compute_gain([model["tiers"][tier] for model in models])
        for tier in models[0]["tiers"]
    }
    return compute_gain(models) | {"tiers": tiers}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--training-device-count", type=int, default=TRAINING_DEVICE_COUNT)
    arguments = parser.parse_args()
    setup = prepare_run(arguments.scenario)
    anchors = Anchors(setup, arguments.training_device_count).measure_quality()
    reference = {"seed": setup.scenario.seed, "target": compute_target(anchors), "anchors": anchors}
    print(json.dumps(reference, indent=2))


if __name__ == "__main__":
    main()
