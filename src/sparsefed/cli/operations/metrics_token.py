"""`sparsefed metrics-token`."""

import argparse
import sys

from sparsefed.cli.options import add_config_argument
from sparsefed.cluster.config.cluster_config import create_operator_client, load_config
from sparsefed.operations.access.messages import METRICS_TOKEN_PATH
from sparsefed.operations.access.tokens import derive_metrics_token
from sparsefed.operations.connection import ClusterUnavailableError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)


def run_command(arguments: argparse.Namespace) -> int:
    config = load_config(arguments.config)
    try:
        with create_operator_client(config, retry_seconds=0) as client:
            token = client.request("GET", METRICS_TOKEN_PATH, None, str)
    except ClusterUnavailableError:  # Prometheus may be set up first.
        token = derive_metrics_token(config.load_operator_token())
        notice = f"No node confirmed this token. It is valid if {config.operator_token_path} is."
        print(notice, file=sys.stderr)
    print(token)
    return 0
