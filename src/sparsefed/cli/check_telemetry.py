"""`sparsefed check-telemetry`."""

import argparse
import json
from pathlib import Path
from typing import Any

import numpy as np

from sparsefed.cli.telemetry_options import add_read_arguments, get_read_options, split_names
from sparsefed.telemetry.importer import ImportedFile
from sparsefed.telemetry.measurements import format_timestamp
from sparsefed.telemetry.reader import inspect_telemetry


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="a telemetry CSV file")
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    parser.add_argument(
        "--columns",
        type=split_names,
        metavar="NAME,...",
        help="read only these columns (default: all numeric columns)",
    )
    add_read_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    file = inspect_telemetry(arguments.file, arguments.columns, get_read_options(arguments))
    summary = _summarize_file(file)
    print(json.dumps(summary) if arguments.json else _format_summary(summary))
    return 0


def _summarize_file(file: ImportedFile) -> dict[str, Any]:
    assert file.header is not None
    telemetry = file.telemetry
    means, missing_counts = {}, {}
    for name in sorted(telemetry.columns):
        column = telemetry.get_column(name)
        observed = column[~np.isnan(column)]
        # Values are 32-bit, so further digits would be noise.
        means[name] = float(f"{observed.mean(dtype=np.float64):.8g}") if len(observed) else None
        missing_counts[name] = len(column) - len(observed)
    return {
        "row_count": len(file.rows),
        "interval_seconds": telemetry.interval_seconds,
        "first_timestamp": format_timestamp(telemetry.start_time),
        "last_timestamp": format_timestamp(telemetry.end_time),
        "column_means": means,
        "missing_value_counts": missing_counts,
        "grid_row_count": telemetry.row_count,
        "repeated_row_count": file.repeated_row_count,
        "header_line_number": file.header.line_number,
        "delimiter": file.header.delimiter,
        "notes": sorted(file.notes),
    }


def _format_summary(summary: dict[str, Any]) -> str:
    width = max(map(len, ["Column", *summary["column_means"]]))
    lines = [
        f"Header    line {summary['header_line_number']}, delimiter {summary['delimiter']!r}",
        f"Rows      {summary['row_count']:,}, and {summary['repeated_row_count']:,} repeated",
        f"Grid      {summary['grid_row_count']:,} rows, every {summary['interval_seconds']:g} s",
        f"Period    {summary['first_timestamp']} to {summary['last_timestamp']}",
        "",
        f"{'Column':<{width}}  {'Mean':>12}  {'Missing':>9}",
    ]
    for name, mean in summary["column_means"].items():
        mean_text = "-" if mean is None else f"{mean:.6g}"
        lines.append(
            f"{name:<{width}}  {mean_text:>12}  {summary['missing_value_counts'][name]:>9,}"
        )
    if summary["notes"]:
        lines += ["", *summary["notes"]]
    return "\n".join(lines)
