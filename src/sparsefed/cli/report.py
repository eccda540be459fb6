"""`sparsefed report`."""

import argparse
from pathlib import Path

from sparsefed.audit.history import find_files, find_histories
from sparsefed.audit.parts import merge_parts
from sparsefed.simulation.evaluation.results import RESULT_FILE_NAME
from sparsefed.simulation.report.builder import write_report
from sparsefed.simulation.report.comparison import read_reports, write_comparison
from sparsefed.simulation.report.summary import print_comparison, print_summary


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "directories",
        nargs="+",
        type=Path,
        metavar="DIR",
        help="output directories of one run's shards; they are searched recursively",
    )
    parser.add_argument(
        "--output-directory",
        type=Path,
        metavar="DIR",
        help="where to write report.json and report.html (default: the first DIR)",
    )
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument(
        "--compare",
        action="store_true",
        help="each DIR has a finished run, or several from 'simulate --seeds'; write "
        "comparison.json and comparison.html, with each DIR's difference from the first",
    )
    modes.add_argument(
        "--audit-directory",
        type=Path,
        metavar="DIR",
        help="merge the results of 'audit --part' in this directory; no history is needed then",
    )


def run_command(arguments: argparse.Namespace) -> int:
    output_directory = arguments.output_directory or arguments.directories[0]
    if arguments.compare:
        experiments = [(str(path), read_reports(path)) for path in arguments.directories]
        print_comparison(write_comparison(experiments, output_directory), output_directory)
        return int(any(report["violations"] for _, reports in experiments for report in reports))
    if arguments.audit_directory is None:
        report = write_report(find_histories(arguments.directories), output_directory)
    else:
        shards = [path.parent for path in find_files(arguments.directories, RESULT_FILE_NAME)]
        report = write_report(shards, output_directory, merge_parts([arguments.audit_directory]))
    print_summary(report, output_directory)
    return 1 if report["violations"] else 0
