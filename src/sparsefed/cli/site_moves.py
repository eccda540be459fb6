"""How `enroll` and `provision` tell a unit's move from a renamed site."""

import argparse
import sys
from collections.abc import Sequence


def add_rename_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--rename-sites",
        action="store_true",
        help="a known device with another site has not moved, and keeps its stored telemetry",
    )


def report_moves(device_ids: Sequence[str]) -> None:
    if device_ids:
        print(
            f"Devices moved to another site: {len(device_ids):,}. Each deletes its stored "
            f"telemetry. The first is {device_ids[0]!r}. To rename a site, use --rename-sites.",
            file=sys.stderr,
        )
