"""`sparsefed rollback`."""

import argparse

from sparsefed.cli.options import (
    add_config_argument,
    add_model_name_argument,
    connect_operator,
    parse_version,
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    parser.add_argument(
        "version", type=parse_version, help="the version or tag whose weights are published again"
    )
    add_model_name_argument(parser)
    parser.add_argument(
        "--allow-below-quorum",
        action="store_true",
        help="commit the acknowledged updates of the open version even if they lack a quorum",
    )


def run_command(arguments: argparse.Namespace) -> int:
    with connect_operator(arguments) as client:
        version = client.resolve_version(arguments.version)
        new_version = client.rollback(version, arguments.allow_below_quorum)
    print(f"Published version {new_version} with the weights of version {version}.")
    return 0
