"""Runs the main job's rounds against a cluster, with generated updates and sleeps for the training.

    sparsefed init CONFIG --parameter-count 16250000 --cohort-size 2000 \\
        --simulated-start-time 1728000000 --node ...
    python -m experiments.cluster.check_in_burst CONFIG --host-index I --host-count N

Each of the N hosts prints the latencies of its own contacts. See journal/download-queue.md.
"""

import argparse
import asyncio
import os
import random
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import uvloop

from sparsefed.benchmark.client import Arrival, Endpoints, ReplayContact, ReplayDevice
from sparsefed.benchmark.connection import Connection
from sparsefed.benchmark.updates import UpdateSpec, generate_payload
from sparsefed.cluster.config.cluster_config import create_operator_client, load_config
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.device.transport import create_ssl_context
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow
from sparsefed.protocol.messages import ShellProgress
from sparsefed.protocol.tiers import TIERS, get_shell_count

REPORT_SECONDS, TRAINING_SECONDS, ONLINE_SHARE = 0.05, 0.25, 0.85
VERSION_LAGS = 3, 16
REQUEST_SECONDS = 5.0
"""Of each request, from the start of its window."""


def mark_requests_as_simulated():
    send_paced = Connection._send_paced

    async def add_header(self, data):
        header = b"Host:s\r\nT:%.1f\r\n" % REQUEST_SECONDS
        await send_paced(self, data.replace(b"Host:s\r\n", header, 1))

    Connection._send_paced = add_header


class TimedContact(ReplayContact):
    def __init__(self, device, endpoints, payloads, train, latencies):
        super().__init__(Arrival(device), endpoints, lambda _: random.choice(payloads))
        self._train, self._latencies = train, latencies

    async def _send_request(self, message, payload=b""):
        if payload:
            await self._train()
        start_time = time.monotonic()
        reply = await super()._send_request(message, payload)
        self._latencies["upload" if payload else "check_in"].append(time.monotonic() - start_time)
        return reply


def run_shards(config_directory, shards, payloads):
    """Return the latencies by kind, and the devices with their new state."""
    config, latencies = load_config(config_directory), defaultdict(list)
    context = create_ssl_context(config.get_authority_path("device").read_text())
    endpoints = Endpoints([node.device_address for node in config.nodes], context, 10.0, True)

    async def run_shard(index, devices):
        core, slowdown = asyncio.Lock(), 0.7 + 0.7 * random.Random(index // 8).random()

        async def compute(seconds=TRAINING_SECONDS):
            async with core:
                await asyncio.sleep(seconds * slowdown)

        async def run_contact(device):
            await compute(REPORT_SECONDS)
            await TimedContact(device, endpoints, payloads, compute, latencies).run()

        await asyncio.gather(*map(run_contact, devices))

    async def run_all():
        await asyncio.gather(*(run_shard(*item) for item in shards))

    uvloop.run(run_all())
    return latencies, [device for _, devices in shards for device in devices]


def enroll_devices(client, device_count):
    """Device i has the tier TIERS[i % 3] and the rank i // 3."""
    rows = [InventoryRow(f"ap{n}", f"site{n % 900}", TIERS[n % 3]) for n in range(device_count)]
    size, devices = client.read_enrollment_limit(), []
    for start in range(0, device_count, size):
        issued = client.send_enrollment(EnrollmentRequest(rows[start : start + size])).secrets
        for number, row in enumerate(rows[start : start + size], start):
            devices.append(ReplayDevice(number, issued[row.device_id].secret, []))
    return devices


def select_shards(control, window, devices, shard_count):
    schedule, shards = Schedule(control.plan, control.schedule_origin), defaultdict(list)
    slot = schedule.get_slot(window.start + REQUEST_SECONDS)
    for tier_index, tier in enumerate(TIERS):
        for position in schedule.get_ring_positions(tier, slot):
            rank = position % control.plan.tiers[tier].device_count
            if random.random() < ONLINE_SHARE:
                index = (rank + tier_index * (len(devices) // 3)) % shard_count
                shards[index].append(devices[3 * rank + tier_index])
    return shards


def run_rounds(options, pool):
    config = load_config(options.config)
    manifest, client = config.load_manifest(), create_operator_client(config)

    def finish_window(index):
        while True:
            window = client.finish_window(options.host_index, options.host_count, index)
            if window.index > index:
                return window

    devices = enroll_devices(client, options.device_count)
    window, control = finish_window(-1), client.update_settings()
    shell, size = control.plan.shells[0], manifest.shell_bounds[1]
    seeds = range(16 * options.host_index, 16 * (options.host_index + 1))
    specs = [UpdateSpec(seed, 0, size, shell.nonzero_count, shell.norm_bound) for seed in seeds]
    payloads = list(map(generate_payload, specs))
    for version in range(options.round_count):
        shards = select_shards(control, window, devices, options.shard_count)
        own = [
            item for item in shards.items() if item[0] % options.host_count == options.host_index
        ]
        for device in (device for _, items in own for device in items):
            progress = ShellProgress(max(version - random.randint(*VERSION_LAGS), 0))
            device.shells = [progress] * get_shell_count(TIERS[device.number % 3], manifest)
        start_time, count, latencies = time.monotonic(), options.process_count, defaultdict(list)
        runs = [
            pool.submit(run_shards, options.config, own[i::count], payloads) for i in range(count)
        ]
        for worker_latencies, changed_devices in (run.result() for run in runs):
            for kind, values in worker_latencies.items():
                latencies[kind] += values
            for device in changed_devices:
                devices[device.number] = device
        figures = {kind: np.percentile(x, (50, 99)).round(3) for kind, x in latencies.items()}
        print(f"{version}: {time.monotonic() - start_time:.2f} s", *figures.items(), flush=True)
        window = finish_window(window.index)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("--device-count", type=int, default=40_002)
    parser.add_argument("--shard-count", type=int, default=576)
    parser.add_argument("--round-count", type=int, default=30)
    parser.add_argument("--host-index", type=int, default=0)
    parser.add_argument("--host-count", type=int, default=1)
    parser.add_argument("--process-count", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    with ProcessPoolExecutor(options.process_count, initializer=mark_requests_as_simulated) as pool:
        run_rounds(options, pool)


if __name__ == "__main__":
    main()
