"""Scores an exported slice of the built-in forecaster as a simulation scores its final model."""

from collections.abc import Sequence
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from safetensors import SafetensorError, safe_open

from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.forecaster import ModelSlice
from sparsefed.model.layout import flatten_slice
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import compute_weights
from sparsefed.process.worker_pool import open_parallel_map
from sparsefed.protocol.tiers import TIERS
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.evaluation.quality import (
    QualityRecorder,
    QualitySums,
    select_evaluated_devices,
    summarize_quality,
)
from sparsefed.simulation.scenario.definition import (
    EvaluationSection,
    FleetSection,
    Scenario,
    TelemetrySection,
)
from sparsefed.simulation.scenario.fleet_telemetry import FleetTelemetry
from sparsefed.telemetry.measurements import format_timestamp
from sparsefed.telemetry.read_options import ReadOptions

_DEVICES_PER_PROCESS = 4


class Export(NamedTuple):
    version: int
    manifest: Manifest
    config: ForecasterConfig
    model: ModelSlice

    @property
    def is_trained(self) -> bool:
        """Whether an agent would use the weights. It ignores a seeded version 0."""
        weights, manifest = self.model[0], self.manifest
        lattice = np.zeros(len(weights), manifest.index_dtype)
        return self.version > 0 or not np.array_equal(weights, compute_weights(manifest, lattice))


def read_export(path: Path) -> Export:
    try:
        with safe_open(path, "numpy") as file:
            metadata = file.metadata() or {}
            if missing_keys := sorted({"manifest", "version", "width"} - metadata.keys()):
                raise InputError(f"its metadata has no {missing_keys[0]!r}")
            manifest = Manifest.from_json(metadata["manifest"])
            config = ForecasterConfig.from_manifest(manifest)
            tensors = {name: file.get_tensor(name) for name in file.offset_keys()}
        shell_count = manifest.widths.index(float(metadata["width"])) + 1
        weights = flatten_slice(manifest, tensors, shell_count)
        if not np.isfinite(weights).all():
            raise InputError("some weights are not finite")
        return Export(int(metadata["version"]), manifest, config, (weights, shell_count))
    except (InputError, OSError, SafetensorError, TypeError, ValueError) as error:
        raise InputError(
            f"{path} is not a 'sparsefed export' of the built-in forecaster: {error}"
        ) from error


def evaluate_export(
    weights_path: Path,
    telemetry_paths: Sequence[Path],
    options: ReadOptions,
    test_share: float,
    device_count: int,
) -> dict[str, Any]:
    """Return the scores on the newest `test_share` of up to `device_count` evenly spaced files."""
    export = read_export(weights_path)
    section: dict[str, Any] = asdict(options) | {
        "directory": str(telemetry_paths[0].parent),
        "target_column": export.config.target_column,
        "feature_columns": export.config.feature_columns or export.config.columns,
        "horizon_steps": export.config.horizon_steps,
        "target_scale": export.config.target_scale,
        "test_share": test_share,
    }
    scenario = Scenario(
        days=0.0,
        fleet=FleetSection(device_count=len(telemetry_paths)),
        telemetry=TelemetrySection(**section),
        evaluation=EvaluationSection(device_count),
    )
    paths = [telemetry_paths[index] for index in select_evaluated_devices(scenario)]
    fleet = FleetTelemetry(scenario, paths)
    evaluate_device = partial(
        _evaluate_device, weights_path, scenario, fleet, fleet.compute_gain_scale()
    )
    with open_parallel_map(len(paths) // _DEVICES_PER_PROCESS) as map_function:
        scores = summarize_quality(list(map_function(evaluate_device, range(len(paths)))))
    test_start = format_timestamp(fleet.test_start_time)
    if scores["quality"][0]["log_rmse"] is None:
        raise InputError(f"no file has a {fleet.target_column!r} to forecast after {test_start}")
    return {
        "version": export.version,
        "width": export.manifest.widths[export.model[1] - 1],
        "file_count": len(telemetry_paths),
        "device_count": len(paths),
        "test_start": test_start,
        **scores,
    }


def _evaluate_device(
    weights_path: Path,
    scenario: Scenario,
    fleet: FleetTelemetry,
    gain_scale: float,
    device_index: int,
) -> QualitySums:
    export, device_id = read_export(weights_path), fleet.device_ids[device_index]
    telemetry = fleet.load_device(device_index, site_index=0)
    row_count = telemetry.count_rows_until(fleet.test_start_time)
    tier = TIERS[export.model[1] - 1]
    model = BuiltInModel(scenario, export.manifest, telemetry, row_count, tier)
    recorder = QualityRecorder(scenario, fleet.test_start_time, gain_scale)
    alone = model.create_predictor(None)
    # A file names no site, so each device is its own.
    recorder.add_device(device_id, device_id, tier, model.get_scored_telemetry(), alone)
    final = model.create_predictor(export.model) if export.is_trained else alone
    recorder.record_final(scenario.days, device_id, final)
    return recorder.sums
