"""Runs an operator's commands in a given order. After each step, training must continue."""

import time
from collections.abc import Sequence

from sparsefed.campaign.recording.deployment import Deployment
from sparsefed.campaign.recording.nodes import SeparateNodes
from sparsefed.campaign.recording.probes import wait_until_resolved

from .faults import FaultCycle

STEP_NAMES = ("faults", "rotate", "backup", "restore", "replace_model")
_OPERATOR_TIMEOUT_SECONDS = 240.0


class StepSequence:
    """Without `nodes`, they run elsewhere, and something else injects the faults."""

    def __init__(
        self, deployment: Deployment, nodes: SeparateNodes | None, fault_seconds: float
    ) -> None:
        self._deployment = deployment
        self._nodes = nodes
        self._fault_seconds = fault_seconds

    def run_steps(self, step_names: Sequence[str]) -> None:
        self._deployment.wait_for_training()
        for name in step_names:
            start = time.monotonic()
            getattr(self, f"_run_{name}")()
            end = time.monotonic()
            self._deployment.restart_some_agents()
            self._deployment.wait_for_training()
            seconds = time.monotonic() - end
            print(f"{name}: {end - start:.0f} s; training continued in {seconds:.0f} s", flush=True)

    def _run_faults(self) -> None:
        if self._nodes is None:
            time.sleep(self._fault_seconds)
        else:
            seed = self._deployment.generator.randrange(10**9)
            # That fault needs nodes that share one configuration directory.
            injector = FaultCycle(self._nodes, seed, "^(?!change_membership)")
            injector.inject_faults(self._fault_seconds)

    def _run_rotate(self) -> None:
        for name in ("certificates", "operator-token", "cluster-secret"):
            self._deployment.run_command("rotate", name)

    def _run_backup(self) -> None:
        start_time, path = time.monotonic(), self._deployment.directory / "backup"
        self._deployment.run_command("backup", "--output", path)
        self._backup = self._deployment.verify_backup(path, start_time)

    def _run_restore(self) -> None:
        deployment = self._deployment
        deployment.recorder.suspend_recording()
        if self._nodes is None:
            print("Start all nodes on empty data directories now.", flush=True)
            wait_until_resolved(
                lambda: deployment.get_status()["device_count"] and "the cluster has devices",
                _OPERATOR_TIMEOUT_SECONDS,
            )
        else:
            self._nodes.stop()
            for node in self._nodes.nodes.values():
                node.wipe_disk()
            self._nodes.start()
        deployment.run_command("cluster", "wait", "--timeout-seconds", _OPERATOR_TIMEOUT_SECONDS)
        deployment.recorder.start_branch(self._backup)
        deployment.run_command("restore", self._backup.path)
        deployment.recorder.is_restoring = False

    def _run_replace_model(self) -> None:
        count = self._deployment.get_status()["parameter_count"] * 5 // 4
        options = [f"--parameter-count={count}", "--allow-below-quorum"]
        self._deployment.run_command("replace-model", *options)
