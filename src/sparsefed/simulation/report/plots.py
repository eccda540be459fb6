"""The plots of `report.html`, as SVG documents."""

import io
from collections.abc import Mapping, Sequence
from itertools import cycle
from typing import Any

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

BASELINE_LABELS = {
    "alone": "Without a version",
    "regression": "Regression",
    "ridge": "Per-device ridge",
    "persistence": "Persistence",
    "seasonal_naive": "Same time yesterday",
}

_TEXT_COLOR = "#475569"
_MODEL_COLOR = "#2563eb"
_BASELINE_COLOR = "#94a3b8"
_TIER_COLORS = ("#0d9488", "#d97706", "#7c3aed")
_BASELINE_LINE_STYLES = {"alone": ":", "regression": "--"}
_GAIN_LABEL = "Gain over the regression"
_MAXIMUM_LABEL_LENGTH = 28


def plot_gain_curve(report: Mapping[str, Any]) -> str:
    axes = _draw_learning_curve(report, "gain", _GAIN_LABEL)
    axes.yaxis.set_major_formatter(PercentFormatter(1))
    return _render_svg(axes)


def plot_compared_gains(experiments: Sequence[Mapping[str, Any]]) -> str:
    """Plot each experiment's mean gain, with its interval as a band."""
    axes = _create_axes("Budget-days", _GAIN_LABEL)
    for experiment, color in zip(experiments, cycle((_MODEL_COLOR, *_TIER_COLORS, _TEXT_COLOR))):
        points = experiment["gain_curve"]
        # Matplotlib reads dollar signs as a formula, and hides a label with a leading underscore.
        label = " " + experiment["name"][-_MAXIMUM_LABEL_LENGTH:].replace("$", r"\$")
        _draw_line(axes, points, "mean", color, label)
        days, means, margins = (
            np.array([point[key] for point in points], np.float64)
            for key in ("day", "mean", "margin")
        )
        axes.fill_between(days, means - margins, means + margins, color=color, alpha=0.15, lw=0)
    axes.yaxis.set_major_formatter(PercentFormatter(1))
    _add_legend(axes, column_count=2)
    return _render_svg(axes)


def plot_onset_errors(report: Mapping[str, Any]) -> str:
    return _render_svg(_draw_learning_curve(report, "onset_log_rmse", "RMSE of log1p(target)"))


def plot_tier_curves(report: Mapping[str, Any]) -> str:
    """Plot each tier's gain, and that of the same devices without a version."""
    axes = _create_axes("Budget-days", _GAIN_LABEL)
    alone_tiers = report["baselines"].get("alone", {}).get("tiers", {})
    for tier, color in zip(report["quality"][-1]["tiers"], _TIER_COLORS, strict=False):
        points = [
            p["tiers"][tier] | {"day": p["day"]} for p in report["quality"] if tier in p["tiers"]
        ]
        _draw_line(axes, points, "gain", color, f"{tier} MB")
        if (gain := alone_tiers.get(tier, {}).get("gain")) is not None:
            axes.axhline(gain, color=color, linestyle=_BASELINE_LINE_STYLES["alone"])
    axes.yaxis.set_major_formatter(PercentFormatter(1))
    _add_legend(axes)
    return _render_svg(axes)


def plot_surge_recall(report: Mapping[str, Any]) -> str:
    """Plot the share of onsets that each method flags."""
    axes, surges = _create_axes("Onsets flagged ahead of time (%)", ""), report["surges"]
    baselines = surges["baselines"] | {"alone": report["surges_alone"]}
    names = [name for name in BASELINE_LABELS if name in baselines and name in report["baselines"]]
    methods = [surges, *(baselines[name] for name in names)]
    bars = axes.barh(
        ["Surge flag", *(BASELINE_LABELS[name] for name in names)],
        [100 * (method["onset_recall"] or 0) for method in methods],
        color=[_MODEL_COLOR] + [_BASELINE_COLOR] * len(names),
        height=0.55,
    )
    axes.bar_label(bars, fmt="%.1f", padding=4, color=_TEXT_COLOR)
    axes.margins(x=0.1)
    axes.set_xlim(left=0)
    axes.invert_yaxis()
    axes.grid(visible=False, axis="y")
    return _render_svg(axes)


def plot_version_lag(points: Sequence[Mapping[str, Any]]) -> str:
    """Plot how many versions the devices are behind the newest one."""
    axes = _create_axes("Budget-days", "Versions behind")
    _draw_line(axes, points, "median_lag", _MODEL_COLOR, "Median")
    _draw_line(axes, points, "p90_lag", _BASELINE_COLOR, "90th percentile")
    axes.set_ylim(bottom=0)
    _add_legend(axes)
    return _render_svg(axes)


def plot_participation(groups: Sequence[Mapping[str, float]]) -> str:
    """Plot the rate of acknowledged updates for each tenth of the devices by bandwidth."""
    axes = _create_axes("Highest bandwidth in the group (Mbit/s)", "Updates per device and day")
    axes.bar(
        range(len(groups)),
        [group["updates_per_day"] for group in groups],
        tick_label=[f"{group['maximum_kbit_per_second'] / 1000:.3g}" for group in groups],
        color=_MODEL_COLOR,
    )
    axes.grid(visible=False, axis="x")
    return _render_svg(axes)


def _draw_learning_curve(report: Mapping[str, Any], metric: str, y_label: str) -> Axes:
    axes = _create_axes("Budget-days", y_label)
    _draw_line(axes, report["quality"], metric, _MODEL_COLOR, "Fleet")
    for name, style in _BASELINE_LINE_STYLES.items():
        if (value := report["baselines"].get(name, {}).get(metric)) is not None:
            axes.axhline(value, color=_TEXT_COLOR, linestyle=style, label=BASELINE_LABELS[name])
    _add_legend(axes)
    return axes


def _draw_line(
    axes: Axes, points: Sequence[Mapping[str, Any]], key: str, color: str, label: str
) -> None:
    """`None` leaves a gap. Markers show a short run, whose single point forms no line."""
    values = np.array([point[key] for point in points], dtype=np.float64)
    days = [point["day"] for point in points]
    axes.plot(days, values, ".-", color=color, label=label, clip_on=False)


def _create_axes(x_label: str, y_label: str) -> Axes:
    axes = Figure(figsize=(5.6, 3.2), layout="constrained").add_subplot()
    axes.set_xlabel(x_label, color=_TEXT_COLOR)
    axes.set_ylabel(y_label, color=_TEXT_COLOR)
    axes.tick_params(colors=_TEXT_COLOR, length=0, pad=6)
    axes.spines[:].set_visible(False)
    axes.grid(color="#e2e8f0")
    axes.set_axisbelow(True)
    return axes


def _add_legend(axes: Axes, column_count: int = 4) -> None:
    axes.legend(
        loc="lower center",
        bbox_to_anchor=(0.5, 1),
        ncols=column_count,
        frameon=False,
        labelcolor=_TEXT_COLOR,
    )


def _render_svg(axes: Axes) -> str:
    output = io.StringIO()
    figure = axes.get_figure(root=True)
    assert figure is not None
    # Without a fixed salt and with a date, equal reports would give different files.
    with rc_context({"svg.hashsalt": "sparsefed"}):
        figure.savefig(output, format="svg", metadata={"Date": None})
    return output.getvalue()
