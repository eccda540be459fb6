"""Upgrades three nodes under load, with crashes and misplaced releases, and checks P1 to P5.

python -m tools.upgrade_check PREVIOUS/.venv/bin/python
"""

import argparse
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from sparsefed.campaign.operations.greedy_device import GreedyDevice
from sparsefed.campaign.recording.checks import CHECKS, count_acknowledged
from sparsefed.campaign.recording.deployment import SMALL_CLUSTER_OPTIONS, Deployment
from sparsefed.campaign.recording.probes import wait_until_resolved
from sparsefed.campaign.recording.record import read_records
from sparsefed.local_cluster.faults import FaultInjector
from sparsefed.local_cluster.local_node import LocalNode
from tools.promise_check.report import run_checks

KILL_COUNT = 3
MAXIMUM_KILL_DELAY_SECONDS = 6.0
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

    def upgrade_nodes(self) -> None:
        first, second, last = self._nodes
        assert not list(self._greedy_device.spend_budget())
        with self._check_step("one node is upgraded alone, and waits while the others serve"):
            restart_node(first, sys.executable)
            wait_until_resolved(partial(self._describe_missing_wait, first))
        with self._check_step("it returns to the previous release"):
            restart_node(first, self._previous_python)
            self._cluster.wait_until_ready()
        with self._check_step("all nodes stop, are upgraded, and crash while they start"):
            self._cluster.stop()
            for node in self._nodes:
                node.python = sys.executable
            self._deployment.python = sys.executable
            for _ in range(KILL_COUNT):
                self._cluster.start()
                time.sleep(self._deployment.generator.uniform(0, MAXIMUM_KILL_DELAY_SECONDS))
                for node in self._nodes:
                    node.kill()
            self._cluster.start()
            self._cluster.wait_until_ready()
        assert not list(self._greedy_device.spend_budget())
        assert self._greedy_device.refusal_count == 2, "the budget was not exhausted"
        with self._check_step("the previous release no longer starts"):
            restart_node(second, self._previous_python)
            wait_until_resolved(lambda: second.is_running and "the previous release runs")
            last_line = second.log_path.read_text().splitlines()[-1]
            assert "incompatible release" in last_line or "metadata has format" in last_line
            restart_node(second, sys.executable)
            self._cluster.wait_until_ready()
        with self._check_step("a node loses its disk, and rejoins"):
            self._inject_fault("wipe", [last])

    def operate_cluster(self) -> None:
        first = self._nodes[0]
        with self._check_step("the commands change the cluster"):
            self._run_commands()
        with self._check_step("features that the agents lack are switched on"):
            self._enable_features()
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

    def _describe_missing_wait(self, node: LocalNode) -> str | None:
        reason = self._cluster.get_unready_reason(node.name)
        return None if reason and "metadata format" in reason else f"{node.name} says {reason!r}"

    def _inject_fault(self, name: str, victims: list[LocalNode]) -> None:
        self._injector.inject_fault(name, victims)
        self._cluster.start()
        self._cluster.wait_until_ready()

    def _run_commands(self) -> None:
        run_command, path = self._deployment.run_command, self._deployment.directory / "backup"
        run_command("cluster", "wait")
        run_command("status")
        run_command("configure", "--site=other", "--pause")
        run_command("rollback", self._deployment.recorder.branches[-1].head, "--allow-below-quorum")
        run_command("backup", "--output", path)
        run_command("restore", path, "--verify-only")

    def _enable_features(self) -> None:
        run_command, head = self._deployment.run_command, self._deployment.get_status()["version"]
        run_command("configure", "--site=metered", "--daily-bytes=auto")
        run_command("add-model", "clients", "--target-column=client_count", "--budget-share=0.2")
        run_command("configure", "--control-share=0.5", "--minimum-update-count=2", "--gate=on")
        run_command("configure", "--pin-version", head)


def restart_node(node: LocalNode, python: str) -> None:
    node.drain()
    node.python = python
    node.start()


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
        upgrade.upgrade_nodes()
        upgrade.operate_cluster()
        deployment.save_records()
    branches, agents = read_records(directory)
    print(f"{count_acknowledged(agents)} updates were acknowledged.")
    if run_checks(CHECKS, branches, agents):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
