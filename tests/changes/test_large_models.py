"""A model that a command accepts can be published, backed up, restored and downloaded."""

import dataclasses
import secrets
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from sparsefed.aggregation.optimizer import create_state
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.leader.checkpoint_format import encode_state, estimate_checkpoint_bytes
from sparsefed.errors import InputError
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.operations.backup.archive import read_archive, write_archive
from sparsefed.operations.backup.messages import BlobBatch
from sparsefed.operations.changes.requests import replace_model, undo_replacement
from sparsefed.storage.blob_transport import FORMAT_VERSION, HEADER, FrameType, _receive_frame
from tests.support.devices.replacing_agent import SAME_SIZE
from tests.support.operated_cluster import MANIFEST, run_operated_cluster
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

AMPLE_BYTES = 10**9


def create_manifest(parameter_count):
    return Manifest((TensorSpec("weight", (parameter_count // 1000, 1000)),), widths=(1.0,))


@pytest.mark.parametrize("index_limit", [31, 1000])
def test_estimate_bounds_the_checkpoint(index_limit):
    manifest = dataclasses.replace(MANIFEST, index_limit=index_limit)
    size = len(encode_state(create_state(manifest)))
    assert size <= estimate_checkpoint_bytes(manifest) <= size + 1024


def test_model_above_the_limit_is_refused_before_anything_changes(tmp_path):
    manifest, error = create_manifest(90_000_000), "the limit is 1,073,741,824"
    with pytest.raises(InputError, match=error):
        LocalCluster.create(tmp_path / "new", 1, manifest, Settings(daily_bytes=AMPLE_BYTES))
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        with pytest.raises(InputError, match=error):
            replace_model(cluster.client, manifest, None, {"daily_bytes": AMPLE_BYTES}, True)
        assert not cluster.client.get_status().is_sealed


def test_backup_file_can_hold_a_blob_above_512_mib(tmp_path):
    size = 530 * 2**20
    write_archive(path := tmp_path / "backup", [BlobBatch({"blob": memoryview(bytes(size))})])
    try:
        assert [len(part.blobs["blob"]) for part in read_archive(path)] == [size]
    finally:
        path.unlink()


async def test_node_receives_a_blob_above_512_mib():
    size, chunk = 530 * 2**20, bytes(2**20)
    header = HEADER.pack(FORMAT_VERSION, FrameType.WRITE, size, b"checkpoint")
    stream = SimpleNamespace(receive=AsyncMock(side_effect=[header, *[chunk] * 530]))
    assert len((await _receive_frame(stream)).body) == size


def test_undo_is_refused_if_a_later_device_cannot_download_the_manifest(tmp_path):
    manifest = dataclasses.replace(MANIFEST, attributes={"notes": secrets.token_hex(40_000)})
    with run_separate_nodes(create_config(tmp_path, manifest, node_count=1)) as cluster:
        cluster.enroll([("first", "Oslo", 128)])
        replace_model(cluster.client, SAME_SIZE, None, {}, True)
        for _ in range(2):
            undo_replacement(cluster.client, {}, True)
        cluster.enroll([("later", "Oslo", 128)])
        with pytest.raises(InputError, match="a device can receive at most"):
            undo_replacement(cluster.client, {}, True)
