"""A node that is much slower than the others leaves its work to them."""

import asyncio
import math
import socket
import threading
import time
from contextlib import closing, suppress
from http import HTTPStatus
from http.client import HTTPSConnection
from unittest.mock import Mock

import psutil
import pytest

from sparsefed.cluster.health.baselines import Baselines
from sparsefed.cluster.health.comparison import Anomaly, Sample, SampleWindow, needs_slow_disk
from sparsefed.cluster.health.link_load import LinkRates
from sparsefed.cluster.health.monitor import HealthMonitor
from sparsefed.cluster.node.runtime import Node, NodeState
from sparsefed.cluster.rotation.certificates import rotate_certificates
from sparsefed.device.transport import create_ssl_context
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from tests.support.devices.device_processes import EVERY_SECOND, enroll_device, start_agent
from tests.support.injection import inject_patch
from tests.support.operated_cluster import send_request
from tests.support.patches.node_patches import ignore_anomalies
from tests.support.patches.slow_disks import delay_disk_probes
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

FAST = Sample(0.001, 0.005, segment_count=1_000)
FAR = FAST._replace(round_trip_seconds=0.08)
DELAYED = FAST._replace(round_trip_seconds=0.34)
SLOW_DISK = FAST._replace(sync_seconds=0.4)
LOSSY = FAST._replace(retransmission_count=100, stall_count=2)
STALLS = "2 probes of the other nodes have stalled, and it retransmits"


def create_window(samples):
    window = SampleWindow()
    for sample in samples:
        window.add_sample(sample)
    return window


def find_anomaly(samples, *peer_samples):
    reports = [create_window([sample] * 8).create_report(True) for sample in peer_samples]
    return create_window(samples).find_anomaly([item for item in reports if item.is_healthy], 2)


@pytest.mark.parametrize(
    ("samples", "peer", "expected"),
    [
        ([DELAYED] * 3, FAST, ("a round trip to the other nodes takes 0.34 s", True)),
        ([DELAYED] * 3, FAR, ("a round trip to the other nodes takes 0.34 s", True)),
        ([LOSSY], FAST, (f"{STALLS} 10.0% of its packets", True)),
        ([LOSSY._replace(retransmission_count=3)], FAST, (f"{STALLS} 0.3% of its packets", True)),
        ([SLOW_DISK] * 3, FAST, ("a write to its disk takes 0.40 s", False)),
        ([SLOW_DISK] * 6, FAST, ("a write to its disk takes 0.40 s", True)),
    ],
)
def test_outlier_is_slow(samples, peer, expected):
    assert find_anomaly(samples, peer, peer) == expected


@pytest.mark.parametrize(
    ("samples", "peers"),
    [
        pytest.param([FAR] * 8, [FAST, FAST], id="another site"),
        pytest.param([DELAYED, DELAYED, FAST, DELAYED, DELAYED], [FAST, FAST], id="spikes"),
        pytest.param([SLOW_DISK] * 8, [FAST._replace(sync_seconds=0.14)] * 2, id="busy disks"),
        pytest.param([DELAYED._replace(is_busy=True)] * 8, [FAST, FAST], id="a checkpoint"),
        pytest.param([LOSSY._replace(stall_count=0)] * 8, [FAST, FAST], id="a lossy device"),
        pytest.param([LOSSY] * 8, [LOSSY, LOSSY], id="a lossy network"),
        pytest.param([DELAYED] * 8, [FAST], id="a dead voter"),
        pytest.param([DELAYED] * 8, [FAST, SLOW_DISK], id="another slow voter"),
    ],
)
def test_node_is_not_slow_without_a_majority_that_is_much_faster(samples, peers):
    assert find_anomaly(samples, *peers) is None


def add_traffic(sample, count, received=0, sent=0):
    return [sample._replace(link_rates=LinkRates(received, sent))] * count


def list_anomalies(samples):
    """Return each sample's result, like the monitor of a node with two fast peers."""
    window, reports = SampleWindow(), [create_window([FAST] * 8).create_report(True)] * 2
    return [window.add_sample(sample) or window.find_anomaly(reports, 2) for sample in samples]


@pytest.mark.parametrize("symptom", [DELAYED, LOSSY])
@pytest.mark.parametrize("direction", LinkRates._fields)
def test_burst_that_fills_the_link_makes_no_node_slow(symptom, direction):
    calm, burst = add_traffic(FAST, 8, 250_000, 250_000), {direction: 1_250_000}
    retransmission_timeout = add_traffic(symptom, 8)
    samples = calm + add_traffic(symptom, 24, **burst) + retransmission_timeout + calm
    assert not any(list_anomalies(samples))


def test_short_burst_that_overflows_a_queue_makes_no_node_slow():
    history = add_traffic(FAST, 8, sent=600_000) + add_traffic(FAST, 8, sent=100_000)
    burst = add_traffic(FAST, 1, sent=625_000) + add_traffic(LOSSY, 8, sent=100_000)
    assert not any(list_anomalies(history + burst))


def add_packets(sample, count, packet_rate):
    return add_traffic(sample._replace(packet_rate=packet_rate), count, sent=1_000 * packet_rate)


# A checkpoint's large packets set a peak in bytes that those of devices never reach.
CHECKPOINT = add_traffic(FAST._replace(packet_rate=8_000), 8, sent=400_000_000)


@pytest.mark.parametrize("symptom", [DELAYED, LOSSY])
def test_burst_of_small_packets_makes_no_node_slow(symptom):
    history = CHECKPOINT + (add_packets(FAST, 4, 60_000) + add_packets(FAST, 12, 2_000)) * 3
    burst = add_packets(symptom, 6, 55_000) + add_packets(symptom, 8, 2_000)
    assert not any(list_anomalies(history + burst))


@pytest.mark.parametrize("symptom", [DELAYED, LOSSY])
@pytest.mark.parametrize(
    ("history", "packet_rate"),
    [
        pytest.param(add_packets(FAST, 80, 60_000), 60_000, id="a steady load"),
        pytest.param(add_packets(FAST, 4, 60_000) + [FAST] * 80, 30_000, id="below the peak"),
        pytest.param([FAST] * 80, 9_000, id="a light load"),
    ],
)
def test_link_without_a_burst_of_packets_is_slow_at_once(symptom, history, packet_rate):
    assert list_anomalies(CHECKPOINT + history + add_packets(symptom, 3, packet_rate))[-1]


def test_checkpoint_that_fills_the_link_makes_no_node_slow():
    sample = DELAYED._replace(is_replicating=True)
    assert not any(list_anomalies(add_traffic(sample, 120, sent=12_500_000)))


def test_only_a_bulk_write_postpones_the_detection_of_a_slow_link():
    node, start_time = Mock(state=NodeState()), time.monotonic()
    Node.record_blob_write(node, 6_400_000)  # A batch of updates.
    assert node.state.replication_end_time < start_time
    Node.record_blob_write(node, 200_000_000)
    assert node.state.replication_end_time >= start_time + 100


def test_link_that_alone_stays_saturated_is_slow():
    assert list_anomalies(add_traffic(DELAYED, 80, sent=1_250_000))[-1]


def test_link_that_carries_less_than_before_is_slow_at_once():
    history = add_traffic(FAST, 8, sent=50_000_000) + add_traffic(FAST, 8, sent=1_250_000)
    assert list_anomalies(history + add_traffic(DELAYED, 3, sent=1_250_000))[-1]


def test_node_with_a_saturated_link_is_no_reference_for_others():
    window = create_window(add_traffic(DELAYED, 4, sent=1_250_000) + [FAST] * 8)
    assert not window.create_report(is_ready=True).is_healthy


@pytest.mark.parametrize(
    ("samples", "expected"),
    [
        ([FAST, FAST, SLOW_DISK], False),
        ([FAST, SLOW_DISK, SLOW_DISK], True),
        ([FAST, SLOW_DISK], True),
        ([SLOW_DISK], False),
    ],
)
def test_quorum_of_the_reachable_voters_needs_a_slow_disk(samples, expected):
    reports = [create_window([sample] * 8).create_report(True) for sample in samples]
    assert needs_slow_disk(reports, quorum=2) == expected


@pytest.mark.parametrize("is_quorum_slow", [False, True])
def test_slowest_node_keeps_serving_while_the_quorum_is_slow(tmp_path, is_quorum_slow):
    node = Mock(data_directory=tmp_path, is_slow=bool, is_quorum_slow=lambda: is_quorum_slow)
    HealthMonitor(node, Mock())._update_state(Anomaly("a slow disk"), quorum=2)
    assert node.life_cycle.apply_event.called != is_quorum_slow


def is_port_open(node):
    with socket.socket() as connection:
        return connection.connect_ex((node.host, node.device_port)) == 0


def is_slow(cluster, name):
    return "the node is slow: a round trip" in (cluster.get_unready_reason(name) or "")


def delay_node(cluster, name):
    cluster.set_delays({(name, other): 0.3 for other in cluster.nodes if other != name})
    wait_until(lambda: not is_port_open(cluster.config.get_node(name)) and is_slow(cluster, name))


@pytest.fixture
def cluster(tmp_path):
    manifest = create_manifest(ForecasterConfig(15_000))
    with (
        LocalCluster.create(
            tmp_path / "c", 3, manifest, EVERY_SECOND, partitionable=True
        ) as cluster,
        start_agent(enroll_device(cluster, tmp_path / "ap", 256)),
    ):
        yield cluster


@pytest.mark.parametrize("role", ["etcd", "coordinator"])
def test_delayed_leader_gives_up_its_work_until_it_has_recovered(cluster, role):
    with cluster.create_operator_client() as client:

        def find_leader():
            return cluster.find_etcd_leader() if role == "etcd" else client.get_status().leader

        wait_until(lambda: client.get_status().version > 0)
        name = find_leader()
        delay_node(cluster, name)
        wait_until(lambda: find_leader() not in (name, None))
        version = client.get_status().version
        wait_until(lambda: client.get_status().version > version + 2)
        cluster.set_delays({})
        cluster.wait_until_ready()
        wait_until(lambda: is_port_open(cluster.config.get_node(name)))


def get_gateway_status(cluster):
    """Without isolation, node0 answers this request without any store."""
    address = cluster.config.get_node("node0").device_address
    context = create_ssl_context(cluster.config.load_authority("device"))
    with suppress(ConnectionError):
        return send_request(address, context, "GET", "/")[0]


@pytest.fixture
def without_slow_nodes(tmp_path, monkeypatch):
    """A node that becomes slow just before its isolation resets its connections instead."""
    inject_patch(monkeypatch, tmp_path, ignore_anomalies)


def test_isolated_node_refuses_a_request_in_progress_until_it_is_reconnected(
    without_slow_nodes, cluster
):
    address = cluster.config.get_node("node0").device_address
    context = create_ssl_context(cluster.config.load_authority("device"))
    with closing(HTTPSConnection(address, timeout=50, context=context)) as connection:
        connection.request("POST", "/", headers={"Content-Length": "100"})
        cluster.partition("node0")
        wait_until(lambda: get_gateway_status(cluster) == HTTPStatus.SERVICE_UNAVAILABLE)
        response = connection.getresponse()
        assert (response.status, response.headers["Retry-After"]) == (503, "0")
    cluster.heal()
    wait_until(lambda: get_gateway_status(cluster) == HTTPStatus.NOT_FOUND)


def test_node_that_is_slow_before_its_isolation_refuses_requests(cluster):
    delay_node(cluster, "node0")
    cluster.partition("node0")
    wait_until(lambda: get_gateway_status(cluster) == HTTPStatus.SERVICE_UNAVAILABLE)


@pytest.fixture
def slow_disks(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, delay_disk_probes, 0.4)


def test_read_waits_for_a_quorum_with_slow_disks(slow_disks, cluster):
    wait_until(lambda: "quorum_needs_slow_disk" in cluster.nodes["node0"].log_path.read_text())
    members = [psutil.Process(node.get_process_id("etcd")) for node in cluster.nodes.values()]
    for member in members:
        member.suspend()
        threading.Timer(3, member.resume).start()

    address = cluster.config.get_node("node0").operator_address
    context = create_ssl_context(cluster.config.load_authority("operator"))
    assert send_request(address, context, "GET", "/readyz")[0] == HTTPStatus.OK


def test_slow_node_serves_again_when_another_fails(cluster):
    delay_node(cluster, "node0")
    cluster.nodes["node1"].kill()
    wait_until(lambda: is_port_open(cluster.config.get_node("node0")))


def test_certificates_rotate_beside_a_distant_node(cluster):
    delay_node(cluster, "node2")

    def stop_after_first_step(line):
        if line.startswith("node2"):
            raise InterruptedError(line)

    with pytest.raises(InterruptedError, match="node2 trusts the old and the new authorities"):
        rotate_certificates(cluster.config, stop_after_first_step)


def restart_with_delay(cluster, has_baselines):
    """Return a function that reads the log of node2 from this start on."""
    node = cluster.nodes["node2"]
    baselines_path = node.data_directory / "round-trips"
    wait_until(baselines_path.exists)
    node.drain()
    if not has_baselines:
        baselines_path.unlink()
    cluster.set_delays({("node2", other): 0.2 for other in ("node0", "node1")})
    log_offset = len(node.log_path.read_text())
    node.start()
    return lambda: node.log_path.read_text()[log_offset:]


def run_without_baselines(cluster):
    """Return the log of node2 from a start with delayed links until 5 versions later."""
    read_log = restart_with_delay(cluster, has_baselines=False)
    wait_until(lambda: '"serving"' in read_log())

    with cluster.create_operator_client() as client:
        version = client.get_status().version
        wait_until(lambda: client.get_status().version > version + 4)
    return read_log()


def test_node_that_is_distant_from_its_start_keeps_serving(cluster):
    assert "a round trip to the other nodes" not in run_without_baselines(cluster)
    cluster.wait_until_ready()


def test_near_node_with_an_empty_disk_is_slow_during_a_delay(cluster):
    node = cluster.nodes["node2"]
    for name in ("node0", "node1"):
        path = cluster.nodes[name].data_directory / "round-trips"
        wait_until(lambda path=path: path.exists() and '"node2 ' in path.read_text())
    node.kill()
    node.wipe_disk()
    cluster.set_delays({("node2", other): 0.2 for other in ("node0", "node1")})
    log_offset = len(node.log_path.read_text())
    node.start()
    wait_until(lambda: "a round trip to the other nodes" in node.log_path.read_text()[log_offset:])


def test_near_node_that_restarts_during_a_delay_is_slow(cluster):
    restart_with_delay(cluster, has_baselines=True)
    node = cluster.config.get_node("node2")
    wait_until(lambda: is_slow(cluster, "node2") and not is_port_open(node))
    cluster.set_delays({})
    cluster.wait_until_ready()


@pytest.mark.parametrize("content", [b"", b"[]", b'{"seconds":{"link":0.1},"checksum":"0"}'])
async def test_damaged_baselines_are_measured_again(tmp_path, content):
    (path := tmp_path / "round-trips").write_bytes(content)
    async with asyncio.TaskGroup() as tasks:
        Baselines(path).store_seconds(tasks, {"link": 0.2, "unanswered": math.inf})
    assert Baselines(path).get_seconds("link") == 0.2


def test_distant_node_gives_up_only_the_etcd_leadership_until_it_has_a_fault():
    distant = DELAYED._replace(baseline_seconds=0.3)
    reports = [create_window([FAST] * 8).create_report(True)] * 2

    assert find_anomaly([distant] * 8, FAST, FAST) is None
    assert not create_window([distant] * 8).find_distance_anomaly(reports, 2).affects_devices
    assert create_window([FAR] * 8).find_distance_anomaly(reports, 2) is None
    for fault in ({"round_trip_seconds": 1.0}, {"sync_seconds": 0.4}):
        assert find_anomaly([distant._replace(**fault)] * 8, FAST, FAST).affects_devices


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a distant node measures the same")
def test_near_node_with_a_new_name_is_slow_during_a_delay(tmp_path):
    """Neither its disk nor a voter has a round trip of its links from before the delay."""
    stored_seconds = Baselines(tmp_path / "round-trips").get_seconds("new link")
    sample = DELAYED._replace(baseline_seconds=min(stored_seconds, DELAYED.round_trip_seconds))
    assert find_anomaly([sample] * 8, FAST, FAST)


@pytest.mark.parametrize(("quorum_seconds", "expected_end_time"), [(0.001, 115), (0.5, 0)])
def test_failover_starts_when_only_a_minority_is_silent_and_does_not_extend(
    tmp_path, monkeypatch, quorum_seconds, expected_end_time
):
    node, clock = Mock(data_directory=tmp_path, state=NodeState()), Mock()
    monitor = HealthMonitor(node, Mock())
    monkeypatch.setattr("sparsefed.cluster.health.monitor.time", clock)
    monitor._peer_probes = {"peer": (probe := Mock(shortest_seconds=0.001))}
    for seconds in (0, 0.5, 60):
        clock.monotonic.return_value, probe.get_seconds.return_value = 100 + seconds, seconds
        monitor._detect_silent_peer(Sample(round_trip_seconds=quorum_seconds))
    assert node.state.failover_end_time == expected_end_time


def list_isolations(tmp_path, monkeypatch, rates):
    """Return the decision after each sample of a probe that gets no answer."""
    node = Mock(data_directory=tmp_path, state=NodeState())
    node.set_isolated = lambda is_isolated: setattr(node.state, "is_isolated", is_isolated)
    monitor, clock = HealthMonitor(node, Mock()), Mock()
    monkeypatch.setattr("sparsefed.cluster.health.monitor.time", clock)
    tasks = Mock(create_task=lambda coroutine: coroutine.close())  # etcd's answer is late too.
    monitor._window, isolations = create_window(add_traffic(FAST, 8, 500_000, 500_000)), []
    for count, rate in enumerate(rates, 1):
        clock.monotonic.return_value = seconds = 0.25 * count
        [sample] = add_traffic(FAST._replace(round_trip_seconds=seconds), 1, rate, rate)
        monitor._window.add_sample(sample)
        monitor._detect_isolation(tasks, sample)
        isolations.append(node.state.is_isolated)
    return isolations


def test_node_whose_probes_wait_on_a_saturated_link_is_not_isolated(tmp_path, monkeypatch):
    assert not any(list_isolations(tmp_path, monkeypatch, [625_000] * 8))


@pytest.mark.parametrize(
    ("rates", "delay_count"),
    [
        pytest.param([0] * 12, 3, id="an idle link"),
        pytest.param([500_000] + [250_000] * 11, 3, id="the traffic of the nodes ends"),
        pytest.param([0] * 4 + [625_000] * 8, 3, id="devices retry"),
        pytest.param([625_000] * 12, 9, id="devices alone fill the link"),
    ],
)
def test_partition_under_load_isolates_a_node(tmp_path, monkeypatch, rates, delay_count):
    expected = [False] * delay_count + [True] * (len(rates) - delay_count)
    assert list_isolations(tmp_path, monkeypatch, rates) == expected
