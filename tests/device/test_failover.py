"""Real runners in virtual time, whose gateways fail, are busy or are behind a proxy."""

import asyncio
import base64
import contextlib
import socket
import ssl
from collections import Counter
from unittest.mock import Mock

import pytest

from sparsefed import Proxy
from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.gateway.handler import Gateway
from sparsefed.device.routing.router import Router
from sparsefed.errors import InputError
from sparsefed.protocol.addresses import parse_address
from sparsefed.protocol.messages import UpdateHeader
from sparsefed.units import SECONDS_PER_HOUR
from tests.support.coordinator_harness import START_TIME
from tests.support.devices.device_doubles import (
    count_acknowledgements,
    replace_credential,
    run_devices,
)
from tests.support.relays import ConnectProxy, Relay


@pytest.fixture
def device(start_fleet):
    return start_fleet()[1][0]


@pytest.fixture
def nodes(device, request):
    """Several addresses of one gateway. The device's first choice is the first."""
    with contextlib.ExitStack() as stack:
        count = getattr(request, "param", 3)
        relays = [stack.enter_context(Relay(*device.credential.addresses)) for _ in range(count)]
        replace_credential(device, addresses=tuple(relay.address for relay in relays))
        yield relays


def run_until_trained(device):
    while device.agent.updates.pending is None:
        device.run_step()


def list_failures(device):
    return list(map(str, device.observer.failures))


def check_meter(device, timeout_count=0):
    """The meter also charges packets that may arrive after a close, such as a late verdict."""
    wire_bytes = device.daily_wire_bytes.total()
    # After a timeout, the gateway may retransmit the verdict 16 times, and each gets a reset.
    wire_bytes += timeout_count * 16 * (160 + 2 * 66)
    assert wire_bytes <= device.runner.meter.get_spent_bytes() <= wire_bytes + 600


def test_upload_leaves_a_paused_node_without_a_backoff_and_the_device_returns(device, nodes):
    run_until_trained(device)
    nodes[0].is_paused = True
    device.run_step()
    assert list_failures(device) == ["the gateway was silent for 1.2 s"]
    assert device.wake_time == device.host.time
    device.run_step()
    assert count_acknowledgements(device) == 1
    check_meter(device, timeout_count=1)

    nodes[0].is_paused = False
    run_devices([device], START_TIME + 2.9 * SECONDS_PER_HOUR)
    assert count_acknowledgements(device) == 3
    assert [node.connection_count for node in nodes] == [3, 1, 0]


def test_paused_node_does_not_get_a_large_payload(device, nodes, monkeypatch):
    monkeypatch.setattr("sparsefed.device.transport._MINIMUM_DEFERRED_BYTES", 1, raising=False)
    monkeypatch.setattr("sparsefed.coordinator.gateway.http_connection.FIRST_INTERIM_SECONDS", 60)
    run_until_trained(device)
    nodes[0].is_paused = True
    payload, written, write = device.agent.updates.read_payload(), [], ssl.SSLObject.write

    def record_write(stream, data):
        written.append(bytes(data))
        return write(stream, data)

    monkeypatch.setattr(ssl.SSLObject, "write", record_write)
    device.run_step()
    device.run_step()

    assert list_failures(device) == ["the gateway was silent for 1.2 s"]
    assert (count_acknowledgements(device), b"".join(written).count(payload)) == (1, 1)
    check_meter(device, timeout_count=1)


def test_timeout_grows_while_every_node_is_silent(device, nodes):
    for node in nodes:
        node.is_paused = True
    while len(device.observer.failures) < 3:
        device.run_step()
    assert list_failures(device) == [f"the gateway was silent for {s} s" for s in (1.2, 1.2, 4.8)]


@pytest.mark.parametrize("nodes", [5], indirect=True)
def test_two_silent_nodes_of_five_cost_two_short_timeouts(device, nodes):
    nodes[0].is_paused = nodes[1].is_paused = True
    while len(device.observer.failures) < 2:
        device.run_step()
    assert device.wake_time == device.host.time
    run_until_trained(device)
    assert list_failures(device) == [f"the gateway was silent for {s} s" for s in (1.2, 0.5)]


def isolate_gateway(monkeypatch, is_isolated=lambda: True):
    handle_input = Gateway.handle_input

    def handle_in_isolation(gateway, *arguments):
        gateway.set_isolated(is_isolated())
        handle_input(gateway, *arguments)

    monkeypatch.setattr(Gateway, "handle_input", handle_in_isolation)


@pytest.mark.parametrize("is_trained", [False, True], ids=["check_in", "upload"])
def test_device_returns_within_two_seconds_of_a_quorum(device, nodes, monkeypatch, is_trained):
    quorum_time = 0
    isolate_gateway(monkeypatch, lambda: device.host.time < quorum_time)
    for update_count in (1, 2):
        if is_trained:
            run_until_trained(device)
        quorum_time = device.wake_time + 4.5
        while count_acknowledgements(device) < update_count:
            failure_count = len(device.observer.failures)
            device.run_step()
            if len(device.observer.failures) > failure_count:
                assert device.wake_time <= device.host.time + 2
        assert quorum_time <= device.host.time < START_TIME + update_count * SECONDS_PER_HOUR


def test_long_isolation_costs_few_attempts(device, nodes, monkeypatch):
    run_devices([device], START_TIME + 60)
    isolate_gateway(monkeypatch)
    earlier_bytes = device.daily_wire_bytes.total()
    run_devices([device], START_TIME + 1.9 * SECONDS_PER_HOUR)
    assert len(device.observer.failures) == 12
    assert device.daily_wire_bytes.total() - earlier_bytes < 30_000


def test_device_passes_two_isolated_nodes_and_then_backs_off(device, nodes, monkeypatch):
    isolate_gateway(monkeypatch)
    for failure_count in (1, 2, 3):
        while len(device.observer.failures) < failure_count:
            device.run_step()
        assert (device.wake_time > device.host.time) == (failure_count == 3)
    assert [node.connection_count for node in nodes] == [1, 1, 1]


def test_device_that_reboots_after_each_attempt_reaches_its_last_address(device, nodes):
    with socket.socket() as first, socket.socket() as second:
        for unused_socket in (first, second):
            unused_socket.bind(("127.0.0.1", 0))
        refusing = [f"127.0.0.1:{item.getsockname()[1]}" for item in (first, second)]
        replace_credential(device, addresses=(*refusing, nodes[0].address))
        while not device.observer.exchanges and len(device.observer.failures) < 6:
            failure_count = len(device.observer.failures)
            device.run_step()
            if len(device.observer.failures) > failure_count:
                device.reboot()
    assert len(device.observer.failures) == 2


def test_restarts_reach_every_ip_address_of_every_name(device, monkeypatch):
    def resolve_name(host, port, **_):
        return [(socket.AF_INET, 0, 0, "", (f"127.0.0.{index}", port)) for index in (1, 2)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    addresses = set()
    for failure_count in range(10, 14):
        router = Router(["first.test:1", "second.test:2"])
        router.resume_failover(failure_count)
        addresses.add(router.resolve_endpoint(router.select_endpoint(0), device.runner.meter, 0))
    assert len(addresses) == 4


@pytest.mark.parametrize("gateway_count", [2, 3, 4])
@pytest.mark.parametrize("proxy_address_count", [2, 3, 4])
def test_each_gateway_is_tried_through_each_ip_address_of_a_proxy(
    monkeypatch, gateway_count, proxy_address_count
):
    results = [(socket.AF_INET, 0, 0, "", (f"127.0.0.{i}", 1)) for i in range(proxy_address_count)]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: results)
    router = Router([f"gateway.test:{index + 1}" for index in range(gateway_count)])
    pairs = []
    for _ in range(2 * gateway_count * proxy_address_count):
        endpoint = router.select_endpoint(0)
        pairs.append((endpoint, router.resolve_endpoint(parse_address("proxy.test:1"), Mock(), 0)))
        router.record_failure(0)
    assert list(Counter(pairs).values()) == [2] * gateway_count * proxy_address_count
    # The first retry avoids both, because either may have failed.
    assert set(pairs[0]).isdisjoint(pairs[1])


def test_devices_of_a_failed_node_spread_evenly_over_the_others():
    ports = Counter()
    for device_number in range(60):
        router = Router(["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"])
        router.first_index = device_number
        if router.select_endpoint(0).port == 1:
            router.record_failure(0)
        ports[router.select_endpoint(0).port] += 1
    assert ports == {2: 30, 3: 30}


def test_dead_node_is_tried_ever_less_often(device, nodes):
    nodes[0].stop()
    run_devices([device], START_TIME + 20.9 * SECONDS_PER_HOUR)
    assert count_acknowledgements(device) == 21
    assert 4 <= len(device.observer.failures) <= 7


def test_devices_spread_over_the_ip_addresses_of_a_name(start_fleet, monkeypatch):
    _, devices = start_fleet(tiers=(512, 512))
    [address] = devices[0].credential.addresses
    with Relay(address) as first, Relay(address) as second:
        results = [(socket.AF_INET, 0, 0, "", relay.server_address) for relay in (first, second)]
        resolve = socket.getaddrinfo
        for device in devices:
            replace_credential(device, addresses=("localhost:1",))
        monkeypatch.setattr(
            socket, "getaddrinfo", lambda *a, **k: results if a[1] == 1 else resolve(*a, **k)
        )
        first.is_paused = True
        run_devices(devices, START_TIME + 0.9 * SECONDS_PER_HOUR)
        assert (first.connection_count, second.connection_count) == (1, 2)
        first.is_paused = False
        run_devices(devices, START_TIME + 1.9 * SECONDS_PER_HOUR)
        assert (first.connection_count, second.connection_count) == (2, 3)


def test_device_waits_for_a_busy_gateway_and_uploads_once(device, monkeypatch):
    commit_batch = Admission._commit_batch

    async def commit_upload_slowly(self, commits):
        await asyncio.sleep(2 if commits[0].request.payload else 0)
        await commit_batch(self, commits)

    monkeypatch.setattr(Admission, "_commit_batch", commit_upload_slowly)
    run_devices([device], START_TIME + 0.9 * SECONDS_PER_HOUR)
    assert list_failures(device) == []
    assert sum(isinstance(item, UpdateHeader) for item, _ in device.observer.exchanges) == 1
    assert count_acknowledgements(device) == 1
    check_meter(device)


@pytest.mark.parametrize(
    "response",
    [
        ConnectProxy.response,
        b"HTTP/1.1 100 Continue\r\n\r\n" * 2 + ConnectProxy.response,
        ConnectProxy.response.replace(b"\r", b""),
    ],
    ids=["plain", "interim", "line_feeds"],
)
def test_meter_counts_the_bytes_of_a_proxy(device, response):
    with ConnectProxy(b"Proxy-Authorization: Basic YXA6cEBzcw==\r\n") as server:
        server.response = response
        device.proxy = Proxy(f"http://ap:p%40ss@{server.address}")
        device.reboot()
        run_devices([device], START_TIME + 2.9 * SECONDS_PER_HOUR)
    assert count_acknowledgements(device) == 3
    assert server.targets == 3 * list(device.credential.addresses)
    assert device.daily_wire_bytes.total() > server.relayed_bytes
    check_meter(device)


def test_proxy_password_may_contain_url_delimiters(device):
    user_information = "localhost:1#a?b/[c]@d"
    with ConnectProxy(base64.b64encode(user_information.encode())) as server:
        device.proxy = Proxy(f"http://{user_information}@{server.address}/")
        assert device.proxy.endpoint.port == server.server_address[1]
        device.reboot()
        run_devices([device], START_TIME + 0.9 * SECONDS_PER_HOUR)
    assert count_acknowledgements(device) == 1


def test_proxy_that_filters_by_tls_server_name_is_named_as_the_cause(device):
    class FilteringProxy(ConnectProxy):
        def read_target(self, connection):
            super().read_target(connection)
            connection.recv(65_536)

    with FilteringProxy() as server:
        device.proxy = Proxy(f"http://{server.address}")
        device.reboot()
        run_devices([device], START_TIME + 60)
    assert "filter by its server name" in list_failures(device)[0]


def test_refusal_of_a_proxy_is_reported_and_charged(device):
    with ConnectProxy(b"Proxy-Authorization") as server:
        device.proxy = Proxy(f"http://{server.address}")
        device.reboot()
        run_devices([device], START_TIME + 60)
    [address] = device.credential.addresses
    expected = f"the proxy answered CONNECT {address} with HTTP status 407"
    assert set(list_failures(device)) == {expected}
    assert device.runner.meter.get_spent_bytes() >= device.daily_wire_bytes.total() > 3_000


@pytest.mark.parametrize(
    "url",
    [
        "proxy:3128",
        "socks5://proxy",
        "http://",
        "http://a:secret",
        "http://a:secret@b:0",
        "http://a:1#secret",
    ],
)
def test_invalid_proxy_url_is_an_input_error_without_the_password(url):
    with pytest.raises(InputError, match="the proxy URL is not http") as error:
        Proxy(url)
    assert "secret" not in str(error.value)
