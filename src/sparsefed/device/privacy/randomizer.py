"""PrivUnitG: pure local differential privacy for the direction of a vector.

The algorithm is from Asi, Feldman and Talwar, "Optimal Algorithms for Mean Estimation under Local
Differential Privacy" (2022). For a unit vector v, two probabilities p and q, and the threshold
gamma below which a standard normal value has the probability q:

1. With the probability p, draw alpha from N(0, 1) restricted to alpha >= gamma. Otherwise draw it
   from N(0, 1) restricted to alpha < gamma.
2. Draw Z from N(0, I), and replace its component along v: V = Z + (alpha - <Z, v>) v.

Privacy. Let phi be the density of N(0, I). V differs from Z only in the weights of two half-spaces,
so its density at x is

    phi(x) p / (1 - q)    if <x, v> >= gamma,
    phi(x) (1 - p) / q    otherwise.

phi does not depend on v. With p, q >= 1/2, the densities for two inputs therefore differ by a
factor of at most p / (1 - p) * q / (1 - q). That is exp(epsilon) for

    p / (1 - p) = exp((1 - s) epsilon)  and  q / (1 - q) = exp(s epsilon),  with any s in [0, 1].

Utility. E[V] = m v, with m = pdf(gamma) (p / (1 - q) - (1 - p) / q). All other components have a
variance of 1, so `calibrate_randomizer` takes the s with the largest m. The paper also scales V by
1 / m, and has the variance 1 / dimension; a positive factor does not change the signs below.

Only the signs of V's largest values leave `randomize_change`. That is post-processing, and it hides
the low bits of the floating-point arithmetic, for which there is no proof.
"""

import functools
import math
from collections.abc import Callable
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.top_k import select_top_k

if TYPE_CHECKING:
    from statistics import NormalDist

RandomSource = Callable[[int], bytes]
"""Returns so many random bytes. On a real device, it is `os.urandom`."""

_SPLIT_COUNT = 200
_CHUNK_SIZE = 1 << 14


@functools.cache
def _get_normal() -> "NormalDist":
    # The module and its imports take 0.5 MB, which a device without local privacy saves.
    from statistics import NormalDist

    return NormalDist()


class Calibration(NamedTuple):
    cap_probability: float
    """p."""
    tail_probability: float
    """1 - q. For a large epsilon, q itself would round to 1."""

    @property
    def threshold(self) -> float:
        """gamma."""
        return -_get_normal().inv_cdf(self.tail_probability)

    @property
    def mean_component(self) -> float:
        """m."""
        cap, tail = self
        return _get_normal().pdf(self.threshold) * (cap / tail - (1 - cap) / (1 - tail))


@functools.cache
def calibrate_randomizer(epsilon: float) -> Calibration:
    def split_epsilon(share: float) -> Calibration:
        return Calibration(
            cap_probability=1 / (1 + math.exp(-(1 - share) * epsilon)),
            tail_probability=1 / (1 + math.exp(share * epsilon)),
        )

    candidates = (split_epsilon(index / _SPLIT_COUNT) for index in range(_SPLIT_COUNT + 1))
    return max(candidates, key=lambda candidate: candidate.mean_component)


def draw_sample(
    change: NDArray[np.float32], calibration: Calibration, source: RandomSource
) -> NDArray[np.float32]:
    """Return V for the direction of `change`, which is overwritten.

    A change that is zero or not finite gets a random direction, so it has the same guarantee.
    """
    if not 0 < (peak := float(np.maximum(change.max(), -change.min()))) < math.inf:
        _fill_normal(change, source)
    else:
        change /= peak  # The squares can then neither overflow nor all round to 0.
    change /= math.sqrt(_compute_dot_product(change, change))
    branch, position = _draw_uniform(2, source).tolist()
    if branch < calibration.cap_probability:
        alpha = -_get_normal().inv_cdf(position * calibration.tail_probability)
    else:
        alpha = _get_normal().inv_cdf(position * (1 - calibration.tail_probability))
    sample = np.empty_like(change)
    _fill_normal(sample, source)
    change *= alpha - _compute_dot_product(sample, change)
    sample += change
    return sample


def randomize_change(
    change: NDArray[np.float32],
    epsilon: float,
    nonzero_count: int,
    magnitude: float,
    source: RandomSource,
) -> None:
    """Replace `change` with `magnitude` times the signs of its sample's largest values."""
    sample = draw_sample(change, calibrate_randomizer(epsilon), source)
    indices = select_top_k(sample, nonzero_count)
    change.fill(0)
    change[indices] = np.copysign(np.float32(magnitude), sample[indices])


def _draw_uniform(count: int, source: RandomSource) -> NDArray[np.float64]:
    """Return odd multiples of 2**-53, which are never 0 or 1."""
    integers = (np.frombuffer(source(8 * count), "<u8") >> 11) | 1
    return np.asarray(integers * 2.0**-53, np.float64)


def _fill_normal(values: NDArray[np.float32], source: RandomSource) -> None:
    """The Box-Muller transform. NumPy's own generators are not cryptographic."""
    for start in range(0, len(values), _CHUNK_SIZE):
        chunk = values[start : start + _CHUNK_SIZE]
        radii, angles = _draw_uniform(len(chunk) + len(chunk) % 2, source).reshape(2, -1)
        radii, angles = np.sqrt(-2 * np.log(radii)), 2 * np.pi * angles
        chunk[:] = np.concatenate([radii * np.cos(angles), radii * np.sin(angles)])[: len(chunk)]


def _compute_dot_product(first: NDArray[np.float32], second: NDArray[np.float32]) -> float:
    return float(np.einsum("i,i", first, second, dtype=np.float64))
