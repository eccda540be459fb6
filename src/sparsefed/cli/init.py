"""`sparsefed init`."""

import argparse
import shlex
from pathlib import Path

from sparsefed.cli.cluster_options import (
    NODE_HELP,
    NODE_METAVAR,
    add_creation_arguments,
    create_cluster_from_arguments,
    derive_cluster_from_arguments,
    parse_node,
)
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.local_cluster.ports import LOOPBACK_HOST


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, help="where to write cluster.toml and credentials")
    parser.add_argument(
        "--node",
        action="append",
        metavar=NODE_METAVAR,
        help=f"a node; {NODE_HELP}. Repeat it for each node (default: one, on {LOOPBACK_HOST})",
    )
    parser.add_argument(
        "--from",
        dest="source",
        type=Path,
        metavar="DIR",
        help="take the model and the credentials from this configuration directory, so that the "
        "new cluster can restore its backups",
    )
    add_creation_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    texts = arguments.node or [LOOPBACK_HOST]
    nodes = [parse_node(text, f"node{index}", len(texts) > 1) for index, text in enumerate(texts)]
    if arguments.source is None:
        config = create_cluster_from_arguments(arguments, arguments.directory, nodes)
    else:
        source = load_config(arguments.source)
        config = derive_cluster_from_arguments(arguments, arguments.directory, nodes, source)
    print(f"Created {config.directory}.")
    print("Copy it to each node, without authority_keys/ and the other nodes' keys, and run:")
    for node in config.nodes:
        command = ["sparsefed", "node", "--config", str(arguments.directory), "--name", node.name]
        print(f"  {shlex.join(command)}  # on {node.host}")
    return 0
