"""Lets another node confirm the outcomes that this one has computed from the record log."""

import asyncio

from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.stores import ReplicatedStores
from sparsefed.coordinator.devices.log import RecordLog
from sparsefed.storage.blob_nodes import BASE_TIMEOUT_SECONDS
from sparsefed.storage.blob_transport import Frame, FrameType
from sparsefed.storage.blobs import BlobData, BlobUnavailableError
from sparsefed.storage.hedging import collect_results
from sparsefed.storage.metadata import MetadataUnavailableError

_HEDGE_SECONDS = 0.05
_AGREEMENT = b"1"


async def ask_witness(node: Node, stores: ReplicatedStores, request: bytes) -> bool:
    """A `Witness`. A cluster that tolerates no loss needs no second node."""
    membership = node.membership.load()
    if membership.tolerated_loss_count == 0:
        return True
    peers = [member for member in membership.nodes if member.name != node.name]
    peers.sort(key=lambda member: not member.voter)
    frame, send = Frame(FrameType.OUTCOMES, body=request), stores.blob_client.request
    attempts = (
        asyncio.create_task(send(peer.blob_address, frame, BASE_TIMEOUT_SECONDS)) for peer in peers
    )
    answers = await collect_results(attempts, BlobUnavailableError, _HEDGE_SECONDS)
    return any(answer == _AGREEMENT for answer in answers)


async def answer_witness_request(log: RecordLog, request: BlobData) -> bytes:
    try:
        return _AGREEMENT if await log.check_outcomes(request) else b""
    except MetadataUnavailableError as error:
        raise BlobUnavailableError(str(error)) from error
