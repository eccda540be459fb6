"""Traffic whose surges have precursors 8 to 12 rows earlier: a short pulse, or a ramp of clients.

It was written to find the limits of the surge classifier's window, so it is not independent of it.
"""

import numpy as np

from sparsefed.telemetry.measurements import Telemetry
from tools.learning.campus import generate_noise

ROWS_PER_DAY = 288
START_TIME = 1_704_067_200.0  # A Monday.


def generate_precursor_telemetry(
    seed: int, device_index: int, column_count: int, day_count: int = 20
) -> Telemetry:
    """With 2 columns the pulses are in the client count, and otherwise in the probe count."""
    random, count = np.random.default_rng([seed, device_index, 7]), day_count * ROWS_PER_DAY
    days, hours = np.arange(count) // ROWS_PER_DAY, np.arange(count) % ROWS_PER_DAY / 12
    profile = np.exp(-np.square((hours - random.normal(13, 1.5)) / 3.5))
    activity, size = 0.06 + profile * np.where(days % 7 < 5, 1, 0.2), random.lognormal(2.5, 0.7)
    clients = size * activity * np.exp(0.15 * generate_noise(random, count, 0.95))
    client_mbps = random.lognormal(0, 0.5)
    traffic, probes = client_mbps * clients + 0.1, 2 + 1.5 * clients
    retries = 5 + 2 * generate_noise(random, count, 0.9)
    pulse_column, pulse_factor = (clients, 1) if column_count <= 2 else (probes, 3)
    starts = np.flatnonzero(random.random(count) < 0.025 * activity)
    for start in starts[starts >= 20]:
        crowd_size, kind = size * random.lognormal(0, 0.4), random.random()
        if kind < 0.4:
            pulse_start = start - random.integers(8, 11)
            pulse_column[pulse_start : pulse_start + 2] += pulse_factor * crowd_size
        elif kind < 0.8:
            lead = random.integers(10, 13)
            clients[start - lead : start] += crowd_size * np.linspace(0.1, 1, lead)
            clients[start : start + 6] += crowd_size
        if random.random() < 0.8:
            traffic[start : start + random.integers(4, 9)] += 4 * crowd_size * client_mbps
    traffic *= np.exp(0.2 * generate_noise(random, count, 0.5))
    columns = {
        "traffic_mbps": traffic,
        "client_count": random.poisson(clients),
        "probe_count": random.poisson(probes),
        "retry_percent": retries + random.normal(0, 0.7, count),
        "uplink_mbps": traffic * random.lognormal(-1.5, 0.3, count),
        "airtime_percent": 100 * np.tanh(traffic / (8 * size * client_mbps)),
        "noise_dbm": -92 + generate_noise(random, count, 0.9),
        "signal_dbm": -60 + 3 * generate_noise(random, count, 0.3),
        "temperature_celsius": 40 + generate_noise(random, count, 0.98),
        "latency_milliseconds": random.exponential(5, count),
    }
    values = np.column_stack([*columns.values()][:column_count]).astype(np.float32)
    return Telemetry(START_TIME, 300.0, tuple(columns)[:column_count], values)
