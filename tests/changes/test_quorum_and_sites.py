"""A fixed quorum changes the plan, and with it the minimum budget of a site."""

import pytest
from msgspec.structs import replace

from sparsefed.budget.pace import Pace
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.state.control import change_settings
from sparsefed.errors import InputError
from tests.changes.test_site_budgets import MANIFEST, read_minimum_bytes, set_pace
from tests.coordinator.test_concurrent_settings import store_site
from tests.support.coordinator_harness import CoordinatorHarness


async def test_quorum_that_raises_the_minimum_above_a_site_budget_is_refused(tmp_path):
    settings = Settings(daily_bytes=100_000)
    harness = await CoordinatorHarness.create(tmp_path, (128,) * 4, settings, MANIFEST)
    try:
        await set_pace(harness, Pace.NORMAL, 40_000)
        await change_settings(harness.context, lambda old: replace(old, quorum=5000))
        await store_site(harness, SiteSettings(daily_bytes=await read_minimum_bytes(harness)))

        with pytest.raises(InputError, match="the site 'site'"):
            await change_settings(harness.context, lambda old: replace(old, quorum=None))
    finally:
        await harness.context.metadata.close()
