"""A killed command leaves no temporary file for good."""

import errno
import os
import subprocess
import sys

import pytest

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.process.output_files import write_output
from tests.support.devices.device_processes import SPARSEFED, start_process
from tests.support.separate_nodes import create_config

pytestmark = pytest.mark.integration

KILLED_BACKUP = """
import os, pathlib, signal, sys
from sparsefed.operations.backup.archive import write_archive
from sparsefed.operations.backup.messages import EntryBatch

def generate_parts():
    yield EntryBatch({"key": bytes(1 << 20)})
    os.kill(os.getpid(), signal.SIGKILL)

write_archive(pathlib.Path(sys.argv[1]), generate_parts())
"""
KILLED_COMMAND = """
import itertools, os, runpy, signal, stat, sys

last_index, indices = int(sys.argv.pop(1)), itertools.count()

def kill_at_file_sync(descriptor):
    if stat.S_ISREG(os.fstat(descriptor).st_mode) and next(indices) == last_index:
        os.kill(os.getpid(), signal.SIGKILL)

os.fsync = kill_at_file_sync
runpy.run_module("sparsefed", run_name="__main__")
"""


def run_killed_command(sync_index, *arguments):
    command = [sys.executable, "-c", KILLED_COMMAND, str(sync_index), *arguments]
    assert subprocess.run(command).returncode == -9


def require_unnamed_files(directory):
    try:
        os.close(os.open(directory, os.O_TMPFILE | os.O_WRONLY))
    except OSError:
        pytest.skip("the file system has no O_TMPFILE")


def run_killed_backup(path, setup=""):
    assert subprocess.run([sys.executable, "-c", setup + KILLED_BACKUP, path]).returncode == -9


def test_killed_backup_leaves_only_the_older_file(tmp_path):
    require_unnamed_files(tmp_path)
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


@pytest.mark.parametrize("sync_index", range(8))
def test_killed_init_leaves_no_temporary_file(tmp_path, sync_index):
    require_unnamed_files(tmp_path)

    run_killed_command(sync_index, "init", tmp_path / "cluster")

    assert list(tmp_path.rglob("*.tmp")) == []


def test_node_deletes_the_temporary_file_of_a_killed_write_at_its_start(tmp_path):
    config = create_config(tmp_path, node_count=1)
    directory = config.get_data_directory("node0")
    run_killed_command(0, "node", "--config", config.directory, "--name", "node0")
    assert len(list(directory.glob(".*.tmp"))) == 1
    abandoned_path = next(directory.glob(".*.tmp"))
    (foreign_path := directory / ".other.tmp").touch()

    with LocalCluster(config):
        assert not abandoned_path.exists()
        assert foreign_path.exists()
