import pytest

from sparsefed.errors import InputError
from sparsefed.operations.backup.archive import read_archive, write_archive
from sparsefed.operations.backup.messages import BackupHeader, BlobBatch, EntryBatch, RecordBatch

PARTS = [
    RecordBatch(0, [b"record"]),
    BackupHeader("id", 1.0, b"digest", {"head": b"value"}),
    BlobBatch({"key": memoryview(b"content")}),
    EntryBatch({"sites": b"value"}),
]


def test_every_flipped_bit_and_every_other_length_is_refused(tmp_path):
    path = tmp_path / "backup"
    write_archive(path, PARTS)
    assert list(read_archive(path)) == PARTS
    data = path.read_bytes()
    number = int.from_bytes(data)
    flipped = [(number ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]

    for content in [*flipped, *(data[:size] for size in range(len(data))), data + b"\0"]:
        path.write_bytes(content)
        with pytest.raises(InputError, match="is damaged"):
            list(read_archive(path))


def test_failed_backup_keeps_the_previous_file(tmp_path):
    def generate_parts():
        yield PARTS[0]
        raise ConnectionError("no node answered")

    path = tmp_path / "backup"
    write_archive(path, PARTS)

    with pytest.raises(ConnectionError):
        write_archive(path, generate_parts())

    assert list(read_archive(path)) == PARTS
    assert list(tmp_path.iterdir()) == [path]
