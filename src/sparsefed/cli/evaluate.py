"""`sparsefed evaluate`."""

import argparse
import json
from pathlib import Path
from typing import Any

from rich.console import Console
from rich.table import Table

from sparsefed.cli.telemetry_options import add_read_arguments, get_read_options
from sparsefed.errors import InputError
from sparsefed.operations.presentation import format_number
from sparsefed.simulation.report.summary import describe_benefits
from sparsefed.simulation.run.export_evaluation import evaluate_export
from sparsefed.simulation.scenario.definition import (
    MINIMUM_EVALUATED_DEVICE_COUNT,
    TelemetrySection,
    list_telemetry_files,
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--weights", type=Path, required=True, metavar="FILE", help="from 'sparsefed export'"
    )
    parser.add_argument(
        "--telemetry", type=Path, required=True, metavar="DIR", help="one CSV file for each device"
    )
    parser.add_argument(
        "--test-share",
        type=float,
        default=TelemetrySection().test_share,
        metavar="SHARE",
        help="score this newest share of the time span (default: %(default)s)",
    )
    parser.add_argument(
        "--device-count",
        type=int,
        default=MINIMUM_EVALUATED_DEVICE_COUNT,
        metavar="N",
        help="read at most this many files, evenly spaced by name (default: %(default)s)",
    )
    parser.add_argument(
        "--refit",
        action=argparse.BooleanOptionalAction,
        help="has no effect: every score is that of an agent, which refits",
    )
    parser.add_argument("--json", action="store_true", help="print the fields of report.json")
    add_read_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    if not 0 < arguments.test_share < 1:
        raise InputError(f"--test-share must be between 0 and 1, not {arguments.test_share:g}")
    if arguments.device_count < 1:
        raise InputError(f"--device-count must be at least 1, not {arguments.device_count}")
    scores = evaluate_export(
        arguments.weights,
        list_telemetry_files(arguments.telemetry, "--telemetry"),
        get_read_options(arguments),
        arguments.test_share,
        arguments.device_count,
    )
    if arguments.json:
        print(json.dumps(scores, indent=2, allow_nan=False))
    else:
        _print_scores(scores)
    return 0


def _print_scores(scores: dict[str, Any]) -> None:
    console = Console(highlight=False, markup=False, soft_wrap=True)
    console.print(
        f"Version {scores['version']} at width {scores['width']:g}, on the rows after "
        f"{scores['test_start']} of {scores['device_count']:,} of {scores['file_count']:,} files"
    )
    table = Table("Forecast", "Gain", "Log RMSE", "At onsets", "Devices 5% worse")
    for name, errors in {"model": scores["quality"][0], **scores["baselines"]}.items():
        table.add_row(
            "without a version" if name == "alone" else name.replace("_", " "),
            format_number(errors["gain"], "z.1%"),
            format_number(errors["log_rmse"], ".4f"),
            format_number(errors["onset_log_rmse"], ".4f"),
            format_number(errors["worse_device_count"], ","),
        )
    console.print(table)
    for line in describe_benefits(scores):
        console.print(line)
    for label, key in (("Surges", "surges"), ("Without a version", "surges_alone")):
        console.print(
            f"{label}: {format_number(scores[key]['onset_recall'], '.0%')} of the onsets flagged, "
            f"{format_number(scores[key]['false_alarms_per_day'], '.1f')} false alarms a day"
        )
