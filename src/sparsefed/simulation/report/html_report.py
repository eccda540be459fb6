"""Renders a report or a comparison as one HTML file that needs neither scripts nor a network."""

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
    _write_page(
        "report.html.jinja",
        path,
        report=report,
        final=report["quality"][-1] if report["quality"] else None,
        plots=_create_plots(report) if report["quality"] else {},
        baseline_labels=report_plots.BASELINE_LABELS,
        list_limit=MAXIMUM_LIST_LENGTH,
    )


def write_html_comparison(
    comparison: Mapping[str, Any], rows: list[list[str]], note: str, path: Path
) -> None:
    """Write `comparison`, the content of `comparison.json`, with the table `rows`."""
    plot = _encode_data_url(report_plots.plot_compared_gains(comparison["experiments"]))
    _write_page("comparison.html.jinja", path, rows=rows, note=note, plot=plot)


def _write_page(template_name: str, path: Path, **variables: Any) -> None:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("sparsefed.simulation.report"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters["number"] = _format_number
    write_output(path, [environment.get_template(template_name).render(variables).encode()])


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
    return {name: _encode_data_url(document) for name, document in documents.items()}


def _encode_data_url(svg_document: str) -> str:
    return "data:image/svg+xml;base64," + base64.b64encode(svg_document.encode()).decode()


def _format_number(value: float | None, specification: str = ",") -> str:
    return _UNKNOWN if value is None else format(value, specification).replace("-", _MINUS)
