"""`sparsefed metrics-token`."""

import argparse

from sparsefed.cli.options import add_config_argument
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.operations.access.tokens import derive_metrics_token


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)


def run_command(arguments: argparse.Namespace) -> int:
    print(derive_metrics_token(load_config(arguments.config).load_operator_token()))
    return 0
