"""A member never starts with a compaction revision that would make etcd skip revisions."""

import re
import shutil
import subprocess
from contextlib import contextmanager

import grpc
import pytest
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from sparsefed.etcd.files.compaction_revisions import check_compaction_revisions
from sparsefed.etcd.files.database_file import (
    CorruptDatabaseError,
    check_database_file,
    get_database_path,
    read_compacted_revision,
    read_finished_compaction_revision,
)
from sparsefed.etcd.process import FIXED_OPTIONS
from sparsefed.etcd.versions import find_etcd
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.storage.checksummed_store import add_checksum
from sparsefed.storage.etcd_store import EtcdStore
from tests.cluster.test_database_copies import (
    KEY,
    list_corrupt_names,
    wait_until_verified,
)
from tests.support.corruption import write_log_entries
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    kill_nodes,
    read_value,
    retry_until_available,
    write_value,
)
from tests.support.polling import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.integration

FINISHED, SCHEDULED = b"finishedCompactRev", b"scheduledCompactRev"


@contextmanager
def run_etcd(directory):
    """Yield a channel to a single etcd, without a node whose lease would add revisions."""
    port = reserve_port_block()
    arguments = [
        find_etcd(),
        f"--data-dir={directory}",
        f"--listen-client-urls=http://127.0.0.1:{port}",
        f"--advertise-client-urls=http://127.0.0.1:{port}",
        f"--listen-peer-urls=http://127.0.0.1:{port + 1}",
    ]
    with subprocess.Popen(arguments) as process:
        try:
            options = [("grpc.enable_http_proxy", 0)]
            with grpc.insecure_channel(f"127.0.0.1:{port}", options) as channel:
                grpc.channel_ready_future(channel).result(TIMEOUT_SECONDS)
                yield channel
        finally:
            process.terminate()


def create_compacted_database(directory, key_count, deleted_key_count=0, is_defragmented=False):
    """Return the last revision, which is also that of the compaction."""
    keys = [b"key%03d" % index for index in range(key_count)]
    with run_etcd(directory) as channel:
        stub = rpc_pb2_grpc.KVStub(channel)
        for key in keys:
            response = stub.Put(rpc_pb2.PutRequest(key=key, value=add_checksum(key, b"value")))
        if deleted_key_count:
            request = rpc_pb2.DeleteRangeRequest(key=keys[-deleted_key_count], range_end=b"\xff")
            response = stub.DeleteRange(request)
        stub.Compact(rpc_pb2.CompactionRequest(revision=response.header.revision, physical=True))
        if is_defragmented:
            rpc_pb2_grpc.MaintenanceStub(channel).Defragment(rpc_pb2.DefragmentRequest())
    return response.header.revision


def set_counter(directory, name, revision):
    """Write in place, because etcd 3.5 preallocates a large file."""
    with get_database_path(directory).open("r+b") as file:
        for match in re.finditer(name, file.read()):
            file.seek(match.end())
            file.write(revision.to_bytes(8, "big"))


def check_directory(directory):
    check_compaction_revisions(directory, check_database_file(directory))


@pytest.mark.parametrize("is_defragmented", [False, True])
@pytest.mark.parametrize("deleted_key_count", [0, 1, 10])
def test_only_a_damaged_revision_is_refused(tmp_path, deleted_key_count, is_defragmented):
    """Releases before 0.3.1, and any during a quota alarm, delete without a write."""
    revision = create_compacted_database(tmp_path, 100, deleted_key_count, is_defragmented)

    check_directory(tmp_path)
    set_counter(tmp_path, FINISHED, 2)  # As if etcd had stopped before the last commit.
    check_directory(tmp_path)
    for name in (FINISHED, SCHEDULED):
        for flipped_revision in {revision | 1 << bit for bit in range(64)} - {revision}:
            set_counter(tmp_path, name, flipped_revision)
            with pytest.raises(CorruptDatabaseError, match=f"revision {flipped_revision} exceeds"):
                check_directory(tmp_path)
        set_counter(tmp_path, name, revision)
    shutil.rmtree(tmp_path / "member/wal")  # A copy from the leader comes without its log.
    check_directory(tmp_path)


def test_unfinished_compaction_of_an_inline_bucket_is_accepted(tmp_path):
    create_compacted_database(tmp_path, key_count=3)
    set_counter(tmp_path, FINISHED, 0)
    shutil.rmtree(tmp_path / "member/wal")

    check_directory(tmp_path)


@pytest.mark.parametrize("name", [FINISHED, SCHEDULED])
async def test_damaged_revision_is_found_before_the_start(tmp_path, name):
    with create_local_cluster(tmp_path) as cluster:
        wait_until_verified(cluster)
        node = cluster.nodes["node0"]
        directory = node.data_directory / "etcd"
        async with connect_etcd(cluster) as client:

            async def write_and_compact():
                revision = await EtcdStore(client).transact({}, {KEY: b"first"})
                await client.write("Compact", rpc_pb2.CompactionRequest(revision=revision))

            kill_nodes(cluster, "node2")  # It gets a copy, which is no witness.
            await write_log_entries(cluster, FIXED_OPTIONS["snapshot-count"])
            await retry_until_available(write_and_compact)
            wait_until(lambda: read_finished_compaction_revision(directory))
            await write_value(client, KEY, b"acknowledged")
            kill_nodes(cluster, "node0", "node1")
            revision = read_compacted_revision(directory) | 1 << 20
            set_counter(directory, name, revision)

            cluster.start()

            cluster.wait_until_ready()
            assert await read_value(client, KEY) == b"acknowledged"
        assert list_corrupt_names(cluster) == {"node0"}
        assert f"compaction revision {revision} exceeds" in node.log_path.read_text()
