import zlib

import numpy as np
import pytest

from sparsefed.compression.change import add_change, encode_change

SIZE = 1 << 16


def decode_change(data, size):
    values = np.zeros(size, np.int32)
    add_change(values, data, size)
    return values


@pytest.mark.parametrize("size", [1, SIZE])
@pytest.mark.parametrize(
    "limit", [0, 1, 127, 128, 1000, 2**15 - 1, 2**15, 2**23 - 1, 2**23, 2**31 - 1]
)
def test_encoding_is_lossless(size, limit):
    change = np.random.default_rng(0).integers(-limit, limit, size, np.int32, endpoint=True)
    change[0], change[-1] = -limit - 1, limit
    np.testing.assert_array_equal(decode_change(encode_change(change), size), change)


def test_encoding_of_a_sparse_change_is_lossless():
    change = np.zeros(SIZE, np.int32)
    change[[0, 999, SIZE - 2]] = 1, -(2**30), 2**30
    np.testing.assert_array_equal(decode_change(encode_change(change), SIZE), change)


@pytest.mark.parametrize("scale", [0.3, 3, 30])
def test_encoding_is_within_a_quarter_of_the_entropy(scale):
    change = np.rint(np.random.default_rng(0).laplace(0, scale, SIZE)).astype(np.int32)
    counts = np.unique(change, return_counts=True)[1]
    entropy_bits = -(counts * np.log2(counts / SIZE)).sum()
    assert 8 * len(encode_change(change)) < 1.25 * entropy_bits


@pytest.mark.parametrize("bit_count", [7, 15, 23])
@pytest.mark.parametrize("excess", [0, 1])
@pytest.mark.parametrize("sign", [-1, 1])
def test_planes_are_the_fewest_that_hold_the_codes(bit_count, excess, sign):
    change = np.random.default_rng(0).integers(-99, 99, 1000, np.int32)
    change[5] = sign * (2**bit_count + excess) - (sign > 0)
    codes = ((change << 1) ^ (change >> 31)).astype("<u4")
    plane_count = (bit_count + 1) // 8 + excess
    data = encode_change(change)
    assert data[0] == plane_count
    assert zlib.decompress(data[1:]) == codes.view("u1").reshape(-1, 4).T[:plane_count].tobytes()


@pytest.mark.parametrize("density", [0, 0.1, 1])
@pytest.mark.parametrize("target_size", [1, 1000, SIZE])
def test_change_is_added_as_far_as_the_target_holds_it(density, target_size):
    generator = np.random.default_rng(0)
    change = generator.integers(-128, 128, SIZE, np.int32) * (generator.random(SIZE) < density)
    target = generator.integers(-(2**20), 2**20, target_size, np.int32)
    expected = target + change[:target_size]
    add_change(target, encode_change(change), SIZE)
    np.testing.assert_array_equal(target, expected)
