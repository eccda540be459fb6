"""`sparsefed node`."""

import argparse
from pathlib import Path

from sparsefed.cli.options import add_config_argument
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.node.life_cycle import Phase
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.services.preflight import prepare_node
from sparsefed.cluster.services.supervisor import supervise_node
from sparsefed.errors import InputError
from sparsefed.process.logs import configure_logging


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    parser.add_argument("--name", help="the node in cluster.toml to run (needed if it has several)")
    parser.add_argument(
        "--data-directory",
        type=Path,
        help="where the node keeps its data (default: data/NAME beside cluster.toml)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    config = load_config(arguments.config)
    if arguments.name is None and len(config.nodes) > 1:
        raise InputError(f"--name must be one of {', '.join(node.name for node in config.nodes)}")
    name = arguments.name or config.nodes[0].name
    data_directory = arguments.data_directory or config.get_data_directory(name)
    configure_logging(node=name, process="supervisor")
    while True:
        node = Node(config, name, data_directory.absolute())
        with prepare_node(node):
            supervise_node(node)
        if node.life_cycle.phase is not Phase.RESTARTING:
            return 0
