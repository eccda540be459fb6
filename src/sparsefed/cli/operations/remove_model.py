"""`sparsefed remove-model`."""

import argparse

from sparsefed.cli.options import add_config_argument, connect_operator


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    parser.epilog = "All its versions are deleted. Run 'export' or 'backup' first to keep them."
    parser.add_argument("name", metavar="NAME", help="a model from 'add-model'")


def run_command(arguments: argparse.Namespace) -> int:
    with connect_operator(arguments) as client, client.order_changes():
        client.select_model(arguments.name).get_status()  # It refuses a misspelled name.
        client.remove_model(arguments.name)
        share = client.get_status().plan.budget_share
    print(f"Removed {arguments.name}. The default model now has {share:.0%} of the budget.")
    return 0
