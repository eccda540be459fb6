"""The commands of 0.3.0 decode the membership, and accept only its formats 1 and 2."""

from sparsefed.cluster.node.membership import ADD_NODE_PATH, MEMBERSHIP_PATH, REMOVE_NODE_PATH
from sparsefed.coordinator.state.releases import RELEASE_0_3_1
from tests.support.operated_cluster import run_operated_cluster
from tests.support.polling import wait_until


def test_responses_have_a_format_that_the_commands_of_0_3_0_read(tmp_path):
    with run_operated_cluster(tmp_path / "cluster", node_count=3) as cluster:
        request = cluster.client.request
        wait_until(lambda: request("GET", MEMBERSHIP_PATH, None, dict)["release"] >= RELEASE_0_3_1)
        responses = [
            request("GET", MEMBERSHIP_PATH, None, dict),
            request("POST", ADD_NODE_PATH, cluster.config.nodes[0], dict),
            request("POST", REMOVE_NODE_PATH, "absent", dict)["membership"],
        ]

    assert [item["format_version"] for item in responses] == [2, 2, 2]
