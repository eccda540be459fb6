"""The model of a node's processes: that of its configuration, or one that has replaced it.

A process needs the manifest before the metadata has a quorum. So the controller copies a stored
model into the cache directory, and has the processes restarted. Until then they serve nothing,
because each read of the head compares its model with theirs.
"""

import asyncio
import contextlib
from functools import partial

import structlog

from sparsefed.cluster.node.life_cycle import Event
from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.models.records import StoredModel
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.view import ModelChangedError, read_view
from sparsefed.files import write_atomically
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.manifest_transfer import decompress_manifest
from sparsefed.storage.watches import repeat_on_change

_FILE_NAME = "model"
_POLL_SECONDS = 10.0

_logger = structlog.get_logger()


def load_current_model(node: Node) -> tuple[Manifest, int]:
    """Return the manifest, and the `Head.model_version` for which it is valid."""
    path = node.cache_directory / _FILE_NAME
    # The controller replaces a missing or damaged copy.
    with contextlib.suppress(OSError, ValueError):
        model = decode_value(StoredModel, path.read_bytes())
        return decompress_manifest(model.manifest), model.version
    return node.cluster_config.load_manifest(), 0


async def reload_if_replaced(node: Node, context: CoordinatorContext) -> None:
    """Return only if `context` has the cluster's model."""
    try:
        await read_view(context)
    except ModelChangedError:
        model = await context.model.read_stored_model()
        write_atomically(node.cache_directory / _FILE_NAME, [encode_value(model)] if model else [])
        _logger.info("model_reload_requested")
        node.life_cycle.apply_event(Event.MODEL_REPLACED)
        await asyncio.Future()


async def watch_model(node: Node, context: CoordinatorContext) -> None:
    reload_model = partial(reload_if_replaced, node, context)
    await repeat_on_change(context.metadata, [context.model.epoch.key], reload_model, _POLL_SECONDS)
