"""Which devices are in a control group, and which ones report. Any node computes the same.

A multiplicative hash maps each device number to a position from 0 to 1. The control groups are the
two ends of that range, so a larger share keeps their members. The hash spreads any run of numbers
evenly, so even a pilot has the configured shares, and a site's devices are in all groups.
"""

from typing import Any

import numpy as np

from sparsefed.protocol.impact import ImpactGroup

SAMPLE_SIZE = 8_192
"""About so many devices of each group report, in a fleet of any size."""

# The fraction of the square root of 2. The sample of the fleet's totals uses the golden ratio.
_MULTIPLIER = 1_779_033_703
_MODULUS = 2**32
_CHUNK_SIZE = 2**18


def find_group(device_number: int, control_share: float) -> ImpactGroup:
    position = _compute_position(device_number)
    if position < control_share / 2:
        return ImpactGroup.WITHOUT_VERSION
    return ImpactGroup.REACTIVE if position >= 1 - control_share / 2 else ImpactGroup.FLEET


def is_sampled(device_number: int, device_count: int) -> bool:
    return bool(_is_in_sample(_compute_position(device_number), device_count))


def list_sample(device_count: int) -> list[int]:
    """Return the numbers of the devices that report, whatever the control share is."""
    numbers: list[int] = []
    for start in range(0, device_count, _CHUNK_SIZE):
        chunk = np.arange(start, min(start + _CHUNK_SIZE, device_count), dtype=np.int64)
        numbers += chunk[_is_in_sample(_compute_position(chunk), device_count)].tolist()
    return numbers


def _compute_position(device_number: Any) -> Any:
    return (device_number * _MULTIPLIER + _MODULUS // 2) % _MODULUS / _MODULUS


def _is_in_sample(position: Any, device_count: int) -> Any:
    """The sample is both ends of the range, and its middle."""
    distance, width = abs(position - 0.5), SAMPLE_SIZE / max(device_count, 1)
    return (distance <= width / 2) | (distance >= 0.5 - width)
