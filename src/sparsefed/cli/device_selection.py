"""The options that name the devices on which a command acts."""

import argparse
from itertools import chain
from pathlib import Path

from sparsefed.operations.inventory import read_device_ids


def add_device_arguments(parser: argparse.ArgumentParser) -> None:
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--device", metavar="ID", action="append", help="a device; repeatable")
    source.add_argument(
        "--inventory",
        type=Path,
        metavar="CSV",
        action="append",
        help="every device_id in this file; repeatable",
    )


def list_selected_devices(arguments: argparse.Namespace) -> list[str]:
    device_ids = arguments.device or chain.from_iterable(map(read_device_ids, arguments.inventory))
    return list(dict.fromkeys(device_ids))
