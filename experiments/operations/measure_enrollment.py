"""Enrolls devices on three local nodes, and prints each role's CPU time and etcd's memory.

Usage: python -m experiments.operations.measure_enrollment DEVICE_COUNT
See journal/record-log-operations.md.
"""

import sys
import time
from collections import Counter

import numpy as np
import psutil

from sparsefed.benchmark.fleet import start_cluster
from sparsefed.operations.enrollment import LARGE_BATCH_SIZE, EnrollmentRequest, InventoryRow
from sparsefed.protocol.tiers import TIERS


def measure_cpu_seconds() -> Counter[str]:
    seconds = Counter(client=time.process_time())
    for process in psutil.Process().children(recursive=True):
        seconds[process.name()] += sum(process.cpu_times()[:2])
    return seconds


def measure_etcd_mebibytes() -> list[int]:
    processes = psutil.Process().children(recursive=True)
    return [item.memory_info().rss >> 20 for item in processes if item.name() == "etcd"]


with start_cluster(3, 1_625_000, 1, is_simulated=False) as cluster:
    client, count = cluster.create_operator_client(), int(sys.argv[1])
    start_seconds, start_time = measure_cpu_seconds(), time.monotonic()
    sizes = [measure_etcd_mebibytes()]
    for start in range(0, count, LARGE_BATCH_SIZE):
        numbers = range(start, min(start + LARGE_BATCH_SIZE, count))
        rows = [InventoryRow(f"device-{i}", f"site-{i // 700}", TIERS[i % 3]) for i in numbers]
        client.send_enrollment(EnrollmentRequest(rows))
        sizes.append(measure_etcd_mebibytes())
    seconds = measure_cpu_seconds() - start_seconds
    print(
        f"{time.monotonic() - start_time:.1f} s; CPU s:",
        *(f"{k} {v:.1f}" for k, v in seconds.items()),
    )
    print(f"etcd's MiB at the start {sizes[0]}, and at most {np.max(sizes, 0)}")
