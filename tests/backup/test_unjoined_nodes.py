"""A restore while a member has not started since the disks were emptied."""

import pytest

from sparsefed.cluster.config.cluster_config import create_operator_client
from sparsefed.operations.backup.transfer import restore_backup
from sparsefed.operations.connection import ClusterUnavailableError
from tests.support.operated_cluster import run_operated_cluster
from tests.support.polling import wait_until


def test_restore_names_the_non_voter_that_has_not_joined(tmp_path):
    with run_operated_cluster(tmp_path / "cluster", node_count=4, voter_count=3) as cluster:
        cluster.enroll([("a", "Oslo", 128)])
        cluster.read_output("backup", "--output", path := tmp_path / "backup")
        *voters, non_voter = cluster.cluster.nodes.values()
        for node in (*voters, non_voter):
            node.wipe_disk()
        for node in voters:
            node.start()
        wait_until(lambda: all(cluster.cluster.get_unready_reason(n.name) is None for n in voters))

        with (
            create_operator_client(cluster.config, retry_seconds=0) as client,
            pytest.raises(ClusterUnavailableError, match="waits for node3 to join"),
        ):
            restore_backup(client, path)

        non_voter.start()
        assert "Restored" in cluster.read_output("restore", path)
        assert cluster.client.get_status().device_count == 1
