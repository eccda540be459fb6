"""Telemetry with a marker value, which no request may contain."""

import math
import random
import time
from pathlib import Path

MARKER = 73.91827
_ROW_COUNT = 1500
_INTERVAL_SECONDS = 300


def write_telemetry(path: Path, generator: random.Random) -> None:
    lines = ["timestamp,downlink_mbps,client_count"]
    start = int(time.time()) // _INTERVAL_SECONDS * _INTERVAL_SECONDS
    for row in range(-_ROW_COUNT, 0):
        load = (30 + 25 * math.sin(row / 46)) * generator.lognormvariate(0, 0.3)
        load = MARKER if row % 5 == 4 else load
        lines.append(f"{start + row * _INTERVAL_SECONDS},{load:.5f},{load // 3:.0f}")
    path.write_text("\n".join(lines) + "\n")


def append_row(path: Path) -> None:
    timestamp = int(path.read_text().splitlines()[-1].partition(",")[0])
    with path.open("a") as file:
        file.write(f"{timestamp + _INTERVAL_SECONDS},{30 + timestamp % 7},10\n")
