"""The log reader against files that a real etcd wrote."""

import asyncio
import shutil

import pytest

from sparsefed.etcd.files.log import (
    CHECKSUM_RECORD,
    ENTRY_RECORD,
    FRAME_HEADER,
    SECTOR_BYTES,
    CorruptLogError,
    summarize_log,
)
from sparsefed.etcd.members import list_members
from sparsefed.etcd.process import FIXED_OPTIONS
from tests.support.etcd import connect_etcd, create_local_cluster, write_value

pytestmark = pytest.mark.integration

LAST_VALUE = b"last value" * 500


async def fill_log(cluster):
    """Write enough for a second log file and for a snapshot. Return the ids of the members."""
    async with connect_etcd(cluster) as client:
        for _ in range(65):
            await write_value(client, "key", bytes(2**20))
        for _ in range(FIXED_OPTIONS["snapshot-count"] // 100 + 1):
            await asyncio.gather(*(write_value(client, "key", b"value") for _ in range(100)))
        await asyncio.to_thread(restart_node, cluster, "node2")
        await write_value(client, "key", LAST_VALUE)
        return {member.member_id for member in await list_members(client)}


def restart_node(cluster, name):
    cluster.nodes[name].kill()
    cluster.start()
    cluster.wait_until_ready()


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory):
    """The etcd directories after node2 has rejoined from a snapshot, and the member ids."""
    with create_local_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        member_ids = asyncio.run(fill_log(cluster))
    return [node.data_directory / "etcd" for node in cluster.nodes.values()], member_ids


@pytest.fixture
def log_copy(stopped_cluster, tmp_path):
    """A copy of the highest log: its directory, its last file and the offset of LAST_VALUE."""
    source = max(stopped_cluster[0], key=lambda directory: summarize_log(directory).position)
    directory = shutil.copytree(source, tmp_path / "etcd", ignore=shutil.ignore_patterns("*.tmp"))
    path = max(directory.glob("member/wal/*.wal"))
    return directory, path, path.read_bytes().rindex(LAST_VALUE)


def overwrite_bytes(path, offset, data):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def test_summary_matches_the_member_list_across_snapshots(stopped_cluster):
    directories, member_ids = stopped_cluster

    logs = [summarize_log(directory) for directory in directories]

    assert all(any(directory.glob("member/snap/*.snap")) for directory in directories)
    assert any(directories[0].glob("member/wal/0000000000000001-*.wal"))
    assert {log.member_id for log in logs} == member_ids
    assert all(log.latest_voter_ids == member_ids for log in logs)
    assert all(log.position[1] > FIXED_OPTIONS["snapshot-count"] for log in logs)


def test_torn_write_ends_the_log(log_copy):
    directory, path, offset = log_copy
    complete = summarize_log(directory)

    overwrite_bytes(path, offset - offset % SECTOR_BYTES + SECTOR_BYTES, bytes(SECTOR_BYTES))

    assert (0, 0) < summarize_log(directory).position < complete.position


def test_changed_byte_is_corruption(log_copy):
    directory, path, offset = log_copy

    overwrite_bytes(path, offset, b"X")

    with pytest.raises(CorruptLogError, match="checksum mismatch"):
        summarize_log(directory)


def test_changed_record_type_is_corruption(log_copy):
    directory, _, _ = log_copy
    path = min(directory.glob("member/wal/*.wal"))

    # The first record has a type and a checksum, but none of an entry's fields.
    assert path.read_bytes()[FRAME_HEADER.size + 1] == CHECKSUM_RECORD
    overwrite_bytes(path, FRAME_HEADER.size + 1, bytes([ENTRY_RECORD]))

    with pytest.raises(CorruptLogError):
        summarize_log(directory)


def test_empty_directory_has_no_log(tmp_path):
    assert summarize_log(tmp_path) is None
