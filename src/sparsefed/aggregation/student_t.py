"""Student's t distribution, for intervals from a few independent groups."""

import math

import numpy as np

_POINT_COUNT = 4_096


def compute_t_quantile(tail: float, freedom: float) -> float:
    """Return the value that is exceeded with the probability `tail`. `freedom` is at least 1."""
    # With t = sqrt(freedom) * cot(angle), the density is proportional to a power of the sine.
    angles = np.linspace(0, math.pi / 2, _POINT_COUNT + 1)
    masses = np.append(0, np.cumsum(np.sin((angles[1:] + angles[:-1]) / 2) ** (freedom - 1)))
    return math.sqrt(freedom) / math.tan(np.interp(2 * tail * masses[-1], masses, angles))
