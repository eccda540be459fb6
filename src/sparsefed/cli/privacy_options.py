"""The options of the privacy settings."""

import argparse

from sparsefed.protocol.privacy import SHARINGS


def add_sharing_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--sharing",
        choices=SHARINGS,
        help="none: the devices get every version, but send no update and no report "
        "(default: updates; a known device or image keeps its setting)",
    )
