"""Voters agree on a start although a new connection takes longer than one of their polls."""

import pytest

from sparsefed.cluster.node.peers import TIMEOUT_SECONDS
from tests.support.etcd import create_local_cluster
from tests.support.injection import inject_patch
from tests.support.patches.node_patches import delay_member_handshakes

pytestmark = pytest.mark.integration


def test_cluster_forms_and_makes_a_cold_start(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, delay_member_handshakes, 1.2 * TIMEOUT_SECONDS)
    with create_local_cluster(tmp_path) as cluster:
        cluster.stop()

        cluster.start()

        cluster.wait_until_ready()
        for node in cluster.nodes.values():
            assert node.log_path.read_text().count("node_started") == 2
