"""The sites of a generated fleet: their sizes, uplinks and outages."""

import math

import numpy as np
from numpy.typing import NDArray

# Site sizes grow from 1 to about 90 devices, and 40,000 devices have 900 sites.
_SITE_GROWTH = 20
_UPLINK_BITS_PER_SECOND = (0.3e6, 20e6)
_OFFLINE_SHARE = 0.1
_MEAN_OUTAGE_ROUND_COUNT = 3
_RETURN_PROBABILITY = 1 / _MEAN_OUTAGE_ROUND_COUNT
_OUTAGE_PROBABILITY = _RETURN_PROBABILITY * _OFFLINE_SHARE / (1 - _OFFLINE_SHARE)


def get_site_index(device_index: int) -> int:
    return math.isqrt(_SITE_GROWTH * device_index)


class Sites:
    """The public arrays have one item per device, which is equal within a site."""

    def __init__(self, device_count: int, generator: np.random.Generator) -> None:
        self._generator = generator
        self._indices = np.fromiter(map(get_site_index, range(device_count)), np.intp)
        slowest, fastest = _UPLINK_BITS_PER_SECOND
        self.uplink_bytes_per_second = slowest / 8 * (fastest / slowest) ** self.draw_shares()
        self.is_online = self.draw_shares() >= _OFFLINE_SHARE
        self.has_returned = np.zeros(device_count, bool)

    def draw_shares(self) -> NDArray[np.float64]:
        return self._generator.random(self._indices.item(-1) + 1)[self._indices]

    def advance_round(self) -> None:
        shares = self.draw_shares()
        self.has_returned = ~self.is_online & (shares < _RETURN_PROBABILITY)
        self.is_online = self.has_returned | (self.is_online & (shares >= _OUTAGE_PROBABILITY))
