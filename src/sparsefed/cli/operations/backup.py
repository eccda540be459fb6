"""`sparsefed backup`."""

import argparse
from datetime import UTC, datetime
from pathlib import Path

from sparsefed.cli.options import add_config_argument, check_output_file, connect_operator
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.operations.backup.transfer import count_devices, create_backup


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    parser.add_argument(
        "--output",
        type=Path,
        required=True,
        metavar="FILE",
        help="the file to write; an existing one is replaced only by a complete backup",
    )


def run_command(arguments: argparse.Namespace) -> int:
    check_output_file(arguments.output)
    with connect_operator(arguments) as client:
        view = create_backup(client, arguments.output)
    size = arguments.output.stat().st_size
    print(f"Wrote {describe_backup(view)} to {arguments.output} ({size:,} bytes).")
    print("It holds no credentials: a restore also needs the configuration directory.")
    return 0


def describe_backup(view: ClusterView) -> str:
    device_count = count_devices(view)
    time = datetime.fromtimestamp(view.convert_to_utc(view.time), UTC)
    return f"version {view.head.version} and {device_count:,} devices as of {time:%F %T} UTC"
