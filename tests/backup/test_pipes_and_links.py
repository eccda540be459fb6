"""Output to a pipe or a symbolic link, and input from a pipe or a compressed file."""

import bz2
import gzip
import lzma
import os
import subprocess

import pytest
import safetensors.numpy

from tests.support.backups import lose_all_disks
from tests.support.devices.device_processes import SPARSEFED
from tests.support.operated_cluster import run_operated_cluster

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_operated_cluster(tmp_path_factory.mktemp("outputs")) as cluster:
        cluster.enroll([("a", "Oslo", 128)])
        yield cluster


def run_with_pipes(cluster, *arguments, content=b""):
    directory = cluster.config.directory
    command = [*SPARSEFED, *arguments, "--config", directory]
    result = subprocess.run(command, input=content, capture_output=True, cwd=directory)
    assert result.returncode == 0, result.stderr
    assert not (directory / "-").exists()
    return result.stdout


def test_backup_passes_through_pipes(cluster):
    content = run_with_pipes(cluster, "backup", "--output", "-")
    run_with_pipes(cluster, "restore", "/dev/stdin", "--verify-only", content=content)
    lose_all_disks(cluster)

    run_with_pipes(cluster, "restore", "-", content=content)

    assert cluster.client.get_status().device_count == 1


def test_export_writes_only_the_tensors_to_a_pipe(cluster):
    content = run_with_pipes(cluster, "export", "--output", "-")

    assert safetensors.numpy.load(content).keys() == {"hidden", "output"}


@pytest.mark.parametrize("command", ["backup", "export"])
def test_output_goes_to_the_target_of_a_link(cluster, tmp_path, command):
    link, target = tmp_path / "link", tmp_path / "target"
    link.symlink_to("target")

    for _ in ("absent", "existing"):
        cluster.read_output(command, "--output", link)
        assert link.is_symlink()
        assert target.stat().st_size > 500
        target.write_bytes(b"old")


@pytest.mark.parametrize("command", ["backup", "export"])
def test_output_that_cannot_be_what_its_name_says_is_refused(cluster, tmp_path, command):
    (tmp_path / "unmounted").symlink_to("absent/file")
    (tmp_path / "loop").symlink_to("loop")
    os.mkfifo(tmp_path / "fifo")

    for name in ("unmounted", "loop", "fifo"):
        assert "must name a file" in cluster.read_error(command, "--output", tmp_path / name)
    assert "would not be compressed" in cluster.read_error(command, "--output", tmp_path / "a.gz")


@pytest.mark.parametrize("name", ["operator.token", "cluster.secret"])
def test_rotation_updates_the_target_of_a_link(cluster, name):
    link = cluster.config.directory / name
    link.symlink_to(target := link.rename(link.with_suffix(".target")))
    old_content = target.read_text()

    cluster.read_output("rotate", name.replace(".", "-"))

    assert link.is_symlink()
    assert target.read_text() != old_content


@pytest.mark.parametrize("module", [gzip, bz2, lzma])
def test_compressed_backup_is_not_called_damaged(cluster, tmp_path, module):
    cluster.read_output("backup", "--output", path := tmp_path / "backup")
    path.write_bytes(module.compress(path.read_bytes()))

    assert "is compressed; decompress it" in cluster.read_error("restore", path, "--verify-only")
