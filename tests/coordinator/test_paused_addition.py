"""A model that is added during a pause."""

import pytest
from msgspec.structs import replace

from sparsefed.coordinator.state.control import change_settings
from sparsefed.coordinator.state.model_contexts import load_context
from sparsefed.operations.models.changes import add_model, list_models
from sparsefed.operations.models.messages import AdditionRequest


@pytest.mark.parametrize(("paused_ids", "expected"), [((0, 1), True), ((0,), False), ((1,), False)])
async def test_added_model_is_paused_only_if_all_others_are(harness, paused_ids, expected):
    request = AdditionRequest(harness.manifest.to_json(), None, {"budget_share": 0.3})
    await add_model(harness.context, "second", request)
    for model_id in paused_ids:
        context = await load_context(harness.context, model_id)
        await change_settings(context, lambda old: replace(old, paused=True))
    await add_model(harness.context, "third", request)
    assert (await list_models(harness.context))[-1].paused == expected
