"""Prints the budget-days to target of simulated runs, and plots their learning curves.

    python -m tools.learning.summarize curves.svg LABEL:REPORT:REFERENCE...

REPORT is a `report.json`, and REFERENCE the output of `reference` for the same scenario. Runs with
the same label share a color.
"""

import argparse
import json
import math
from pathlib import Path

import matplotlib
import numpy as np
from matplotlib.figure import Figure


def compute_progress(report: dict, reference: dict) -> list[float]:
    """Return the worst tier's share of the way from ridge to the central model, per evaluation."""
    ridge, central = reference["ridge"]["tiers"], reference["central"]["tiers"]
    return [
        min(
            (ridge[tier]["log_rmse"] - errors["log_rmse"])
            / (ridge[tier]["log_rmse"] - central[tier]["log_rmse"])
            for tier, errors in point["tiers"].items()
        )
        for point in report["quality"]
    ]


def find_crossing_day(days: list[float], progress: list[float], threshold: float) -> float:
    """Return the first day from which `progress` stays at or above `threshold`."""
    return next((day for i, day in enumerate(days) if min(progress[i:]) >= threshold), math.inf)


def interpolate_crossing_day(days: list[float], progress: list[float], threshold: float) -> float:
    """Return the crossing on the line between the two evaluations around it."""
    day = find_crossing_day(days, progress, threshold)
    if day in (days[0], math.inf):
        return day
    index = days.index(day)
    return float(np.interp(threshold, progress[index - 1 : index + 1], days[index - 1 : index + 1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image", type=Path)
    parser.add_argument("runs", nargs="+")
    arguments = parser.parse_args()
    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes, colors = figure.subplots(), {}
    for run in arguments.runs:
        label, *paths = run.split(":")
        report, reference = (json.loads(Path(path).read_text()) for path in paths)
        days = [point["day"] for point in report["quality"]]
        progress = compute_progress(report, reference)
        print(
            f"{label}, seed {report['seed']}: target on day "
            f"{find_crossing_day(days, progress, 0.5):.3f} (interpolated: "
            f"{interpolate_crossing_day(days, progress, 0.5):.3f}), 70% of the way on day "
            f"{find_crossing_day(days, progress, 0.7):.3f}, {progress[-1]:.0%} on day {days[-1]}"
        )
        legend_label = None if label in colors else label
        color = colors.setdefault(label, f"C{len(colors)}")
        axes.plot(days, progress, color=color, label=legend_label, linewidth=1.2)
    axes.axhline(0.5, color="black", linestyle="--", linewidth=0.8, label="target")
    axes.set(xlabel="Budget-days", ylabel="Worst tier (0 = ridge, 1 = central)", ylim=(-0.2, 1))
    axes.set_xlim(left=0)
    axes.legend(loc="lower right")
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(arguments.image, metadata={"Date": None})


if __name__ == "__main__":
    main()
