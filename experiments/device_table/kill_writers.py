"""Kills a table's writer at random times while other processes read it and take snapshots.

Usage: python -m experiments.device_table.kill_writers DIRECTORY SECONDS

Batches follow from their revision, so a reader can check each value, and that it is not stale.
"""

import collections
import itertools
import multiprocessing
import random
import shutil
import sys
import time
from pathlib import Path

from sparsefed.coordinator.devices.log_format import Position, Rows
from sparsefed.coordinator.devices.table import (
    RecordTable,
    TableDamagedError,
    TableUnavailableError,
)

GROUP_COUNT, GROUP_SIZE = 7, 20
NUMBERS = range(GROUP_COUNT * GROUP_SIZE)
directory, end_time = Path(sys.argv[1]), time.monotonic() + float(sys.argv[2])


def create_value(number: int, revision: int) -> bytes:
    return (b"%d %d " % (number, revision) * 400)[: 150 + (number * 31 + revision * 97) % 900]


def get_last_revision(number: int, revision: int) -> int:
    return max(revision - (revision - number) % GROUP_COUNT, 1)


def write_batches() -> None:
    table = RecordTable(directory)
    for revision in itertools.count(table.get_position().revision + 1):
        numbers = list(NUMBERS[revision % GROUP_COUNT :: GROUP_COUNT])
        expected = [get_last_revision(number, revision - 1) for number in numbers]
        rows = Rows(numbers, expected, [create_value(number, revision) for number in numbers])
        table.apply_batch(Position(0, revision, revision), rows)
        assert table.read_outcomes([revision]) == [[]]
        if revision % 50 == 0:
            table.prune_outcomes(revision - 20, [])


def read_records(table: RecordTable) -> None:
    first = table.get_position().revision
    records, summaries = table.read_rows(NUMBERS), table.read_summaries(NUMBERS)
    last = table.get_position().revision
    for number, (revision, value) in enumerate(records):
        assert get_last_revision(number, first) <= revision <= summaries["revision"][number] <= last
        assert value == create_value(number, revision)


def read_snapshot(table: RecordTable) -> None:
    with table.open_snapshot() as snapshot:
        time.sleep(random.random() / 100)
        (rows,), last = snapshot.read_chunks(), snapshot.position.revision
    assert rows.revisions == [get_last_revision(number, last) for number in NUMBERS]
    assert rows.values == list(map(create_value, NUMBERS, rows.revisions))


def repeat_read(read) -> None:
    table, counts = RecordTable(directory), collections.Counter()
    while time.monotonic() < end_time:
        try:
            counts[read(table) or "correct"] += 1
        except TableUnavailableError as error:
            counts[("DAMAGED: " if isinstance(error, TableDamagedError) else "") + str(error)] += 1
    print(read.__name__, dict(counts))


(table := RecordTable(directory)).discard()
table.load_chunk(Rows(list(NUMBERS), [1] * len(NUMBERS), [create_value(n, 1) for n in NUMBERS]))
table.finish_loading(Position(0, 1, 1), {})
context, kill_count = multiprocessing.get_context("fork"), 0
readers = [context.Process(target=repeat_read, args=(f,)) for f in (read_records, read_snapshot)]
for reader in readers:
    reader.start()
while time.monotonic() < end_time:
    (writer := context.Process(target=write_batches)).start()
    time.sleep(0.01 + random.random() / 20)
    writer.kill()
    writer.join()
    assert writer.exitcode < 0
    kill_count += 1
for reader in readers:
    reader.join()
    assert reader.exitcode == 0
print(f"{kill_count} kills, {table.get_position().revision} batches")
shutil.rmtree(directory)
