"""`sparsefed resume`."""

import argparse

from sparsefed.cli.options import add_config_argument, add_model_name_argument, connect_operator


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_name_argument(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with connect_operator(arguments) as client:
        client.update_settings(paused=False)
    print("Training continues as devices check in.")
    return 0
