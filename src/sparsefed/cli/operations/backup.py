"""`sparsefed backup`."""

import argparse
from datetime import UTC, datetime
from pathlib import Path

from sparsefed.cli.options import add_config_argument, connect_operator
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.operations.backup.restore import count_devices
from sparsefed.operations.backup.transfer import create_backup
from sparsefed.process.output_files import STANDARD_STREAM, check_output, get_message_stream


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    parser.add_argument(
        "--output",
        type=Path,
        required=True,
        metavar="FILE",
        help="the file to write, or - for standard output; only a complete backup replaces a file",
    )


def run_command(arguments: argparse.Namespace) -> int:
    check_output(arguments.output)
    with connect_operator(arguments) as client:
        view = create_backup(client, arguments.output)
    path, stream = arguments.output, get_message_stream(arguments.output)
    target = (
        "standard output" if path == STANDARD_STREAM else f"{path} ({path.stat().st_size:,} bytes)"
    )
    print(f"Wrote {describe_backup(view)} to {target}.", file=stream)
    print(
        "It holds no credentials: also keep a current copy of the configuration directory.",
        file=stream,
    )
    return 0


def describe_backup(view: ClusterView) -> str:
    device_count = count_devices(view)
    time = datetime.fromtimestamp(view.convert_to_utc(view.time), UTC)
    return f"version {view.head.version} and {device_count:,} devices as of {time:%F %T} UTC"
