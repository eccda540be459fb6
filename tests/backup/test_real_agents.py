"""Real agents on the real clock continue by themselves after every disk is lost."""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.protocol.messages import Reason, Verdict
from tests.support.devices.device_processes import SPARSEFED, enroll_device, run_command
from tests.support.devices.recording_agent import RecordingAgent
from tests.support.injection import inject_patch
from tests.support.operated_cluster import MANIFEST, SETTINGS
from tests.support.patches.node_patches import delay_repeated_check_ins
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

NAMES = ("behind", "ahead", "applied", "staged", "unsent", "lost")
OTHER_NAMES = set(NAMES) - {"staged"}


def run_agents(agents, **stop_events):
    with ThreadPoolExecutor(len(stop_events)) as executor:
        list(executor.map(lambda name: agents[name].run_until(stop_events[name]), stop_events))


def count_applied_updates(client):
    wait_until(lambda: not client.list_staged_updates())
    return sum(record.update_counts[0] for record in client.list_versions())


def create_three_nodes(config, directory):
    """The first node keeps the address that is in the devices' credentials."""
    ports = [config.nodes[0].device_port, reserve_port_block(), reserve_port_block()]
    nodes = [f"--node=127.0.0.1:{port}" for port in ports]
    run_command(*SPARSEFED, "init", directory, "--from", config.directory, *nodes)
    return load_config(directory)


def start_staged_device_last(client, agents, backup_version):
    with ThreadPoolExecutor(1) as executor:
        others = executor.submit(run_agents, agents, **dict.fromkeys(OTHER_NAMES, "saved"))
        wait_until(
            lambda: (
                len(client.list_staged_updates()) > 1
                or client.get_status().version > backup_version
            )
        )
        run_agents(agents, staged="saved")
        others.result()


def start_staged_device_first(client, agents, backup_version):
    """Until the restored version has a second update, rounds abort and "staged" must not train."""
    agent = agents["staged"]
    agent.wait_replies = []

    def count_expected_waits():
        replies = [(reply.reason, reply.head_version) for reply in agent.wait_replies]
        return replies.count((Reason.ALREADY_CONTRIBUTED, backup_version))

    with ThreadPoolExecutor(1) as executor:
        staged = executor.submit(agent.run_until, "saved")
        try:
            wait_until(lambda: count_expected_waits() >= 2)
            assert len(client.list_staged_updates()) == 1
        finally:
            run_agents(agents, **dict.fromkeys(OTHER_NAMES, "saved"))
        staged.result()
    agent.contacts_without_training -= count_expected_waits()


def check_next_check_in(reply, deadline):
    """Assert that `reply` names the first half of the next round. `deadline` ends any round."""
    offset_seconds = (reply.next_check_in - deadline) % reply.round_seconds
    # While a late seal is in progress, the reply can name a retry in the same round.
    is_same_round = reply.next_check_in - reply.time <= offset_seconds
    is_retry = is_same_round and reply.reason is Reason.ROUND_CLOSING
    assert offset_seconds < reply.round_seconds * (0.8 if is_retry else 0.5)
    assert 0 < reply.next_check_in - reply.time < 1.5 * reply.round_seconds


@pytest.mark.parametrize(
    ("restored_node_count", "start_agents"),
    [(1, start_staged_device_last), (3, start_staged_device_last), (1, start_staged_device_first)],
)
def test_every_device_trains_again_and_no_update_is_applied_twice(
    tmp_path, monkeypatch, restored_node_count, start_agents
):
    settings = msgspec.structs.replace(SETTINGS, daily_bytes=10**10, round_seconds=2, quorum=1)
    cluster = LocalCluster.create(tmp_path / "cluster", 1, MANIFEST, settings)
    config, path = cluster.config, tmp_path / "backup"
    with cluster, cluster.create_operator_client() as client:
        agents = {n: RecordingAgent(enroll_device(cluster, tmp_path / n, 512)) for n in NAMES}
        run_agents(agents, ahead="saved")
        run_agents(agents, behind="saved", applied="answered")
        backed_up_count = count_applied_updates(client)
        client.update_settings(quorum=2)
        run_agents(agents, staged="answered", unsent="sent")
        run_command(*SPARSEFED, "backup", "--config", config.directory, "--output", path)
        backup_version = client.get_status().version
        client.update_settings(quorum=1)
        count_applied_updates(client)
        run_agents(agents, ahead="saved", lost="answered")
        assert agents["ahead"].active_versions[-1] > backup_version
        cluster.nodes["node0"].wipe_disk()
    last_check_ins = {name: agent.check_ins[-1] for name, agent in agents.items()}
    if restored_node_count == 3:
        config = create_three_nodes(config, tmp_path / "three")

    inject_patch(monkeypatch, tmp_path, delay_repeated_check_ins)
    with LocalCluster(config) as cluster, cluster.create_operator_client() as client:
        run_command(*SPARSEFED, "restore", path, "--config", config.directory)
        start_agents(client, agents, backup_version)
        deadline = client.get_status().deadline
        client.update_settings(quorum=1)  # The last update can be alone in its version.
        applied_count = count_applied_updates(client)

    first_verdicts = [agents[name].verdicts[0] for name in ("applied", "staged", "lost")]
    assert first_verdicts == [Verdict.ACKNOWLEDGED, Verdict.ACKNOWLEDGED, Verdict.REFUSED]
    verdicts = [verdict for agent in agents.values() for verdict in agent.verdicts]
    # The first acknowledgement of "applied" is of an update that a backed-up version holds.
    assert applied_count == backed_up_count + verdicts.count(Verdict.ACKNOWLEDGED) - 1
    for name, agent in agents.items():
        agent.check_mass()
        assert agent.contacts_without_training <= 1, name
        for reply in agent.wait_replies:  # The patch would hide a wrong `next_check_in`.
            check_next_check_in(reply, deadline)
        assert agent.active_versions == sorted(agent.active_versions)
        before, after = last_check_ins[name], agent.check_ins[-1]
        assert (after.day, after.spent_bytes) > (before.day, before.spent_bytes)
