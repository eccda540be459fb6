"""`sparsefed resume`."""

import argparse

from sparsefed.cli.operations.pause import change_pause
from sparsefed.cli.options import add_config_argument, add_model_filter_argument


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_filter_argument(parser)


def run_command(arguments: argparse.Namespace) -> int:
    other_names = change_pause(arguments, is_paused=False)
    print("Training continues as devices check in.")
    if other_names:
        print(f"Other models are still paused: {', '.join(other_names)}.")
    return 0
