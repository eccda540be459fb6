"""The table alone: its contract, a kill at each write, and damage to each of its files."""

import contextlib
import ctypes
import errno
import itertools
import multiprocessing
import os
import random
import shutil
from unittest.mock import Mock

import pytest

from sparsefed.coordinator.devices.log_format import Position, Rows
from sparsefed.coordinator.devices.records import DeviceRecord, Enrollment, encode_record
from sparsefed.coordinator.devices.table import (
    RecordTable,
    TableDamagedError,
    TableUnavailableError,
    snapshots,
)
from sparsefed.protocol.factory_proof import compute_key_selector

FILES_MODULE = "sparsefed.coordinator.devices.table.files"


class Killed(BaseException):
    pass


def create_value(number, size=0, key_digest=None):
    enrollment = Enrollment(f"ap{number}", "site", 512, number, factory_key_digest=key_digest)
    return encode_record(DeviceRecord(enrollment)) + random.Random(size).randbytes(size)


def get_position(revision):
    return Position(0, 1000 + revision, revision)


def load_table(directory, count=4):
    (table := RecordTable(directory)).discard()
    values = [create_value(number, 200 * number) for number in range(count)]
    table.load_chunk(Rows(list(range(count)), [1] * count, values))
    table.finish_loading(get_position(1), {7: [2]})
    return table


def apply_writes(table, revision, writes):
    table.apply_batch(get_position(revision), Rows(*map(list, zip(*writes, strict=True))))


def read_snapshot(snapshot):
    return [
        record
        for rows in snapshot.read_chunks()
        for record in zip(rows.revisions, rows.values, strict=True)
    ]


def read_everything(table):
    with table.open_snapshot() as snapshot:
        records = read_snapshot(snapshot)
    return (
        table.get_position(),
        records,
        table.read_rows(range(6)),
        table.read_summaries(range(6))["revision"].tolist(),
        table.read_outcomes([7, 1002, 1003]),
        table.find_by_ids([f"ap{number}" for number in range(6)]),
        table.find_by_selectors([compute_key_selector(b"key")]),
    )


BATCH = [
    (0, 1, create_value(0, 900, b"key")),
    (1, 5, b"lost"),
    (3, 1, create_value(3)),
    (4, 0, create_value(4, 300)),
]


def test_table_matches_a_dictionary_under_random_batches_and_snapshots(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshots, "CHUNK_SIZE", 3)
    generator, tables = random.Random(0), [load_table(tmp_path), RecordTable(tmp_path)]
    expected = dict(enumerate(tables[0].read_rows(range(4))))
    with contextlib.ExitStack() as stack:
        open_snapshots = []
        for revision in range(2, 200):
            writes, lost_numbers = [], []
            for number in sorted(generator.sample(range(len(expected) + 2), 3)):
                stored_revision = expected.get(number, (0,))[0]
                value = create_value(number, generator.choice([0, 250, 280, 400, 700, 5000]))
                writes.append((number, stored_revision + (generator.random() < 0.2), value))
                if writes[-1][1] == stored_revision and number <= len(expected):
                    expected[number] = revision, value
                else:
                    lost_numbers.append(number)
            apply_writes(generator.choice(tables), revision, writes)
            table = generator.choice(tables)
            assert table.read_outcomes([1000 + revision, 0]) == [lost_numbers, None]
            assert table.read_rows([-1, *expected, len(expected)]) == [
                None,
                *expected.values(),
                None,
            ]
            if revision % 40 == 0:
                snapshot = stack.enter_context(table.open_snapshot())
                open_snapshots.append((snapshot, revision, list(expected.values())))
        for snapshot, revision, records in open_snapshots:
            assert snapshot.position == get_position(revision)
            assert read_snapshot(snapshot) == records
            assert snapshot.read_outcomes([7, 1001 + revision]) == [[2], None]
    assert tables[1].find_by_ids([f"ap{number}" for number in expected]) == list(expected)
    apply_writes(tables[0], 200, [(0, 0, b"")])
    assert (tmp_path / "undo").stat().st_size == 0


def test_pruning_keeps_recent_and_named_outcomes_for_all_processes(tmp_path):
    table, other = load_table(tmp_path), RecordTable(tmp_path)
    for revision in range(2, 5):
        apply_writes(table, revision, [(1, 0, b"")])
        assert other.read_outcomes([1000 + revision]) == [[1]]
        table.prune_outcomes(revision, [1002])
    assert other.read_outcomes([7, 1002, 1003, 1004]) == [None, [1], None, [1]]


def test_discarded_table_answers_nothing_and_then_only_from_the_new_load(tmp_path):
    other = load_table(tmp_path)
    assert other.find_by_ids(["ap3"]) == [3]
    with other.open_snapshot() as snapshot:
        RecordTable(tmp_path).discard()
        with pytest.raises(TableUnavailableError, match="expired"):
            read_snapshot(snapshot)
    assert other.get_position() is None
    with pytest.raises(TableUnavailableError, match="not loaded"):
        other.read_rows([0])
    shutil.rmtree(tmp_path)
    load_table(tmp_path, 2)
    assert other.find_by_ids(["ap1", "ap3"]) == [1]


NEW_RECORDS = [(4, 0, create_value(4, 300, b"key")), (5, 0, create_value(5))]


@pytest.mark.parametrize("batch", [BATCH, NEW_RECORDS])
def test_batch_is_atomic_if_its_writer_stops_at_any_write(tmp_path, monkeypatch, batch):
    reference = load_table(tmp_path / "reference")
    before = read_everything(reference)
    apply_writes(reference, 2, batch)
    after = read_everything(reference)
    apply_writes(reference, 3, [(0, 2, create_value(0))])
    write, results = os.pwrite, []

    def write_until_killed(descriptor, data, offset):
        if next(write_counter) < write_count:
            return write(descriptor, data, offset)
        if descriptor != header_descriptor:  # Its writes lie within one page.
            write(descriptor, data[: len(data) // 2], offset)
        raise Killed

    for write_count in itertools.count():
        table, write_counter = (
            load_table(directory := tmp_path / str(write_count)),
            itertools.count(),
        )
        header_descriptor = table._open()[0].files.header.descriptor
        with RecordTable(directory).open_snapshot() as snapshot:
            with monkeypatch.context() as patch, contextlib.suppress(Killed):
                patch.setattr(os, "pwrite", write_until_killed)
                apply_writes(table, 2, batch)
            assert read_snapshot(snapshot) == before[1]
        del table, snapshot
        results.append(read_everything(table := RecordTable(directory)))
        if results[-1] != after:
            assert results[-1] == before
            apply_writes(table, 2, batch)
        apply_writes(table, 3, [(0, 2, create_value(0))])
        assert read_everything(table) == read_everything(reference)
        if next(write_counter) <= write_count:
            break
    assert results.count(before) > 3
    assert results.count(after) > (3 if batch is BATCH else 0)


def test_snapshot_survives_a_writer_that_is_killed_while_it_saves_records(tmp_path):
    table = load_table(tmp_path)
    expected = table.read_rows(range(4))
    with RecordTable(tmp_path).open_snapshot() as snapshot:
        (tmp_path / "undo").write_bytes((100).to_bytes(4, "little") + b"\x81")
        apply_writes(table, 2, BATCH)
        assert read_snapshot(snapshot) == expected


def test_read_that_overlaps_a_batch_is_repeated(tmp_path, monkeypatch):
    writer, reader, read = load_table(tmp_path), RecordTable(tmp_path), os.pread

    def apply_after_row(descriptor, size, offset):
        data = read(descriptor, size, offset)
        if size == 128:
            monkeypatch.undo()
            apply_writes(writer, 2, BATCH)
        return data

    reader.get_position()
    monkeypatch.setattr(os, "pread", apply_after_row)
    assert reader.read_rows([0]) == [(2, BATCH[0][2])]


@pytest.mark.parametrize(
    "name", ["header", "rows", "slots", "overflow", "ids", "keys", "outcomes-0"]
)
@pytest.mark.parametrize("is_open", [False, True])
def test_damage_is_never_served(tmp_path, monkeypatch, name, is_open):
    """A file has a flipped bit, is cut off, is random, or is as old as the last batch's start."""
    monkeypatch.setattr("time.sleep", lambda _: None)
    table = load_table(tmp_path)
    earlier = (tmp_path / name).read_bytes()
    apply_writes(table, 2, BATCH)
    expected, files = read_everything(table), {p: p.read_bytes() for p in tmp_path.iterdir()}
    data, generator, detected_count = files[tmp_path / name], random.Random(0), 0
    variants = [earlier, b"", data[: len(data) // 2], generator.randbytes(len(data))]
    for index in generator.sample(range(len(data)), min(len(data), 60)):
        variants.append(flipped := bytearray(data))
        flipped[index] ^= 1 << generator.randrange(8)
    for variant in variants:
        for path, content in files.items():
            path.write_bytes(content)
        table = RecordTable(tmp_path)
        if is_open:
            table.get_position()
        (tmp_path / name).write_bytes(variant)
        try:
            assert read_everything(table) == expected
        except TableUnavailableError as error:
            assert isinstance(error, TableDamagedError) or table.get_position() is None  # noqa: PT017
            detected_count += 1
    assert detected_count > len(variants) // 4


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ENOSPC])
def test_table_gives_no_answer_after_a_failed_writeback(tmp_path, monkeypatch, error_number):
    """Linux reports it once, and later reads the old page from the disk."""
    table, results = load_table(tmp_path), [-1]

    def report_error(*_):
        ctypes.set_errno(error_number)
        return results.pop() if results else 0

    monkeypatch.setattr(f"{FILES_MODULE}._sync_file_range", report_error)
    for operation in (
        lambda: table.read_rows([0]),
        lambda: table.read_summaries(range(1)),
        lambda: apply_writes(table, 2, BATCH),
    ):
        with pytest.raises(TableDamagedError, match="has lost a write"):
            operation()
    table.discard()
    load_table(tmp_path)
    assert table.read_rows([0]) == [(1, create_value(0))]


@pytest.mark.parametrize("writer", ["this process", "a forked process", "an earlier process"])
def test_open_table_detects_a_record_that_is_valid_but_old(tmp_path, writer):
    table = load_table(tmp_path)
    earlier = {name: (tmp_path / name).read_bytes() for name in ("rows", "slots")}
    writes = [(0, 1, create_value(0, 5))]
    if writer == "a forked process":
        process = multiprocessing.get_context("fork").Process(
            target=lambda: apply_writes(RecordTable(tmp_path), 2, writes)
        )
        process.start()
        process.join()
    else:
        apply_writes(table, 2, writes)
    if writer == "an earlier process":
        del table
        table = RecordTable(tmp_path)
    assert table.read_rows([0]) == [(2, create_value(0, 5))]
    for name, content in earlier.items():
        (tmp_path / name).write_bytes(content)
    for operation in (
        lambda: table.read_rows([1, 0]),
        lambda: table.read_summaries(range(4)),
        lambda: apply_writes(table, 3, [(0, 2, create_value(0))]),
    ):
        with pytest.raises(TableDamagedError):
            operation()
    assert table.read_outcomes([1003]) == [None]


def test_table_whose_disk_has_dropped_all_writes_of_a_batch_is_not_loaded(tmp_path):
    table = load_table(tmp_path)
    earlier = {path: path.read_bytes() for path in tmp_path.iterdir()}
    apply_writes(table, 2, BATCH)
    for path, content in earlier.items():
        path.write_bytes(content)
    assert table.get_position() is None


def test_table_with_an_unreadable_header_is_not_loaded(tmp_path, monkeypatch):
    load_table(tmp_path)
    table = RecordTable(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
        assert table.get_position() is None
        table.discard()
    assert (tmp_path / "header").stat().st_size == 0


def test_process_with_a_deleted_header_does_not_mix_two_loads(tmp_path):
    table = load_table(tmp_path)
    apply_writes(table, 2, BATCH)
    (tmp_path / "header").unlink()

    load_table(tmp_path)  # A restarted process finds no header.

    assert (table.get_position(), table.read_rows([3])[0][0]) == (get_position(1), 1)


def test_first_process_discards_a_table_whose_record_is_valid_but_old(tmp_path):
    table = load_table(tmp_path)
    earlier = {name: (tmp_path / name).read_bytes() for name in ("rows", "slots")}
    apply_writes(table, 2, [(0, 1, create_value(0, 5))])
    del table
    assert RecordTable(tmp_path).get_position() == get_position(2)
    for name, content in earlier.items():
        (tmp_path / name).write_bytes(content)
    assert RecordTable(tmp_path).get_position() is None
