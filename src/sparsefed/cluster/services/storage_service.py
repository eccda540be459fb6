"""The process that answers other nodes' requests for blobs and partial sums.

It is separate from the controller, so that the leader never delays another node's write quorum.
"""

import asyncio

import msgspec

from sparsefed.cluster.config.cluster_config import PeerService
from sparsefed.cluster.config.tls import create_blob_context
from sparsefed.cluster.health.monitor import HealthMonitor
from sparsefed.cluster.health.writable_disk import watch_disk
from sparsefed.cluster.node.current_model import load_current_model
from sparsefed.cluster.node.outcome_witness import answer_witness_request
from sparsefed.cluster.node.registration import watch_membership
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.single_copy import scrub_database
from sparsefed.cluster.node.status import get_local_status
from sparsefed.cluster.node.stores import ReplicatedStores, SingleNodeStores, open_stores
from sparsefed.cluster.rotation.outdated_certificates import report_outdated_certificates
from sparsefed.cluster.services.blob_maintenance import maintain_blobs, maintain_local_blobs
from sparsefed.cluster.services.table_maintenance import maintain_table, open_log
from sparsefed.coordinator.leader.merge import compile_merge
from sparsefed.coordinator.leader.partial_sum_service import PartialSumService
from sparsefed.etcd.comparison.voters import compare_members_periodically
from sparsefed.etcd.start.witness import serve_witness_record
from sparsefed.storage.blob_transport import Frame, FrameType, serve_requests
from sparsefed.storage.blobs import BlobData
from sparsefed.storage.scrubbing import read_all_entries, repeat_check


async def run_storage_service(node: Node) -> None:
    async with open_stores(node) as stores:
        if isinstance(stores, ReplicatedStores):
            await _run_replica(node, stores)
        else:
            await _run_single_node(node, stores)


async def _run_single_node(node: Node, stores: SingleNodeStores) -> None:
    metadata = stores.metadata
    log = open_log(node, stores)
    await read_all_entries(metadata)  # The node becomes ready only after this.
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(repeat_check(lambda: scrub_database(node, metadata), node.record_scrub))
        tasks.create_task(maintain_local_blobs(node, metadata))
        tasks.create_task(maintain_table(node, log))
        tasks.create_task(watch_disk(node))


async def _run_replica(node: Node, stores: ReplicatedStores) -> None:
    (manifest, model_version), placement = load_current_model(node), stores.get_placement()
    partial_sums = PartialSumService(manifest, stores.blobs, node.cache_directory, model_version)
    health = HealthMonitor(node, stores)
    log = open_log(node, stores)
    if len(placement.list_holders(node.name)) < len(placement.nodes):
        asyncio.get_running_loop().run_in_executor(None, compile_merge, manifest)

    async def handle_request(request: Frame) -> BlobData:
        if request.type == FrameType.SUM:
            return await partial_sums.handle_request(request.body)
        if request.type == FrameType.OUTCOMES:
            return await answer_witness_request(log, request.body)
        if request.type == FrameType.HEALTH:
            return health.handle_request(request.body)
        if request.type == FrameType.STATUS:
            return msgspec.json.encode(get_local_status(node))
        return await stores.local_blobs.handle_request(request)

    address = (node.config.get_listen_host(), node.config.get_peer_listen_port(PeerService.BLOBS))
    tls_context = create_blob_context(node.cluster_config, node.name)
    async with serve_requests(handle_request, address, tls_context), asyncio.TaskGroup() as tasks:
        registered = asyncio.Event()
        tasks.create_task(watch_membership(node, stores.metadata, registered))
        tasks.create_task(maintain_blobs(node, stores, registered))
        tasks.create_task(maintain_table(node, log))
        tasks.create_task(report_outdated_certificates(node))
        tasks.create_task(health.run())
        if node.runs_etcd:
            tasks.create_task(compare_members_periodically(node, stores))
            tasks.create_task(watch_disk(node))
        else:
            tasks.create_task(serve_witness_record(node))
