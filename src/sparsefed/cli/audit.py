"""`sparsefed audit`."""

import argparse
import dataclasses
import json
from collections import Counter
from pathlib import Path

from sparsefed.audit.checker import audit_histories
from sparsefed.audit.history import find_histories
from sparsefed.audit.parts import audit_part, merge_parts, split_histories
from sparsefed.audit.result import AuditResult

_PRINTED_LINE_COUNT = 20
_VIOLATION_STATUS = 1
_INCOMPLETE_STATUS = 3


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "directories",
        nargs="+",
        type=Path,
        metavar="DIRECTORY",
        help="output directories of one simulation; they are searched for histories",
    )
    parser.add_argument("--json", action="store_true", help="print the whole result as JSON")
    steps = parser.add_argument_group("steps of an audit on several hosts")
    step = steps.add_mutually_exclusive_group()
    step.add_argument(
        "--split",
        type=int,
        metavar="N",
        help="check the devices of each history, and write N files part-I.updates beside it",
    )
    step.add_argument(
        "--part",
        type=int,
        metavar="I",
        help="check all shards' part-I.updates, and write part-I.audit to the first DIRECTORY",
    )
    step.add_argument("--merge", action="store_true", help="merge all files part-I.audit")
    parser.epilog = (
        f"The exit status is {_VIOLATION_STATUS} with violations, {_INCOMPLETE_STATUS} if there "
        "are none but something could not be checked, and otherwise 0. --split leaves its "
        "findings to the later steps."
    )


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.split is not None:
        split_histories(find_histories(arguments.directories), arguments.split)
        return 0
    if arguments.part is not None:
        result = audit_part(arguments.directories, arguments.part)
    elif arguments.merge:
        result = merge_parts(arguments.directories)
    else:
        result = audit_histories(find_histories(arguments.directories))
    if arguments.json:
        violations = [violation._asdict() for violation in result.violations]
        print(json.dumps(dataclasses.asdict(result) | {"violations": violations}))
    else:
        _print_result(result)
    if result.violations:
        return _VIOLATION_STATUS
    return _INCOMPLETE_STATUS if result.gaps else 0


def _print_result(result: AuditResult) -> None:
    print(
        f"{result.device_count:,} devices, {result.committed_version_count:,} versions; updates: "
        f"{result.acknowledged_count:,} acknowledged, {result.applied_count:,} applied, "
        f"{result.staged_count:,} staged, {result.refused_count:,} refused"
    )
    print(
        f"Largest device-day: {result.maximum_wire_bytes:,} wire bytes, "
        f"{result.maximum_charged_bytes:,} charged bytes"
    )
    _print_lines([f"Not checked: {gap}" for gap in result.gaps])
    _print_lines([f"{promise}: {message}" for promise, message in result.violations])
    counts = sorted(Counter(violation.promise for violation in result.violations).items())
    print(
        "Violations:", ", ".join(f"{count:,} of {promise}" for promise, count in counts) or "none"
    )


def _print_lines(lines: list[str]) -> None:
    for line in lines[:_PRINTED_LINE_COUNT]:
        print(line)
    if len(lines) > _PRINTED_LINE_COUNT:
        print(f"... and {len(lines) - _PRINTED_LINE_COUNT:,} more; --json prints all")
