import pytest

from sparsefed.budget.recipe import Recipe
from sparsefed.cluster.node.merge_peers import select_peer
from sparsefed.compression.update import Compression
from sparsefed.storage.replication import Placement
from tests.support.scripted_fleet import run_fleet

# Two full-width updates of this recipe are larger than a partial sum of the test model.
DENSE_RECIPE = Recipe(
    uplink_density=1.0, compression=Compression.EXACT, maximum_daily_contacts=1000
)


@pytest.mark.parametrize("node_count", range(5, 13))
@pytest.mark.parametrize("loss_count", [1, 2])
def test_fewest_nodes_cover_all_writers(node_count, loss_count):
    names = [f"node{index}" for index in range(node_count)]
    placement = Placement(dict.fromkeys(names), loss_count)
    for leader in names:
        adders = {writer: select_peer(placement, leader, writer) or leader for writer in names}
        assert all(name in placement.list_holders(writer) for writer, name in adders.items())
        assert len(set(adders.values())) == -(-node_count // (2 * loss_count + 1))


def count_events(fleet, event):
    logs = (node.log_path.read_text("utf-8") for node in fleet.cluster.nodes.values())
    return sum(log.count(f'"{event}"') for log in logs)


def stage_updates(fleet):
    """Give each node two updates of each tier. Return the leader and its only peer."""
    for device in fleet.devices:
        device.contribute()
    nodes, leader_name = fleet.cluster.nodes, fleet.client.get_status().leader
    placement = Placement(nodes, tolerated_loss_count=1)
    [peer_name] = filter(None, (select_peer(placement, leader_name, name) for name in nodes))
    return nodes[leader_name], nodes[peer_name]


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_every_update_is_applied_once_when_a_peer_and_then_the_leader_fails(tmp_path, fault):
    with run_fleet(tmp_path, 24, 24, node_count=4, voter_count=3) as fleet:
        fleet.client.update_settings(recipe=DENSE_RECIPE)
        stage_updates(fleet)
        fleet.finish_round()
        assert count_events(fleet, "partial_sum_received") > 0

        leader, peer = stage_updates(fleet)
        getattr(peer, fault)()
        fleet.finish_round()
        has_same_leader = fleet.cluster.nodes[fleet.client.get_status().leader] is leader
        assert count_events(fleet, "partial_sum_failed") > 0 or not has_same_leader
        peer.kill()
        peer.start()
        fleet.cluster.wait_until_ready()

        leader, _ = stage_updates(fleet)
        leader.kill()
        fleet.finish_round()

        assert [record.update_counts for record in fleet.client.list_versions()] == [
            [24, 16, 8]
        ] * 3
        result = fleet.run_audit()
        assert (result.violations, result.gaps) == ([], [])
