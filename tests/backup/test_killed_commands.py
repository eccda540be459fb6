"""A killed command leaves no temporary file for good."""

import errno
import os
import subprocess
import sys

import pytest

from sparsefed.process.output_files import write_output
from tests.support.devices.device_processes import SPARSEFED, start_process

KILLED_BACKUP = """
import os, pathlib, signal, sys
from sparsefed.operations.backup.archive import write_archive
from sparsefed.operations.backup.messages import EntryBatch

def generate_parts():
    yield EntryBatch({"key": bytes(1 << 20)})
    os.kill(os.getpid(), signal.SIGKILL)

write_archive(pathlib.Path(sys.argv[1]), generate_parts())
"""


def run_killed_backup(path, setup=""):
    assert subprocess.run([sys.executable, "-c", setup + KILLED_BACKUP, path]).returncode == -9


def test_killed_backup_leaves_only_the_older_file(tmp_path):
    try:
        os.close(os.open(tmp_path, os.O_TMPFILE | os.O_WRONLY))
    except OSError:
        pytest.skip("the file system has no O_TMPFILE")
    (path := tmp_path / "backup").write_bytes(b"older")

    run_killed_backup(path)

    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == b"older"


def test_later_backup_deletes_an_abandoned_file_without_o_tmpfile(tmp_path, monkeypatch):
    def open_named_file(path, flags, *arguments, open_file=os.open, **options):
        if flags & os.O_TMPFILE == os.O_TMPFILE:
            raise OSError(errno.EOPNOTSUPP, "as on NFS")
        return open_file(path, flags, *arguments, **options)

    for name in ("monday", "tuesday"):
        run_killed_backup(tmp_path / name, "import os; del os.O_TMPFILE")
    abandoned_path, recent_path = tmp_path.iterdir()
    (foreign_path := tmp_path / ".other.abcdefgh.tmp").touch()
    for path in (abandoned_path, foreign_path):
        os.utime(path, (0, 0))
    monkeypatch.setattr(os, "open", open_named_file)

    write_output(path := tmp_path / "wednesday", [b"content"])

    assert set(tmp_path.iterdir()) == {path, recent_path, foreign_path}
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"content", 0o644)


def test_killed_restore_leaves_no_copy_of_its_pipe(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    command = [*SPARSEFED, "restore", "-", "--verify-only"]
    with start_process(*command, stdin=subprocess.PIPE) as process:
        process.stdin.write("x" * (4 << 20))  # More than a pipe holds, so the copy has begun.
        process.stdin.flush()

    assert list(tmp_path.iterdir()) == []
    result = subprocess.run(command, input="x", capture_output=True, text=True)
    assert "the standard input is damaged" in result.stderr
