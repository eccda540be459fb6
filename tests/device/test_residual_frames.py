import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sparsefed.device.state.residual_frames import add_frames, encode_frames

LARGE_SIZE = 1 << 20


@settings(max_examples=60)
@given(
    size=st.sampled_from([1, 70_000, LARGE_SIZE, LARGE_SIZE + 1, LARGE_SIZE + 20]),
    typical=st.sampled_from([0, 127, 128, 300, 2**15, 2**30]),
    outlier=st.sampled_from([0, -128, 128, -(2**15), 2**15 - 1, 2**30, -(2**30)]),
)
def test_round_trip_is_exact(size, typical, outlier):
    residual = np.random.default_rng(0).integers(-typical, typical, size, np.int32, endpoint=True)
    residual[::-1000] = outlier
    target = np.full(size, 5, np.int32)
    add_frames(target, encode_frames(residual), size)
    np.testing.assert_array_equal(target, residual + 5)


@pytest.mark.parametrize("dtype", ["<i1", "<i2", "<i4"])
def test_plain_frames_of_a_large_residual_are_read(dtype):
    residual = np.random.default_rng(0).integers(-127, 128, LARGE_SIZE).astype(dtype)
    target = np.zeros(LARGE_SIZE, np.int32)
    add_frames(target, (chunk.tobytes() for chunk in np.split(residual, 16)), LARGE_SIZE)
    np.testing.assert_array_equal(target, residual)


def test_rare_large_values_add_little_to_one_byte_per_value():
    residual = np.random.default_rng(0).normal(0, 55, LARGE_SIZE).astype(np.int32)
    residual[::10_000] = 100_000
    assert sum(map(len, encode_frames(residual))) < 1.1 * LARGE_SIZE
