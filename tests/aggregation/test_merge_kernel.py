from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sparsefed.aggregation.merge_kernel import add_updates
from sparsefed.benchmark.updates import UpdateSpec, compute_reference_sum, generate_payload
from sparsefed.compression.codec import BLOCK_SIZE, MAXIMUM_MAGNITUDE, encode_sparse
from sparsefed.compression.varint import CodecError
from tests.support.bounds_checks import run_with_bounds_checks
from tests.support.vectors import generate_sparse_vectors

pytestmark = pytest.mark.integration


@settings(max_examples=40, deadline=None)
@given(st.lists(generate_sparse_vectors(is_ternary=True) | generate_sparse_vectors(), max_size=4))
def test_sum_equals_a_dense_reference(vectors):
    size = max((size for size, _, _ in vectors), default=1)
    sums, expected = np.ones((2, size), np.int64)
    for _, indices, values in vectors:
        expected[indices] += values

    add_updates(sums, b"".join(encode_sparse(indices, values) for _, indices, values in vectors))

    assert np.array_equal(sums, expected)


def test_more_values_than_one_group_holds():
    size = BLOCK_SIZE + 1000
    specs = [UpdateSpec(number, 0, size, size // 4, 1 << 30) for number in range(40)]
    sums = np.zeros(size, np.int64)
    add_updates(sums, b"".join(map(generate_payload, specs)))
    assert np.array_equal(sums, compute_reference_sum(specs, size))


@pytest.mark.parametrize("mean_gap", [1, 3, 100, 350, 1000, 2000])
def test_many_blocks_of_every_density(mean_gap):
    """More than 1,024 blocks, of which half have a gap of several tiles."""
    generator, size = np.random.default_rng(mean_gap), 2 * BLOCK_SIZE + 5
    sums, expected = np.zeros((2, size), np.int64)
    payloads = []
    for count in generator.integers(1, 700, 1100):
        indices = np.cumsum(generator.geometric(1 / mean_gap, count))
        indices[count // 2 :] += generator.choice([0, 70_000])
        indices += generator.integers(size - indices[-1])
        values = generator.choice([-1, 1], count) * generator.integers(1, MAXIMUM_MAGNITUDE)
        expected[indices] += values
        payloads.append(encode_sparse(indices, values))

    add_updates(sums, b"".join(payloads))

    assert np.array_equal(sums, expected)


def test_index_outside_the_sum_is_an_error():
    payload = encode_sparse(np.array([3, 10]), np.array([1, -1]))
    with pytest.raises(CodecError, match="outside"):
        add_updates(np.zeros(10, np.int64), payload)


def add_damaged_payloads():
    generator, size = np.random.default_rng(0), 20_000
    sums = np.zeros(size, np.int64)
    index_sets = [np.sort(generator.choice(5000, count, replace=False)) for count in (1, 30, 400)]
    for indices in (*index_sets, np.arange(0, size, 1500)):
        payload = encode_sparse(indices, generator.choice([-7, 7], len(indices)))
        for bit_index in range(8 * len(payload)):
            damaged = bytearray(payload)
            damaged[bit_index // 8] ^= 1 << bit_index % 8
            with suppress(CodecError):
                add_updates(sums, damaged)
        for length in range(1, len(payload)):
            with pytest.raises(CodecError):
                add_updates(sums, payload[:length])


def test_no_flipped_bit_or_truncation_makes_the_kernel_leave_an_array():
    run_with_bounds_checks(add_damaged_payloads)
