"""The context of each added model, loaded from the metadata when a process first needs it.

A context is a cache. `read_view` raises ModelChangedError once its model is replaced or removed,
and the next call of `load_context` returns the new one. No process restarts for that, so a change
to an added model does not interrupt the others.
"""

import asyncio
import shutil
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn

import structlog

from sparsefed.coordinator.fleet.registry import ModelRegistry
from sparsefed.coordinator.fleet.store import FleetStore
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import run_query
from sparsefed.coordinator.state.view import ModelRemovedError, UnknownModelError
from sparsefed.protocol.manifest_transfer import decompress_manifest
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.storage.metadata import MetadataStore, MetadataUnavailableError
from sparsefed.storage.watches import repeat_on_change

_RETRY_SECONDS, _RESTART_SECONDS = 0.2, 5.0

_logger = structlog.get_logger()

ModelTask = Callable[[CoordinatorContext], Coroutine[Any, Any, object]]


async def read_registry(metadata: MetadataStore) -> ModelRegistry:
    """Return an empty one during a restore."""
    settings = await run_query(metadata, FleetStore.settings)
    return settings.models if settings else ModelRegistry()


async def load_context(context: CoordinatorContext, model_id: int) -> CoordinatorContext:
    """Return the context of `model_id`, from that of any model.

    Raise ModelRemovedError or UnknownModelError.
    """
    default_context = context.default_context or context
    if model_id == DEFAULT_MODEL_ID:
        return default_context
    contexts = default_context.added_contexts
    model = await ModelStore(context.metadata, model_id).read_stored_model()
    if model is None:
        contexts.pop(model_id, None)
        is_removed = model_id in (await read_registry(context.metadata)).list_removed_ids()
        error_type = ModelRemovedError if is_removed else UnknownModelError
        raise error_type(f"the cluster has no model with the ID {model_id}")
    cached = contexts.get(model_id)
    if cached is None or cached.model_version != model.version:
        manifest = decompress_manifest(model.manifest)
        cached = contexts[model_id] = default_context.select_model(
            model_id, manifest, model.version
        )
    return cached


async def run_for_added_models(context: CoordinatorContext, run: ModelTask) -> NoReturn:
    """Keep one task of `run`, which never returns, for each added model. An error restarts it."""
    tasks: dict[int, tuple[CoordinatorContext, asyncio.Task[None]]] = {}

    async def repeat_task(model_context: CoordinatorContext) -> None:
        with structlog.contextvars.bound_contextvars(model_id=model_context.model_id):
            while True:
                try:
                    await run(model_context)
                except MetadataUnavailableError:
                    await asyncio.sleep(_RETRY_SECONDS)
                except Exception:
                    _logger.exception("model_task_failed")
                    await asyncio.sleep(_RESTART_SECONDS)

    async def update_tasks() -> None:
        # A replacement writes the settings too.
        registry = await read_registry(context.metadata)
        current = {m.model_id: await load_context(context, m.model_id) for m in registry.added}
        for model_id, (model_context, task) in list(tasks.items()):
            if current.get(model_id) is not model_context:
                task.cancel()
                del tasks[model_id]
            if model_id not in current:
                context.added_contexts.pop(model_id, None)
                await asyncio.to_thread(shutil.rmtree, model_context.cache_directory, True)
        for model_id in current.keys() - tasks.keys():
            tasks[model_id] = current[model_id], asyncio.create_task(repeat_task(current[model_id]))

    try:
        await repeat_on_change(context.metadata, [context.fleet.settings.key], update_tasks)
    finally:
        for _, task in tasks.values():
            task.cancel()
