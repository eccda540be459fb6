import numpy as np
import pytest

from sparsefed.compression.change import decode_change, encode_change

SIZE = 1 << 16


@pytest.mark.parametrize("size", [1, SIZE])
@pytest.mark.parametrize("limit", [0, 1, 127, 128, 1000, 2**23, 2**31 - 1])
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
