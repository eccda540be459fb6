"""Gives each node on this machine its own wall clock. etcd keeps the machine's."""

import os
import struct
from pathlib import Path

from sparsefed.cluster.config.cluster_config import ClusterConfig


def set_source_directory(source_directory: Path | None) -> None:
    """Let new processes import the clock hook, and the product from `source_directory` if set."""
    paths = filter(None, [Path(__file__).with_name("clock_hook"), source_directory])
    os.environ["PYTHONPATH"] = os.pathsep.join(map(str, paths))


def set_clock_offset(config: ClusterConfig, node_name: str, seconds: float) -> None:
    with (config.directory / f"{node_name}.clock").open("r+b") as file:
        file.write(struct.pack("d", seconds))
