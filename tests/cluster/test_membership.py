"""Rolling restarts and membership changes."""

import math
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from sparsefed.cli.main import main
from sparsefed.cluster.administration import add_node, remove_node
from sparsefed.cluster.config.cluster_config import load_config, save_config
from sparsefed.cluster.node.membership import ADD_NODE_PATH, Membership
from sparsefed.errors import InputError
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.operations.client import OperatorClient
from sparsefed.simulation.run import local_run as run
from sparsefed.simulation.run.clock_gate import ClockGate
from sparsefed.simulation.scenario.definition import load_scenario
from tests.support.etcd import create_local_cluster, wait_for_reason
from tests.support.operated_cluster import run_operated_cluster
from tests.support.polling import TIMEOUT_SECONDS, wait_until
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

SCENARIO = """
days = 0.1
fleet = { device_count = 60, site_count = 4 }
model = { parameter_count = 30000 }
rounds = { cohort_size = 6, quorum = 2 }
cluster = { node_count = 3 }
# No forecast is checked. The clock stands still during an evaluation, so no version would come.
telemetry = { test_share = 0.02 }
evaluation = { row_count = 16, interval_hours = 240 }
"""


class Maintenance:
    """Takes the place of the fault injector, so that the fleet trains until the last step."""

    def __init__(self, _setup, cluster):
        self.outcomes = []
        self.gate = ClockGate()
        self.gate.set_limit(math.inf)
        self._cluster = cluster
        self._executor = ThreadPoolExecutor(1)

    def __enter__(self):
        self._steps = self._executor.submit(self._run_steps)
        return self

    def __exit__(self, *_):
        self._executor.shutdown()
        self._steps.result()

    def needs_clock(self):
        return not self._steps.done()

    def _run_steps(self):
        self._wait_for_next_version()
        for node in self._cluster.nodes.values():
            node.drain()
            assert node.wait() == 0
            node.start()
            self._wait_for_next_version()
        assert self._change_membership("add-node") == 4
        assert self._change_membership("add-node") == 5
        assert self._change_membership("remove-node", "node4", "--keep-credentials") == 4
        assert self._change_membership("remove-node", "node1") == 3

    def _change_membership(self, *arguments):
        """Run the command and return the number of voters afterwards."""
        directory = self._cluster.config.directory
        assert main(["cluster", *arguments, f"--config={directory}"]) == 0
        self._cluster.apply_config(load_config(directory))
        self._wait_for_next_version()
        with self._cluster.create_operator_client() as client:
            return sum(node.is_voter for node in client.get_status().nodes)

    def _wait_for_next_version(self):
        self._cluster.wait_until_ready()
        with self._cluster.create_operator_client() as client:
            version = client.get_status().version
            wait_until(lambda: client.get_status().version > version)


def test_rolling_restart_and_resizing_under_load_pass_the_audit(tmp_path, monkeypatch):
    monkeypatch.setattr(run, "FaultInjector", Maintenance)
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    options = run.RunOptions(tmp_path / "output", process_count=1, is_quiet=True)

    report = run.run_simulation(load_scenario(tmp_path / "scenario.toml"), options)

    assert report["violations"] == []
    assert report["rounds"]["committed"] >= 8


def test_dead_voter_is_replaced_and_cannot_return(tmp_path, tmp_path_factory):
    with create_local_cluster(tmp_path) as cluster:
        dead_node = cluster.nodes["node2"]
        dead_node.kill()
        with pytest.raises(InputError, match="3 voters must remain"):
            remove_node(cluster.config, "node2", TIMEOUT_SECONDS, print)

        # The running nodes rewrite the shared cluster.toml, so the dead one needs its own copy.
        old_directory = tmp_path_factory.mktemp("dead_voter") / "configuration"
        shutil.copytree(tmp_path, old_directory, ignore=shutil.ignore_patterns("data", "logs"))
        (old_directory / "data").symlink_to(tmp_path / "data")
        cluster.apply_config(add_node(cluster.config, create_local_node("spare")))
        cluster.wait_until_ready(names=["spare"])
        cluster.apply_config(remove_node(cluster.config, "node2", TIMEOUT_SECONDS, print))

        dead_node.config_directory = old_directory
        dead_node.start()
        assert dead_node.wait() == 0
        cluster.nodes["node0"].kill()
        with cluster.create_operator_client() as client:
            assert [node.name for node in client.get_status().nodes] == ["node0", "node1", "spare"]


def test_voter_that_never_started_replaces_no_other_and_can_be_removed(tmp_path):
    with create_local_cluster(tmp_path) as cluster:
        config = add_node(cluster.config, create_local_node("spare"))

        with pytest.raises(InputError, match="start spare first"):
            remove_node(config, "node1", TIMEOUT_SECONDS, print)

        assert remove_node(config, "spare", TIMEOUT_SECONDS, print).nodes == cluster.config.nodes


def test_power_loss_after_an_interrupted_addition_has_both_remedies(tmp_path, monkeypatch):
    send_request, spare = OperatorClient.request, create_local_node("spare")

    def lose_response(client, method, path, *other_arguments):
        response = send_request(client, method, path, *other_arguments)
        if path == ADD_NODE_PATH:
            raise KeyboardInterrupt
        return response

    with run_separate_nodes(create_config(tmp_path)) as operated:
        cluster, config = operated.cluster, operated.config
        monkeypatch.setattr(OperatorClient, "request", lose_response)
        with pytest.raises(KeyboardInterrupt):
            add_node(config, spare)
        monkeypatch.undo()
        assert spare in load_config(config.directory).nodes

        wait_until(
            lambda: (
                "spare" in (cluster.nodes["node0"].data_directory / "membership.json").read_text()
            )
        )
        save_config(config)
        cluster.stop()
        cluster.start()
        for name in cluster.nodes:
            wait_for_reason(cluster, name, "waiting for spare.")
        operated.read_output("cluster", "recover", "--missing-node=spare", "--accept-data-loss")


def test_shard_finds_a_leader_that_its_configuration_does_not_list(tmp_path):
    with create_local_cluster(tmp_path, simulated_start_time=86_400.0) as cluster:
        config = cluster.config
        with cluster.create_operator_client() as client:
            client.finish_window(0, 2, -2)
            leader_name = client.get_status().leader
        follower = next(node for node in config.nodes if node.name != leader_name)
        authority = config.get_authority_path("operator").read_text()
        token = config.load_operator_token()
        with OperatorClient([follower.operator_address], authority, token) as client:
            assert client.finish_window(0, 2, -2).start == 86_400.0


def test_node_with_a_stale_membership_cache_reports_a_completed_change(tmp_path):
    with (
        run_operated_cluster(tmp_path, node_count=3) as operated,
        operated.create_client(first_node_index=0) as stale_client,
    ):
        # Only the storage process refreshes the cache in the background.
        os.kill(operated.cluster.nodes["node0"].get_process_id("storage"), signal.SIGSTOP)

        def add_through_node1(node):
            with operated.create_client(first_node_index=1) as client:
                client.request("POST", ADD_NODE_PATH, replace(node, voter=False), Membership)

        first, second = create_local_node("first"), create_local_node("second")

        add_through_node1(first)
        assert [node.name for node in stale_client.get_status().nodes][3:] == ["first"]

        add_through_node1(second)
        [credential] = stale_client.enroll_devices([("a", "Oslo", 128)])
        nodes = (*operated.config.nodes, first, second)
        assert credential.addresses == tuple(node.device_address for node in nodes)
