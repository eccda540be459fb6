import asyncio
import dataclasses
import math

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from sparsefed.compression.codec import encode_dense
from sparsefed.coordinator.leader import distributed_merge
from sparsefed.coordinator.leader.distributed_merge import DistributedMerge
from sparsefed.coordinator.leader.partial_sum_service import PartialSumService
from sparsefed.coordinator.models.keys import get_segment_prefix
from sparsefed.coordinator.models.records import Segment, StagedUpdate
from sparsefed.coordinator.state.partial_sums import PartialSum, SumRequest, encode_partial_sum
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.blobs import BlobUnavailableError

pytestmark = pytest.mark.integration

WRITER_NAMES = ("leader", "first", "second")


class CountingBlobStore:
    def __init__(self, blobs):
        self.read_names = []
        self._blobs = blobs

    async def read(self, pointer):
        self.read_names.append(pointer.writer_name)
        return await self._blobs.read(pointer)


class InProcessCluster:
    """A leader and two peers, each of which holds the segments that it wrote."""

    def __init__(self, context):
        self.blobs = {name: CountingBlobStore(context.blobs) for name in WRITER_NAMES}
        self.services = {
            name: PartialSumService(context.manifest, self.blobs[name], context.cache_directory)
            for name in WRITER_NAMES
        }
        self.merge = DistributedMerge(
            dataclasses.replace(context, blobs=self.blobs["leader"], merge_peers=self)
        )
        self.response_count = 0
        self._context = context
        self._random = np.random.default_rng(0)
        self._vectors = {}

    def select_peer(self, writer_name):
        return None if writer_name == "leader" else writer_name

    async def request_sum(self, name, body, timeout_seconds):
        response = await self.services[name].handle_request(body)
        self.response_count += 1
        return response

    async def create_segments(self, base_version, count_per_writer, density=1.0):
        """At full density, two segments are larger than a partial sum."""
        size, segments = self._context.manifest.parameter_count, {}
        for name in WRITER_NAMES * count_per_writer:
            vector = self._random.integers(-9000, 9000, size) * (
                self._random.random(size) < density
            )
            payload = encode_dense(vector)
            blob = await self._context.blobs.write("segment", base_version, payload)
            key = f"{get_segment_prefix(base_version)}{len(self._vectors)}"
            digest = compute_digest(payload)
            update = StagedUpdate(len(self._vectors), 1, digest, 3, None, 0, len(payload))
            segments[key] = Segment(msgspec.structs.replace(blob, writer_name=name), [update])
            self._vectors[key] = vector
        return segments

    async def check_sum(self, segments):
        merge = await self.merge.compute_sum(segments)
        assert np.array_equal(merge.sums, sum(self._vectors[key] for key in segments))
        assert merge.count_shell_updates() == [len(segments)] * 3


@pytest.fixture
def cluster(harness):
    return InProcessCluster(harness.context)


@given(st.lists(st.tuples(st.integers(0, 63), st.sampled_from([-1, 0]), st.booleans()), max_size=3))
def test_chunks_keep_the_extreme_values_of_every_integer_type(extremes):
    sums = np.zeros(20_000, np.int64)
    for index, (exponent, offset, is_negative) in enumerate(extremes):
        value = min(2**exponent + offset, 2**63 - 1)
        sums[index * 9000] = ~value if is_negative else value
    decoded = np.zeros_like(sums)
    PartialSum(encode_partial_sum([], sums)).add_to(decoded)
    assert np.array_equal(decoded, sums)


async def test_each_node_reads_only_its_own_segments_once(cluster):
    for base_version in (0, 1):
        segments = await cluster.create_segments(base_version, 2)
        await cluster.merge.add_early(segments)
        while any(len(blobs.read_names) < 3 * base_version + 2 for blobs in cluster.blobs.values()):
            await asyncio.sleep(0.001)
        await cluster.check_sum(segments | await cluster.create_segments(base_version, 1))
    assert all(blobs.read_names == [name] * 6 for name, blobs in cluster.blobs.items())


async def test_leader_fetches_segments_that_are_smaller_than_a_partial_sum(cluster):
    await cluster.check_sum(await cluster.create_segments(0, 2, density=0.01))
    assert cluster.response_count == 0


async def test_leader_fetches_small_shares_before_the_seal_until_they_grow(cluster):
    await cluster.check_sum(await cluster.create_segments(0, 2, density=0.01))
    read_names = cluster.blobs["leader"].read_names
    read_names.clear()
    segments = await cluster.create_segments(1, 1, density=0.5)
    await cluster.merge.add_early(segments)
    while len(read_names) < len(segments):
        await asyncio.sleep(0.001)
    await cluster.check_sum(segments | await cluster.create_segments(1, 2))
    assert sorted(read_names) == sorted([*WRITER_NAMES, "leader", "leader"])
    assert cluster.response_count == 2


async def test_seal_starts_the_addition_of_a_batch_that_is_not_full(cluster, monkeypatch):
    monkeypatch.setattr(distributed_merge, "_ARRIVAL_GAP_SECONDS", math.inf)
    segments = await cluster.create_segments(0, 1, density=0.002)
    for is_sealing, expected_names in (False, []), (True, ["leader"]):
        await cluster.merge.add_early(segments, is_sealing)
        await cluster.merge._finish_addition()
        assert cluster.blobs["leader"].read_names == expected_names
    await cluster.check_sum(segments | await cluster.create_segments(0, 1, density=0.002))
    assert len(cluster.blobs["leader"].read_names) == 6


async def test_leader_adds_the_share_of_a_failed_peer_until_a_probe_succeeds(cluster):
    async def fail(body):
        raise BlobUnavailableError("timeout")

    cluster.services["first"].handle_request = fail
    await cluster.check_sum(await cluster.create_segments(0, 2))
    del cluster.services["first"].handle_request
    await cluster.check_sum(await cluster.create_segments(1, 2))
    assert cluster.blobs["leader"].read_names.count("first") == 4

    response_count = cluster.response_count
    await cluster.merge.add_early({})
    while cluster.response_count == response_count:
        await asyncio.sleep(0.001)
    await cluster.check_sum(await cluster.create_segments(2, 2))
    assert sorted(cluster.blobs["leader"].read_names) == ["first"] * 4 + ["leader"] * 6


async def test_partial_sum_of_other_segments_is_ignored(cluster):
    handle_request = cluster.services["first"].handle_request

    async def omit_one_segment(body):
        request = msgspec.msgpack.decode(body, type=SumRequest)
        request.segments.popitem()
        return await handle_request(msgspec.msgpack.encode(request))

    cluster.services["first"].handle_request = omit_one_segment
    await cluster.check_sum(await cluster.create_segments(0, 2))


async def test_peer_forgets_the_segments_that_another_leader_requested(cluster):
    segments = await cluster.create_segments(0, 2)
    request = msgspec.msgpack.encode(SumRequest(segments, is_final=True))
    response = await cluster.services["first"].handle_request(request)
    assert PartialSum(response).get_keys() == set(segments)
    await cluster.check_sum(segments)
    assert "first" not in cluster.blobs["leader"].read_names


async def test_repeated_computation_adds_nothing_twice(cluster):
    segments = await cluster.create_segments(0, 2)
    await cluster.check_sum(segments)
    await cluster.check_sum(segments | await cluster.create_segments(0, 2))
    await cluster.check_sum(segments)


async def test_peer_discards_a_sum_whose_addition_failed_halfway(cluster, monkeypatch):
    def add_and_fail(merge, *arguments):
        merge.sums[0] += 1
        raise MemoryError

    segments = await cluster.create_segments(0, 2)
    share = {key: item for key, item in segments.items() if item.blob.writer_name == "first"}
    request = msgspec.msgpack.encode(SumRequest(share, is_final=False))
    with monkeypatch.context() as patch:
        patch.setattr("sparsefed.coordinator.leader.merge.Merge._add_payloads", add_and_fail)
        with pytest.raises(MemoryError):
            await cluster.services["first"].handle_request(request)
    await cluster.check_sum(segments)


@pytest.mark.parametrize("change", [{"offset": 1}, {"size": 9}, {"size": 10**6}, {"digest": b"0"}])
async def test_payload_that_differs_from_its_stored_digest_is_not_merged(cluster, change):
    segments = await cluster.create_segments(0, 1)
    key, segment = next(iter(segments.items()))
    updates = [msgspec.structs.replace(segment.updates[0], **change)]
    altered = segments | {key: msgspec.structs.replace(segment, updates=updates)}

    with pytest.raises(BlobUnavailableError, match="does not hold the acknowledged update"):
        await cluster.merge.compute_sum(altered)

    await cluster.check_sum(segments)
