"""Compares an agent with and without its cleaning, on traffic without faults.

    python -m tools.cleaning_cost examples/wifi/scenario.toml --events none crowds

Without a scenario, the devices are quiet offices. The newest rows are scored.
"""

import argparse
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

import numpy as np

from sparsefed.access_point.forecast_stream import Forecast, ForecastStream
from sparsefed.cluster.config.initial_weights import read_initial_weights
from sparsefed.device.local_model import LocalModel
from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting import features, series
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.cleaning.cleaner import clean_telemetry
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.surge.onsets import compute_default_margin, compute_onset_thresholds
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.faults import DeviceFault
from sparsefed.simulation.scenario.setup import prepare_run
from sparsefed.telemetry.measurements import Telemetry

ROWS_PER_DAY = 288
BATCH_HELP = "rows per poll (default: the horizon). More are faster, but fits then see outcomes"
_MONDAY_TIME = 1_767_571_200


def generate_office(seed: int, day_count: int, idle_mbps=0.05, busy_mbps=0.1) -> Telemetry:
    """Return 5-minute rows from a Monday on. Weekdays are busy from 08:00 to 18:00."""
    generator = np.random.default_rng(seed)
    days = np.arange(day_count * ROWS_PER_DAY) / ROWS_PER_DAY
    hours = np.round(24 * (days % 1), 6)
    occupancy = np.interp(hours, [7.5, 9, 17, 18.5], [0, 1, 1, 0]) * (days % 7 < 5)
    noise = np.convolve(generator.normal(0, 0.3, len(days)), 0.8 ** np.arange(30))[: len(days)]
    load = (idle_mbps + busy_mbps * occupancy) * np.exp(noise)
    values = np.column_stack([load, generator.poisson(1 + 15 * occupancy)]).astype(np.float32)
    return Telemetry(_MONDAY_TIME, 300, ForecasterConfig().columns, values)


def _add_surges(load: np.ndarray, is_surge: np.ndarray, mbps: float) -> np.ndarray:
    return load + is_surge * np.random.default_rng(0).normal(mbps, mbps / 20, len(load))


def _is_during(days: np.ndarray, first_hour: float, hour_count: float) -> np.ndarray:
    return (24 * days - first_hour + 1e-6) % 24 < hour_count


# Each is a function of the load and of each row's time in days.
EVENTS: dict[str, Callable[[np.ndarray, np.ndarray], np.ndarray]] = {
    "none": lambda load, days: load,
    "nightly_backup": lambda load, days: _add_surges(load, _is_during(days, 2, 1 / 6), 400),
    "weekly_backup": lambda load, days: _add_surges(
        load, _is_during(days, 2, 2) & (days % 7 < 1), 400
    ),
    "lectures": lambda load, days: _add_surges(
        load, _is_during(days, 10, 2) & np.isin(days % 7 // 1, [0, 2]), 90
    ),
    "crowds": lambda load, days: _add_surges(load, (days - 11.45) % 11.9 < 1 / 12, 200),
    "closure": lambda load, days: np.where(
        abs(days / days[-1] - 0.6) < 0.2, 0.05 * np.minimum(load, np.roll(load, 144)), load
    ),
    "sixfold_rise": lambda load, days: np.where(days > 0.8 * days[-1], 6 * load, load),
}


def add_events(telemetry: Telemetry, name: str) -> Telemetry:
    values = telemetry.values.copy()
    values[:, 0] = EVENTS[name](values[:, 0], (telemetry.timestamps - telemetry.start_time) / 86400)
    return replace(telemetry, values=values)


def list_poll_rows(telemetry: Telemetry, last_rows: range) -> list[int]:
    """Return `last_rows`, and every row of a batch in which the cleaning changes a target.

    Otherwise the end of a crowd would hide its earlier rows, and their errors, from the score.
    """
    poll_rows = [last_rows.start]
    for start, stop in pairwise(row + 1 for row in last_rows):
        rows = replace(telemetry, values=telemetry.values[:stop])
        targets = rows.values[start:, 0], clean_telemetry(rows).telemetry.values[start:, 0]
        poll_rows += [stop - 1] if np.array_equal(*targets, equal_nan=True) else range(start, stop)
    return poll_rows


def replay_rows(
    manifest: Manifest,
    telemetry: Telemetry,
    last_rows: Iterable[int],
    is_cleaned=True,
    weights=None,
) -> tuple[list[Forecast], set[DeviceFault]]:
    """Poll after each of `last_rows`. Return the forecasts, and the faults that were reported."""
    rows, forecasts, kinds = telemetry, [], set()
    model = LocalModel(manifest, 1, MemoryStorage(), Observer(), weights)
    model.load()
    config = ForecasterConfig.from_manifest(manifest)
    stream = ForecastStream(config, model, Forecaster(manifest, lambda: rows), lambda: rows)
    for last_row in last_rows:
        rows = replace(telemetry, values=telemetry.values[: last_row + 1])
        if is_cleaned:
            cleaned = clean_telemetry(rows)
            rows = cleaned.telemetry
            kinds |= {fault.kind for fault in cleaned.faults}
        forecasts += stream.poll()
        while stream.update_calibration():
            pass
    return forecasts, kinds


def measure_device(
    manifest: Manifest, weights, batch_row_count: int | None, is_cleaned: bool, telemetry: Telemetry
) -> dict:
    """Return the sums that `main` pools."""
    horizon, target = ForecasterConfig.from_manifest(manifest).horizon_steps, telemetry.values[:, 0]
    start = max(2 * len(target) // 3, len(target) - 8 * ROWS_PER_DAY)
    start += int(np.isfinite(target[start:]).argmax())
    last_rows = range(start, len(target) - horizon, batch_row_count or horizon)
    with ExitStack() as stack:
        for module in () if is_cleaned else (features, series):
            stack.enter_context(patch.object(module, "mask_plateaus", np.copy))
        poll_rows = list_poll_rows(telemetry, last_rows)
        lines, kinds = replay_rows(manifest, telemetry, poll_rows, is_cleaned, weights)
    rows = start + np.flatnonzero(np.isfinite(target[start:]))[: len(lines)]
    forecasts, uppers, flags = np.transpose(
        [(f.forecast, f.upper_forecast, f.surge) for f in lines]
    )
    outcomes = target[rows + horizon]
    is_onset = outcomes > compute_onset_thresholds(target, rows, compute_default_margin(target))
    return {
        "squared_error": np.nansum(np.square(np.log1p(forecasts) - np.log1p(outcomes))),
        "row_count": len(rows),
        "onset_count": is_onset.sum(),
        "flagged_count": flags[is_onset].sum(),
        "false_alarm_count": flags[~is_onset].sum(),
        "active_count": (outcomes > 0).sum(),
        "covered_count": ((outcomes > 0) & (outcomes <= uppers)).sum(),
        "faulty_count": bool(kinds),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?")
    parser.add_argument("--weights", type=Path, help="from sparsefed export (default: no version)")
    parser.add_argument("--device-count", type=int, default=10)
    parser.add_argument("--batch-row-count", type=int, help=BATCH_HELP)
    parser.add_argument("--process-count", type=int, default=2)
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    arguments = parser.parse_args()
    if arguments.scenario:
        setup = prepare_run(arguments.scenario)
        manifest, indices = setup.manifest, range(len(setup.telemetry.device_ids))
        columns = ForecasterConfig.from_manifest(manifest).columns
        fleet = [
            setup.telemetry.load_device(index, index).select_columns(columns)
            for index in np.random.default_rng(1).permutation(indices)[: arguments.device_count]
        ]
    else:
        manifest = create_manifest(ForecasterConfig())
        fleet = [generate_office(seed, 28) for seed in range(arguments.device_count)]
    weights = arguments.weights and read_initial_weights(arguments.weights, manifest)
    print("events          cleaned  log RMSE  recall  false alarms  coverage  with a fault")
    with ProcessPoolExecutor(arguments.process_count) as pool:
        for name in arguments.events:
            for is_cleaned in (False, True):
                measure = partial(
                    measure_device, manifest, weights, arguments.batch_row_count, is_cleaned
                )
                results = list(pool.map(measure, [add_events(rows, name) for rows in fleet]))
                sums = {key: sum(result[key] for result in results) for key in results[0]}
                print(
                    f"{name:15} {is_cleaned!s:>7}"
                    f" {np.sqrt(sums['squared_error'] / sums['row_count']):9.5f}"
                    f" {sums['flagged_count'] / max(sums['onset_count'], 1):7.1%}"
                    f" {sums['false_alarm_count']:13.0f}"
                    f" {sums['covered_count'] / sums['active_count']:9.1%}"
                    f" {sums['faulty_count']:13}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
