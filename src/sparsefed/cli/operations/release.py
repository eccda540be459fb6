"""`sparsefed release`."""

import argparse

from sparsefed.cli.device_selection import add_device_arguments, list_selected_devices
from sparsefed.cli.options import add_config_argument, add_model_name_argument, connect_operator


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_name_argument(parser)
    add_device_arguments(parser)
    parser.add_argument(
        "--exempt", action="store_true", help="never quarantine these devices automatically"
    )


def run_command(arguments: argparse.Namespace) -> int:
    device_ids = list_selected_devices(arguments)
    with connect_operator(arguments) as client:
        client.release_devices(device_ids, arguments.exempt)
    print(f"Devices released: {len(device_ids):,}.")
    return 0
