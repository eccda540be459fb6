"""`sparsefed rollout`."""

import argparse

import msgspec

from sparsefed.cli.options import (
    add_config_argument,
    add_model_name_argument,
    connect_operator,
    parse_version,
)
from sparsefed.cli.tables import format_fields, format_table
from sparsefed.coordinator.rollouts.decision import DEFAULT_STEP_SECONDS
from sparsefed.operations.rollouts import text
from sparsefed.operations.rollouts.messages import DEFAULT_STEPS, RolloutStatus
from sparsefed.units import SECONDS_PER_HOUR

_ACTIONS = {
    "start": "Serve a version on growing shares of the devices, unless it proves worse.",
    "status": "Show the serving version, the evidence on the candidate, and past decisions.",
    "promote": "Serve the candidate on all devices now, whatever the evidence says.",
    "abort": "Return all devices to the serving version.",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    subparsers = parser.add_subparsers(dest="action", required=True)
    for action, summary in _ACTIONS.items():
        subparser = subparsers.add_parser(action, help=summary, description=summary)
        add_config_argument(subparser)
        add_model_name_argument(subparser)
        subparser.add_argument("--json", action="store_true", help="print one JSON value")
    start = subparsers.choices["start"]
    start.add_argument("version", type=parse_version, help="a number or a tag")
    start.add_argument(
        "--steps",
        type=_parse_steps,
        default=DEFAULT_STEPS,
        metavar="PERCENT,...",
        help="default: 1,10,100. A last step below 100 waits for 'rollout promote'",
    )
    start.add_argument(
        "--shadow",
        action="store_true",
        help="in place of the steps: devices score the version, and none uses it",
    )
    start.add_argument(
        "--step-hours",
        type=float,
        default=DEFAULT_STEP_SECONDS / SECONDS_PER_HOUR,
        metavar="HOURS",
        help="the shortest duration of a step (default: %(default)g)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    with connect_operator(arguments) as client:
        if arguments.action == "start":
            steps = (0.0,) if arguments.shadow else arguments.steps
            step_seconds = arguments.step_hours * SECONDS_PER_HOUR
            status = client.start_rollout(arguments.version, steps, step_seconds)
        elif arguments.action == "status":
            status = client.get_rollouts()
        else:
            status = client.finish_rollout(is_promoted=arguments.action == "promote")
    print(msgspec.json.encode(status).decode() if arguments.json else _format_status(status))
    return 0


def _format_status(status: RolloutStatus) -> str:
    tables = [text.tabulate_history(status), text.tabulate_pins(status), text.tabulate_tags(status)]
    if rollout := text.get_shown_rollout(status):
        tables.insert(0, text.tabulate_evidence(rollout.evidence))
    sections = [format_table(table) for table in tables if table.rows]
    return "\n\n".join([format_fields(text.list_rollout_fields(status)), *sections])


def _parse_steps(value: str) -> tuple[float, ...]:
    try:
        steps = tuple(float(item.removesuffix("%")) for item in value.split(","))
        if all(0 <= step <= 100 for step in steps):
            return steps
    except ValueError:
        pass
    raise argparse.ArgumentTypeError(f"{value!r} is not a list of percentages, such as 1,10,100")
