"""Prints the final figures of simulated runs, with 95% bootstrap intervals over devices.

    python -m tools.learning.intervals OUTPUT_DIRECTORY...

All figures are percentages. A calibration error is the share of congested rows in a bin of
`congestion_probability`, minus the bin's mean probability. `by chance` is how large the worst
bin's error is in another sample of devices from a calibrated fleet, by a wild bootstrap: the rows
of one device are not independent. The agent's rule runs without its point forecast, and with the
default hold time.
"""

import argparse
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from sparsefed.access_point.width.decision import DEFAULT_HOLD_ROW_COUNT, WidthPolicy
from sparsefed.access_point.width.replay import find_warnings, replay_widths
from sparsefed.forecasting.blocks import History
from sparsefed.simulation.evaluation.congestion import CongestionRows, summarize_congestion
from sparsefed.simulation.evaluation.results import read_result
from sparsefed.telemetry.measurements import Telemetry

BIN_COUNT = 10
SAMPLE_COUNT = 400


def describe_interval(compute_share: Callable[[np.ndarray], float], devices: np.ndarray) -> str:
    samples = np.random.default_rng(0).choice(devices, (SAMPLE_COUNT, len(devices)))
    low, high = 100 * np.quantile([*map(compute_share, samples)], [0.025, 0.975])
    return f"{100 * compute_share(devices):.2f} [{low:.2f}, {high:.2f}]"


def sum_bins(device: CongestionRows) -> np.ndarray:
    """Return each bin's sum of errors, and its row count."""
    probabilities = np.frombuffer(device.scores["fleet"], "<f4")
    bins = np.minimum(BIN_COUNT * probabilities, BIN_COUNT - 1).astype(int)
    errors = np.frombuffer(device.is_congested, bool) - probabilities
    return np.array([np.bincount(bins, values, BIN_COUNT) for values in (errors, None)])


def describe_chance_error(bins: np.ndarray) -> str:
    """Return the median and the 95th percentile of the worst bin's absolute error."""
    errors, counts = bins[:, 0], bins[:, 1].sum(axis=0).clip(min=1)
    residuals = errors - bins[:, 1] * errors.sum(axis=0) / counts
    signs = np.random.default_rng(0).choice([-1, 1], (SAMPLE_COUNT, len(bins)))
    worst_errors = np.abs(signs @ residuals / counts).max(axis=1)
    return "{:.1f}, at most {:.1f}".format(*100 * np.quantile(worst_errors, [0.5, 0.95]))


def replay_agent(device: CongestionRows) -> np.ndarray:
    """Return whether the agent's rule makes the link wide after each origin."""
    loads, policy = np.frombuffer(device.loads, "<f4"), WidthPolicy(capacity=1.0)
    history = History(Telemetry(0, 1, ("load",), loads[:, None]), len(loads), loads, len(loads))
    probabilities = np.frombuffer(device.scores["fleet"], "<f4")
    is_warned = find_warnings(policy, history, np.zeros_like(probabilities), probabilities)
    rows = np.frombuffer(device.origin_rows, "<i4")
    return replay_widths(policy, history, rows, DEFAULT_HOLD_ROW_COUNT, is_warned)


def describe_agent(devices: list[CongestionRows]) -> str:
    """Compare the agent's rule with the others at its own share of time wide."""
    widths = [replay_agent(device).astype("<f4") for device in devices]
    share = float(np.hstack(widths).mean(dtype=float))
    minutes = summarize_congestion(
        [
            msgspec.structs.replace(device, scores=device.scores | {"alone": is_wide.tobytes()})
            for device, is_wide in zip(devices, widths, strict=True)
        ],
        share,
    )
    leads = (100 * (1 - minutes[policy] / minutes["reactive"]) for policy in ("alone", "fleet"))
    return "wide {:.1f}, fewer minutes {:.1f}, of {:.1f} when ranked".format(100 * share, *leads)


def describe_run(directory: Path) -> dict[str, object]:
    shards = [read_result(path).quality for path in sorted(directory.glob("shard-*"))]
    fleet, alone = (
        sorted(devices, key=lambda device: device.reference_squared_error)
        for devices in (
            [device for shard in shards for device in shard.by_day[max(shard.by_day)]],
            [device for shard in shards for device in shard.by_baseline["alone"]],
        )
    )
    squares = np.column_stack(
        [
            [device.comparable_squared_error for device in fleet],
            [device.comparable_squared_error for device in alone],
            [device.reference_squared_error for device in fleet],
        ]
    )

    def compute_gains(values: np.ndarray) -> np.ndarray:
        return 1 - np.sqrt(values[:, :2].sum(axis=0) / values[:, 2].sum())

    congestion = [device for shard in shards for device in shard.congestion]
    minutes, bins = summarize_congestion(congestion), np.array([*map(sum_bins, congestion)])
    errors, counts = bins.sum(axis=0)
    errors /= np.maximum(counts, 1)
    worst = np.abs(errors).argmax()
    return {
        "gain": describe_interval(lambda values: compute_gains(values)[0], squares),
        "of which training adds": describe_interval(lambda v: compute_gains(v) @ [1, -1], squares),
        "over 5% worse than alone": f"{100 * (squares[:, 0] > 1.05**2 * squares[:, 1]).mean():.0f}",
        "fewer congested minutes": f"{100 * (1 - minutes['fleet'] / minutes['reactive']):.1f}",
        "mean calibration error": f"{100 * np.average(np.abs(errors), weights=counts):.2f}",
        "worst bin": describe_interval(lambda v: v[:, 0].sum() / v[:, 1].sum(), bins[..., worst]),
        "by chance": describe_chance_error(bins),
        "bins": " ".join(f"{100 * x:+.0f} ({n:.0f})" for x, n in zip(errors, counts, strict=True)),
        "the agent's rule": describe_agent(congestion),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    for directory in parser.parse_args().directories:
        print(directory, *(f"{k}: {v}" for k, v in describe_run(directory).items()), sep="\n  ")


if __name__ == "__main__":
    main()
