"""A broad random family of telemetry. It is fitted to no data set, and scores nothing.

A device's load is a random sum of sources: user sessions, scheduled gatherings, aggregated traffic,
bursts, periodic jobs and bulk transfers. Feature columns are noisy views of the users and flows
behind the load. Times are in rows unless a name says otherwise.
"""

import numpy as np
from scipy.signal import lfilter

from sparsefed.telemetry.measurements import Telemetry

INTERVAL_SHARES = {
    10: 0.02, 30: 0.02, 60: 0.1, 120: 0.03, 300: 0.38, 600: 0.29, 900: 0.08, 1800: 0.04, 3600: 0.04,
}  # fmt: skip
MAXIMUM_PULSE_COUNT = 20_000


class DeviceSampler:
    """Draws one device. Each `draw_` method of a source returns its load in an arbitrary unit."""

    def __init__(self, generator: np.random.Generator, row_count: int) -> None:
        self.random, self.row_count = generator, row_count
        self.interval = generator.choice([*INTERVAL_SHARES], p=[*INTERVAL_SHARES.values()])
        self.hour = 3600 / self.interval
        self.first_row = int(generator.integers(round(168 * self.hour)))
        self.hours = (self.first_row + np.arange(row_count)) / self.hour
        self.users, self.arrivals, self.flows = np.zeros((3, row_count))
        self.activity = self.draw_activity()
        self.counts_partial_rows = self.is_drawn(0.45)

    def draw_telemetry(self) -> Telemetry:
        family = self.random.choice(["sessions", "aggregate", "host"], p=[0.42, 0.33, 0.25])
        # Each source's probability, and the typical logarithm of its share of the load.
        sources = {
            "sessions": [(1, 0), (0.08, -2.5), (0.3, -0.5), (0.25, -2), (0.12, -2.5), (0.08, -1.5)],
            "aggregate": [(0.1, -1), (1, 0), (0.25, -0.7), (0.55, -2), (0.35, -2.2), (0.35, -1)],
            "host": [(0.3, -0.5), (0.55, -2), (0.03, -1), (1, 0), (0.5, -1.5), (0.15, -1)],
        }[family]
        methods = self.draw_sessions, self.draw_aggregate, self.draw_gatherings, self.draw_bursts
        load = np.zeros(self.row_count)
        for draw, (probability, log_share) in zip(
            (*methods, self.draw_jobs, self.draw_transfers), sources, strict=True
        ):
            while self.is_drawn(probability):
                source = draw()
                load += source * self.random.lognormal(log_share, 1.2) / (source.mean() + 1e-12)
                probability *= 0.25
        is_on = self.draw_uptime(0.35 if family == "host" else 0.05)
        load = self.distort_load(load) * is_on
        column_count = self.random.choice(4, p=[0.2, 0.3, 0.25, 0.25])
        columns = [self.draw_column(load, family, index) * is_on for index in range(column_count)]
        values = self.remove_values(np.column_stack([load, *columns]).astype(np.float32))
        names = tuple(map(str, range(values.shape[1])))
        return Telemetry(float(self.first_row * self.interval), float(self.interval), names, values)

    def is_drawn(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_scale(self, low: float, high: float) -> float:
        """Return a log-uniform number."""
        return low * (high / low) ** self.random.random()

    def draw_noise(self, memory: float) -> np.ndarray:
        """Return a stationary AR(1) series with unit variance."""
        decay, shocks = np.exp(-1 / memory), self.random.standard_normal(self.row_count)
        shocks[1:] *= np.sqrt(1 - decay**2)
        return lfilter([1], [1, -decay], shocks)

    def draw_factors(self, deviation: float, count: int) -> np.ndarray:
        return self.random.lognormal(0, deviation, count)

    def draw_times(self, rates: np.ndarray) -> np.ndarray:
        """Return the times of a Poisson process."""
        bounds = np.cumsum(rates)
        count = self.random.poisson(min(bounds[-1], MAXIMUM_PULSE_COUNT))
        shares = np.sort(self.random.random(count))
        return np.searchsorted(bounds, shares * bounds[-1]) + self.random.random(count)

    def sum_pulses(self, starts: np.ndarray, stops: np.ndarray, heights=1.0) -> np.ndarray:
        """Return the mean height in each row of pulses from `starts` to `stops`."""
        steps = np.zeros(self.row_count + 2)
        for times, sign in ((starts, 1), (np.maximum(stops, starts), -1)):
            fractions, rows = np.modf(times.clip(0, self.row_count))
            for offset, shares in enumerate((1 - fractions, fractions)):
                steps += np.bincount(rows.astype(int) + offset, sign * shares * heights, len(steps))
        sums = np.cumsum(steps[:-2])
        return np.where(sums > 1e-11 * sums.max(), sums, 0)  # Rounding errors must leave exact 0.

    def draw_activity(self) -> np.ndarray:
        """Return a daily and weekly intensity with drift, holidays and a mean of 1."""
        random = self.random
        local_hours = self.hours + random.integers(24)
        grid, profile = np.linspace(0, 24, 289), np.zeros(289)
        for _ in range(random.integers(1, 4)):
            center, half_width = random.normal(13.5, 3), self.draw_scale(1, 7)
            distances = np.abs((grid - center + 12) % 24 - 12)
            edges = (distances - half_width) / self.draw_scale(0.1, 2.5)
            profile += random.lognormal(0, 0.5) / (1 + np.exp(edges.clip(max=30)))
        days = (local_hours // 24).astype(int)
        levels = self.draw_factors(random.uniform(0, 0.6), days[-1] + 1)
        week = self.draw_factors(random.uniform(0, 0.4), 7)
        if self.is_drawn(0.7):
            week[random.integers(5, 7) if self.is_drawn(0.2) else 5 :] *= self.draw_scale(0.01, 1.3)
        levels *= np.resize(np.roll(week, random.integers(7)), len(levels))
        levels[random.random(len(levels)) < 0.02] *= 0.05
        floor = self.draw_scale(0.001, 0.2) if self.is_drawn(0.5) else self.draw_scale(0.2, 20)
        activity = (
            np.interp(local_hours % 24, grid, profile / profile.mean()) * levels[days] + floor
        )
        drift = self.draw_scale(0.03, 0.9) * self.draw_noise(self.draw_scale(1, 150) * self.hour)
        trend = random.normal(0, 0.7) * self.is_drawn(0.25) * np.linspace(0, 1, self.row_count)
        activity *= np.exp(drift + trend)
        return activity / activity.mean()

    def align_times(self, times: np.ndarray, share: float, slot: float, offset: float):
        """Move `share` of `times` to about the nearest start of a timetable's slot."""
        phase = offset - self.first_row
        aligned = np.round((times - phase) / slot) * slot + phase
        aligned += self.random.normal(0, self.draw_scale(0.01, 0.15) * self.hour, len(times))
        return np.where(self.random.random(len(times)) < share, aligned, times)

    def add_users(self, starts: np.ndarray, stops: np.ndarray, counts=1.0) -> None:
        # An access point lists a client for a while after its last packet.
        linger = self.draw_scale(0.01, 0.3) * self.hour * self.is_drawn(0.3)
        span = starts, stops + linger
        if self.counts_partial_rows:
            span = np.floor(span[0]), np.ceil(span[1])
        self.users += self.sum_pulses(*span, counts)
        self.arrivals += self.sum_pulses(np.floor(starts), np.floor(starts) + 1, counts)

    def draw_sessions(self) -> np.ndarray:
        random, duration = self.random, self.draw_scale(0.05, 2.5) * self.hour
        starts = self.draw_times(self.activity * min(self.draw_scale(0.02, 25) / duration, 2))
        log_lengths = random.standard_normal(len(starts))
        lengths = duration * np.exp(random.uniform(0.5, 1.8) * log_lengths)
        stops = starts + lengths.clip(max=self.draw_scale(4, 48) * self.hour)
        if self.is_drawn(0.4):
            timetable = random.random(), random.choice([0.5, 1, 1.5, 2]) * self.hour
            offset = random.random() * self.hour * self.is_drawn(0.5)
            starts, stops = (self.align_times(t, *timetable, offset) for t in (starts, stops))
            stops = np.maximum(stops, starts + 0.3 * lengths.clip(max=self.hour))
        if self.is_drawn(0.35):  # Users leave as the site empties, however long they have stayed.
            declines = np.cumsum(-np.diff(np.log(self.activity), prepend=0).clip(max=0))
            limits = np.interp(starts, np.arange(self.row_count), declines)
            limits += random.exponential(self.draw_scale(0.3, 3), len(starts))
            departures = np.interp(limits, declines, np.arange(self.row_count))
            stops = np.minimum(stops, np.maximum(departures, starts) + 1)
        self.add_users(starts, stops)
        if self.is_drawn(0.4):  # Passers-by connect, and send almost nothing.
            arrivals = self.draw_times(
                self.activity * self.draw_scale(0.1, 3) * len(starts) / self.row_count
            )
            self.add_users(arrivals, arrivals + random.exponential(0.06 * self.hour, len(arrivals)))
        rates = self.draw_factors(random.uniform(0.4, 2.8), len(starts))
        rates *= np.exp(random.uniform(-0.8, 0.6) * log_lengths)
        if self.is_drawn(0.4) and len(rates):  # Each user's own link is limited.
            rates /= 1 + rates / np.quantile(rates, 1 - self.draw_scale(0.003, 0.2))
        if self.is_drawn(0.45):  # Accounting records spread a session's bytes evenly.
            return self.sum_pulses(starts, stops, rates)
        transfer_counts = random.poisson(self.draw_scale(0.1, 6) * (stops - starts) / self.hour)
        owners = np.repeat(np.arange(len(starts)), transfer_counts)
        owners = owners[:: len(owners) // MAXIMUM_PULSE_COUNT + 1]
        delays = random.random(len(owners)) ** random.uniform(1, 2)
        firsts = starts[owners] + delays * (stops - starts)[owners]
        lengths = self.draw_scale(0.01, 0.7) * self.hour * self.draw_factors(1, len(owners))
        lasts = np.minimum(firsts + lengths, stops[owners])
        self.flows += self.sum_pulses(firsts, lasts)
        heights = np.sqrt(rates[owners]) * self.draw_factors(random.uniform(0.4, 1.6), len(owners))
        background = self.sum_pulses(starts, stops, np.sqrt(rates) * self.draw_scale(0.002, 0.7))
        return background + self.sum_pulses(firsts, lasts, heights)

    def draw_gatherings(self) -> np.ndarray:
        """Return the load of lectures or meetings, whose users can arrive before it starts."""
        random, slot = self.random, self.random.choice([0.25, 0.5, 1, 2]) * self.hour
        slots = np.arange(-self.first_row % slot, self.row_count - 1, slot)
        period = round(random.choice([24, 168]) * self.hour / slot)
        draws = np.where(
            np.resize(random.random(period) < random.random() ** 2, len(slots)),
            np.resize(random.random(period), len(slots)),
            random.random(len(slots)),
        )
        rate = self.draw_scale(0.02, 0.5) * min(slot / self.hour, 1)
        starts = slots[draws < rate * self.activity[slots.astype(int)].clip(max=2)]
        count = len(starts)
        starts = starts + random.uniform(0, slot if self.is_drawn(0.35) else slot / 10, count)
        stops = starts + self.draw_scale(0.2, 2) * self.hour * self.draw_factors(0.45, count)
        sizes = self.draw_factors(random.uniform(0.2, 0.8), count)
        crowd, lead = self.draw_scale(0.2, 3) * (self.users.mean() + 2), self.draw_scale(0.03, 0.8)
        for _ in range(3):
            leads = lead * self.hour * self.draw_factors(random.uniform(0.1, 0.7), count)
            self.add_users(starts - leads, stops, crowd * sizes / 3)
        self.flows += self.sum_pulses(starts, stops, crowd * sizes / 2)
        heights = sizes * self.draw_factors(random.uniform(0.1, 1), count)
        heights *= random.random(count) < random.uniform(0.5, 1.2)
        ramp = self.draw_scale(0.05, 0.5) * self.hour * self.is_drawn(0.4)
        return sum(self.sum_pulses(starts + ramp * n / 2, stops, heights) for n in range(3))

    def draw_aggregate(self) -> np.ndarray:
        """Return the load of many users: log-normal, with memory at several time scales."""
        random, crowd = self.random, self.activity * self.draw_scale(1, 100)
        crowd += random.random() * np.sqrt(crowd) * self.draw_noise(self.draw_scale(1, 30))
        self.users += crowd.clip(min=0)
        size = self.draw_scale(0.05, 0.9)
        logs = sum(
            size * random.lognormal(-0.5, 0.6) * self.draw_noise(self.draw_scale(*memories))
            for memories in ((0.5, 4), (4, 40), (40, 1000))
        )
        shocks = random.standard_t(self.draw_scale(2.5, 30), self.row_count).clip(-12, 12)
        shocks += random.uniform(0, 0.5) * np.abs(shocks)
        volatility = random.uniform(0, 0.8) * self.draw_noise(self.draw_scale(5, 500))
        logs += size * random.lognormal(-0.5, 0.7) * shocks * np.exp(volatility)
        if self.is_drawn(0.45):  # Rerouted traffic.
            length = self.draw_scale(5, 1500)
            for sign in (1, -1):
                starts = self.draw_times(
                    np.full(self.row_count, self.draw_scale(0.02, 0.3) / length)
                )
                stops = starts + length * self.draw_factors(1.2, len(starts))
                logs += sign * self.sum_pulses(starts, stops, random.exponential(0.7, len(starts)))
        level = (
            crowd.clip(min=0) + self.draw_scale(0.01, 5) if self.is_drawn(0.6) else self.activity
        )
        return level * np.exp(logs.clip(-8, 8))

    def draw_bursts(self) -> np.ndarray:
        random = self.random
        clusters = np.exp(random.uniform(0, 2.5) * self.draw_noise(self.draw_scale(2, 500)))
        rates = self.activity ** random.uniform(0, 1.3) * clusters / clusters.mean()
        starts = self.draw_times((self.draw_scale(0.001, 1) * rates).clip(max=5))
        count = len(starts)
        stops = starts + self.draw_scale(0.05, 6) * self.draw_factors(
            random.uniform(0.3, 1.6), count
        )
        self.flows += self.sum_pulses(starts, stops)
        return self.sum_pulses(starts, stops, self.draw_factors(random.uniform(0.2, 2.6), count))

    def draw_jobs(self) -> np.ndarray:
        random = self.random
        period = self.hour * random.choice([0.25, 0.5, 1, 1, 1, 2, 4, 6, 12, 24, 24, 24, 24, 168])
        period = self.draw_scale(2, 100) if period < 2 or self.is_drawn(0.3) else period
        starts = np.arange(random.uniform(0, period), self.row_count, period)
        count = len(starts)
        jitter = random.normal(0, self.draw_scale(0.01, 1.5), count)
        starts = starts + (np.cumsum(jitter) if self.is_drawn(0.15) else jitter)
        deviation, length = self.draw_scale(0.03, 1.2), min(self.draw_scale(0.1, 15), period / 3)
        stops = starts + length * self.draw_factors(deviation / 2, count)
        heights = self.draw_factors(deviation, count) * (
            random.random(count) > random.random() ** 5
        )
        if self.is_drawn(0.2):  # The job is added or removed.
            heights *= (starts < random.uniform(0, self.row_count)) == self.is_drawn(0.5)
        self.flows += self.sum_pulses(starts, stops, np.sign(heights))
        return self.sum_pulses(starts, stops, heights)

    def draw_transfers(self) -> np.ndarray:
        """Return the load of a sender that alternates between transfers and pauses."""
        random, length = self.random, self.draw_scale(0.7, 60)
        means = length, length * self.draw_scale(0.1, 30)
        count = int(2 * self.row_count / sum(means)) + 4
        lengths = [mean * self.draw_factors(self.draw_scale(0.1, 1.6), count) for mean in means]
        times = np.cumsum(np.column_stack(lengths)) - random.uniform(0, sum(means))
        starts, stops = times[1:-1:2], times[2::2]
        heights = self.draw_factors(self.draw_scale(0.03, 1), len(starts))
        if self.is_drawn(0.5):  # The sender is active only for some hours or days.
            activity = self.draw_noise(self.draw_scale(3, 100) * sum(means))
            heights *= activity.take(starts.astype(int), mode="clip") > random.uniform(-1, 1.3)
        self.flows += self.sum_pulses(starts, stops, np.sign(heights))
        noise = self.draw_scale(0.01, 0.5) * self.draw_noise(self.draw_scale(0.3, 10))
        return self.sum_pulses(starts, stops, heights) * np.exp(noise)

    def draw_uptime(self, shutdown_probability: float) -> np.ndarray:
        """Return False during outages, and while a host is switched off."""
        is_on = np.ones(self.row_count, bool)
        if self.is_drawn(shutdown_probability):
            noise = self.random.uniform(0.2, 2) * self.draw_noise(self.draw_scale(3, 200))
            demand = np.log(self.activity) + noise
            is_on = demand > np.quantile(demand, self.random.uniform(0.1, 0.85))
        for start in self.random.integers(self.row_count, size=self.random.poisson(0.3)):
            is_on[start : start + int(self.draw_scale(1, 600))] = False
        return is_on

    def distort_load(self, load: np.ndarray) -> np.ndarray:
        if self.is_drawn(0.45):
            noise = self.draw_noise(self.draw_scale(0.2, 4))
            load = load * np.exp(self.draw_scale(0.02, 0.7) * noise)
        if self.is_drawn(0.25) and load.any():  # A saturated link.
            limit = np.quantile(load[load > 0], 1 - self.draw_scale(0.001, 0.2))
            load = np.minimum(load, limit) if self.is_drawn(0.3) else limit * np.tanh(load / limit)
        if self.is_drawn(0.08):  # A collector that samples packets.
            step = self.draw_scale(0.002, 0.3) * load.mean() + 1e-12
            load = step * self.random.poisson(load / step)
        if self.is_drawn(0.1):  # Polls that are interpolated to the rows.
            share = self.random.random()
            load = lfilter([share, 1 - share], [1], load)
        if self.is_drawn(0.06):  # An export with few digits.
            step = self.draw_scale(0.003, 0.5) * load.mean() + 1e-12
            load = np.round(load / step) * step
        return load

    def draw_column(self, load: np.ndarray, family: str, index: int) -> np.ndarray:
        random, relative_load = self.random, load / (load.mean() + 1e-12)
        user_share = 0.1 if family == "host" else 0.65 if index == 0 else 0.3
        if self.is_drawn(user_share):
            users = self.users + random.integers(4) * self.is_drawn(0.3)
            return np.round(users) if self.is_drawn(0.5) else users
        kind = random.choice(
            ["arrivals", "flows", "packets", "unrelated"], p=[0.2, 0.3, 0.38, 0.12]
        )
        if kind == "arrivals":
            return self.arrivals + self.users * self.is_drawn(0.5)
        if kind == "unrelated":  # Such as a noise floor in dBm.
            noise = self.draw_noise(self.draw_scale(0.5, 500))
            return np.exp(noise) if self.is_drawn(0.5) else noise + random.normal(0, 30)
        if kind == "flows":
            values = self.flows + random.random() * (self.users + self.activity * (load > 0))
        else:
            values = relative_load ** random.uniform(0.25, 1)
            values += random.random() ** 3 * self.users / (self.users.mean() + 1e-12)
        return values * self.draw_factors(self.draw_scale(0.02, 0.6), self.row_count)

    def remove_values(self, values: np.ndarray) -> np.ndarray:
        if self.is_drawn(0.15):
            values[self.random.random(self.row_count) < self.draw_scale(0.001, 0.2)] = np.nan
        for start in self.random.integers(self.row_count, size=self.random.poisson(0.4)):
            column = slice(None) if self.is_drawn(0.7) else self.random.integers(values.shape[1])
            values[start : start + int(self.draw_scale(1, 500)), column] = np.nan
        return values


def draw_telemetry(generator: np.random.Generator, row_count: int) -> Telemetry:
    """Return one device's telemetry, with the target in column 0."""
    return DeviceSampler(generator, row_count).draw_telemetry()
