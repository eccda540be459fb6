"""etcd's messages share each link's queue with blobs and devices, and can stall for seconds.

`experiments/cluster/saturated_links.py` shapes real links.
"""

import asyncio
from unittest.mock import Mock

import pytest

from sparsefed.cluster.health.comparison import Sample, SampleWindow
from sparsefed.cluster.health.link_load import LinkRates
from sparsefed.cluster.health.monitor import HealthMonitor
from sparsefed.cluster.node.runtime import Node, NodeState
from sparsefed.storage.etcd_client import PROBE_REQUEST, EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError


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
