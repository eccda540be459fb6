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


def get_device_id(device_index: int) -> str:
    return f"benchmark-{device_index}"


def get_site_index(device_index: int) -> int:
    return math.isqrt(_SITE_GROWTH * device_index)


def get_site_name(site_index: int) -> str:
    return f"site-{site_index}"


class Sites:
    """`indices` has each device's site, in random order. The other arrays have an item per site."""

    def __init__(self, device_count: int, generator: np.random.Generator) -> None:
        self._generator = generator
        self._count = get_site_index(device_count - 1) + 1
        first_devices = np.ceil(np.arange(self._count) ** 2 / _SITE_GROWTH).astype(np.int64)
        sizes = np.diff(first_devices, append=device_count)
        self.indices = np.arange(self._count, dtype=np.int32).repeat(sizes)
        generator.shuffle(self.indices)
        slowest, fastest = _UPLINK_BITS_PER_SECOND
        self.uplink_bytes_per_second = slowest / 8 * (fastest / slowest) ** self.draw_shares()
        self.is_online = self.draw_shares() >= _OFFLINE_SHARE
        self.has_returned = np.zeros(self._count, bool)

    def select_region(self, share: float, first_number: int) -> NDArray[np.intp]:
        """Return `share` of the devices, from the first sites, but none below `first_number`."""
        last_site = np.quantile(self.indices, share, method="lower")
        return first_number + np.flatnonzero(self.indices[first_number:] <= last_site)

    def draw_shares(self) -> NDArray[np.float64]:
        return self._generator.random(self._count)

    def advance_round(self) -> None:
        shares = self.draw_shares()
        self.has_returned = ~self.is_online & (shares < _RETURN_PROBABILITY)
        self.is_online = self.has_returned | (self.is_online & (shares >= _OUTAGE_PROBABILITY))
