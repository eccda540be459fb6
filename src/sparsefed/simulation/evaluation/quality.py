"""Forecast quality of a fleet: each shard records sums, and the report merges them."""

import csv
import io
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from sparsefed.simulation.evaluation.congestion import CongestionRows, summarize_congestion
from sparsefed.simulation.evaluation.device_evaluation import (
    DeviceErrors,
    DeviceEvaluation,
    DevicePredictor,
    Forecasts,
    Predictor,
)
from sparsefed.simulation.evaluation.fleet_threshold import replay_fleet_threshold
from sparsefed.simulation.evaluation.surge_metrics import SurgeSums, summarize_surges
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.telemetry.measurements import Telemetry, format_timestamp, invert_log_scale

FORECAST_DEVICE_COUNT = 256
FORECAST_COLUMNS = (
    "device_id",
    "timestamp",
    "forecast",
    "surge_probability",
    "surge",
    "congestion_probability",
)

_FORMULA_PREFIXES = ("=", "+", "-", "@")
_SURGE_BASELINES = ("persistence", "ridge")
_WORST_SITE_SHARE = 0.1
_WORSE_ERROR_FACTOR = 1.05


class QualitySums(msgspec.Struct):
    """One shard's measurements."""

    by_day: dict[float, list[DeviceErrors]] = {}
    by_baseline: dict[str, list[DeviceErrors]] = {}
    surges: SurgeSums = msgspec.field(default_factory=SurgeSums)
    surges_alone: SurgeSums = msgspec.field(default_factory=SurgeSums)
    gain_scale: float = 1.0
    refits: bool = False
    """False in the results of older releases that froze the fits."""
    congestion: list[CongestionRows] = []


def select_evaluated_devices(scenario: Scenario) -> list[int]:
    """Return the evenly spaced indices of the devices that are evaluated."""
    device_count = scenario.fleet.device_count
    return _space_evenly(range(device_count), scenario.evaluation.device_count)


def select_forecast_devices(scenario: Scenario) -> list[int]:
    """Return the indices of the evaluated devices that `forecasts.csv` covers."""
    return _space_evenly(select_evaluated_devices(scenario), FORECAST_DEVICE_COUNT)


class QualityRecorder:
    """Evaluates one shard's devices."""

    def __init__(self, scenario: Scenario, test_start_time: float, gain_scale: float = 1.0) -> None:
        self.sums = QualitySums(gain_scale=gain_scale, refits=True)
        self._scenario = scenario
        self._test_start_time = test_start_time
        self._devices: dict[str, DeviceEvaluation] = {}
        self._alone_scores: dict[str, bytes] = {}
        self._last_errors: dict[str, DeviceErrors] = {}

    def add_device(
        self, device_id: str, site: str, tier: int, telemetry: Telemetry, alone: DevicePredictor
    ) -> None:
        """Register a device's whole `telemetry`, and evaluate the baselines on it.

        `alone` is the same agent without any version.
        """
        device = DeviceEvaluation(
            self._scenario,
            self._test_start_time,
            device_id,
            site,
            tier,
            telemetry,
            self.sums.gain_scale,
        )
        self._devices[device_id] = device
        self._alone_scores[device_id] = device.score_congestion(alone)
        for name, predict in (device.create_baselines() | {"alone": alone.predict}).items():
            forecasts = predict(device.origin_rows)
            self.sums.by_baseline.setdefault(name, []).append(device.measure_errors(forecasts))
            if name == "alone":
                self._last_errors[device_id] = self.sums.by_baseline[name][-1]
                device.add_surge_flags(self.sums.surges_alone, alone, forecasts)
            if name in _SURGE_BASELINES:
                histograms = self.sums.surges.histograms.setdefault(name, {})
                device.add_baseline_scores(histograms, predict, forecasts)

    def record_quality(self, day: float, device_id: str, predictor: DevicePredictor) -> None:
        """Evaluate the model that the device holds `day` days after the run's start."""
        self._record_errors(day, device_id, predictor.predict)

    def repeat_quality(self, day: float, device_id: str) -> None:
        """Record the previous errors of a device whose model has not changed, or is still none."""
        self.sums.by_day.setdefault(day, []).append(self._last_errors[device_id])

    def record_final(self, day: float, device_id: str, predictor: DevicePredictor) -> None:
        """Evaluate the device's final model and its surge flag, instead of `record_quality`."""
        device = self._devices[device_id]
        forecasts = self._record_errors(day, device_id, predictor.predict)
        device.add_surge_flags(self.sums.surges, predictor, forecasts)
        scores = {
            "fleet": device.score_congestion(predictor),
            "alone": self._alone_scores[device_id],
        }
        self.sums.congestion += device.list_congestion_rows(scores)

    def write_forecasts(self, path: Path, models: Iterable[tuple[str, DevicePredictor]]) -> None:
        """Write `forecasts.csv` for `models`, which pairs device IDs with their final models."""
        with io.StringIO() as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(FORECAST_COLUMNS)
            for device_id, predictor in models:
                device = self._devices[device_id]
                times, forecasts, surges = device.predict_test_period(predictor)
                congestion = device.predict_congestion(predictor)
                cell = _escape_cell(device_id)
                columns = (
                    map(format_timestamp, times.tolist()),
                    (f"{value:.7g}" for value in invert_log_scale(forecasts).tolist()),
                    (f"{value:.6g}" for value in surges.probabilities.tolist()),
                    surges.flags.astype(int).tolist(),
                    [""] * len(times) if congestion is None else map("{:.6g}".format, congestion),
                )
                writer.writerows((cell, *row) for row in zip(*columns, strict=True))
            path.write_bytes(merge_forecasts([file.getvalue()], [self.sums]).encode())

    def _record_errors(self, day: float, device_id: str, predict: Predictor) -> Forecasts:
        device = self._devices[device_id]
        forecasts = device.predict_rows(predict, device.origin_rows)
        self._last_errors[device_id] = device.measure_errors(forecasts)
        self.repeat_quality(day, device_id)
        return forecasts


def merge_forecasts(contents: Sequence[str], shards: Sequence[QualitySums]) -> str:
    """Join the `contents` of the shards' `forecasts.csv`, and apply the fleet's threshold."""
    tables = replay_fleet_threshold([device for shard in shards for device in shard.surges.devices])
    flags = {_escape_cell(device_id): map(int, rows["flag"]) for device_id, rows in tables.items()}
    writer = csv.writer(output := io.StringIO(), lineterminator="\n")
    writer.writerow(FORECAST_COLUMNS)
    rows = csv.reader(io.StringIO("".join(content.partition("\n")[2] for content in contents)))
    flag_index = FORECAST_COLUMNS.index("surge")
    for row in sorted(rows, key=lambda row: row[0]):
        if row[0] in flags:
            row[flag_index] = str(next(flags[row[0]]))
        writer.writerow(row)
    return output.getvalue()


def _escape_cell(text: str) -> str:
    """Keep a spreadsheet from evaluating `text` as a formula."""
    return f"'{text}" if text.startswith(_FORMULA_PREFIXES) else text


def summarize_quality(shards: Sequence[QualitySums]) -> dict[str, Any]:
    """Return the fields of `report.json` that describe the forecasts."""
    by_day = _merge_groups(shard.by_day for shard in shards)
    by_baseline = _merge_groups(shard.by_baseline for shard in shards)
    last_day = max(by_day, default=0.0)
    quality = [_summarize_fleet(day, by_day[day]) for day in sorted(by_day)]
    baselines = {name: _summarize_fleet(last_day, devices) for name, devices in by_baseline.items()}
    gain = quality[-1]["gain"] if quality else None
    return {
        "gain_scale": shards[0].gain_scale,
        "refit": shards[0].refits,
        "quality": quality,
        "baselines": baselines,
        "training_gain": None if gain is None else gain - baselines["alone"]["gain"],
        "congestion": summarize_congestion([rows for shard in shards for rows in shard.congestion]),
        "surges": summarize_surges([shard.surges for shard in shards]),
        "surges_alone": summarize_surges([shard.surges_alone for shard in shards]),
    }


def _space_evenly(indices: Sequence[int], maximum_count: int) -> list[int]:
    count = min(len(indices), maximum_count)
    return [indices[position * len(indices) // count] for position in range(count)]


def _merge_groups(
    shards: Iterable[Mapping[Any, list[DeviceErrors]]],
) -> dict[Any, list[DeviceErrors]]:
    merged: dict[Any, list[DeviceErrors]] = defaultdict(list)
    for groups in shards:
        for key, devices in groups.items():
            merged[key] += devices
    return merged


def _summarize_fleet(day: float, devices: list[DeviceErrors]) -> dict[str, Any]:
    by_tier = _merge_groups({device.tier: [device]} for device in devices)
    return {
        "day": day,
        **_summarize_devices(devices),
        "tiers": {str(tier): _summarize_devices(by_tier[tier]) for tier in sorted(by_tier)},
        "worst_sites": _summarize_worst_sites(devices),
    }


def _summarize_worst_sites(devices: list[DeviceErrors]) -> dict[str, Any]:
    """Summarize the tenth of sites with the highest error, and name them, the worst first."""
    by_site = _merge_groups({device.site: [device]} for device in devices if device.row_count)
    sites = sorted(by_site, key=lambda site: (-_summarize_devices(by_site[site])["log_rmse"], site))
    worst_sites = sites[: math.ceil(_WORST_SITE_SHARE * len(sites))]
    worst_devices = [device for site in worst_sites for device in by_site[site]]
    return {**_summarize_devices(worst_devices), "sites": worst_sites}


def _summarize_devices(devices: list[DeviceErrors]) -> dict[str, Any]:
    error = _compute_rmse([(d.squared_error, d.row_count) for d in devices])
    scaled_error = _compute_rmse([(d.comparable_squared_error, d.row_count) for d in devices])
    reference_error = _compute_rmse([(d.reference_squared_error, d.row_count) for d in devices])
    worse_count = sum(
        d.comparable_squared_error > _WORSE_ERROR_FACTOR**2 * d.reference_squared_error
        for d in devices
    )
    return {
        "log_rmse": error,
        "gain": 1 - (scaled_error or 0) / reference_error if reference_error else None,
        "worse_device_count": worse_count if reference_error else None,
        "onset_log_rmse": _compute_rmse([(d.onset_squared_error, d.onset_count) for d in devices]),
        "device_count": len(devices),
    }


def _compute_rmse(sums: list[tuple[float, int]]) -> float | None:
    """Pool `(squared_error, row_count)` pairs. `fsum` makes the order of shards irrelevant."""
    row_count = sum(count for _, count in sums)
    return math.sqrt(math.fsum(error for error, _ in sums) / row_count) if row_count else None
