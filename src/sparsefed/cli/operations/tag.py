"""`sparsefed tag`."""

import argparse

from sparsefed.cli.options import (
    add_config_argument,
    add_model_name_argument,
    connect_operator,
    parse_version,
)
from sparsefed.cli.tables import format_table
from sparsefed.errors import InputError
from sparsefed.operations.rollouts.text import tabulate_tags


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_name_argument(parser)
    parser.epilog = "Without arguments, the command lists the tags."
    action = parser.add_mutually_exclusive_group()
    action.add_argument("version", nargs="?", type=parse_version, help="a number or a tag")
    action.add_argument("--delete", action="store_true", help="delete the tag --name")
    parser.add_argument("--name", help="an existing tag moves to the version")


def run_command(arguments: argparse.Namespace) -> int:
    name, version = arguments.name, arguments.version
    if (name is None) == (version is not None or arguments.delete):
        raise InputError("give VERSION --name NAME, or --delete --name NAME")
    with connect_operator(arguments) as client:
        if name is None:
            print(format_table(tabulate_tags(client.get_rollouts())))
        elif arguments.delete:
            version = client.resolve_version(name)
            client.set_tag(name, None)
            print(f"Deleted the tag {name} of version {version}.")
        else:
            version = client.resolve_version(version)
            client.set_tag(name, version)
            print(f"Tagged version {version} as {name}.")
    return 0
