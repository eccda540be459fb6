"""Injects a scenario's node faults into a local cluster, and measures each recovery.

Faults last real seconds, in which a simulated day can pass. So the injector holds the clock: a
fault spans at most half of the simulated time until the next one.
"""

import contextlib
import math
import threading
import time
from collections.abc import Iterator
from typing import Self

from sparsefed.cluster.config.cluster_config import create_operator_client
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.local_node import LocalNode
from sparsefed.simulation.evaluation.results import FaultOutcome
from sparsefed.simulation.run.clock_gate import ClockGate, GateClosedError
from sparsefed.simulation.run.fault_actions import FAULT_ACTIONS
from sparsefed.simulation.run.phases import stop_in_phase
from sparsefed.simulation.scenario.definition import ClusterFault, RoundPhase
from sparsefed.simulation.scenario.fleet import RandomStream, create_generator
from sparsefed.simulation.scenario.setup import RunSetup

RECOVERY_TIMEOUT_SECONDS = 120.0

_POLL_SECONDS = 0.02
_LEADER_CHECK_SECONDS = 2.0
# How far the run may continue past its end for a fault's phase or for its recovery.
_MAXIMUM_EXTENSION_DAYS = 2.0


class FaultInjector:
    """As a context manager, it runs the faults in order on its own thread."""

    def __init__(self, setup: RunSetup, cluster: LocalCluster) -> None:
        self._setup = setup
        self._cluster = cluster
        self._client = create_operator_client(cluster.config, RECOVERY_TIMEOUT_SECONDS)
        self._generator = create_generator(setup.scenario.seed, RandomStream.NODE_FAULTS)
        self._faults = sorted(setup.scenario.cluster.faults, key=lambda fault: fault.at_day)
        self._thread = threading.Thread(target=self._run_faults, name="faults", daemon=True)
        self._node_lock = threading.Lock()
        self._error: Exception | None = None
        self._is_done = not self._faults
        self.gate = ClockGate()
        self.outcomes = [
            FaultOutcome(
                kind=fault.kind,
                target=fault.target,
                phase=fault.phase,
                at_day=fault.at_day,
                duration_seconds=fault.duration_seconds,
            )
            for fault in self._faults
        ]

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.gate.close()
        with self._node_lock:  # An action that has begun must end before the nodes are removed.
            pass

    def needs_clock(self) -> bool:
        """Return whether a fault has yet to fire or recover. Raise the thread's error, if any."""
        if self._error is not None:
            raise self._error
        last_time = self._setup.get_time(self._setup.scenario.days + _MAXIMUM_EXTENSION_DAYS)
        return not self._is_done and self.gate.window.end < last_time

    def _run_faults(self) -> None:
        next_days = [*(fault.at_day for fault in self._faults), self._setup.scenario.days][1:]
        try:
            with self._client, contextlib.suppress(GateClosedError):
                for fault, outcome, day in zip(self._faults, self.outcomes, next_days, strict=True):
                    self._run_fault(fault, outcome, self._setup.get_time(day))
        except Exception as error:
            self._error = error
        finally:
            self._is_done = True
            self.gate.set_limit(math.inf)

    def _run_fault(self, fault: ClusterFault, outcome: FaultOutcome, next_time: float) -> None:
        gate = self.gate
        action = FAULT_ACTIONS[fault.kind](self._cluster, gate, self._generator)
        with self._lock_nodes():
            action.prepare_fault()
        action.wait_for_fault_time(self._setup.get_time(fault.at_day))
        leader = self._wait_for_phase(fault.phase)
        nodes = self._select_nodes(fault.target, leader)
        fired_time = gate.window.start
        gate.set_limit(max((fired_time + next_time) / 2, gate.window.end))
        with self._lock_nodes():
            for node in nodes:
                node.pause()
            if leader not in nodes:
                leader.resume()
            action.start_fault(nodes)
        outcome.fired, outcome.nodes = True, [node.name for node in nodes]
        outcome.fired_day = self._setup.get_day(fired_time)
        gate.sleep(fault.duration_seconds)
        with self._lock_nodes():
            action.end_fault(nodes)
        outcome.recovery_seconds = self._measure_recovery()
        gate.set_limit(min(next_time, self._setup.end_time - 1))
        with self._lock_nodes():
            action.restore_cluster(nodes)
        self._cluster.wait_until_ready(RECOVERY_TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def _lock_nodes(self) -> Iterator[None]:
        """Keep the run from ending, because it then stops the nodes and removes their data."""
        with self._node_lock:
            self.gate.check_open()
            yield

    def _wait_for_phase(self, phase: RoundPhase | None) -> LocalNode:
        """Return the leader. With a `phase`, its controller is stopped in that phase."""
        leader = self._find_leader()
        if phase is None:
            self.gate.set_limit(math.inf)  # The fault may also fall after the round's end.
            self.gate.sleep(self._generator.uniform(0, 2) * self.gate.window_seconds)
            return leader
        if phase == "collect":
            self.gate.sleep(self._generator.uniform(0, 1) * self.gate.window_seconds)
        while not self._stop_leader(leader, phase):
            leader = self._find_leader()
        return leader

    def _stop_leader(self, leader: LocalNode, phase: RoundPhase) -> bool:
        deadline = time.monotonic() + _LEADER_CHECK_SECONDS + 2 * self.gate.window_seconds

        def should_continue() -> bool:
            self.gate.set_limit(self.gate.window.end)
            return time.monotonic() < deadline

        return stop_in_phase(leader, phase, should_continue)

    def _find_leader(self) -> LocalNode:
        while (name := self._client.get_status().leader) is None:
            self.gate.sleep(_POLL_SECONDS)
        self.gate.check_open()
        return self._cluster.nodes[name]

    def _select_nodes(self, target: str, leader: LocalNode) -> list[LocalNode]:
        nodes = list(self._cluster.nodes.values())
        if target == "all":
            return nodes
        if target != "any":
            nodes = [node for node in nodes if (node is leader) == (target == "leader")]
        return [nodes[self._generator.integers(len(nodes))]]

    def _measure_recovery(self) -> float | None:
        """Return the real time from now until a further version is committed."""
        start = time.monotonic()
        self.gate.set_limit(self.gate.window.start)
        next_version = len(self._client.list_versions()) + 1
        self.gate.set_limit(math.inf)
        while not self._client.list_versions(next_version):
            if time.monotonic() - start > RECOVERY_TIMEOUT_SECONDS:
                return None
            self.gate.sleep(_POLL_SECONDS)
        return round(time.monotonic() - start, 3)
