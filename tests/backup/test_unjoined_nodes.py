"""A restore while a member has not started since the disks were emptied."""

import pytest

from tests.support.operated_cluster import run_operated_cluster
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def test_non_voter_can_join_after_a_restore(tmp_path):
    with run_operated_cluster(tmp_path / "cluster", node_count=4, voter_count=3) as cluster:
        cluster.enroll([("a", "Oslo", 128)])
        cluster.read_output("backup", "--output", path := tmp_path / "backup")
        *voters, non_voter = cluster.cluster.nodes.values()
        for node in (*voters, non_voter):
            node.wipe_disk()
        for node in voters:
            node.start()
        wait_until(lambda: all(cluster.cluster.get_unready_reason(n.name) is None for n in voters))

        assert "Restored" in cluster.read_output("restore", path)

        non_voter.start()
        cluster.cluster.wait_until_ready()
        assert cluster.client.get_status().device_count == 1
