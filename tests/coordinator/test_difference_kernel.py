import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from sparsefed.compression.codec import BLOCK_SIZE, encode_sparse
from sparsefed.coordinator.downloads import differences
from tests.support.bounds_checks import run_with_bounds_checks


def generate_payload(generator, size, count, magnitude):
    span = max(int(size ** generator.uniform(0.5, 1.2)), count)
    indices = np.unique(size - 1 - generator.integers(min(span, size), size=count))
    magnitudes = generator.integers(magnitude // 2 + 1, magnitude + 1, len(indices))
    return encode_sparse(indices, magnitudes * generator.choice([-1, 1], len(indices)))


def compose_random_moves():
    generator, results = np.random.default_rng(0), []
    for size in 1, 70, 40_000, BLOCK_SIZE, 2 * BLOCK_SIZE + 9:
        manifest = SimpleNamespace(shell_bounds=(0, size), index_dtype=np.dtype(np.int8))
        context = SimpleNamespace(manifest=manifest, cache_directory=Path(), model_version=0)
        store = differences.DifferenceStore(context)
        for count in 0, 1, 2, 9, 300, 5_000, min(size, 150_000):
            for magnitude in 1, 3, 127:
                first, *others = (
                    generate_payload(generator, size, count, magnitude) for _ in range(4)
                )
                # A concatenated payload has indices that are not ascending.
                payloads = [b"", first + others[0], *others]
                moves = [store._decode_moves(0, payload) for payload in payloads]
                results.append(store._compose_moves(0, moves))
    return results


def compare_kernel_with_numpy():
    differences.compile_differences(1_625_000)
    expected = compose_random_moves()
    assert "numba" not in sys.modules
    differences.compile_differences(16_250_000)
    differences.encode_dense = differences.encode_sparse = None
    assert compose_random_moves() == expected


def test_kernel_has_the_bytes_of_numpy_and_stays_within_its_arrays():
    run_with_bounds_checks(compare_kernel_with_numpy)
