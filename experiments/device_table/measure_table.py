"""Compares the product's table of fixed slots with the one on LMDB. See journal/device-table.md.

Usage: python -m experiments.device_table.measure_table slots|lmdb DIRECTORY DEVICE_COUNT

It needs the package `lmdb`. Devices are enrolled, and each is then rewritten once with the record
of an active device, in an order that is random within each 100,000. Times are CPU seconds.
"""

import gc
import os
import random
import shutil
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from sparsefed.cluster.services.supervisor import GARBAGE_COLLECTION_THRESHOLD
from sparsefed.coordinator.devices import records
from sparsefed.coordinator.devices.log_format import CHUNK_SIZE, Position, Rows
from sparsefed.coordinator.devices.names import hash_device_id
from sparsefed.protocol.messages import Part, Reason, Verdict

BATCH_SIZE = 32
gc.set_threshold(GARBAGE_COLLECTION_THRESHOLD)
kind, directory, device_count = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
if kind == "lmdb":
    from experiments.device_table.lmdb_table import RecordTable
else:
    from sparsefed.coordinator.devices.table import RecordTable

enrollment = records.Enrollment(
    "benchmark-1234567", "site-12345", 512, 1_234_567, enrollment_id=2**62, unit_id=bytes(8)
)
parts = [Part(shell, 10_450, 10_512, 0, 9_000, 9_000, 2**31) for shell in range(3)]
progress = records.ModelProgress(
    due_time=1.8e9,
    acknowledged_version=10_500,
    receipt=records.Receipt(300, os.urandom(16), 10_500, Verdict.ACKNOWLEDGED),
    transfer=records.Transfer.from_parts(3_000, parts),
    transfer_day=20_800,
    contact=records.Contact(1.8e9, 10_450, 3, 300_000, Reason.NONE, 1.8e9, 180),
    screening=records.Screening(),
)
ledger = records.Ledger(20_800, 400_000, 450_000, daily_bytes=10**7, previous_limit_bytes=10**7)
NEW = records.encode_record(records.DeviceRecord(enrollment))
ACTIVE = records.encode_record(records.DeviceRecord(enrollment, ledger, progress=progress))


def create_rows(numbers: list[int], revision: int, value: bytes) -> Rows:
    hashes = (hash_device_id(str(number)).to_bytes(4, "little") for number in numbers)
    return Rows(numbers, [revision] * len(numbers), [value[:4] + h + value[8:] for h in hashes])


class Timer:
    seconds = 0.0

    @contextmanager
    def run(self) -> Iterator[None]:
        start_time = time.process_time()
        yield
        self.seconds += time.process_time() - start_time


def report(name: str, timer: Timer, count: int = device_count) -> None:
    size = sum(path.stat().st_blocks for path in directory.iterdir()) * 512
    cost = f"{timer.seconds:.2f} s, {1e6 * timer.seconds / count:.2f} us each"
    print(f"{kind} {name}: {cost}; files {size / 2**30:.2f} GiB", flush=True)


def load_table(value: bytes) -> Timer:
    table.discard()
    timer = Timer()
    for start in range(0, device_count, CHUNK_SIZE):
        rows = create_rows(list(range(start, min(start + CHUNK_SIZE, device_count))), 1, value)
        with timer.run():
            table.load_chunk(rows)
    table.finish_loading(Position(0, 1, 1), {})
    return timer


def apply_batch(numbers: list[int], revision: int, timer: Timer) -> None:
    rows, position = create_rows(numbers, revision, ACTIVE), table.get_position()
    with timer.run():
        table.apply_batch(Position(0, position.revision + 1, position.revision + 1), rows)


table, generator = RecordTable(directory), random.Random(0)
load_table(NEW)
timer = Timer()
for first_number in range(0, device_count, 100_000):
    numbers = list(range(first_number, min(first_number + 100_000, device_count)))
    generator.shuffle(numbers)
    for start in range(0, len(numbers), BATCH_SIZE):
        apply_batch(numbers[start : start + BATCH_SIZE], 1, timer)
report(f"apply in batches of {BATCH_SIZE}", timer)
with (timer := Timer()).run():
    for _ in range(10_000):
        table.read_rows([generator.randrange(device_count) for _ in range(BATCH_SIZE)])
report("random reads", timer, 10_000 * BATCH_SIZE)
with (timer := Timer()).run():
    for _ in range(100_000):
        table.get_position()
report("get_position", timer, 100_000)
with (timer := Timer()).run():
    for start in range(0, device_count, 65_536):
        table.read_summaries(range(start, start + 65_536))
report("scan of the summary rows", timer)
with (timer := Timer()).run(), table.open_snapshot() as snapshot:
    for _ in snapshot.read_chunks():
        pass
report("checkpoint", timer)
table = snapshot = None
shutil.rmtree(directory)
table = RecordTable(directory)
report("rebuild", load_table(ACTIVE))
table = None
with (timer := Timer()).run():
    RecordTable(directory).get_position()
report("first open", timer)
shutil.rmtree(directory)
