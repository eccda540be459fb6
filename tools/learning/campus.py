"""A second traffic generator, deliberately unlike the built-in one.

It has 10-minute rows, a target in kilobytes, six columns in mixed units and signs, gaps, a link
that saturates, and events that follow no timetable.
"""

import numpy as np

from sparsefed.telemetry.measurements import Telemetry
from sparsefed.units import SECONDS_PER_DAY

COLUMNS = ("kilobytes", "stations", "probes", "airtime", "rssi_dbm", "channel")
ROWS_PER_DAY = 144
START_TIME = 1_700_000_400.0


def generate_noise(generator, row_count, correlation):
    kernel = correlation ** np.arange(64.0)
    noise = generator.standard_normal(row_count + len(kernel) - 1)
    return np.convolve(noise, kernel / np.linalg.norm(kernel), mode="valid")


def generate_campus_telemetry(seed: int, device_index: int, day_count: int) -> Telemetry:
    generator = np.random.default_rng([seed, device_index])
    row_count = day_count * ROWS_PER_DAY
    days = np.arange(row_count) / ROWS_PER_DAY
    phase = 2 * np.pi * (days - generator.choice([0.55, 0.6, 0.9]) - generator.normal(0, 0.04))
    activity = np.exp(generator.uniform(0.8, 2) * (np.cos(phase) - 1))
    activity *= np.where(days % 7 >= 5, generator.uniform(0.2, 1.2), 1)
    activity *= np.exp(0.3 * generate_noise(generator, row_count, 0.97))
    stations = generator.lognormal(2.2, 0.7) * activity
    probes, demand = 3 + 2 * stations, 0.2 + stations**1.2
    for start in np.flatnonzero(generator.random(row_count) < 0.035 * activity):
        size, lead = generator.lognormal(2.6, 0.5), generator.integers(2, 6)
        probes[max(start - lead, 0) : start + 1] += 3 * size
        if generator.random() < 0.75:  # The other crowds pass by without connecting.
            stop = start + generator.integers(3, 10)
            stations[max(start - 1, 0) : stop] += size
            demand[start:stop] += size * generator.lognormal(2, 0.4)
    demand *= np.exp(generator.uniform(0.2, 0.5) * generate_noise(generator, row_count, 0.5))
    capacity = generator.lognormal(6, 0.4)
    airtime = np.tanh(demand / capacity)
    columns = [
        airtime * capacity * generator.lognormal(8, 1),
        generator.poisson(stations),
        generator.poisson(probes),
        airtime * generator.lognormal(0, 0.2, row_count),
        generator.normal(-58 - 2 * np.log1p(stations), 2),
        np.full(row_count, 36),
    ]
    values = np.stack(columns, axis=1).astype(np.float32)
    values[generate_noise(generator, row_count, 0.8) > 1.7] = np.nan
    return Telemetry(START_TIME, SECONDS_PER_DAY / ROWS_PER_DAY, COLUMNS, values)
