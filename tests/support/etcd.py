"""Clusters with a tiny model, and direct access to their etcd."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager, suppress

from sparsefed.cluster.node.peers import create_peer_session
from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd.start.report_exchange import ReportExchange
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.support.operated_cluster import MANIFEST, SETTINGS
from tests.support.polling import TIMEOUT_SECONDS, wait_until


class SilentWitnesses:
    """The `Witnesses` of nodes that answer no question about their files."""

    def __init__(self):
        self.check_request = asyncio.Event()

    async def list_verified_addresses(self):
        return set()

    async def check_database(self, _address):
        return False

    async def watch_start_damage(self):
        await asyncio.Event().wait()


def create_local_cluster(directory, node_count=3, **options):
    return LocalCluster.create(directory, node_count, MANIFEST, SETTINGS, **options)


def kill_nodes(cluster, *names):
    for name in names:
        cluster.nodes[name].pause()
    for name in names:
        cluster.nodes[name].kill()


def read_exit_error(node):
    """Start `node`, which must exit with status 1, and return its last line of output."""
    node.start()
    wait_until(lambda: not node.is_running)
    assert node.wait() == 1
    return node.log_path.read_text().splitlines()[-1]


def wait_for_reason(cluster, name, text):
    wait_until(lambda: text in (cluster.get_unready_reason(name) or ""))


@asynccontextmanager
async def connect_etcd(cluster, name="node0"):
    """Yield a client with the credential of the node `name`, whose member it tries first."""
    node = Node(cluster.config, name, cluster.config.directory / "unused")
    client = node.create_etcd_client()
    try:
        yield client
    finally:
        await client.aclose()


@asynccontextmanager
async def serve_exchanges(directory, logs):
    """Yield the report exchange of each voter, which has published its item of `logs`."""
    config = create_local_cluster(directory, len(logs)).config
    exchanges = []
    async with AsyncExitStack() as stack:
        for node_config, log in zip(config.nodes, logs, strict=True):
            node = Node(config, node_config.name, directory)
            session = await stack.enter_async_context(create_peer_session(config, node.name))
            exchange = ReportExchange(node, session)
            await stack.enter_async_context(node.serve_reports(exchange.list_routes()))
            exchange.publish_log(log)
            exchanges.append(exchange)
        yield exchanges


async def retry_until_available(operation):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            with suppress(MetadataUnavailableError):
                return await operation()
            await asyncio.sleep(0.05)


async def write_value(client, key, value):
    await retry_until_available(lambda: EtcdStore(client).transact({}, {key: value}))


async def read_value(client, key):
    [entry] = await retry_until_available(lambda: EtcdStore(client).read([key]))
    return entry and entry.value
