"""Keeps the sites' budgets in a node's configuration directory current."""

import asyncio

import structlog

from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.cluster.config.site_budget_file import save_site_budgets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import read_view
from sparsefed.storage.watches import repeat_on_change

_logger = structlog.get_logger()


async def maintain_site_budget_file(config: ClusterConfig, context: CoordinatorContext) -> None:
    # A cluster without devices may await a restore, so it keeps the file. A restore has no view.
    saved_digest = b""

    async def save_budgets() -> None:
        nonlocal saved_digest
        view = await read_view(context)
        if view.control.sites_digest != saved_digest and any(view.control.device_counts.values()):
            try:
                await asyncio.to_thread(save_site_budgets, config, view.sites)
                saved_digest = view.control.sites_digest
            except OSError as error:
                remedy = f"let the node read and write {config.directory}"
                _logger.error("configuration_not_saved", error=str(error), remedy=remedy)

    await repeat_on_change(context.metadata, [context.fleet.sites.key], save_budgets)
