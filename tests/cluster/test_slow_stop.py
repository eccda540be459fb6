"""A voter with a long etcd log gets the time to read it when it stops."""

import pytest

from sparsefed.cluster.services.supervisor import STOP_TIMEOUT_SECONDS
from tests.support.etcd import create_local_cluster, kill_nodes
from tests.support.injection import inject_patch
from tests.support.patches.slow_log import delay_log_summary

pytestmark = pytest.mark.integration


def test_voter_with_a_long_log_leaves_a_stop_record(tmp_path, monkeypatch):
    trigger = tmp_path / "delay"
    inject_patch(monkeypatch, tmp_path, delay_log_summary, str(trigger), STOP_TIMEOUT_SECONDS + 2)
    with create_local_cluster(tmp_path) as cluster:
        node = cluster.nodes["node1"]
        kill_nodes(cluster, "node2")
        trigger.touch()

        node.drain()

        assert '"stop_record_holder": "node0"' in node.log_path.read_text()
        trigger.unlink()
        node.start()
        cluster.wait_until_ready(names=["node0", "node1"])
