"""Three nodes repair a flipped bit. A single node stops and names the file."""

import json
import os
import re
import signal
import subprocess
import sys
from http.client import IncompleteRead, RemoteDisconnected
from unittest.mock import Mock, call

import pytest

from tests.support.corruption import flip_bits
from tests.support.etcd import create_local_cluster
from tests.support.polling import wait_until
from tools.bit_flips import replicated

pytestmark = pytest.mark.integration


@pytest.mark.parametrize(("node_count", "flip_count"), [(1, 8), (3, 4)])
def test_no_flipped_bit_is_served_or_merged(pytestconfig, tmp_path, node_count, flip_count):
    options = [f"--node-count={node_count}", f"--flip-count={flip_count}"]
    result = subprocess.run(
        [sys.executable, "-m", "tools.bit_flips", *options],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"TMPDIR": str(tmp_path)},
        capture_output=True,
        text=True,
    )

    assert result.returncode == 0, result.stdout + result.stderr
    assert sum(json.loads(result.stdout.splitlines()[-1]).values()) == flip_count


def test_tool_repeats_a_request_whose_connection_fails(monkeypatch):
    monkeypatch.setattr(replicated, "POLL_SECONDS", 0)
    failures = [RemoteDisconnected(), ConnectionRefusedError(), IncompleteRead(b""), (503, b"")]
    device, responses = Mock(post=Mock(side_effect=[*failures, (200, b"verdict")])), []
    device.contribute = lambda: responses.append(device.post(b"update"))

    replicated._contribute_update(device)

    assert responses == [(200, b"verdict")]
    assert device.post.call_args_list == [call(b"update")] * (len(failures) + 1)


def read_exit_message(node):
    wait_until(lambda: not node.is_running)
    assert node.wait() == 1
    return node.log_path.read_text().splitlines()[-1]


@pytest.mark.parametrize(
    ("pattern", "content"), [("blobs/moves.*", b"\x01"), ("metadata.sqlite-wal", b"some-site")]
)
def test_idle_single_node_stops_and_does_not_start_again(tmp_path, pattern, content):
    with create_local_cluster(tmp_path, 1) as cluster, cluster.create_operator_client() as client:
        node = cluster.nodes["node0"]
        client.enroll_devices([("ap", "some-site", 128)])
        client.rollback(0, force=True)  # Writes a blob.
        [path] = node.data_directory.glob(pattern)
        node.pause()
        node.wait_until_paused()
        for match in re.finditer(content, path.read_bytes()):
            flip_bits(path, match.start())
        os.kill(node.get_process_id("controller"), signal.SIGKILL)  # It has the page in a cache.
        node.resume()

        assert f"{path.name.removesuffix('-wal')} is corrupt" in read_exit_message(node)
        node.start()
        assert path.name.removesuffix("-wal") in read_exit_message(node)


def test_single_node_does_not_forget_a_revocation_with_its_log(tmp_path):
    with create_local_cluster(tmp_path, 1) as cluster, cluster.create_operator_client() as client:
        node = cluster.nodes["node0"]
        client.enroll_devices([("stolen", "site", 128)])
        node.drain()
        node.start()
        client.revoke_devices(["stolen"])
        node.kill()
        log_path = node.data_directory / "metadata.sqlite-wal"
        moved_path = log_path.rename(tmp_path / "log")

        node.start()
        assert "metadata.sqlite-wal is lost" in read_exit_message(node)

        moved_path.replace(log_path)
        node.start()
        assert client.get_device_records([0])[0].revoked
