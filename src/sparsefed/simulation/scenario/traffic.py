"""Synthetic Wi-Fi telemetry: non-IID sites, heavy tails and surges with precursors.

A device's series depends only on the seed, its index and its site's index, so a shard generates
only its own devices. Load is the sum of four sources:

- background traffic of the clients present, with daily and weekly cycles and slow drift;
- meetings, whose attendees associate a few rows before their traffic starts (the precursor);
- site-wide events: broadcasts with the same precursor, and nightly backups;
- Pareto-distributed bursts, which nothing predicts.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry.measurements import Telemetry
from sparsefed.units import SECONDS_PER_DAY

START_TIME = 1_767_571_200.0  # Monday, 2026-01-05 00:00 UTC.
INTERVAL_SECONDS = 300
DEFAULT_COLUMNS = ("downlink_mbps", "client_count")
COLUMNS = (*DEFAULT_COLUMNS, "uplink_mbps", "noise_dbm")

_ROWS_PER_DAY = SECONDS_PER_DAY // INTERVAL_SECONDS
_ROWS_PER_HOUR = _ROWS_PER_DAY // 24
_ROWS_PER_SLOT = _ROWS_PER_HOUR // 2  # Meetings start on the hour and the half hour.
_SLOTS_PER_WEEK = 7 * _ROWS_PER_DAY // _ROWS_PER_SLOT
_MAXIMUM_BURST_MBPS = 500.0
_SITE_STREAM, _DEVICE_STREAM = 0, 1

_Series = NDArray[np.float64]


@dataclass(frozen=True)
class _SiteKind:
    share: float
    clients_per_device: float
    opening_hour: float
    closing_hour: float
    midday_factor: float
    weekend_factor: float
    meeting_probability: float  # Per slot, at full occupancy.


_SITE_KINDS = {
    "office": _SiteKind(0.36, 16.0, 8.5, 17.5, 0.65, 0.04, 0.25),
    "meeting_rooms": _SiteKind(0.26, 3.5, 8.0, 18.0, 0.8, 0.02, 0.55),
    "support_center": _SiteKind(0.12, 22.0, 6.5, 21.5, 0.9, 0.55, 0.08),
    "training_center": _SiteKind(0.08, 8.0, 9.0, 16.5, 0.4, 0.15, 0.4),
    "depot": _SiteKind(0.10, 5.0, 5.0, 22.0, 0.85, 0.7, 0.04),
    "restaurant": _SiteKind(0.08, 7.0, 7.5, 15.5, 4.5, 0.06, 0.1),
}


@dataclass(frozen=True)
class _Site:
    """What the devices of one site have in common."""

    kind: _SiteKind
    occupancy: _Series  # About 1 in opening hours.
    mbps_per_client: float
    video_mbps: float
    broadcast_rows: NDArray[np.int64]
    backup_row: int  # Within the day.
    maximum_lead_rows: int  # How early attendees associate.


def generate_telemetry(
    seed: int,
    device_index: int,
    site_index: int,
    day_count: float = 28.0,
    pattern_change_day: float | None = None,
    columns: Sequence[str] = DEFAULT_COLUMNS,
) -> Telemetry:
    """Return `day_count` days of telemetry from `START_TIME`, with `columns` out of `COLUMNS`.

    From `pattern_change_day` days after `START_TIME`, every site has another kind, other hours
    and other meeting schedules, attendees arrive earlier, and video needs more bandwidth.
    """
    row_count = round(day_count * _ROWS_PER_DAY)
    values = _generate_values(seed, device_index, site_index, row_count, False, columns)
    if pattern_change_day is not None:
        change_row = round(pattern_change_day * _ROWS_PER_DAY)
        changed_values = _generate_values(seed, device_index, site_index, row_count, True, columns)
        values[change_row:] = changed_values[change_row:]
    return Telemetry(START_TIME, INTERVAL_SECONDS, tuple(columns), values)


def _generate_values(
    seed: int,
    device_index: int,
    site_index: int,
    row_count: int,
    is_changed: bool,
    columns: Sequence[str],
) -> NDArray[np.float32]:
    site = _generate_site(seed, site_index, row_count, is_changed)
    generator = np.random.default_rng([seed, _DEVICE_STREAM, device_index, is_changed])

    residents = site.kind.clients_per_device * generator.lognormal(0, 0.65) * site.occupancy
    residents += np.sqrt(residents) * _generate_correlated_noise(generator, row_count, 0.88)
    residents = np.maximum(residents, 0)
    attendees, video = _generate_meetings(generator, site, residents)
    clients = residents + attendees

    activity = np.exp(0.33 * _generate_correlated_noise(generator, row_count, 0.85))
    downlink = 0.1 + site.mbps_per_client * clients * activity + video
    downlink += _generate_bursts(generator, clients) + _generate_backups(generator, site)
    downlink *= generator.lognormal(0, 0.14, row_count)

    series = {
        "downlink_mbps": downlink,
        "client_count": np.rint(clients) + generator.integers(4),  # Printers and sensors.
    }
    if not series.keys() >= set(columns):
        series["uplink_mbps"] = (0.1 * downlink + 0.4 * video) * generator.lognormal(
            0, 0.3, row_count
        )
        series["noise_dbm"] = generator.normal(-95 + 1.5 * np.log1p(clients), 1.0)
    return np.stack([series[name] for name in columns], axis=1, dtype=np.float32)


@lru_cache(maxsize=1024)
def _generate_site(seed: int, site_index: int, row_count: int, is_changed: bool) -> _Site:
    generator = np.random.default_rng([seed, _SITE_STREAM, site_index, is_changed])
    kinds = list(_SITE_KINDS.values())
    kind = kinds[generator.choice(len(kinds), p=[kind.share for kind in kinds])]
    occupancy = _generate_occupancy(generator, kind, row_count)
    hours = np.arange(0, row_count, _ROWS_PER_HOUR)
    has_broadcast = generator.random(len(hours)) < 0.015 * np.minimum(occupancy[hours], 1)
    return _Site(
        kind=kind,
        occupancy=occupancy,
        mbps_per_client=generator.lognormal(-1.35, 0.5),
        video_mbps=generator.lognormal(1.1 if is_changed else 0.65, 0.3),
        broadcast_rows=hours[has_broadcast],
        backup_row=_ROWS_PER_HOUR * int(generator.integers(5)),
        maximum_lead_rows=6 if is_changed else 4,
    )


def _generate_occupancy(generator: np.random.Generator, kind: _SiteKind, row_count: int) -> _Series:
    hour = np.arange(_ROWS_PER_DAY) / _ROWS_PER_HOUR - generator.normal(0, 0.8)
    is_open = (1 + np.tanh(1.2 * (hour - kind.opening_hour))) / 2
    is_open *= (1 + np.tanh(0.9 * (kind.closing_hour - hour))) / 2
    midday = 1 + (kind.midday_factor - 1) * np.exp(-2 * (hour - 12.5) ** 2)

    day_count = -(-row_count // _ROWS_PER_DAY)
    week = np.concatenate([generator.lognormal(0, 0.2, 5), [kind.weekend_factor] * 2])
    drift = generator.normal(0, 0.02, day_count).cumsum()
    attendance = np.resize(week, day_count) * generator.lognormal(drift, 0.18)
    return np.outer(attendance, is_open * midday).ravel()[:row_count]


def _generate_meetings(
    generator: np.random.Generator, site: _Site, residents: _Series
) -> tuple[_Series, _Series]:
    """Return the attendee count and the video traffic of meetings and site-wide broadcasts."""
    row_count = len(residents)
    slots = np.arange(0, row_count, _ROWS_PER_SLOT)
    probability = site.kind.meeting_probability * np.minimum(site.occupancy[slots], 1)
    probability *= np.where(slots % _ROWS_PER_HOUR == 0, 0.65, 0.35)
    is_weekly = np.resize(generator.random(_SLOTS_PER_WEEK), len(slots)) < probability
    is_held = generator.random(len(slots)) < np.where(is_weekly, 0.88, probability)

    starts = np.concatenate([slots[is_held], site.broadcast_rows])
    sizes = generator.lognormal(1.75, 0.55, len(starts))
    sizes[len(starts) - len(site.broadcast_rows) :] += 0.5 * residents[site.broadcast_rows]
    stops = starts + _ROWS_PER_SLOT * generator.geometric(0.6, len(starts)).clip(max=4)

    group_count = 3  # Attendees arrive in groups, so the client count rises in steps.
    leads = generator.integers(1, site.maximum_lead_rows + 1, (group_count, len(starts)))
    attendees = _sum_pulses(row_count, starts - leads, stops, sizes / group_count)
    rates = site.video_mbps * generator.lognormal(generator.normal(0, 0.25), 0.4, len(starts))
    rates *= generator.random(len(starts)) < 0.87  # The rest are precursors without a surge.
    return attendees, _sum_pulses(row_count, starts, stops, sizes * rates)


def _generate_bursts(generator: np.random.Generator, clients: _Series) -> _Series:
    starts = np.flatnonzero(generator.random(len(clients)) < 0.001 + 0.0025 * np.sqrt(clients))
    stops = starts + generator.geometric(0.5, len(starts))
    rates = np.minimum(4 * (1 + generator.pareto(1.35, len(starts))), _MAXIMUM_BURST_MBPS)
    return _sum_pulses(len(clients), starts, stops, rates)


def _generate_backups(generator: np.random.Generator, site: _Site) -> _Series:
    day = np.zeros(_ROWS_PER_DAY)
    if generator.random() < 0.3:
        stop = site.backup_row + generator.integers(4, 13)
        day[site.backup_row : stop] = generator.lognormal(2.6, 0.4)
    return np.resize(day, len(site.occupancy))


def _generate_correlated_noise(
    generator: np.random.Generator, row_count: int, correlation: float
) -> _Series:
    """Return a unit-variance AR(1) series, as a convolution with its truncated impulse response."""
    kernel = correlation ** np.arange(32.0)
    noise = generator.standard_normal(row_count + len(kernel) - 1)
    return np.convolve(noise, kernel / np.linalg.norm(kernel), mode="valid")


def _sum_pulses(
    row_count: int, starts: NDArray[np.int64], stops: NDArray[np.int64], heights: _Series
) -> _Series:
    """Return the sum of rectangular pulses on rows `[start, stop)`. The arguments broadcast."""
    starts, stops, heights = (
        array.ravel() for array in np.broadcast_arrays(starts, stops, heights)
    )
    steps = np.bincount(starts.clip(0, row_count).astype(np.intp), heights, row_count + 1)
    steps -= np.bincount(stops.clip(0, row_count).astype(np.intp), heights, row_count + 1)
    total: _Series = steps[:row_count].cumsum()
    return total.clip(min=0.0)  # Rounding can leave a negative remainder.
