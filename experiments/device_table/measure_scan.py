"""Times a scan of a large fleet, and what follows from it. See journal/device-table.md.

Usage: python -m experiments.device_table.measure_scan DIRECTORY DEVICE_COUNT SITE_COUNT

The records are random, so the processor predicts few branches, and sites are interleaved.
"""

import asyncio
import dataclasses
import random
import resource
import shutil
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
from msgspec.structs import replace

from sparsefed.coordinator.devices.log_format import CHUNK_SIZE, Rows
from sparsefed.coordinator.devices.records import encode_record
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.operations.fleet import FleetMonitor
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.random_records import create_random_record


@contextmanager
def print_seconds(name: str) -> Iterator[None]:
    start_time, start_wall_time = time.process_time(), time.monotonic()
    yield
    size = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    seconds, wall_seconds = time.process_time() - start_time, time.monotonic() - start_wall_time
    print(f"{wall_seconds:6.2f} s, {seconds:6.2f} CPU s, {size} MiB: {name}", flush=True)


async def main(directory: Path, device_count: int, site_count: int) -> None:
    directory.mkdir()
    harness = await CoordinatorHarness.create(directory, tiers=(128,))
    context, view, generator = harness.context, await harness.read_view(), random.Random(0)
    control = replace(view.control, device_counts={128: device_count})
    view = dataclasses.replace(view, control=control, head=replace(view.head, version=700))
    records = (create_random_record(generator, i, view, site_count) for i in range(4 * site_count))
    values = [encode_record(record.replace_enrollment(revoked=False)) for record in records]
    table, position = context.log.table, context.log.table.get_position()
    table.discard()
    for start in range(0, device_count, CHUNK_SIZE):
        numbers = list(range(start, min(start + CHUNK_SIZE, device_count)))
        table.load_chunk(
            Rows(numbers, [1] * len(numbers), generator.choices(values, k=len(numbers)))
        )
    table.finish_loading(position, {position.batch_id: []})
    scanner = FleetScanner(context)
    for name in ("first scan", "scan", "scan", "scan"):
        with print_seconds(name):
            scan = await scanner.scan(view)
        with print_seconds("  summary"):
            size = len(msgspec.json.encode(scan.summary))
    print(f"The summary has {size:,} bytes")
    with print_seconds("quality history"):
        await FleetMonitor(context, scanner)._store_quality(scan)
    with print_seconds("alarm sums"):
        await scanner.read_alarm_sums(scan)
    with print_seconds("remaining contributors"):
        scan.count_remaining_contributors(view, view.time)
    with print_seconds("another site"):
        scan.select_sites(["site7"])
    with print_seconds("devices by condition"):
        scan.index.find_numbers("", "silent", "")
    with print_seconds("reading the IDs"):
        await scanner.read_ids(scan)
    with print_seconds("devices by a part of their ID"):
        scan.index.find_numbers("", "", "p77")
    await context.metadata.close()
    shutil.rmtree(directory)


asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])))
