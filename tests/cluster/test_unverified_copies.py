"""A copy of a database confirms nothing until a third voter has verified it, or none can."""

import asyncio
from contextlib import suppress

import pytest

from sparsefed.cluster.administration import start_without_voters
from sparsefed.etcd.files.data_directory import _VERIFIED_LINK_NAME, is_database_verified
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.cluster.test_database_copies import (
    KEY,
    copy_database,
    hide_deletion,
    list_corrupt_names,
    wait_for_records,
)
from tests.cluster.test_etcd_quota import QUOTA_BYTES, VALUE, has_log_line, set_quota
from tests.storage.test_etcd_integrity import pause_process
from tests.support.corruption import truncate_etcd_log
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    kill_nodes,
    read_value,
    wait_for_reason,
    write_value,
)
from tests.support.injection import inject_patch
from tests.support.patches.node_patches import (
    ignore_anomalies_and_slow_quorums,
    refuse_hard_links,
    report_full_disk,
    set_maximum_check_age,
    set_snapshot_interval,
    skip_record_checks_and_compactions,
    skip_record_checks_and_snapshots,
)
from tests.support.polling import TIMEOUT_SECONDS

pytestmark = pytest.mark.integration


def resume_without_third_voter(cluster):
    """Neither the source nor its copy can serve, and both name the remedy."""
    for name in ("node0", "node2"):
        cluster.nodes[name].resume()
    for name in ("node0", "node2"):
        wait_for_reason(cluster, name, "not yet verified: waiting for node1")


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_third_voter_returns_and_refutes_a_copy(tmp_path, monkeypatch, fault):
    def damage_source(source):
        hide_deletion(source)
        # If its next snapshot fell into the downtime of node1, that voter could get a copy too.
        (directory := tmp_path / "restart").mkdir()
        inject_patch(monkeypatch, directory, skip_record_checks_and_snapshots)

    inject_patch(monkeypatch, tmp_path, skip_record_checks_and_compactions)
    async with copy_database(tmp_path, damage_source) as cluster, connect_etcd(cluster) as client:
        node = cluster.nodes["node1"]
        getattr(node, fault)()
        resume_without_third_voter(cluster)
        with pytest.raises(MetadataUnavailableError):
            await EtcdStore(client).read([KEY])

        node.resume()
        node.start()

        assert await read_value(client, KEY) is None
        await wait_for_records(cluster, client, None)
        assert node.name not in list_corrupt_names(cluster)


@pytest.mark.parametrize("fault", ["empty_disk", "full_disk", "exclusion"])
async def test_copy_is_accepted_if_the_third_voter_has_no_database(tmp_path, monkeypatch, fault):
    inject_patch(monkeypatch, tmp_path, report_full_disk)
    async with copy_database(tmp_path, lambda _: None) as cluster, connect_etcd(cluster) as client:
        node = cluster.nodes["node1"]
        await write_value(client, KEY, b"acknowledged")
        node.kill()
        resume_without_third_voter(cluster)

        if fault == "exclusion":
            await start_without_voters(cluster.config, [node.name])
        elif fault == "empty_disk":
            node.wipe_disk()
            node.start()
        else:
            (node.data_directory / "full").touch()
            node.start()

        cluster.wait_until_ready(names=["node0", "node2"])
        assert await read_value(client, KEY) == b"acknowledged"


async def test_voter_that_is_ready_after_a_copy_serves_without_the_third(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        node = cluster.nodes["node2"]
        node.drain()
        await truncate_etcd_log(cluster)
        node.start()
        cluster.wait_until_ready()

        kill_nodes(cluster, "node1")

        assert is_database_verified(node.data_directory / "etcd")
        async with connect_etcd(cluster) as client:
            await write_value(client, KEY, b"acknowledged")
            assert await read_value(client, KEY) == b"acknowledged"


def test_voter_is_not_ready_without_a_recent_check_of_its_member(tmp_path, monkeypatch):
    # Either state can hide the expected reason until the watchdog kills the paused member.
    inject_patch(monkeypatch, tmp_path, ignore_anomalies_and_slow_quorums)
    with create_local_cluster(tmp_path) as cluster:
        with pause_process(cluster.nodes["node2"], "member"):
            wait_for_reason(cluster, "node2", "has not been checked recently")

        cluster.wait_until_ready()


def test_voter_is_not_ready_with_a_copy_after_a_short_pause(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, set_maximum_check_age, 3_600)  # Every pause is short.
    with create_local_cluster(tmp_path) as cluster:
        node = cluster.nodes["node2"]
        with pause_process(node, "member"):
            # The database is no longer the verified file, as after etcd has installed a copy.
            (node.data_directory / "etcd" / _VERIFIED_LINK_NAME).unlink()

            assert cluster.get_unready_reason(node.name) is not None

        cluster.wait_until_ready()


async def test_voters_without_hard_links_are_witnesses(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, refuse_hard_links)
    with create_local_cluster(tmp_path) as cluster:
        await truncate_etcd_log(cluster)
        kill_nodes(cluster, *cluster.nodes)
        cluster.start()
        cluster.wait_until_ready()

        kill_nodes(cluster, "node1")

        async with connect_etcd(cluster) as client:
            await write_value(client, KEY, b"acknowledged")


async def test_defragmented_databases_serve_without_the_third_voter(tmp_path, monkeypatch):
    # Before its first snapshot, a member's database is known not to be a copy.
    inject_patch(monkeypatch, tmp_path, set_snapshot_interval, 10)
    cluster = create_local_cluster(tmp_path)
    set_quota(cluster, QUOTA_BYTES)
    with cluster:
        kill_nodes(cluster, "node1")
        async with connect_etcd(cluster) as client:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while not has_log_line(cluster, "etcd_quota_alarm_disarmed"):
                    await write_value(client, KEY, VALUE)

            await write_value(client, KEY, b"last")
            assert await read_value(client, KEY) == b"last"


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="a damaged source and two copies look like intact ones, as after an old disk's return",
)
async def test_source_and_two_unverified_copies_do_not_confirm_a_read(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, skip_record_checks_and_compactions)
    async with copy_database(tmp_path, hide_deletion) as cluster:
        cluster.nodes["node1"].kill()
        await truncate_etcd_log(cluster)
        kill_nodes(cluster, "node0", "node2")
        cluster.start()

        with suppress(TimeoutError):
            async with connect_etcd(cluster) as client:
                if await read_value(client, KEY):
                    pytest.fail("the deleted key was read")
