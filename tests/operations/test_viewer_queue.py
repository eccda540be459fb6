"""Viewers wait for each other, so that they delay neither commands nor the leader."""

import asyncio
from unittest.mock import AsyncMock, Mock

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from sparsefed.operations import authentication, viewer_queue
from sparsefed.operations.access.tokens import Caller, compute_token_digest


async def test_command_and_scrape_pass_a_queue_of_viewers(monkeypatch):
    callers = {compute_token_digest(role): Caller(role, role) for role in ("viewer", "operator")}
    monkeypatch.setattr(authentication, "read_callers", AsyncMock(return_value=callers))
    monkeypatch.setattr(viewer_queue, "_SLOT_TIMEOUT_SECONDS", 3600)
    authenticator = authentication.Authenticator(Mock(), Mock(lacks_quorum=bool), Mock())
    arrivals, started_paths, release = asyncio.Semaphore(0), [], asyncio.Event()

    @web.middleware
    async def count_arrival(request, handler):
        arrivals.release()
        return await handler(request)

    async def handle_request(request):
        if "block" in request.query:
            started_paths.append(request.path)
            await release.wait()
        return web.Response()

    application = web.Application(middlewares=[count_arrival, authenticator.check_request])
    application.router.add_get("/{path:.*}", handle_request)
    async with TestClient(TestServer(application)) as client:

        async def get_status(path, token):
            return (await client.get(path, headers={"Authorization": f"Bearer {token}"})).status

        requests = [("/?block", "operator"), ("/v1/status?block", "viewer")] * 10
        viewers = asyncio.gather(*(get_status(*request) for request in requests))
        for _ in requests:
            await arrivals.acquire()
        assert await get_status("/v1/status", "operator") == 200
        assert await get_status("/metrics", "viewer") == 200
        started_count = len(started_paths)
        release.set()
        assert await viewers == [200] * len(requests)
    assert started_count == 2


async def test_requests_that_wait_for_a_quorum_do_not_block_the_queue():
    queue, barrier = viewer_queue.ViewerQueue(), asyncio.Barrier(3)
    requests = (queue.handle_request(Mock(), lambda _: barrier.wait()) for _ in range(3))
    assert sorted(await asyncio.gather(*requests)) == [0, 1, 2]
