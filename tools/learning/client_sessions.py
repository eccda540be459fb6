"""Wi-Fi traffic as the sum of the flows of simulated client sessions.

It was written without reading the built-in generator or the forecaster's inputs, so that it shows
whether a design fits only that generator. Do not adapt it to the product.

Surges with a precursor: clients associate some minutes before a meeting streams, and synchronize
some minutes after they arrive. Scheduled: nightly backups, and calls on the half hour. Without a
precursor: heavy-tailed downloads, software rollouts to a whole site, and sudden crowds.

    python -m tools.learning.client_sessions OUTPUT_DIRECTORY --columns 2
"""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from sparsefed.telemetry.measurements import Telemetry, format_timestamp

COLUMNS = (
    "traffic_mbps",
    "client_count",
    "uplink_mbps",
    "association_count",
    "flow_count",
    "airtime_percent",
    "retry_percent",
    "signal_dbm",
    "noise_dbm",
    "temperature_celsius",
)
HORIZON_STEPS = 2
DAY_COUNT = 24
SITE_COUNT = 40
START_TIME = 1_741_132_800.0  # A Wednesday, 00:00 UTC.
MINUTES_PER_ROW = 5
MINUTES_PER_DAY = 1440


@dataclass(frozen=True)
class SiteKind:
    share: float
    arrival_peaks: tuple[tuple[float, float], ...]  # Mean and deviation, in local hours.
    median_session_minutes: float
    weekend_factor: float
    meetings_per_day: float


SITE_KINDS = {
    "office": SiteKind(0.55, ((8.8, 0.8), (9.5, 1.5), (13.4, 0.7), (15, 1.5)), 130, 0.05, 2.0),
    "plant": SiteKind(0.15, ((5.9, 0.3), (13.9, 0.3), (21.9, 0.3), (12, 6)), 200, 0.6, 0.4),
    "hotel": SiteKind(0.15, ((7, 1), (18.5, 2), (21.5, 1.2)), 110, 1.2, 0.6),
    "store": SiteKind(0.15, ((12.3, 1.2), (17.2, 1.5), (14, 3)), 22, 1.5, 0.1),
}


@dataclass(frozen=True)
class Site:
    kind: SiteKind
    utc_offset_minutes: int
    arrivals_per_day: np.ndarray  # At a median access point, for each day.
    activity: np.ndarray  # For each day, relative to a working day.
    capacity_mbps: float
    rollout_minutes: np.ndarray


def create_site(seed: int, site_index: int, day_count: int) -> Site:
    random = np.random.default_rng([seed, 1, site_index])
    kinds = list(SITE_KINDS.values())
    kind = kinds[random.choice(len(kinds), p=[kind.share for kind in kinds])]
    is_weekend = (np.arange(day_count) + 1) % 7 >= 5  # Day 0 is the Tuesday before `START_TIME`.
    activity = np.where(is_weekend, kind.weekend_factor, 1.0) * random.lognormal(0, 0.2, day_count)
    activity[random.random(day_count) < 0.03] = 0.01  # Closures.
    return Site(
        kind=kind,
        utc_offset_minutes=60 * int(random.integers(-8, 10)),
        arrivals_per_day=activity * random.lognormal(0, 0.8) * 3000 / kind.median_session_minutes,
        activity=activity,
        capacity_mbps=float(random.choice([50, 100, 300, 600])),
        rollout_minutes=random.uniform(0, day_count * MINUTES_PER_DAY, day_count // 5),
    )


class AccessPoint:
    """Accumulates sessions and flows for each minute of local time."""

    def __init__(self, site: Site, random: np.random.Generator) -> None:
        self.site, self.random = site, random
        self.day_starts = MINUTES_PER_DAY * np.arange(len(site.activity))
        self.minute_count = MINUTES_PER_DAY * len(site.activity)
        totals = np.zeros((6, self.minute_count))
        self.demand, self.uplink, self.flows, self.clients, self.signal_sum, self.joins = totals
        self.median_signal = random.uniform(-70, -52)

    def add_visitors(self) -> None:
        random, kind = self.random, self.site.kind
        counts = random.poisson(self.site.arrivals_per_day * random.lognormal(0, 1.0))
        days = np.repeat(self.day_starts, counts)
        weights = random.dirichlet([3] * len(kind.arrival_peaks))
        hours = random.normal(*random.choice(kind.arrival_peaks, len(days), p=weights).T)
        starts = days + 60 * hours
        durations = kind.median_session_minutes * random.lognormal(0, 0.8, len(days))
        self._add_sessions(starts, starts + durations)

    def add_meetings(self) -> None:
        random = self.random
        rate = self.site.kind.meetings_per_day * random.choice([0.1, 0.5, 2.5])
        for day in np.repeat(self.day_starts, random.poisson(rate * self.site.activity)):
            start = day + 30 * random.integers(17, 35) + random.normal(3, 3)
            end = start + random.choice([25, 50, 85])
            size = 2 + int(random.lognormal(1.6, 0.7))
            self._add_sessions(start - random.gamma(3, 4, size), end + random.gamma(1, 4, size))
            if random.random() < 0.65:  # The other meetings are precursors without a surge.
                self._add_flows(start, end, size * random.lognormal(0.2, 0.5), 0.35)

    def add_crowds(self) -> None:
        random = self.random
        for start in random.uniform(0, self.minute_count, random.poisson(len(self.day_starts) / 9)):
            size, end = random.integers(15, 70), start + random.uniform(10, 45)
            self._add_sessions(start + random.uniform(0, 2, size), end + random.uniform(0, 5, size))
            self._add_flows(start + 1, end, size * random.lognormal(-0.7, 0.5), 0.3)

    def add_fixed_equipment(self) -> None:
        random = self.random
        count = random.poisson(0.9)
        self.clients += count
        self.signal_sum += count * self.median_signal
        self.demand += count * random.gamma(0.5, 0.02, self.minute_count)
        if count and random.random() < 0.35:  # A nightly backup.
            starts = self.day_starts + 60 * random.integers(0, 5)
            starts = starts + random.uniform(0, 4, len(starts))
            durations = random.uniform(8, 40) * random.lognormal(0, 0.3, len(starts))
            self._add_flows(starts, starts + durations, random.lognormal(2.7, 0.7), 0.95)

    def measure_columns(self) -> np.ndarray:
        """Return the values of `COLUMNS` for each minute."""
        random, count, capacity = self.random, self.minute_count, self.site.capacity_mbps
        traffic = capacity * np.tanh(self.demand * random.lognormal(0, 0.25, count) / capacity)
        uplink = traffic * self.uplink / np.maximum(self.demand, 1e-6)
        signal = np.where(self.clients > 0, self.signal_sum / np.maximum(self.clients, 1), -95)
        interference = np.abs(self._draw_smooth_noise(180))
        link_mbps = np.interp(signal, [-85, -45], [30, 500])
        airtime = 100 * np.tanh(traffic / link_mbps + 0.002 * self.clients + 0.07 * interference)
        retries = (2 + 0.2 * airtime + 3 * interference) * random.lognormal(0, 0.3, count)
        noise = -95 + 3 * interference + random.normal(0, 1, count)
        temperature = 44 + 3 * self._draw_smooth_noise(600)  # Unrelated to the traffic.
        counters = [self.clients, uplink, MINUTES_PER_ROW * self.joins, self.flows]
        return np.column_stack([traffic, *counters, airtime, retries, signal, noise, temperature])

    def _add_sessions(self, starts: np.ndarray, ends: np.ndarray) -> None:
        random, count = self.random, len(starts)
        self.clients += self._sum_intervals(starts, ends, 1)
        self.joins += self._sum_intervals(starts, starts + 1, 1)
        signals = random.normal(self.median_signal, 7, count)
        self.signal_sum += self._sum_intervals(starts, ends, signals)
        intensity = random.lognormal(0, 0.8, count)
        self._add_flows(starts, ends, 0.03 * intensity, 0.3)

        def add_client_flows(owners, flow_starts, minutes, median_mbps, uplink_share) -> None:
            flow_ends = np.minimum(flow_starts + minutes, ends[owners])
            rates = median_mbps * random.lognormal(0, 0.6, len(owners))
            self._add_flows(flow_starts, flow_ends, rates, uplink_share)

        def draw_flow_starts(flows_per_hour: float) -> tuple[np.ndarray, np.ndarray]:
            counts = random.poisson(flows_per_hour * intensity * (ends - starts) / 60)
            owners = np.repeat(np.arange(count), counts)
            return owners, random.uniform(starts[owners], ends[owners])

        owners, times = draw_flow_starts(3)  # Browsing.
        add_client_flows(owners, times, random.exponential(3, len(owners)), 0.6, 0.1)
        owners, times = draw_flow_starts(0.12)  # Calls, on the half hour.
        times = 30 * np.ceil(times / 30) + random.exponential(2, len(owners))
        add_client_flows(owners, times, random.uniform(15, 55, len(owners)), 2.2, 0.45)
        owners, times = draw_flow_starts(0.04)  # Downloads.
        add_client_flows(owners, times, 1 + 2 * random.pareto(1.3, len(owners)), 18, 0.03)
        owners = np.flatnonzero(random.random(count) < 0.25)  # Synchronization after arrival.
        times = starts[owners] + random.gamma(4, 3, len(owners))
        add_client_flows(owners, times, random.gamma(2, 2.5, len(owners)), 4, 0.4)
        for minute in self.site.rollout_minutes:
            owners = np.flatnonzero((starts < minute) & (minute < ends))
            add_client_flows(owners, minute + random.exponential(4, len(owners)), 9, 8, 0.02)

    def _add_flows(self, starts, ends, mbps, uplink_share: float) -> None:
        demand = np.maximum(self._sum_intervals(starts, ends, mbps), 0)
        self.demand += demand
        self.uplink += uplink_share * demand
        self.flows += self._sum_intervals(starts, ends, 1)

    def _sum_intervals(self, starts, ends, values) -> np.ndarray:
        """Return, for each minute, the sum of the `values` whose interval contains it."""
        steps = np.zeros(self.minute_count + 1)
        for minutes, sign in ((starts, 1), (np.maximum(starts, ends), -1)):
            np.add.at(steps, np.clip(minutes, 0, self.minute_count).astype(int), sign * values)
        return np.cumsum(steps[:-1])

    def _draw_smooth_noise(self, correlation_minutes: int) -> np.ndarray:
        knots = np.arange(0, self.minute_count + correlation_minutes, correlation_minutes)
        return np.interp(np.arange(self.minute_count), knots, self.random.normal(size=len(knots)))


def generate_session_telemetry(
    seed: int, device_index: int, column_count: int = len(COLUMNS), day_count: int = DAY_COUNT
) -> Telemetry:
    """Return the first `column_count` columns. The traffic does not depend on that number."""
    random = np.random.default_rng([seed, 2, device_index])
    site_index = int(SITE_COUNT * random.random() ** 2)  # A few sites have most of the devices.
    site = create_site(seed, site_index, day_count + 2)  # A day on each side covers any offset.
    access_point = AccessPoint(site, random)
    access_point.add_visitors()
    access_point.add_meetings()
    access_point.add_crowds()
    access_point.add_fixed_equipment()
    minutes = access_point.measure_columns()[MINUTES_PER_DAY + site.utc_offset_minutes :]
    minutes = minutes[: day_count * MINUTES_PER_DAY, :column_count]
    values = minutes.reshape(-1, MINUTES_PER_ROW, column_count).mean(axis=1).round(3)
    return Telemetry(START_TIME, 60.0 * MINUTES_PER_ROW, COLUMNS[:column_count], np.float32(values))


def write_fleet(output_directory: Path, fleet: list[Telemetry]) -> None:
    """Write `scenario.toml`, and one file for each device under `telemetry/`."""
    (output_directory / "telemetry").mkdir(parents=True)
    for index, telemetry in enumerate(fleet):
        timestamps = [format_timestamp(time) for time in telemetry.timestamps]
        np.savetxt(
            output_directory / "telemetry" / f"ap-{index:05}.csv",
            np.column_stack([timestamps, telemetry.values.astype(str)]),
            fmt="%s",
            delimiter=",",
            header=",".join(["timestamp", *telemetry.columns]),
            comments="",
        )
    (output_directory / "scenario.toml").write_text(
        f'days = 4.0\n\n[telemetry]\ndirectory = "telemetry"\ntarget_column = "{COLUMNS[0]}"\n'
        f"feature_columns = {json.dumps(fleet[0].columns)}\nhorizon_steps = {HORIZON_STEPS}\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--devices", type=int, default=100)
    parser.add_argument("--columns", type=int, default=len(COLUMNS), choices=range(1, 11))
    parser.add_argument("--days", type=int, default=DAY_COUNT)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    fleet = [
        generate_session_telemetry(options.seed, index, options.columns, options.days)
        for index in range(options.devices)
    ]
    write_fleet(options.output_directory, fleet)


if __name__ == "__main__":
    main()
