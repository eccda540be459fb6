import gc
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from sparsefed.compression.codec import encode_sparse
from sparsefed.coordinator.downloads import differences
from sparsefed.coordinator.leader.retention import RETAINED_VERSION_COUNT
from tests.support.operated_cluster import MANIFEST

pytestmark = pytest.mark.integration


async def test_memory_stops_growing_after_the_retained_versions(tmp_path, monkeypatch):
    payload = encode_sparse(np.array([1]), np.array([1]))

    async def read_version_history(_context, first, last):
        versions = range(first, last + 1)
        return [SimpleNamespace(version=item, checksums=[0], moves=None) for item in versions]

    async def read_payloads(_blobs, _moves):
        return [payload] * MANIFEST.shell_count

    async def measure_bytes_after_downloads(versions):
        for version in versions:
            difference = await store.read_difference(
                differences.DifferenceKey(0, version, version + 1)
            )
            assert difference.payload == payload
        gc.collect()
        return tracemalloc.get_traced_memory()[0]

    monkeypatch.setattr(differences, "read_version_history", read_version_history)
    monkeypatch.setattr(differences, "read_payloads", read_payloads)
    context = SimpleNamespace(
        manifest=MANIFEST, cache_directory=tmp_path, model_version=0, blobs=None
    )
    store, version_count = differences.DifferenceStore(context), RETAINED_VERSION_COUNT * 5 // 4
    tracemalloc.start()
    try:
        first_bytes = await measure_bytes_after_downloads(range(version_count))
        last_bytes = await measure_bytes_after_downloads(range(version_count, 3 * version_count))
    finally:
        tracemalloc.stop()

    assert last_bytes < 1.2 * first_bytes
