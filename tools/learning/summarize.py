"""Prints the budget-days to target of simulated runs, and plots their learning curves.

    python -m tools.learning.summarize curves.svg LABEL:REPORT:REFERENCE...

REPORT is a `report.json`, and REFERENCE the output of `reference` for the same scenario and seed.
Runs with the same label share a color.
"""

import argparse
import json
import math
from pathlib import Path

import matplotlib
import numpy as np
from matplotlib.figure import Figure


def compute_margins(report: dict, target: dict) -> dict[str, list[float]]:
    """Return the gain minus the target at each evaluation, pooled and for the worst tier."""
    points = report["quality"]
    return {
        "pooled": [point["gain"] - target["gain"] for point in points],
        "every tier": [
            min(tier["gain"] - target["tiers"][name]["gain"] for name, tier in p["tiers"].items())
            for p in points
        ],
    }


def find_crossing_day(days: list[float], margins: list[float]) -> float:
    """Return the first of `days` from which no margin is negative."""
    return next((day for index, day in enumerate(days) if min(margins[index:]) >= 0), math.inf)


def interpolate_crossing_day(days: list[float], margins: list[float]) -> float:
    """Return the crossing on the line between the two evaluations around it."""
    day = find_crossing_day(days, margins)
    if day in (days[0], math.inf):
        return day
    index = days.index(day)
    return float(np.interp(0, margins[index - 1 : index + 1], days[index - 1 : index + 1]))


def describe_run(report: dict, reference: dict) -> str:
    days = [point["day"] for point in report["quality"]]
    margins = compute_margins(report, reference["target"])
    if report["seed"] != reference["seed"]:
        del margins["every tier"]  # The seed assigns the tiers.
    crossings = "; ".join(
        f"{name} from day {find_crossing_day(days, values):.3f} "
        f"(interpolated: {interpolate_crossing_day(days, values):.3f})"
        for name, values in margins.items()
    )
    return (
        f"seed {report['seed']}: gain {report['quality'][-1]['gain']:.2%} on day {days[-1]:g}; "
        f"target {reference['target']['gain']:.2%} (seed {reference['seed']}); {crossings}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image", type=Path)
    parser.add_argument("runs", nargs="+")
    arguments = parser.parse_args()
    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes, colors, levels = figure.subplots(), {}, []
    for run in arguments.runs:
        label, *paths = run.split(":")
        report, reference = (json.loads(Path(path).read_text()) for path in paths)
        print(f"{label}, {describe_run(report, reference)}")
        days, gains = np.transpose([(point["day"], point["gain"]) for point in report["quality"]])
        legend_label = None if label in colors else label
        color = colors.setdefault(label, f"C{len(colors)}")
        axes.plot(days, 100 * gains, color=color, label=legend_label, linewidth=1.2)
        levels.append((reference["target"]["gain"], report["baselines"]["alone"]["gain"]))
    target, alone = 100 * np.mean(levels, axis=0)
    axes.axhline(target, color="black", linestyle="--", linewidth=0.8, label="target")
    axes.axhline(alone, color="gray", linestyle=":", linewidth=0.8, label="without a version")
    axes.set(xlabel="Budget-days", ylabel="Gain over the regression (%)")
    axes.set_xlim(left=0)
    axes.legend(loc="lower right")
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(arguments.image, metadata={"Date": None})


if __name__ == "__main__":
    main()
