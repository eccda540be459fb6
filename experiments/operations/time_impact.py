"""Times `status --impact` on a node, with a year of history and a report in every sampled record.

    python -m experiments.operations.time_impact --device-count 1000000

See journal/impact.md. TMPDIR needs about 1 kB for each device.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from sparsefed.coordinator.devices.records import (
    DeviceCounts,
    DeviceRecord,
    Enrollment,
    ImpactEntry,
    ImpactReport,
)
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.impact import groups, history
from sparsefed.coordinator.impact.records import IMPACT_PREFIX, ImpactDay
from sparsefed.coordinator.state.records import encode_value
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.operations.impact.routes import ImpactReader
from tests.support.coordinator_harness import CoordinatorHarness

BATCH_SIZE = 16_384


async def add_devices(context, device_count, today):
    sample, sums = (
        set(groups.list_sample(device_count)),
        (1440, 1440, 130_000, 1440, 99, 9, 1, 10**7),
    )
    for start in range(1, device_count, BATCH_SIZE):
        devices, stop = [], min(start + BATCH_SIZE, device_count)
        for number in range(start, stop):
            record = DeviceRecord(Enrollment(f"ap{number}", f"site{number // 50}", 128, number))
            if number in sample:
                group = groups.find_group(number, 0.02)
                entries = tuple(ImpactEntry(today - age, group, sums) for age in range(4))
                report = ImpactReport(tuple(range(today - 7, today)), today, entries)
                record = replace(record, progress=replace(record.progress, impact_report=report))
            devices.append(StoredDevice(number, record, 0))
        context.devices.set_counts(transaction := Transaction(), DeviceCounts({128: stop}))
        assert await context.devices.write_records(devices, transaction)


async def measure_reads(directory, device_count):
    harness = await CoordinatorHarness.create(directory, tiers=(128,))
    context, today = harness.context, (await harness.read_view()).clock.day
    await add_devices(context, device_count, today)
    value = encode_value(ImpactDay(np.ones(history.SUMS_SHAPE, "<f4").tobytes()))
    for day in range(today - 365, today - 3):
        await context.metadata.transact({}, {f"{IMPACT_PREFIX}{day:010}": value})
    for _ in range(3):
        reader = ImpactReader(context)
        for name in ("first", "repeated"):
            start, cpu_start = time.perf_counter(), time.process_time()
            await reader.read_impact(366)
            seconds, cpu_seconds = time.perf_counter() - start, time.process_time() - cpu_start
            print(f"{name} request: {seconds:.3f} s, {cpu_seconds:.3f} s of CPU")
    await context.metadata.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-count", type=int, default=40_000)
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(measure_reads(Path(name), parser.parse_args().device_count))
