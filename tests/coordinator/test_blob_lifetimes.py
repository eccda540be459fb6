"""When the blobs of a model expire, also while backups hold them."""

import numpy as np
import pytest
from msgspec.structs import replace

from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.leader.retention import save_checkpoint
from sparsefed.coordinator.leader.rounds import advance_round
from sparsefed.coordinator.models.blob_holds import HOLD_VERSION_COUNT
from sparsefed.coordinator.models.head_transitions import request_replacement
from sparsefed.coordinator.models.keys import HEAD_KEY, MODEL_KEY
from sparsefed.coordinator.models.live_blobs import (
    CHECKPOINT_KIND,
    INITIAL_WEIGHTS_KIND,
    compute_watermarks,
    list_live_blobs,
)
from sparsefed.coordinator.models.records import (
    Head,
    ModelHealth,
    Replacement,
    StoredModel,
    StoredQuality,
)
from sparsefed.coordinator.state.model_contexts import load_context
from sparsefed.coordinator.state.records import encode_value
from sparsefed.coordinator.state.view import read_view, write_head
from sparsefed.operations.backup.snapshot import begin_backup
from sparsefed.operations.changes.messages import ModelRequest, UndoRequest
from sparsefed.operations.changes.model import request_new_model, request_undo
from sparsefed.operations.models.changes import remove_model
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.blobs import BlobPointer, is_garbage
from sparsefed.storage.metadata import get_key_range
from tests.coordinator.test_added_models import create_harnesses
from tests.support.coordinator_harness import START_TIME


async def test_blob_of_an_unlisted_kind_is_refused(harness):
    with pytest.raises(ValueError, match="no kind 'unlisted'"):
        await harness.context.write_blob("unlisted", 0, b"content")


async def test_abandoned_backups_do_not_extend_each_others_holds(harness):
    context = harness.context
    for version in range(0, 4 * HOLD_VERSION_COUNT, HOLD_VERSION_COUNT // 2):
        view = await read_view(context)
        assert await write_head(context, view, replace(view.head, version=version))
        assert await save_checkpoint(context, version, b"")
        await begin_backup(context, f"backup{version}")

    watermarks, _ = await list_live_blobs(context.model)
    assert watermarks[CHECKPOINT_KIND] == version - HOLD_VERSION_COUNT


async def test_only_the_initial_weights_of_the_current_and_the_previous_model_stay(tmp_path):
    first, second = await create_harnesses(tmp_path)
    directory, store = BlobDirectory(tmp_path / "blobs"), second.context.model
    prefix = store.get_blob_kind(INITIAL_WEIGHTS_KIND)

    async def collect_garbage():
        watermarks, pointers = await list_live_blobs(store)
        directory.delete_garbage(watermarks)
        assert {pointer.key for pointer in pointers} <= directory.list_keys()
        return {key for key in directory.list_keys() if key.startswith(prefix)}

    async def publish_replacement():
        await collect_garbage()
        context = second.context
        while (view := await store.read_head()).replacement:
            await advance_round(context, Publisher(context), await read_view(context), START_TIME)
        second.context = await load_context(first.context, 1)
        model = await store.read_stored_model()
        assert model.version == view.version
        pointers = model.initial_weights, model.previous.initial_weights
        assert await collect_garbage() == {pointer.key for pointer in pointers if pointer}
        return model

    for index in range(4):
        weights = np.full(first.manifest.parameter_count, index / 100, "<f4").tobytes()
        request = ModelRequest(
            manifest=first.manifest.to_json(),
            initial_weights=weights,
            setting_changes={},
            allow_below_quorum=True,
            observed_model_version=index,
        )
        assert await request_new_model(second.context, request, None)
        model = await publish_replacement()
    request = UndoRequest(
        setting_changes={},
        allow_below_quorum=True,
        observed_model_version=model.version,
        previous_model_version=model.previous.version,
    )
    assert await request_undo(second.context, request)
    await publish_replacement()

    # A restore writes the head, then the blobs, and only then the model's record.
    await store.metadata.transact({}, {}, [get_key_range(store.key_prefix + MODEL_KEY)])
    assert len(await collect_garbage()) == 2


def test_pending_initial_weights_with_the_number_of_an_earlier_release_stay():
    pending = StoredModel(0, b"new", b"", BlobPointer(f"{INITIAL_WEIGHTS_KIND}/0/{0:032}", 1))
    head = request_replacement(Head(version=9, model_version=5), Replacement(pending, {}), True)
    values = {HEAD_KEY: encode_value(head), MODEL_KEY: encode_value(StoredModel(5, b"old", b""))}

    assert not is_garbage(pending.initial_weights.key, compute_watermarks(values))


async def test_background_write_creates_no_key_of_a_removed_model(tmp_path):
    first, second = await create_harnesses(tmp_path)
    await remove_model(first.context, "second")

    await save_checkpoint(second.context, 16, b"")
    await second.context.model.write_health(ModelHealth(1, False, 1), 0)
    await second.context.model.write_quality([(StoredQuality(1, {}), 0)])

    assert await first.context.metadata.read_range("models/", "models0") == []
