"""A node is ready only while it can serve."""

import asyncio
import errno
import os
import resource
import shutil
import signal
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest

from sparsefed.cluster.health import reachability
from sparsefed.cluster.health.writable_disk import watch_disk
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.node.single_copy import refuse_corrupt_database
from sparsefed.cluster.node.stores import open_stores
from sparsefed.cluster.services.member_process import run_member_service
from sparsefed.cluster.services.supervisor import Service, _ensure_running
from sparsefed.errors import InputError
from sparsefed.storage import blob_directory
from sparsefed.storage.blob_directory import BlobDirectory, LocalBlobStore
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.sqlite_store import SqliteStore
from tests.cluster.test_disk_faults import run_audited_fleet, stage_updates
from tests.support.etcd import create_local_cluster
from tests.support.injection import inject_patch
from tests.support.patches.unreachable_blob_ports import block_blob_requests
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def has_reason(cluster, name, text):
    return text in (cluster.get_unready_reason(name) or "")


def test_leader_that_reaches_no_blob_port_is_unready_and_replaced(tmp_path, monkeypatch):
    (rule_directory := tmp_path / "rules").mkdir()
    inject_patch(monkeypatch, tmp_path, block_blob_requests, str(rule_directory))
    with run_audited_fleet(tmp_path) as fleet:
        cluster, name = fleet.cluster, fleet.client.get_status().leader
        stage_updates(fleet, next(other for other in cluster.nodes if other != name))
        (rule_directory / f"--name={name}").touch()

        wait_until(lambda: has_reason(cluster, name, "cannot reach the blob port"))
        wait_until(lambda: fleet.client.get_status().leader not in (name, None))
        fleet.finish_round()

        (rule_directory / f"--name={name}").unlink()
        cluster.wait_until_ready()


@pytest.mark.parametrize("answering_name", ["voter1", "non-voter1"])
async def test_blob_quorum_does_not_wait_for_silent_nodes(monkeypatch, answering_name):
    voters, node = ["voter0", "voter1", "voter2"], Mock()
    node.membership.load.return_value = Mock(
        voters=voters, nodes=[*voters, "non-voter0", "non-voter1"], tolerated_loss_count=1
    )
    silent_name = "voter2" if answering_name in voters else "non-voter0"

    async def fetch_status(_node, _stores, member, _timeout_seconds):
        if member == silent_name:
            await asyncio.Event().wait()
        return Mock() if member in ("voter0", answering_name) else None

    monkeypatch.setattr(reachability, "fetch_status", fetch_status)
    await asyncio.wait_for(reachability.wait_for_blob_quorum(node, Mock()), 20)
    node.set_blob_quorum_missing.assert_called_once_with(False)


def test_single_node_is_unready_while_it_cannot_write_or_its_gateways_crash(tmp_path):
    with run_audited_fleet(tmp_path, node_count=1) as fleet:
        cluster, node = fleet.cluster, fleet.cluster.nodes["node0"]
        node.limit_file_size(0)
        wait_until(lambda: has_reason(cluster, "node0", "node0 cannot write to its disk"))
        node.limit_file_size(resource.RLIM_INFINITY)
        cluster.wait_until_ready()

        def kill_gateway_and_check():
            with suppress(ProcessLookupError):
                if process_id := node.get_process_id("gateway"):
                    os.kill(process_id, signal.SIGKILL)
            return has_reason(cluster, "node0", "the gateway process keeps exiting")

        wait_until(kill_gateway_and_check)
        cluster.wait_until_ready()
        stage_updates(fleet)
        fleet.finish_round()


def test_idle_voter_is_unready_while_it_cannot_store_a_blob(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        # etcd keeps running on a full disk, in the space that it has allocated before.
        limit_file_size = partial(
            resource.prlimit,
            cluster.nodes["node2"].get_process_id("storage"),
            resource.RLIMIT_FSIZE,
        )
        limit_file_size((0, resource.RLIM_INFINITY))
        wait_until(lambda: has_reason(cluster, "node2", "node2 cannot write to its disk"), 30)

        limit_file_size((resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        cluster.wait_until_ready()


async def test_voter_records_the_size_of_a_blob_that_it_cannot_write(tmp_path, monkeypatch):
    node = Node(create_local_cluster(tmp_path).config, "node0", tmp_path)
    node.state.incarnation = 1
    monkeypatch.setattr(BlobDirectory, "write", Mock(side_effect=BlobUnavailableError("full")))

    async with open_stores(node) as stores:
        with pytest.raises(BlobUnavailableError):
            await stores.local_blobs.write("key", b"update")

    assert node.state.failed_blob_bytes == 6


async def test_disk_with_less_space_than_a_failed_blob_is_reported(tmp_path):
    errors = asyncio.Queue()
    node = Mock(data_directory=tmp_path, set_disk_error=errors.put_nowait)
    node.state.failed_blob_bytes = size = 2 * shutil.disk_usage(tmp_path).total
    task = asyncio.create_task(watch_disk(node))
    assert (await errors.get()).endswith(f"but a blob needs {size}")
    task.cancel()


async def test_voter_without_space_for_its_next_writes_is_reported(tmp_path, monkeypatch):
    errors = asyncio.Queue()
    node = Mock(data_directory=tmp_path, runs_etcd=True, set_disk_error=errors.put_nowait)
    node.state.failed_blob_bytes = 0
    monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=65_536))
    task = asyncio.create_task(watch_disk(node))
    assert await errors.get() == "only 65536 bytes are free"
    task.cancel()


async def test_start_on_a_full_disk_names_the_cause(tmp_path, monkeypatch):
    node = Mock(sqlite_path=tmp_path / "metadata.sqlite", blob_directory=tmp_path / "blobs")
    await SqliteStore(node.sqlite_path).close()
    error = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr(os, "posix_fallocate", Mock(side_effect=error))

    with pytest.raises(InputError, match=r"cannot write .*: No space left on device"):
        refuse_corrupt_database(node)


async def test_read_only_disk_serves_its_blobs(tmp_path, monkeypatch):
    failed_sizes = []
    pointer = await LocalBlobStore(tmp_path).write("segment", 1, b"update")
    fail = Mock(side_effect=OSError(errno.EROFS, "Read-only file system"))
    monkeypatch.setattr(blob_directory, "sync_directory", fail)
    monkeypatch.setattr(Path, "unlink", fail)

    BlobDirectory(tmp_path).delete_garbage({"segment": 2})
    store = LocalBlobStore(tmp_path, on_write_failure=failed_sizes.append)

    assert await store.read(pointer) == b"update"
    with pytest.raises(BlobUnavailableError, match="Read-only"):
        await store.write("segment", 2, b"next")
    assert failed_sizes == [4]


def test_voter_is_unready_from_the_exit_of_its_member_process():
    node, process = Mock(), Mock(is_alive=lambda: False)
    service = Service("member", run_member_service, process, time.monotonic(), crash_count=2)
    _ensure_running(service, node)
    node.set_etcd_unready_reason.assert_called_once_with("etcd is starting")
