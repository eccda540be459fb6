"""The options that name the devices on which a command acts."""

import argparse
from pathlib import Path

from sparsefed.operations.inventory import read_device_ids


def add_device_arguments(parser: argparse.ArgumentParser) -> None:
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--device", metavar="ID", action="append", help="a device; repeatable")
    source.add_argument(
        "--inventory", type=Path, metavar="CSV", help="every device_id in this file"
    )


def list_selected_devices(arguments: argparse.Namespace) -> list[str]:
    return list(dict.fromkeys(arguments.device or read_device_ids(arguments.inventory)))
