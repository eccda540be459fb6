"""A large model's sum has 32 bits until a value could overflow them."""

from types import SimpleNamespace

import numpy as np
import pytest
import xxhash

from sparsefed.compression.codec import BLOCK_SIZE, encode_dense
from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.models.records import Segment, StagedUpdate
from sparsefed.coordinator.state.partial_sums import PartialSum, encode_partial_sum
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.blob_directory import LocalBlobStore

SIZE = BLOCK_SIZE + 1
LARGE = 2**30 - 1


@pytest.mark.parametrize("is_partial_sum", [False, True])
@pytest.mark.parametrize(
    ("updates", "item_size"),
    [
        ([(LARGE, -LARGE), (-LARGE, LARGE)] * 3, 4),
        ([(LARGE, -LARGE)] * 2 + [(1, -1)], 4),
        ([(LARGE, -LARGE)] * 2 + [(2, -2)], 8),
        ([(-LARGE, 5)] * 3, 8),
    ],
)
async def test_sum_and_its_digest_are_exact(tmp_path, updates, item_size, is_partial_sum):
    merge = Merge(SimpleNamespace(parameter_count=SIZE, shell_bounds=(0, SIZE)))
    blobs, expected = LocalBlobStore(tmp_path), np.zeros(SIZE, "<i8")
    for index, values in enumerate(updates):
        vector, key = np.pad(values, (0, SIZE - len(values))), str(index)
        expected += vector
        payload = encode_dense(vector)
        update = StagedUpdate(index, 1, compute_digest(payload), 1, None, 0, len(payload))
        segments = {key: Segment(await blobs.write("segment", 0, payload), [update])}
        if is_partial_sum:
            await merge.add_partial_sum(PartialSum(encode_partial_sum([key], vector)), segments)
        else:
            await merge.add_segments(blobs, segments)

    assert np.array_equal(merge.sums, expected)
    assert merge.sums.itemsize == item_size
    assert merge.compute_digests() == [xxhash.xxh3_128_digest(expected.data)]
