"""The impact as text, for `status` and the dashboard alike."""

from sparsefed.coordinator.impact.estimates import Estimate, Figures, Impact
from sparsefed.operations.presentation import MISSING, TextTable, format_count

_GROUP_LABELS = {"fleet": "Fleet", "without_version": "Without a version", "reactive": "Reactive"}
_COLUMNS = "Congested minutes a day", "Time wide", "Error over regression", "Bytes a day"
_FORMATS = ".1f", ".1%", ".3f", ",.0f"


def tabulate_impact(impact: Impact) -> TextTable:
    rows = [
        (_GROUP_LABELS[name], f"{group.device_days:,.1f}", *_format_figures(group, ""))
        for name, group in impact.groups.items()
    ]
    rows += [
        (f"Fleet minus {_GROUP_LABELS[name].lower()}", "", *_format_figures(figures, "+"))
        for name, figures in impact.differences.items()
    ]
    return TextTable(("Group", "Device-days", *_COLUMNS), rows)


def describe_impact(impact: Impact) -> str:
    """Return what the table covers, and why it lacks figures."""
    fleet, share = impact.groups["fleet"], impact.control_share
    parts = [f"The last {format_count(impact.day_count, 'day')}, with 95% intervals by site."]
    if share is None:
        parts.append("Devices report nothing now: start with 'configure --control-share 0.02'.")
    elif not fleet.device_days:
        parts.append("No reports yet: a device reports a UTC day after its end.")
    elif fleet.congested_minutes is None:
        parts.append("Congestion and width need devices with --capacity.")
    estimates = [figures.error_ratio for figures in impact.groups.values()]
    if any(estimate and estimate.lower is None for estimate in estimates):
        parts.append("An interval needs reports from more sites.")
    return " ".join(parts)


def _format_figures(figures: Figures, sign: str) -> list[str]:
    values = figures.congested_minutes, figures.wide_share, figures.error_ratio, figures.daily_bytes
    return [_format_estimate(x, sign + form) for x, form in zip(values, _FORMATS, strict=True)]


def _format_estimate(estimate: Estimate | None, specification: str) -> str:
    if estimate is None:
        return MISSING
    text = format(estimate.value, specification)
    if estimate.lower is None or estimate.upper is None:
        return text
    return f"{text} ({estimate.lower:{specification}} to {estimate.upper:{specification}})"
