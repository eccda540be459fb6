"""Prints the final figures of simulated runs, with 95% bootstrap intervals over devices.

    python -m tools.learning.intervals OUTPUT_DIRECTORY...

All figures are percentages. A calibration error is the share of congested rows in a bin of
`congestion_probability`, minus the bin's mean probability.
"""

import argparse
from collections.abc import Callable
from pathlib import Path

import numpy as np

from sparsefed.simulation.evaluation.congestion import CongestionRows, summarize_congestion
from sparsefed.simulation.evaluation.results import read_result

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
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    for directory in parser.parse_args().directories:
        print(directory, *(f"{k}: {v}" for k, v in describe_run(directory).items()), sep="\n  ")


if __name__ == "__main__":
    main()
