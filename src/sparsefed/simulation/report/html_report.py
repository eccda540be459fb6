"""Renders `report.json` as one HTML file that needs neither scripts nor a network."""

import base64
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import jinja2

from sparsefed.process.output_files import (
    write_output,
)
from sparsefed.simulation.report import plots as report_plots

MAXIMUM_LIST_LENGTH = 100

_UNKNOWN = "\N{EN DASH}"
_MINUS = "\N{MINUS SIGN}"


def write_html_report(report: Mapping[str, Any], path: Path) -> None:
    """Write `report`, the content of `report.json`, to `path`."""
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("sparsefed.simulation.report"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters["number"] = _format_number
    page = environment.get_template("report.html.jinja").render(
        report=report,
        final=report["quality"][-1] if report["quality"] else None,
        plots=_create_plots(report) if report["quality"] else {},
        baseline_labels=report_plots.BASELINE_LABELS,
        list_limit=MAXIMUM_LIST_LENGTH,
    )
    write_output(path, [page.encode()])


def _create_plots(report: Mapping[str, Any]) -> dict[str, str]:
    """Return each plot as a data URL."""
    documents = {
        "gain": report_plots.plot_gain_curve(report),
        "onset_error": report_plots.plot_onset_errors(report),
        "tiers": report_plots.plot_tier_curves(report),
        "surges": report_plots.plot_surge_recall(report),
        "version_lag": report_plots.plot_version_lag(report["version_lag"]),
        "participation": report_plots.plot_participation(report["participation"]["by_bandwidth"]),
    }
    return {
        name: "data:image/svg+xml;base64," + base64.b64encode(document.encode()).decode()
        for name, document in documents.items()
    }


def _format_number(value: float | None, specification: str = ",") -> str:
    return _UNKNOWN if value is None else format(value, specification).replace("-", _MINUS)
