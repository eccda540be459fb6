"""Prints the budget-days to target of simulated runs, and plots their learning curves.

    python -m tools.learning.summarize curves.svg LABEL:REPORT:REFERENCE...

REPORT is a `report.json`, and REFERENCE the output of `reference` for the same scenario and seed.
Runs with the same label share a color. A run has reached the target "from" the day after which it
stays above it. Wire bytes and contacts are a device's mean until that day.
"""

import argparse
import json
import math
from pathlib import Path

import matplotlib
import numpy as np
from matplotlib.figure import Figure


def compute_margins(report: dict, reference: dict) -> dict[str, list[float]]:
    """Return the gain minus the target at each evaluation: pooled, by tier, and the lowest."""
    points, target = report["quality"], reference["target"]
    margins = {"pooled": [point["gain"] - target["gain"] for point in points]}
    if report["seed"] != reference["seed"]:  # The seed assigns the tiers.
        return margins
    tier_margins = {
        f"tier {name}": [point["tiers"][name]["gain"] - tier["gain"] for point in points]
        for name, tier in target["tiers"].items()
    }
    return margins | tier_margins | {"every tier": np.min([*tier_margins.values()], 0).tolist()}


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


def interpolate_first_day(days: list[float], margins: list[float]) -> float:
    """Return the first crossing, even if a later margin is negative again."""
    count = next((index + 1 for index, margin in enumerate(margins) if margin >= 0), len(days))
    return interpolate_crossing_day(days[:count], margins[:count])


def describe_usage(report: dict, day: float) -> str:
    """Reports from before release 0.3.0 have no `usage`."""
    if day == math.inf or not (points := report.get("usage")):
        return ""
    wire_bytes, update_count = (
        np.interp(day, [point["day"] for point in points], [point[key] for point in points])
        for key in ("mean_wire_bytes", "mean_update_count")
    )
    return f", after {wire_bytes / 1000:.1f} kB and {update_count:.1f} contacts with an update"


def describe_run(report: dict, reference: dict) -> str:
    days = [point["day"] for point in report["quality"]]
    lines = [
        f"seed {report['seed']}: gain {report['quality'][-1]['gain']:.2%} on day {days[-1]:g}; "
        f"target {reference['target']['gain']:.2%} (seed {reference['seed']})"
    ]
    for name, margins in compute_margins(report, reference).items():
        day = interpolate_crossing_day(days, margins)
        first_day = interpolate_first_day(days, margins)
        lines.append(
            f"{name} from day {find_crossing_day(days, margins):.3f} (interpolated: {day:.3f})"
            f"{describe_usage(report, day)}; first on day {first_day:.3f}"
        )
    return "\n  ".join(lines)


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
