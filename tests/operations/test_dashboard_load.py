"""The pages while every device of a full fleet checks in."""

import asyncio
from concurrent.futures import ThreadPoolExecutor, wait

import aiohttp
import pytest

from sparsefed.device.transport import create_ssl_context
from sparsefed.protocol import framing
from sparsefed.protocol.messages import CheckIn, ShellProgress
from tests.support.dashboard import follow_link, open_dashboard, search_text, wait_for_text

pytestmark = pytest.mark.integration

DEVICE_COUNT = 40_000
CONNECTION_COUNT = 200
VISIT_INTERVAL_SECONDS = 3


async def check_in_all(credentials):
    message = CheckIn(0, None, 1, credentials[0].day, 0, 0, (ShellProgress(0),))
    url, remaining = f"https://{credentials[0].addresses[0]}/", iter(credentials)
    tls_context = create_ssl_context(credentials[0].authority_certificate)

    async def post_body(body):
        async with session.post(url, data=body) as response:
            await response.read()
            return response.status

    async def send_check_ins():
        for credential in remaining:
            body = framing.encode_request(credential.device_number, credential.secret, message)
            while (status := await post_body(body)) == 503:
                await asyncio.sleep(1)
            assert status == 200

    connector = aiohttp.TCPConnector(ssl=tls_context, limit=CONNECTION_COUNT)
    async with aiohttp.ClientSession(connector=connector) as session:
        await asyncio.gather(*(send_check_ins() for _ in range(CONNECTION_COUNT)))


def test_pages_work_while_40_000_devices_check_in(cluster):
    rows = ((f"ap-{n}", f"site-{n % 900}", 128) for n in range(DEVICE_COUNT))
    credentials = cluster.client.enroll_devices(rows)
    cluster.start_next_round()
    with open_dashboard(cluster, 1280) as page, ThreadPoolExecutor(1) as executor:
        wait_for_text(page, "#summary", "of 40,000 at 900 sites")
        check_ins, visit_count = executor.submit(asyncio.run, check_in_all(credentials)), 0
        while not check_ins.done():
            search_text(page, "ap-7")
            follow_link(page, "#device", "site-7")
            assert "1 to 45 of 45" in page.locator("#devices").inner_text()
            follow_link(page, "header", "Overview")
            assert "of 40,000 at 900 sites" in page.locator("#summary").inner_text()
            visit_count += 1
            wait([check_ins], VISIT_INTERVAL_SECONDS)
        check_ins.result()
        assert visit_count > 0
        wait_for_text(page, "#conditions", "Active 40,000")
