"""Measures the CPU of an idle 3-node cluster on the real clock. See journal/idle-cost.md."""

import argparse
import tempfile
import time
from pathlib import Path

from sparsefed.benchmark.fleet import ReplayFleet
from sparsefed.benchmark.resources import ResourceMonitor
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--device-count", type=int, default=0)
parser.add_argument("--seconds", type=float, default=30.0)
arguments = parser.parse_args()

manifest = create_manifest(ForecasterConfig(162_500))
with (
    tempfile.TemporaryDirectory() as directory,
    LocalCluster.create(Path(directory, "cluster"), 3, manifest) as cluster,
):
    if arguments.device_count:
        ReplayFleet(cluster.config).enroll_devices(arguments.device_count)
    time.sleep(10)
    monitor = ResourceMonitor(cluster)
    start = monitor.sample_processes()
    time.sleep(arguments.seconds)
    cores = {
        role: round((seconds - start[role]) / arguments.seconds, 4)
        for role, seconds in monitor.sample_processes().items()
    }
    print(f"{sum(cores.values()):.3f} cores", cores)
