"""At etcd's quota, the nodes free what is unused, or are unready and name the remedy."""

import asyncio

import pytest
from msgspec.structs import replace

from sparsefed.cluster.config.cluster_config import save_config
from tests.support.etcd import (
    connect_etcd,
    create_local_cluster,
    read_value,
    wait_for_reason,
    write_value,
)
from tests.support.polling import TIMEOUT_SECONDS

pytestmark = pytest.mark.integration

QUOTA_BYTES = 2**22
VALUE = bytes(2**17)


def set_quota(cluster, quota_bytes):
    save_config(replace(cluster.config, metadata_quota_bytes=quota_bytes))


def has_log_line(cluster, text):
    return any(text in node.log_path.read_text() for node in cluster.nodes.values())


async def test_history_beyond_the_quota_is_freed(tmp_path):
    cluster = create_local_cluster(tmp_path)
    set_quota(cluster, QUOTA_BYTES)
    with cluster:
        async with connect_etcd(cluster) as client:
            for _ in range(2 * QUOTA_BYTES // len(VALUE)):
                await write_value(client, "key", VALUE)
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while not has_log_line(cluster, "etcd_quota_alarm_disarmed"):
                    await write_value(client, "key", VALUE)

            await write_value(client, "key", b"last")
            cluster.wait_until_ready()
            assert await read_value(client, "key") == b"last"


async def test_live_data_beyond_the_quota_needs_a_higher_one(tmp_path):
    cluster = create_local_cluster(tmp_path)
    values = {f"key{index}": VALUE for index in range(QUOTA_BYTES // len(VALUE) + 1)}
    async with connect_etcd(cluster) as client:
        with cluster:
            for key, value in values.items():
                await write_value(client, key, value)

            cluster.drain()
            set_quota(cluster, QUOTA_BYTES)
            cluster.start()
            for name in cluster.nodes:
                wait_for_reason(cluster, name, "raise metadata_quota_bytes")

        set_quota(cluster, 4 * QUOTA_BYTES)
        with cluster:
            await write_value(client, "key", b"last")
            assert {key: await read_value(client, key) for key in values} == values
