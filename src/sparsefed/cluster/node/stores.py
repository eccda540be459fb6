"""Opening the metadata and blob stores in one process of a node."""

from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import lru_cache, partial

from sparsefed.cluster.config.tls import create_blob_context
from sparsefed.cluster.node.membership import Membership, read_stored_membership
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.single_copy import report_corruption
from sparsefed.storage.blob_directory import BlobDirectory, LocalBlobStore
from sparsefed.storage.blob_nodes import BlobNode, LocalBlobNode, RemoteBlobNode
from sparsefed.storage.blob_transport import BlobClient
from sparsefed.storage.etcd_client import EtcdClient
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import CorruptMetadataError
from sparsefed.storage.replication import Placement, ReplicatedBlobStore
from sparsefed.storage.sqlite_store import SqliteStore


@dataclass(frozen=True)
class SingleNodeStores:
    metadata: SqliteStore
    blobs: LocalBlobStore


@dataclass(frozen=True)
class ReplicatedStores:
    metadata: EtcdStore
    blobs: ReplicatedBlobStore
    local_blobs: LocalBlobNode
    etcd_client: EtcdClient
    blob_client: BlobClient
    get_placement: Callable[[], Placement]


Stores = SingleNodeStores | ReplicatedStores


@asynccontextmanager
async def open_stores(node: Node) -> AsyncIterator[Stores]:
    stores: Stores
    blob_client = BlobClient(create_blob_context(node.cluster_config, node.name))
    if node.cluster_config.uses_etcd:
        stores = _create_replicated_stores(node, blob_client)
    else:
        stores = _create_single_node_stores(node)
    try:
        yield stores
    finally:
        blob_client.close()
        await stores.metadata.close()


async def read_membership(node: Node, stores: Stores) -> Membership:
    """Return the membership with every completed change, which the node's cache may lack."""
    if isinstance(stores, ReplicatedStores):
        return await node.membership.refresh(stores.metadata)
    return node.membership.load()


def _create_single_node_stores(node: Node) -> SingleNodeStores:
    on_corruption = partial(report_corruption, node)
    try:
        metadata = SqliteStore(node.sqlite_path, on_corruption)
    except CorruptMetadataError as error:
        on_corruption(error)
        raise
    blobs = LocalBlobStore(node.blob_directory, on_corruption, node.record_failed_blob_write)
    return SingleNodeStores(metadata, blobs)


def _create_replicated_stores(node: Node, blob_client: BlobClient) -> ReplicatedStores:
    local_blobs = LocalBlobNode(
        BlobDirectory(node.blob_directory),
        lambda: node.state.incarnation,
        node.record_blob_write,
        node.record_failed_blob_write,
    )

    @lru_cache(maxsize=1)
    def create_placement(membership: Membership) -> Placement:
        nodes: dict[str, BlobNode] = {
            member.name: local_blobs
            if member.name == node.name
            else RemoteBlobNode(blob_client, member.blob_address, node.has_saturated_links)
            for member in membership.nodes
        }
        voter_names = frozenset(member.name for member in membership.voters)
        return Placement(
            nodes,
            membership.tolerated_loss_count,
            membership.leaving_names,
            voter_names,
            membership.revision,
        )

    def get_placement() -> Placement:
        return create_placement(node.membership.load())

    async def read_placement() -> Placement:
        return create_placement(await read_stored_membership(metadata))

    client = node.create_etcd_client()
    metadata = EtcdStore(client)
    blobs = ReplicatedBlobStore(node.name, local_blobs, get_placement, read_placement)
    return ReplicatedStores(metadata, blobs, local_blobs, client, blob_client, get_placement)
