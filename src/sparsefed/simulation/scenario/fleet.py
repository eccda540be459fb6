"""The static properties of a scenario's devices. Every shard derives the same fleet."""

import math
from collections import Counter
from dataclasses import dataclass
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from sparsefed.simulation.scenario.definition import FleetEvent, FleetSection, Scenario
from sparsefed.units import SECONDS_PER_DAY

# Standard deviations of the logarithm: between sites, and between the devices of one site.
_BANDWIDTH_SPREAD = (1.0, 0.5)
_LATENCY_SPREAD = (0.6, 0.3)
_TRAINING_SPREAD = (0.3, 0.3)
_LOSS_SPREAD = 1.0


class RandomStream(IntEnum):
    """Independent streams of a scenario's seed, so that one key does not change other draws."""

    FLEET = 101
    EVENT = 102
    AVAILABILITY = 103
    DEVICE_FAULTS = 104
    NODE_FAULTS = 105
    ENROLLMENT = 106


@dataclass(frozen=True, slots=True)
class LinkProfile:
    """A device's radio conditions. The probabilities are per request."""

    bytes_per_second: float
    latency_seconds: float
    request_loss: float
    response_loss: float
    transfer_cut: float


@dataclass(frozen=True, slots=True)
class DeviceProfile:
    index: int
    site_index: int
    tier: int
    link: LinkProfile
    training_seconds: float
    clock_skew_seconds: float
    join_seconds: float
    """The time of the first boot, from the run's start."""
    is_faulty: bool
    events: tuple[FleetEvent, ...]

    @property
    def site(self) -> str:
        return f"site{self.site_index:03}"


def create_generator(seed: int, stream: RandomStream, index: int = 0) -> np.random.Generator:
    return np.random.default_rng([seed, stream, index])


class Fleet:
    """Draws all devices at once, as arrays. `get_profile` materializes one of them."""

    def __init__(self, scenario: Scenario) -> None:
        section = self._section = scenario.fleet
        self._generator = create_generator(scenario.seed, RandomStream.FLEET)
        device_count = section.device_count
        self._sites = self._generator.permutation(_assign_sites(section))
        self._tiers = self._generator.permutation(_assign_tiers(section))
        self._bandwidths = self._draw_factors(*_BANDWIDTH_SPREAD)
        self._latencies = self._draw_factors(*_LATENCY_SPREAD)
        self._training_factors = self._draw_factors(*_TRAINING_SPREAD)
        self._loss_offsets = self._draw_loss_offsets()
        self._skews = self._generator.uniform(-1, 1, device_count) * section.clock_skew_seconds
        join_seconds = self._generator.uniform(0, scenario.days * SECONDS_PER_DAY, device_count)
        self._join_seconds = join_seconds * self._draw_subset(section.late_join_share)
        self._is_faulty = self._draw_subset(section.faulty_share)
        self._event_sites = [
            _select_event_sites(scenario, index) for index in range(len(section.events))
        ]

    def count_tiers(self) -> Counter[int]:
        return Counter(self._tiers.tolist())

    def get_profile(self, index: int) -> DeviceProfile:
        section = self._section
        site_index = int(self._sites[index])
        loss_factor = 1 + float(self._loss_offsets[index])
        link = LinkProfile(
            float(section.bandwidth_kbit_per_second * 1000 / 8 * self._bandwidths[index]),
            float(section.latency_seconds * self._latencies[index]),
            section.request_loss * loss_factor,
            section.response_loss * loss_factor,
            section.transfer_cut * loss_factor,
        )
        event_sites = zip(section.events, self._event_sites, strict=True)
        return DeviceProfile(
            index=index,
            site_index=site_index,
            tier=int(self._tiers[index]),
            link=link,
            training_seconds=float(section.training_seconds * self._training_factors[index]),
            clock_skew_seconds=float(self._skews[index]),
            join_seconds=float(self._join_seconds[index]),
            is_faulty=bool(self._is_faulty[index]),
            events=tuple(event for event, sites in event_sites if site_index in sites),
        )

    def _draw_factors(self, site_spread: float, device_spread: float) -> NDArray[np.float64]:
        """Return log-normal factors whose median over the fleet is 1."""
        by_site = self._generator.normal(0, site_spread, self._section.site_count)[self._sites]
        logarithms = by_site + self._generator.normal(0, device_spread, len(by_site))
        factors: NDArray[np.float64] = np.exp(logarithms - np.median(logarithms))
        return factors

    def _draw_loss_offsets(self) -> NDArray[np.float64]:
        """Return a skewed offset per site, at least -1, whose mean over the fleet is 0."""
        factors = self._draw_factors(_LOSS_SPREAD, 0)
        offsets: NDArray[np.float64] = factors / factors.mean() - 1
        largest_loss = max(
            self._section.request_loss, self._section.response_loss, self._section.transfer_cut
        )
        # No site may get more than half of the way from the mean loss to a certain loss.
        largest_increase = largest_loss * float(offsets.max())
        if largest_increase > (headroom := (1 - largest_loss) / 2):
            offsets *= headroom / largest_increase
        return offsets

    def _draw_subset(self, share: float) -> NDArray[np.bool_]:
        device_count = self._section.device_count
        return self._generator.permutation(device_count) < round(share * device_count)


def _assign_sites(section: FleetSection) -> NDArray[np.int64]:
    """Give every site one device, and distribute the others by Zipf's law."""
    weights = np.arange(1.0, section.site_count + 1) ** -section.site_size_skew
    sizes = 1 + _apportion(section.device_count - section.site_count, weights)
    return np.repeat(np.arange(section.site_count), sizes)


def _assign_tiers(section: FleetSection) -> NDArray[np.int64]:
    tiers = sorted(section.tier_shares)
    shares = np.array([section.tier_shares[tier] for tier in tiers])
    return np.repeat(tiers, _apportion(section.device_count, shares))


def _apportion(total: int, weights: NDArray[np.float64]) -> NDArray[np.int64]:
    """Return counts that add up to `total`, each within 1 of its proportional share."""
    bounds = np.rint(total * np.cumsum(weights) / weights.sum()).astype(np.int64)
    return np.ediff1d(bounds, to_begin=bounds[0])


def _select_event_sites(scenario: Scenario, event_index: int) -> set[int]:
    site_count = scenario.fleet.site_count
    # Rounding first keeps a product such as 0.15 * 20 = 3.0000000000000004 at 3 sites.
    count = math.ceil(round(scenario.fleet.events[event_index].site_share * site_count, 6))
    generator = create_generator(scenario.seed, RandomStream.EVENT, event_index)
    return set(generator.permutation(site_count)[:count].tolist())
