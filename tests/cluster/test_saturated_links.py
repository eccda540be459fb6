"""etcd's messages share each link's queue with blobs and devices, and can stall for seconds.

`experiments/cluster/saturated_links.py` shapes real links.
"""

import asyncio
from itertools import permutations
from unittest.mock import Mock

import pytest

from sparsefed.cluster.health.comparison import Sample, SampleWindow
from sparsefed.cluster.health.link_load import LinkRates
from sparsefed.cluster.health.monitor import HealthMonitor
from sparsefed.cluster.node.runtime import Node, NodeState
from sparsefed.storage.etcd_client import PROBE_REQUEST, EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.support.scripted_fleet import run_fleet

LINK_BITS_PER_SECOND = 5_000_000
DEVICE_COUNT = 300
QUEUED_BYTES_PER_DEVICE = 20_000
QUEUE_SECONDS = DEVICE_COUNT * QUEUED_BYTES_PER_DEVICE * 8 / LINK_BITS_PER_SECOND


def create_window(round_trip_seconds, bytes_per_second):
    """Return the samples of a link that has earlier carried 500 kB/s without a delay."""
    window = SampleWindow()
    for seconds, rate in [(0.001, 500_000)] * 8 + [(round_trip_seconds, bytes_per_second)] * 4:
        window.add_sample(Sample(seconds, link_rates=LinkRates(rate, rate)))
    return window


@pytest.mark.parametrize("is_own_link", [True, False])
@pytest.mark.parametrize(
    ("round_trip_seconds", "rate", "is_isolated", "expected"),
    [(0.8, 600_000, False, True), (0.001, 600_000, False, False), (0.8, 600_000, True, False)],
)
def test_full_queue_of_any_voter_counts_as_saturation(
    tmp_path, is_own_link, round_trip_seconds, rate, is_isolated, expected
):
    node = Mock(data_directory=tmp_path, state=NodeState(is_isolated=is_isolated))
    monitor, window = HealthMonitor(node, Mock()), create_window(round_trip_seconds, rate)
    if is_own_link:
        monitor._window = window
    else:
        monitor._peer_probes = {"peer": Mock(find_report=lambda _: window.create_report(True))}
    monitor._detect_saturation()
    assert Node.has_saturated_links(node) == expected


@pytest.mark.parametrize("is_saturated", [True, False])
async def test_read_outlasts_its_timeout_only_on_saturated_links(monkeypatch, is_saturated):
    """The saturation is detected only while the read is waiting."""
    timeouts = []

    async def answer_late(method, request, timeout_seconds):
        timeouts.append(timeout_seconds)
        if timeout_seconds < 1:
            await asyncio.Future()
        return Mock(header=Mock(revision=1, raft_term=1))

    client = EtcdClient(tuple, Mock(), Mock(), bool, lambda: is_saturated and bool(timeouts))
    monkeypatch.setattr(client, "list_endpoints", lambda: [Mock(call=answer_late)])
    monkeypatch.setattr("sparsefed.storage.etcd_client.HEDGE_SECONDS", 1000.0)
    if is_saturated:
        assert (await client.read("Range", PROBE_REQUEST, 0.05)).header.revision == 1
    else:
        with pytest.raises(MetadataUnavailableError, match="no etcd quorum"):
            await client.read("Range", PROBE_REQUEST, 0.05)


@pytest.mark.integration
@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="etcd's messages have no priority, so a full queue looks like a lost quorum",
)
def test_upload_is_acknowledged_while_all_links_have_full_queues(tmp_path):
    """Shaping a link needs root, so a delay stands in for its queue."""
    with run_fleet(tmp_path, 3, 3, node_count=3, partitionable=True) as fleet:
        device, cluster = fleet.devices[0], fleet.cluster
        device.train()

        cluster.set_delays(dict.fromkeys(permutations(cluster.nodes, 2), QUEUE_SECONDS))

        if not device.try_upload():
            pytest.fail("the upload got no verdict")
