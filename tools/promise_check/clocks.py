"""Gives each node on this machine its own wall clock. etcd keeps the machine's."""

import os
import struct
from pathlib import Path

from sparsefed.local_cluster.local_node import LocalNode


def set_source_directory(source_directory: Path | None) -> None:
    """Let new processes import the clock hook, and the product from `source_directory` if set."""
    paths = filter(None, [Path(__file__).with_name("clock_hook"), source_directory])
    os.environ["PYTHONPATH"] = os.pathsep.join(map(str, paths))


def set_clock_offset(node: LocalNode, seconds: float) -> None:
    with (node.config_directory / f"{node.name}.clock").open("r+b") as file:
        file.write(struct.pack("d", seconds))
