"""The plots of `report.html`, as SVG documents."""

import io
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure

BASELINE_LABELS = {
    "ridge": "Per-device ridge",
    "persistence": "Persistence",
    "seasonal_naive": "Same time yesterday",
}

_TEXT_COLOR = "#475569"
_MODEL_COLOR = "#2563eb"
_BASELINE_COLOR = "#94a3b8"
_TIER_COLORS = ("#0d9488", "#d97706", "#7c3aed")
_BASELINE_LINE_STYLES = {"ridge": "--", "persistence": ":"}


def plot_learning_curve(report: Mapping[str, Any], metric: str) -> str:
    """Plot the fleet's `metric` by budget-day, with the two closest baselines."""
    axes = _create_axes("Budget-days", "RMSE of log1p(target)")
    points = report["quality"]
    values = _to_array([point[metric] for point in points])
    axes.plot([point["day"] for point in points], values, ".-", color=_MODEL_COLOR, label="Fleet")
    for name, line_style in _BASELINE_LINE_STYLES.items():
        if (value := report["baselines"][name][metric]) is not None:
            axes.axhline(
                value, color=_TEXT_COLOR, linestyle=line_style, label=BASELINE_LABELS[name]
            )
    _add_legend(axes)
    return _render_svg(axes)


def plot_tier_curves(report: Mapping[str, Any]) -> str:
    """Plot each tier's error relative to ridge on the same devices, so that tiers compare."""
    axes = _create_axes("Budget-days", "Error relative to ridge (%)")
    ridge_tiers = report["baselines"]["ridge"]["tiers"]
    for (tier, ridge), color in zip(ridge_tiers.items(), _TIER_COLORS, strict=False):
        points = [point for point in report["quality"] if tier in point["tiers"]]
        errors = _to_array([point["tiers"][tier]["log_rmse"] for point in points])
        changes = 100 * (errors / (ridge["log_rmse"] or np.nan) - 1)
        axes.plot([point["day"] for point in points], changes, color=color, label=f"{tier} MB")
    axes.axhline(0, color=_TEXT_COLOR, linestyle="--", label="Ridge")
    _add_legend(axes)
    return _render_svg(axes)


def plot_surge_recall(surges: Mapping[str, Any]) -> str:
    """Plot the share of onsets that each method flags at the same false-alarm rate."""
    axes = _create_axes("Onsets flagged ahead of time (%)", "")
    names = [name for name in BASELINE_LABELS if name in surges["baselines"]]
    methods = [surges, *(surges["baselines"][name] for name in names)]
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
    days = [point["day"] for point in points]
    axes.plot(days, [point["median_lag"] for point in points], color=_MODEL_COLOR, label="Median")
    upper_lags = [point["p90_lag"] for point in points]
    axes.plot(days, upper_lags, color=_BASELINE_COLOR, label="90th percentile")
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


def _to_array(values: Sequence[float | None]) -> np.typing.NDArray[np.float64]:
    """Convert `None` to NaN, which leaves a gap in a line."""
    return np.array(values, dtype=np.float64)


def _create_axes(x_label: str, y_label: str) -> Axes:
    axes = Figure(figsize=(5.6, 3.2), layout="constrained").add_subplot()
    axes.set_xlabel(x_label, color=_TEXT_COLOR)
    axes.set_ylabel(y_label, color=_TEXT_COLOR)
    axes.tick_params(colors=_TEXT_COLOR, length=0, pad=6)
    axes.spines[:].set_visible(False)
    axes.grid(color="#e2e8f0")
    axes.set_axisbelow(True)
    return axes


def _add_legend(axes: Axes) -> None:
    axes.legend(
        loc="lower center", bbox_to_anchor=(0.5, 1), ncols=4, frameon=False, labelcolor=_TEXT_COLOR
    )


def _render_svg(axes: Axes) -> str:
    output = io.StringIO()
    figure = axes.get_figure(root=True)
    assert figure is not None
    # Without a fixed salt and with a date, equal reports would give different files.
    with rc_context({"svg.hashsalt": "sparsefed"}):
        figure.savefig(output, format="svg", metadata={"Date": None})
    return output.getvalue()
