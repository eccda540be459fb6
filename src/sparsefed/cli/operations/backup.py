"""`sparsefed backup`."""

import argparse
import sys
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from sparsefed.cli.options import add_config_argument, connect_operator
from sparsefed.cluster.config.cluster_config import ClusterConfig, load_config
from sparsefed.cluster.rotation.configuration_state import read_certificate_stage
from sparsefed.coordinator.state.records import ConfigurationState
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.errors import InputError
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
        view = create_backup(
            client, arguments.output, partial(_check_directory, load_config(arguments.config))
        )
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


def _check_directory(config: ClusterConfig, state: ConfigurationState) -> bool:
    """Return False if `config` is meant for a restore, but has missed a rotation."""
    # Another user may be allowed to back up, and not to read the secrets.
    with suppress(OSError, InputError):
        if config.get_authority_key_path("device").exists() and (
            config.load_secrets().generation < len(state.expiry_times)
            or read_certificate_stage(config) < state.certificate_stage
        ):
            print(
                f"{config.directory} has missed a rotation, and alone cannot restore this backup. "
                "Update it from the directory in which 'rotate' ran, and back up again.",
                file=sys.stderr,
            )
            return False
    return True


def describe_backup(view: ClusterView) -> str:
    device_count = count_devices(view)
    time = datetime.fromtimestamp(view.convert_to_utc(view.time), UTC)
    models = "".join(f", the model {model.name}" for model in view.control.models.added)
    return (
        f"version {view.head.version}{models} and {device_count:,} devices as of {time:%F %T} UTC"
    )
