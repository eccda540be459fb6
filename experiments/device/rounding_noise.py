"""The cost of rounding on its worst input: local changes that are dense and of equal size.

Eight devices descend a noisy quadratic with top-1% updates and error feedback.
"""

import numpy as np

from sparsefed.compression.change import round_change
from sparsefed.compression.top_k import select_top_k

SIZE, DEVICE_COUNT, ROUND_COUNT, RATE = 1_500_000, 8, 100, 0.01


def measure_error(is_rounded, noise_factor):
    """Return the remaining distance to the optimum, as a share of the first."""
    generator = np.random.default_rng(0)
    distance = 1e4 * generator.standard_normal(SIZE, np.float32)
    noise = noise_factor * 1e4 * generator.standard_normal(2 * SIZE, np.float32)
    residuals = np.zeros((DEVICE_COUNT, SIZE), np.int32)
    for _ in range(ROUND_COUNT):
        published = distance.copy()
        for residual in residuals:
            change = (RATE * (published + noise[generator.integers(SIZE) :][:SIZE])).astype("i4")
            if is_rounded:
                round_change(change, SIZE // 100, SIZE)
            residual += change
            indices = select_top_k(residual, SIZE // 100)
            values = np.sign(residual[indices]) * int(np.abs(residual[indices]).mean())
            residual[indices] -= values
            distance[indices] -= values / DEVICE_COUNT
    return float(distance.std() / 1e4)


if __name__ == "__main__":
    for factor in (0.0, 3.0):
        exact, rounded = measure_error(False, factor), measure_error(True, factor)
        print(f"gradient noise {factor}: exact {exact:.3f}, rounded {rounded:.3f}", flush=True)
