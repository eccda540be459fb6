"""A node that returns far behind the others neither holds devices nor keeps their links full."""

import itertools
import socket
from unittest.mock import AsyncMock

import pytest
from aetcd.rpc import rpc_pb2

from sparsefed.coordinator.devices.log_pages import PAGE_ENTRY_COUNT
from sparsefed.etcd import catch_up
from sparsefed.etcd.files.database_file import get_database_path
from sparsefed.etcd.members import list_members
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.support.etcd import connect_etcd, create_local_cluster, retry_until_available
from tests.support.injection import inject_patch
from tests.support.operated_cluster import run_operated_cluster
from tests.support.patches.lagging_nodes import (
    HOLD_FILE_NAME,
    RESTART_FILE_NAME,
    STALL_FILE_NAME,
    hold_replay,
    stall_catch_up,
)
from tests.support.polling import wait_until

POLL_COUNT = 10
COMMON_CASES = [
    "stalled",
    "receiving_entries",
    "receiving_the_database",
    "without_a_quorum",
]


class LastPollError(Exception):
    pass


@pytest.mark.integration
def test_node_closes_its_device_port_until_it_has_replayed_the_log(tmp_path, monkeypatch):
    read_limit = 3 * PAGE_ENTRY_COUNT
    inject_patch(monkeypatch, tmp_path, hold_replay, read_limit)
    with run_operated_cluster(tmp_path / "cluster", 3) as operated:
        cluster, node = operated.cluster, operated.cluster.nodes["node2"]
        config, hold_path = cluster.config.get_node(node.name), node.data_directory / HOLD_FILE_NAME

        def is_port_closed():
            with socket.socket() as connection:
                return connection.connect_ex((config.host, config.device_port)) != 0

        node.pause()
        hold_path.touch()
        for index in range(2 * read_limit):
            operated.client.enroll_devices([(f"device-{index}", "Oslo", 128)])
        node.resume()

        wait_until(is_port_closed)
        wait_until(lambda: cluster.get_unready_reason(node.name) == "loading the device table")
        cluster.wait_until_ready(names=["node0", "node1"])

        hold_path.unlink()
        cluster.wait_until_ready()
        wait_until(lambda: not is_port_closed())


@pytest.mark.integration
async def test_member_with_a_stalled_catch_up_restarts_and_keeps_its_vote(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, stall_catch_up)
    with create_local_cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        cluster.wait_until_ready()
        node = cluster.nodes["node2"]
        async with connect_etcd(cluster) as client:
            members = await retry_until_available(lambda: list_members(client))

            (node.data_directory / STALL_FILE_NAME).touch()

            wait_until((node.data_directory / RESTART_FILE_NAME).exists)
            cluster.wait_until_ready()
            assert sorted(await retry_until_available(lambda: list_members(client))) == sorted(
                members
            )


async def is_stall_detected(directory, monkeypatch, case, restart=None):
    """Return whether the watch fails within `POLL_COUNT` polls of a member 4,000 entries behind."""
    polls, download_path = itertools.count(), get_database_path(directory).with_name("tmp123")
    download_path.parent.mkdir(parents=True)
    for name in (
        "POLL",
        "HEALTHY_POLL",
        "STALL_TIMEOUT",
        "RESTARTED_STALL_TIMEOUT",
        "FIRST_MESSAGE_TIMEOUT",
    ):
        monkeypatch.setattr(catch_up, f"_{name}_SECONDS", 0)

    def has_voted():
        if (index := next(polls)) == POLL_COUNT:
            raise LastPollError
        status.raftIndex += case == "receiving_entries"
        status.header.revision += case == "applying_entries"
        if case == "receiving_the_database":
            download_path.write_bytes(bytes(index))
        return restart is None and case != "starting"

    index = {
        "slightly_behind": 4990,
        "behind_duplicates": 4900,
        "never_far_behind": 4900,
        "current": 5000,
    }.get(case, 1000)
    status = rpc_pb2.StatusResponse(leader=int(case != "without_a_leader"), raftIndex=index)
    status.header.revision = index
    monkeypatch.setattr(catch_up, "read_last_requests", lambda *_: {status.raftIndex: {}})
    local_client, client = AsyncMock(), AsyncMock()
    local_client.read.return_value = status
    client.read.return_value.header.revision = client.read.return_value.raftIndex = 5000
    if case == "without_a_quorum":
        client.read.side_effect = MetadataUnavailableError
    watch = catch_up.CatchUpWatch(local_client, client, directory)
    with pytest.raises((LastPollError, catch_up.StalledCatchUpError)) as error:
        await watch.run(
            restart,
            has_voted,
            lambda: case != "recently_checked",
            lambda: 4900 if case == "never_far_behind" else 500,
        )
    return error.type is catch_up.StalledCatchUpError


@pytest.mark.parametrize(
    "case",
    [
        *COMMON_CASES,
        "applying_entries",
        "recently_checked",
        "slightly_behind",
        "starting",
        "behind_duplicates",
        "never_far_behind",
        "without_a_leader",
    ],
)
async def test_only_a_voter_without_progress_is_restarted(tmp_path, monkeypatch, case):
    assert await is_stall_detected(tmp_path, monkeypatch, case) == (
        case in ("stalled", "behind_duplicates")
    )


@pytest.mark.parametrize(
    ("case", "start_index", "restart_count", "is_expected"),
    [
        *((case, 200, 1, case == "stalled") for case in COMMON_CASES),
        ("discarding_entries", 1000, 1, True),
        ("slightly_behind", 4200, 1, True),
        ("slightly_behind", 4980, 1, False),
        ("current", 4200, 1, False),
        ("stalled", 200, 12, False),
    ],
)
async def test_member_restarts_again_while_it_gets_large_duplicates(
    tmp_path, monkeypatch, case, start_index, restart_count, is_expected
):
    restart = catch_up.StallRestart(start_index, 0.0, restart_count)

    assert await is_stall_detected(tmp_path, monkeypatch, case, restart) == is_expected
