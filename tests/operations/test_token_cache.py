"""Monitoring may use cached tokens only without a quorum, and that cache follows revocations."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from sparsefed.coordinator.gateway.rejection_counts import RejectionCounter
from sparsefed.coordinator.state.records import OPERATOR_TOKEN_KEY, NamedToken
from sparsefed.operations import authentication
from sparsefed.operations.access.messages import REVOKE_TOKEN_PATH
from sparsefed.operations.access.tokens import add_token, compute_token_digest, revoke_token
from sparsefed.operations.dashboard.pages import Dashboard
from sparsefed.operations.metrics import MetricsExporter
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.etcd import wait_for_reason
from tests.support.operated_cluster import run_operated_cluster

pytestmark = pytest.mark.integration


@pytest.fixture
async def node(tmp_path):
    """A node that has served the dashboard to the token "vera"."""
    metadata = (await CoordinatorHarness.create(tmp_path)).context.metadata
    await metadata.transact({}, {OPERATOR_TOKEN_KEY: b"operator"})
    await add_token(metadata, "vera", NamedToken("viewer", compute_token_digest("vera")))
    node = SimpleNamespace(metadata=metadata, lacks_quorum=bool, get_unready_reason=lambda: None)
    rejections = RejectionCounter(tmp_path / "rejections")
    node.authenticator = authentication.Authenticator(metadata, node, rejections)
    assert await request_dashboard(node, "vera") == 200
    yield node
    await metadata.close()


async def request_dashboard(node, token):
    async def send_page(_request):
        return web.Response()

    request = make_mocked_request("GET", "/", {"Authorization": f"Bearer {token}"})
    try:
        return (await node.authenticator.check_request(request, send_page)).status
    except web.HTTPException as error:
        return error.status


async def fail_read(_keys):
    raise MetadataUnavailableError


async def test_slow_or_failed_read_does_not_admit_a_revoked_token(node, monkeypatch):
    await revoke_token(node.metadata, "vera")
    monkeypatch.setattr(authentication, "_MONITORING_TIMEOUT_SECONDS", 0)  # Every read is slow.
    with monkeypatch.context() as patch:
        patch.setattr(node.metadata, "read", fail_read)
        assert await request_dashboard(node, "vera") == 503
    assert await request_dashboard(node, "vera") == 401


async def test_revocation_before_the_loss_of_the_quorum_holds(node, monkeypatch):
    read_keys, has_read_revocation = node.metadata.read, asyncio.Event()

    async def read_and_report(keys):
        entries = await read_keys(keys)
        if OPERATOR_TOKEN_KEY in keys and b"vera" not in entries[-1].value:
            has_read_revocation.set()
        return entries

    monkeypatch.setattr(node.metadata, "read", read_and_report)
    watcher = asyncio.create_task(node.authenticator.watch_tokens())
    await revoke_token(node.metadata, "vera")
    await has_read_revocation.wait()
    watcher.cancel()
    monkeypatch.setattr(node.metadata, "read", fail_read)
    node.lacks_quorum = lambda: True

    assert await request_dashboard(node, "vera") == 503
    assert await request_dashboard(node, "operator") == 200


async def test_undetected_loss_of_the_quorum_gives_only_the_own_metrics(
    node, monkeypatch, tmp_path
):
    monkeypatch.setattr(node.metadata, "read", fail_read)
    context, leader = SimpleNamespace(cache_directory=tmp_path), SimpleNamespace(is_leading=False)
    exporter = MetricsExporter(context, leader, node, fleet=None)

    def request_metrics(token):
        request = make_mocked_request("GET", "/metrics", {"Authorization": f"Bearer {token}"})
        return node.authenticator.check_request(request, exporter.get_metrics)

    assert b"sparsefed_metadata_up 0.0" in (await request_metrics("vera")).body
    with pytest.raises(web.HTTPServiceUnavailable):
        await request_metrics("unknown")


async def test_cached_token_gets_only_the_outage_page_if_the_quorum_returns(node, monkeypatch):
    async def list_nodes():
        pytest.fail("the page has the states of other nodes")

    async def read_page(*_arguments):
        pytest.fail("the page has data of the cluster")

    node.name, node.list_nodes, node.lacks_quorum = "node0", list_nodes, lambda: True
    await revoke_token(node.metadata, "vera")
    monkeypatch.setattr(node.metadata, "read", fail_read)
    monkeypatch.setattr(Dashboard, "_read_page", read_page)
    dashboard = Dashboard(context=None, node=node, fleet=None, impact=None)
    request = make_mocked_request("GET", "/", {"Authorization": "Bearer vera"})

    response = await node.authenticator.check_request(request, dashboard.get_page)

    assert response.status == 503
    assert "cannot read the metadata" in response.text


def test_token_revoked_after_the_loss_of_the_quorum_gets_only_what_readyz_says(tmp_path):
    with run_operated_cluster(tmp_path / "cluster", 3, partitionable=True) as cluster:
        token = cluster.read_output("token", "create", "--name=vera", "--role=viewer").strip()
        assert cluster.send_request("GET", "/", f"Bearer {token}")[0] == 200
        cluster.cluster.partition("node0")
        wait_for_reason(cluster.cluster, "node0", "waiting for node1, node2")
        with cluster.create_client(1) as client:
            client.request("POST", REVOKE_TOKEN_PATH, "vera", object)

        page, metrics = (
            cluster.send_request("GET", path, f"Bearer {token}")[2].decode()
            for path in ("/", "/metrics")
        )

    samples = [line for line in metrics.splitlines() if not line.startswith("#")]
    assert samples == ["sparsefed_metadata_up 0.0", "sparsefed_ready 0.0"]
    assert "waiting for node1, node2" in page
    assert "<table" not in page
