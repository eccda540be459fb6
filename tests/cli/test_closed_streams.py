"""Commands that start with a closed standard stream."""

import subprocess
import sys

import pytest

from tests.support.etcd import create_local_cluster
from tests.support.simulations import run_sparsefed

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def run_in_shell(tmp_path_factory):
    def run_line(line):
        command = ["sh", "-c", f'"$0" -m sparsefed {line} --config "$1"', sys.executable, directory]
        return subprocess.run(command, capture_output=True, cwd=directory)

    with create_local_cluster(directory := tmp_path_factory.mktemp("cluster"), node_count=1):
        yield run_line


def test_closed_standard_error_adds_no_message_to_the_output(run_in_shell, tmp_path):
    (path := tmp_path / "backup").write_bytes(run_in_shell("backup --output - 2>&-").stdout)

    assert run_sparsefed("restore", path, "--verify-only")[0] == 0
    # Sizes, because safetensors writes its metadata in an arbitrary order.
    expected_size = len(run_in_shell("export --output -").stdout)
    assert len(run_in_shell("export --output - 2>&-").stdout) == expected_size > 0


@pytest.mark.parametrize("redirections", [">&-", "<&- >&- 2>&-"])
def test_command_works_without_standard_output(run_in_shell, tmp_path, redirections):
    result = run_in_shell(f"backup --output {tmp_path}/backup {redirections}")

    assert (result.returncode, result.stderr) == (0, b"")
    assert run_sparsefed("restore", tmp_path / "backup", "--verify-only")[0] == 0


@pytest.mark.parametrize("command", ["backup", "export"])
def test_output_to_a_closed_stream_is_refused(run_in_shell, command):
    result = run_in_shell(f"{command} --output - >&-")

    assert result.returncode == 1
    assert result.stderr.endswith(b"error: --output - needs a standard output, which is closed\n")
