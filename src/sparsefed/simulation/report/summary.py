"""The summary of a report for the terminal."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from rich.console import Console
from rich.table import Column, Table

from sparsefed.simulation.report.builder import HTML_FILE_NAME
from sparsefed.simulation.report.comparison import (
    COMPARISON_HTML_FILE_NAME,
    TABLE_NOTE,
    list_table_rows,
)

_MAXIMUM_FINDING_COUNT = 10


def print_summary(report: dict[str, Any], output_directory: Path) -> None:
    console = Console(highlight=False, markup=False, soft_wrap=True)
    if report["quality"]:  # Some shards of a large fleet have no evaluated device.
        console.print(_create_quality_table(report))
        for line in describe_benefits(report):
            console.print(line)
    budget, rounds, updates = report["budget"], report["rounds"], report["updates"]
    console.print(
        f"Training: {report['device_count']:,} devices, {rounds['committed']:,} versions, "
        f"{updates['applied']:,} updates applied, {updates['refused']:,} refused, "
        f"{updates['duplicate_requests']:,} repeated requests"
    )
    if not rounds["committed"]:
        console.print("Warning:  no round committed, so the fleet trained no shared model")
    console.print(
        f"Budget:   at most {budget['maximum_wire_bytes']:,} of {budget['daily_bytes']:,} wire "
        f"bytes per device-day, {budget['mean_wire_bytes']:,.0f} on average"
    )
    for fault in report["faults"]:
        console.print(f"Fault:    {describe_fault(fault)}")
    violations = report["violations"]
    console.print(f"Audit:    {len(violations) or 'no'} violations of the promises P1 to P6")
    for violation in violations[:_MAXIMUM_FINDING_COUNT]:
        console.print(f"          {violation['promise']}: {violation['evidence']}")
    for gap in report["audit_gaps"][:_MAXIMUM_FINDING_COUNT]:
        console.print(f"          Not checked: {gap}")
    console.print(f"Report:   {output_directory / HTML_FILE_NAME}")


def print_comparison(comparison: dict[str, Any], output_directory: Path) -> None:
    console = Console(highlight=False, markup=False)
    titles, *rows = list_table_rows(comparison)
    table = Table(*(Column(title, overflow="fold") for title in titles))
    for row in rows:
        table.add_row(*row)
    console.print(table)
    console.print(TABLE_NOTE)
    console.print(f"Report:   {output_directory / COMPARISON_HTML_FILE_NAME}", soft_wrap=True)


def describe_benefits(scores: dict[str, Any]) -> Iterator[str]:
    """Yield a line each for what training adds and for congestion, if they were measured."""
    if (gain := scores["training_gain"]) is not None:
        yield f"Gain:     training adds {100 * gain:z.1f} points to an agent without a version"
    if (minutes := scores["congestion"])["never"] is not None:
        yield (
            f"Widening: {minutes['fleet']:.1f} congested minutes per device-day remain, against "
            f"{minutes['alone']:.1f} without a version, {minutes['reactive']:.1f} with the best "
            f"reactive rule and {minutes['never']:.1f} without widening"
        )


def _create_quality_table(report: dict[str, Any]) -> Table:
    final, baselines = report["quality"][-1], report["baselines"]
    titles = {
        "alone": "Without a version",
        "regression": "Regression",
        "persistence": "Persistence",
    }
    sources = {"Model": final} | {titles[n]: baselines[n] for n in titles if n in baselines}
    title = "Gain over each device's regression, and forecast error (log RMSE)"
    table = Table("Devices", "Gain", *sources, title=title, title_justify="left")
    if (scale := report["gain_scale"]) != 1:
        table.caption = f"The gain is that of log1p(target / {scale:g}); errors use log1p(target)"
    rows = {"All": [*sources.values()]} | {
        f"{tier} MB": [source["tiers"][tier] for source in sources.values()]
        for tier in final["tiers"]
    }
    for name, errors in rows.items():
        gain = errors[0]["gain"]
        table.add_row(name, "none" if gain is None else f"{gain:.1%}", *map(_format_error, errors))
    return table


def _format_error(errors: dict[str, Any]) -> str:
    return "none" if errors["log_rmse"] is None else f"{errors['log_rmse']:.4f}"


def describe_fault(fault: dict[str, Any]) -> str:
    name = f"{fault['kind']} {fault['target']} ({fault['phase'] or 'any phase'})"
    if not fault["fired"]:
        return f"{name} did not fire"
    if fault["recovery_seconds"] is None:
        return f"{name}: no commit followed"
    return f"{name}: next commit after {fault['recovery_seconds']:.1f} s"
