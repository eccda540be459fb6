"""When a simulated device can reach the network."""

import math

import numpy as np

from sparsefed.simulation.scenario.definition import FleetEvent
from sparsefed.units import SECONDS_PER_DAY

_MEAN_OFFLINE_SECONDS = 1800.0


class Availability:
    """Alternates between online and offline periods of exponential length, and adds outages.

    Times are seconds from the run's start. Successive queries must not go back in time.
    """

    def __init__(
        self, online_share: float, events: tuple[FleetEvent, ...], generator: np.random.Generator
    ) -> None:
        self._online_share = online_share
        self._generator = generator
        self._outages = [event for event in events if event.kind == "outage"]
        self._is_online = bool(generator.random() < online_share)
        self._period_end = self._draw_period_seconds()

    def is_online(self, seconds: float) -> bool:
        while self._period_end <= seconds:
            self._is_online = not self._is_online
            self._period_end += self._draw_period_seconds()
        day = seconds / SECONDS_PER_DAY
        return self._is_online and not any(
            0 <= day - outage.at_day < outage.duration_days for outage in self._outages
        )

    def _draw_period_seconds(self) -> float:
        if not self._is_online:
            return self._generator.exponential(_MEAN_OFFLINE_SECONDS)
        if self._online_share == 1:
            return math.inf
        odds = self._online_share / (1 - self._online_share)
        return self._generator.exponential(_MEAN_OFFLINE_SECONDS * odds)
