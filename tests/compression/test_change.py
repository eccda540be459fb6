import numpy as np
import pytest

from sparsefed.compression.change import MAXIMUM_STEP, round_change
from sparsefed.compression.codec import add_payload

SIZE = 1_500_000


@pytest.mark.parametrize(("size", "nonzero_count"), [(162_500, 1_625), (SIZE, SIZE // 10)])
def test_small_change_and_change_of_a_dense_update_stay_exact(size, nonzero_count):
    change = np.arange(size, dtype=np.int32)
    assert round_change(change, nonzero_count, size) is None
    np.testing.assert_array_equal(change, np.arange(size))


def test_narrow_slice_of_a_larger_model_keeps_a_fifth_of_its_values():
    change = np.arange(155_000, dtype=np.int32)
    round_change(change, 1_550, 1_625_000)
    assert np.count_nonzero(change) == pytest.approx(31_000, rel=0.05)


@pytest.mark.parametrize("limit", [0, 1, 1000, 2**30 - MAXIMUM_STEP])
def test_encoding_equals_the_rounded_change_which_is_within_one_step(limit):
    exact = np.random.default_rng(0).integers(-limit, limit, SIZE, np.int32, endpoint=True)
    change, decoded = exact.copy(), np.zeros_like(exact)
    rounded = round_change(change, SIZE // 100, SIZE)
    add_payload(decoded, rounded.multiples)
    np.testing.assert_array_equal(rounded.step * decoded, change)
    assert np.abs(change - exact).max() < rounded.step


def test_small_values_keep_their_mean_in_half_a_bit_each():
    values = [-5, 3, 0, -20, 40]
    change = np.tile(np.int32(values), SIZE // len(values))
    rounded = round_change(change, SIZE // 100, SIZE)
    assert change.reshape(-1, len(values)).mean(axis=0) == pytest.approx(values, rel=0.1)
    assert 8 * len(rounded.multiples) < SIZE / 2
