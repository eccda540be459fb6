"""Trains fleets without sockets, and scores them on the forecasts that agents emit.

    echo 'source=builtin days=0.02:0.1 KERNEL_STEP=0.1,0.3' | python -m tools.learning.prequential

Trials are written as for `sweep`, with the keys of `DEFAULTS`. Trials with the same data share its
inputs, so a constant that changes those has no effect. Cleaning is omitted. The default `split`
scores the last third of the training period, so that settings are not chosen on test rows.
"""

import argparse
import json
import multiprocessing
import sys
from dataclasses import dataclass, replace

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.blocks import History, generate_blocks
from sparsefed.forecasting.designs import DEFAULT_FORMAT
from sparsefed.forecasting.features import HISTORY_ROW_COUNT
from sparsefed.forecasting.fitted_history import fit_history
from sparsefed.protocol.tiers import TIERS
from sparsefed.simulation.devices.agent_replay import BlockInputs
from sparsefed.simulation.evaluation import congestion
from sparsefed.simulation.evaluation.reference import predict_reference
from sparsefed.simulation.scenario.setup import create_recipe_manifest
from sparsefed.telemetry.measurements import apply_log_scale, list_origin_rows
from tools.learning import sweep
from tools.learning.dataset import TEST_DEVICE_COUNT, load_fleet
from tools.learning.federated import Federation

DATA_DEFAULTS = {
    "source": "builtin",
    "data_seed": 101,
    "series_count": 256,
    "split": 0.5,  # The next quarter of the rows is scored.
    "forecaster_format": DEFAULT_FORMAT,
    "target_scale": 1.0,
}
DEFAULTS = DATA_DEFAULTS | {
    "seed": 101,
    "device_count": 0,  # 0: one for each series.
    "parameter_count": 162_500,
    "faulty_share": 0.0,
    "flipped_share": 0.0,
    "days": (1.0,),
}
CAPACITY_QUANTILE = 0.9


@dataclass(frozen=True)
class TestDevice:
    target: np.ndarray
    rows: np.ndarray
    references: np.ndarray
    capacity: float
    blocks: list

    def predict_outputs(self, network) -> np.ndarray:
        """Return the forecasts on the log scale, and the probabilities of congestion."""
        parts = []
        for inputs, distribution in self.blocks:
            forecasts, terms = inputs.compute_outputs(network)
            corrected = distribution.correct(terms)
            parts.append([apply_log_scale(forecasts), corrected.compute_exceedances(self.capacity)])
        return np.hstack(parts)


def prepare_device(config: ForecasterConfig, telemetry, row_count: int, is_scored: bool) -> tuple:
    """Return the training set, the test device, and its outputs without a version."""
    data = fit_history(config, replace(telemetry, values=telemetry.values[:row_count]))
    target, horizon_steps = telemetry.values[:, 0], config.horizon_steps
    capacity = congestion.compute_capacity(target[:row_count], CAPACITY_QUANTILE)
    rows = list_origin_rows(target, horizon_steps)
    rows = rows[rows + horizon_steps >= row_count]
    if not (data and is_scored and capacity and len(rows)):
        return data, None, None
    history, blocks = History(telemetry, HISTORY_ROW_COUNT, target, HISTORY_ROW_COUNT), ([], [])
    for block, block_rows in generate_blocks(config, history, rows, keeps_series=True):
        for has_model in (False, True):
            inputs = BlockInputs.from_block(block, block_rows, has_model)
            distribution = block.predict_distribution(block_rows, inputs.forecast_inputs)
            blocks[has_model].append((inputs, distribution))
    references = predict_reference(telemetry, config.target_column, horizon_steps, rows)
    alone, device = (TestDevice(target, rows, references, capacity, b) for b in blocks)
    return data, device, alone.predict_outputs(None)


class PrequentialDataset:
    def __init__(self, options: argparse.Namespace) -> None:
        fleet, horizon_steps = load_fleet(options.source, options.data_seed, options.series_count)
        columns = fleet[0].columns
        self.config = ForecasterConfig(
            target_column=columns[0],
            feature_columns=columns,
            horizon_steps=horizon_steps,
            forecaster_format=options.forecaster_format,
            target_scale=options.target_scale,
        )
        arguments = [
            (
                self.config,
                replace(t, values=t.values[: round((options.split + 0.25) * t.row_count)]),
                round(options.split * t.row_count),
                index < TEST_DEVICE_COUNT,
            )
            for index, t in enumerate(fleet)
        ]
        with multiprocessing.Pool(options.process_count) as pool:
            devices = pool.starmap(prepare_device, arguments)
        devices.sort(key=lambda device: device[1] is None)
        self.training_sets = [data for data, _, _ in devices if data]
        self.test_sets = [device for _, device, _ in devices if device]
        self.alone_outputs = [outputs for _, device, outputs in devices if device]

    def summarize(self, outputs: list[np.ndarray]) -> dict:
        """Return percentages, with a 95% bootstrap interval of the gain over devices."""
        horizon_steps, sums, devices = self.config.horizon_steps, [], []
        for test, own, alone in zip(self.test_sets, outputs, self.alone_outputs, strict=True):
            outcomes = apply_log_scale(test.target[test.rows + horizon_steps])
            sums.append(np.square([own[0], alone[0], test.references] - outcomes).sum(axis=1))
            scores = {"fleet": own[1].tobytes(), "alone": alone[1].tobytes()}
            devices.append(
                congestion.create_congestion_rows(
                    test.target, test.capacity, test.rows, horizon_steps, scores
                )
            )
        sums, minutes = np.array(sums), congestion.summarize_congestion(devices)
        resampled = np.random.default_rng(0).choice(sums, (1000, len(sums))).sum(axis=1)
        ratios = np.quantile(resampled[:, 0] / resampled[:, 2], [0.975, 0.025])
        probabilities = np.hstack(outputs)[1].clip(1e-6, 1 - 1e-6)
        is_congested = np.frombuffer(b"".join(device.is_congested for device in devices), bool)
        bins = (10 * probabilities).astype(int)
        errors = np.bincount(bins, is_congested - probabilities)
        likelihoods = np.where(is_congested, probabilities, 1 - probabilities)
        return {
            "gain": round(100 * (1 - float(sums[:, 0].sum() / sums[:, 2].sum()) ** 0.5), 2),
            "interval": (100 * (1 - np.sqrt(ratios, dtype=float))).round(1).tolist(),
            "worse_than_alone": int((sums[:, 0] > 1.05**2 * sums[:, 1]).sum()),
            "fewer_minutes": round(100 * (1 - minutes["fleet"] / minutes["reactive"]), 1),
            "calibration_error": round(100 * np.abs(errors).sum() / len(probabilities), 2),
            "bin_errors": (100 * errors / np.bincount(bins).clip(min=1)).round().tolist(),
            "log_loss": round(-100 * float(np.log(likelihoods).mean(dtype=float)), 3),
        }

    def evaluate(self, federation: Federation) -> dict:
        versions = federation.list_held_versions(TIERS)
        devices = zip(versions, self.test_sets, self.alone_outputs, strict=True)
        return self.summarize(
            [
                test.predict_outputs(federation.create_network(tier, version)) if version else alone
                for (tier, version), test, alone in devices
            ]
        )


_datasets: dict[tuple, PrequentialDataset] = {}  # Forked processes inherit them.


def get_data_key(trial: dict) -> tuple:
    return tuple(trial.get(name, value) for name, value in DATA_DEFAULTS.items())


def run_trial(trial: dict) -> dict:
    sweep.set_constants(trial)
    options, dataset = argparse.Namespace(**DEFAULTS | trial), _datasets[get_data_key(trial)]
    settings = sweep.create_settings({k: v for k, v in trial.items() if k not in DEFAULTS})
    config = replace(dataset.config, parameter_count=options.parameter_count)
    federation = Federation(
        dataset,
        create_recipe_manifest(config, options.seed, settings.get_recipe()),
        settings,
        options.device_count or len(dataset.training_sets),
        options.seed,
        options.faulty_share,
    )
    federation.flipped_share, curve = options.flipped_share, []
    for day in np.atleast_1d(options.days).tolist():
        federation.run_until(day)
        curve.append({"day": day, **dataset.evaluate(federation)})
    return {"trial": trial, "alone": dataset.summarize(dataset.alone_outputs), "curve": curve}


def run_trials(trials: list[dict], process_count: int):
    """Yield each trial's result."""
    for trial in trials:
        if (key := get_data_key(trial)) not in _datasets:
            options = argparse.Namespace(**DEFAULTS | trial, process_count=process_count)
            _datasets[key] = PrequentialDataset(options)
    # A process runs one trial, because a trial can change module constants.
    with multiprocessing.Pool(process_count, maxtasksperchild=1) as pool:
        yield from pool.imap(run_trial, trials)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--process-count", type=int, default=multiprocessing.cpu_count())
    process_count = parser.parse_args().process_count
    trials = [trial for line in sys.stdin if line.strip() for trial in sweep.expand_grid(line)]
    for result in run_trials(trials, process_count):
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
