"""A temporary local cluster, and a metadata client that acts as one of its nodes."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from sparsefed.cluster.node.runtime import Node
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.storage.etcd_client import EtcdClient


@contextmanager
def run_cluster(node_count: int, partitionable: bool = False) -> Iterator[LocalCluster]:
    manifest = create_manifest(ForecasterConfig())
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster.create(
            Path(directory), node_count, manifest, partitionable=partitionable
        ) as cluster,
    ):
        yield cluster


def connect_etcd(cluster: LocalCluster, name: str) -> EtcdClient:
    return Node(cluster.config, name, cluster.config.directory / "unused").create_etcd_client()
