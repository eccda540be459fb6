"""Milliseconds of the server step and the choice of moves at real size, by thread count.

Usage: step_threads.py THREAD_COUNTS [lapack], such as `step_threads.py 1,4,8`
Each sum has trained updates of the inner shell, and noise in place of a large cohort's other ones.
journal/version-latency.md has the results.
"""

import math
import os
import sys
import time
from collections import defaultdict
from statistics import median
from types import SimpleNamespace

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from sparsefed.aggregation import curvature
from sparsefed.benchmark.trained_updates import train_payloads
from sparsefed.budget.pace import Pace
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import add_payload
from sparsefed.coordinator.leader.master import MasterModel
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.process.allocator import configure_allocator
from sparsefed.process.threads import set_thread_count
from sparsefed.protocol.tiers import TIERS

VERSION_COUNT = 11
NOISE_LIMIT = 1200


def create_sums(manifest, plan):
    generator = np.random.default_rng(0)
    for payload in train_payloads(manifest, plan, 1, 0):
        sums = generator.integers(-NOISE_LIMIT, NOISE_LIMIT, manifest.parameter_count, np.int32)
        add_payload(sums, payload, sign=10)
        yield sums


def time_version(model, plan, sums):
    """Return the number of trained shells, and the wall and CPU seconds."""
    shell_count = plan.count_trained_shells(model.version)
    counts = [80 * (shell < shell_count) for shell in range(3)]
    merge = SimpleNamespace(sums=sums, byte_count=0, count_shell_updates=lambda: counts)
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    model.apply_version(merge, plan)
    return shell_count, (time.perf_counter() - start_time, time.process_time() - start_cpu_time)


def main(thread_counts, decomposition="kernel"):
    configure_allocator()
    if decomposition == "lapack":
        curvature.KERNEL_ELEMENT_COUNT = math.inf
    manifest = create_manifest(ForecasterConfig(16_250_000))
    plan = create_plan(manifest, Settings(), dict.fromkeys(TIERS, 13_333), pace=Pace.FAST)
    model, all_sums = MasterModel(manifest), list(create_sums(manifest, plan))
    time_version(model, plan, all_sums[0])  # Compiles the kernel.
    for thread_count in map(int, thread_counts.split(",")):
        set_thread_count(thread_count)
        rows = defaultdict(list)
        for _ in range(VERSION_COUNT):
            shell_count, row = time_version(model, plan, all_sums[model.version % len(all_sums)])
            rows[shell_count].append(row)
        for shell_count, items in sorted(rows.items()):
            wall, cpu = (1000 * median(column) for column in zip(*items, strict=True))
            print(f"threads {thread_count} shells {shell_count} wall {wall:.0f} cpu {cpu:.0f}")


main(*sys.argv[1:])
