"""Upgrades three nodes one at a time, under load and through crashes, and checks P1 to P5.

python -m tools.upgrade_check PREVIOUS/.venv/bin/python
"""

import argparse
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from sparsefed.campaign.operations.greedy_device import GreedyDevice
from sparsefed.campaign.recording.checks import CHECKS, count_acknowledged
from sparsefed.campaign.recording.deployment import SMALL_CLUSTER_OPTIONS, Deployment
from sparsefed.campaign.recording.probes import wait_until_resolved
from sparsefed.campaign.recording.record import read_records
from sparsefed.cluster.node.membership import MembershipCache
from sparsefed.local_cluster.faults import FaultInjector
from sparsefed.local_cluster.local_node import LocalNode
from sparsefed.version import VERSION_CODE
from tools.promise_check.report import run_checks

# More than the interval of checkpoints, so that the next leader reads one from this leader.
LEADERSHIP_VERSION_COUNT = 20
FAILURE_EVENTS = ('"process_failed"', '"request_failed"', "Traceback")


class Upgrade:
    def __init__(self, deployment: Deployment, agent_count: int) -> None:
        self._deployment = deployment
        self._previous_python = deployment.python
        self._cluster = deployment.start_nodes(3, SMALL_CLUSTER_OPTIONS, is_partitionable=False)
        self._nodes = deployment.generator.sample(list(self._cluster.nodes.values()), 3)
        self._injector = FaultInjector(self._cluster, deployment.generator.randrange(10**9))
        deployment.start_agents(agent_count)
        self._greedy_device = GreedyDevice(deployment)
        deployment.run_command("configure", "--cohort-size", agent_count + 1)
        deployment.wait_for_training()
        self._injector.take_snapshots(self._nodes)

    def mix_releases(self) -> None:
        first, second, last = self._nodes
        with self._check_step("the first node is upgraded, and leads"):
            self._install_release(first, sys.executable)
            self._let_node_lead(first)
        assert not list(self._greedy_device.spend_budget())
        with self._check_step("it crashes, and the previous release continues alone"):
            first.kill()
        with self._check_step("it returns with the previous release"):
            self._install_release(first, self._previous_python)
        with self._check_step("two nodes are upgraded, and all three crash"):
            for node in (first, second):
                self._install_release(node, sys.executable)
            self._inject_fault("kill_all", [])
        with self._check_step("both releases' commands change the mixed cluster"):
            self._run_commands()
            self._deployment.python = sys.executable
            self._run_commands()
        with self._check_step("the last node loses its disk, rejoins and leads"):
            self._inject_fault("wipe", [last])
            self._let_node_lead(last)
        assert not list(self._greedy_device.spend_budget())
        assert self._greedy_device.refusal_count == 2, "the budget was not exhausted"
        assert not any(map(has_active_release, self._nodes)), "the release is active too early"

    def finish_upgrade(self) -> None:
        first, _, last = self._nodes
        with self._check_step("it crashes and is upgraded, which activates the release"):
            last.kill()
            self._install_release(last, sys.executable)
            wait_until_resolved(lambda: [n.name for n in self._nodes if not has_active_release(n)])
        with self._check_step("the previous release no longer starts"):
            first.drain()
            first.python = self._previous_python
            first.start()
            wait_until_resolved(lambda: first.is_running and "the previous release runs")
            assert "incompatible release" in first.log_path.read_text().splitlines()[-1]
            self._install_release(first, sys.executable)
        with self._check_step("all crash, and one returns with its disk from before the upgrade"):
            self._inject_fault("restore_old_disk_and_kill_all", [first])
        with self._check_step("the agents are upgraded"):
            for agent in self._deployment.agents:
                agent.python = sys.executable
                agent.restart()
        with self._check_step("the model is replaced"):
            self._deployment.run_command("replace-model", "--allow-below-quorum")
        for node in self._nodes:
            assert not any(map(node.log_path.read_text().count, FAILURE_EVENTS)), node.log_path

    @contextmanager
    def _check_step(self, description: str) -> Iterator[None]:
        """Every agent must train after the step."""
        start = time.monotonic()
        yield
        self._deployment.wait_for_training()
        head = self._deployment.recorder.branches[-1].head
        print(f"{time.monotonic() - start:3.0f} s, version {head}: {description}", flush=True)

    def _install_release(self, node: LocalNode, python: str) -> None:
        node.drain()
        node.python = python
        node.start()
        self._cluster.wait_until_ready()

    def _inject_fault(self, name: str, victims: list[LocalNode]) -> None:
        self._injector.inject_fault(name, victims)
        self._cluster.start()
        self._cluster.wait_until_ready()

    def _let_node_lead(self, node: LocalNode) -> None:
        while (name := self._deployment.get_status()["leader"]) != node.name:
            if leader := self._cluster.nodes.get(name):
                self._install_release(leader, leader.python)
        branch = self._deployment.recorder.branches[-1]
        last_version = branch.head + LEADERSHIP_VERSION_COUNT
        wait_until_resolved(lambda: branch.head < last_version and f"no version {last_version}")

    def _run_commands(self) -> None:
        run_command, path = self._deployment.run_command, self._deployment.directory / "backup"
        run_command("cluster", "wait")
        run_command("status")
        run_command("configure", "--site=other", "--pause")
        run_command("rollback", self._deployment.recorder.branches[-1].head, "--allow-below-quorum")
        run_command("backup", "--output", path)
        run_command("restore", path, "--verify-only")


def has_active_release(node: LocalNode) -> bool:
    cache = MembershipCache(node.data_directory / "membership.json", ())
    return cache.load().release == VERSION_CODE


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("python", help="that of an installation of the previous release")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--agent-count", type=int, default=6)
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="sparsefed-upgrade-"))
    print(f"After a failure, the logs stay in {directory}.", flush=True)
    with Deployment(directory, arguments.seed, arguments.python) as deployment:
        upgrade = Upgrade(deployment, arguments.agent_count)
        upgrade.mix_releases()
        upgrade.finish_upgrade()
        deployment.save_records()
    branches, agents = read_records(directory)
    print(f"{count_acknowledged(agents)} updates were acknowledged.")
    if run_checks(CHECKS, branches, agents):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
